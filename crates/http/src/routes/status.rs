use axum::{Json, extract::State, response::Response};
use mergemesh_api::{ErrorCode, NodeStatus};

use crate::{
    error::{HttpError, HttpResult},
    extract::EmptyQuery,
    metrics::create_metrics_response,
    state::SharedState,
};

/// Get this node's status
#[utoipa::path(
    get, path = "/v1/status", responses((status = 200, description = "The status", body = NodeStatus)),
)]
pub async fn get_status(State(state): SharedState, _: EmptyQuery) -> Json<NodeStatus> {
    Json(state.node.get_status().await)
}

/// Check that the process is running
#[utoipa::path(
    get, path = "/healthz", security(()),
    responses((status = 200, description = "The process is running", body = String)),
)]
pub async fn get_health() -> &'static str {
    "ok\n"
}

/// Check that the node has caught up
#[utoipa::path(
    get, path = "/readyz", security(()),
    responses((status = 200, description = "The node has caught up", body = String)),
)]
pub async fn get_readiness(State(state): SharedState) -> HttpResult<&'static str> {
    let result = state.node.check_routing();
    result.map(|()| "ok\n").map_err(|reason| HttpError::new(ErrorCode::CatchingUp, reason))
}

/// Get Prometheus metrics
#[utoipa::path(
    get, path = "/metrics",
    responses((
        status = 200, description = "The metrics", body = String,
        content_type = "application/openmetrics-text",
    )),
)]
pub async fn get_metrics(State(state): SharedState) -> Response {
    create_metrics_response(state.metrics.encode_text(&state.node).await)
}
