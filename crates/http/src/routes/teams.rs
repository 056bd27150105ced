use axum::{Extension, Json, body::Body, response::Response};
use mergemesh_api::{
    PoolAddress, Principal, Role, TeamAction, TeamPlan, TeamPlanParameters, TeamResponse,
};

use crate::{
    download::create_json_response,
    error::HttpResult,
    extract::{EmptyQuery, PathParameters, QueryParameters},
    state::RequestState,
    upload::read_json_body,
};

/// Get the contributions that a team-wide retraction or deactivation affects
#[utoipa::path(
    get, path = "/v1/pools/{pool}/teams/{team}/{action}",
    params(("pool" = String, Path), ("team" = String, Path), ("action" = inline(TeamAction), Path), TeamPlanParameters),
    responses((status = 200, description = "The body of the write", body = TeamPlan)),
)]
pub async fn plan_team_write(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PathParameters((pool, team, action)): PathParameters<(String, String, TeamAction)>,
    QueryParameters(parameters): QueryParameters<TeamPlanParameters>,
) -> HttpResult<Response> {
    let (pool, permit) = (pool.parse()?, state.acquire_permit(&state.listing_limit)?);
    let mut plan = state.node.plan_team_write(&pool, &principal, &team, action).await?;
    if !parameters.all {
        plan.next_plans.clear();
    }
    Ok(create_json_response(&plan, permit))
}

/// Retract or deactivate a team's contributions in one write (write for the own team, otherwise admin)
///
/// Without a body, the write affects the contributions that the node has now.
#[utoipa::path(
    post, path = "/v1/pools/{pool}/teams/{team}/{action}",
    params(("pool" = String, Path), ("team" = String, Path), ("action" = inline(TeamAction), Path)),
    request_body(content = Option<TeamPlan>, content_type = "application/json"),
    responses((status = 200, description = "Durable on 3 nodes", body = TeamResponse)),
)]
pub async fn write_team(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PathParameters((pool, team, action)): PathParameters<(String, String, TeamAction)>,
    _: EmptyQuery,
    body: Body,
) -> HttpResult<Json<TeamResponse>> {
    principal.require_role(Role::Write)?;
    let (pool, request_state): (PoolAddress, _) = (pool.parse()?, state.clone());
    let write = state.run_write(async move |node| {
        let plan = read_json_body(body, &request_state, "a team-wide write").await?;
        node.write_team(&pool, &principal, team, action, plan).await
    });
    Ok(Json(write.await?))
}
