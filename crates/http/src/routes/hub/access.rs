//! What a client's token is, and what it may do.

use axum::{Extension, Json};
use mergemesh_api::{Principal, Role};
use serde_json::{Value, json};

use super::HubPath;
use crate::{error::HttpError, state::RequestState};

/// Hub protocol: get the token's team and role
#[utoipa::path(
    get, path = "/api/whoami-v2",
    responses((status = 200, description = "The team, as a user", body = Object)),
)]
pub async fn get_hub_user(
    Extension(Principal { team, role, .. }): Extension<Principal>,
) -> Json<Value> {
    // The Hub has no role above `write`.
    let token = json!({"displayName": team, "role": role.min(Role::Write).to_string()});
    let auth = json!({"type": "access_token", "accessToken": token});
    Json(json!({"type": "user", "name": team, "fullname": team, "orgs": [], "auth": auth}))
}

/// Hub protocol: check that the pool exists, and that the token may read it
#[utoipa::path(
    get, path = "/api/models/mergemesh/{pool}/auth-check", params(("pool" = String, Path)),
    responses((status = 200, description = "The token may read the pool")),
)]
pub async fn check_hub_access(state: RequestState, path: HubPath) -> Result<(), HttpError> {
    state.node.list_local_files(&path.pool).await?;
    Ok(())
}
