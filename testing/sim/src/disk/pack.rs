//! Small blobs, which share the store's pack file.
//!
//! A packed blob is staged in the process's memory, which its `cached` chunk stands for. It survives
//! a kill once it is `dirty`, and a power loss once it is `synced`. Its slot names its content, so
//! a start ignores its `name`.

use super::{Disk, File, Name};

/// One slot of 4 KiB without its header, as in `mergemesh-store`.
pub(crate) const MAX_PACKED_SIZE: u64 = 4096 - 34;

impl File {
    pub fn is_packed(&self) -> bool {
        self.size <= MAX_PACKED_SIZE && self.form.is_none()
    }

    /// Writes a staged blob to the page cache.
    pub fn write_slot(&mut self) {
        self.dirty = &self.cached - &self.synced;
    }
}

impl Disk {
    fn iter_packed(&mut self) -> impl Iterator<Item = &mut File> {
        self.files.values_mut().filter(|file| file.is_packed())
    }

    pub fn write_staged_blobs(&mut self) {
        self.iter_packed().for_each(File::write_slot);
    }

    /// Ends an fsync of the pack, which covers every written or erased slot.
    pub fn sync_pack(&mut self, is_success: bool) {
        for file in self.iter_packed() {
            // After a failure, only the process's memory has the blob.
            file.was_damaged |= !is_success && !file.dirty.is_empty();
            file.sync_chunks(is_success);
        }
        self.unlinked_files.retain(|(_, file)| !(is_success && file.is_packed()));
    }

    /// Drops the blobs that were in the process's memory only.
    pub fn lose_staged_blobs(&mut self) {
        self.iter_packed().for_each(File::evict_clean_pages);
    }

    /// A start erases the slots that do not match their hash, and fsyncs the others.
    pub(super) fn open_pack(&mut self) {
        self.files.retain(|_, file| !file.is_packed() || file.is_chunk_valid(0));
        for file in self.iter_packed() {
            file.name = file.content_hash.map(Name::Final).unwrap_or_default();
        }
        self.sync_pack(true);
    }
}
