//! Decides which requests count in `mergemesh_writes_total`, since one write of a client takes several.

use axum::{
    extract::{MatchedPath, Request},
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    middleware::Next,
    response::Response,
};
use mergemesh_api::{
    ApiError, ErrorCode, PLAIN_UPLOAD_HINT, SYNCHRONIZE_FOR_READ, SYNCHRONIZE_FOR_REMOVAL,
    SYNCHRONIZE_HEADER,
};
use mergemesh_node::ENCODED_CONTENT_TYPE;

use crate::state::RequestState;

/// The reads that return only what a write must name.
const PLAN_ROUTES: [&str; 5] = [
    "/v1/pools/{pool}/duplicates",
    "/v1/pools/{pool}/head",
    "/v1/pools/{pool}/rollback",
    "/v1/pools/{pool}/fork",
    "/v1/pools/{pool}/teams/{team}/{action}",
];

/// How a request carries its payload. A client tries these forms in order.
#[derive(Clone, Copy)]
pub(crate) enum PayloadForm {
    HashOnly,
    EncodedWithoutSize,
    Encoded,
    Plain,
}

impl PayloadForm {
    pub fn from_request(request: &Request) -> Self {
        let (headers, query) = (request.headers(), request.uri().query().unwrap_or_default());
        if query.split('&').any(|parameter| parameter.starts_with("duplicate_of=")) {
            Self::HashOnly
        } else if headers.get(CONTENT_TYPE).is_none_or(|value| value != ENCODED_CONTENT_TYPE) {
            Self::Plain
        } else if headers.contains_key(CONTENT_LENGTH) {
            Self::Encoded
        } else {
            Self::EncodedWithoutSize
        }
    }

    /// Returns whether `error` only asks for the next form, whose request has the write's outcome.
    pub fn requires_next_form(self, error: &ApiError) -> bool {
        match self {
            Self::HashOnly => error.code == ErrorCode::NotFound,
            Self::EncodedWithoutSize => error.code == ErrorCode::DiskFull,
            Self::Encoded => error.message.ends_with(PLAIN_UPLOAD_HINT),
            Self::Plain => false,
        }
    }
}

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

#[cfg(test)]
mod tests {
    use axum::body::Body;

    use super::*;

    #[test]
    fn counts_a_full_disk_only_for_the_last_form_of_a_push() {
        let is_counted = |headers: &[(axum::http::HeaderName, &str)], message: &str| {
            let builder = headers
                .iter()
                .fold(Request::builder(), |builder, (name, value)| builder.header(name, *value));
            let form = PayloadForm::from_request(&builder.body(Body::empty()).unwrap());
            !form.requires_next_form(&ApiError::new(ErrorCode::DiskFull, message))
        };
        let headers = [(CONTENT_TYPE, ENCODED_CONTENT_TYPE), (CONTENT_LENGTH, "100")];
        assert!(!is_counted(&headers[..1], "full"));
        assert!(!is_counted(&headers, PLAIN_UPLOAD_HINT));
        assert!(is_counted(&headers, "full"));
        assert!(is_counted(&[], "full"));
    }
}
