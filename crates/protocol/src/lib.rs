//! Every decision that a node makes, as one deterministic state machine without I/O.
//!
//! A driver (the node runtime, or the simulation) passes [`Event`]s and the time to [`Core`], and
//! executes the [`Effect`]s that it returns. Messages may be lost, duplicated or reordered, effects
//! may complete in any order, and the process may stop between any two of them.
//!
//! | Module | Job |
//! |---|---|
//! | `membership`, `directory` | The replicated directory of nodes |
//! | `overlay`, `links` | Which nodes to connect to; heartbeats on those connections |
//! | `gossip`, `backlog` | Eager broadcast and storage of records; those that the disk refuses |
//! | `sync`, `catch_up` | Anti-entropy; the wait for it after a start or before a negative answer |
//! | `upgrade` | The wait for a majority that speaks this release's wire version |
//! | `write` | Two-phase writes to three nodes |
//! | `blobs` | Payload files: fetching, durability, scrubbing and deletion |
//! | `publisher`, `divergence` | Which set to merge and serve; comparing results with peers |
//! | `query` | Questions to the whole fleet |
//!
//! Hash maps are used for lookups only. Iterating over one would make a seed unrepeatable.

mod backlog;
mod blobs;
mod catch_up;
mod directory;
mod divergence;
mod effect;
mod event;

mod gossip;
mod lag;
mod links;
mod machine;
mod membership;
mod message;
mod overlay;
mod publisher;
mod query;
mod readiness;
mod sync;
mod upgrade;
mod write;

pub use blobs::{MAX_SPACE_WAIT, RetentionConfig, UNAVAILABLE_TIMEOUT};
pub use directory::Member;
pub use effect::{Effect, MergeJob};
pub use event::{Event, MergeFailure, MergeOutput};
pub use lag::{LATENCY_BOUNDS, LatencyHistogram};
pub use links::LinkId;
pub use machine::{Config, Core, Counters, Now, RestoredState};
pub use message::{
    Identity, MAX_MESSAGE_SIZE, MIN_PROTOCOL_VERSION, Message, PROTOCOL_VERSION, Summary,
};
pub use query::{MAX_QUERY_TIMEOUT, QueryId, QueryRequest, QueryResult, QueryRow, QueryScope};
pub use readiness::{NotReady, PoolProblem};
pub use roaring::RoaringBitmap as ChunkSet;
pub use write::{
    BlobOwner, GoneBlobs, PinError, PoolError, REPLICA_COUNT, Requester, WriteAck, WriteError,
    WriteRequest,
};

/// Pairs a request to [`Core`] with the effect that answers it. The driver chooses it.
pub type RequestId = u64;
