//! Starts a node.

use std::{sync::Arc, time::Instant};

use anyhow::{Context, Result, ensure};
use mergemesh_api::TokenClaims;
use mergemesh_protocol::Identity;
use mergemesh_quota::Account;
use mergemesh_store::DataDirectory;
use mergemesh_types::{Hash, create_ephemeral_node_id, is_ephemeral_node_id};

use super::{
    channels::reads::RetractionCache, contributions::downloaded_versions::DownloadedVersions,
    fleet::HistoryCopyState, limits::ServiceLimits, shared_sets::SharedSets,
};
use crate::{
    config::NodeConfig,
    directory_copy::{check_directory_copy, record_seeds},
    disk::open_disk,
    driver::{Components, Driver},
    member_file::record_address,
    merger,
    storage::{DecodeOwner, Decoding},
    transport,
};

/// What the requests of one node share.
pub(super) struct NodeContext {
    pub identity: Identity,
    pub limits: ServiceLimits,
    pub driver: Arc<Driver>,
    pub components: Components,
    pub shared_sets: SharedSets,
    pub channel_retractions: RetractionCache,
    pub downloaded_versions: DownloadedVersions,
    pub history_copy: HistoryCopyState,
}

/// A handle to a running node, and the account that its use of the node's limits counts for.
/// The revocation of its token stops its writes.
#[derive(Clone)]
pub struct Node(pub(super) Arc<NodeContext>, Account, pub(super) Option<Arc<ClientRequest>>);

pub(super) struct ClientRequest {
    pub claims: TokenClaims,
    /// What the client states about its write.
    pub message: Option<String>,
    pub start_time: Instant,
}

/// The fleet relies on a persistent node's copies, and has never checked an ephemeral node's.
fn open_directory_for_role(config: &NodeConfig) -> Result<DataDirectory> {
    let random_id = Hash(rand::random());
    let default_id =
        if config.is_ephemeral { create_ephemeral_node_id(random_id) } else { random_id };
    let directory = DataDirectory::open_with_default_id(&config.data_directory, default_id)?;
    ensure!(
        is_ephemeral_node_id(&directory.get_node_id()) == config.is_ephemeral,
        "it was created {} --ephemeral, which a node cannot change; keep that setting, or use an empty directory",
        if config.is_ephemeral { "without" } else { "with" }
    );
    Ok(directory)
}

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
        ensure!(
            !address.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_unspecified()),
            "--advertise {address} is a wildcard; it must give the HOST:PORT that peers dial"
        );
        let open_data_directory = || {
            let directory = open_directory_for_role(&config)?;
            merger::delete_incomplete_snapshots(&directory)?;
            let (disk, record_log, records, mut restored) = open_disk(directory)?;
            check_directory_copy(&disk, &config, &restored, &address)?;
            disk.directory.bind_cluster_key(
                &disk.reserve,
                &config.keyring.cluster_fingerprints,
                config.previous_key_fingerprint.as_deref(),
                records.get_records().get_count() > 0 || !restored.members.is_empty(),
            )?;
            restored.former_addresses = record_address(&disk.directory, &address)?;
            record_seeds(&disk, &config.seeds)?;
            anyhow::Ok((disk, record_log, records, restored))
        };
        let (disk, record_log, records, restored) = open_data_directory().with_context(|| {
            format!("cannot open --data-dir {}", config.data_directory.display())
        })?;
        let identity = Identity {
            node_id: disk.directory.get_node_id(),
            address: address.into(),
            region: config.region.as_str().into(),
        };
        let (driver, record_batches) = Driver::new(&config, &identity, disk, records, restored)?;
        let (limits, components) =
            (ServiceLimits::new(config.download_memory), driver.get_components().clone());
        let context = Arc::new(NodeContext {
            identity,
            limits,
            driver,
            components,
            shared_sets: SharedSets::default(),
            channel_retractions: RetractionCache::default(),
            downloaded_versions: DownloadedVersions::default(),
            history_copy: HistoryCopyState::default(),
        });
        let weak_context = Arc::downgrade(&context);
        context.driver.set_query_handler(Box::new(move |query_id, question| {
            if let Some(context) = weak_context.upgrade() {
                Self(context, Account::default(), None).start_answer(query_id, question);
            }
        }));
        context.components.storage.start_record_log(
            record_log,
            record_batches,
            config.scrub_interval,
        )?;
        context.driver.start_tasks(listener, &config);
        let storage = context.components.storage.clone();
        context.components.tasks.spawn_task(storage.retry_unreadable_files());
        context.components.tasks.spawn_task(context.components.archive.clone().expire_patches());
        let node = Self(context, Account::default(), None);
        node.0.components.tasks.spawn_task(node.clone().copy_history_after_catch_ups());
        node.0.components.tasks.spawn_task(node.clone().expire_downloads());
        node.0.components.tasks.spawn_task(node.clone().delete_earlier_models());
        node.0.components.tasks.spawn_task(node.clone().resolve_missing_manifests());
        Ok(node)
    }

    async fn delete_earlier_models(self) {
        self.0.driver.wait_until(crate::driver::StateCondition::InitialPoolsPublished).await;
        crate::threads::run_and_wait(move || {
            self.0.components.disk.directory.earlier_models.delete_files()
        })
        .await;
    }

    pub fn clone_for_account(&self, account: Account) -> Self {
        Self(self.0.clone(), account, self.2.clone())
    }

    /// Returns the handle for one request, which starts now.
    pub fn with_token(self, claims: TokenClaims, message: Option<String>) -> Self {
        Self(
            self.0,
            self.1,
            Some(ClientRequest { claims, message, start_time: Instant::now() }.into()),
        )
    }

    pub fn get_account(&self) -> &Account {
        &self.1
    }

    pub(super) fn compute_team_id(&self) -> u64 {
        mergemesh_protocol::compute_team_id(&self.1.team)
    }

    pub(super) fn create_decode_owner(&self) -> DecodeOwner {
        DecodeOwner { team_id: self.compute_team_id(), is_awaited: true }
    }

    /// Runs `decode` in this account's turn in the decode queue. `payload_size` is the canonical size.
    pub(super) async fn run_decoding<T: Send + 'static>(
        &self,
        payload_size: u64,
        decode: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let decoding =
            Decoding { owner: self.create_decode_owner(), payload_size, is_complete: true };
        self.0.components.storage.decode_queue.run_decoding(decoding, decode).await
    }
}
