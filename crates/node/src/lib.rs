//! The runtime of a node. It feeds sockets, disk results and timers to the state machine of
//! `mergemesh-protocol`, executes its effects, and offers [`Node`] to the HTTP server.
//!
//! A module imports only those before it: `config`, `disk`, `events`, `threads`, `work_queue`; `blob`, `versions`;
//! the components `transport`, `space`, `storage`, `merger`, `archive`; `memory`; `driver`; `service`.
//! A component declares a host trait for what it needs from the state machine or a later component.

mod archive;
mod blob;
mod config;
mod directory_copy;
mod disk;
mod driver;
mod events;
mod member_file;
mod memory;
mod merger;
mod prefault;
mod retention_limit;
mod service;
mod space;
mod stall;
mod steal_time;
mod storage;
#[cfg(test)]
mod tests;
mod threads;
mod transport;
mod versions;
mod work_queue;

pub use archive::{
    DEFAULT_VERSION_CACHE_SIZE, Download, DownloadResponse, PatchChain, PatchOffer, PatchReference,
    ResolvedVersion, VersionDescription,
};
pub use blob::{BlobPart, OpenBlob, SegmentRef};
pub use config::{
    DEFAULT_DELETED_POOL_RETENTION, DEFAULT_REPLACED_RETENTION, DEFAULT_RETENTION_PERCENT,
    DEFAULT_SCRUB_INTERVAL, DEFAULT_SNAPSHOT_INTERVAL, NodeConfig,
};
pub use memory::{limit_arenas_by_address_space, limit_process_memory};
pub use mergemesh_checkpoint::{CONFIG_NAME, ModuleFile, WeightFiles};
pub use mergemesh_codec::CONTENT_TYPE as ENCODED_CONTENT_TYPE;
pub use mergemesh_protocol::{Counters, LATENCY_BOUNDS, LatencyHistogram, NotReady, PoolProblem};
pub use merger::MergeCounters;
pub use service::{
    Access, ChannelSubscription, FleetAnswers, Node, NodeMetrics, NodeReport, OpenPoolFile,
    PoolReport, ServedReport,
};
pub use stall::StallDetector;
pub use transport::bind_listener;
pub use versions::{IdList, PublishedVersion, StreamEvent, Subscription};
