//! The download protocol of the Hugging Face Hub. A pool is the repository `mergemesh/POOL`.

pub(super) mod access;
mod commit;
mod errors;
mod failed_files;
pub(super) mod history;
mod load_cookie;
mod loads;
pub(super) mod redirects;
pub(super) mod tree;
mod weights;

use std::sync::Arc;

use axum::{
    Json,
    extract::FromRequestParts,
    http::{header::RANGE, request::Parts},
    response::{IntoResponse, Response},
};
use mergemesh_api::{
    ApiError, ErrorCode, FileEntry, MODEL_FILE_NAME, PinState, PoolAddress, VersionParameters,
    quote_text,
};
use mergemesh_node::{Access, CONFIG_NAME, Download, Node, ResolvedVersion, WeightFiles};
use mergemesh_types::Hash;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::{
    commit::Commit,
    load_cookie::{LoadCookie, format_cookie_name},
    redirects::{REDIRECT_QUERY, create_redirect, parse_path_prefix},
    weights::list_weight_files,
};
pub(crate) use self::{errors::convert_hub_errors, failed_files::track_failed_files};
use super::{
    base::{BinaryFile, create_file_response, join_segments},
    versions::create_version_headers,
};
use crate::{
    download::{create_blob_response, create_module_response},
    error::HttpError,
    extract::PathParameters,
    range::is_unconditional_continuation,
    state::Loader,
    state::RequestState,
    tracking::{has_file_content, hash_token, track_response},
};

const INDEX_SUFFIX: &str = ".index.json";

#[derive(Deserialize)]
struct RawPath {
    pool: String,
    revision: Option<String>,
    path: Option<String>,
    /// The segments of the path after the first.
    rest: Option<String>,
}

pub(crate) struct HubPath {
    pool: PoolAddress,
    /// The pool's name as the client has written it.
    repository: String,
    /// `None` is `main`, the latest version.
    revision: Option<String>,
    path: String,
    /// The path under which a proxy serves this node.
    path_prefix: String,
    token_hash: Hash,
    loader: Loader,
    cookie: Option<LoadCookie>,
}

/// Clients refuse some pool names, such as `a--b`. In a name that starts with `_`, which no pool's
/// does, a further `_` follows each `-`, `.` and `_`.
fn unescape_pool_name(name: &str) -> String {
    let Some(escaped) = name.strip_prefix('_') else { return name.to_owned() };
    let (mut characters, mut unescaped) = (escaped.chars().peekable(), String::new());
    while let Some(character) = characters.next() {
        unescaped.push(character);
        characters.next_if(|next| *next == '_' && "-._".contains(character));
    }
    unescaped
}

impl<S: Send + Sync> FromRequestParts<S> for HubPath {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, HttpError> {
        let PathParameters(RawPath { pool, revision, path, rest }) =
            PathParameters::from_request_parts(parts, state).await?;
        let revision = revision.filter(|revision| revision != "main");
        let cookie_name = format_cookie_name(&pool, revision.as_deref());
        Ok(Self {
            pool: unescape_pool_name(&pool).parse()?,
            repository: pool,
            revision,
            path: join_segments(path, rest),
            path_prefix: parse_path_prefix(&parts.headers)?,
            token_hash: hash_token(&parts.headers),
            loader: Loader::from_headers(&parts.headers),
            cookie: LoadCookie::from_headers(&parts.headers, &cookie_name),
        })
    }
}

fn select_version(version: Option<String>) -> VersionParameters {
    VersionParameters { version, ..Default::default() }
}

/// A version with the pool's config and tokenizer files.
struct Snapshot {
    set_digest: Hash,
    commit: Commit,
    files: Vec<FileEntry>,
}

impl HubPath {
    async fn resolve_digest(&self, node: &Node) -> Result<Hash, ApiError> {
        let parameters = select_version(self.revision.clone());
        if self.revision.is_none() {
            // This caches the model file, which the client then requests by its commit.
            let version = node.resolve_version(&self.pool, &parameters, Access::New).await?;
            return Ok(version.description.set_digest);
        }
        match node.describe_version(&self.pool, &parameters).await {
            // `HEAD` is `main`, unless a pin or a channel has that name.
            Err(error)
                if error.code == ErrorCode::VersionNotFound
                    && self.revision.as_deref() == Some("HEAD") =>
            {
                Ok(node.describe_version(&self.pool, &select_version(None)).await?.set_digest)
            }
            result => Ok(result?.set_digest),
        }
    }

