//! Memory that is touched in advance, and given to the kernel just before a write needs it.
//!
//! A virtual machine returns free memory to its host, so the first write to a page faults into the
//! hypervisor. That costs about 3 ms for each MB, as much as receiving, verifying and forwarding it.
//! Reading a sparse file while the node is idle takes those faults in advance. Evicting a part of
//! that file puts its pages at the head of the kernel's free lists, where the next write finds them.
//!
//! The file has no name and takes no disk space. Its pages are clean and were read only once, so the
//! kernel reclaims them first.

use std::{fs::File, io, num::NonZeroU64, os::unix::fs::FileExt, path::PathBuf, sync::OnceLock};

use mergemesh_types::CHUNK_SIZE;
use parking_lot::Mutex;
use rustix::fs::{Advice, Mode, OFlags, fadvise};

/// The size of the page cache's largest folios, which can only be evicted whole.
const STEP_SIZE: u64 = 2 << 20;
/// A transfer that starts during a step competes with the faults of one read.
const READ_SIZE: usize = 256 << 10;
/// The pages should cover this many of the largest files, which is a sweep of pushes.
const FILE_COUNT: u64 = 32;

#[derive(Debug)]
pub struct PrefaultedPages {
    directory: PathBuf,
    file: OnceLock<File>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The file's first bytes, which are in the page cache. It is a multiple of [`STEP_SIZE`].
    cached_size: u64,
    /// The bytes that have been evicted, and that no write has used yet.
    released_size: u64,
    /// That of the largest file that has been written.
    max_file_size: u64,
}

impl State {
    /// The faults of a file below one step take too little time to matter.
    fn needs_step(&self, max_size: u64) -> bool {
        let target_size = (FILE_COUNT * self.max_file_size).min(max_size);
        self.max_file_size >= STEP_SIZE && self.cached_size + STEP_SIZE <= target_size
    }
}

impl PrefaultedPages {
    pub(super) fn new(directory: PathBuf) -> Self {
        Self { directory, file: OnceLock::new(), state: Mutex::default() }
    }

    /// Frees pages for a write of `size` new bytes to a file of at least `file_size` bytes. The write
    /// must follow within a second or two, before the host takes the pages.
    pub fn release_pages(&self, size: u64, file_size: u64) {
        let (offset, evicted_size) = {
            let state = &mut *self.state.lock();
            let missing_size = size.saturating_sub(state.released_size);
            let evicted_size = missing_size.next_multiple_of(STEP_SIZE).min(state.cached_size);
            state.max_file_size = state.max_file_size.max(file_size);
            state.cached_size -= evicted_size;
            state.released_size = (state.released_size + evicted_size).saturating_sub(size);
            (state.cached_size, NonZeroU64::new(evicted_size))
        };
        if let Some(file) = self.file.get().filter(|_| evicted_size.is_some()) {
            let _ = fadvise(file, offset, evicted_size, Advice::DontNeed);
        }
    }

    pub(super) fn release_chunk_pages(&self, index: u32, bytes: &[u8]) {
        let size = bytes.len() as u64;
        self.release_pages(size, u64::from(index) * CHUNK_SIZE as u64 + size);
    }

    /// Returns whether [`Self::prefault_pages`] has anything to do.
    pub fn needs_pages(&self, max_size: u64) -> bool {
        self.state.lock().needs_step(max_size)
    }

    /// Touches pages for the next writes, up to `max_size` bytes in all, while `is_idle` returns true.
    /// It fails on a file system without `O_TMPFILE`.
    pub fn prefault_pages(&self, max_size: u64, is_idle: impl Fn() -> bool) -> io::Result<()> {
        let (file, mut buffer) = (self.open_file()?, vec![0; READ_SIZE]);
        // Readahead makes large folios only far from the end of a file. Small ones lie scattered, and
        // freeing them would not give a chunk's write the contiguous pages that it asks for.
        file.set_len(max_size)?;
        while self.needs_pages(max_size) {
            let start = self.state.lock().cached_size;
            for offset in (start..start + STEP_SIZE).step_by(READ_SIZE) {
                if !is_idle() {
                    return Ok(());
                }
                file.read_exact_at(&mut buffer, offset)?;
            }
            let state = &mut *self.state.lock();
            state.cached_size += STEP_SIZE * u64::from(state.cached_size == start);
        }
        Ok(())
    }

    fn open_file(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(&self.directory, flags, Mode::RUSR | Mode::WUSR)?);
        Ok(self.file.get_or_init(|| file))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn follows_the_writes_up_to_its_limits_without_a_name_or_disk_space() {
        let directory = tempfile::tempdir().unwrap();
        let pages = PrefaultedPages::new(directory.path().to_owned());
        let count_steps = || pages.state.lock().cached_size / STEP_SIZE;
        pages.release_pages(1000, STEP_SIZE - 1);
        assert!(!pages.needs_pages(u64::MAX));

        pages.release_pages(1000, STEP_SIZE);
        pages.prefault_pages(1 << 30, || false).unwrap();
        assert_eq!(count_steps(), 0);
        pages.prefault_pages(5 * STEP_SIZE + 1, || true).unwrap();
        assert_eq!(count_steps(), 5);
        pages.prefault_pages(1 << 30, || true).unwrap();
        assert_eq!(count_steps(), FILE_COUNT);
        assert_eq!(pages.file.get().unwrap().metadata().unwrap().blocks(), 0);
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);

        (0..9).for_each(|_| pages.release_pages(STEP_SIZE / 8, STEP_SIZE));
        assert_eq!(count_steps(), FILE_COUNT - 2);
        pages.release_pages(100 * STEP_SIZE, STEP_SIZE);
        assert_eq!(count_steps(), 0);
    }
}
