//! A pool's base, and its config and tokenizer files.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    pin::pin,
    time::Duration,
};

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use mergemesh_api::{
    ApiError, BaseSample, ErrorCode, FileEntry, FilesStored, MAX_ARCHIVE_SIZE, MAX_FILE_COUNT,
    PoolAddress, quote_text, validate_file_name,
};
use mergemesh_checkpoint::{ModuleFile, list_module_files, sample_base};
use mergemesh_crdt::{BundledFile, PoolFiles};
use mergemesh_protocol::WriteRequest;
use mergemesh_tensor::{Dtype, Ingest, IngestLimits, Layout, TensorSpec};
use mergemesh_types::{BlobRef, Hash};
use serde::de::IgnoredAny;

use super::{OpenBlob, POLL_INTERVAL, describe_missing_pool};
use crate::{Node, driver::run_and_wait};

/// A read waits for a blob only while its transfer has progressed within this time.
const STALL_TIMEOUT: Duration = Duration::from_secs(4);

fn describe_invalid_archive(cause: impl ToString) -> ApiError {
    let cause = quote_text(&cause.to_string());
    ApiError::new(ErrorCode::InvalidPayload, format!("the tar archive is invalid: {cause}"))
}

/// A pool's files never change, so one that `transformers` cannot parse must not be stored. Python
/// refuses a byte order mark, and reads and writes `NaN` and `Infinity`.
fn normalize_json(content: Vec<u8>) -> anyhow::Result<Vec<u8>> {
    let text = String::from_utf8(content)?;
    let text = text.trim_start_matches('\u{feff}');
    serde_json::from_str::<IgnoredAny>(
        &text.replace("NaN", "0.0").replace("Infinity", "0.000000"),
    )?;
    Ok(text.into())
}

fn parse_archive(archive: &[u8]) -> Result<BTreeMap<String, Bytes>, ApiError> {
    let mut files = BTreeMap::new();
    for entry in tar::Archive::new(archive).entries().map_err(describe_invalid_archive)? {
        let mut entry = entry.map_err(describe_invalid_archive)?;
        let path = String::from_utf8_lossy(&entry.path_bytes()).into_owned();
        let name = path.strip_prefix("./").unwrap_or(&path);
        let entry_type = entry.header().entry_type();
        // `tar -C DIR .` lists each directory, and macOS adds `._NAME` for extended attributes.
        let has_attributes = name.rsplit('/').next().is_some_and(|last| last.starts_with("._"));
        if entry_type.is_dir() || has_attributes || entry_type.is_pax_global_extensions() {
            continue;
        }
        validate_file_name(name)?;
        let refuse_file = |cause: &str| Err(describe_invalid_archive(format!("{name} {cause}")));
        if !entry_type.is_file() {
            return refuse_file("is not a regular file; use tar --dereference");
        }
        let mut content = Vec::new();
        entry.read_to_end(&mut content).map_err(describe_invalid_archive)?;
        if content.len() as u64 != entry.size() {
            return refuse_file("is truncated");
        } else if content.starts_with(b"version https://git-lfs") {
            return refuse_file("is a Git LFS pointer; run git lfs pull");
        }
        if name.ends_with(".json") {
            content = normalize_json(content).map_err(|cause| {
                ApiError::new(
                    ErrorCode::InvalidPayload,
                    format!("{name} is not valid JSON: {cause}"),
                )
            })?;
        }
        if files.insert(name.to_owned(), content.into()).is_some() {
            return refuse_file("occurs twice");
        }
    }
    if !(1..=MAX_FILE_COUNT).contains(&files.len()) {
        let cause = format!("expected 1 to {MAX_FILE_COUNT} files, got {}", files.len());
        return Err(describe_invalid_archive(cause));
    }
    Ok(files)
}

/// Returns the bundle's pieces and file table. The bundle is a canonical safetensors file with one
/// U8 tensor for each file, so it is stored and replicated like any payload.
fn create_bundle(archive: &[u8]) -> Result<(Vec<Bytes>, Vec<BundledFile>), ApiError> {
    let contents = parse_archive(archive)?;
    let specs = contents.iter().map(|(name, content)| TensorSpec {
        name: name.clone(),
        dtype: Dtype::U8,
        shape: vec![content.len() as u64],
    });
    let layout = Layout::new(specs.collect()).map_err(describe_invalid_archive)?;
    let (mut pieces, mut files) = (vec![Bytes::copy_from_slice(layout.get_header())], Vec::new());
    for tensor in layout.get_tensors() {
        let bytes = contents[&tensor.name].clone();
        let content = BlobRef { hash: Hash::hash_bytes(&bytes), size: bytes.len() as u64 };
        files.push(BundledFile { name: tensor.name.clone(), offset: tensor.range.start, content });
        pieces.push(bytes);
    }
    Ok((pieces, files))
}

pub(super) fn list_entries(files: &[BundledFile]) -> Vec<FileEntry> {
    let create_entry = |BundledFile { name, content, .. }: &BundledFile| FileEntry {
        name: name.clone(),
        size: content.size,
        hash: content.hash,
    };
    files.iter().map(create_entry).collect()
}

