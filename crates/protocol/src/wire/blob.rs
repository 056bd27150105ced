//! How messages describe blobs.

use std::sync::Arc;

use mergemesh_types::{BlobRef, Hash, StoredBlob, UploadKey};
use serde::{Deserialize, Serialize};

use crate::ChunkSet;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Availability {
    Complete,
    Partial(ChunkSet),
}

impl Availability {
    pub fn contains(&self, index: u32) -> bool {
        match self {
            Self::Complete => true,
            Self::Partial(chunks) => chunks.contains(index),
        }
    }

    /// Returns those of `chunks` that are available.
    pub fn select_chunks(&self, chunks: &ChunkSet) -> ChunkSet {
        match self {
            Self::Complete => chunks.clone(),
            Self::Partial(available) => available & chunks,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasedBlob {
    pub blob: BlobRef,
    /// Whether a copy that the replica already holds must be read back and verified again.
    pub must_reverify: bool,
    /// Whether the replica must hold the blob durably. Otherwise it only keeps a copy that it has.
    pub is_awaited: bool,
}

/// Returns the id under which every node queues the decoding of the team's payloads.
pub fn compute_team_id(team: &str) -> u64 {
    Hash::hash_bytes(team.as_bytes()).get_prefix()
}

/// A payload that a client is writing. It is flooded, and a higher `sequence` replaces a lower.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// It gives the payload's provisional id until the offer is sealed.
    pub key: UploadKey,
    /// The stored size of the upload, or with `is_growing` an upper bound.
    pub size: u64,
    pub is_growing: bool,
    /// A hash of the first chunk, by which a node recognizes a retry of this upload.
    pub fingerprint: u64,
    /// The result of [`compute_team_id`] for the team that uploads it.
    pub team_id: u64,
    /// Where the upload arrives.
    pub region: Arc<str>,
    /// The member keys of the intended replicas, which start writeback early.
    pub replica_keys: ReplicaKeys,
    pub sequence: u32,
    pub state: OfferState,
}

impl Offer {
    /// Describes the upload before it is sealed.
    pub fn get_upload(&self) -> StoredBlob {
        if self.is_growing {
            StoredBlob::for_growing_upload(self.key, self.size)
        } else {
            StoredBlob::for_upload(self.key, self.size)
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OfferState {
    Uploading,
    Sealed(StoredBlob),
    Withdrawn,
}

/// Bit `i` stands for the chunks whose index is `i` modulo 32.
pub type StripeSet = u32;

/// The member keys of the peers that a write would select.
pub type ReplicaKeys = [Option<u64>; 3];
