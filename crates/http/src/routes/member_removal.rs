use axum::{Extension, Json, body::Body, http::StatusCode};
use mergemesh_api::{
    DownMemberList, DownMemberParameters, Principal, RemoveMembersRequest, RemoveMembersResponse,
    Role,
};

use super::get_creation_status;
use crate::{
    error::HttpResult,
    extract::{EmptyQuery, QueryParameters},
    state::RequestState,
    upload::read_json_body,
};

/// List the members that are down and don't answer, which can be removed (admin)
#[utoipa::path(
    get, path = "/v1/fleet/down", params(DownMemberParameters),
    responses((status = 200, description = "In node id order", body = DownMemberList)),
)]
pub async fn list_down_members(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    QueryParameters(parameters): QueryParameters<DownMemberParameters>,
) -> HttpResult<Json<DownMemberList>> {
    principal.require_role(Role::Admin)?;
    Ok(Json(state.node.list_down_members(parameters).await?))
}

/// Remove members that have stopped from waits, the status and cold-start majorities (admin)
///
/// It fails with `conflict`, and removes none, if one answers or is not marked down, or if the fleet is not finalized.
#[utoipa::path(
    post, path = "/v1/fleet/remove", request_body = RemoveMembersRequest,
    responses(
        (status = 201, description = "Durable on 3 nodes", body = RemoveMembersResponse),
        (status = 200, description = "A duplicate, durable on 3 nodes", body = RemoveMembersResponse),
    ),
)]
pub async fn remove_members(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    _: EmptyQuery,
    body: Body,
) -> HttpResult<(StatusCode, Json<RemoveMembersResponse>)> {
    principal.require_role(Role::Admin)?;
    let request_state = state.clone();
    let write = state.run_write(async move |node| {
        let request: Option<RemoveMembersRequest> =
            read_json_body(body, &request_state, "a removal of members").await?;
        node.remove_members(request.map(|it| it.node_ids).unwrap_or_default()).await
    });
    let response = write.await?;
    Ok((get_creation_status(response.duplicate), Json(response)))
}
