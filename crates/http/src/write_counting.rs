//! Decides which requests count in `mergemesh_writes_total`, since one write of a client takes several.

use axum::{
    extract::{MatchedPath, Request},
    middleware::Next,
    response::Response,
};
use mergemesh_api::{
    ApiError, ErrorCode, SYNCHRONIZE_FOR_READ, SYNCHRONIZE_FOR_REMOVAL, SYNCHRONIZE_HEADER,
};

use crate::state::RequestState;

/// The reads that return only what a write must name.
const PLAN_ROUTES: [&str; 5] = [
    "/v1/pools/{pool}/duplicates",
    "/v1/pools/{pool}/head",
    "/v1/pools/{pool}/rollback",
    "/v1/pools/{pool}/fork",
    "/v1/pools/{pool}/teams/{team}/{action}",
];

/// Counts a write that its client never sends, because this node cannot answer the read before it.
pub(crate) async fn count_failed_preparation(request: Request, next: Next) -> Response {
    let purpose = request.headers().get(SYNCHRONIZE_HEADER);
    let route = request.extensions().get::<MatchedPath>();
    let prepares_write = request.method().is_safe()
        && (purpose.is_some_and(|value| value != SYNCHRONIZE_FOR_READ)
            || route.is_some_and(|route| PLAN_ROUTES.contains(&route.as_str())));
    let is_removal = purpose.is_some_and(|value| value == SYNCHRONIZE_FOR_REMOVAL);
    let state = request.extensions().get::<RequestState>().filter(|_| prepares_write).cloned();
    let response = next.run(request).await;
    let ends_write = |code: &ErrorCode| match code {
        ErrorCode::Refused | ErrorCode::CatchingUp | ErrorCode::Overloaded => true,
        ErrorCode::DiskFull => !is_removal,
        _ => false,
    };
    let code = response.extensions().get::<ApiError>().map(|error| error.code).filter(ends_write);
    if let Some(state) = state
        && code.is_some()
    {
        state.metrics.record_write(code);
    }
    response
}
