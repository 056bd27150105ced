//! The HTTP API of a node: authentication, parameters, caching headers and resource limits.
//! `docs/reference/http-api.md` describes the requests.

mod activity;
mod admission;
mod authentication;
mod body_hash;
mod connection;
mod download;
mod error;
mod event_stream;
mod extract;
mod limits;
mod metrics;
mod middleware;
mod openapi;
mod patches;
mod priority;
mod range;
mod response_memory;
mod routes;
mod sendfile;
mod shutdown;
mod state;
mod striping;
mod synchronization;
mod tls;
mod tracking;
mod upload;
mod write_counting;
mod write_timeout;

use std::sync::Arc;

use connection::{ConnectionContext, accept_connections};
pub use limits::Limits;
use mergemesh_node::Node;
use shutdown::{create_stopping_router, drain_requests};
use state::ServerState;
pub use tls::{Certificate, load_certificate};
use tokio::{net::TcpListener, sync::watch};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

/// What a reload of the node's files changes in the server. A certificate applies to new connections.
#[derive(Default)]
pub struct ReloadState {
    pub certificate: Option<Certificate>,
    /// Whether the last reload was refused.
    pub has_failed: bool,
}

pub struct HttpConfig {
    pub reload_state: watch::Receiver<ReloadState>,
    pub limits: Limits,
    /// Whether tokens get the diagnostic paths before the catch-up. Only fault tests set it.
    pub has_early_diagnostics: bool,
}

/// Serves until `shutdown` is cancelled. It then refuses new requests, until those in progress have
/// ended and the node has handed over its data.
pub async fn serve_http(
    listener: TcpListener,
    node: Node,
    config: HttpConfig,
    shutdown: CancellationToken,
) {
    let (reload_state, limits) = (config.reload_state.clone(), config.limits);
    let state = Arc::new(ServerState::new(node, config, shutdown.clone()));
    let router = routes::create_router(state.clone());
    let context = ConnectionContext { router, reload_state, limits, shutdown };
    accept_connections(&listener, context.clone(), &state.tasks).await;
    tracing::info!("shutting down");
    let (router, shutdown) = (create_stopping_router(), CancellationToken::new());
    let (context, tasks) = (ConnectionContext { router, shutdown, ..context }, TaskTracker::new());
    tokio::select! {
        () = state.node.hand_over_data(drain_requests(&state)) => {}
        () = accept_connections(&listener, context, &tasks) => {}
    }
}
