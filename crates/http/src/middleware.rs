use std::time::Instant;

use axum::{
    body::HttpBody,
    extract::{MatchedPath, Request, State},
    http::{
        HeaderValue,
        header::{CONNECTION, X_CONTENT_TYPE_OPTIONS},
    },
    middleware::Next,
    response::Response,
};
use mergemesh_api::{ApiError, NODE_ID_HEADER, TokenClaims};

use crate::state::SharedState;

/// Records metrics and a log line, and adds the headers that every route shares.
pub(crate) async fn observe_request(
    State(state): SharedState,
    request: Request,
    next: Next,
) -> Response {
    let start_time = Instant::now();
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let route = request.extensions().get::<MatchedPath>().cloned();
    let has_body = !request.body().is_end_stream();

    let mut response = next.run(request).await;

    let (status, duration) = (response.status(), start_time.elapsed());
    let is_authenticated = response.extensions().get::<TokenClaims>().is_some();
    let headers = response.headers_mut();
    if is_authenticated {
        let node_id = HeaderValue::try_from(state.node.get_node_id().to_string());
        headers.insert(NODE_ID_HEADER, node_id.expect("a hash is hexadecimal"));
    }
    // Responses repeat users' text, which a browser must not interpret.
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    if has_body && !status.is_success() {
        // The body may be unread, which makes the connection unusable.
        headers.insert(CONNECTION, HeaderValue::from_static("close"));
    }
    let route = route.as_ref().map_or("unmatched", MatchedPath::as_str);
    state.metrics.record_request(&method, route, status, duration);

    let claims = response.extensions().get::<TokenClaims>();
    let error = response.extensions().get::<ApiError>();
    macro_rules! log_request {
        ($level:ident) => {
            tracing::$level!(
                method = method.as_str(),
                path = uri.path(),
                status = status.as_u16(),
                duration_ms = duration.as_micros() as f64 / 1000.0,
                team = claims.map(|claims| &claims.principal.team),
                token_id = claims.map(|claims| &claims.token_id),
                error_code = error.map(|error| <&str>::from(error.code)),
                error = error.map(|error| &error.message),
                "request",
            )
        };
    }
    // Authenticated writes form the audit log. Nobody without a token can fill it.
    if claims.is_some() && !method.is_safe() {
        log_request!(info)
    } else {
        log_request!(debug)
    }
    response
}
