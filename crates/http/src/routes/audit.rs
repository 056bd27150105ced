use axum::{Extension, response::Response};
use mergemesh_api::{AuditPage, AuditParameters, PoolAddress, Principal, Role};

use super::validate_page_limit;
use crate::{
    download::create_json_response,
    error::HttpResult,
    extract::{PoolPath, QueryParameters},
    state::RequestState,
};

async fn list_writes(
    state: RequestState,
    pool: Option<&PoolAddress>,
    parameters: AuditParameters,
) -> HttpResult<Response> {
    validate_page_limit(parameters.limit)?;
    let permit = state.acquire_permit(&state.listing_limit)?;
    Ok(create_json_response(&state.node.list_writes(pool, parameters).await?, permit))
}

/// List a pool's writes with their actors and messages, latest first
///
/// An address with a generation also selects a deleted pool.
#[utoipa::path(
    get, path = "/v1/pools/{pool}/audit", params(PoolPath, AuditParameters),
    responses((status = 200, description = "One page", body = AuditPage)),
)]
pub async fn list_pool_writes(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<AuditParameters>,
) -> HttpResult<Response> {
    list_writes(state, Some(&pool), parameters).await
}

/// List the revocations and the changes of the fleet, latest first (admin)
#[utoipa::path(
    get, path = "/v1/audit", params(AuditParameters),
    responses((status = 200, description = "One page", body = AuditPage)),
)]
pub async fn list_fleet_writes(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    QueryParameters(parameters): QueryParameters<AuditParameters>,
) -> HttpResult<Response> {
    principal.require_role(Role::Admin)?;
    list_writes(state, None, parameters).await
}
