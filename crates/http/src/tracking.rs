//! Ties the responses with a version's weights to their token's download of that version.

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    body::Body,
    http::{HeaderMap, Method, StatusCode, request::Parts},
    response::Response,
};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use headers::{ContentLength, ContentRange, HeaderMapExt};
use mergemesh_node::Download;
use mergemesh_types::Hash;

use crate::authentication::parse_token;

/// Returns a hash that identifies the token of an authenticated request.
pub(crate) fn hash_token(headers: &HeaderMap) -> Hash {
    Hash::hash_bytes(parse_token(headers).unwrap_or_default().as_bytes())
}

pub(crate) fn has_file_content(request: &Parts, response: &Response) -> bool {
    request.method == Method::GET
        && response.status().is_success()
        && response.status() != StatusCode::NO_CONTENT
}

/// Makes `response`, which has bytes of `file_name`, a part of `download`. That is complete once
/// all `file_names` have been sent. The body ends with an error when the download expires.
pub(crate) fn track_response(
    response: Response,
    download: Arc<Download>,
    file_name: &str,
    file_names: BTreeSet<String>,
) -> Response {
    let has_end_of_file = response.headers().typed_get::<ContentRange>().is_none_or(|range| {
        range.bytes_range().map(|(_, last_offset)| last_offset + 1) == range.bytes_len()
    });
    // hyper does not poll a body after its declared size. Only patches have none.
    let mut remaining_size = response.headers().typed_get().map(|ContentLength(size)| size);
    let expiry = download.wait_for_expiry().boxed();
    let guard = Arc::new(download.start_response(file_name, file_names));
    let end_guard = guard.clone();
    response.map(|body| {
        let chunks = body.into_data_stream().inspect_ok(move |chunk| {
            remaining_size = remaining_size.map(|size| size.saturating_sub(chunk.len() as u64));
            if remaining_size == Some(0) && has_end_of_file {
                guard.record_end_of_file();
            }
        });
        let mut chunks = chunks.take_until(expiry);
        Body::from_stream(stream::poll_fn(move |context| {
            chunks.poll_next_unpin(context).map(|chunk| {
                if chunks.take_result().is_some() {
                    return Some(Err(axum::Error::new("the version has a retracted contribution")));
                } else if chunk.is_none() && has_end_of_file {
                    end_guard.record_end_of_file();
                }
                chunk
            })
        }))
    })
}
