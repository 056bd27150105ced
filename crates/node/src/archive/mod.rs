//! Versions other than the served one: the history of manifests, recent model files, patches, and the
//! derivation of a model from its manifest. Publishing only queues work here.

mod cache;
mod derive;
mod downloads;
mod history;
mod history_copies;
mod patches;
mod rebuilds;
mod single_flight;

use std::sync::Arc;

use mergemesh_api::{ApiError, Manifest};
use mergemesh_merge::Recipe;
use mergemesh_quota::Account;
use mergemesh_types::{ContributionSet, Hash};

use self::{
    cache::VersionCache, derive::Deriver, downloads::DownloadTable, history::History,
    patches::PatchCache, single_flight::SingleFlight,
};
pub use self::{
    downloads::{Download, DownloadResponse},
    patches::{PatchChain, PatchOffer, PatchReference},
};
pub(crate) use self::{
    downloads::{ReaderKey, TrackedVersion},
    history_copies::SegmentKey,
    patches::PatchRequest,
};
use crate::{
    blob::OpenBlob,
    config::NodeConfig,
    disk::{Disk, HISTORY_DIRECTORY},
    merger::Merger,
    space::Space,
    storage::Storage,
    threads::Tasks,
    versions::PublishedVersion,
};

pub const DEFAULT_VERSION_CACHE_SIZE: u64 = 256 << 20;
const MAX_CONCURRENT_SEARCHES: usize = 16;

/// Everything about a version but its model file.
#[derive(Clone)]
pub struct VersionDescription {
    pub pool_id: Hash,
    pub set_digest: Hash,
    pub model_hash: Hash,
    pub recipe: Recipe,
    /// Whether `recipe` is not the pool's. Such a model is no version of the pool, so no lookup by
    /// its digest finds it, and nothing can pin or promote it.
    pub has_other_recipe: bool,
    pub contributions: ContributionSet,
    /// The ids that this node knows to be retracted. Empty for `latest`.
    pub retracted: Vec<Hash>,
}

/// Holding it keeps its model file readable.
#[derive(Clone)]
pub struct ResolvedVersion {
    pub description: VersionDescription,
    pub model: OpenBlob,
}

impl VersionDescription {
    pub fn create_manifest(&self) -> Manifest {
        Manifest {
            set_digest: self.set_digest,
            model_hash: self.model_hash,
            recipe: serde_json::json!(self.recipe),
            contributions: self.contributions.to_vec(),
            retracted: self.retracted.clone(),
        }
    }
}

impl ResolvedVersion {
    pub(crate) fn for_published(pool_id: Hash, version: &PublishedVersion) -> Self {
        let description = VersionDescription {
            pool_id,
            set_digest: version.set_digest,
            model_hash: version.get_model_hash(),
            recipe: version.recipe.clone(),
            has_other_recipe: false,
            contributions: version.contributions.clone(),
            retracted: Vec::new(),
        };
        Self { description, model: version.model.clone() }
    }
}

pub(crate) struct Archive {
    disk: Arc<Disk>,
    space: Arc<Space>,
    storage: Arc<Storage>,
    merger: Arc<Merger>,
    tasks: Tasks,
    history: History,
    pub cache: Arc<VersionCache>,
    pub downloads: DownloadTable,
    pub patches: PatchCache,
    searches: SingleFlight<VersionDescription>,
    deriver: Deriver,
}

impl Archive {
    pub fn new(
        config: &NodeConfig,
        disk: Arc<Disk>,
        space: Arc<Space>,
        storage: Arc<Storage>,
        merger: Arc<Merger>,
        tasks: Tasks,
    ) -> Arc<Self> {
        Arc::new(Self {
            history: History::new(disk.directory.get_path(HISTORY_DIRECTORY), disk.reserve.clone()),
            cache: Arc::new(VersionCache::new(config.version_cache_size)),
            downloads: DownloadTable::default(),
            patches: PatchCache::new(config.merge_threads),
            searches: SingleFlight::new(MAX_CONCURRENT_SEARCHES, "searches for a manifest"),
            deriver: Deriver::new(config.merge_threads),
            disk,
            space,
            storage,
            merger,
            tasks,
        })
    }

    /// Runs `search` unless one for the same version is running, and caches its result.
    pub async fn run_search(
        self: &Arc<Self>,
        account: &Account,
        pool_id: Hash,
        set_digest: Hash,
        search: impl Future<Output = Result<VersionDescription, ApiError>> + Send + 'static,
    ) -> Result<VersionDescription, ApiError> {
        let archive = self.clone();
        let task = async move {
            search.await.inspect(|description| archive.cache_version(description, None))
        };
        self.searches.run_task(&self.tasks, account, (pool_id, set_digest), task).await
    }

    /// Blocks while it deletes files.
    pub fn delete_cached_models(&self) {
        self.cache.retain_entries(|_| false);
    }

    pub fn clear_cache(&self) {
        self.delete_cached_models();
        self.downloads.release_models(|_| true);
        self.patches.evict_pools(|_, _| true);
    }

    pub fn evict_pool(self: &Arc<Self>, pool_id: Hash) {
        self.tasks.run_blocking(self, move |archive| {
            archive.cache.retain_entries(|entry| entry.description.pool_id != pool_id);
            archive.downloads.release_models(|other_id| other_id == pool_id);
            archive.patches.evict_pools(|other_id, _| *other_id == pool_id);
        });
    }
}
