//! Requests patches, and builds a model from them and the output file.

use std::{
    io::{self, Read},
    num::NonZero,
    path::Path,
    sync::atomic::AtomicU64,
    thread,
};

use futures::StreamExt;
use mergemesh_api::{
    ACCEPTED_DELTA_HEADER, PATCH_COUNT_HEADER, PATCH_ENCODING, REFERENCE_DIGEST_HEADER,
    VersionParameters,
};
use mergemesh_codec::apply_model_patches;
use mergemesh_tensor::FileSource;
use mergemesh_types::Hash;
use reqwest::{Method, RequestBuilder, Response, header::IF_NONE_MATCH};
use rustix::fs::{Advice, fadvise};
use tokio::{sync::mpsc, task::spawn_blocking};
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::{
    ClientError, StagedFile,
    endpoint::Endpoint,
    output::open_source,
    partial::PartialFile,
    transfer::{forward_body, parse_header},
};

/// More threads would only wait for the file's lock, which serializes their writes.
const MAX_THREAD_COUNT: usize = 4;
/// Pieces of the body between the socket and the threads that apply them.
const QUEUE_CAPACITY: usize = 64;
/// The old file leaves the page cache in ranges of this size, which hold whole folios and chunks.
const EVICTION_SIZE: u64 = 8 << 20;

/// Frees the cached range of the old file that all threads have passed when one reaches `offset`.
/// The new file then reuses those pages, so an update needs memory for one model instead of two. On
/// a virtual machine, the first use of other pages takes several times as long as the write itself.
fn evict_patched_range(reference: &FileSource, offset: u64) {
    if offset.is_multiple_of(EVICTION_SIZE)
        && let Some(start) = offset.checked_sub(2 * EVICTION_SIZE)
    {
        // The advice affects only speed, and skips the pages that a process has mapped.
        let _ = fadvise(&reference.file, start, NonZero::new(EVICTION_SIZE), Advice::DontNeed);
    }
}

/// The model that a reader has.
#[derive(Clone, Copy)]
pub(crate) struct PatchReference {
    pub model_hash: Hash,
    /// Lets a node derive the model if it has no patch from it.
    pub set_digest: Option<Hash>,
}

pub(crate) fn build_model_request(
    endpoint: &Endpoint,
    pool: &str,
    query: &VersionParameters,
    reference: Option<PatchReference>,
) -> RequestBuilder {
    let request = endpoint.build_request(Method::GET, &["pools", pool, "model"]).query(query);
    // Even without a reference, this makes the node keep one for the next pull.
    let request = request.header(ACCEPTED_DELTA_HEADER, PATCH_ENCODING);
    let Some(PatchReference { model_hash, set_digest }) = reference else { return request };
    let request = request.header(IF_NONE_MATCH, format!("\"{model_hash}\""));
    match set_digest {
        Some(set_digest) => request.header(REFERENCE_DIGEST_HEADER, set_digest.to_string()),
        None => request,
    }
}

/// Runs `read` on a blocking thread while the body of `response` arrives.
pub(crate) async fn read_body<T: Send + 'static>(
    endpoint: &Endpoint,
    response: Response,
    received_size: &AtomicU64,
    read: impl FnOnce(&mut (dyn Read + Send)) -> Result<T, ClientError> + Send + 'static,
) -> Result<T, ClientError> {
    let (sender, mut receiver) = mpsc::channel(QUEUE_CAPACITY);
    let body = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
    let mut input = SyncIoBridge::new(StreamReader::new(body.map(io::Result::Ok)));
    let reader = spawn_blocking(move || read(&mut input));
    let transfer_result = forward_body(endpoint, response, sender, received_size, |_| {}).await;
    // A failed transfer explains why the body is truncated.
    let result = reader.await.expect("the reader panicked");
    result.map_err(|error| transfer_result.err().unwrap_or(error))
}

/// Saves the patched model beside `output_path`, and fails unless it has the `expected` hash.
pub(crate) async fn stage_patched_model(
    endpoint: &Endpoint,
    response: Response,
    output_path: &Path,
    expected: Hash,
    received_size: &AtomicU64,
) -> Result<StagedFile, ClientError> {
    let chain_length = parse_header(&response, PATCH_COUNT_HEADER).unwrap_or(0);
    let reference = open_source(output_path)
        .map_err(|error| ClientError::ReadFile(output_path.to_owned(), error))?;
    // The threads write out of order, so the file gets a name that no download resumes.
    let mut file = PartialFile::create(output_path, Hash::default())
        .map_err(|error| ClientError::WriteFile(output_path.to_owned(), error))?;
    let (progress_endpoint, url) = (endpoint.clone(), endpoint.url.to_string());
    read_body(endpoint, response, received_size, move |input| {
        let thread_count = thread::available_parallelism().map_or(1, NonZero::get);
        let size = reference.size;
        let result = file.write_in_parallel(size, |write_chunk| {
            let thread_count = thread_count.min(MAX_THREAD_COUNT);
            apply_model_patches(input, chain_length, &reference, thread_count, |offset, bytes| {
                progress_endpoint.report_progress(offset, size);
                evict_patched_range(&reference, offset);
                write_chunk(offset, bytes)
            })
        });
        progress_endpoint.report_progress(size, size);
        let error = match result {
            Ok(actual) if actual == expected => {
                return file.finish().map_err(|cause| ClientError::Patch { url, cause });
            }
            Ok(actual) => ClientError::HashMismatch { url, expected, actual },
            Err(cause) => ClientError::Patch { url, cause },
        };
        file.remove();
        Err(error)
    })
    .await
}
