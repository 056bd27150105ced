//! Errors in the form from which Hub clients choose an exception and its message.

use axum::{
    Json,
    extract::{MatchedPath, Request},
    http::{HeaderValue, Method, StatusCode, header::CONTENT_LENGTH},
    middleware::Next,
    response::{IntoResponse, Response},
};
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_types::Hash;
use serde_json::json;

use super::{
    commit::Commit,
    redirects::{REDIRECT_QUERY, is_conforming_client},
};

/// How a request selects its version.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Selector {
    /// The path is the repository, which means `main`.
    Repository,
    /// The path has `main`, a pin or a channel, which the client must resolve. A `HEAD` request
    /// for a commit's file counts too if a name may have been redirected to it.
    Name,
    Other,
}

/// A client never retries `RevisionNotFound`, so a download by commit must be told from a redirect.
fn may_follow_redirect(request: &Request) -> bool {
    request.uri().query().is_some_and(|query| query.contains(REDIRECT_QUERY))
        || !is_conforming_client(request.headers())
}

/// Returns `None` unless `request` belongs to the Hub protocol.
fn classify_request(request: &Request) -> Option<Selector> {
    let is_name = |text: &str| Commit::parse(text).is_none() && text.parse::<Hash>().is_err();
    match request.uri().path().split('/').skip(1).take(6).collect::<Vec<_>>()[..] {
        ["api", "models", "mergemesh", _] => Some(Selector::Repository),
        ["api", "models", "mergemesh", _, "revision", revision]
        | ["mergemesh", _, "resolve" | "raw", revision, ..]
            if is_name(revision) =>
        {
            Some(Selector::Name)
        }
        ["mergemesh", _, "resolve", _, ..]
            if request.method() == Method::HEAD && may_follow_redirect(request) =>
        {
            Some(Selector::Name)
        }
        ["api" | "mergemesh", ..] => Some(Selector::Other),
        _ => None,
    }
}

/// Converts every error of a Hub request, including those of authentication and admission.
///
/// A client that fails to resolve a name loads the version that it last cached under that name, which
/// may have a retracted contribution. Only `RevisionNotFound` with a status below 500 prevents that.
pub(crate) async fn convert_hub_errors(request: Request, next: Next) -> Response {
    let Some(selector) = classify_request(&request) else {
        return next.run(request).await;
    };
    let has_route = request.extensions().get::<MatchedPath>().is_some();
    let response = next.run(request).await;
    let Some(error) = response.extensions().get::<ApiError>().cloned() else { return response };
    let hub_code = match error.code {
        ErrorCode::NotFound => has_route.then_some("EntryNotFound"),
        ErrorCode::VersionNotFound | ErrorCode::VersionGone => Some("RevisionNotFound"),
        _ if selector == Selector::Name => Some("RevisionNotFound"),
        ErrorCode::PoolNotFound => Some("RepoNotFound"),
        _ => None,
    };
    let (mut parts, _) = response.into_parts();
    if parts.status.is_server_error() && selector != Selector::Other {
        parts.status = StatusCode::TOO_MANY_REQUESTS;
    }
    parts.headers.remove(CONTENT_LENGTH);
    // A response to HEAD has no body.
    let is_printable = |character: char| character == ' ' || character.is_ascii_graphic();
    let message = error.to_string().replace(|character| !is_printable(character), "?");
    let body = Json(json!({"error": message, "code": error.code}));
    let message = HeaderValue::try_from(message).expect("the message is printable ASCII");
    let code_header = hub_code.map(|code| [("x-error-code", code)]);
    (parts, code_header, [("x-error-message", message)], body).into_response()
}
