//! The runtime of a node. It feeds sockets, disk results and timers to the state machine of
//! `mergemesh-protocol`, executes its effects, and offers [`Node`] to the HTTP server.

mod archive;
mod driver;
mod fleet;
mod memory;
mod merger;
mod service;
mod space;
mod storage;
mod threads;
mod transport;
mod versions;

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
pub use archive::{DEFAULT_VERSION_CACHE_SIZE, ResolvedVersion, VersionDescription};
pub use fleet::{FleetAnswers, NodeReport, PoolReport, ServedReport};
pub use memory::limit_allocator_arenas;
use mergemesh_auth::ClusterKey;
pub use mergemesh_checkpoint::ModuleFile;
pub use mergemesh_protocol::{Counters, LATENCY_BOUNDS, LatencyHistogram, NotReady, PoolProblem};
use mergemesh_protocol::{Identity, RestoredState};
use mergemesh_quota::Account;
use mergemesh_store::{BlobStore, DataDirectory, RecordLog, Reserve};
pub use merger::MergeCounters;
pub use service::{Access, BlobPart, NodeMetrics, OpenBlob, OpenPoolFile, SegmentRef};
pub use transport::bind_listener;
pub use versions::{PublishedVersion, Subscription};

use crate::driver::Driver;

pub const DEFAULT_SCRUB_INTERVAL: Duration = Duration::from_secs(3600);
pub const DEFAULT_DELETED_POOL_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
pub const DEFAULT_RETENTION_PERCENT: u8 = 20;
pub const DEFAULT_MERGE_MEMORY: usize = 512 << 20;
pub const DEFAULT_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(45);

pub struct NodeConfig {
    pub data_directory: PathBuf,
    pub cluster_key: ClusterKey,
    pub listen: SocketAddr,
    /// The `HOST:PORT` that peers dial. It defaults to `listen`, unless that is a wildcard.
    pub advertise: Option<String>,
    pub region: String,
    pub seeds: Vec<String>,
    /// Whether every node of the fleet is starting now, so none is waited for.
    pub is_whole_fleet_start: bool,
    pub merge_threads: usize,
    /// The most threads that transfer chunks.
    pub io_threads: usize,
    /// The most bytes of accumulators that stay in memory, over all pools.
    pub merge_memory: usize,
    /// The longest delay from a merge to the start of its snapshot.
    pub snapshot_interval: Duration,
    /// The shortest time between two verifications of each stored file.
    pub scrub_interval: Duration,
    /// How long the files of a deleted pool are retained.
    pub deleted_pool_retention: Duration,
    /// The share of the file system that retained files may take.
    pub retention_percent: u8,
    /// The most bytes of model files to keep for versions that clients asked for recently.
    pub version_cache_size: u64,
}

/// A handle to a running node, and the account that its use of the node's limits counts for.
#[derive(Clone)]
pub struct Node(Arc<Driver>, Account);

impl Node {
    /// Opens the data directory and starts the node on the current runtime. It returns before the
    /// node has caught up.
    pub async fn start(config: NodeConfig) -> Result<Self> {
        let listener = transport::bind_peer_listener(config.listen)
            .with_context(|| format!("cannot listen on --listen {}", config.listen))?;
        ensure!(
            config.advertise.is_some() || !config.listen.ip().is_unspecified(),
            "--listen {} is a wildcard, so --advertise must give the HOST:PORT that peers dial",
            config.listen
        );
        let address = config.advertise.clone().unwrap_or(listener.local_addr()?.to_string());
        let (disk, record_log, restored) = open_disk(&config).with_context(|| {
            format!("cannot open --data-dir {}", config.data_directory.display())
        })?;
        let identity = Identity {
            node_id: disk.directory.get_node_id(),
            address: address.into(),
            region: config.region.as_str().into(),
        };
        let driver = Driver::start(config, identity, disk, record_log, restored)?;
        driver.spawn(transport::accept_links(driver.clone(), listener));
        driver.spawn(memory::release_memory_after_bursts(driver.clone()));
        Ok(Self(driver, Account::default()))
    }

    pub fn clone_for_account(&self, account: Account) -> Self {
        Self(self.0.clone(), account)
    }

    pub fn get_account(&self) -> &Account {
        &self.1
    }

    /// Closes all links and event streams. Acknowledged writes are durable already.
    pub async fn shutdown(&self) {
        self.0.shutdown().await;
    }
}

pub(crate) struct Disk {
    pub directory: DataDirectory,
    pub reserve: Arc<Reserve>,
    pub blobs: BlobStore,
}

impl Disk {
    /// Returns the available and the total bytes of the data directory's file system.
    pub fn get_space(&self) -> std::io::Result<(u64, u64)> {
        let statistics = rustix::fs::statvfs(self.directory.get_path("."))?;
        let convert_to_bytes = |blocks: u64| blocks.saturating_mul(statistics.f_frsize);
        Ok((convert_to_bytes(statistics.f_bavail), convert_to_bytes(statistics.f_blocks)))
    }
}

fn open_disk(config: &NodeConfig) -> Result<(Disk, RecordLog, RestoredState)> {
    let directory = DataDirectory::open(&config.data_directory)?;
    merger::delete_incomplete_snapshots(&directory)?;
    let reserve = Arc::new(Reserve::open(&directory.get_path("reserve"))?);
    let (blobs, files) = BlobStore::open(directory.get_path("payloads"), reserve.clone())?;
    let (record_log, records) = RecordLog::open(&directory.get_path("records.log"))?;
    let members = directory.read_checked_file(storage::MEMBERS_FILE)?;
    let restored = RestoredState {
        records,
        members: members.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default(),
        durable_files: files.durable,
        damaged_files: files.damaged,
        partial_files: files.partial,
    };
    Ok((Disk { directory, reserve, blobs }, record_log, restored))
}
