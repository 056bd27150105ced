//! Compares a request's body with the hash that its client states.

use axum::{BoxError, body::Body, extract::Request, middleware::Next, response::Response};
use futures::{StreamExt, stream};
use mergemesh_api::{ApiError, BODY_HASH_HEADER, ErrorCode};
use mergemesh_types::Hash;

use crate::error::HttpResult;

/// Returns a body that fails instead of ending, unless it has `expected_hash`.
fn create_verified_body(body: Body, expected_hash: Hash) -> Body {
    let state = (body.into_data_stream(), blake3::Hasher::new());
    Body::from_stream(stream::try_unfold(state, move |(mut chunks, mut hasher)| async move {
        if let Some(chunk) = chunks.next().await.transpose()? {
            hasher.update(&chunk);
            return Ok(Some((chunk, (chunks, hasher))));
        }
        let hash = Hash::from(hasher.finalize());
        if hash == expected_hash {
            return Ok(None);
        }
        let message = format!(
            "the body was damaged in transit: its hash is {hash}, but {BODY_HASH_HEADER} is {expected_hash}; nothing was changed"
        );
        Err(BoxError::from(ApiError::new(ErrorCode::Refused, message)))
    }))
}

pub(crate) async fn verify_body_hash(mut request: Request, next: Next) -> HttpResult<Response> {
    if let Some(value) = request.headers().get(BODY_HASH_HEADER) {
        let hash = value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
            let message = format!("{BODY_HASH_HEADER} must be 64 hex digits");
            ApiError::new(ErrorCode::InvalidParameter, message)
        })?;
        request = request.map(|body| create_verified_body(body, hash));
    }
    Ok(next.run(request).await)
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;

    use super::*;
    use crate::{limits::Limits, upload::stream_upload};

    #[tokio::test]
    async fn a_body_with_another_hash_is_refused() {
        let read_verified = async |text: &'static str| {
            let body = create_verified_body(Body::from(text), Hash::hash_bytes(b"base"));
            let pieces = stream_upload(body, Limits::default()).map_ok(Vec::from);
            pieces.try_concat().await.map_err(|error| error.code)
        };
        assert_eq!(read_verified("base").await, Ok(b"base".to_vec()));
        assert_eq!(read_verified("case").await, Err(ErrorCode::Refused));
    }
}
