//! Redirects that also work behind a proxy which serves the node under a path prefix.

use axum::{
    http::{HeaderMap, header::USER_AGENT, request::Parts},
    response::Redirect,
};
use mergemesh_api::{ApiError, ErrorCode, quote_text};

use crate::{
    error::HttpError, extract::PathParameters, range::describe_unversioned_range,
    state::parse_release,
};

/// Marks the target of a name's redirect. Without it, a node of 3e43869e lets the client use its cache.
pub(super) const REDIRECT_QUERY: &str = "redirected=true";
/// The first release of huggingface_hub that is known to resolve a `Location` as RFC 3986 defines.
/// 0.x and 1.0 drop its query, and take its path for an absolute one.
const MIN_CONFORMING_RELEASE: (u32, u32) = (2, 9);

/// Returns the major and minor version of the huggingface_hub that has sent `headers`.
fn parse_client_release(headers: &HeaderMap) -> Option<(u32, u32)> {
    parse_release(headers.get(USER_AGENT)?.to_str().ok()?, "hf_hub/")
}

/// Returns whether the client is known to resolve a `Location` as RFC 3986 defines.
fn is_conforming_client(headers: &HeaderMap) -> bool {
    // Implementations of the Fetch standard, which @huggingface/hub uses, send this header.
    headers.contains_key("sec-fetch-mode")
        || parse_client_release(headers).is_some_and(|release| release >= MIN_CONFORMING_RELEASE)
}

/// Returns `X-Forwarded-Prefix` without a trailing slash. It is empty without that header.
pub(super) fn parse_path_prefix(headers: &HeaderMap) -> Result<String, ApiError> {
    let Some(value) = headers.get("x-forwarded-prefix") else { return Ok(String::new()) };
    let text = String::from_utf8_lossy(value.as_bytes());
    let prefix = text.trim_end_matches('/');
    // The prefix must add no host to a `Location`, and no attribute to a cookie.
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~%:@+=".contains(&byte);
    let is_segment = |segment: &str| !segment.is_empty() && segment.bytes().all(is_allowed);
    let mut segments = prefix.split('/');
    if segments.next() == Some("") && segments.all(is_segment) {
        return Ok(prefix.to_owned());
    }
    let message =
        format!("X-Forwarded-Prefix must be a path such as /mesh, got {}", quote_text(&text));
    Err(ApiError::new(ErrorCode::InvalidParameter, message))
}

/// Redirects `request` to `target`, a path of this node without its leading slash.
pub(super) fn create_redirect(request: &Parts, path_prefix: &str, target: &str) -> Redirect {
    // A relative reference is right under any prefix, even if the proxy does not name it.
    let root = match is_conforming_client(&request.headers) {
        true => "../".repeat(request.uri.path().matches('/').count() - 1),
        false => format!("{path_prefix}/"),
    };
    Redirect::temporary(&format!("{root}{target}"))
}

/// Hub protocol: the error for a range that was requested by a name
///
/// It has its own URL, since some clients report only an error's status and URL.
#[utoipa::path(
    get, path = "/api/ranges-need-revision/{commit}", params(("commit" = String, Path)),
    responses((status = 412, description = "The download must start again with this commit")),
)]
pub async fn refuse_hub_range(PathParameters(commit): PathParameters<String>) -> HttpError {
    describe_unversioned_range(&format!("the commit {} as revision", quote_text(&commit))).into()
}
