//! `push --parent`, and the refusal of a checkpoint that needs it.

use std::{
    fs::{self, File},
    io::{BufReader, Read},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use mergemesh_api::{
    ApiError, ErrorCode, ParentQuery, PoolAddress, PushParameters, PushResponse, VersionParameters,
    VersionSelector,
};
use mergemesh_checkpoint::{CheckpointError, Sample};
use mergemesh_client::{Client, Upload, hash_file};
use mergemesh_tensor::{CheckpointReader, MAX_HEADER_SIZE};
use mergemesh_types::Hash;

use super::prefix::resolve_version;
use crate::prepare::create_cache_directory;

const PARENT_DIRECTORY: &str = "parents";
/// A run pushes against one parent for about this long. Each cached parent is a whole model.
const PARENT_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

/// A version's model in a local file.
pub struct Parent {
    pub set_digest: Hash,
    pub model: Arc<CheckpointReader>,
}

/// Returns the set digest in the metadata of a model that a node has served.
pub(super) fn read_set_digest(path: &Path) -> Option<Hash> {
    let (mut file, mut size) = (File::open(path).ok()?, [0; 8]);
    file.read_exact(&mut size).ok()?;
    let json = BufReader::new(file.take(u64::from_le_bytes(size).min(MAX_HEADER_SIZE)));
    let header: serde_json::Value = serde_json::from_reader(json).ok()?;
    header["__metadata__"]["set_digest"].as_str()?.parse().ok()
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

async fn open_pulled_parent(client: &Client, pool: &PoolAddress, path: &Path) -> Result<Parent> {
    let create_error = |cause: String| CheckpointError::InvalidFile { path: path.into(), cause };
    let (set_digest, model_path) = find_pulled_model(path).ok_or_else(|| {
        create_error("--parent needs exactly one model that `pull` wrote, with its set digest; saving a model again removes that".to_owned())
    })?;
    let parent = Parent::open(set_digest, &model_path)?;
    let model_hash =
        match client.get_manifest(pool, &VersionParameters::for_digest(set_digest)).await {
            // No node can confirm the bytes of a version that is gone.
            Err(error)
                if matches!(
                    error.get_code(),
                    Some(ErrorCode::VersionNotFound | ErrorCode::VersionGone)
                ) =>
            {
                return Ok(parent);
            }
            result => result?.model_hash,
        };
    ensure!(
        hash_file(&model_path).await.is_some_and(|file| file.hash == model_hash),
        create_error(format!("it has changed since `pull` wrote it; pass --parent {set_digest}"))
    );
    Ok(parent)
}

async fn download_parent(client: &Client, pool: &PoolAddress, text: &str) -> Result<Parent> {
    if text.contains('/') {
        bail!(CheckpointError::InvalidFile {
            path: text.into(),
            cause: "--parent does not exist".to_owned()
        });
    } else if VersionSelector::parse(Some(text))? == VersionSelector::Latest {
        let message = "--parent needs the version that the training started from, which latest may no longer be; give its digest, or the output of its pull";
        bail!(ApiError::new(ErrorCode::InvalidParameter, message));
    }
    let version = Some(resolve_version(client, pool, text.to_owned()).await?);
    let manifest =
        client.get_manifest(pool, &VersionParameters { version, ..Default::default() }).await?;
    let (set_digest, directory) =
        (manifest.set_digest, create_cache_directory()?.join(PARENT_DIRECTORY));
    let path = directory.join(format!("{set_digest}.safetensors"));
    for entry in fs::read_dir(&directory).into_iter().flatten().flatten() {
        let age =
            entry.metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
        if entry.path() != path && age > Some(PARENT_LIFETIME) {
            // Another process may have removed it.
            let _ = fs::remove_file(entry.path());
        }
    }
    if hash_file(&path).await.is_none_or(|file| file.hash != manifest.model_hash) {
        client.download_model(pool, &VersionParameters::for_digest(set_digest), &path).await?;
    }
    Parent::open(set_digest, &path)
}

impl Parent {
    fn open(set_digest: Hash, path: &Path) -> Result<Self> {
        Ok(Self { set_digest, model: Arc::new(CheckpointReader::open(&[path])?) })
    }

    /// `text` is the output of a `pull` if that path exists, and otherwise a version.
    pub async fn resolve(client: &Client, pool: &PoolAddress, text: &str) -> Result<Self> {
        match Path::new(text) {
            path if path.exists() => open_pulled_parent(client, pool, path).await,
            _ => download_parent(client, pool, text).await,
        }
    }
}

/// Pushes the checkpoint at `path`, whose `upload` is relative to the base, unless it contains the
/// contributions of other teams. The node searches for its parent during the upload.
pub async fn push_unless_inherited(
    client: &Client,
    pool: &PoolAddress,
    parameters: &PushParameters,
    upload: Upload,
    path: &Path,
) -> Result<(PushResponse, u64)> {
    let delta = upload.get_source().clone();
    let sample = Sample::read(&*delta, delta.get_layout()).map_err(CheckpointError::from)?;
    let set_digest = find_pulled_model(path).map(|(set_digest, _)| set_digest);
    let query = ParentQuery { set_digest, tensors: sample.into_tensors() };
    let (upload, sender) = upload.require_approval();
    // The sender outlives a refusal, so that the refusal is the error that the user sees.
    let mut sender = Some(sender);
    let check_lineage = async {
        if let Some(parent) = client.find_parent(pool, &query).await? {
            let message = format!(
                "the checkpoint was evidently trained from version {parent} or a similar one, so its delta would repeat other teams' contributions, even after their retraction; push it to a new slot with --parent and the version or the directory that the training started from, or pass --force"
            );
            bail!(ApiError::new(ErrorCode::InvalidPayload, message));
        }
        let _ = sender.take().map(|sender| sender.send(()));
        Ok(())
    };
    let push = async { Ok(client.push_upload(pool, parameters, &upload).await?) };
    Ok(tokio::try_join!(check_lineage, push)?.1)
}
