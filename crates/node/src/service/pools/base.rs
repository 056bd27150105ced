//! A pool's base, and its config and tokenizer files.

use std::{io, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use mergemesh_api::{
    ApiError, BaseSample, ErrorCode, FileEntry, FilesStored, MAX_ARCHIVE_SIZE, PoolAddress,
    quote_text,
};
use mergemesh_checkpoint::{CONFIG_NAME, WeightFiles, sample_base, select_weights_name};
use mergemesh_crdt::{BundledFile, PoolFiles};
use mergemesh_protocol::WriteRequest;
use mergemesh_tensor::{Ingest, IngestLimits, Layout};
use mergemesh_types::{BlobRef, Hash, MemoryShare, PayloadId};

use crate::{
    Node, OpenBlob,
    driver::StateCondition,
    service::{describe_missing_pool, limits::check_memory_share, pools::bundle::create_bundle},
    threads::run_and_wait,
};

pub(crate) fn list_entries(files: &[BundledFile]) -> Vec<FileEntry> {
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
    /// Returns the layout that deltas must match, and waits for the base if it is still arriving.
    pub(crate) async fn load_base_layout(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
    ) -> Result<Arc<Layout>, ApiError> {
        let describe_absence = || {
            ApiError::new(
                ErrorCode::CatchingUp,
                format!("this node does not hold the base of pool {address} yet"),
            )
        };
        let file = loop {
            let condition = {
                let state = self.read_state();
                if let Some(layout) =
                    state.pools.get(&pool_id).and_then(|pool| pool.base_layout.clone())
                {
                    return Ok(layout);
                }
                let definition = state
                    .core
                    .get_pools()
                    .get_pool(&pool_id)
                    .and_then(|pool| pool.get_definition());
                let base_hash = definition.ok_or_else(|| describe_missing_pool(address))?.base.hash;
                if let Some(file) = state.core.get_file(&PayloadId(base_hash)) {
                    break file;
                }
                Some(StateCondition::BlobHeldOrStalled(PayloadId(base_hash)))
                    .filter(|condition| !state.is_condition_met(*condition))
            };
            if !self.0.driver.wait_until(condition.ok_or_else(describe_absence)?).await {
                return Err(describe_absence());
            }
        };
        let (storage, base_id) = (self.0.components.storage.clone(), file.get_payload_id());
        let open_base = move || {
            storage.open_base(&base_id).inspect_err(|_| storage.report_unreadable_blob(&base_id))
        };
        let (_, base) = run_and_wait(open_base).await.map_err(|_| describe_absence())?;
        let layout = base.get_layout().clone();
        self.0.driver.cache_base_layout(&pool_id, &layout);
        Ok(layout)
    }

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
            check_memory_share(MemoryShare::ARCHIVE, archive.len() + piece.len(), "the archive")?;
            archive.extend_from_slice(&piece);
        }
        archive.shrink_to_fit();
        let (pieces, files) = run_and_wait(move || create_bundle(&archive.into())).await?;
        let ingest = Ingest::for_base(IngestLimits::default());
        let upload =
            self.receive_upload(ingest, false, stream::iter(pieces.into_iter().map(Ok))).await?;
        let (entries, bundle) = (list_entries(&files), upload.file.blob.get_payload());
        let request = WriteRequest::SetFiles(PoolFiles { pool_id, bundle, files });
        let ack = self.write_upload(upload, request).await?;
        Ok(FilesStored {
            files: entries,
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.into(),
            replica_regions: ack.replica_regions,
        })
    }

    /// Returns the pool's files. Their absence needs the peers' confirmation, since a client would
    /// cache it, or delete its copies.
    async fn find_files(&self, address: &PoolAddress) -> Result<Option<PoolFiles>, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        if self.get_files(&pool_id).is_none() {
            self.synchronize_records().await?;
        }
        Ok(self.get_files(&pool_id))
    }

    fn get_files(&self, pool_id: &Hash) -> Option<PoolFiles> {
        Some(self.read_state().core.get_pools().get_pool(pool_id)?.get_files()?.1.clone())
    }

    /// Lists the files that this node knows of, also without peers.
    pub async fn list_local_files(
        &self,
        address: &PoolAddress,
    ) -> Result<Vec<FileEntry>, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        Ok(self.get_files(&pool_id).map_or_else(Vec::new, |pool| list_entries(&pool.files)))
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

    /// Returns the files as which every model of the pool is served, none much above `max_size`.
    pub async fn list_weight_files(
        &self,
        address: &PoolAddress,
        max_size: u64,
    ) -> Result<WeightFiles, ApiError> {
        let layout = self.load_base_layout(address, self.resolve_pool(address).await?).await?;
        let mut config = Vec::new();
        match self.open_file(address, CONFIG_NAME).await {
            Err(error) if error.code == ErrorCode::NotFound => {}
            // A node without peers serves the weights, although it cannot rule out a config.
            Err(_) if self.list_local_files(address).await?.is_empty() => {}
            result => {
                let OpenPoolFile { bundle, offset, content } = result?;
                let mut parts = pin!(self.read_blob(bundle, offset..offset + content.size));
                while let Some(part) = parts.try_next().await.map_err(|error| {
                    let message =
                        format!("this node is repairing the files of pool {address}: {error}");
                    ApiError::new(ErrorCode::CatchingUp, message)
                })? {
                    config.extend_from_slice(&part.bytes);
                }
            }
        }
        let list_files = move || WeightFiles::new(&layout, select_weights_name(&config), max_size);
        run_and_wait(list_files)
            .await
            .map_err(|error| ApiError::new(ErrorCode::InvalidPayload, error))
    }

    pub async fn open_base(&self, address: &PoolAddress) -> Result<OpenBlob, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let base = (self.read_state().core.get_pools().get_pool(&pool_id))
            .and_then(|pool| Some(pool.get_definition()?.base))
            .ok_or_else(|| describe_missing_pool(address))?;
        self.wait_for_blob(base.hash, "base", address).await
    }

    pub async fn sample_base(&self, address: &PoolAddress) -> Result<BaseSample, ApiError> {
        let layout = self.load_base_layout(address, self.resolve_pool(address).await?).await?;
        let (base, driver) = (self.open_base(address).await?, self.0.driver.clone());
        let read_sample = move || {
            sample_base(base.get_reader(), &layout)
                .inspect_err(|error| base.report_read_error(&*driver, error))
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
        self.0.driver.wait_until(StateCondition::BlobHeldOrStalled(PayloadId(hash))).await;
        self.open_payload(hash).await.map_err(|_| {
            let message = format!("this node does not hold the {part} of pool {address} yet");
            ApiError::new(ErrorCode::CatchingUp, message)
        })
    }
}
