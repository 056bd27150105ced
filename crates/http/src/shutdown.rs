//! What clients get from a node that is stopping.

use std::time::Duration;

use axum::{Router, http::header::CONNECTION, routing::get};
use mergemesh_api::ErrorCode;
use mergemesh_node::NotReady;
use tokio::time::timeout;

use crate::{error::HttpError, state::ServerState};

/// How long requests in progress may take after the shutdown has begun.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// For the error responses of the writes that exceeded `DRAIN_TIMEOUT`.
const ABORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Fails `/readyz` and every other request. `/healthz` succeeds, so that no supervisor ends the handover.
pub(crate) fn create_stopping_router() -> Router {
    let refuse_request = async || {
        ([(CONNECTION, "close")], HttpError::new(ErrorCode::CatchingUp, NotReady::Stopping))
    };
    Router::new().route("/healthz", get("ok\n")).fallback(refuse_request)
}

pub(crate) async fn drain_requests(state: &ServerState) {
    state.tasks.close();
    if timeout(DRAIN_TIMEOUT, state.tasks.wait()).await.is_err() {
        tracing::warn!("aborting requests that did not end within {DRAIN_TIMEOUT:?}");
        state.drain_deadline.cancel();
        let _ = timeout(ABORT_TIMEOUT, state.tasks.wait()).await;
    }
}
