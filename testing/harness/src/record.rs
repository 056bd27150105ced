//! The records of a history. A node is identified by its index in the run's node list.

use std::fmt;

use mergemesh_types::{Hash, derive_contribution_id};
use serde::{Deserialize, Serialize};

use crate::{
    activity::Activity,
    clock::Micros,
    config::Workload,
    deltas::DeltaKey,
    faults::FaultKind,
    governance::{FinalPool, GovernedWrite},
    post_load::{FollowMeasurement, PromotionMeasurement, TorrentComparison},
    probe,
    slots::{GuardedWrite, Listing, LostConflict},
    slow_members::Slowdown,
    training::load::StartDelay,
    versions::{PinWrite, Pull},
};

/// The first 8 bytes of a hash. Published versions are most of a history, and a fault changes a
/// hash without changing its prefix with probability 2^-64.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShortHash(pub [u8; 8]);

impl From<Hash> for ShortHash {
    fn from(hash: Hash) -> Self {
        Self(hash.0.as_chunks().0[0])
    }
}

impl fmt::Debug for ShortHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", u64::from_be_bytes(self.0))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// The first record of a file: the machine whose clock the file's times come from.
    Machine(String),
    /// A preload has none, so that one preload can precede several loads.
    Run(Box<RunInfo>),
    /// The start of the timed load.
    LoadStart,
    Write(Write),
    Download(Download),
    FailedDownload(usize, String),
    PayloadProbe(PayloadProbe),
    SequenceProbe(SequenceProbe),
    Version(usize, Version),
    /// The node's event stream ended or failed.
    Disconnect(usize),
    Sample(usize, Sample),
    /// A node process that the harness started exited without being killed by it.
    UnexpectedExit(usize, String),
    FaultStart(u32, FaultKind),
    FaultEnd(u32),
    Link(probe::LinkMeasurement),
    Rates(probe::MachineRates),
    PinWrite(PinWrite),
    Pull(Pull),
    /// A request with an unknown outcome, or the same request with its response. The second record
    /// with an id replaces the first.
    Request(u64, Box<Record>),
    GuardedWrite(GuardedWrite),
    Listing(Listing),
    /// The merge spec version that the product gave the pool.
    SpecVersion(u32),
    Progress(usize, Progress),
    /// The start of the measurements that follow the load. Later writes are checked, but not timed.
    LoadEnd,
    Follow(FollowMeasurement),
    Promotion(PromotionMeasurement),
    GovernedWrite(GovernedWrite),
    FinalPool(FinalPool),
    /// The (index, id) pairs of the nodes that answered a client.
    NodeIds(Vec<(usize, ShortHash)>),
    LostConflict(LostConflict),
    CommandUsage(CommandUsage),
    StartDelay(StartDelay),
    /// The follower of a node has the version with this set digest in its output.
    FollowerUpdate(usize, ShortHash),
    /// The node was slowed on purpose, so time to fleet leaves it out.
    SlowNode(usize),
    TorrentComparison(TorrentComparison),
    Activity(usize, Activity),
    Slowdown(usize, Slowdown),
}

/// The costs of one `mergemesh push` or `retract`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CommandUsage {
    pub kind: WriteKind,
    pub delta: DeltaKey,
    pub cpu_milliseconds: Option<u64>,
    /// Present if the client has its own link.
    pub sent_size: Option<u64>,
    /// The size of a push's encoded payload, as the command reports it.
    #[serde(default)]
    pub payload_size: Option<u64>,
    /// The times from the command's start to the start and the end of its upload on that link.
    pub upload_times: Option<(Micros, Micros)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunInfo {
    pub workload: Workload,
    /// The region of each node.
    pub regions: Vec<String>,
    /// The count of node processes that share one machine's cores, disk and link.
    pub nodes_per_machine: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WriteKind {
    Push,
    Retraction,
}

/// One HTTP request of a push or a retraction, and its response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub kind: WriteKind,
    /// Equal in the requests that one client sends as it fails over between nodes.
    pub operation: u32,
    pub node: usize,
    pub delta: DeltaKey,
    /// Computed by the harness, so that it is known for a refused write too.
    pub payload_hash: Hash,
    pub revision: u32,
    /// For a checkpoint or an adapter, the size at which the floor counts it.
    pub body_size: u64,
    /// How long after its scheduled time the request started.
    pub lag: Micros,
    /// From the start until the last body byte was handed to the connection.
    pub send_duration: Micros,
    pub duration: Micros,
    pub response: Response,
}

impl Write {
    pub fn get_contribution_id(&self) -> Hash {
        derive_contribution_id(&self.payload_hash, self.revision)
    }