    async fn resolve_snapshot(&self, node: &Node) -> Result<Snapshot, ApiError> {
        let (set_digest, requested_commit) = match self.revision.as_deref().and_then(Commit::parse)
        {
            None => (self.resolve_digest(node).await?, None),
            Some(commit) => match node.find_digest(&self.pool, commit.get_digest_prefix()).await {
                Ok(set_digest) => (set_digest, Some(commit)),
                // A pin may be named after a Git commit.
                Err(error) => (self.resolve_digest(node).await.map_err(|_| error)?, None),
            },
        };
        let files = match node.list_files(&self.pool).await {
            // Weights deny no file, and a client caches them under a commit without files.
            Err(error) if error.code == ErrorCode::CatchingUp && self.is_weights() => {
                let files = node.list_local_files(&self.pool).await?;
                let commit = Commit::new(set_digest, &files);
                let is_requested = requested_commit.as_ref().is_none_or(|it| *it == commit);
                is_requested.then_some(files).ok_or(error)?
            }
            result => result?,
        };
        let commit = Commit::new(set_digest, &files);
        if let Some(requested_commit) = requested_commit.filter(|requested| *requested != commit) {
            let message = format!(
                "commit {requested_commit} has other config or tokenizer files than pool {}; \
                 the same weights with the pool's files are commit {commit}",
                self.pool
            );
            return Err(ApiError::new(ErrorCode::VersionNotFound, message));
        }
        Ok(Snapshot { set_digest, commit, files })
    }

    async fn open_version(
        &self,
        node: &Node,
        set_digest: Hash,
        is_range: bool,
    ) -> Result<(ResolvedVersion, Arc<Download>), ApiError> {
        let parameters = select_version(Some(set_digest.to_string()));
        let access = Access::Resumed { token_hash: self.token_hash, is_range };
        let version = node.resolve_version(&self.pool, &parameters, access).await?;
        node.record_download(&self.pool, &version);
        let download =
            node.track_download(self.token_hash, &version.description, Some(&version.model))?;
        Ok((version, download))
    }

    /// Keeps the model for the token, since a load starts with requests without weights. These give
    /// no right to a retracted version.
    /// It needs no version, so it succeeds even if that is gone.
    async fn track_request(&self, node: &Node, set_digest: Hash) {
        let parameters = select_version(Some(set_digest.to_string()));
        if let Ok(description) = node.describe_version(&self.pool, &parameters).await {
            let _ = node.track_download(self.token_hash, &description, None);
        }
    }

    /// Returns the snapshot of a running load without looking up its version. If this node lacks that,
    /// only the requests by commit fail, so the client does not fall back to another cached commit.
    async fn create_load_snapshot(
        &self,
        node: &Node,
        set_digest: Hash,
    ) -> Result<Snapshot, ApiError> {
        let files = match node.list_files(&self.pool).await {
            Err(error) if error.code == ErrorCode::CatchingUp => {
                node.list_local_files(&self.pool).await?
            }
            result => result?,
        };
        Ok(Snapshot { set_digest, commit: Commit::new(set_digest, &files), files })
    }

    /// Resolves the revision to the version of the load that the request continues, if any.
    async fn continue_load(&self, state: &RequestState) -> Result<Snapshot, ApiError> {
        if let Some(set_digest) = self.find_load_digest(state).await? {
            return self.create_load_snapshot(&state.node, set_digest).await;
        } else if !self.loader.is_sentence_transformers() {
            self.require_pin(&state.node).await?;
        }
        self.resolve_snapshot(&state.node).await
    }

