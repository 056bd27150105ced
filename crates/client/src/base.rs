//! A pool's base, and its config and tokenizer files.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    path::{Path, PathBuf},
    pin::pin,
    time::Duration,
};

use futures::TryStreamExt;
use mergemesh_api::{
    BaseParameters, BaseSample, FileEntry, FileList, FileListParameters, FilesStored, PoolAddress,
    PoolSummary,
};
use mergemesh_merge::{Density, Recipe};
use mergemesh_tensor::{Layout, MAX_HEADER_SIZE};
use mergemesh_types::Hash;
use reqwest::{Method, StatusCode, header::RANGE};
use tempfile::NamedTempFile;

use crate::{
    Client, ClientError,
    failover::{Operation, is_transient},
    output::hash_file,
    requests::NO_QUERY,
    transfer::persist_download,
};

/// The header of a model with 1,000 tensors fits, and needs no second request.
const USUAL_HEADER_SIZE: u64 = 128 << 10;

/// Identifies the base of a pool.
#[derive(Clone, Debug, PartialEq)]
pub struct BaseReference {
    pool: PoolAddress,
    /// Whether it is the base of an ancestor of `pool`, which may be deleted.
    is_ancestor: bool,
    pub hash: Hash,
    /// Of the canonical form.
    pub size: u64,
    /// For [`mergemesh_codec::EncodeOptions::trim_density`].
    pub trim_density: Option<Density>,
    /// For [`mergemesh_codec::EncodeOptions::is_fleet_finalized`].
    pub is_fleet_finalized: bool,
}

impl BaseReference {
    pub fn from_summary(summary: &PoolSummary) -> Result<Self, ClientError> {
        let hash: Hash = serde_json::from_value(summary.recipe["base_payload_hash"].clone())
            .map_err(|error| {
                ClientError::Configuration(format!("unknown recipe format: {error}"))
            })?;
        let (pool, size) = (summary.get_address(), summary.base_size);
        let recipe = serde_json::from_value::<Recipe>(summary.recipe.clone()).ok();
        let trim_density = recipe.and_then(|recipe| recipe.get_trim_density());
        let is_fleet_finalized = summary.finalized;
        Ok(Self { pool, is_ancestor: false, hash, size, trim_density, is_fleet_finalized })
    }

    /// Returns the base of an ancestor with the same layout, for [`Client::fetch_base_range`].
    pub fn for_ancestor(&self, base_hash: Hash) -> Self {
        Self { is_ancestor: true, hash: base_hash, ..self.clone() }
    }

    /// Returns where [`Client::fetch_base`] keeps its copy.
    pub fn get_cache_path(&self, cache_directory: &Path) -> PathBuf {
        get_cache_path(cache_directory, self.hash)
    }
}

fn get_cache_path(cache_directory: &Path, base_hash: Hash) -> PathBuf {
    cache_directory.join(format!("{base_hash}.safetensors"))
}

fn create_archive(paths: &BTreeMap<String, PathBuf>) -> Result<NamedTempFile, ClientError> {
    let create_write_error = |error| ClientError::WriteFile(std::env::temp_dir(), error);
    let mut builder = tar::Builder::new(NamedTempFile::new().map_err(create_write_error)?);
    builder.sparse(false);
    for (name, path) in paths {
        File::open(path)
            .and_then(|mut file| builder.append_file(name, &mut file))
            .map_err(|error| ClientError::ReadFile(path.clone(), error))?;
    }
    builder.into_inner().map_err(create_write_error)
}

async fn has_hash(path: &Path, expected: Hash) -> bool {
    hash_file(path).await.is_some_and(|file| file.hash == expected)
}

impl Client {
    pub async fn get_base_reference(
        &self,
        pool: &PoolAddress,
    ) -> Result<BaseReference, ClientError> {
        BaseReference::from_summary(&self.get_pool(pool).await?)
    }

    /// Returns the path of a verified copy of `base` in `cache_directory`.
    pub async fn fetch_base(
        &self,
        base: &BaseReference,
        cache_directory: &Path,
    ) -> Result<PathBuf, ClientError> {
        let path = base.get_cache_path(cache_directory);
        let segments = ["pools", &base.pool.to_string(), "base"];
        persist_download(self.stage_file(&segments, NO_QUERY, base.hash, &path).await?, &path)?;
        Ok(path)
    }

    /// Like [`Self::fetch_base`], for the base of one of the ancestors of `pool`.
    pub async fn fetch_ancestor_base(
        &self,
        pool: &PoolAddress,
        base_hash: Hash,
        cache_directory: &Path,
    ) -> Result<PathBuf, ClientError> {
        let path = get_cache_path(cache_directory, base_hash);
        let (segments, query) =
            (["pools", &pool.to_string(), "base"], BaseParameters { ancestor: Some(base_hash) });
        persist_download(self.stage_file(&segments, &query, base_hash, &path).await?, &path)?;
        Ok(path)
    }

    /// Downloads the bytes of `base` in `range`.
    pub async fn fetch_base_range(
        &self,
        base: &BaseReference,
        range: Range<u64>,
    ) -> Result<Vec<u8>, ClientError> {
        let (segments, range) = (["pools", &base.pool.to_string(), "base"], &range);
        let query = &BaseParameters { ancestor: base.is_ancestor.then_some(base.hash) };
        self.run_with_failover(Operation::Read, |endpoint| async move {
            let request = endpoint.build_request(Method::GET, &segments).query(query);
            let request = request.header(RANGE, format!("bytes={}-{}", range.start, range.end - 1));
            let response = endpoint.send_request(request).await?;
            // A proxy may ignore `Range`, and send the whole file.
            let offset = if response.status() == StatusCode::OK { range.start as usize } else { 0 };
            let (size, mut position) = ((range.end - range.start) as usize, 0);
            let (mut body, mut bytes) = (pin!(endpoint.stream_body(response)), Vec::new());
            while let Some(piece) = body.try_next().await?.filter(|_| bytes.len() < size) {
                bytes.extend(piece.get(offset.saturating_sub(position)..).unwrap_or_default());
                position += piece.len();
            }
            if bytes.len() < size {
                let message = format!("bytes {range:?} of the base end after {}", bytes.len());
                return Err(endpoint.create_transport_error(io::Error::other(message)));
            }
            bytes.truncate(size);
            Ok(bytes)
        })
        .await
    }

