//! `push --parent`, and local copies of the versions that an input may be trained from.

mod ancestors;
mod earlier_payloads;
mod fresh_mark;
mod lineage;
mod previous_base;
mod selection;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use mergemesh_api::{ApiError, ErrorCode, PoolAddress, VersionParameters};
use mergemesh_checkpoint::CheckpointError;
use mergemesh_client::{Client, ClientError, hash_file};
pub(super) use mergemesh_client::{read_metadata_digest, read_set_digest};
use mergemesh_tensor::CheckpointReader;
use mergemesh_types::Hash;

pub(super) use self::{
    ancestors::PoolBases,
    earlier_payloads::list_earlier_payloads,
    fresh_mark::FoldCheck,
    lineage::{
        Evidence, Lineage, MarkCheck, find_delta_lineage, has_absolute_values,
        push_unless_inherited,
    },
    previous_base::PoolBase,
    selection::{ParentKind, Selection},
};
use super::{prefix::resolve_version, version_mark::read_mark};
use crate::prepare::create_cache_directory;

const PARENT_DIRECTORY: &str = "parents";
/// A cached parent is deleted once it has been unused for this long. Each cached parent is a whole model.
const PARENT_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// A commit of the Hub protocol starts with this many characters of its set digest.
const COMMIT_PREFIX_LENGTH: usize = 16;

/// A version's model in a local file.
pub struct Parent {
    pub set_digest: Hash,
    pub model: Arc<CheckpointReader>,
    pub path: PathBuf,
}

/// The version that the Hub commit or the config of a local model names.
pub enum Origin {
    Available(Parent),
    /// The version is gone, and the local model is its unmodified Hub download.
    GoneDownload,
    Unknown,
}

/// Finds the model that `pull` has written to the file or the directory `path`.
fn find_pulled_model(path: &Path) -> Option<(Hash, PathBuf)> {
    let mut paths = match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| entry.path()).collect(),
        Err(_) => vec![path.to_owned()],
    };
    paths.retain(|file| file == path || file.extension().is_some_and(|it| it == "safetensors"));
    let mut models = paths.into_iter().filter_map(|path| Some((read_set_digest(&path)?, path)));
    models.next().filter(|_| models.next().is_none())
}

/// Returns whether the file `path` is in the cache of `huggingface_hub`.
fn is_in_snapshot(path: &Path) -> bool {
    path.ancestors().nth(2).is_some_and(|it| it.ends_with("snapshots"))
}

/// Returns the file that `huggingface_hub` has written after downloading `path` to a `local_dir`.
fn find_download_metadata(path: &Path) -> Option<PathBuf> {
    let name = format!(".cache/huggingface/download/{}.metadata", path.file_name()?.to_str()?);
    Some(path.parent()?.join(name)).filter(|it| it.exists())
}

/// Returns whether `huggingface_hub` was the last to write the file `path`.
fn is_unmodified_download(path: &Path) -> bool {
    let read_write_time = |path: &Path| fs::metadata(path).and_then(|it| it.modified()).ok();
    is_in_snapshot(path)
        || find_download_metadata(path)
            .is_some_and(|it| read_write_time(path) <= read_write_time(&it))
}

/// Returns the start of the commit at which `huggingface_hub` has downloaded the file `path`.
fn read_commit_prefix(path: &Path) -> Option<String> {
    let commit = if is_in_snapshot(path) {
        path.parent()?.file_name()?.to_str()?.to_owned()
    } else {
        fs::read_to_string(find_download_metadata(path)?).ok()?
    };
    let prefix = commit.get(..COMMIT_PREFIX_LENGTH)?;
    prefix.bytes().all(|byte| byte.is_ascii_hexdigit()).then(|| prefix.to_owned())
}

/// Returns the digest, or its prefix, in the header, the Hub commit or the config of the weights at `path`.
fn read_origin_name(path: &Path) -> Option<String> {
    (read_set_digest(path).map(|it| it.to_string()))
        .or_else(|| read_commit_prefix(path))
        .or_else(|| Some(read_mark(path.parent()?)?.to_string()))
}

