//! Two-phase writes.
//!
//! 1. Prepare: three distinct nodes hold the write's blobs verified and fsynced, under a lease that
//!    protects them from deletion. No record exists yet, so a failure here leaves no trace.
//!    They also return the records that the plan has not observed, and the write is planned again.
//! 2. Commit: those nodes fsync the records, which then spread by gossip. A failure here is retried
//!    on other nodes, and otherwise leaves the outcome unknown.
//!
//! The node that the client called coordinates, and is also the first replica.
//! [`Coordinator`] and [`Leases`] are those two roles, and share no state. A conditional write also needs the grant of an [`Arbiter`].

mod arbiter;
mod attribution;
mod coordinator;
mod error;
mod guard;
mod plan;
mod policy;
mod replica;
mod request;
#[cfg(test)]
mod tests;
mod tuning;

pub(crate) use self::{
    arbiter::Arbiter,
    coordinator::{
        Coordinator, FinishedWrite, WriteOutput, check_upload, check_write, read_planned_records,
        select_intended_replicas,
    },
    replica::{CommitOutcome, LeaseKey, Leases},
    tuning::MAX_RETRACTION_DELAY,
};
pub use self::{
    error::{
        AnnotationError, BlobOwner, ChannelError, GoneBlobs, PinError, PoolError, SlotError,
        WriteError,
    },
    plan::{check_equivalent_payload, check_folded_run, compute_rollback_write_id},
    policy::{Action, ActionKind, PolicyError, check_requirements},
    request::{
        AnnotateRequest, BaseVersion, ForkAncestry, ForkRequest, PromoteRequest, Requester,
        SlotAck, SlotGuard, SlotPush, SlotTarget, TeamRequest, WriteAck, WriteRequest, WriteToken,
    },
    tuning::GONE_TIMEOUT,
};
use crate::{
    blobs::Blobs,
    peers::{Links, Peers},
    records::Records,
    transfer::Transfers,
};

/// What both roles of a write read.
#[derive(Clone, Copy)]
pub(crate) struct WriteView<'a> {
    pub peers: &'a Peers,
    pub links: &'a Links,
    pub records: &'a Records,
    pub blobs: &'a Blobs,
    pub transfers: &'a Transfers,
    pub is_caught_up: bool,
}

#[cfg(test)]
pub(crate) fn list_planned_records(
    records: &crate::records::Records,
    request: &WriteRequest,
) -> Vec<mergemesh_crdt::Record> {
    plan::Planner::new(records, 9).plan_write(request).unwrap().records
}
