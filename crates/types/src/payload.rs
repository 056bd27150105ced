//! The identity of a payload, which does not depend on the form in which it is stored.
//!
//! A payload is any content that a record names: a delta, a base, a pinned model or a bundle.

use std::{fmt, ops::Deref};

use serde::{Deserialize, Serialize};

use crate::Hash;

/// The BLAKE3 hash of a payload's canonical form. Nodes hold, lease and fetch payloads by it.
///
/// It dereferences to the plain hash that records and manifests carry. A plain hash, such as that of
/// a [`StoredBlob`](crate::StoredBlob), never converts to it implicitly.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PayloadId(pub Hash);

impl Deref for PayloadId {
    type Target = Hash;

    fn deref(&self) -> &Hash {
        &self.0
    }
}

impl fmt::Debug for PayloadId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}

impl fmt::Display for PayloadId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, formatter)
    }
}

/// Names immutable content (a payload, a model) in its canonical form, as records and clients do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobRef {
    pub hash: Hash,
    /// The logical size. [`StoredBlob`](crate::StoredBlob) has the size on the disk and on the wire.
    pub size: u64,
}

impl BlobRef {
    pub fn get_payload_id(&self) -> PayloadId {
        PayloadId(self.hash)
    }
}

/// A random name for an upload, under which it spreads before its end gives its [`PayloadId`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct UploadKey(pub Hash);

impl UploadKey {
    /// Returns the id by which transfers and messages refer to the upload until it is sealed. It is
    /// random, so no record names it.
    pub fn get_provisional_id(self) -> PayloadId {
        PayloadId(self.0)
    }

    /// Returns the key that `id` stands for, if `id` is provisional.
    pub fn from_provisional_id(id: PayloadId) -> Self {
        Self(id.0)
    }
}

impl fmt::Debug for UploadKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_encoded_and_printed_as_its_hash() {
        let hash = Hash::hash_bytes(b"");
        assert_eq!(
            postcard::to_stdvec(&(PayloadId(hash), UploadKey(hash))).unwrap(),
            [hash.0; 2].concat()
        );
        assert_eq!(serde_json::to_value(PayloadId(hash)).unwrap(), hash.to_string());
        assert_eq!(format!("{:.12}", PayloadId(hash)), format!("{hash:.12}"));
    }
}
