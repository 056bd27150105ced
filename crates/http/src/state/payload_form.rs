//! The forms in which a client sends one push.

use axum::{
    extract::Request,
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
};
use mergemesh_api::{ApiError, ErrorCode, PLAIN_UPLOAD_HINT};
use mergemesh_node::ENCODED_CONTENT_TYPE;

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
