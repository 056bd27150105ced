//! Keeps a load at one version if its client resolves a name again for each shard or module.
//!
//! transformers 4.46 requests every shard by the name, and its `User-Agent` identifies the process.
//! sentence-transformers 3.3 loads its transformer in that way, and then resolves the name for each
//! module with a `User-Agent` that identifies only the library. A load ends with its last request by
//! the name, since a client requests no file by a commit that it has cached.

use std::{collections::BTreeSet, sync::Arc};

use futures::TryStreamExt;
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_node::{CONFIG_NAME, OpenPoolFile};
use mergemesh_types::Hash;
use serde::Deserialize;

use super::{HubPath, INDEX_SUFFIX};
use crate::state::{Load, LoadStage, Loader, RequestState};

const MAX_LOADS_PER_READER: usize = 1024;
pub(super) const MODULE_LIST_NAME: &str = "modules.json";
const MAX_MODULE_LIST_SIZE: u64 = 1 << 20;

/// An entry of `modules.json`.
#[derive(Deserialize)]
struct ModuleEntry {
    path: String,
    #[serde(rename = "type")]
    class_name: String,
}

impl HubPath {
    fn get_reader_key(&self) -> (Hash, String) {
        (self.token_hash, self.pool.to_string())
    }

    fn is_own_load(&self, load: &Load) -> bool {
        (load.loader, &load.revision) == (self.loader, &self.revision)
    }

    /// Returns how often sentence-transformers 3.3 resolves the name after it has loaded the transformer.
    pub(super) async fn count_module_directories(&self, state: &RequestState) -> Option<usize> {
        let OpenPoolFile { bundle, offset, content } =
            state.node.open_file(&self.pool, MODULE_LIST_NAME).await.ok()?;
        let range = offset..offset + content.size.min(MAX_MODULE_LIST_SIZE);
        let parts = state.node.read_blob(bundle, range).map_ok(|part| part.bytes.to_vec());
        let modules: Vec<ModuleEntry> =
            serde_json::from_slice(&parts.try_concat().await.ok()?).ok()?;
        let has_directory = |module: &&ModuleEntry| {
            !module.path.is_empty() && !module.class_name.ends_with(".Normalize")
        };
        Some(modules.iter().filter(has_directory).count())
    }

    /// Notes that this request for the config, the model or the index has resolved to `set_digest`.
    pub(super) async fn start_load(
        &self,
        state: &RequestState,
        set_digest: Hash,
        view_names: impl Iterator<Item = String>,
    ) {
        let (pending_modules, pending_shards): (BTreeSet<_>, BTreeSet<_>) = view_names
            .filter(|name| !name.ends_with(INDEX_SUFFIX))
            .partition(|name| name.contains('/'));
        let pending_directory_count = match pending_modules.is_empty() {
            true => 0,
            false => self.count_module_directories(state).await.unwrap_or(usize::MAX),
        };
        let create_loads = || Ok::<_, std::convert::Infallible>(Arc::default());
        let Ok(loads) = state.hub_loads.0.get_or_insert_with(&self.get_reader_key(), create_loads);
        let mut loads = loads.lock();
        let index =
            loads.iter().position(|load| self.is_own_load(load) && load.set_digest == set_digest);
        let previous = index.and_then(|index| loads.remove(index));
        let (stage, pending_shards) = if self.path == CONFIG_NAME {
            // Any thread may read the config, so that changes the shards of no load.
            previous
                .map_or((LoadStage::Config, BTreeSet::new()), |it| (it.stage, it.pending_shards))
        } else {
            let may_move = |load: &Load| self.is_own_load(load) && load.stage != LoadStage::Shards;
            // Without a read of this version's config, the name has moved during the last load.
            if let Some(index) = loads.iter().rposition(may_move).filter(|_| previous.is_none()) {
                loads.remove(index);
            }
            // These have found their shards in the cache.
            loads.iter_mut().filter(|it| may_move(it)).for_each(|it| it.pending_shards.clear());
            let is_index = self.path.ends_with(INDEX_SUFFIX);
            (if is_index { LoadStage::Shards } else { LoadStage::Weights }, pending_shards)
        };
        loads.retain(|load| {
            !self.is_own_load(load) || load.has_pending_modules() || !load.pending_shards.is_empty()
        });
        if loads.len() == MAX_LOADS_PER_READER {
            loads.pop_front();
        }
        loads.push_back(Load {
            loader: self.loader,
            revision: self.revision.clone(),
            set_digest,
            stage,
            pending_shards,
            pending_modules,
            pending_directory_count,
        });
    }

