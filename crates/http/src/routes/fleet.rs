//! The fleet's status.

use axum::{
    extract::State,
    http::header::{CACHE_CONTROL, CONTENT_TYPE},
    response::IntoResponse,
};
use mergemesh_api::FleetStatus;

use crate::{error::HttpResult, extract::EmptyQuery, state::SharedState};

/// Get every node's state and served versions
#[utoipa::path(
    get, path = "/v1/fleet",
    responses((status = 200, description = "The fleet as this node sees it", body = FleetStatus)),
)]
pub async fn get_fleet_status(
    State(state): SharedState,
    _: EmptyQuery,
) -> HttpResult<impl IntoResponse> {
    let json = state.fleet_cache.get_json(state.node.clone()).await?;
    Ok(([(CONTENT_TYPE, "application/json"), (CACHE_CONTROL, "no-store")], json))
}