    /// The other shards of a load that this node does not know may be of any version, unless the
    /// name is a pin that has had no other version.
    async fn require_pin(&self, node: &Node) -> Result<(), ApiError> {
        let mut pins = node.list_pins(&self.pool).await?.pins;
        pins.retain(|pin| Some(&pin.name) == self.revision.as_ref());
        let current = pins.iter().find(|pin| pin.state != PinState::Unpinned);
        if current.is_some_and(|it| pins.iter().all(|pin| pin.set_digest == it.set_digest)) {
            return Ok(());
        }
        let message = format!(
            "{} continues a load that has not started at this node, so its version is unknown; \
             repeat the load, or pass a commit as revision",
            quote_text(&self.path)
        );
        Err(ApiError::new(ErrorCode::Conflict, message))
    }

    /// Resolves the revision of a request for a file, which may start or continue a load.
    async fn resolve_file_snapshot(&self, state: &RequestState) -> Result<Snapshot, ApiError> {
        if self.has_commit() || !self.is_config_or_weights() || self.loader == Loader::Other {
            self.touch_load(state);
            return match self.find_transformer_digest(&state.node).await {
                Some(set_digest) => self.create_load_snapshot(&state.node, set_digest).await,
                None => self.resolve_snapshot(&state.node).await,
            };
        }
        let views = list_weight_files(state, &self.pool).await?.views;
        let is_view = views.iter().any(|view| view.name == self.path);
        if is_view && !self.path.ends_with(INDEX_SUFFIX) {
            return self.continue_load(state).await;
        }
        let is_sharded = views.iter().any(|view| view.name.ends_with(INDEX_SUFFIX));
        let snapshot = match self.find_config_digest(state).filter(|_| is_sharded) {
            Some(set_digest) => self.create_load_snapshot(&state.node, set_digest).await?,
            None => self.resolve_snapshot(&state.node).await?,
        };
        if !views.is_empty() && !self.loader.is_sentence_transformers() {
            // Only a running download keeps a load.
            self.track_request(&state.node, snapshot.set_digest).await;
            self.start_load(state, snapshot.set_digest, views.into_iter().map(|it| it.name)).await;
        }
        Ok(snapshot)
    }

    fn has_commit(&self) -> bool {
        self.revision.as_deref().and_then(Commit::parse).is_some()
    }

    fn is_weights(&self) -> bool {
        self.path.trim_end_matches(INDEX_SUFFIX).ends_with(".safetensors")
    }

    fn is_config_or_weights(&self) -> bool {
        self.path == CONFIG_NAME || self.is_weights()
    }

    fn describe_absence(&self, kind: &str) -> HttpError {
        let message = format!("pool {} has no {kind} {}", self.pool, quote_text(&self.path));
        ApiError::new(ErrorCode::NotFound, message).into()
    }
}

#[derive(Serialize, ToSchema)]
pub struct HubModel {
    id: String,
    /// The commit, which covers the set digest and the pool's files.
    sha: String,
    private: bool,
    siblings: Vec<HubSibling>,
}

#[derive(Serialize, ToSchema)]
struct HubSibling {
    rfilename: String,
}

/// Hub protocol: resolve `main`, a commit, a set digest, a pin or a channel to a commit
#[utoipa::path(
    get, path = "/api/models/mergemesh/{pool}/revision/{revision}",
    params(("pool" = String, Path), ("revision" = String, Path)),
    responses((status = 200, description = "The repository", body = HubModel)),
)]
pub async fn get_hub_revision(
    state: RequestState,
    mut path: HubPath,
) -> Result<Response, HttpError> {
    let WeightFiles { whole_name, views } = list_weight_files(&state, &path.pool).await?;
    let index = views.iter().find(|view| view.name.ends_with(INDEX_SUFFIX));
    let Snapshot { set_digest, commit, files } = match (path.loader, index) {
        (Loader::SentenceTransformers { .. }, _) => path.continue_load(&state).await?,
        // transformers 4.57 gets all shards from this commit, so it selects the version as an index does.
        (Loader::Transformers { .. }, Some(index)) => {
            path.path.clone_from(&index.name);
            path.resolve_file_snapshot(&state).await?
        }
        _ => path.resolve_snapshot(&state.node).await?,
    };
    let cookie_header = path.create_cookie_header(&state, set_digest).await?;
    let names = (files.into_iter().map(|file| file.name))
        .chain(whole_name.map(str::to_owned))
        .chain(views.into_iter().map(|view| view.name));
    let sha = commit.to_string();
    let siblings = names.map(|rfilename| HubSibling { rfilename }).collect();
    let id = format!("mergemesh/{}", path.repository);
    Ok((cookie_header, Json(HubModel { id, sha, private: true, siblings })).into_response())
}

