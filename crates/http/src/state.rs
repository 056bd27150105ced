use std::sync::Arc;

use axum::extract::State;
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_auth::TokenAuthority;
use mergemesh_node::Node;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    limits::{ConcurrencyLimit, Limits},
    metrics::Metrics,
    routes::FleetCache,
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
    pub metrics: Arc<Metrics>,
    pub fleet_cache: FleetCache,
    pub shutdown: CancellationToken,
    /// Cancelled when the requests in progress have outlasted the shutdown's timeout.
    pub drain_deadline: CancellationToken,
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
            metrics: Arc::default(),
            fleet_cache: FleetCache::default(),
            shutdown,
            drain_deadline: CancellationToken::new(),
            tasks: TaskTracker::new(),
        }
    }

    /// Runs a write in its own task, so that a disconnect cannot cancel it between its phases.
    pub async fn run_write<T, F>(&self, write: impl FnOnce(Node) -> F) -> Result<T, ApiError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let permit = (self.write_limit.acquire_permit())
            .inspect_err(|error| self.metrics.record_write(Some(error.code)))?;
        let (write, metrics) = (write(self.node.clone()), self.metrics.clone());
        let task = self.tasks.spawn(async move {
            let (result, _permit) = (write.await, permit);
            metrics.record_write(result.as_ref().err().map(|error| error.code));
            result
        });
        let result = self.drain_deadline.run_until_cancelled(task).await.ok_or_else(|| {
            let message = "this node is shutting down; retry the write at another node";
            ApiError::new(ErrorCode::OutcomeUnknown, message)
        })?;
        result.map_err(|error| ApiError::new(ErrorCode::OutcomeUnknown, error))?
    }
}
