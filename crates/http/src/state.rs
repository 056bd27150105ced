use std::sync::Arc;

use axum::extract::State;
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_auth::TokenAuthority;
use mergemesh_node::Node;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    limits::{ConcurrencyLimit, Limits},
    metrics::Metrics,
};

pub(crate) type SharedState = State<Arc<ServerState>>;

pub(crate) struct ServerState {
    pub node: Node,
    pub token_authority: TokenAuthority,
    pub start_time_ms: u64,
    pub limits: Limits,
    pub download_limit: ConcurrencyLimit,
    pub listing_limit: ConcurrencyLimit,
    pub event_stream_limit: ConcurrencyLimit,
    write_limit: ConcurrencyLimit,
    pub metrics: Metrics,
    pub shutdown: CancellationToken,
    /// Connections and writes, which the shutdown waits for.
    pub tasks: TaskTracker,
}

impl ServerState {
    pub fn new(
        node: Node,
        token_authority: TokenAuthority,
        limits: Limits,
        shutdown: CancellationToken,
    ) -> Self {
        Self {
            node,
            token_authority,
            start_time_ms: mergemesh_api::get_unix_time_ms(),
            limits,
            download_limit: ConcurrencyLimit::new(limits.max_downloads, "concurrent downloads"),
            listing_limit: ConcurrencyLimit::new(limits.max_listings, "concurrent listings"),
            event_stream_limit: ConcurrencyLimit::new(limits.max_event_streams, "event streams"),
            write_limit: ConcurrencyLimit::new(limits.max_writes, "concurrent writes"),
            metrics: Metrics::default(),
            shutdown,
            tasks: TaskTracker::new(),
        }
    }

    /// Runs a write in its own task, so that a disconnect cannot cancel it between its phases.
    pub async fn run_write<T, F>(&self, write: impl FnOnce(Node) -> F) -> Result<T, ApiError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let permit = self.write_limit.acquire_permit()?;
        let write = write(self.node.clone());
        let task = self.tasks.spawn(async move {
            let _permit = permit;
            write.await
        });
        task.await.map_err(|error| ApiError::new(ErrorCode::OutcomeUnknown, error))?
    }
}
