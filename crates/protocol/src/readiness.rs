//! Why a node is not ready, and why it does not publish a pool.

use mergemesh_types::PayloadId;

/// The reason for a failed readiness check.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    #[error("this node has not caught up with 2 other nodes since it started")]
    CatchingUp,
    #[error(
        "this node has not caught up, since it has heard from only {heard_count} of the {known_count} \
         nodes that it knows, and none of them has caught up; if the others are gone for good, \
         restart one node with --whole-fleet-start"
    )]
    NoMajority { heard_count: usize, known_count: usize },
    #[error(
        "this new node has not caught up, since it waits for the nodes that have run before; if they \
         are gone for good or their /readyz says so, restart one node with --whole-fleet-start"
    )]
    NewInStoppedFleet,
    #[error(
        "blocks of this node's record log are unreadable, and no peer has caught up; repair the storage, \
         or, if those blocks are lost for good, restart one node with --whole-fleet-start"
    )]
    UnreadRecords,
    #[error(
        "this ephemeral node has reached no finalized fleet; check --seed, and give a new fleet its \
         first write, or end an upgrade with `mergemesh fleet finalize`"
    )]
    NoFinalizedFleet,
    #[error("this node is fetching or merging the first version of a pool")]
    PublishingFirstVersions,
    #[error("this node is fetching or fsyncing the payloads that it lacked at its start")]
    Recovering,
    /// The driver keeps the history, and adds this reason.
    #[error("this node is copying the version history from its peers")]
    CopyingHistory,
    #[error("this node is shutting down")]
    Stopping,
    #[error(
        "the disk is full, so this node cannot store {record_count} records that it has received"
    )]
    NoSpaceForRecords { record_count: usize },
    #[error(
        "writing the record log fails, so this node cannot store {record_count} records that it has received"
    )]
    RecordLogFailing { record_count: usize },
    #[error(
        "the disk does not respond, so this node cannot store the records that it has received"
    )]
    RecordLogStalled,
    #[error("the disk is full, so this node cannot write the next model of a pool")]
    NoSpaceForModel,
    #[error("the disk is full, so this node's versions of a pool omit a live contribution")]
    NoSpaceForPayload,
    #[error(
        "retractions arrive faster than this node merges a pool, so it does not serve that pool"
    )]
    OutpacedByRetractions,
    #[error(
        "this node's version of a pool lags {lag_seconds} s behind those of most of its peers, and \
         --max-lag is {max_seconds} s"
    )]
    Lagging { lag_seconds: u64, max_seconds: u64 },
}

impl NotReady {
    /// Returns whether the cause is a fault of the disk or of one pool. All nodes of a region may have it at
    /// once, and each still answers other requests.
    pub fn is_partial_fault(&self) -> bool {
        matches!(
            self,
            Self::NoSpaceForRecords { .. }
                | Self::RecordLogFailing { .. }
                | Self::RecordLogStalled
                | Self::NoSpaceForModel
                | Self::NoSpaceForPayload
                | Self::OutpacedByRetractions
        )
    }
}

/// A fault that affects one pool on one node. The node stays ready for its other pools.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PoolProblem {
    #[error("the pool has a recipe or a record from a newer release; upgrade this node")]
    UpgradeRequired,
    #[error("the disk is full, so the base or the next model does not fit")]
    DiskFull,
    #[error("the node cannot store a retraction or a deletion that it has received")]
    RemovalNotStored,
    #[error("merges keep failing; the node's log has the error")]
    MergeFailing,
    #[error(
        "the node publishes no version until it has payload {0}, which does not arrive; check that it reaches 2 other nodes, or retract the payload"
    )]
    PayloadDelayed(PayloadId),
    #[error(
        "the node publishes no version until it has all records of a write, and cannot fetch its peers' records; check that it reaches 2 other nodes"
    )]
    RecordsDelayed,
    #[error("no reachable node supplies the base {0}; repeat `pool create` to upload it again")]
    BaseUnavailable(PayloadId),
    #[error(
        "no reachable node supplies payload {0}, so versions omit it; push it again or retract it"
    )]
    PayloadUnavailable(PayloadId),
    #[error(
        "no reachable node supplies file {0} of a pin or a channel; repeat `pin` with the version's digest or unpin it, or promote another version"
    )]
    PinnedFileUnavailable(PayloadId),
    #[error(
        "no reachable node supplies file {0} of a channel's previous version, which affects only a move back to it; this notice ends within two promotions"
    )]
    PreviousFileUnavailable(PayloadId),
    #[error(
        "no reachable node supplies replaced payload {0} of a pin or a channel, so a rollback to it fails; push it again with --stage, or unpin the version"
    )]
    PinnedPayloadUnavailable(PayloadId),
    #[error(
        "no reachable node supplies the config and tokenizer files {0}; repeat `pool create` to upload them again"
    )]
    BundleUnavailable(PayloadId),
    #[error(
        "the base contains retracted contribution {0}, so promotions are refused; carry the pool onto a repaired base with `pool fork --base-pool`"
    )]
    BaseRetracted(mergemesh_types::Hash),
}

impl PoolProblem {
    /// Returns the blob that no node supplies, if that is the problem.
    pub fn get_unavailable_id(self) -> Option<PayloadId> {
        match self {
            Self::BaseUnavailable(id)
            | Self::PayloadUnavailable(id)
            | Self::PinnedFileUnavailable(id)
            | Self::PreviousFileUnavailable(id)
            | Self::PinnedPayloadUnavailable(id)
            | Self::BundleUnavailable(id) => Some(id),
            _ => None,
        }
    }

    /// A channel's previous version is not served, and no command unpins it, so its loss is only listed.
    pub fn raises_alarm(self) -> bool {
        !matches!(self, Self::PreviousFileUnavailable(_))
    }

    pub fn is_base_retraction(self) -> bool {
        matches!(self, Self::BaseRetracted(_))
    }

    pub fn stops_publication(self) -> bool {
        matches!(self, Self::BaseUnavailable(_))
            || self.get_unavailable_id().is_none() && !self.is_base_retraction()
    }
}
