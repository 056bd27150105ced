//! The options of a node.

use std::{net::SocketAddr, num::NonZeroU64, path::PathBuf, sync::Arc, time::Duration};

use mergemesh_auth::Keyring;

pub const DEFAULT_SCRUB_INTERVAL: Duration = Duration::from_secs(3600);
pub const DEFAULT_DELETED_POOL_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
pub const DEFAULT_REPLACED_RETENTION: Duration = Duration::from_secs(24 * 3600);
pub const DEFAULT_RETENTION_PERCENT: u8 = 20;
pub const DEFAULT_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(45);

pub struct NodeConfig {
    pub data_directory: PathBuf,
    pub keyring: Arc<Keyring>,
    /// The key that `keyring` replaces. A directory that last had any other key is refused.
    pub previous_key_fingerprint: Option<String>,
    pub listen: SocketAddr,
    /// The `HOST:PORT` that peers dial. It defaults to `listen`, unless that is a wildcard.
    pub advertise: Option<String>,
    pub region: String,
    pub seeds: Vec<String>,
    /// Whether every node of the fleet is starting now, so none is waited for.
    pub is_whole_fleet_start: bool,
    /// Whether a copy of another node's directory may join that node's fleet without one of its seeds.
    pub accepts_directory_copy: bool,
    /// Whether the node counts as no replica. It must be the same at each start with `data_directory`.
    pub is_ephemeral: bool,
    pub merge_threads: usize,
    /// The most threads that transfer chunks.
    pub io_threads: usize,
    /// The most bytes per second of chunks and stripes, in each direction.
    pub max_bandwidth: Option<NonZeroU64>,
    /// The bytes of memory from which the node derives the limits of its models and downloads.
    pub memory_limit: usize,
    /// The most bytes of accumulators that stay in memory, over all pools.
    pub merge_memory: usize,
    /// Whether every merge is shared, or none. Only tests and benchmarks override the measured choice.
    pub forced_sharing: Option<bool>,
    /// The most bytes of verified copies that concurrent downloads share.
    pub download_memory: usize,
    /// The longest delay from a merge to the start of its snapshot.
    pub snapshot_interval: Duration,
    /// The shortest time between two verifications of each stored file.
    pub scrub_interval: Duration,
    /// How far the node may lag behind most of its peers and still be ready. `None` selects the default.
    pub max_lag: Option<Duration>,
    /// How long the files of a deleted pool are retained.
    pub deleted_pool_retention: Duration,
    /// How long the payload of a replaced contribution is retained.
    pub replaced_retention: Duration,
    /// The share of the file system that retained files may take.
    pub retention_percent: u8,
    /// The most bytes of model files to keep for versions that clients asked for recently.
    pub version_cache_size: u64,
}
