//! Responses that can be large. Each holds a permit until it has been sent.

use std::{io, ops::Range};

use axum::{
    body::Body,
    http::{
        Method, StatusCode,
        header::{ACCEPT_RANGES, CACHE_CONTROL, CONTENT_TYPE},
        request::Parts,
    },
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use headers::{ContentLength, ContentRange, HeaderMapExt};
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_node::{BlobPart, ModuleFile, Node, OpenBlob};
use mergemesh_quota::Permit;
use mergemesh_types::{BlobRef, Hash};
use serde::Serialize;

use crate::{
    error::{HttpError, HttpResult},
    range::{Selection, create_etag, select_range},
    sendfile::ConnectionSegments,
    state::RequestState,
};

/// Answers a GET or HEAD `request` for `file`.
pub(crate) fn create_blob_response(
    state: &RequestState,
    request: &Parts,
    file: OpenBlob,
) -> HttpResult<Response> {
    let blob = file.get_blob();
    create_part_response(state, request, file, 0, blob)
}

/// Answers a GET or HEAD `request` for the bytes of `blob`, which start at `offset` in `file`.
pub(crate) fn create_part_response(
    state: &RequestState,
    request: &Parts,
    file: OpenBlob,
    offset: u64,
    blob: BlobRef,
) -> HttpResult<Response> {
    create_range_response(state, request, blob, |range| {
        state.node.read_blob(file, offset + range.start..offset + range.end)
    })
}

/// Returns a hash that identifies the bytes of `module` in the model with `model_hash`.
pub(crate) fn derive_module_tag(module: &ModuleFile, model_hash: Hash) -> Hash {
    Hash::hash_parts(&[&model_hash.0, module.name.as_bytes()])
}

/// Answers a GET or HEAD `request` for the file `module` of `model`.
pub(crate) fn create_module_response(
    state: &RequestState,
    request: &Parts,
    model: OpenBlob,
    module: &ModuleFile,
) -> HttpResult<Response> {
    let blob =
        BlobRef { hash: derive_module_tag(module, model.get_blob().hash), size: module.size };
    create_range_response(state, request, blob, |range| {
        read_module(&state.node, model, module, range)
    })
}

/// Streams `range` of the file `module` of `model`.
pub(crate) fn read_module(
    node: &Node,
    model: OpenBlob,
    module: &ModuleFile,
    range: Range<u64>,
) -> impl Stream<Item = io::Result<BlobPart>> + Send + use<> {
    let (header, ranges) = module.locate_range(range, model.get_blob().size);
    let (header, node) =
        (BlobPart { bytes: Bytes::copy_from_slice(header), segment: None }, node.clone());
    let data = stream::iter(ranges).flat_map(move |range| node.read_blob(model.clone(), range));
    stream::iter([Ok(header)]).chain(data)
}

fn create_range_response<S: Stream<Item = io::Result<BlobPart>> + Send + 'static>(
    state: &RequestState,
    request: &Parts,
    blob: BlobRef,
    read_range: impl FnOnce(Range<u64>) -> S,
) -> HttpResult<Response> {
    let create_body_response = |status: StatusCode, range: Range<u64>| {
        let content_length = ContentLength(range.end - range.start);
        let body = if request.method == Method::HEAD {
            Body::empty()
        } else {
            let permit = state.acquire_permit(&state.download_limit)?;
            let segments: ConnectionSegments =
                request.extensions.get().cloned().unwrap_or_default();
            let parts = read_range(range).map_ok(move |part| segments.announce_part(part));
            // An error aborts the connection, so the client sees a truncated body.
            Body::from_stream(parts.inspect_err(move |error| {
                let _permit = &permit;
                // The eviction of a model is no fault of the node.
                if error.kind() == io::ErrorKind::StaleNetworkFileHandle {
                    tracing::warn!(hash = %blob.hash, %error, "download aborted");
                } else {
                    tracing::error!(hash = %blob.hash, %error, "download aborted");
                }
            }))
        };
        let headers = [(CONTENT_TYPE, "application/octet-stream"), (ACCEPT_RANGES, "bytes")];
        let mut response = (status, headers, body).into_response();
        response.headers_mut().typed_insert(content_length);
        Ok::<_, ApiError>(response)
    };

    let etag = create_etag(blob.hash);
    let mut response = match select_range(&request.headers, &etag, blob.size) {
        Selection::PreconditionFailed => {
            let message = format!("the If-Match header does not name the ETag \"{}\"", blob.hash);
            HttpError::new(ErrorCode::PreconditionFailed, message).into_response()
        }
        Selection::NotModified => StatusCode::NOT_MODIFIED.into_response(),
        Selection::Complete => create_body_response(StatusCode::OK, 0..blob.size)?,
        Selection::Partial(range) => {
            let content_range = ContentRange::bytes(range.clone(), blob.size);
            let mut response = create_body_response(StatusCode::PARTIAL_CONTENT, range)?;
            response.headers_mut().typed_insert(content_range.expect("the range is not empty"));
            response
        }
        Selection::Unsatisfiable => {
            let message = format!("the Range header selects none of the {} bytes", blob.size);
            let mut response =
                HttpError::new(ErrorCode::RangeNotSatisfiable, message).into_response();
            response.headers_mut().typed_insert(ContentRange::unsatisfied_bytes(blob.size));
            response
        }
    };
    response.headers_mut().typed_insert(etag);
    // `latest` changes, so a cache must revalidate.
    Ok(([(CACHE_CONTROL, "private, no-cache")], response).into_response())
}

struct PermittedBuffer<P> {
    buffer: Bytes,
    _permit: P,
}

impl<P> AsRef<[u8]> for PermittedBuffer<P> {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

/// Returns `buffer` as bytes that hold `permit` for as long as they exist.
pub(crate) fn attach_permit(buffer: Bytes, permit: impl Send + 'static) -> Bytes {
    Bytes::from_owner(PermittedBuffer { buffer, _permit: permit })
}

/// Returns `value` as JSON, in a buffer that holds `permit` for as long as it exists.
pub(crate) fn create_json_response(value: &impl Serialize, permit: Permit) -> Response {
    let buffer = serde_json::to_vec(value).expect("API types serialize to JSON");
    let body = attach_permit(buffer.into_boxed_slice().into(), permit);
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}
