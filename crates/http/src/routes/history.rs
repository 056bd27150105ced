use axum::{Json, response::Response};
use mergemesh_api::{
    AvailabilityParameters, AvailabilityResponse, DiffParameters, LogParameters, VersionDiff,
    VersionPage, WaitParameters, WaitResult,
};

use super::validate_page_limit;
use crate::{
    download::create_json_response,
    error::HttpResult,
    extract::{PoolPath, QueryParameters},
    state::RequestState,
};

/// List the versions that this node has published, latest first
#[utoipa::path(
    get, path = "/v1/pools/{pool}/log", params(PoolPath, LogParameters),
    responses((status = 200, description = "One page", body = VersionPage)),
)]
pub async fn list_versions(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<LogParameters>,
) -> HttpResult<Response> {
    validate_page_limit(parameters.limit)?;
    let permit = state.acquire_permit(&state.listing_limit)?;
    Ok(create_json_response(&state.node.list_versions(&pool, parameters).await?, permit))
}

/// Get whether this node can serve a version, whichever node has published it
#[utoipa::path(
    get, path = "/v1/pools/{pool}/availability", params(PoolPath, AvailabilityParameters),
    responses((status = 200, description = "The availability", body = AvailabilityResponse)),
)]
pub async fn get_availability(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<AvailabilityParameters>,
) -> HttpResult<Json<AvailabilityResponse>> {
    let _permit = state.acquire_permit(&state.listing_limit)?;
    let availability = state.node.find_availability(&pool, parameters.set_digest).await?;
    Ok(Json(AvailabilityResponse { availability }))
}

/// Compare the sets of two versions
#[utoipa::path(
    get, path = "/v1/pools/{pool}/diff", params(PoolPath, DiffParameters),
    responses((status = 200, description = "The difference", body = VersionDiff)),
)]
pub async fn diff_versions(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<DiffParameters>,
) -> HttpResult<Response> {
    let permit = state.acquire_permit(&state.listing_limit)?;
    let _search_permit = state.diff_search_queue.wait_for_permit(state.node.get_account()).await;
    let diff = state.node.diff_versions(&pool, parameters).await?;
    let _queue_permit = state.diff_queue.wait_for_permit(state.node.get_account()).await;
    Ok(create_json_response(&diff.await, permit))
}

/// Wait until this node, or every node, serves a write
#[utoipa::path(
    get, path = "/v1/pools/{pool}/wait", params(PoolPath, WaitParameters),
    responses((status = 200, description = "Complete, or timed out", body = WaitResult)),
)]
pub async fn wait_for_write(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<WaitParameters>,
) -> HttpResult<Json<WaitResult>> {
    let _permit = state.acquire_permit(&state.wait_limit)?;
    Ok(Json(state.node.wait_for_write(&pool, parameters).await?))
}