/// Returns the digest of the version that the weights at `path` name. A prefix must be one of `pool`.
pub(super) async fn find_origin_digest(
    client: &Client,
    pool: &PoolAddress,
    path: &Path,
) -> Result<Option<Hash>> {
    let Some(name) = read_origin_name(path) else { return Ok(None) };
    match resolve_digest(client, pool, &name).await {
        Err(error) if is_unavailable_version(&error) => Ok(None),
        result => result.map(Some),
    }
}

fn find_error_code(error: &anyhow::Error) -> Option<ErrorCode> {
    let code = error.downcast_ref::<ClientError>().and_then(ClientError::get_code);
    code.or(error.downcast_ref::<ApiError>().map(|it| it.code))
}

fn is_unavailable_version(error: &anyhow::Error) -> bool {
    matches!(find_error_code(error), Some(ErrorCode::VersionNotFound | ErrorCode::VersionGone))
}

/// Returns the model hash of a version, or else `VersionNotFound` or `VersionGone`.
pub(super) async fn find_model_hash(
    client: &Client,
    pool: &PoolAddress,
    set_digest: Hash,
) -> Result<Result<Hash, ErrorCode>> {
    match client.get_manifest(pool, &VersionParameters::for_digest(set_digest)).await {
        Ok(manifest) => Ok(Ok(manifest.model_hash)),
        Err(error) => match error.get_code() {
            Some(code @ (ErrorCode::VersionNotFound | ErrorCode::VersionGone)) => Ok(Err(code)),
            _ => Err(error.into()),
        },
    }
}

/// Returns the digest of `version`. A whole digest needs no node that knows it.
async fn resolve_digest(client: &Client, pool: &PoolAddress, version: &str) -> Result<Hash> {
    let version = resolve_version(client, pool, version.to_owned()).await?;
    if let Ok(set_digest) = version.parse() {
        return Ok(set_digest);
    }
    let parameters = VersionParameters { version: Some(version), ..Default::default() };
    Ok(client.get_manifest(pool, &parameters).await?.set_digest)
}

async fn download_parent(client: &Client, pool: &PoolAddress, set_digest: Hash) -> Result<Parent> {
    let version = VersionParameters::for_digest(set_digest);
    let manifest = client.get_manifest(pool, &version).await?;
    let directory = create_cache_directory()?.join(PARENT_DIRECTORY);
    let path = directory.join(format!("{set_digest}.safetensors"));
    // The modification time records the last use. The file may be absent or another user's.
    let _ = File::open(&path).and_then(|file| file.set_modified(SystemTime::now()));
    for entry in fs::read_dir(&directory).into_iter().flatten().flatten() {
        let age =
            entry.metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
        if entry.path() != path && age > Some(PARENT_LIFETIME) {
            // Another process may have removed it.
            let _ = fs::remove_file(entry.path());
        }
    }
    if hash_file(&path).await.is_none_or(|file| file.hash != manifest.model_hash) {
        client.download_model(pool, &version, &path).await?;
    }
    Parent::open(set_digest, &path)
}

impl Parent {
    fn open(set_digest: Hash, path: &Path) -> Result<Self> {
        Ok(Self {
            set_digest,
            model: Arc::new(CheckpointReader::open(&[path])?),
            path: path.into(),
        })
    }

    /// Downloads the version that the weights at `path` name as their origin.
    pub async fn fetch_origin(client: &Client, pool: &PoolAddress, path: &Path) -> Result<Origin> {
        let Some(name) = read_origin_name(path) else { return Ok(Origin::Unknown) };
        let download = async {
            download_parent(client, pool, resolve_digest(client, pool, &name).await?).await
        };
        let error = match download.await {
            Ok(parent) => return Ok(Origin::Available(parent)),
            Err(error) => error,
        };
        match find_error_code(&error) {
            Some(ErrorCode::VersionGone) if is_unmodified_download(path) => {
                Ok(Origin::GoneDownload)
            }
            Some(ErrorCode::VersionNotFound | ErrorCode::VersionGone) => Ok(Origin::Unknown),
            _ => Err(error),
        }
    }

    /// Opens the output of a `pull`.
    pub fn open_pulled(path: &Path) -> Result<Self> {
        let (set_digest, model_path) = find_pulled_model(path).ok_or_else(|| {
            let cause = "--parent needs exactly one model that `pull` wrote, with its set digest; saving a model again removes that";
            CheckpointError::InvalidFile { path: path.into(), cause: cause.to_owned() }
        })?;
        Self::open(set_digest, &model_path)
    }
}
