//! Verified, atomic and resumable downloads of one file.

use std::{
    path::{Path, PathBuf},
    pin::pin,
    str::FromStr,
    sync::atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;
use futures::TryStreamExt;
use mergemesh_api::{ErrorCode, FileEntry, PoolAddress, validate_file_name};
use mergemesh_types::Hash;
use reqwest::{
    Method, RequestBuilder, Response, StatusCode,
    header::{IF_RANGE, RANGE},
};
use tokio::{sync::mpsc, task::spawn_blocking};

use crate::{
    Client, ClientError, StagedFile, endpoint::Endpoint, failover::Operation, output::hash_file,
    partial::PartialFile,
};

/// Chunks between the socket and the thread that hashes and writes them.
const QUEUE_CAPACITY: usize = 16;

/// A response with the whole file, or with the rest of `partial_file`.
pub(crate) struct Transfer {
    pub response: Response,
    partial_file: Option<PartialFile>,
    output_path: PathBuf,
}

pub(crate) fn parse_header<T: FromStr>(response: &Response, name: &str) -> Option<T> {
    response.headers().get(name)?.to_str().ok()?.parse().ok()
}

/// Sends the body's pieces to `sender` until that is closed, and adds their sizes to `received_size`.
pub(crate) async fn forward_body(
    endpoint: &Endpoint,
    response: Response,
    sender: mpsc::Sender<Bytes>,
    received_size: &AtomicU64,
    mut report_piece: impl FnMut(u64),
) -> Result<(), ClientError> {
    let mut body = pin!(endpoint.stream_body(response));
    while let Some(piece) = body.try_next().await? {
        received_size.fetch_add(piece.len() as u64, Ordering::Relaxed);
        report_piece(piece.len() as u64);
        if sender.send(piece).await.is_err() {
            break;
        }
    }
    Ok(())
}

impl Transfer {
    /// Sends `request`, for only the missing bytes if the node has the partial file's content.
    pub async fn start(
        endpoint: &Endpoint,
        request: RequestBuilder,
        output_path: &Path,
    ) -> Result<Self, ClientError> {
        let output_path = output_path.to_owned();
        if let Some(file) = PartialFile::find(&output_path) {
            let range_request = (request.try_clone().expect("a GET has no body"))
                .header(RANGE, format!("bytes={}-", file.offset))
                .header(IF_RANGE, format!("\"{}\"", file.expected_hash));
            match endpoint.send_request(range_request).await {
                Ok(response) if response.status() == StatusCode::PARTIAL_CONTENT => {
                    return Ok(Self { response, partial_file: Some(file), output_path });
                }
                Ok(response) => {
                    file.remove();
                    return Ok(Self { response, partial_file: None, output_path });
                }
                Err(error) if error.get_code() == Some(ErrorCode::RangeNotSatisfiable) => {
                    file.remove()
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Self {
            response: endpoint.send_request(request).await?,
            partial_file: None,
            output_path,
        })
    }

    /// Saves the content beside the output file, and fails unless it has the `expected` hash.
    pub async fn save_body(
        self,
        endpoint: &Endpoint,
        expected: Hash,
        received_size: &AtomicU64,
    ) -> Result<StagedFile, ClientError> {
        let Self { response, partial_file, output_path } = self;
        let create_write_error = |error| ClientError::WriteFile(output_path.clone(), error);
        let mut file = partial_file
            .map_or_else(|| PartialFile::create(&output_path, expected), Ok)
            .map_err(create_write_error)?;
        let mut position = file.offset;
        let size = position + response.content_length().unwrap_or(0);

        let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
        let writer = spawn_blocking(move || (file.write_chunks(receiver), file));
        let report_piece = |piece_size| {
            position += piece_size;
            endpoint.report_progress(position, size);
        };
        let transfer_result =
            forward_body(endpoint, response, sender, received_size, report_piece).await;
        let (write_result, mut file) = writer.await.expect("the writer panicked");
        if let Err(error) = transfer_result {
            if file.offset == 0 {
                file.remove();
            }
            return Err(error);
        }

        let url = endpoint.url.to_string();
        let finish_file = move || {
            let create_write_error = |error| ClientError::WriteFile(output_path.clone(), error);
            let actual = write_result.and_then(|hash| hash.map_or_else(|| file.compute_hash(), Ok));
            let error = match actual {
                Ok(actual) if actual == expected => {
                    return file.finish().map_err(create_write_error);
                }
                Ok(actual) => ClientError::HashMismatch { url, expected, actual },
                Err(error) => create_write_error(error),
            };
            file.remove();
            Err(error)
        };
        spawn_blocking(finish_file).await.expect("the verification panicked")
    }
}

/// Replaces the file at `output_path` with `file`, if there is one.
pub(crate) fn persist_download(
    file: Option<StagedFile>,
    output_path: &Path,
) -> Result<(), ClientError> {
    let result = file.map_or(Ok(()), |file| file.persist(output_path));
    result.map_err(|error| ClientError::WriteFile(output_path.to_owned(), error))
}

impl Client {
    /// Downloads the resource at `segments`, unless the file at `path` already has its `hash`.
    pub(crate) async fn stage_file(
        &self,
        segments: &[&str],
        query: &(impl serde::Serialize + Sync + ?Sized),
        hash: Hash,
        path: &Path,
    ) -> Result<Option<StagedFile>, ClientError> {
        if hash_file(path).await.is_some_and(|file| file.hash == hash) {
            return Ok(None);
        }
        self.run_download(path, |endpoint| async move {
            let request = endpoint.build_request(Method::GET, segments).query(query);
            Transfer::start(endpoint, request, path)
                .await?
                .save_body(endpoint, hash, &AtomicU64::default())
                .await
                .map(Some)
        })
        .await
    }

    /// Downloads a config or tokenizer file, unless `directory` has it already.
    pub async fn stage_pool_file(
        &self,
        pool: &PoolAddress,
        FileEntry { name, hash, .. }: &FileEntry,
        directory: &Path,
    ) -> Result<Option<StagedFile>, ClientError> {
        // The name comes from the network, and becomes a path.
        validate_file_name(name)?;
        let pool = pool.to_string();
        let segments: Vec<_> =
            ["pools", &pool, "files"].into_iter().chain(name.split('/')).collect();
        self.stage_file(&segments, crate::requests::NO_QUERY, *hash, &directory.join(name)).await
    }

    /// Like `run_with_failover`, but the retry timeout restarts while the partial file grows.
    pub(crate) async fn run_download<'a, T, F>(
        &'a self,
        output_path: &Path,
        attempt: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let mut highest_offset = 0;
        loop {
            let result = self.run_with_failover(Operation::Read, &attempt).await;
            if !matches!(result, Err(ClientError::Transport { .. })) || self.retry_timeout.is_zero()
            {
                return result;
            }
            match PartialFile::find(output_path) {
                Some(file) if file.offset > highest_offset => highest_offset = file.offset,
                _ => return result,
            }
        }
    }
}
