//! Stores the version of a sentence-transformers load in its client, so that any node can continue it.
//!
//! huggingface_hub sends the requests of all libraries through one HTTP session, which keeps cookies.
//! A load starts with `modules.json`, and the requests of its transformer then determine the version.
//! The name resolves to that version for the rest of the load, also on a node that lacks it. After any
//! error, the client takes a module from the cached commit to which the name has last resolved.

use std::fmt;

use axum::http::{
    HeaderMap, HeaderName,
    header::{COOKIE, SET_COOKIE},
};
use mergemesh_api::ApiError;
use mergemesh_node::{CONFIG_NAME, Node, WeightFiles};
use mergemesh_types::Hash;

use super::{HubPath, INDEX_SUFFIX, Loader, loads::MODULE_LIST_NAME, weights::list_weight_files};
use crate::state::RequestState;

/// The first file that transformers requests for a tokenizer.
const TOKENIZER_CONFIG_NAME: &str = "tokenizer_config.json";

/// The request that has determined the version of a load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum VersionSource {
    ModuleList,
    /// The client needs no further request if it has cached the weights of this version.
    Config,
    /// The client has requested the weights, or the tokenizer that follows cached ones.
    Weights,
    /// After `Weights`, the client has read another version's config. That may have started a load of
    /// only a transformer, so the version applies only to modules.
    Superseded,
    /// The client has read the configs of two versions, and may have cached the weights of either.
    Ambiguous,
}

#[derive(Clone, Copy)]
pub(super) struct LoadCookie {
    set_digest: Hash,
    source: VersionSource,
    /// A client resolves the name either for each module's weight file or for each directory.
    pending_file_count: usize,
    pending_directory_count: usize,
}

pub(super) fn format_cookie_name(repository: &str, revision: Option<&str>) -> String {
    let key = format!("{repository}/{}", revision.unwrap_or_default());
    format!("mergemesh-load-{:.16}", Hash::hash_bytes(key.as_bytes()))
}

pub(super) fn find_cookie<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    let lines = headers.get_all(COOKIE).into_iter().filter_map(|line| line.to_str().ok());
    (lines.flat_map(|line| line.split(';')))
        .find_map(|pair| pair.trim().strip_prefix(name)?.strip_prefix('='))
}

impl LoadCookie {
    pub fn from_headers(headers: &HeaderMap, name: &str) -> Option<Self> {
        use VersionSource::*;
        let value = find_cookie(headers, name)?;
        let [set_digest, source, file_count, directory_count]: [&str; 4] =
            Vec::from_iter(value.splitn(4, '.')).try_into().ok()?;
        let sources = [ModuleList, Config, Weights, Superseded, Ambiguous];
        Some(Self {
            set_digest: set_digest.parse().ok()?,
            source: sources.into_iter().find(|it| format!("{it:?}") == source)?,
            pending_file_count: file_count.parse().ok()?,
            pending_directory_count: directory_count.parse().ok()?,
        })
        .filter(Self::has_pending_modules)
    }

    /// Returns `None` if the transformer may be of several versions.
    pub fn get_digest(self) -> Option<Hash> {
        (self.source != VersionSource::Ambiguous).then_some(self.set_digest)
    }

    fn has_pending_modules(&self) -> bool {
        self.pending_file_count > 0 && self.pending_directory_count > 0
    }

    fn record_config(self, set_digest: Hash) -> Self {
        match self.source {
            VersionSource::ModuleList => Self { set_digest, source: VersionSource::Config, ..self },
            VersionSource::Config if set_digest != self.set_digest => {
                Self { source: VersionSource::Ambiguous, ..self }
            }
            VersionSource::Weights if set_digest != self.set_digest => {
                Self { source: VersionSource::Superseded, ..self }
            }
            _ => self,
        }
    }
}

impl fmt::Display for LoadCookie {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { set_digest, source, pending_file_count, pending_directory_count } = self;
        write!(formatter, "{set_digest}.{source:?}.{pending_file_count}.{pending_directory_count}")
    }
}

impl HubPath {
    /// Returns the cookie's version if this request is for a file that follows a transformer's config,
    /// such as a tokenizer's. The config and the weights may start a new load, so they never qualify.
    /// Nor does a retracted version: its load may have been aborted, and the client would cache its
    /// commit under the name.
    pub(super) async fn find_transformer_digest(&self, node: &Node) -> Option<Hash> {
        let cookie = self.cookie?;
        let is_continuation = matches!(self.loader, Loader::Transformers { .. })
            && matches!(cookie.source, VersionSource::Config | VersionSource::Weights)
            && !self.is_config_or_weights();
        (is_continuation && !node.has_known_retraction(&self.pool, cookie.set_digest).await)
            .then_some(cookie.set_digest)
    }

    /// Returns the cookie after this request has resolved to `set_digest`, or `None` if the request
    /// is no step of a load.
    async fn compute_next_cookie(
        &self,
        state: &RequestState,
        set_digest: Hash,
        WeightFiles { whole_name, views }: WeightFiles,
    ) -> Option<LoadCookie> {
        let mut module_names = views.iter().map(|it| &it.name).filter(|name| name.contains('/'));
        if self.path == MODULE_LIST_NAME {
            let cookie = LoadCookie {
                set_digest,
                source: VersionSource::ModuleList,
                pending_file_count: module_names.count(),
                pending_directory_count: self.count_module_directories(state).await.unwrap_or(0),
            };
            // A load without modules deletes the cookie of an unfinished one.
            return (cookie.has_pending_modules() || self.cookie.is_some()).then_some(cookie);
        }
        let mut cookie = self.cookie?;
        // A client with cached shards also requests the model as one file, which does not exist.
        let is_model = match whole_name {
            Some(name) => self.path == name,
            None => self.path.ends_with(INDEX_SUFFIX),
        };
        match self.loader {
            Loader::Transformers { .. } if self.path == CONFIG_NAME => {
                cookie = cookie.record_config(set_digest);
            }
            Loader::Transformers { .. } if is_model => {
                cookie = LoadCookie { set_digest, source: VersionSource::Weights, ..cookie };
            }
            Loader::Transformers { .. }
                if self.path == TOKENIZER_CONFIG_NAME && cookie.source == VersionSource::Config =>
            {
                cookie.source = VersionSource::Weights;
            }
            Loader::SentenceTransformers { has_old_hub_client: true } if self.path.is_empty() => {
                cookie.pending_directory_count -= 1;
            }
            _ if module_names.any(|name| *name == self.path) => cookie.pending_file_count -= 1,
            _ => return None,
        }
        Some(cookie)
    }

    /// Returns the header that stores or deletes the cookie, if this request changes it.
    pub(super) async fn create_cookie_header(
        &self,
        state: &RequestState,
        set_digest: Hash,
    ) -> Result<Option<[(HeaderName, String); 1]>, ApiError> {
        let is_start = self.loader.is_sentence_transformers() && self.path == MODULE_LIST_NAME;
        if self.has_commit() || !is_start && self.cookie.is_none() {
            return Ok(None);
        }
        let files = list_weight_files(state, &self.pool).await?;
        let name = format_cookie_name(&self.repository, self.revision.as_deref());
        Ok(self.compute_next_cookie(state, set_digest, files).await.map(|cookie| {
            let expiry = if cookie.has_pending_modules() { "" } else { "; Max-Age=0" };
            [(SET_COOKIE, format!("{name}={cookie}; Path={}/{expiry}", self.path_prefix))]
        }))
    }
}
