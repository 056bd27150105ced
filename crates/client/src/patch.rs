//! Requests patches, and builds a model from them and the output file.

use std::{
    io::{self, Read},
    num::NonZero,
    path::Path,
    sync::{OnceLock, atomic::AtomicU64},
    thread,
};

use futures::StreamExt;
use mergemesh_api::{
    ACCEPTED_DELTA_HEADER, PATCH_COUNT_HEADER, PATCH_ENCODING, PATCH_NONCE_HEADER,
    PATCH_PROOF_HEADER, REFERENCE_DIGEST_HEADER, VersionParameters,
};
use mergemesh_codec::apply_model_patches;
use mergemesh_tensor::{ChunkSource, FileSource};
use mergemesh_types::Hash;
use reqwest::{Method, RequestBuilder, Response, header::IF_NONE_MATCH};
use rustix::fs::{Advice, fadvise};
use tokio::{sync::mpsc, task::spawn_blocking};
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::{
    ClientError, StagedFile,
    endpoint::Endpoint,
    is_transient,
    output::open_source,
    partial::{PartialFile, read_stamp},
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

/// Returns whether `reference` has `bytes` at `offset`. Most changed chunks differ in their first piece.
fn has_bytes(reference: &FileSource, offset: u64, bytes: &[u8]) -> io::Result<bool> {
    let mut buffer = [0; 16 << 10];
    for (index, piece) in bytes.chunks(buffer.len()).enumerate() {
        let (piece_offset, old) =
            (offset + (index * buffer.len()) as u64, &mut buffer[..piece.len()]);
        reference.read_unverified(piece_offset, old)?;
        if old != piece {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The model that a reader has.
#[derive(Clone, Copy)]
pub(crate) struct PatchReference {
    pub model_hash: Hash,
    /// Lets a node derive the model if it has no patch from it.
    pub set_digest: Option<Hash>,
    /// The answer to a node's nonce.
    pub proof: Option<Hash>,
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
    let Some(PatchReference { model_hash, set_digest, proof }) = reference else { return request };
    let headers = [(REFERENCE_DIGEST_HEADER, set_digest), (PATCH_PROOF_HEADER, proof)];
    let headers = headers.into_iter().filter_map(|(name, hash)| Some((name, hash?.to_string())));
    let request = request.header(IF_NONE_MATCH, format!("\"{model_hash}\""));
    headers.fold(request, |request, (name, value)| request.header(name, value))
}

impl PatchReference {
    /// If `response` asks for a proof, returns the reference that has the result of `prove` for its nonce.
    pub async fn answer_challenge(
        self,
        response: &Response,
        prove: impl FnOnce(Hash) -> io::Result<Hash> + Send + 'static,
    ) -> Option<Self> {
        let nonce = parse_header(response, PATCH_NONCE_HEADER).filter(|_| self.proof.is_none())?;
        let proof = spawn_blocking(move || prove(nonce)).await.expect("the proof panicked");
        // A wrong proof gets the whole model.
        Some(Self { proof: Some(proof.unwrap_or_default()), ..self })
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

/// Calls `read` with the response of `start`, which also returns whether that is a patch. After any
/// failure of a patch it sets `patch_error`, and repeats both. `start` must then request the whole model.
pub(crate) async fn run_with_patch_fallback<R, T, S, F>(
    patch_error: &OnceLock<String>,
    start: impl Fn() -> S,
    read: impl Fn(R) -> F,
) -> Result<T, ClientError>
where
    S: Future<Output = Result<(bool, R), ClientError>>,
    F: Future<Output = Result<T, ClientError>>,
{
    let mut patch_failure = None;
    loop {
        let (is_patch, response) = match start().await {
            // A connection error alone would be taken for a wrong URL, and not be retried.
            Err(error @ ClientError::Connect { .. }) => return Err(patch_failure.unwrap_or(error)),
            result => result?,
        };
        match read(response).await {
            Err(error) if is_patch && patch_error.set(error.to_string()).is_ok() => {
                patch_failure = Some(error).filter(is_transient);
            }
            result => return result,
        }
    }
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
        let clone = file.clone_content(&reference.file);
        let result = file.write_in_parallel(size, |write_chunk| {
            let thread_count = thread_count.min(MAX_THREAD_COUNT);
            apply_model_patches(input, chain_length, &reference, thread_count, |offset, bytes| {
                progress_endpoint.report_progress(offset, size);
                let is_shared = clone.is_some() && has_bytes(&reference, offset, bytes)?;
                evict_patched_range(&reference, offset);
                if is_shared { Ok(()) } else { write_chunk(offset, bytes) }
            })
        });
        // The shared blocks are verified only if the old file has had them since the reflink.
        let result = match clone.is_some_and(|stamp| read_stamp(&reference.file) != Some(stamp)) {
            true => Err(io::Error::other("the output was modified during its update")),
            false => result,
        };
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