    /// Returns the version of the config that this process has read last, unless it has requested
    /// that version's index. The process may have some of its shards from the cache.
    pub(super) fn find_config_digest(&self, state: &RequestState) -> Option<Hash> {
        let Loader::Transformers { mixes_cached_shards: true, .. } = self.loader else {
            return None;
        };
        let loads = state.hub_loads.0.get(&self.get_reader_key())?;
        let loads = loads.lock();
        let load = loads.iter().rfind(|load| self.is_own_load(load))?;
        (load.stage != LoadStage::Shards && self.path != CONFIG_NAME).then_some(load.set_digest)
    }

    /// Makes the last load of this process the most recently used one. Of the loads of one version,
    /// that one is the likeliest sender of a module's request, which follows the tokenizer's.
    pub(super) fn touch_load(&self, state: &RequestState) {
        let Some(loads) = state.hub_loads.0.get(&self.get_reader_key()) else { return };
        let mut loads = loads.lock();
        let load =
            loads.iter().rposition(|it| self.is_own_load(it)).and_then(|it| loads.remove(it));
        loads.extend(load);
    }

    fn describe_ambiguity(&self) -> ApiError {
        let message = format!(
            "this token is loading several versions of pool {}, and the client does not say to \
             which one a shard or module belongs; pass a commit as revision",
            self.pool
        );
        ApiError::new(ErrorCode::Conflict, message)
    }

    /// Returns the set digest of the running load that this request for a shard or module continues.
    pub(super) async fn find_load_digest(
        &self,
        state: &RequestState,
    ) -> Result<Option<Hash>, ApiError> {
        let (Some(cookie), Loader::SentenceTransformers { has_old_hub_client }) =
            (self.cookie, self.loader)
        else {
            return self.advance_load(state, None).await;
        };
        let set_digest = cookie.get_digest().ok_or_else(|| self.describe_ambiguity())?;
        // Only huggingface_hub 0.x has a session for each thread. In a later release, the cookie may
        // be that of another thread's load.
        let known_digest = has_old_hub_client.then_some(set_digest);
        match self.advance_load(state, known_digest).await? {
            Some(other) if other != set_digest => Err(self.describe_ambiguity()),
            _ => Ok(Some(set_digest)),
        }
    }

    /// Notes this request in the load of this node that it continues, and returns its set digest.
    /// With `known_digest`, only the loads of that version are candidates.
    async fn advance_load(
        &self,
        state: &RequestState,
        known_digest: Option<Hash>,
    ) -> Result<Option<Hash>, ApiError> {
        let Some(loads) = state.hub_loads.0.get(&self.get_reader_key()) else { return Ok(None) };
        let running = state.node.list_downloaded_digests(self.token_hash, &self.pool).await?;
        let mut loads = loads.lock();
        loads.retain(|load| running.contains(&load.set_digest));
        let is_continued = |load: &Load| match self.loader.is_sentence_transformers() {
            true => {
                load.revision == self.revision
                    && load.has_pending_modules()
                    && known_digest.is_none_or(|digest| digest == load.set_digest)
            }
            false => self.is_own_load(load) && load.pending_shards.contains(&self.path),
        };
        // A process may also repeat the request for a shard.
        let is_repeated = |load: &Load| self.is_own_load(load) && load.stage != LoadStage::Config;
        let index =
            loads.iter().rposition(is_continued).or_else(|| loads.iter().rposition(is_repeated));
        let Some(index) = index else { return Ok(None) };
        let set_digest = loads[index].set_digest;
        if loads.iter().any(|load| is_continued(load) && load.set_digest != set_digest) {
            return Err(self.describe_ambiguity());
        }
        let load = &mut loads[index];
        if load.pending_shards.contains(&self.path) {
            load.stage = LoadStage::Shards;
            load.pending_shards.retain(|name| *name > self.path);
        } else if !self.path.is_empty() {
            // Another load of this version may have been credited with the module.
            let mut candidates = (loads.iter_mut().rev())
                .filter(|load| load.set_digest == set_digest && load.revision == self.revision)
                .filter(|load| load.has_pending_modules());
            candidates.any(|load| load.pending_modules.remove(&self.path));
        } else if self.loader == (Loader::SentenceTransformers { has_old_hub_client: true }) {
            load.pending_directory_count -= 1;
        }
        Ok(Some(set_digest))
    }
}
