//! Downloads of models.

use std::{path::Path, sync::Mutex};

use mergemesh_api::{
    ErrorCode, MODEL_HASH_HEADER, Manifest, PoolAddress, RETRACTED_COUNT_HEADER, SET_DIGEST_HEADER,
    VersionParameters, VersionSelector,
};
use mergemesh_types::{BlobRef, Hash};
use reqwest::{Method, StatusCode, header::IF_NONE_MATCH};
use serde::Serialize;

use crate::{
    Client, ClientError, StagedFile,
    endpoint::Endpoint,
    output::hash_file,
    transfer::{Transfer, persist_download},
};

/// How often a node may publish a newer version between a manifest's response and the request for
/// its model.
const MAX_VERSION_RACE_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct DownloadedModel {
    pub set_digest: Hash,
    /// The verified hash of the bytes that were written.
    pub model_hash: Hash,
    pub size: u64,
    /// How many of the version's contributions have since been retracted.
    pub retracted_count: u64,
    /// Whether the output file already had these bytes, so that none were transferred.
    pub unchanged: bool,
}

/// Selects the model to download.
#[derive(Clone, Copy)]
pub struct ModelRequest<'a> {
    pub pool: &'a PoolAddress,
    pub parameters: &'a VersionParameters,
    /// Whether to also fetch the manifest of that same version.
    pub needs_manifest: bool,
}

/// A verified model that has not replaced the output file yet.
pub struct StagedModel {
    pub model: DownloadedModel,
    pub manifest: Option<Manifest>,
    /// `None` if the output file already has the model.
    pub file: Option<StagedFile>,
}

impl Client {
    /// Downloads a model. `output_path` is replaced only by a complete, verified file.
    pub async fn download_model(
        &self,
        pool: &PoolAddress,
        parameters: &VersionParameters,
        output_path: &Path,
    ) -> Result<DownloadedModel, ClientError> {
        let request = ModelRequest { pool, parameters, needs_manifest: false };
        let StagedModel { model, file, .. } = self.stage_model(request, output_path).await?;
        persist_download(file, output_path).map(|()| model)
    }

    /// Downloads and verifies a model beside `output_path`, and leaves that file as it is.
    pub async fn stage_model(
        &self,
        request: ModelRequest<'_>,
        output_path: &Path,
    ) -> Result<StagedModel, ClientError> {
        let download = &ModelDownload::new(request, output_path).await;
        self.run_download(output_path, |endpoint| download.run_attempt(endpoint)).await
    }
}

struct ModelDownload<'a> {
    pool: String,
    parameters: &'a VersionParameters,
    output_path: &'a Path,
    /// The content of the output file before the download.
    existing_file: Option<BlobRef>,
    needs_manifest: bool,
    /// The version of the last transfer that was cut off. The next attempt continues it, since
    /// `latest` may change more often than one download takes.
    interrupted_version: Mutex<Option<(Hash, Option<Manifest>)>>,
}

fn is_version_unavailable(error: &ClientError) -> bool {
    matches!(error.get_code(), Some(ErrorCode::VersionNotFound | ErrorCode::VersionGone))
}

impl<'a> ModelDownload<'a> {
    async fn new(request: ModelRequest<'a>, output_path: &'a Path) -> Self {
        let ModelRequest { pool, parameters, needs_manifest } = request;
        let (pool, interrupted_version) = (pool.to_string(), Mutex::default());
        let existing_file = hash_file(output_path).await;
        Self { pool, parameters, output_path, existing_file, needs_manifest, interrupted_version }
    }

    async fn run_attempt(&self, endpoint: &Endpoint) -> Result<StagedModel, ClientError> {
        let (transfer, manifest) = self.start_version(endpoint).await?;
        let get_hash_header = |name: &str| {
            let value = transfer.response.headers().get(name);
            let hash = value.and_then(|value| value.to_str().ok()?.parse().ok());
            hash.ok_or_else(|| endpoint.create_transport_error(format!("no valid {name} header")))
        };
        let set_digest = get_hash_header(SET_DIGEST_HEADER)?;
        let model_hash = match &manifest {
            Some(manifest) => manifest.model_hash,
            None => get_hash_header(MODEL_HASH_HEADER)?,
        };
        let retracted_count = transfer
            .response
            .headers()
            .get(RETRACTED_COUNT_HEADER)
            .and_then(|value| value.to_str().ok()?.parse().ok())
            .unwrap_or(0);
        let unchanged = transfer.response.status() == StatusCode::NOT_MODIFIED;
        let result = match self.existing_file.filter(|_| unchanged) {
            Some(file) if file.hash == model_hash => Ok((file.size, None)),
            Some(file) => {
                let (url, expected, actual) = (endpoint.url.to_string(), model_hash, file.hash);
                Err(ClientError::HashMismatch { url, expected, actual })
            }
            None => (transfer.save_body(endpoint, model_hash).await)
                .map(|file| (file.get_size(), Some(file))),
        };
        match result {
            Ok((size, file)) => {
                let model =
                    DownloadedModel { set_digest, model_hash, size, retracted_count, unchanged };
                Ok(StagedModel { model, manifest, file })
            }
            Err(error) => {
                *self.interrupted_version.lock().unwrap() = Some((set_digest, manifest));
                Err(error)
            }
        }
    }

    async fn start_version(
        &self,
        endpoint: &Endpoint,
    ) -> Result<(Transfer, Option<Manifest>), ClientError> {
        let interrupted_version = self.interrupted_version.lock().unwrap().clone();
        if let Some((set_digest, manifest)) = interrupted_version {
            match self.start_transfer(endpoint, &[("version", set_digest)]).await {
                Err(error) if is_version_unavailable(&error) => {}
                result => return Ok((result?, manifest)),
            }
        }
        if !self.needs_manifest {
            return Ok((self.start_transfer(endpoint, self.parameters).await?, None));
        }
        for _ in 0..MAX_VERSION_RACE_COUNT {
            let request = endpoint.build_request(Method::GET, &["pools", &self.pool, "manifest"]);
            let response = endpoint.send_request(request.query(self.parameters)).await?;
            let manifest: Manifest = endpoint.read_json(response).await?;
            match self.start_transfer(endpoint, &[("version", manifest.set_digest)]).await {
                Err(error) if is_version_unavailable(&error) && self.is_for_moving_version() => {}
                result => return Ok((result?, Some(manifest))),
            }
        }
        Err(endpoint.create_transport_error(format!(
            "the served version changed {MAX_VERSION_RACE_COUNT} times between manifest and model"
        )))
    }

    fn is_for_moving_version(&self) -> bool {
        let selector = VersionSelector::parse(self.parameters.version.as_deref());
        !matches!(selector, Ok(VersionSelector::Digest(_)))
    }

    async fn start_transfer(
        &self,
        endpoint: &Endpoint,
        query: &(impl Serialize + ?Sized),
    ) -> Result<Transfer, ClientError> {
        let mut request = endpoint.build_request(Method::GET, &["pools", &self.pool, "model"]);
        if let Some(file) = self.existing_file {
            request = request.header(IF_NONE_MATCH, format!("\"{}\"", file.hash));
        }
        Transfer::start(endpoint, request.query(query), self.output_path).await
    }
}
