//! The records that pin a version: under a name, or in a channel.

use mergemesh_types::{BlobRef, Hash};
use serde::{Deserialize, Serialize};

use super::SlotOrder;

/// The current version and the two previous ones.
pub(crate) const PINNED_VERSION_COUNT: usize = 3;

/// The files that keep a version available without its payloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedVersion {
    pub set_digest: Hash,
    pub model: BlobRef,
    pub manifest: BlobRef,
}

impl PinnedVersion {
    pub fn get_blobs(&self) -> [BlobRef; 2] {
        [self.manifest, self.model]
    }

    /// The manifests of one model differ if its contributions had different slots.
    pub fn has_same_model(&self, other: &Self) -> bool {
        (self.set_digest, self.model) == (other.set_digest, other.model)
    }

    pub fn has_blob(&self, blob_hash: &Hash) -> bool {
        self.get_blobs().iter().any(|blob| blob.hash == *blob_hash)
    }
}

/// Keeps the bytes of one version on every node, under a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub pool_id: Hash,
    pub name: String,
    pub set_digest: Hash,
    /// Exceeds the revisions of this name and digest that the writer has observed, pinned or unpinned.
    pub revision: u32,
    pub model: BlobRef,
    pub manifest: BlobRef,
    pub team: String,
}

impl Pin {
    pub fn get_version(&self) -> PinnedVersion {
        PinnedVersion { set_digest: self.set_digest, model: self.model, manifest: self.manifest }
    }

    pub fn get_blobs(&self) -> [BlobRef; 2] {
        self.get_version().get_blobs()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelVersion {
    /// The number of the move that selected the version, from 1.
    pub sequence: u64,
    pub version: PinnedVersion,
}

/// The whole state of a channel after one write, so a replica needs no earlier record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion {
    pub pool_id: Hash,
    pub name: String,
    /// Identifies the client's request.
    pub write_id: Hash,
    pub observed_head: Hash,
    /// The promotions that had lost against `observed_head`, whose versions this one unpins.
    pub resolved_heads: Vec<Hash>,
    /// Counts the promotions of `current` since its move, so that they lose against the next move.
    pub minor: u64,
    /// The team that created the channel.
    pub owner: String,
    pub team: String,
    pub current: ChannelVersion,
    /// The most recent first, each with another digest.
    pub previous: Vec<ChannelVersion>,
}

impl Promotion {
    /// Every attempt of a request has the same order, whose id clients name as the head.
    pub fn compute_order(&self) -> SlotOrder {
        let content = (self.write_id, self.observed_head, self.minor, self.current);
        let bytes = postcard::to_stdvec(&content).expect("a promotion is serializable");
        let id = Hash::hash_parts(&[b"mergemesh promotion v1\0", &bytes]);
        SlotOrder { major: self.current.sequence, minor: self.minor, id }
    }

    /// Returns whether the last move undid the one before it. Only then does `previous` lack the
    /// version of two moves ago.
    pub fn is_reversal(&self) -> bool {
        let sequence = self.current.sequence.saturating_sub(2);
        sequence > 0 && self.previous.iter().all(|earlier| earlier.sequence != sequence)
    }

    /// Iterates over the current version, and then the previous ones.
    pub fn iter_versions(&self) -> impl Iterator<Item = &ChannelVersion> {
        [&self.current].into_iter().chain(&self.previous).take(PINNED_VERSION_COUNT)
    }
}

/// Identifies a `RepeatPin` and its predecessors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repetition {
    pub request_id: u64,
    /// Whether the pin has the revision after that of a live pin.
    pub raises_revision: bool,
    /// The names and revisions of repetitions that it has observed. An unpin of this one stands for them too.
    pub superseded: Vec<(String, u32)>,
}
