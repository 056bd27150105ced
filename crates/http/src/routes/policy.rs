use axum::{Extension, Json, body::Body};
use mergemesh_api::{
    ApiError, ErrorCode, PolicyEntry, PolicyParameters, PolicyResponse, Principal, Role,
    validate_policy,
};

use crate::{
    error::HttpResult,
    extract::{EmptyQuery, PoolPath, QueryParameters},
    state::RequestState,
    upload::read_json_body,
};

/// Get a pool's policy, and the head that a change of it names
#[utoipa::path(
    get, path = "/v1/pools/{pool}/policy", params(PoolPath),
    responses((status = 200, description = "The policy, after asking the peers", body = PolicyEntry)),
)]
pub async fn get_policy(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    _: EmptyQuery,
) -> HttpResult<Json<PolicyEntry>> {
    Ok(Json(state.node.get_policy(&pool).await?))
}

/// Replace a pool's policy (admin)
///
/// The body has the fields of `policy` in the response of the `GET`. A missing field is no rule.
#[utoipa::path(
    put, path = "/v1/pools/{pool}/policy", params(PoolPath, PolicyParameters),
    request_body(content = Object, content_type = "application/json"),
    responses((status = 200, description = "Durable on 3 nodes", body = PolicyResponse)),
)]
pub async fn set_policy(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<PolicyParameters>,
    body: Body,
) -> HttpResult<Json<PolicyResponse>> {
    principal.require_role(Role::Admin)?;
    let request_state = state.clone();
    let write = state.run_write(async move |node| {
        let policy = read_json_body(body, &request_state, "a policy").await?;
        let policy = policy.ok_or_else(|| {
            ApiError::new(
                ErrorCode::InvalidParameter,
                "the body must be a policy; {} removes every rule",
            )
        })?;
        validate_policy(&policy)?;
        node.set_policy(&pool, &principal, parameters, policy).await
    });
    Ok(Json(write.await?))
}
