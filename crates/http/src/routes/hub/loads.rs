//! Keeps a load at one version if its client resolves a name again for each shard or module.
//!
//! transformers 4.46 requests every shard by the name, and its `User-Agent` identifies the process.
//! sentence-transformers 3.3 loads its transformer in that way, and then resolves the name for each
//! module with a `User-Agent` that identifies only the library.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use axum::http::{HeaderMap, header::USER_AGENT};
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use super::HubPath;
use crate::state::RequestState;

/// Of pairs of a token and a pool.
const MAX_READER_COUNT: usize = 4096;
const MAX_LOADS_PER_READER: usize = 1024;

/// The library that has sent a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Loader {
    Transformers { session_hash: Hash },
    SentenceTransformers,
    Other,
}

impl Loader {
    pub fn from_headers(headers: &HeaderMap) -> Self {
        let agent = headers.get(USER_AGENT).and_then(|value| value.to_str().ok()).unwrap_or("");
        match agent.split("; ").find_map(|field| field.strip_prefix("session_id/")) {
            Some(id) => Self::Transformers { session_hash: Hash::hash_bytes(id.as_bytes()) },
            None if agent.starts_with("sentence-transformers/") => Self::SentenceTransformers,
            None => Self::Other,
        }
    }
}

/// The version to which a process has last resolved `revision`.
struct Load {
    loader: Loader,
    revision: Option<String>,
    set_digest: Hash,
    /// The weight files of modules that have not been requested yet.
    pending_modules: BTreeSet<String>,
}

/// The loads by token hash and pool, oldest first.
pub(crate) struct HubLoads(Cache<(Hash, String), Arc<Mutex<VecDeque<Load>>>>);

impl Default for HubLoads {
    fn default() -> Self {
        Self(Cache::new(MAX_READER_COUNT))
    }
}

impl HubPath {
    fn get_reader_key(&self) -> (Hash, String) {
        (self.token_hash, self.pool.to_string())
    }

    pub(super) fn start_load(
        &self,
        state: &RequestState,
        set_digest: Hash,
        pending_modules: BTreeSet<String>,
    ) {
        let create_loads = || Ok::<_, std::convert::Infallible>(Arc::default());
        let Ok(loads) = state.hub_loads.0.get_or_insert_with(&self.get_reader_key(), create_loads);
        let (mut loads, loader, revision) = (loads.lock(), self.loader, self.revision.clone());
        loads.retain(|load| (load.loader, &load.revision) != (loader, &revision));
        if loads.len() == MAX_LOADS_PER_READER {
            loads.pop_front();
        }
        loads.push_back(Load { loader, revision, set_digest, pending_modules });
    }

    /// Notes that one load of the version with `set_digest` has requested the file of this path.
    pub(super) fn record_module(&self, state: &RequestState, set_digest: Hash) {
        if let Some(loads) = state.hub_loads.0.get(&self.get_reader_key()) {
            (loads.lock().iter_mut().filter(|load| load.set_digest == set_digest))
                .any(|load| load.pending_modules.remove(&self.path));
        }
    }

    /// Returns the set digest of the running load that this request for a shard or module continues.
    pub(super) async fn find_load(&self, state: &RequestState) -> Result<Option<Hash>, ApiError> {
        let Some(loads) = state.hub_loads.0.get(&self.get_reader_key()) else { return Ok(None) };
        let running = state.node.list_downloaded_digests(self.token_hash, &self.pool).await?;
        let mut loads = loads.lock();
        loads.retain(|load| running.contains(&load.set_digest));
        let is_continued = |load: &&Load| match self.loader {
            Loader::SentenceTransformers => !load.pending_modules.is_empty(),
            loader => load.loader == loader,
        };
        let candidates = loads.iter().filter(|load| load.revision == self.revision);
        let mut digests = candidates.filter(is_continued).map(|load| load.set_digest);
        let set_digest = digests.next();
        if digests.any(|other| Some(other) != set_digest) {
            let message = format!(
                "this token is loading several versions of pool {}, and sentence-transformers does \
                 not say to which one a module belongs; pass a commit as revision",
                self.pool
            );
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        Ok(set_digest)
    }
}
