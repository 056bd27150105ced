use axum::{Extension, Json, body::Body, http::StatusCode};
use mergemesh_api::{
    PoolCreated, PoolDeleted, PoolList, PoolParameters, PoolSummary, Principal, Role,
    validate_pool_name,
};

use super::get_creation_status;
use crate::{
    error::HttpResult,
    extract::{EmptyQuery, PathParameters, PoolPath, QueryParameters},
    openapi::SafetensorsFile,
    state::RequestState,
    upload::stream_upload,
};

/// Create a pool from a base model and a recipe (admin)
#[utoipa::path(
    put, path = "/v1/pools/{pool}", params(("pool" = String, Path), PoolParameters),
    request_body(content = SafetensorsFile, content_type = "application/octet-stream"),
    responses(
        (status = 201, description = "Durable on 3 nodes", body = PoolCreated),
        (status = 200, description = "An identical pool is durable on 3 nodes", body = PoolCreated),
    ),
)]
pub async fn create_pool(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PathParameters(name): PathParameters<String>,
    QueryParameters(parameters): QueryParameters<PoolParameters>,
    body: Body,
) -> HttpResult<(StatusCode, Json<PoolCreated>)> {
    principal.require_role(Role::Admin)?;
    validate_pool_name(&name)?;
    let body = stream_upload(body, state.limits);
    let created =
        state.run_write(async move |node| node.create_pool(&name, parameters, body).await).await?;
    Ok((get_creation_status(created.duplicate), Json(created)))
}

/// List the pools
#[utoipa::path(
    get, path = "/v1/pools", responses((status = 200, description = "Every pool", body = PoolList)),
)]
pub async fn list_pools(state: RequestState, _: EmptyQuery) -> Json<PoolList> {
    Json(PoolList { pools: state.node.list_pools() })
}

/// Get a pool's recipe and counts
#[utoipa::path(
    get, path = "/v1/pools/{pool}", params(PoolPath),
    responses((status = 200, description = "The pool", body = PoolSummary)),
)]
pub async fn get_pool(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    _: EmptyQuery,
) -> HttpResult<Json<PoolSummary>> {
    Ok(Json(state.node.get_pool(&pool).await?))
}

/// Delete a pool and its contributions (admin)
#[utoipa::path(
    delete, path = "/v1/pools/{pool}", params(PoolPath),
    responses((status = 200, description = "Durable on 3 nodes", body = PoolDeleted)),
)]
pub async fn delete_pool(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    _: EmptyQuery,
) -> HttpResult<Json<PoolDeleted>> {
    principal.require_role(Role::Admin)?;
    Ok(Json(state.run_write(async move |node| node.delete_pool(&pool).await).await?))
}
