use axum::{Extension, Json, http::StatusCode};
use mergemesh_api::{Principal, RevocationList, RevocationParameters, RevocationResponse, Role};

use super::get_creation_status;
use crate::{
    error::HttpResult,
    extract::{EmptyQuery, QueryParameters},
    state::RequestState,
};

/// Revoke one token, or a team's tokens issued before a time (admin)
#[utoipa::path(
    post, path = "/v1/revocations", params(RevocationParameters),
    responses(
        (status = 201, description = "Durable on 3 nodes", body = RevocationResponse),
        (status = 200, description = "A duplicate, durable on 3 nodes", body = RevocationResponse),
    ),
)]
pub async fn revoke_tokens(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    QueryParameters(parameters): QueryParameters<RevocationParameters>,
) -> HttpResult<(StatusCode, Json<RevocationResponse>)> {
    principal.require_role(Role::Admin)?;
    let revoked =
        state.run_write(async move |node| node.revoke_tokens(parameters, &principal).await).await?;
    Ok((get_creation_status(revoked.duplicate), Json(revoked)))
}

/// List the revocations, oldest first (admin)
#[utoipa::path(
    get, path = "/v1/revocations",
    responses((status = 200, description = "Every revocation", body = RevocationList)),
)]
pub async fn list_revocations(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    _: EmptyQuery,
) -> HttpResult<Json<RevocationList>> {
    principal.require_role(Role::Admin)?;
    Ok(Json(state.node.list_revocations()?))
}
