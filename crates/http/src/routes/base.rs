use axum::{
    Extension, Json,
    body::Body,
    http::{StatusCode, request::Parts},
    response::Response,
};
use mergemesh_api::{
    BaseParameters, BaseSample, FileList, FileListParameters, FilesStored, PoolAddress, Principal,
    Role,
};
use mergemesh_node::OpenPoolFile;
use serde::Deserialize;
use utoipa::ToSchema;

use super::get_creation_status;
use crate::{
    download::{create_blob_response, create_part_response},
    error::HttpResult,
    extract::{EmptyQuery, PathParameters, PoolPath, QueryParameters},
    openapi::SafetensorsFile,
    range::{describe_unversioned_range, is_unconditional_continuation},
    state::RequestState,
    upload::stream_upload,
};

#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub(super) struct BinaryFile(());

/// Download a pool's base model
///
/// Supports `HEAD`, `Range`, `If-Range`, `If-Match` and `If-None-Match`.
#[utoipa::path(
    get, path = "/v1/pools/{pool}/base", params(PoolPath, BaseParameters),
    responses(
        (
            status = 200, description = "The base in canonical form", body = SafetensorsFile,
            content_type = "application/octet-stream",
        ),
        (status = 206, description = "The requested range"),
        (status = 304, description = "`If-None-Match` names this file"),
    ),
)]
pub async fn get_base(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(BaseParameters { ancestor }): QueryParameters<BaseParameters>,
    request: Parts,
) -> HttpResult<Response> {
    if let Some(base_hash) = ancestor {
        let base = state.node.open_ancestor_base(&pool, base_hash).await?;
        return create_blob_response(&state, &request, base);
    }
    // A pool may be created again with another base, which changes its recipe hash.
    if pool.recipe_hash.is_none() && is_unconditional_continuation(&request.headers) {
        let address = state.node.get_pool(&pool).await?.get_address();
        return Err(describe_unversioned_range(&format!("the pool {address}")).into());
    }
    create_blob_response(&state, &request, state.node.open_base(&pool).await?)
}

/// Get a few of the base's values, to tell a checkpoint from a delta
#[utoipa::path(
    get, path = "/v1/pools/{pool}/base/sample", params(PoolPath),
    responses((status = 200, description = "The sample", body = BaseSample)),
)]
pub async fn get_base_sample(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    _: EmptyQuery,
) -> HttpResult<Json<BaseSample>> {
    Ok(Json(state.node.sample_base(&pool).await?))
}

/// Store a pool's config and tokenizer files, once (admin)
#[utoipa::path(
    put, path = "/v1/pools/{pool}/files", params(PoolPath),
    request_body(content = BinaryFile, content_type = "application/x-tar"),
    responses(
        (status = 201, description = "Durable on 3 nodes", body = FilesStored),
        (status = 200, description = "Identical files are durable on 3 nodes", body = FilesStored),
    ),
)]
pub async fn store_files(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    _: EmptyQuery,
    body: Body,
) -> HttpResult<(StatusCode, Json<FilesStored>)> {
    principal.require_role(Role::Admin)?;
    let body = stream_upload(body, state.limits);
    let stored = state.run_write(async move |node| node.store_files(&pool, body).await).await?;
    Ok((get_creation_status(stored.duplicate), Json(stored)))
}

/// List a pool's config and tokenizer files
#[utoipa::path(
    get, path = "/v1/pools/{pool}/files", params(PoolPath, FileListParameters),
    responses((status = 200, description = "The files", body = FileList)),
)]
pub async fn list_files(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(FileListParameters { local }): QueryParameters<FileListParameters>,
) -> HttpResult<Json<FileList>> {
    let files = match local {
        true => state.node.list_local_files(&pool).await?,
        false => state.node.list_files(&pool).await?,
    };
    Ok(Json(FileList { files }))
}

#[derive(Deserialize)]
pub struct FilePath {
    pool: String,
    name: String,
    /// The segments of the file's path after the first.
    rest: Option<String>,
}

pub(super) fn join_segments(first: Option<String>, rest: Option<String>) -> String {
    Vec::from_iter(first.into_iter().chain(rest)).join("/")
}

/// Download a config or tokenizer file
///
/// Supports `HEAD`, `Range`, `If-Range`, `If-Match` and `If-None-Match`.
#[utoipa::path(
    get, path = "/v1/pools/{pool}/files/{name}", params(PoolPath, ("name" = String, Path)),
    responses(
        (
            status = 200, description = "The file", body = BinaryFile,
            content_type = "application/octet-stream",
        ),
        (status = 206, description = "The requested range"),
        (status = 304, description = "`If-None-Match` names this file"),
    ),
)]
pub async fn get_file(
    state: RequestState,
    PathParameters(FilePath { pool, name, rest }): PathParameters<FilePath>,
    _: EmptyQuery,
    request: Parts,
) -> HttpResult<Response> {
    create_file_response(&state, &request, &pool.parse()?, &join_segments(Some(name), rest)).await
}

pub(super) async fn create_file_response(
    state: &RequestState,
    request: &Parts,
    pool: &PoolAddress,
    name: &str,
) -> HttpResult<Response> {
    let OpenPoolFile { bundle, offset, content } = state.node.open_file(pool, name).await?;
    create_part_response(state, request, bundle, offset, content)
}
