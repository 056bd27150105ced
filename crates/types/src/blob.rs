//! A payload's bytes as a node stores and sends them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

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

/// The bytes of a payload on the disk and on a link, which chunks divide. A payload may have several
/// stored blobs in the fleet, and any one of them is enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoredBlob {
    /// The BLAKE3 hash of the stored bytes, into which the chunk hashes combine.
    pub hash: Hash,
    /// The bytes on the disk and on the wire.
    pub size: u64,
    pub form: StoredForm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum StoredForm {
    Canonical,
    /// The bytes decode to `payload`, and need the payload `base` for that.
    Encoded {
        payload: BlobRef,
        base: Option<BlobRef>,
    },
    /// An upload that is being encoded. The blob's size is an upper bound.
    Growing,
    /// The bytes decode to `payload`, and need `base` and the payload `reference` for that, each in any
    /// form. Only a finalized fleet has it.
    Chained {
        payload: BlobRef,
        base: BlobRef,
        reference: BlobRef,
    },
}

impl StoredForm {
    /// Describes an encoding of `payload`. A `reference` without a `base` is ignored, since no container has that.
    pub fn for_encoding(
        payload: BlobRef,
        base: Option<BlobRef>,
        reference: Option<BlobRef>,
    ) -> Self {
        match base.zip(reference) {
            Some((base, reference)) => Self::Chained { payload, base, reference },
            None => Self::Encoded { payload, base },
        }
    }
}

/// Identifies a stored blob in the header of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobName {
    pub payload_id: PayloadId,
    pub stored_hash: Hash,
}

impl StoredBlob {
    /// Describes the canonical form of `payload`.
    pub fn for_payload(payload: BlobRef) -> Self {
        Self { hash: payload.hash, size: payload.size, form: StoredForm::Canonical }
    }

    /// Describes an upload of `size` stored bytes whose hash is not known yet. Its payload id is
    /// [`UploadKey::get_provisional_id`].
    pub fn for_upload(key: UploadKey, size: u64) -> Self {
        Self::for_payload(BlobRef { hash: key.0, size })
    }

    /// Describes an upload whose size is not known either.
    pub fn for_growing_upload(key: UploadKey, max_size: u64) -> Self {
        Self { hash: key.0, size: max_size, form: StoredForm::Growing }
    }

    /// Returns the payload that these bytes decode to.
    pub fn get_payload(&self) -> BlobRef {
        match self.form {
            StoredForm::Encoded { payload, .. } | StoredForm::Chained { payload, .. } => payload,
            _ => BlobRef { hash: self.hash, size: self.size },
        }
    }

    pub fn get_payload_id(&self) -> PayloadId {
        self.get_payload().get_payload_id()
    }

    /// Returns the model against which these bytes are encoded.
    pub fn get_base(&self) -> Option<BlobRef> {
        match self.form {
            StoredForm::Encoded { base, .. } => base,
            StoredForm::Chained { base, .. } => Some(base),
            StoredForm::Canonical | StoredForm::Growing => None,
        }
    }

    pub fn get_base_id(&self) -> Option<PayloadId> {
        self.get_base().map(|base| base.get_payload_id())
    }

    /// Returns the payload against which these bytes are encoded, which is a link of their chain.
    pub fn get_reference(&self) -> Option<BlobRef> {
        if let StoredForm::Chained { reference, .. } = self.form { Some(reference) } else { None }
    }

    pub fn get_reference_id(&self) -> Option<PayloadId> {
        self.get_reference().map(|reference| reference.get_payload_id())
    }

    /// Iterates over the payloads without which these bytes cannot be decoded: the base, then the reference.
    pub fn iter_dependencies(&self) -> impl Iterator<Item = BlobRef> + use<> {
        self.get_base().into_iter().chain(self.get_reference())
    }

    pub fn iter_dependency_ids(&self) -> impl Iterator<Item = PayloadId> + use<> {
        self.iter_dependencies().map(|dependency| dependency.get_payload_id())
    }

    pub fn get_name(&self) -> BlobName {
        BlobName { payload_id: self.get_payload_id(), stored_hash: self.hash }
    }

    pub fn is_canonical(&self) -> bool {
        self.form == StoredForm::Canonical
    }

    pub fn is_growing(&self) -> bool {
        self.form == StoredForm::Growing
    }

    /// Returns whether chunk `index` may have `size` bytes. Any chunk of a growing blob may be its last.
    pub fn is_chunk_size_valid(&self, index: u32, size: usize) -> bool {
        let range = get_chunk_range(self.size, index);
        let max_size = (range.end - range.start) as usize;
        size == max_size || self.is_growing() && (1..max_size).contains(&size)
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
    fn an_encoded_blob_has_the_id_of_its_payload_and_a_name_of_its_own() {
        let payload = BlobRef { hash: Hash([2; 32]), size: 9 };
        let canonical = StoredBlob::for_payload(payload);
        let form = StoredForm::Encoded { payload, base: None };
        let encoded = StoredBlob { hash: Hash([3; 32]), size: 4, form };
        assert_eq!([canonical.get_payload(), encoded.get_payload()], [payload; 2]);
        assert_ne!(canonical.get_name(), encoded.get_name());
    }

    #[test]
    fn only_a_growing_blob_has_a_short_chunk_before_its_end() {
        let (key, size) = (UploadKey(Hash([1; 32])), 3 * CHUNK_SIZE as u64);
        let growing = StoredBlob::for_growing_upload(key, size);
        assert_eq!(growing.get_payload_id(), key.get_provisional_id());
        assert!(growing.is_chunk_size_valid(1, 5) && !growing.is_chunk_size_valid(1, 0));
        assert!(!StoredBlob::for_upload(key, size).is_chunk_size_valid(1, 5));
    }
}
