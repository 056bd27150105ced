//! Two-phase writes.
//!
//! 1. Prepare: three distinct nodes hold the write's blobs verified and fsynced, under a lease that
//!    protects them from deletion. No record exists yet, so a failure here leaves no trace.
//! 2. Commit: those nodes fsync the records, which then spread by gossip. A failure here is retried
//!    on other nodes, and otherwise leaves the outcome unknown.
//!
//! The node that the client called coordinates, and is also the first replica.

mod contributions;
mod coordinator;
mod files;
mod pins;
mod plan;
mod pools;
mod recall;
mod replica;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, time::Duration};

use coordinator::QUORUM_TIMEOUT;
pub(crate) use coordinator::Write;
use mergemesh_crdt::{Pin, PoolFiles};
use mergemesh_types::{BlobRef, Hash, Weight};
pub use pins::PinError;
pub use pools::PoolError;
use recall::RecalledBlobs;
pub use recall::{BlobOwner, GoneBlobs};
pub(crate) use replica::Lease;

use crate::Core;

pub const REPLICA_COUNT: usize = 3;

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

/// Only `OutcomeUnknown` may have changed anything.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    #[error("this node has not caught up with 2 other nodes since it started")]
    CatchingUp,
    #[error(
        "only {available_count} of the {REPLICA_COUNT} required nodes can store the write; nothing was changed"
    )]
    Refused { available_count: usize },
    #[error(
        "the disk is full on {full_count} of the nodes that were asked, so fewer than {REPLICA_COUNT} nodes can store the write; nothing was changed"
    )]
    DiskFull { full_count: usize },
    #[error(
        "only {committed_count} of {REPLICA_COUNT} nodes confirmed the write, so it may or may not take effect; retry it"
    )]
    OutcomeUnknown { committed_count: usize },
    #[error("the pool does not exist")]
    PoolNotFound,
    #[error("a pool of this name exists with another recipe, {recipe_hash}")]
    RecipeConflict { recipe_hash: Hash },
    #[error(
        "the pool has other config and tokenizer files, which never change; create another pool"
    )]
    FilesConflict,
    #[error(
        "contribution {contribution_id} exists with weight {weight}; retract it and resubmit to change the weight"
    )]
    WeightConflict { contribution_id: Hash, weight: Weight },
    #[error(
        "contribution {contribution_id} was retracted; to push these bytes again, use --resubmit, or revision={open_revision} over HTTP"
    )]
    Retracted { contribution_id: Hash, open_revision: u32 },
    #[error(
        "revision {revision} needs the retraction of the previous revision, which has not been observed; the current revision is {open_revision}"
    )]
    RevisionNotObserved { revision: u32, open_revision: u32 },
    #[error("neither this node nor its peers have seen contribution {contribution_id}")]
    NotObserved { contribution_id: Hash },
    #[error(
        "contribution {contribution_id} belongs to team {owner:?}; only that team or an admin may retract it"
    )]
    Forbidden { contribution_id: Hash, owner: String },
    #[error(
        "an admin retracted contribution {contribution_id}, so only an admin may resubmit these bytes"
    )]
    ResubmissionForbidden { contribution_id: Hash },
    #[error(
        "the pool has a record that this node's release does not know; upgrade this node. Nothing was changed"
    )]
    RequiresUpgrade,
    #[error("no reachable node supplies the bytes of {0}; nothing was changed")]
    PayloadsGone(GoneBlobs),
    #[error(transparent)]
    Pool(#[from] PoolError),
    #[error(transparent)]
    Pin(#[from] PinError),
}

impl Core {
    /// Returns whether a write is likely to wait for this node's fsync of the blob.
    pub fn is_likely_replica(&self, blob_hash: &Hash) -> bool {
        self.is_intended_replica(blob_hash, self.membership.own_key) || self.is_leased(blob_hash)
    }

    /// Returns the number of writes that this node coordinates.
    pub fn count_writes(&self) -> usize {
        self.writes.len()
    }

    /// Returns the number of writes for which this node is a replica.
    pub fn count_leases(&self) -> usize {
        self.leases.len()
    }

    /// Returns the refusal of an upload that has lasted `upload_time`, if it has no quorum.
    pub fn check_upload(&self, upload_time: Duration) -> Result<(), WriteError> {
        // A peer's silence counts until the last tick, which discounts this node's own stalls.
        let silence = self.links.last_tick.saturating_sub(self.get_quorum_contact());
        if silence.min(upload_time) < QUORUM_TIMEOUT {
            return Ok(());
        }
        let peers = self
            .links
            .open
            .values()
            .filter(|link| link.is_peer_caught_up && !link.is_quiet(self.now));
        let node_ids = peers.map(|link| link.peer.node_id).chain([self.config.identity.node_id]);
        Err(WriteError::Refused { available_count: node_ids.collect::<BTreeSet<_>>().len() })
    }
}
