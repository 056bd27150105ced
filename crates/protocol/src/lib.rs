//! How a node links, replicates, publishes and evicts, as one deterministic state machine without I/O.
//!
//! A driver (the node runtime, or the simulation) passes [`Event`]s and the time to [`Core`], and
//! executes the [`Effect`]s that it returns. Messages may be lost, duplicated or reordered, effects
//! may complete in any order, and the process may stop between any two of them.
//!
//! [`Core`] only routes. The decisions are made by components, each of which owns its state:
//!
//! | Component | Job | Reads |
//! |---|---|---|
//! | `wire` | The messages between nodes | |
//! | `peers` | The members, the overlay and the open links | |
//! | `query` | Questions to the whole fleet | `peers` |
//! | `records` | Gossip, anti-entropy and the catch-up; the pools that follow from the records | `peers` |
//! | `admission` | Which links are within this fleet | `peers`, `records` |
//! | `upgrade` | When the fleet may use this release's formats | `peers`, `records` |
//! | `blobs` | Verified files: fsync, scrubbing, retention and deletion | |
//! | `bindings` | Which nodes have decoded a blob, and with which result | `peers` |
//! | `transfer` | Fetching, offering and serving chunks | `peers`, `blobs` |
//! | `write` | Two-phase writes to three nodes | `peers`, `records`, `blobs`, `transfer` |
//! | `replication` | Which peers hold what durably: for a stopping node, and for the metrics | `peers`, `records`, `blobs`, `transfer`, `write` |
//! | `publish` | Which set to merge and serve | `peers`, `records`, `blobs`, `transfer` |
//! | `outcome` | Whether a write is pending, served, superseded or lost | `records`, `blobs`, `publish` |
//! | `share` | Dividing one merge among nodes. The driver's merge job runs it | |
//!
//! A component reads only those above it, through shared references. It emits effects into the
//! `Context`, and returns what another component must do. What it needs to know from one below it
//! is an argument. Its constants are in its `tuning.rs`.
//!
//! Hash maps are used for lookups only. Iterating over one would make a seed unrepeatable.

#[cfg(test)]
#[macro_use]
mod test_support;

mod admission;
mod bindings;
mod blobs;
mod config;
mod context;
mod core;
mod counters;
mod effect;
mod event;
mod outcome;
mod peers;
mod publish;
mod query;
mod readiness;
mod records;
mod replication;
mod rotation;
mod share;
mod transfer;
mod upgrade;
mod wire;
mod write;

pub use roaring::RoaringBitmap as ChunkSet;

pub use self::{
    admission::{ForeignContact, ForeignFleet, UnionError, plan_union},
    bindings::{MIN_BOUND_PAYLOAD_SIZE, StoredBinding, is_bindable},
    blobs::{
        DependencyProblem, DiskUsage, EvictionScope, MAX_HELD_LINK_COUNT, PermanentBlobs,
        RebaseCause, RetentionAge, RetentionConfig, RollbackGaps,
    },
    config::{Config, RestoredState},
    context::Now,
    core::{Core, ReferenceProblem},
    counters::{Counters, LATENCY_BOUNDS, LatencyHistogram},
    effect::{Effect, MergeJob},
    event::{DecodeFailure, Event, MergeFailure, MergeOutput},
    outcome::{Condition, Lag, Loss, Outcome, ServedPool, UnservedWrites, WaitDetail, WaitTarget},
    peers::{MemberSelection, RemovalError, SilentMember},
    query::{MAX_ANSWER_SIZE, MAX_QUERY_TIMEOUT},
    readiness::{NotReady, PoolProblem},
    records::{RecordSnapshot, RefreshOutcome, ReplayedRecords, SLOW_STORE_TIMEOUT},
    replication::SingleRegionCounts,
    share::{
        Abstention, BUSY_INTERVAL, Cell, MAX_STRIPE_FRAME_SIZE, MIN_SHARED_MODEL_SIZE, MergeCosts,
        MergeMode, MergeSize, OPEN_TIMEOUT, OwnerSchedule, ShareOutcome, SharedMerge, StripeDemand,
        StripeLayout, StripePatch, StripeQuery, StripeReply, StripeRequest, StripeTask, Suspects,
        WaitingSession,
    },
    transfer::{EARLY_CHUNK_TIMEOUT, MAX_SPACE_WAIT, Overload, UNAVAILABLE_TIMEOUT},
    upgrade::{BlockingMembers, FinalizationError, ReleaseReport, is_finalization},
    wire::{
        Binding, BindingRequest, CutMessage, FleetHello, Identity, LinkId, MAX_MESSAGE_SIZE,
        MIN_PROTOCOL_VERSION, Member, Message, PROTOCOL_VERSION, QueryId, QueryRequest,
        QueryResult, QueryRow, QueryScope, REPLICA_COUNT, Release, ReplicaStatus, StartReport,
        Summary, SummaryBytes, VersionReport, compute_team_id,
    },
    write::{
        Action, ActionKind, AnnotateRequest, AnnotationError, BaseVersion, BlobOwner, ChannelError,
        ForkAncestry, ForkRequest, GONE_TIMEOUT, GoneBlobs, PinError, PolicyError, PoolError,
        PromoteRequest, Requester, SlotAck, SlotError, SlotGuard, SlotPush, SlotTarget,
        TeamRequest, WriteAck, WriteError, WriteRequest, WriteToken, check_equivalent_payload,
        check_folded_run, check_requirements, compute_rollback_write_id,
    },
};

/// Pairs a request to [`Core`] with the effect that answers it. The driver chooses it.
pub type RequestId = u64;