/// Hub protocol: resolve `main` to a commit
#[utoipa::path(
    get, path = "/api/models/mergemesh/{pool}", params(("pool" = String, Path)),
    responses((status = 200, description = "The repository", body = HubModel)),
)]
pub async fn get_hub_model(state: RequestState, path: HubPath) -> Result<Response, HttpError> {
    get_hub_revision(state, path).await
}

/// Hub protocol: download a file of a version
///
/// Supports `HEAD`, `Range`, `If-Range`, `If-Match` and `If-None-Match`.
#[utoipa::path(
    get, path = "/mergemesh/{pool}/resolve/{revision}/{path}",
    params(("pool" = String, Path), ("revision" = String, Path), ("path" = String, Path)),
    responses(
        (
            status = 200, description = "The file", body = BinaryFile,
            content_type = "application/octet-stream",
            headers(("X-Repo-Commit" = String), ("ETag" = String)),
        ),
        (status = 307, description = "`revision` is a name; `Location` has its commit"),
    ),
)]
pub async fn get_hub_file(
    state: RequestState,
    path: HubPath,
    request: Parts,
) -> Result<Response, HttpError> {
    // Clients take a set digest for a commit, and look for its files in a directory of that name.
    let (set_digest, commit) = match path.revision.as_deref().map(str::parse::<Hash>) {
        Some(Ok(set_digest)) => (path.resolve_digest(&state.node).await?, set_digest.to_string()),
        _ => {
            let snapshot = path.resolve_file_snapshot(&state).await?;
            (snapshot.set_digest, snapshot.commit.to_string())
        }
    };
    let is_redirected = path.revision.as_ref() != Some(&commit);
    if is_redirected && path.is_weights() && is_unconditional_continuation(&request.headers) {
        let target = format!("api/ranges-need-revision/{commit}");
        return Ok(create_redirect(&request, &path.path_prefix, &target).into_response());
    }
    if is_redirected || !path.is_weights() {
        path.track_request(&state.node, set_digest).await;
    }
    // Clients send HEAD and then GET to the final URL, and cache the body under the first
    // response's commit. Only a URL with the commit gives the same version to both requests.
    if is_redirected {
        let name = utf8_percent_encode(&path.path, NON_ALPHANUMERIC);
        let target = format!("mergemesh/{}/resolve/{commit}/{name}?{REDIRECT_QUERY}", path.pool);
        let cookie_header = path.create_cookie_header(&state, set_digest).await?;
        let redirect = create_redirect(&request, &path.path_prefix, &target);
        return Ok((cookie_header, redirect).into_response());
    }
    let response = if path.is_weights() {
        let WeightFiles { whole_name, views } = list_weight_files(&state, &path.pool).await?;
        let view = views.iter().find(|view| view.name == path.path);
        // Every pool that is served as one file has it under the usual name too.
        let is_unsharded_model =
            whole_name.is_some_and(|name| [name, MODEL_FILE_NAME].contains(&&*path.path));
        if view.is_none() && !is_unsharded_model {
            return Err(path.describe_absence("file"));
        }
        let (ResolvedVersion { description, model }, download) =
            path.open_version(&state.node, set_digest, request.headers.contains_key(RANGE)).await?;
        let response = match view {
            Some(view) => create_module_response(&state, &request, model, view)?,
            None => (
                create_version_headers(&state.node.add_base_retractions(&description)),
                create_blob_response(&state, &request, model)?,
            )
                .into_response(),
        };
        if has_file_content(&request, &response) {
            let file_names = (views.iter().map(|view| view.name.clone()))
                .chain(whole_name.map(|_| MODEL_FILE_NAME.to_owned()));
            let file_name = view.map_or(MODEL_FILE_NAME, |view| &view.name);
            track_response(response, download, file_name, file_names.collect())
        } else {
            response
        }
    } else {
        // A 404 has no commit, so clients do not cache the absence of files that are stored later.
        create_file_response(&state, &request, &path.pool, &path.path).await?
    };
    Ok(([("x-repo-commit", commit)], response).into_response())
}
