//! Listings of a version's files.

use std::collections::BTreeSet;

use axum::{
    Json,
    body::Body,
    extract::RawQuery,
    http::{HeaderMap, header::CONTENT_TYPE},
};
use futures::{StreamExt, future};
use mergemesh_api::{ApiError, ErrorCode, FileEntry};
use mergemesh_node::OpenPoolFile;
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{HubPath, Snapshot, weights};
use crate::{download::read_module, error::HttpError, state::RequestState, upload::read_body};

/// The bytes of a Git LFS pointer, without the digits of its file's size.
const POINTER_SIZE: usize = 125;

#[derive(Serialize, ToSchema)]
pub struct HubFile {
    r#type: &'static str,
    path: String,
    size: u64,
    /// A file's `ETag`.
    oid: String,
    /// Clients verify a file by this entry if it has one, and otherwise take `oid` for a Git hash.
    #[serde(skip_serializing_if = "Option::is_none")]
    lfs: Option<HubChecksum>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "camelCase")]
struct HubChecksum {
    /// The file's SHA-256.
    oid: String,
    size: u64,
    pointer_size: usize,
}

/// Returns the files and the directories of a version whose path is selected.
async fn describe_paths(
    state: &RequestState,
    path: &HubPath,
    is_selected: impl Fn(&str) -> bool,
) -> Result<Vec<HubFile>, ApiError> {
    let Snapshot { set_digest, mut files, .. } = path.resolve_snapshot(&state.node).await?;
    let model = path.open_version(&state.node, set_digest, false).await?.0.model;
    let weights = weights::list_weight_files(state, &path.pool).await?;
    files.extend(weights::list_entries(&weights, &model));

    let describe_file = async |FileEntry { name, size, hash }: &FileEntry| {
        let parts = match weights.views.iter().find(|view| view.name == *name) {
            Some(view) => read_module(&state.node, model.clone(), view, 0..*size).boxed(),
            None if weights.whole_name == Some(name) => {
                state.node.read_blob(model.clone(), 0..*size).boxed()
            }
            None => {
                let OpenPoolFile { bundle, offset, .. } =
                    state.node.open_file(&path.pool, name).await?;
                state.node.read_blob(bundle, offset..offset + size).boxed()
            }
        };
        let checksum =
            state.hub_checksums.get_checksum(*hash, || parts).await.map_err(|error| {
                ApiError::new(
                    ErrorCode::CatchingUp,
                    format!("this node is repairing {name}: {error}"),
                )
            })?;
        let pointer_size = POINTER_SIZE + size.to_string().len();
        let lfs = Some(HubChecksum { oid: checksum.to_string(), size: *size, pointer_size });
        Ok::<_, ApiError>(HubFile {
            r#type: "file",
            path: name.clone(),
            size: *size,
            oid: hash.to_string(),
            lfs,
        })
    };
    let descriptions: Vec<_> =
        files.iter().filter(|file| is_selected(&file.name)).map(describe_file).collect();
    let mut entries = future::try_join_all(descriptions).await?;
    let directories: BTreeSet<&str> = (files.iter())
        .flat_map(|file| file.name.match_indices('/').map(|(index, _)| &file.name[..index]))
        .collect();
    entries.extend(directories.into_iter().filter(|name| is_selected(name)).map(|name| {
        let oid = Hash::hash_bytes(name.as_bytes()).to_string();
        HubFile { r#type: "directory", path: name.to_owned(), size: 0, oid, lfs: None }
    }));
    Ok(entries)
}

/// Fails if the revision has the form of a commit, and is a pin or a channel. `snapshot_download` would
/// store its files under their commit, and return the directory of the name. With the name as their
/// commit, clients would use their cache even after the name has moved.
async fn check_commit(state: &RequestState, path: &HubPath) -> Result<(), ApiError> {
    let commit = path.resolve_snapshot(&state.node).await?.commit.to_string();
    let Some(name) = path.revision.as_ref().filter(|name| **name != commit) else { return Ok(()) };
    let message = format!(
        "revision {name} is a pin or a channel, but Hub clients take 40 hexadecimal digits for a \
         commit; pass its commit {commit} as revision, or use a name with a prefix such as git-"
    );
    Err(ApiError::new(ErrorCode::VersionNotFound, message))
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
    RawQuery(query): RawQuery,
) -> Result<Json<Vec<HubFile>>, HttpError> {
    let is_recursive =
        form_urlencoded::parse(query.unwrap_or_default().as_bytes()).any(|(name, value)| {
            name == "recursive" && ["true", "1"].contains(&&*value.to_lowercase())
        });
    if is_recursive && path.path.is_empty() && path.has_commit() {
        check_commit(&state, &path).await?;
    }
    let prefix = if path.path.is_empty() { String::new() } else { format!("{}/", path.path) };
    let is_selected = |name: &str| {
        name.strip_prefix(&prefix).is_some_and(|rest| is_recursive || !rest.contains('/'))
    };
    let entries = describe_paths(&state, &path, is_selected).await?;
    // Clients probe for some directories, and expect `EntryNotFound`.
    if entries.is_empty() { Err(path.describe_absence("directory")) } else { Ok(Json(entries)) }
}

#[derive(Deserialize, ToSchema)]
struct HubPaths {
    paths: BTreeSet<String>,
}

/// huggingface_hub sends a form, and the clients in JavaScript and Rust send JSON.
fn parse_paths(headers: &HeaderMap, body: &[u8]) -> Result<BTreeSet<String>, ApiError> {
    let media_type = headers.get(CONTENT_TYPE).map(|value| value.as_bytes().to_ascii_lowercase());
    if !media_type.is_some_and(|text| text.starts_with(b"application/json")) {
        let fields = form_urlencoded::parse(body).filter(|(name, _)| name == "paths");
        return Ok(fields.map(|(_, value)| value.into_owned()).collect());
    }
    serde_json::from_slice(body).map(|HubPaths { paths }| paths).map_err(|error| {
        let message = format!("the JSON body must have an array of strings in paths: {error}");
        ApiError::new(ErrorCode::InvalidParameter, message)
    })
}

/// Hub protocol: describe the files and directories that the body's `paths` name
#[utoipa::path(
    post, path = "/api/models/mergemesh/{pool}/paths-info/{revision}",
    params(("pool" = String, Path), ("revision" = String, Path)),
    request_body(content(
        (HubPaths = "application/json"), (HubPaths = "application/x-www-form-urlencoded"),
    )),
    responses((status = 200, description = "Those that exist", body = Vec<HubFile>)),
)]
pub async fn describe_hub_paths(
    state: RequestState,
    path: HubPath,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Vec<HubFile>>, HttpError> {
    let _permit = state.acquire_permit(&state.listing_limit)?;
    let body = read_body(body, &state, "a request for paths").await?;
    let names = parse_paths(&headers, &body)?;
    Ok(Json(describe_paths(&state, &path, |name| names.contains(name)).await?))
}
