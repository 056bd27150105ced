//! Checks a request's token at its start, and for as long as either of its bodies is streaming.

use std::{sync::Arc, time::Duration};

use axum::{
    BoxError,
    body::{Body, HttpBody},
    extract::{Request, State},
    http::{HeaderMap, Method, header::CONTENT_TYPE},
    middleware::Next,
    response::Response,
};
use futures::{StreamExt, TryStreamExt, stream};
use headers::{Authorization, HeaderMapExt, authorization::Bearer};
use mergemesh_api::{ApiError, ErrorCode, TokenClaims, get_unix_time_ms};
use mergemesh_node::NotReady;

use crate::{
    error::{HttpError, HttpResult},
    event_stream::EVENT_STREAM_TYPE,
    metrics::{create_metrics_response, encode_starting_metrics},
    state::{ServerState, SharedState},
};

fn is_public(path: &str) -> bool {
    matches!(path, "/" | "/healthz" | "/readyz") || path.starts_with("/page/")
}

/// Returns whether `request` changes nothing and reveals no tensors, labels or teams.
fn is_diagnostic(request: &Request) -> bool {
    let path = request.uri().path();
    matches!(path, "/v1/status" | "/metrics" | "/openapi.json")
        || request.method() == Method::HEAD && path.starts_with("/v1/payloads/")
}

/// Returns the bearer token, without the prefix `hf_` that @huggingface/hub requires.
pub(crate) fn parse_token(headers: &HeaderMap) -> Option<String> {
    let header = headers.typed_get::<Authorization<Bearer>>()?;
    Some(header.token().strip_prefix("hf_").unwrap_or(header.token()).to_owned())
}

/// Verifies the bearer token and adds its claims and its `Principal` to the request's extensions.
pub(crate) async fn authenticate_request(
    State(state): SharedState,
    mut request: Request,
    next: Next,
) -> HttpResult<Response> {
    if is_public(request.uri().path()) {
        return Ok(next.run(request).await);
    }
    // Monitoring can tell a starting node from a dead one, and learns only what `/readyz` tells anyone.
    if request.uri().path() == "/metrics"
        && request.method().is_safe()
        && !state.has_early_diagnostics
        && !state.node.is_caught_up()
    {
        return Ok(create_metrics_response(encode_starting_metrics()));
    }
    let token = parse_token(request.headers()).ok_or_else(|| {
        let message = "the header \"Authorization: Bearer TOKEN\" is required";
        HttpError::new(ErrorCode::Unauthenticated, message)
    })?;
    let claims = state.node.verify_token(&token)?;
    let is_caught_up = state.node.check_revocation(&claims)?;
    // The disk may have lost a revocation. A token's age rules that out only if its issuer's clock was right.
    let is_exempt = state.has_early_diagnostics && is_diagnostic(&request);
    if !is_caught_up && !is_exempt {
        let cause = state.node.check_routing().err().unwrap_or(NotReady::CatchingUp);
        return Err(HttpError::new(ErrorCode::CatchingUp, cause));
    }
    request.extensions_mut().insert(claims.principal.clone());
    request.extensions_mut().insert(claims.clone());
    // A write can outlive its connection and its entry node, and then has no entry for its end.
    if !request.method().is_safe() {
        tracing::info!(
            method = request.method().as_str(),
            path = request.uri().path(),
            team = claims.principal.team,
            subject = claims.principal.subject,
            token_id = claims.token_id,
            "started a write",
        );
    }

    let wait_until_invalid = |needs_key| {
        Box::pin(wait_until_invalid(state.clone(), token.clone(), claims.clone(), needs_key))
    };
    if !request.body().is_end_stream() {
        request = request.map(|body| {
            let mut chunks = body
                .into_data_stream()
                .map_err(BoxError::from)
                .take_until(wait_until_invalid(true));
            Body::from_stream(stream::poll_fn(move |context| {
                let next_chunk = chunks.poll_next_unpin(context);
                next_chunk.map(|chunk| chunk.or_else(|| Some(Err(chunks.take_result()?.into()))))
            }))
        });
    }
    let mut response = next.run(request).await;
    response.extensions_mut().insert(claims.clone());
    // A download completes after its key is dropped. An event stream would go on forever.
    let is_event_stream =
        response.headers().get(CONTENT_TYPE).is_some_and(|it| it == EVENT_STREAM_TYPE);
    Ok(response.map(|body| match body.size_hint().exact() {
        Some(_) => body,
        None => Body::from_stream(
            body.into_data_stream().take_until(wait_until_invalid(is_event_stream)),
        ),
    }))
}

async fn wait_until_invalid(
    state: Arc<ServerState>,
    token: String,
    claims: TokenClaims,
    needs_key: bool,
) -> ApiError {
    let lifetime = Duration::from_millis(claims.expires_at_ms.saturating_sub(get_unix_time_ms()));
    let revocation = tokio::time::timeout(lifetime, state.node.wait_for_revocation(&claims));
    tokio::select! {
        error = state.node.wait_for_key_removal(&token), if needs_key => error,
        result = revocation => result.unwrap_or_else(|_| {
            ApiError::new(ErrorCode::Unauthenticated, "the token expired during the request")
        }),
    }
}
