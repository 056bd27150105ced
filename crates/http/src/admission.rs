//! Charges each authenticated request to its team, for as long as it occupies a connection.

use std::sync::Arc;

use axum::{
    Extension,
    body::Body,
    extract::{Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use http_body_util::BodyExt;
use mergemesh_api::TokenClaims;
use mergemesh_quota::Account;

use crate::{
    activity::Activity,
    error::HttpResult,
    extract::take_write_message,
    state::PayloadForm,
    state::{RequestState, SharedState},
};

/// A pool's summary counts too, since a client reads the generation from it before a removal.
fn is_removal(request: &Request) -> bool {
    let pool_path = request.uri().path().strip_prefix("/v1/pools/");
    request.method() == Method::DELETE
        || request.method() == Method::GET && pool_path.is_some_and(|path| !path.contains('/'))
        || request.method() == Method::POST && request.uri().path() == "/v1/revocations"
}

/// Adds the `RequestState` to the request's extensions, unless the path is public.
pub(crate) async fn admit_request(
    State(server): SharedState,
    Extension(activity): Extension<Arc<Activity>>,
    mut request: Request,
    next: Next,
) -> HttpResult<Response> {
    let Some(claims) = request.extensions().get::<TokenClaims>().cloned() else {
        return Ok(next.run(request).await);
    };
    let account = Account::new(&claims.principal, is_removal(&request));
    // Before the limit, so that a refused request's connection counts as its team's.
    let active_request = activity.start_request(account.clone());
    let guards = (active_request, server.request_limit.acquire_permit(&account)?);
    let message = take_write_message(&mut request)?;
    let state =
        RequestState::new(server, account, claims, message, PayloadForm::from_request(&request));
    request.extensions_mut().insert(state);
    let hold_guards = move |error| {
        let _guards = &guards;
        error
    };
    Ok(next.run(request).await.map(|body| Body::new(body.map_err(hold_guards))))
}
