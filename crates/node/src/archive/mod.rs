//! Versions other than the served one: the history of manifests, recent model files, and the
//! derivation of a model from its manifest. Publishing only queues work here.

mod cache;
mod derive;
mod history;
mod single_flight;

use std::sync::Arc;

use mergemesh_api::Manifest;
use mergemesh_crdt::OrSet;
use mergemesh_merge::{Recipe, hash_set};
use mergemesh_protocol::Core;
use mergemesh_types::{ContributionSet, Hash};
use tokio::sync::Notify;

pub(crate) use self::history::remove_deleted_histories;
use self::{cache::VersionCache, derive::Deriver, history::History, single_flight::SingleFlight};
use crate::{Disk, OpenBlob, PublishedVersion, driver::Driver};

pub const DEFAULT_VERSION_CACHE_SIZE: u64 = 256 << 20;
const MAX_CONCURRENT_SEARCHES: usize = 16;
/// How many contributions a request looks up before it lets the publisher take the lock.
const LOOKUP_BATCH_SIZE: usize = 256;

/// Everything about a version but its model file.
#[derive(Clone)]
pub struct VersionDescription {
    pub pool_id: Hash,
    pub set_digest: Hash,
    pub model_hash: Hash,
    pub recipe: Recipe,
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
            recipe: version.recipe,
            contributions: version.contributions.clone(),
            retracted: Vec::new(),
        };
        Self { description, model: version.model.clone() }
    }
}

pub(crate) struct Archive {
    pub history: History,
    pub cache: Arc<VersionCache>,
    pub searches: SingleFlight<VersionDescription>,
    deriver: Deriver,
    /// Wakes its waiters after every publication.
    pub publication: Notify,
}

impl Archive {
    pub fn new(disk: &Disk, cache_size: u64, merge_thread_count: usize) -> Self {
        Self {
            history: History::new(disk.directory.get_path("history"), disk.reserve.clone()),
            cache: Arc::new(VersionCache::new(cache_size)),
            searches: SingleFlight::new(MAX_CONCURRENT_SEARCHES, "searches for a manifest"),
            deriver: Deriver::new(merge_thread_count),
            publication: Notify::new(),
        }
    }
}

impl Driver {
    /// Returns `None` unless `contributions` are the set of `set_digest`.
    pub fn verify_description(
        &self,
        pool_id: Hash,
        set_digest: Hash,
        model_hash: Hash,
        contributions: ContributionSet,
    ) -> Option<VersionDescription> {
        let recipe = {
            let state = self.lock_state();
            let definition = state.core.get_pools().get_pool(&pool_id)?.get_definition()?;
            Recipe::from_bytes(&definition.recipe).ok()?
        };
        let is_valid = hash_set(&recipe.compute_hash(), &contributions) == set_digest;
        let retracted = Vec::new();
        is_valid.then_some(VersionDescription {
            pool_id,
            set_digest,
            model_hash,
            recipe,
            contributions,
            retracted,
        })
    }

    /// Collects the results of `look_up` for `items`, without holding the lock or a thread for long.
    pub async fn map_in_batches<I, T>(
        &self,
        pool_id: Hash,
        items: &[I],
        look_up: impl Fn(&Core, &OrSet, &I) -> Option<T>,
    ) -> Vec<T> {
        let mut results = Vec::new();
        for (index, batch) in items.chunks(LOOKUP_BATCH_SIZE).enumerate() {
            if index > 0 {
                tokio::task::yield_now().await;
            }
            let core = &self.lock_state().core;
            let Some(pool) = core.get_pools().get_pool(&pool_id) else { break };
            results
                .extend(batch.iter().filter_map(|item| look_up(core, &pool.contributions, item)));
        }
        results
    }

    pub async fn list_retracted(&self, description: &VersionDescription) -> Vec<Hash> {
        self.map_in_batches(
            description.pool_id,
            &description.contributions.to_vec(),
            |_, set, entry| {
                let tag = set.get_tag(&entry.contribution_id)?;
                set.is_removed(&tag.payload_hash, tag.revision).then_some(entry.contribution_id)
            },
        )
        .await
    }

    pub fn evict_pool(self: &Arc<Self>, pool_id: Hash) {
        self.run_blocking(move |driver| {
            driver.archive.cache.retain_entries(|entry| entry.description.pool_id != pool_id);
        });
    }
}