/// One file of a pool: `content` at `offset` in `bundle`.
pub struct OpenPoolFile {
    pub bundle: OpenBlob,
    pub offset: u64,
    pub content: BlobRef,
}

impl Node {
    /// Stores the files of the tar archive `body`.
    pub async fn store_files(
        &self,
        address: &PoolAddress,
        body: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<FilesStored, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let _permit = self.0.limits.archives.wait_for_permit(self.get_account()).await;
        let (mut body, mut archive) = (pin!(body), Vec::new());
        while let Some(piece) = body.try_next().await? {
            if archive.len() + piece.len() > MAX_ARCHIVE_SIZE {
                let message = format!("the archive exceeds the limit of {MAX_ARCHIVE_SIZE} bytes");
                return Err(ApiError::new(ErrorCode::TooLarge, message));
            }
            archive.extend_from_slice(&piece);
        }
        let (pieces, files) = run_and_wait(move || create_bundle(&archive)).await?;
        let ingest = Ingest::for_base(IngestLimits::default());
        let upload = self.receive_upload(ingest, stream::iter(pieces.into_iter().map(Ok))).await?;
        let (entries, bundle) = (list_entries(&files), upload.file.blob);
        let request = WriteRequest::SetFiles(PoolFiles { pool_id, bundle, files });
        let ack = self.write_upload(upload, request).await?;
        Ok(FilesStored {
            files: entries,
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.into(),
        })
    }

    /// Returns the pool's files. Without a record of them it asks the peers first, since a client
    /// that has just stored them through another node would cache their absence.
    async fn find_files(&self, address: &PoolAddress) -> Result<Option<PoolFiles>, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let get_files = || {
            let state = self.0.lock_state();
            Some(state.core.get_pools().get_pool(&pool_id)?.get_files()?.1.clone())
        };
        if get_files().is_none() {
            self.refresh_records().await;
        }
        Ok(get_files())
    }

    pub async fn list_files(&self, address: &PoolAddress) -> Result<Vec<FileEntry>, ApiError> {
        Ok(self.find_files(address).await?.map_or_else(Vec::new, |pool| list_entries(&pool.files)))
    }

    pub async fn open_file(
        &self,
        address: &PoolAddress,
        name: &str,
    ) -> Result<OpenPoolFile, ApiError> {
        let found =
            self.find_files(address).await?.and_then(|PoolFiles { bundle, files, .. }| {
                let is_in_bundle = |file: &BundledFile| {
                    file.offset.checked_add(file.content.size).is_some_and(|end| end <= bundle.size)
                };
                Some((
                    bundle,
                    files.into_iter().find(|file| file.name == name).filter(is_in_bundle)?,
                ))
            });
        let (bundle, BundledFile { offset, content, .. }) = found.ok_or_else(|| {
            let message = format!("pool {address} has no file {}", quote_text(name));
            ApiError::new(ErrorCode::NotFound, message)
        })?;
        let bundle = self.wait_for_blob(bundle.hash, "files", address).await?;
        Ok(OpenPoolFile { bundle, offset, content })
    }

    /// Returns the weight files that every model of the pool has in subdirectories.
    pub async fn list_module_files(
        &self,
        address: &PoolAddress,
    ) -> Result<Vec<ModuleFile>, ApiError> {
        let layout = self.load_base_layout(address, self.resolve_pool(address).await?).await?;
        list_module_files(&layout).map_err(|error| ApiError::new(ErrorCode::InvalidPayload, error))
    }

    pub async fn open_base(&self, address: &PoolAddress) -> Result<OpenBlob, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let base = (self.0.lock_state().core.get_pools().get_pool(&pool_id))
            .and_then(|pool| Some(pool.get_definition()?.base))
            .ok_or_else(|| describe_missing_pool(address))?;
        self.wait_for_blob(base.hash, "base", address).await
    }

    pub async fn sample_base(&self, address: &PoolAddress) -> Result<BaseSample, ApiError> {
        let layout = self.load_base_layout(address, self.resolve_pool(address).await?).await?;
        let (base, driver) = (self.open_base(address).await?, self.0.clone());
        let read_sample = move || {
            sample_base(base.get_reader(), &layout)
                .inspect_err(|error| base.report_read_error(&driver, error))
        };
        run_and_wait(read_sample).await.map_err(|error: io::Error| {
            let message = format!("this node is repairing the base of pool {address}: {error}");
            ApiError::new(ErrorCode::CatchingUp, message)
        })
    }

    /// Opens the blob that holds the pool's `part`, and waits for it if it is still arriving.
    async fn wait_for_blob(
        &self,
        hash: Hash,
        part: &str,
        address: &PoolAddress,
    ) -> Result<OpenBlob, ApiError> {
        loop {
            let idle_time = self.0.lock_state().core.get_transfer_idle_time(&hash);
            match self.open_payload(hash).await {
                Ok(blob) => return Ok(blob),
                Err(_) if idle_time.is_some_and(|time| time < STALL_TIMEOUT) => {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                Err(_) => {
                    let message =
                        format!("this node does not hold the {part} of pool {address} yet");
                    return Err(ApiError::new(ErrorCode::CatchingUp, message));
                }
            }
        }
    }
}
