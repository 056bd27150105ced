use axum::{Extension, Json, body::Body, http::StatusCode};
use mergemesh_api::{
    CreationParameters, DeleteParameters, ForkParameters, ForkPlan, ForkResponse, PoolCreated,
    PoolDeleted, PoolList, PoolListParameters, PoolRestored, PoolSummary, Principal,
    RecipeParameters, RestoreParameters, Role, validate_pool_name,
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
    put, path = "/v1/pools/{pool}", params(("pool" = String, Path), CreationParameters, RecipeParameters),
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
    QueryParameters(parameters): QueryParameters<CreationParameters>,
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
    get, path = "/v1/pools", params(PoolListParameters),
    responses((status = 200, description = "The existing or the deleted pools", body = PoolList)),
)]
pub async fn list_pools(
    state: RequestState,
    QueryParameters(PoolListParameters { deleted }): QueryParameters<PoolListParameters>,
) -> HttpResult<Json<PoolList>> {
    Ok(Json(if deleted {
        state.node.list_deleted_pools().await?
    } else {
        PoolList { pools: state.node.list_current_pools()?, deletion_counts: None }
    }))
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

/// Delete a pool, reversibly unless it is purged (admin)
#[utoipa::path(
    delete, path = "/v1/pools/{pool}", params(PoolPath, DeleteParameters),
    responses((status = 200, description = "Durable on 3 nodes", body = PoolDeleted)),
)]
pub async fn delete_pool(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<DeleteParameters>,
) -> HttpResult<Json<PoolDeleted>> {
    principal.require_role(Role::Admin)?;
    Ok(Json(state.run_write(async move |node| node.delete_pool(&pool, parameters).await).await?))
}

/// Restore a deleted pool, whose address must have a generation (admin)
#[utoipa::path(
    post, path = "/v1/pools/{pool}/restore", params(PoolPath, RestoreParameters),
    responses((status = 200, description = "Durable on 3 nodes", body = PoolRestored)),
)]
pub async fn restore_pool(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<RestoreParameters>,
) -> HttpResult<Json<PoolRestored>> {
    principal.require_role(Role::Admin)?;
    Ok(Json(state.run_write(async move |node| node.restore_pool(&pool, parameters).await).await?))
}

/// Get the version and the generation that a fork names
#[utoipa::path(
    get, path = "/v1/pools/{pool}/fork", params(PoolPath, ForkParameters, RecipeParameters),
    responses((status = 200, description = "The pool that the fork would create", body = ForkPlan)),
)]
pub async fn plan_fork(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<ForkParameters>,
) -> HttpResult<Json<ForkPlan>> {
    Ok(Json(state.node.plan_fork(&pool, parameters).await?))
}

/// Create a pool with the contributions of a version, or with its model as the base (admin)
#[utoipa::path(
    post, path = "/v1/pools/{pool}/fork", params(PoolPath, ForkParameters, RecipeParameters),
    responses(
        (status = 201, description = "Durable on 3 nodes", body = ForkResponse),
        (status = 200, description = "The same fork is durable on 3 nodes", body = ForkResponse),
    ),
)]
pub async fn fork_pool(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<ForkParameters>,
) -> HttpResult<(StatusCode, Json<ForkResponse>)> {
    principal.require_role(Role::Admin)?;
    let forked =
        state.run_write(async move |node| node.fork_pool(&pool, parameters, None).await).await?;
    Ok((get_creation_status(forked.duplicate), Json(forked)))
}

/// Create a pool with the contributions of a version, on an uploaded base (admin)
#[utoipa::path(
    put, path = "/v1/pools/{pool}/fork", params(PoolPath, ForkParameters, RecipeParameters),
    request_body(content = SafetensorsFile, content_type = "application/octet-stream"),
    responses(
        (status = 201, description = "Durable on 3 nodes", body = ForkResponse),
        (status = 200, description = "The same fork is durable on 3 nodes", body = ForkResponse),
    ),
)]
pub async fn fork_onto_base(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<ForkParameters>,
    body: Body,
) -> HttpResult<(StatusCode, Json<ForkResponse>)> {
    principal.require_role(Role::Admin)?;
    let body = Some(futures::StreamExt::boxed(stream_upload(body, state.limits)));
    let write =
        async move |node: mergemesh_node::Node| node.fork_pool(&pool, parameters, body).await;
    let forked = state.run_write(write).await?;
    Ok((get_creation_status(forked.duplicate), Json(forked)))
}
