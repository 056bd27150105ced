use std::{
    fs::File,
    io,
    path::Path,
    sync::{
        Mutex, OnceLock, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
};

use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

/// Room for about 25,000 records.
const RECORD_RESERVE: u64 = 4 << 20;

/// Disk space that is held in a file for records and the next models, so that a node whose disk is
/// otherwise full still applies retractions. Payloads are admitted only while it is whole.
pub struct Reserve {
    file: File,
    allocated_size: Mutex<u64>,
    model_size: AtomicU64,
    evict_cache: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Allocates the first `size` bytes of `file`, where the file system can.
pub(crate) fn allocate_file(file: &File, size: u64) -> io::Result<()> {
    match fallocate(file, FallocateFlags::empty(), 0, size) {
        Err(rustix::io::Errno::OPNOTSUPP) => file.set_len(size),
        result => Ok(result?),
    }
}

impl Reserve {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        Ok(Self {
            file,
            allocated_size: Mutex::new(0),
            model_size: AtomicU64::new(0),
            evict_cache: OnceLock::new(),
        })
    }

    /// Sets the function that deletes cached files before the disk counts as full. It must not call
    /// the reserve.
    pub fn set_eviction(&self, evict_cache: impl Fn() + Send + Sync + 'static) {
        let _ = self.evict_cache.set(Box::new(evict_cache));
    }

    fn evict_cached_files(&self) {
        self.evict_cache.get().into_iter().for_each(|evict_cache| evict_cache());
    }

    /// Sets the total size of one model of each pool.
    pub fn set_model_size(&self, size: u64) {
        self.model_size.store(size, Ordering::Relaxed);
    }

    pub fn refill(&self) -> io::Result<()> {
        let size = RECORD_RESERVE.saturating_add(self.model_size.load(Ordering::Relaxed));
        let mut allocated_size = self.allocated_size.lock().unwrap_or_else(PoisonError::into_inner);
        if *allocated_size > size {
            self.file.set_len(size)?;
        } else if *allocated_size < size {
            self.check_free_space(size.saturating_sub(self.file.metadata()?.len()))?;
            allocate_file(&self.file, size)?;
        }
        *allocated_size = size;
        Ok(())
    }

    /// Fails unless a payload of `size` bytes fits beside the reserve.
    pub fn admit_payload(&self, size: u64) -> io::Result<()> {
        self.refill().and_then(|()| self.check_free_space(size))
    }

    fn check_free_space(&self, size: u64) -> io::Result<()> {
        let read_free_size = || {
            fstatvfs(&self.file)
                .map(|statistics| statistics.f_bavail.saturating_mul(statistics.f_frsize))
        };
        let mut free_size = read_free_size()?;
        if free_size < size {
            self.evict_cached_files();
            // A journaling file system reuses freed blocks only after a commit.
            self.file.sync_all()?;
            free_size = read_free_size()?;
        }
        if free_size < size {
            let message =
                format!("{size} bytes are needed, but the disk has {free_size} bytes free");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }

    /// Runs `operation`, and once more with the reserve's space if the disk was full.
    pub fn spend<T>(&self, mut operation: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        match operation() {
            Err(error) if is_disk_full(&error) => {
                self.evict_cached_files();
                let mut allocated_size =
                    self.allocated_size.lock().unwrap_or_else(PoisonError::into_inner);
                *allocated_size = 0;
                self.file.set_len(0)?;
                // A journaling file system reuses freed blocks only after a commit.
                self.file.sync_all()?;
                operation()
            }
            result => result,
        }
    }
}
