//! Decides which write gets the last disk space.
//!
//! The file `reserve` holds two shares, one for records and one for models. Every large write names
//! its [`Purpose`], which determines how much of them it may take. Free space refills the shares
//! before anything else gets it, so a payload never takes what a retraction needs.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, StatVfs, fallocate, fstatvfs};

use crate::{BlobWriter, TemporaryPath};

/// The part of the record share that only removals take. It holds about 7,000 retractions, by when
/// their payloads have freed more than that, even if they are packed.
const REMOVAL_SIZE: u64 = 1 << 20;
/// The rest has room for about 25,000 records, so that a full node stays in sync for days.
const RECORD_SHARE_SIZE: u64 = REMOVAL_SIZE + (4 << 20);
/// What uploads may borrow of the record share, so that a delta as large as its model fits.
const LOAN_MARGIN: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A payload or a cache. It needs free space beside the whole reserve.
    Payload,
    /// A record that frees nothing, or the version history.
    Record,
    /// A record that frees space or ends access.
    Removal,
    /// The first model of a pool on this node, which keeps its space.
    FirstModel,
    /// A model whose space returns when its predecessor is deleted, or did at the start.
    NextModel,
}

pub struct Reserve {
    file: File,
    /// Held while the shares change. Their readers need no lock, so an append waits for no I/O.
    claimed_size: Mutex<u64>,
    record_share: AtomicU64,
    model_share: AtomicU64,
    /// The two parts of the model share's target.
    next_model_size: AtomicU64,
    first_model_size: AtomicU64,
    /// By how much uploads have lowered the target.
    lent_size: AtomicU64,
}

/// Free space that is promised to a write, which has not allocated it yet.
struct Claim<'a>(&'a Reserve, u64);

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        *self.0.claimed_size.lock() -= self.1;
    }
}

pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// A full XFS file system can report a negative count of free blocks, which is read as a huge one.
pub fn get_free_size(statistics: &StatVfs) -> u64 {
    let block_count = statistics.f_bavail.cast_signed().max(0).cast_unsigned();
    block_count.saturating_mul(statistics.f_frsize)
}

/// Allocates `range` of `file`, where the file system can. XFS needs free space for all of `range`,
/// also for the blocks that the file has already.
pub(crate) fn allocate_file(file: &File, range: Range<u64>) -> io::Result<()> {
    match fallocate(file, FallocateFlags::empty(), range.start, range.end - range.start) {
        Err(rustix::io::Errno::OPNOTSUPP) => file.set_len(range.end.max(file.metadata()?.len())),
        result => Ok(result?),
    }
}

/// Adds room for a file's chunk hashes, its last block and the file system's metadata.
fn add_overhead(size: u64) -> u64 {
    size.saturating_add(size / 256 + size.min(1) * 8192)
}

