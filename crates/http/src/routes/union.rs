use axum::{Extension, Json, body::Body, http::StatusCode};
use mergemesh_api::{Principal, Role, UniteRequest, UniteResponse};

use super::get_creation_status;
use crate::{error::HttpResult, extract::EmptyQuery, state::RequestState, upload::read_json_body};

/// Make this fleet and a foreign one a single fleet, which cannot be undone (admin)
///
/// It fails with `not_found` unless the fleet status lists the other fleet, and with `conflict`
/// unless both are finalized.
#[utoipa::path(
    post, path = "/v1/fleet/unite",
    request_body(content = UniteRequest, content_type = "application/json"),
    responses(
        (status = 201, description = "Durable on 3 nodes", body = UniteResponse),
        (status = 200, description = "A duplicate, durable on 3 nodes", body = UniteResponse),
    ),
)]
pub async fn unite_fleets(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    _: EmptyQuery,
    body: Body,
) -> HttpResult<(StatusCode, Json<UniteResponse>)> {
    principal.require_role(Role::Admin)?;
    let request_state = state.clone();
    let write = state.run_write(async move |node| {
        node.unite_fleets(
            read_json_body(body, &request_state, "a union").await?.unwrap_or_default(),
        )
        .await
    });
    let response = write.await?;
    Ok((get_creation_status(response.duplicate), Json(response)))
}