    pub fn is_acknowledged(&self) -> bool {
        self.response.is_acknowledged()
    }

    pub fn may_take_effect(&self) -> bool {
        self.response.may_take_effect()
    }

    pub fn get_error_code(&self) -> Option<&str> {
        self.response.get_error_code()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Acknowledged {
        replicas: Vec<ShortHash>,
        is_duplicate: bool,
    },
    Error {
        status: u16,
        code: String,
        message: String,
    },
    /// No byte of the request was sent.
    NotConnected,
    /// The connection failed or timed out after it was established, or the request was canceled.
    Interrupted(String),
    /// The response does not have the documented form, or names another contribution.
    Malformed(String),
}

impl Response {
    /// Returns the response that a request has in the history until it ends.
    pub fn create_canceled() -> Self {
        Self::Interrupted("the request was canceled".into())
    }

    pub fn is_acknowledged(&self) -> bool {
        matches!(self, Self::Acknowledged { .. })
    }

    pub fn get_error_code(&self) -> Option<&str> {
        match self {
            Self::Error { code, .. } => Some(code),
            _ => None,
        }
    }

    /// Returns true if a client repeats the request on another node.
    pub fn is_retriable(&self) -> bool {
        match self {
            Self::Error { status, .. } => matches!(status, 404 | 408 | 429 | 503 | 504 | 507),
            Self::NotConnected | Self::Interrupted(_) => true,
            Self::Acknowledged { .. } | Self::Malformed(_) => false,
        }
    }

    /// Returns false if the product promises that this request changed nothing.
    pub fn may_take_effect(&self) -> bool {
        match *self {
            Response::Acknowledged { .. } | Response::Interrupted(_) | Response::Malformed(_) => {
                true
            }
            Response::Error { status, .. } => status >= 500 && status != 503 && status != 507,
            Response::NotConnected => false,
        }
    }
}

/// A complete download of a model.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Download {
    pub node: usize,
    pub duration: Micros,
    pub set_digest: Hash,
    pub announced_hash: Hash,
    pub computed_hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ProbeReason {
    /// An acknowledgement named the node as a replica.
    Replica,
    /// The node published a version with the contribution.
    Published,
}

/// The answer to `HEAD /v1/payloads/{payload_hash}`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PayloadProbe {
    pub node: usize,
    pub contribution_id: ShortHash,
    pub reason: ProbeReason,
    pub duration: Micros,
    pub is_present: bool,
}

/// The sequence number that a replica served after it acknowledged a retraction. Versions with a
/// higher number were published after the acknowledgement, whatever the clocks and delays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SequenceProbe {
    pub node: usize,
    pub contribution_id: ShortHash,
    pub sequence: u64,
}

/// An event of `/events`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Version {
    pub set_digest: ShortHash,
    pub model_hash: ShortHash,
    pub sequence: u64,
    /// True for the first event of a connection, whose `added` is the whole set.
    pub is_snapshot: bool,
    pub added: Vec<ShortHash>,
    pub removed: Vec<ShortHash>,
}

/// How far a node has come with the pool's writes. It is recorded when it changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Whether payload bytes have arrived since the previous poll.
    pub is_receiving: bool,
    pub record_count: u64,
    /// The contributions in any state.
    pub contribution_count: u64,
    /// Those of them whose payload the node has not received and verified.
    pub pending_count: u64,
    pub retracted_count: u64,
}

pub const MERGE_SOURCES: [&str; 3] = ["computed", "received", "fallback"];

/// `/v1/status`, and the process's resource usage if its id is known.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub node_id: ShortHash,
    pub control_bytes_sent: u64,
    pub payload_bytes_sent: u64,
    pub payload_bytes_received: u64,
    /// `mergemesh_merged_bytes_total` for each of [`MERGE_SOURCES`], if it was read and is present.
    pub merged_bytes: Option<[u64; 3]>,
    /// The size of the data directory, in the last sample of a node on the observer's machine.
    pub stored_size: Option<u64>,
    pub usage: Option<ProcessUsage>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub cpu_milliseconds: u64,
    /// Resident anonymous memory, and mapped files in memory.
    pub private_kibibytes: u64,
    /// The kernel's maximum of all resident memory since the start of the process.
    #[serde(default)]
    pub peak_resident_kibibytes: u64,
    /// Read from the storage device, not from the page cache.
    pub disk_read_bytes: u64,
    /// Written to the page cache or to the device.
    pub disk_written_bytes: u64,
    /// The part of `disk_written_bytes` that was deleted before it reached the device.
    pub disk_canceled_bytes: u64,
}
