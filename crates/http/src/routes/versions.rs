use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::State,
    http::request::Parts,
    response::{IntoResponse, Response},
};
use mergemesh_api::{
    ErrorCode, MODEL_HASH_HEADER, Manifest, PoolAddress, Principal, Role, SET_DIGEST_HEADER,
    VersionInfo, VersionParameters, parse_hash, quote_text,
};
use mergemesh_node::{Node, PublishedVersion};

use crate::{
    download::{create_blob_response, create_json_response},
    error::{HttpError, HttpResult},
    extract::{EmptyQuery, PathParameters, PoolPath, QueryParameters},
    openapi::SafetensorsFile,
    state::SharedState,
};

pub(super) async fn resolve_version(
    node: &Node,
    pool: &PoolAddress,
    parameters: VersionParameters,
) -> HttpResult<Arc<PublishedVersion>> {
    let version = node.get_version(pool).await?;
    let set_digest = version.set_digest;
    match parameters.version.as_deref() {
        None | Some("latest") => Ok(version),
        Some(text) if text.parse() == Ok(set_digest) => Ok(version),
        Some(text) => Err(HttpError::new(
            ErrorCode::VersionNotFound,
            format!("pool {pool} serves version {set_digest} here, not {}", quote_text(text)),
        )),
    }
}

/// Get the served version
#[utoipa::path(
    get, path = "/v1/pools/{pool}/version", params(PoolPath),
    responses((status = 200, description = "The served version", body = VersionInfo)),
)]
pub async fn get_version(
    State(state): SharedState,
    PoolPath { pool }: PoolPath,
    _: EmptyQuery,
) -> HttpResult<Json<VersionInfo>> {
    Ok(Json(state.node.get_version_info(&pool).await?))
}

/// Get a version's manifest, which is also its lockfile
#[utoipa::path(
    get, path = "/v1/pools/{pool}/manifest", params(PoolPath, VersionParameters),
    responses((status = 200, description = "The manifest", body = Manifest)),
)]
pub async fn get_manifest(
    State(state): SharedState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<VersionParameters>,
) -> HttpResult<Response> {
    let version = resolve_version(&state.node, &pool, parameters).await?;
    let permit = state.listing_limit.acquire_permit()?;
    Ok(create_json_response(&version.create_manifest(), permit))
}

/// Download a version's model
///
/// Supports `HEAD`, `Range`, `If-Range` and `If-None-Match`.
#[utoipa::path(
    get, path = "/v1/pools/{pool}/model", params(PoolPath, VersionParameters),
    responses(
        (
            status = 200, description = "The model", body = SafetensorsFile,
            content_type = "application/octet-stream",
            headers(("X-Set-Digest" = String), ("X-Model-Hash" = String), ("ETag" = String)),
        ),
        (status = 206, description = "The requested range"),
        (status = 304, description = "`If-None-Match` names this model"),
    ),
)]
pub async fn get_model(
    State(state): SharedState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<VersionParameters>,
    request: Parts,
) -> HttpResult<Response> {
    let version = resolve_version(&state.node, &pool, parameters).await?;
    let headers = [
        (SET_DIGEST_HEADER, version.set_digest.to_string()),
        (MODEL_HASH_HEADER, version.get_model_hash().to_string()),
    ];
    let response = create_blob_response(&state, &request, version.model.clone())?;
    Ok((headers, response).into_response())
}

/// Download a payload that this node holds verified (admin)
///
/// Supports `HEAD`, `Range`, `If-Range` and `If-None-Match`.
#[utoipa::path(
    get, path = "/v1/payloads/{payload_hash}", params(("payload_hash" = String, Path)),
    responses(
        (
            status = 200, description = "The payload in canonical form", body = SafetensorsFile,
            content_type = "application/octet-stream",
        ),
        (status = 206, description = "The requested range"),
        (status = 304, description = "`If-None-Match` names this payload"),
    ),
)]
pub async fn get_payload(
    State(state): SharedState,
    Extension(principal): Extension<Principal>,
    PathParameters(payload_hash): PathParameters<String>,
    _: EmptyQuery,
    request: Parts,
) -> HttpResult<Response> {
    principal.require_role(Role::Admin)?;
    let payload = state.node.open_payload(parse_hash("payload_hash", &payload_hash)?).await?;
    create_blob_response(&state, &request, payload)
}
