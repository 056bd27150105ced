use axum::{Extension, Json, body::Body, response::Response};
use mergemesh_api::{
    ActivationParameters, ActivationResponse, DeactivationParameters, HeadParameters, HeadResponse,
    Principal, Role, RollbackParameters, RollbackPlan, RollbackPlanParameters, RollbackResponse,
};

use crate::{
    download::create_json_response,
    error::HttpResult,
    extract::{ContributionPath, PoolPath, QueryParameters},
    state::RequestState,
    upload::read_json_body,
};

/// Get the head that a write to a slot or a contribution names
#[utoipa::path(
    get, path = "/v1/pools/{pool}/head", params(PoolPath, HeadParameters),
    responses((status = 200, description = "The head, after asking the peers", body = HeadResponse)),
)]
pub async fn get_head(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<HeadParameters>,
) -> HttpResult<Json<HeadResponse>> {
    Ok(Json(state.node.get_head(&pool, &principal, parameters).await?))
}

/// Make a contribution live, or change its weight (write for the team's own, otherwise admin)
#[utoipa::path(
    post, path = "/v1/pools/{pool}/contributions/{contribution_id}/activate",
    params(ContributionPath, ActivationParameters),
    responses((status = 200, description = "Durable on 3 nodes", body = ActivationResponse)),
)]
pub async fn activate_contribution(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    ContributionPath { pool, contribution_id }: ContributionPath,
    QueryParameters(parameters): QueryParameters<ActivationParameters>,
) -> HttpResult<Json<ActivationResponse>> {
    principal.require_role(Role::Write)?;
    let write = state.run_write(async move |node| {
        node.activate_contribution(&pool, contribution_id, &principal, parameters).await
    });
    Ok(Json(write.await?))
}

/// Take a contribution out of the model, and keep it (write for the team's own, otherwise admin)
#[utoipa::path(
    post, path = "/v1/pools/{pool}/contributions/{contribution_id}/deactivate",
    params(ContributionPath, DeactivationParameters),
    responses((status = 200, description = "Durable on 3 nodes", body = ActivationResponse)),
)]
pub async fn deactivate_contribution(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    ContributionPath { pool, contribution_id }: ContributionPath,
    QueryParameters(parameters): QueryParameters<DeactivationParameters>,
) -> HttpResult<Json<ActivationResponse>> {
    principal.require_role(Role::Write)?;
    let write = state.run_write(async move |node| {
        node.deactivate_contribution(&pool, contribution_id, &principal, parameters).await
    });
    Ok(Json(write.await?))
}

/// Get the heads that a rollback to a version names
#[utoipa::path(
    get, path = "/v1/pools/{pool}/rollback", params(PoolPath, RollbackPlanParameters),
    responses((status = 200, description = "The body of the rollback", body = RollbackPlan)),
)]
pub async fn plan_rollback(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<RollbackPlanParameters>,
) -> HttpResult<Response> {
    let permit = state.acquire_permit(&state.listing_limit)?;
    Ok(create_json_response(&state.node.plan_rollback(&pool, parameters.version).await?, permit))
}

/// Make the live set that of a version (admin)
///
/// Without a body, the node uses the heads that it has now.
#[utoipa::path(
    post, path = "/v1/pools/{pool}/rollback", params(PoolPath, RollbackParameters),
    request_body(content = Option<RollbackPlan>, content_type = "application/json"),
    responses((status = 200, description = "Durable on 3 nodes", body = RollbackResponse)),
)]
pub async fn roll_back_pool(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<RollbackParameters>,
    body: Body,
) -> HttpResult<Json<RollbackResponse>> {
    principal.require_role(Role::Admin)?;
    let request_state = state.clone();
    let write = state.run_write(async move |node| {
        node.roll_back_pool(
            &pool,
            parameters,
            read_json_body(body, &request_state, "a rollback").await?,
        )
        .await
    });
    Ok(Json(write.await?))
}
