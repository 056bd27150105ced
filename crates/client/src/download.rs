//! Downloads of models.

use std::{
    collections::HashSet,
    path::Path,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use mergemesh_api::{
    ErrorCode, MODEL_HASH_HEADER, Manifest, PoolAddress, RETRACTED_COUNT_HEADER, SET_DIGEST_HEADER,
    VersionParameters, VersionSelector,
};
use mergemesh_codec::prove_possession;
use mergemesh_types::{BlobRef, Hash};
use parking_lot::Mutex;
use reqwest::StatusCode;
use serde::Serialize;

use crate::{
    Client, ClientError, Removals, StagedFile,
    endpoint::Endpoint,
    is_transient,
    output::{hash_file, open_source, read_set_digest},
    patch::{PatchReference, build_model_request, run_with_patch_fallback, stage_patched_model},
    transfer::{Transfer, parse_header, persist_download},
};

/// How often a node may publish a newer version between a manifest's response and the request for
/// its model.
const MAX_VERSION_RACE_COUNT: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct DownloadedModel {
    pub set_digest: Hash,
    /// The verified hash of the bytes that were written.
    pub model_hash: Hash,
    pub size: u64,
    /// How many of the version's contributions have since been retracted.
    pub retracted_count: u64,
    /// Whether the output file already had these bytes, so that none were transferred.
    pub unchanged: bool,
    /// Whether the model was built from the output file and patches.
    pub patched: bool,
    /// Why a patch failed, so that the whole model was downloaded instead.
    pub patch_error: Option<String>,
    /// The bytes of models and patches that were received, over all attempts.
    pub transferred_size: u64,
}

/// Selects the model to download.
#[derive(Clone, Copy)]
pub struct ModelRequest<'a> {
    pub pool: &'a PoolAddress,
    pub parameters: &'a VersionParameters,
    /// The contributions of the version that the download replaces. With `None`, no manifest is fetched.
    pub old_ids: Option<&'a HashSet<Hash>>,
    /// What the caller last wrote to the output file, which saves hashing it. If the file has been
    /// edited, the patch fails and the model is downloaded.
    pub known_file: Option<BlobRef>,
}

/// What one node has said about a version before its download.
#[derive(Clone)]
pub struct SelectedVersion {
    pub manifest: Manifest,
    /// Of the request's `old_ids` that the version lacks.
    pub removals: Removals,
}

/// A verified model that has not replaced the output file yet.
pub struct StagedModel {
    pub model: DownloadedModel,
    pub version: Option<SelectedVersion>,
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
        let request = ModelRequest { pool, parameters, old_ids: None, known_file: None };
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
    old_ids: Option<&'a HashSet<Hash>>,
    /// The version of the last transfer that was cut off. The next attempt continues it, since
    /// `latest` may change more often than one download takes.
    interrupted_version: Mutex<Option<(Hash, Option<SelectedVersion>)>>,
    /// Once this is set, no attempt asks for a patch.
    patch_error: OnceLock<String>,
    received_size: AtomicU64,
}

fn is_version_unavailable(error: &ClientError) -> bool {
    matches!(error.get_code(), Some(ErrorCode::VersionNotFound | ErrorCode::VersionGone))
}

impl<'a> ModelDownload<'a> {
    async fn new(request: ModelRequest<'a>, output_path: &'a Path) -> Self {
        let ModelRequest { pool, parameters, old_ids, known_file } = request;
        Self {
            pool: pool.to_string(),
            parameters,
            output_path,
            existing_file: if known_file.is_some() {
                known_file
            } else {
                hash_file(output_path).await
            },
            old_ids,
            interrupted_version: Mutex::default(),
            patch_error: OnceLock::new(),
            received_size: AtomicU64::default(),
        }
    }

    /// Returns the output file's content, unless a patch from it has failed.
    fn get_reference(&self) -> Option<BlobRef> {
        self.existing_file.filter(|_| self.patch_error.get().is_none())
    }

    async fn run_attempt(&self, endpoint: &Endpoint) -> Result<StagedModel, ClientError> {
        let start = || async move {
            let (transfer, version) = self.start_version(endpoint).await?;
            Ok::<_, ClientError>((
                transfer.response.status() == StatusCode::IM_USED,
                (transfer, version),
            ))
        };
        let read = |(transfer, version)| self.save_response(endpoint, transfer, version);
        run_with_patch_fallback(&self.patch_error, start, read).await
    }

