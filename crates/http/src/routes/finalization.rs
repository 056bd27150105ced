use axum::{Extension, Json, body::Body, http::StatusCode};
use mergemesh_api::{FinalizeRequest, FinalizeResponse, Principal, Role};

use super::get_creation_status;
use crate::{error::HttpResult, extract::EmptyQuery, state::RequestState, upload::read_json_body};

/// End an upgrade, after which no node can go back to the previous release (admin)
///
/// It fails with `conflict` while a member runs the previous release or does not answer.
#[utoipa::path(
    post, path = "/v1/fleet/finalize",
    request_body(content = Option<FinalizeRequest>, content_type = "application/json"),
    responses(
        (status = 201, description = "Durable on 3 nodes", body = FinalizeResponse),
        (status = 200, description = "A duplicate, durable on 3 nodes", body = FinalizeResponse),
    ),
)]
pub async fn finalize_fleet(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    _: EmptyQuery,
    body: Body,
) -> HttpResult<(StatusCode, Json<FinalizeResponse>)> {
    principal.require_role(Role::Admin)?;
    let request_state = state.clone();
    let write = state.run_write(async move |node| {
        let request = read_json_body(body, &request_state, "a finalization").await?;
        node.finalize_fleet(request.unwrap_or_default()).await
    });
    let response = write.await?;
    Ok((get_creation_status(response.duplicate), Json(response)))
}