    /// Downloads only the header of `base`, which names its tensors and their shapes.
    pub async fn fetch_base_layout(&self, base: &BaseReference) -> Result<Layout, ClientError> {
        let segments = ["pools", &base.pool.to_string(), "base"];
        self.run_with_failover(Operation::Read, |endpoint| async move {
            let read_prefix = async |size: u64| {
                let request = endpoint.build_request(Method::GET, &segments);
                let request = request.header(RANGE, format!("bytes=0-{}", size - 1));
                let mut body = pin!(endpoint.stream_body(endpoint.send_request(request).await?));
                let mut bytes = Vec::new();
                while let Some(piece) =
                    body.try_next().await?.filter(|_| (bytes.len() as u64) < size)
                {
                    bytes.extend(piece);
                }
                Ok::<_, ClientError>(bytes)
            };
            let mut header = read_prefix(USUAL_HEADER_SIZE).await?;
            let json_size = header.first_chunk().copied().map_or(0, u64::from_le_bytes);
            let size = size_of::<u64>() as u64 + json_size.min(MAX_HEADER_SIZE);
            if size > header.len() as u64 {
                header = read_prefix(size).await?;
            }
            header.truncate(size as usize);
            Layout::parse(&header, base.size)
                .map_err(|error| endpoint.create_transport_error(error))
        })
        .await
    }

    pub async fn get_base_sample(&self, pool: &PoolAddress) -> Result<BaseSample, ClientError> {
        self.get_json(&["pools", &pool.to_string(), "base", "sample"]).await
    }

    /// Stores the config and tokenizer files at `paths`, which is keyed by their names.
    pub async fn store_files(
        &self,
        pool: &PoolAddress,
        paths: &BTreeMap<String, PathBuf>,
    ) -> Result<FilesStored, ClientError> {
        let (archive, segments) = (create_archive(paths)?, ["pools", &pool.to_string(), "files"]);
        let operation = Operation::IdempotentWrite;
        self.call_json(operation, Method::PUT, &segments, NO_QUERY, Some(archive.path())).await
    }

    pub async fn list_files(&self, pool: &PoolAddress) -> Result<Vec<FileEntry>, ClientError> {
        Ok(self.get_json::<FileList>(&["pools", &pool.to_string(), "files"]).await?.files)
    }

    /// Like [`Self::list_files`], but only the client's [`crate::Freshness`] makes the node synchronize.
    pub async fn list_local_files(
        &self,
        pool: &PoolAddress,
    ) -> Result<Vec<FileEntry>, ClientError> {
        let (segments, query) =
            (["pools", &pool.to_string(), "files"], FileListParameters { local: true });
        Ok(self.read_json::<FileList>(&segments, &query).await?.files)
    }

    /// Does what [`Self::list_files`] does, but if no node has peers that confirm the absence of files,
    /// it returns what one knows. The flag is then false.
    pub async fn list_known_files(
        &self,
        pool: &PoolAddress,
    ) -> Result<(Vec<FileEntry>, bool), ClientError> {
        let single_round = Self { retry_timeout: Duration::ZERO, ..self.clone() };
        match single_round.list_files(pool).await {
            Err(error) if is_transient(&error) => {}
            result => return Ok((result?, true)),
        }
        let files = self.list_local_files(pool).await?;
        // The node may have been starting or unreachable, and have peers now.
        match single_round.list_files(pool).await {
            Err(error) if is_transient(&error) => Ok((files, false)),
            result => Ok((result?, true)),
        }
    }

    /// Returns the content of a file in the root of the pool's model directory.
    pub async fn read_pool_file(
        &self,
        pool: &PoolAddress,
        name: &str,
    ) -> Result<Vec<u8>, ClientError> {
        let segments = ["pools", &pool.to_string(), "files", name];
        self.run_with_failover(Operation::Read, |endpoint| async move {
            let response =
                endpoint.send_request(endpoint.build_request(Method::GET, &segments)).await?;
            Ok(endpoint.stream_body(response).try_collect::<Vec<_>>().await?.concat())
        })
        .await
    }

    /// Returns the path of a verified copy of each of the pool's `files`: the one in `local_paths` if
    /// it is identical, and otherwise one in `cache_directory`, which is downloaded once.
    pub async fn fetch_files(
        &self,
        pool: &PoolAddress,
        files: &[FileEntry],
        local_paths: &BTreeMap<String, PathBuf>,
        cache_directory: &Path,
    ) -> Result<BTreeMap<String, PathBuf>, ClientError> {
        let mut paths = BTreeMap::new();
        for file in files {
            let path = match local_paths.get(&file.name) {
                Some(path) if has_hash(path, file.hash).await => path.clone(),
                _ => {
                    let directory = cache_directory.join(file.hash.to_string());
                    let path = directory.join(&file.name);
                    persist_download(self.stage_pool_file(pool, file, &directory).await?, &path)?;
                    path
                }
            };
            paths.insert(file.name.clone(), path);
        }
        Ok(paths)
    }
}
