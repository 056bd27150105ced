//! A payload's bytes as a node stores and sends them.

use std::ops::Range;

use crate::{BlobRef, Hash, PayloadId, UploadKey};

/// The unit of verification and transfer. A power of two, so that a chunk is a BLAKE3 subtree.
pub const CHUNK_SIZE: usize = 256 * 1024;

/// The largest blob that the formats describe (1 TiB). It bounds per-chunk tables.
pub const MAX_BLOB_SIZE: u64 = 1 << 40;

/// Returns the chunk count of a blob of `size` bytes. An empty blob has one empty chunk.
pub fn count_chunks(size: u64) -> u32 {
    size.min(MAX_BLOB_SIZE).div_ceil(CHUNK_SIZE as u64).max(1) as u32
}

/// Returns the byte range of chunk `index` in a blob of `size` bytes.
pub fn get_chunk_range(size: u64, index: u32) -> Range<u64> {
    let start = u64::from(index) * CHUNK_SIZE as u64;
    start.min(size)..(start + CHUNK_SIZE as u64).min(size)
}

/// The form in which a payload lies on the disk and crosses a link. Chunks divide these bytes.
///
/// The methods below are the only mapping between a payload and its stored form, which is the
/// canonical form itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StoredBlob {
    /// The BLAKE3 hash of the stored bytes, into which the chunk hashes combine.
    pub hash: Hash,
    /// The bytes on the disk and on the wire.
    pub size: u64,
}

impl StoredBlob {
    pub fn for_payload(payload: BlobRef) -> Self {
        Self { hash: payload.hash, size: payload.size }
    }

    /// Describes an upload of `size` stored bytes whose hash is not known yet. Its payload id is
    /// [`UploadKey::get_provisional_id`].
    pub fn for_upload(key: UploadKey, size: u64) -> Self {
        Self { hash: key.0, size }
    }

    /// Returns this upload's blob, once its end has given `payload_id`.
    pub fn seal_upload(self, payload_id: PayloadId) -> Self {
        Self { hash: payload_id.0, size: self.size }
    }

    /// Returns the payload that these bytes decode to.
    pub fn get_payload(&self) -> BlobRef {
        BlobRef { hash: self.hash, size: self.size }
    }

    pub fn get_payload_id(&self) -> PayloadId {
        self.get_payload().get_payload_id()
    }
}

/// One copy of a blob on a node's disk. A file id is never reused, so a late read, write or
/// deletion of an earlier copy cannot affect a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlobFile {
    pub blob: StoredBlob,
    pub file_id: u64,
}

impl BlobFile {
    pub fn get_payload_id(&self) -> PayloadId {
        self.blob.get_payload_id()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_has_a_provisional_id_until_it_is_sealed_as_its_payload() {
        let (key, payload) = (UploadKey(Hash([1; 32])), BlobRef { hash: Hash([2; 32]), size: 9 });
        let stored = StoredBlob::for_payload(payload);
        let upload = StoredBlob::for_upload(key, stored.size);
        assert_eq!(upload.get_payload_id(), key.get_provisional_id());
        assert_eq!(upload.seal_upload(payload.get_payload_id()), stored);
        assert_eq!(stored.get_payload(), payload);
    }
}
