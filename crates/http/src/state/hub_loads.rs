//! The versions that clients of the Hub protocol are loading.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use axum::http::{HeaderMap, header::USER_AGENT};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use quick_cache::sync::Cache;

/// Of pairs of a token and a pool.
const MAX_READER_COUNT: usize = 4096;
/// The first release of transformers that is known to take all shards from one commit.
const MIN_WHOLE_LOAD_RELEASE: (u32, u32) = (4, 57);

/// Returns the major and minor version in the field of the `User-Agent` that starts with `prefix`.
pub(crate) fn parse_release(agent: &str, prefix: &str) -> Option<(u32, u32)> {
    let mut parts = agent.split("; ").find_map(|field| field.strip_prefix(prefix))?.split('.');
    Some((parts.next()?.parse().ok()?, parts.next()?.parse().ok()?))
}

/// The library that has sent a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Loader {
    Transformers {
        session_hash: Hash,
        /// Whether it takes each cached shard at its config's commit, and requests the others by the name.
        mixes_cached_shards: bool,
    },
    /// Releases that resolve the name for each module directory use huggingface_hub 0.x.
    SentenceTransformers {
        has_old_hub_client: bool,
    },
    Other,
}

impl Loader {
    pub fn from_headers(headers: &HeaderMap) -> Self {
        let agent = headers.get(USER_AGENT).and_then(|value| value.to_str().ok()).unwrap_or("");
        match agent.split("; ").find_map(|field| field.strip_prefix("session_id/")) {
            Some(id) => Self::Transformers {
                session_hash: Hash::hash_bytes(id.as_bytes()),
                mixes_cached_shards: parse_release(agent, "transformers/")
                    .is_some_and(|it| it < MIN_WHOLE_LOAD_RELEASE),
            },
            None if agent.starts_with("sentence-transformers/") => {
                Self::SentenceTransformers { has_old_hub_client: agent.contains("hf_hub/0.") }
            }
            None => Self::Other,
        }
    }

    pub fn is_sentence_transformers(self) -> bool {
        matches!(self, Self::SentenceTransformers { .. })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LoadStage {
    /// The process has read the config, and needs no request for weights that it has cached.
    Config,
    /// It has requested the model as one file, which it also does if it has cached every shard.
    Weights,
    /// It has requested the index or a shard.
    Shards,
}

/// A version to which a process has resolved `revision`. Its threads may load several.
pub(crate) struct Load {
    pub loader: Loader,
    pub revision: Option<String>,
    pub set_digest: Hash,
    pub stage: LoadStage,
    /// The shards that follow the last requested one.
    pub pending_shards: BTreeSet<String>,
    /// The weight files of modules that have not been requested by the name.
    pub pending_modules: BTreeSet<String>,
    /// The module directories for which the name has not been resolved.
    pub pending_directory_count: usize,
}

impl Load {
    pub fn has_pending_modules(&self) -> bool {
        !self.pending_modules.is_empty() && self.pending_directory_count > 0
    }
}

/// The loads by token hash and pool, least recently used first.
pub(crate) struct HubLoads(pub Cache<(Hash, String), Arc<Mutex<VecDeque<Load>>>>);

impl Default for HubLoads {
    fn default() -> Self {
        Self(Cache::new(MAX_READER_COUNT))
    }
}