    async fn save_response(
        &self,
        endpoint: &Endpoint,
        transfer: Transfer,
        version: Option<SelectedVersion>,
    ) -> Result<StagedModel, ClientError> {
        let get_hash_header = |name: &str| {
            parse_header(&transfer.response, name)
                .ok_or_else(|| endpoint.create_transport_error(format!("no valid {name} header")))
        };
        let set_digest = get_hash_header(SET_DIGEST_HEADER)?;
        let model_hash = match &version {
            Some(version) => version.manifest.model_hash,
            None => get_hash_header(MODEL_HASH_HEADER)?,
        };
        let retracted_count = parse_header(&transfer.response, RETRACTED_COUNT_HEADER).unwrap_or(0);
        let (status, received_size) = (transfer.response.status(), &self.received_size);
        let file = match (status, self.get_reference()) {
            (StatusCode::NOT_MODIFIED, Some(file)) if file.hash == model_hash => None,
            (StatusCode::NOT_MODIFIED, Some(file)) => {
                let (url, expected, actual) = (endpoint.url.to_string(), model_hash, file.hash);
                return Err(ClientError::HashMismatch { url, expected, actual });
            }
            (StatusCode::IM_USED, _) => {
                let (response, path) = (transfer.response, self.output_path);
                Some(
                    stage_patched_model(endpoint, response, path, model_hash, received_size)
                        .await?,
                )
            }
            _ => {
                let result = transfer.save_body(endpoint, model_hash, received_size).await;
                if result.is_err() {
                    *self.interrupted_version.lock() = Some((set_digest, version.clone()));
                }
                Some(result?)
            }
        };
        let existing_size = self.existing_file.map_or(0, |file| file.size);
        let model = DownloadedModel {
            set_digest,
            model_hash,
            size: file.as_ref().map_or(existing_size, StagedFile::get_size),
            retracted_count,
            unchanged: file.is_none(),
            patched: status == StatusCode::IM_USED,
            patch_error: self.patch_error.get().cloned(),
            transferred_size: received_size.load(Ordering::Relaxed),
        };
        Ok(StagedModel { model, version, file })
    }

    async fn start_version(
        &self,
        endpoint: &Endpoint,
    ) -> Result<(Transfer, Option<SelectedVersion>), ClientError> {
        let interrupted_version = self.interrupted_version.lock().clone();
        if let Some((set_digest, version)) = interrupted_version {
            match self.start_transfer(endpoint, &self.select_digest(set_digest)).await {
                Err(error) if is_version_unavailable(&error) => {}
                // The node serves its own version while it still fetches that one's payloads.
                Err(error @ ClientError::Api(_))
                    if is_transient(&error) && self.is_for_moving_version() => {}
                result => return Ok((result?, version)),
            }
        }
        let Some(old_ids) = self.old_ids else {
            return Ok((self.start_transfer(endpoint, self.parameters).await?, None));
        };
        for _ in 0..MAX_VERSION_RACE_COUNT {
            let (manifest, source) = endpoint.fetch_manifest(&self.pool, self.parameters).await?;
            let selector = VersionSelector::parse(self.parameters.version.as_deref());
            let source = matches!(selector, Ok(VersionSelector::Latest)).then_some(source);
            let removed_ids = old_ids - &manifest.list_ids();
            let removals = endpoint.list_removals(&self.pool, &removed_ids, true, source).await?;
            match self.start_transfer(endpoint, &self.select_digest(manifest.set_digest)).await {
                Err(error) if is_version_unavailable(&error) && self.is_for_moving_version() => {}
                result => return Ok((result?, Some(SelectedVersion { manifest, removals }))),
            }
        }
        Err(endpoint.create_transport_error(format!(
            "the served version changed {MAX_VERSION_RACE_COUNT} times between manifest and model"
        )))
    }

    /// Returns the parameters that keep a download at the version with `set_digest`. A model of
    /// another recipe cannot be requested by its digest.
    fn select_digest(&self, set_digest: Hash) -> VersionParameters {
        match self.parameters.has_recipe() {
            true => self.parameters.clone(),
            false => VersionParameters::for_digest(set_digest),
        }
    }

    fn is_for_moving_version(&self) -> bool {
        let selector = VersionSelector::parse(self.parameters.version.as_deref());
        !matches!(selector, Ok(VersionSelector::Digest(_)))
    }

    async fn start_transfer(
        &self,
        endpoint: &Endpoint,
        query: &VersionParameters,
    ) -> Result<Transfer, ClientError> {
        let reference = self.get_reference().map(|file| PatchReference {
            model_hash: file.hash,
            set_digest: read_set_digest(self.output_path),
            proof: None,
        });
        let start = |reference| {
            let request = build_model_request(endpoint, &self.pool, query, reference);
            Transfer::start(endpoint, request, self.output_path)
        };
        let (transfer, path) = (start(reference).await?, self.output_path.to_owned());
        let prove = move |nonce| prove_possession(&open_source(&path)?, &nonce, 0);
        if let Some(reference) = reference
            && let answer @ Some(_) = reference.answer_challenge(&transfer.response, prove).await
        {
            return start(answer).await;
        }
        Ok(transfer)
    }
}