impl Reserve {
    /// Keeps the space of an earlier process.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        // After a power loss or a copy, the file may be sparse.
        let metadata = file.metadata()?;
        if metadata.blocks() * 512 < metadata.len()
            && allocate_file(&file, 0..metadata.len()).is_err()
        {
            file.set_len(0)?;
        }
        let size = file.metadata()?.len();
        let model_share = size.saturating_sub(RECORD_SHARE_SIZE);
        Ok(Self {
            file,
            claimed_size: Mutex::new(0),
            record_share: (size - model_share).into(),
            model_share: model_share.into(),
            next_model_size: model_share.into(),
            first_model_size: 0.into(),
            lent_size: 0.into(),
        })
    }

    /// Takes each pool's model size, and whether its first model has a file. It does no I/O.
    pub fn set_models(&self, models: impl Iterator<Item = (u64, bool)>) {
        let (mut next_size, mut first_size) = (0, 0);
        for (size, has_file) in models {
            next_size += u64::from(has_file) * add_overhead(size);
            first_size += u64::from(!has_file) * 2 * add_overhead(size);
        }
        self.next_model_size.store(next_size, Relaxed);
        self.first_model_size.store(first_size, Relaxed);
    }

    fn get_size(&self) -> u64 {
        self.record_share.load(Relaxed) + self.model_share.load(Relaxed)
    }

    fn get_target_size(&self) -> u64 {
        let model_size = self.next_model_size.load(Relaxed) + self.first_model_size.load(Relaxed);
        RECORD_SHARE_SIZE + model_size - self.get_lent_size().min(self.get_loan_limit())
    }

    fn get_loan_limit(&self) -> u64 {
        self.next_model_size.load(Relaxed) + LOAN_MARGIN
    }

    pub fn get_lent_size(&self) -> u64 {
        self.lent_size.load(Relaxed)
    }

    /// Lowers the target by `size` bytes of the next models' space, and returns whether it has as
    /// many. The caller must be able to free them as soon as a merge needs them.
    pub fn lend_space(&self, size: u64) -> bool {
        let add_size =
            |lent: u64| lent.checked_add(size).filter(|sum| *sum <= self.get_loan_limit());
        self.lent_size.fetch_update(Relaxed, Relaxed, add_size).is_ok()
    }

    /// Undoes [`Self::lend_space`].
    pub fn end_loan(&self, size: u64) {
        self.lent_size.fetch_sub(size, Relaxed);
    }

    /// It does no I/O.
    pub fn has_target_size(&self) -> bool {
        self.get_size() >= self.get_target_size()
    }

    fn read_free_size(&self) -> io::Result<u64> {
        Ok(get_free_size(&fstatvfs(&self.file)?))
    }

    /// Returns how many bytes must be freed for a payload of `size` bytes to be admitted.
    pub fn read_shortfall(&self, size: u64) -> u64 {
        let available_size = self.read_free_size().unwrap_or(0) + self.get_size();
        add_overhead(size).saturating_add(self.get_target_size()).saturating_sub(available_size)
    }

    /// Takes free space that the shares lack, or returns their excess.
    pub fn refill(&self) -> io::Result<()> {
        self.refill_shares(*self.claimed_size.lock()).map(drop)
    }

    /// Returns whether the shares have reached the target that this call has read. The caller holds
    /// the lock, which does not keep the target from growing.
    fn refill_shares(&self, claimed_size: u64) -> io::Result<bool> {
        let (old_size, target_size) = (self.get_size(), self.get_target_size());
        let mut size = target_size;
        if size > old_size {
            let free_size = self.read_free_size()?.saturating_sub(claimed_size);
            size = size.min(old_size + free_size - free_size / 256);
        }
        if size > old_size && allocate_file(&self.file, old_size..size).is_err() {
            size = old_size;
            self.file.set_len(size)?;
        } else if size < old_size {
            self.file.set_len(size)?;
        }
        // In order: removals, next models, other records, first models. Records keep what they
        // have, since a merge borrows the model share for a short time only.
        let next_size = self.next_model_size.load(Relaxed);
        let min_record_share = self.record_share.load(Relaxed).max(REMOVAL_SIZE).min(size);
        let record_share =
            size.saturating_sub(next_size).clamp(min_record_share, RECORD_SHARE_SIZE);
        self.record_share.store(record_share, Relaxed);
        self.model_share.store(size - record_share, Relaxed);
        Ok(size == target_size)
    }

    /// Returns the most that `purpose` may take from the record share and from the model share.
    fn get_allowance(&self, purpose: Purpose) -> (u64, u64) {
        let (records, models) = (self.record_share.load(Relaxed), self.model_share.load(Relaxed));
        let other_records = records.saturating_sub(REMOVAL_SIZE);
        let first_models = models.saturating_sub(self.next_model_size.load(Relaxed));
        match purpose {
            Purpose::Payload => (0, 0),
            Purpose::Record => (other_records, 0),
            Purpose::Removal => (records, models),
            // The records' share may have been refilled from what was set aside for this model.
            Purpose::FirstModel => (other_records, first_models),
            Purpose::NextModel => (other_records, models),
        }
    }

    /// Frees `size` bytes of the shares, and returns whether `purpose` may take as much. The caller
    /// holds the lock.
    fn release_shares(&self, purpose: Purpose, size: u64) -> io::Result<bool> {
        let (records, models) = self.get_allowance(purpose);
        if size > records + models {
            return Ok(false);
        }
        let from_records = if purpose == Purpose::Removal {
            size.min(records)
        } else {
            size.saturating_sub(models)
        };
        self.file.set_len(self.get_size() - size)?;
        self.record_share.fetch_sub(from_records, Relaxed);
        self.model_share.fetch_sub(size - from_records, Relaxed);
        self.commit_freed_blocks();
        Ok(true)
    }

    /// A journaling file system reuses freed blocks only after a commit. A failure shows as a
    /// shortage.
    fn commit_freed_blocks(&self) {
        let _ = self.file.sync_all();
    }

    fn claim_space(&self, purpose: Purpose, size: u64) -> io::Result<Claim<'_>> {
        let mut claimed_size = self.claimed_size.lock();
        let is_refilled = self.refill_shares(*claimed_size)?;
        let free_size = self.read_free_size()?.saturating_sub(*claimed_size);
        let is_admitted = match purpose {
            Purpose::Payload => is_refilled,
            Purpose::Record => self.has_room_for_removals(),
            _ => true,
        };
        if !is_admitted || size > free_size && !self.release_shares(purpose, size - free_size)? {
            let message = format!(
                "the disk is full: {size} bytes are needed, and {free_size} bytes are free beside \
                 the space that is reserved for retractions"
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        *claimed_size += size;
        Ok(Claim(self, size))
    }

    /// It does no I/O.
    pub(crate) fn has_room_for_removals(&self) -> bool {
        self.record_share.load(Relaxed) >= REMOVAL_SIZE
    }

    /// Runs `allocate`, which takes up to `size` bytes of the disk, if `purpose` is entitled to them.
    /// No concurrent call is promised the same bytes.
    pub fn allocate_space<T>(
        &self,
        purpose: Purpose,
        size: u64,
        mut allocate: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let size = add_overhead(size);
        let _claim = self.claim_space(purpose, size).or_else(|_| {
            self.commit_freed_blocks();
            self.claim_space(purpose, size)
        })?;
        allocate().or_else(|error| {
            // The free size does not show a quota, nor what another process is about to take.
            let _lock = self.claimed_size.lock();
            let is_released = is_disk_full(&error) && self.release_shares(purpose, size)?;
            if is_released { allocate() } else { Err(error) }
        })
    }

    /// Creates the file of a blob of `size` bytes, whose writes then cannot find the disk full.
    pub fn create_blob_file(
        &self,
        purpose: Purpose,
        path: &Path,
        size: u64,
    ) -> io::Result<(BlobWriter, TemporaryPath)> {
        self.allocate_space(purpose, size, || {
            let (writer, path) = BlobWriter::create(path, size)?;
            writer.allocate().map(|()| (writer, path))
        })
    }

    /// Fails unless a payload of `size` bytes fits beside the reserve now.
    pub fn admit_payload(&self, size: u64) -> io::Result<()> {
        self.allocate_space(Purpose::Payload, size, || Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_target_that_grows_during_a_claim_is_no_full_disk() {
        let directory = tempfile::tempdir().unwrap();
        let reserve = Reserve::open(&directory.path().join("reserve")).unwrap();
        std::thread::scope(|scope| {
            let claims = scope.spawn(|| (0..1000).try_for_each(|_| reserve.admit_payload(1)));
            for size in (1..65_536).cycle().take_while(|_| !claims.is_finished()) {
                reserve.set_models([(size, true)].into_iter());
            }
            claims.join().unwrap().unwrap();
        });
    }
}
