//! An asynchronous client of the HTTP API.
//!
//! Every call fails over between the configured nodes and retries while a retry is safe. Uploads
//! and downloads are streamed. A download resumes, and is verified before it replaces the output file.

mod annotations;
mod audit;
mod base;
mod channels;
mod directory;
mod download;
mod endpoint;
mod error;
mod events;
mod failover;
mod file_lock;
mod file_watch;
mod finalization;
mod freshness;
mod governance;
mod health;
mod http_client;
mod member_removal;
mod memory_model;
mod node_comparison;
mod node_selection;
mod operations;
mod output;
mod partial;
mod patch;
mod removals;
mod requests;
mod slot_cache;
mod slots;
mod speculation;
mod striping;
mod transfer;
mod union;
mod upload;
mod versions;

use std::{
    path::PathBuf,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

pub use base::BaseReference;
pub use channels::PromotionConditions;
pub use directory::{FileChange, LockedDirectory};
pub use download::{DownloadedModel, ModelRequest, SelectedVersion, StagedModel};
use endpoint::Endpoint;
pub use error::ClientError;
pub use events::VersionSubscriber;
pub use failover::is_transient;
pub use file_lock::{FileLock, OutputLock};
pub use freshness::Freshness;
pub use memory_model::{MemoryModel, StagedUpdate, TensorMemory, WindowVisitor};
pub use output::{create_file, hash_file, read_metadata_digest, read_set_digest, replace_file};
pub use partial::StagedFile;
pub use removals::{RETRACTION_SEQUENCE, RemovalKey, Removals, VersionSource};
pub use slot_cache::SlotCache;
pub use upload::Upload;

/// Receives the transferred and the total bytes of an upload or a download. The total of an
/// encoded upload is an estimate.
pub type ProgressCallback = Arc<dyn Fn(u64, u64) + Send + Sync>;

#[derive(Clone)]
pub struct ClientConfig {
    /// Base URLs of nodes, in order of preference.
    pub urls: Vec<String>,
    pub token: String,
    /// What the audit shows with each write of this client.
    pub write_message: Option<String>,
    /// A file of PEM certificates to trust instead of the system's roots.
    pub ca_file: Option<PathBuf>,
    /// How long to keep retrying after the first failure. Every URL is tried at least once.
    pub retry_timeout: Duration,
    /// An attempt fails after this long without a byte sent or received.
    pub idle_timeout: Duration,
    pub progress_callback: Option<ProgressCallback>,
    /// Receives the reason for which a push waits.
    pub report_throttling: fn(&str),
}

impl ClientConfig {
    pub fn new(urls: Vec<String>, token: String) -> Self {
        Self {
            urls,
            token,
            write_message: None,
            ca_file: None,
            retry_timeout: Duration::from_secs(30),
            idle_timeout: Duration::from_secs(30),
            progress_callback: None,
            report_throttling: |_| (),
        }
    }
}

/// Clones share their connections and the preferred node.
#[derive(Clone)]
pub struct Client {
    endpoints: Arc<[Endpoint]>,
    /// The same nodes, for requests that are safe to abandon and repeat elsewhere.
    monitored_endpoints: Arc<[Endpoint]>,
    /// The index of the endpoint that answered last, which the next call tries first.
    preferred_index: Arc<AtomicUsize>,
    retry_timeout: Duration,
    report_throttling: fn(&str),
    freshness: Freshness,
    synchronized_urls: freshness::SynchronizedUrls,
    confirmation: Option<speculation::Confirmation>,
}

impl Client {
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        let endpoints = Endpoint::create_all(config)?;
        Ok(Self {
            monitored_endpoints: Endpoint::link_alternatives(&endpoints).into(),
            endpoints: endpoints.into(),
            preferred_index: Arc::default(),
            retry_timeout: config.retry_timeout,
            report_throttling: config.report_throttling,
            freshness: Freshness::default(),
            synchronized_urls: Arc::default(),
            confirmation: None,
        })
    }
}
