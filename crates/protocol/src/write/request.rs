//! What a client asks for, and its acknowledgement.

use std::collections::BTreeSet;

use mergemesh_crdt::{Pin, PoolFiles};
use mergemesh_types::{BlobRef, Hash, Weight};

use crate::REPLICA_COUNT;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Requester {
    pub team: String,
    pub is_admin: bool,
}

/// A blob in a request must have been given to the core with `FileUploaded`.
#[derive(Clone, Debug)]
pub enum WriteRequest {
    CreatePool {
        name: String,
        recipe: Vec<u8>,
        base: BlobRef,
    },
    SetFiles(PoolFiles),
    Revoke(mergemesh_crdt::Revocation),
    /// `revision` is the pool's revision that the client observed. A restore raises it.
    SoftDeletePool {
        pool_id: Hash,
        revision: u32,
    },
    /// `None` purges the pool at any revision.
    PurgePool {
        pool_id: Hash,
        revision: Option<u32>,
    },
    RestorePool {
        pool_id: Hash,
        revision: u32,
        /// The blobs that the client accepts as gone.
        skipped_blobs: BTreeSet<Hash>,
    },
    Push {
        pool_id: Hash,
        payload: BlobRef,
        /// `None` selects the lowest revision that has not been retracted.
        revision: Option<u32>,
        weight: Weight,
        label: Option<String>,
        requester: Requester,
    },
    Retract {
        pool_id: Hash,
        contribution_id: Hash,
        requester: Requester,
    },
    Pin {
        pin: Pin,
        /// Whether the client named the digest, so that a retry means the same version.
        is_digest_explicit: bool,
    },
    /// `None` selects every digest, or the latest revision, that this node has observed.
    Unpin {
        pool_id: Hash,
        name: String,
        set_digest: Option<Hash>,
        revision: Option<u32>,
    },
}

impl WriteRequest {
    pub(super) fn list_uploaded_blobs(&self) -> Vec<BlobRef> {
        match self {
            Self::CreatePool { base: blob, .. } | Self::Push { payload: blob, .. } => vec![*blob],
            Self::Pin { pin, .. } => pin.get_blobs().to_vec(),
            Self::SetFiles(files) => vec![files.bundle],
            Self::Revoke(_)
            | Self::SoftDeletePool { .. }
            | Self::PurgePool { .. }
            | Self::RestorePool { .. }
            | Self::Retract { .. }
            | Self::Unpin { .. } => Vec::new(),
        }
    }

    /// Returns whether a stale view would give a valid but unintended plan.
    pub(super) fn needs_refresh(&self) -> bool {
        matches!(
            self,
            Self::CreatePool { .. }
                | Self::Push { revision: None, .. }
                | Self::Pin { .. }
                | Self::Unpin { revision: None, .. }
                | Self::SetFiles(_)
                | Self::SoftDeletePool { .. }
                | Self::RestorePool { .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteAck {
    /// The distinct node ids that hold the write durably.
    pub replicas: [Hash; REPLICA_COUNT],
    /// The contribution id of a push or retraction, otherwise the pool id.
    pub subject_id: Hash,
    /// The revision of a push, otherwise 0.
    pub revision: u32,
    /// Whether this node already knew of an equal write.
    pub is_duplicate: bool,
}
