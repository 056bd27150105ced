//! Verified, atomic downloads.

use std::{
    fs::Permissions,
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
    pin::pin,
};

use bytes::Bytes;
use futures::TryStreamExt;
use mergemesh_api::{
    ErrorCode, MODEL_HASH_HEADER, Manifest, PoolAddress, SET_DIGEST_HEADER, VersionParameters,
};
use mergemesh_types::Hash;
use reqwest::{Method, Response};
use serde::Serialize;
use tempfile::NamedTempFile;
use tokio::sync::mpsc;

use crate::{Client, ClientError, endpoint::Endpoint, failover::Operation};

/// Chunks between the socket and the thread that hashes and writes them.
const QUEUE_CAPACITY: usize = 16;

/// How often a node may publish a newer version between a manifest's response and the request for
/// its model.
const MAX_VERSION_RACE_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct DownloadedModel {
    pub set_digest: Hash,
    /// The verified hash of the bytes that were written.
    pub model_hash: Hash,
    pub size: u64,
}

/// Creates a file that can be renamed to `output_path`, with the permissions of an ordinary file.
pub fn create_temporary_file(output_path: &Path) -> io::Result<NamedTempFile> {
    let output_path = std::path::absolute(output_path)?;
    let directory = output_path.parent().unwrap_or(&output_path);
    std::fs::create_dir_all(directory)?;
    let permissions = Permissions::from_mode(0o666);
    tempfile::Builder::new().prefix(".mergemesh-").permissions(permissions).tempfile_in(directory)
}

impl Client {
    /// Downloads the served model. `output_path` is replaced only by a complete, verified file.
    pub async fn download_model(
        &self,
        pool: &PoolAddress,
        output_path: &Path,
    ) -> Result<DownloadedModel, ClientError> {
        let pool = &pool.to_string();
        self.run_with_failover(Operation::Read, |endpoint| async move {
            save_model(endpoint, request_model(endpoint, pool, None).await?, output_path).await
        })
        .await
    }

    /// Like `download_model`, and also returns the manifest of that same version.
    pub async fn download_model_with_manifest(
        &self,
        pool: &PoolAddress,
        output_path: &Path,
    ) -> Result<(DownloadedModel, Manifest), ClientError> {
        let pool = &pool.to_string();
        self.run_with_failover(Operation::Read, |endpoint| async move {
            let (response, manifest) = request_model_with_manifest(endpoint, pool).await?;
            Ok((save_model(endpoint, response, output_path).await?, manifest))
        })
        .await
    }
}

async fn request_model(
    endpoint: &Endpoint,
    pool: &str,
    set_digest: Option<Hash>,
) -> Result<Response, ClientError> {
    let parameters = VersionParameters { version: set_digest.map(|digest| digest.to_string()) };
    let request = endpoint.build_request(Method::GET, &["pools", pool, "model"]);
    endpoint.send_request(request.query(&parameters)).await
}

async fn request_model_with_manifest(
    endpoint: &Endpoint,
    pool: &str,
) -> Result<(Response, Manifest), ClientError> {
    for _ in 0..MAX_VERSION_RACE_COUNT {
        let request = endpoint.build_request(Method::GET, &["pools", pool, "manifest"]);
        let manifest: Manifest = endpoint.read_json(endpoint.send_request(request).await?).await?;
        match request_model(endpoint, pool, Some(manifest.set_digest)).await {
            Ok(response) => return Ok((response, manifest)),
            Err(error) => match error.get_code() {
                Some(ErrorCode::VersionNotFound | ErrorCode::VersionGone) => {}
                _ => return Err(error),
            },
        }
    }
    Err(endpoint.create_transport_error(format!(
        "the served version changed {MAX_VERSION_RACE_COUNT} times between manifest and model"
    )))
}

async fn save_model(
    endpoint: &Endpoint,
    response: Response,
    output_path: &Path,
) -> Result<DownloadedModel, ClientError> {
    let get_hash_header = |name: &str| {
        let hash = response.headers().get(name).and_then(|value| value.to_str().ok()?.parse().ok());
        hash.ok_or_else(|| endpoint.create_transport_error(format!("no valid {name} header")))
    };
    let set_digest = get_hash_header(SET_DIGEST_HEADER)?;
    let model_hash = get_hash_header(MODEL_HASH_HEADER)?;
    let size = save_body(endpoint, response, model_hash, output_path).await?;
    Ok(DownloadedModel { set_digest, model_hash, size })
}

/// Replaces `output_path` with the body if that has the `expected` hash, and returns its size.
pub(crate) async fn save_body(
    endpoint: &Endpoint,
    response: Response,
    expected: Hash,
    output_path: &Path,
) -> Result<u64, ClientError> {
    let create_write_error = |error| ClientError::WriteFile(output_path.into(), error);

    let file = create_temporary_file(output_path).map_err(create_write_error)?;
    let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
    let writer = tokio::task::spawn_blocking(move || write_chunks(file, receiver));
    let transfer_result = async move {
        let mut body = pin!(endpoint.stream_body(response));
        while let Some(chunk) = body.try_next().await? {
            if sender.send(chunk).await.is_err() {
                break;
            }
        }
        Ok::<_, ClientError>(())
    }
    .await;
    let (file, hasher) = writer.await.expect("the writer panicked").map_err(create_write_error)?;
    transfer_result?;

    let actual = hasher.finalize().into();
    if actual != expected {
        return Err(ClientError::HashMismatch { url: endpoint.url.to_string(), expected, actual });
    }
    file.persist(output_path).map_err(|error| create_write_error(error.error))?;
    Ok(hasher.count())
}

fn write_chunks(
    mut file: NamedTempFile,
    mut receiver: mpsc::Receiver<Bytes>,
) -> io::Result<(NamedTempFile, blake3::Hasher)> {
    let mut hasher = blake3::Hasher::new();
    while let Some(chunk) = receiver.blocking_recv() {
        hasher.update(&chunk);
        file.write_all(&chunk)?;
    }
    // Otherwise a power loss after the rename could leave a partial file under the final name.
    file.as_file().sync_data()?;
    Ok((file, hasher))
}
