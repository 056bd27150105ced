//! The operations on small blobs, most of which need no I/O and so no thread that may block.

use std::io;

use mergemesh_types::BlobFile;

use super::BlobStore;
use crate::{MAX_PACKED_SIZE, Purpose, pack::SEGMENT_SIZE};

impl BlobStore {
    /// Returns whether a blob of `size` bytes can be packed now without I/O.
    pub fn can_pack(&self, size: u64) -> bool {
        size <= MAX_PACKED_SIZE && self.pack.has_free_slot() && self.reserve.has_target_size()
    }

    /// Does what [`Self::create_file`] does if that needs no I/O, and returns whether it did.
    pub fn try_create_packed(&self, file: BlobFile) -> bool {
        file.blob.is_canonical()
            && file.blob.size <= MAX_PACKED_SIZE
            && self.pack.take_slot(file.file_id)
    }

    /// Returns whether the blob got a slot in the pack.
    pub(super) fn create_packed(&self, file_id: u64, size: u64) -> bool {
        let add_segment = || {
            self.reserve
                .allocate_space(Purpose::Payload, SEGMENT_SIZE as u64, || self.pack.add_segment())
        };
        size <= MAX_PACKED_SIZE
            && (self.pack.take_slot(file_id)
                || add_segment().is_ok() && self.pack.take_slot(file_id))
    }

    pub fn is_packed(&self, file: BlobFile) -> bool {
        file.blob.size <= MAX_PACKED_SIZE && self.pack.contains(file.file_id)
    }

    /// Returns, without I/O, whether the blob is packed, in memory, and stored under its hash.
    pub fn is_staged(&self, file: BlobFile) -> bool {
        file.blob.size <= MAX_PACKED_SIZE && self.pack.is_staged(file)
    }

    /// Deletes the blob without I/O if it is packed. [`Self::commit_pack`] then erases its bytes.
    pub fn try_delete_packed(&self, file: BlobFile) -> bool {
        file.blob.size <= MAX_PACKED_SIZE && self.pack.delete_blob(file.file_id)
    }

    /// Writes the packed blobs that are in memory only, so that they survive a kill of the process.
    pub fn write_staged_blobs(&self) -> io::Result<()> {
        self.pack.write_staged_blobs()
    }

    /// Erases deleted blobs, and makes those of the packed `files` durable that still exist, with
    /// one fsync. After an error they stay in memory.
    pub fn commit_pack(&self, files: &[BlobFile]) -> io::Result<()> {
        self.pack.commit_blobs(&files.iter().map(|file| file.file_id).collect::<Vec<_>>())
    }
}
