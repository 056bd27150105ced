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

use super::commit::Commit;

/// What a client does if a request fails.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fallback {
    /// As `LocalFiles`, but the path is the repository, which `repo_exists` also asks for.
    Repository,
    /// It takes the files of its cache or its `local_dir`, whether the revision is a name or a commit.
    LocalFiles,
    None,
}

/// Returns `None` unless `request` belongs to the Hub protocol.
fn classify_request(request: &Request) -> Option<Fallback> {
    let is_name = |text: &str| Commit::parse(text).is_none() && text.parse::<Hash>().is_err();
    match request.uri().path().split('/').skip(1).take(6).collect::<Vec<_>>()[..] {
        ["api", "models", "mergemesh", _] => Some(Fallback::Repository),
        ["api", "models", "mergemesh", _, "revision" | "tree", _] => Some(Fallback::LocalFiles),
        ["mergemesh", _, "resolve" | "raw", revision, ..]
            if is_name(revision) || request.method() == Method::HEAD =>
        {
            Some(Fallback::LocalFiles)
        }
        ["api" | "mergemesh", ..] => Some(Fallback::None),
        _ => None,
    }
}

/// Converts every error of a Hub request, including those of authentication and admission.
///
/// A client that fails to resolve a revision succeeds with the files of an earlier version, which
/// may have a retracted contribution. Only `RevisionNotFound` with a status below 500 prevents that.
pub(crate) async fn convert_hub_errors(request: Request, next: Next) -> Response {
    let Some(fallback) = classify_request(&request) else {
        return next.run(request).await;
    };
    let has_route = request.extensions().get::<MatchedPath>().is_some();
    let response = next.run(request).await;
    let Some(error) = response.extensions().get::<ApiError>().cloned() else { return response };
    let hub_code = match error.code {
        ErrorCode::NotFound => has_route.then_some("EntryNotFound"),
        ErrorCode::VersionNotFound | ErrorCode::VersionGone => Some("RevisionNotFound"),
        _ if fallback == Fallback::LocalFiles => Some("RevisionNotFound"),
        ErrorCode::PoolNotFound => Some("RepoNotFound"),
        _ => None,
    };
    let (mut parts, _) = response.into_parts();
    if parts.status.is_server_error() && fallback != Fallback::None {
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
