mod fleet_cache;
mod hub_checksums;
mod hub_loads;
mod payload_form;

use std::{ops::Deref, sync::Arc};

use axum::{
    extract::{FromRequestParts, State},
    http::request::Parts,
};
use mergemesh_api::{ApiError, ErrorCode, TokenClaims};
use mergemesh_node::Node;
use mergemesh_quota::{Account, FairLimit, FairQueue, Permit};
use mergemesh_types::MemoryShare;
use parking_lot::Mutex;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use self::{fleet_cache::FleetCache, hub_checksums::ChecksumCache, hub_loads::HubLoads};
pub(crate) use self::{
    hub_loads::{Load, LoadStage, Loader, parse_release},
    payload_form::PayloadForm,
};
use crate::{
    HttpConfig,
    error::{HttpError, HttpResult},
    limits::Limits,
    metrics::Metrics,
    striping::StripedUploads,
};

/// A diff has no pages, so it takes memory in proportion to its pool while it is computed.
const MAX_RUNNING_DIFF_COUNT: usize = 4;

pub(crate) type SharedState = State<Arc<ServerState>>;

pub(crate) struct ServerState {
    pub node: Node,
    pub limits: Limits,
    pub has_early_diagnostics: bool,
    pub request_limit: FairLimit,
    pub download_limit: FairLimit,
    pub listing_limit: FairLimit,
    pub response_memory: FairLimit,
    body_memory: FairLimit,
    /// Lets each team hold the sets of one diff at a time.
    pub diff_search_queue: FairQueue,
    pub diff_queue: FairQueue,
    pub event_stream_limit: FairLimit,
    pub wait_limit: FairLimit,
    write_limit: FairLimit,
    /// Apart from `write_limit`, because a client decides how long an upload holds its permit.
    removal_limit: FairLimit,
    pub metrics: Arc<Metrics>,
    pub fleet_cache: FleetCache,
    pub hub_checksums: ChecksumCache,
    pub hub_loads: HubLoads,
    pub striped_uploads: StripedUploads,
    pub shutdown: CancellationToken,
    /// Cancelled when the requests in progress have outlasted the shutdown's timeout.
    pub drain_deadline: CancellationToken,
    /// Connections and writes, which the shutdown waits for.
    pub tasks: TaskTracker,
}

impl ServerState {
    pub fn new(node: Node, config: HttpConfig, shutdown: CancellationToken) -> Self {
        let HttpConfig { reload_state, limits, has_early_diagnostics } = config;
        Self {
            node,
            limits,
            has_early_diagnostics,
            request_limit: FairLimit::new(limits.get_max_requests(), "concurrent requests"),
            download_limit: FairLimit::new(limits.max_downloads, "concurrent downloads"),
            listing_limit: FairLimit::new(limits.max_listings, "concurrent listings"),
            response_memory: FairLimit::new(
                MemoryShare::RESPONSES.get_size(),
                "bytes of unsent responses",
            ),
            body_memory: FairLimit::new(
                MemoryShare::REQUEST_BODIES.get_size(),
                "bytes of JSON requests",
            ),
            diff_search_queue: FairQueue::new(tokio::sync::Semaphore::MAX_PERMITS),
            diff_queue: FairQueue::new(MAX_RUNNING_DIFF_COUNT),
            event_stream_limit: FairLimit::new(limits.max_event_streams, "event streams"),
            write_limit: FairLimit::new(limits.max_writes, "concurrent writes"),
            removal_limit: FairLimit::new(limits.max_removals, "concurrent removals"),
            wait_limit: FairLimit::new(limits.max_waits, "concurrent waits"),
            metrics: Arc::new(Metrics::new(reload_state)),
            fleet_cache: FleetCache::default(),
            hub_checksums: ChecksumCache::default(),
            hub_loads: HubLoads::default(),
            striped_uploads: StripedUploads::default(),
            shutdown,
            drain_deadline: CancellationToken::new(),
            tasks: TaskTracker::new(),
        }
    }
}

/// The server's state for one authenticated request, whose use of every limit counts for its team.
#[derive(Clone)]
pub(crate) struct RequestState {
    server: Arc<ServerState>,
    pub node: Node,
    payload_form: PayloadForm,
    /// They outlast the body, since the request holds what it has parsed.
    body_permits: Arc<Mutex<Vec<Permit>>>,
}

impl Deref for RequestState {
    type Target = ServerState;

    fn deref(&self) -> &ServerState {
        &self.server
    }
}

impl<S: Sync> FromRequestParts<S> for RequestState {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> HttpResult<Self> {
        let describe_absence = || HttpError::new(ErrorCode::Internal, "the route is public");
        parts.extensions.get().cloned().ok_or_else(describe_absence)
    }
}

impl RequestState {
    pub fn new(
        server: Arc<ServerState>,
        account: Account,
        claims: TokenClaims,
        message: Option<String>,
        payload_form: PayloadForm,
    ) -> Self {
        Self {
            node: server.node.clone_for_account(account).with_token(claims, message),
            server,
            payload_form,
            body_permits: Arc::default(),
        }
    }

    /// Charges `size` more bytes of the request's body to its team, until the request ends.
    pub fn reserve_body_memory(&self, size: usize) -> Result<(), ApiError> {
        let permit = self.body_memory.acquire_amount(self.node.get_account(), size)?;
        self.body_permits.lock().push(permit);
        Ok(())
    }

    pub fn acquire_permit(&self, limit: &FairLimit) -> Result<Permit, ApiError> {
        limit.acquire_permit(self.node.get_account())
    }

    /// Runs a write in its own task, so that a disconnect cannot cancel it between its phases.
    pub async fn run_write<T, F>(&self, write: impl FnOnce(Node) -> F) -> Result<T, ApiError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let limit = if self.node.get_account().is_removal {
            &self.removal_limit
        } else {
            &self.write_limit
        };
        let permit = self
            .acquire_permit(limit)
            .inspect_err(|error| self.metrics.record_write(Some(error.code)))?;
        let (write, metrics) = (write(self.node.clone()), self.metrics.clone());
        let payload_form = self.payload_form;
        let task = self.tasks.spawn(async move {
            let (result, _permit) = (write.await, permit);
            let error = result.as_ref().err();
            if !error.is_some_and(|error| payload_form.requires_next_form(error)) {
                metrics.record_write(error.map(|error| error.code));
            }
            result
        });
        let result = self.drain_deadline.run_until_cancelled(task).await.ok_or_else(|| {
            let message = "this node is shutting down; retry the write at another node";
            ApiError::new(ErrorCode::OutcomeUnknown, message)
        })?;
        result.map_err(|error| ApiError::new(ErrorCode::OutcomeUnknown, error))?
    }
}
