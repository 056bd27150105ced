//! The download protocol of the Hugging Face Hub. A pool is the repository `mergemesh/POOL`, and a
//! set digest is a commit.

use axum::{
    Json,
    extract::FromRequestParts,
    http::{HeaderValue, request::Parts},
    response::{IntoResponse, Redirect, Response},
};
use mergemesh_api::{
    ApiError, ErrorCode, FileEntry, MODEL_FILE_NAME, PoolAddress, VersionParameters, quote_text,
};
use mergemesh_node::{Access, Node, ResolvedVersion};
use mergemesh_types::Hash;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    base::{BinaryFile, create_file_response},
    versions::create_version_headers,
};
use crate::{
    download::create_blob_response, error::HttpError, extract::PathParameters, state::RequestState,
};

/// An API error, with the headers from which Hub clients choose an exception and its message.
pub struct HubError(ApiError);

impl From<ApiError> for HubError {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl From<HttpError> for HubError {
    fn from(error: HttpError) -> Self {
        Self(error.0)
    }
}

impl IntoResponse for HubError {
    fn into_response(self) -> Response {
        let hub_code = match self.0.code {
            ErrorCode::PoolNotFound => Some("RepoNotFound"),
            ErrorCode::VersionNotFound | ErrorCode::VersionGone => Some("RevisionNotFound"),
            ErrorCode::NotFound => Some("EntryNotFound"),
            _ => None,
        };
        // A response to HEAD has no body.
        let is_printable = |character: char| character == ' ' || character.is_ascii_graphic();
        let message = self.0.to_string().replace(|character| !is_printable(character), "?");
        let message = HeaderValue::try_from(message).expect("the message is printable ASCII");
        let code_header = hub_code.map(|code| [("x-error-code", code)]);
        (code_header, [("x-error-message", message)], HttpError(self.0)).into_response()
    }
}

#[derive(Deserialize)]
struct RawPath {
    pool: String,
    revision: Option<String>,
    path: Option<String>,
}

pub struct HubPath {
    pool: PoolAddress,
    /// `None` is `main`, the latest version.
    revision: Option<String>,
    path: String,
}

impl<S: Send + Sync> FromRequestParts<S> for HubPath {
    type Rejection = HubError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, HubError> {
        let PathParameters(RawPath { pool, revision, path }) =
            PathParameters::from_request_parts(parts, state).await?;
        let revision = revision.filter(|revision| revision != "main");
        Ok(Self { pool: pool.parse()?, revision, path: path.unwrap_or_default() })
    }
}

impl HubPath {
    fn get_parameters(&self) -> VersionParameters {
        VersionParameters { version: self.revision.clone(), ..Default::default() }
    }

    async fn resolve_commit(&self, node: &Node) -> Result<Hash, HubError> {
        if self.revision.is_none() {
            // This caches the model file, which the client then requests by its digest.
            return Ok(self.resolve_version(node).await?.description.set_digest);
        }
        Ok(node.describe_version(&self.pool, &self.get_parameters()).await?.set_digest)
    }

    async fn resolve_version(&self, node: &Node) -> Result<ResolvedVersion, HubError> {
        Ok(node.resolve_version(&self.pool, &self.get_parameters(), Access::Resumed).await?)
    }
}

#[derive(Serialize, ToSchema)]
pub struct HubModel {
    id: String,
    /// The set digest.
    sha: String,
    private: bool,
    siblings: Vec<HubSibling>,
}

#[derive(Serialize, ToSchema)]
struct HubSibling {
    rfilename: String,
}

#[derive(Serialize, ToSchema)]
pub struct HubFile {
    r#type: &'static str,
    path: String,
    size: u64,
    /// The file's BLAKE3 hash.
    oid: String,
}

/// Hub protocol: resolve `main`, a set digest or a pin to a commit
#[utoipa::path(
    get, path = "/api/models/mergemesh/{pool}/revision/{revision}",
    params(("pool" = String, Path), ("revision" = String, Path)),
    responses((status = 200, description = "The repository", body = HubModel)),
)]
pub async fn get_hub_revision(
    state: RequestState,
    path: HubPath,
) -> Result<Json<HubModel>, HubError> {
    let sha = path.resolve_commit(&state.node).await?.to_string();
    let names = state.node.list_files(&path.pool).await?.into_iter().map(|file| file.name);
    let names = names.chain([MODEL_FILE_NAME.to_owned()]);
    let siblings = names.map(|rfilename| HubSibling { rfilename }).collect();
    Ok(Json(HubModel { id: format!("mergemesh/{}", path.pool), sha, private: true, siblings }))
}

/// Hub protocol: resolve `main` to a commit
#[utoipa::path(
    get, path = "/api/models/mergemesh/{pool}", params(("pool" = String, Path)),
    responses((status = 200, description = "The repository", body = HubModel)),
)]
pub async fn get_hub_model(state: RequestState, path: HubPath) -> Result<Json<HubModel>, HubError> {
    get_hub_revision(state, path).await
}

/// Hub protocol: list a version's files
#[utoipa::path(
    get, path = "/api/models/mergemesh/{pool}/tree/{revision}",
    params(("pool" = String, Path), ("revision" = String, Path)),
    responses((status = 200, description = "The files", body = Vec<HubFile>)),
)]
pub async fn list_hub_files(
    state: RequestState,
    path: HubPath,
) -> Result<Json<Vec<HubFile>>, HubError> {
    let model = path.resolve_version(&state.node).await?.model.get_blob();
    let mut files = state.node.list_files(&path.pool).await?;
    files.push(FileEntry { name: MODEL_FILE_NAME.to_owned(), size: model.size, hash: model.hash });
    let create_hub_file = |FileEntry { name, size, hash }| HubFile {
        r#type: "file",
        path: name,
        size,
        oid: hash.to_string(),
    };
    Ok(Json(files.into_iter().map(create_hub_file).collect()))
}

/// A pool has no subdirectories. Clients probe for some, and expect `EntryNotFound`.
pub async fn reject_hub_directory(path: HubPath) -> HubError {
    let message =
        format!("pool {} has no subdirectory, so no {}", path.pool, quote_text(&path.path));
    ApiError::new(ErrorCode::NotFound, message).into()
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
        (status = 307, description = "`revision` is not a set digest; `Location` has the digest"),
    ),
)]
pub async fn get_hub_file(
    state: RequestState,
    path: HubPath,
    request: Parts,
) -> Result<Response, HubError> {
    let commit = path.resolve_commit(&state.node).await?.to_string();
    // Clients send HEAD and then GET to the final URL, and cache the body under the first
    // response's commit. Only a URL with the digest gives the same version to both requests.
    if path.revision.as_ref() != Some(&commit) {
        let name = utf8_percent_encode(&path.path, NON_ALPHANUMERIC);
        let location = format!("/mergemesh/{}/resolve/{commit}/{name}", path.pool);
        return Ok(Redirect::temporary(&location).into_response());
    }
    let response = if path.path == MODEL_FILE_NAME {
        let ResolvedVersion { description, model } = path.resolve_version(&state.node).await?;
        (create_version_headers(&description), create_blob_response(&state, &request, model)?)
            .into_response()
    } else {
        // A 404 has no commit, so clients do not cache the absence of files that are stored later.
        create_file_response(&state, &request, &path.pool, &path.path).await?
    };
    Ok(([("x-repo-commit", commit)], response).into_response())
}
