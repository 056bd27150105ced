//! `push --parent`, and the refusal of a checkpoint that needs it.

use std::{
    fs::{self, File},
    io::{BufReader, Read},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Result, bail, ensure};
use mergemesh_api::{
    ApiError, ErrorCode, ParentQuery, PoolAddress, PushParameters, PushResponse, VersionParameters,
    VersionSelector,
};
use mergemesh_checkpoint::{CONFIG_NAME, CheckpointError, Sample, Source, read_json_file};
use mergemesh_client::{Client, ClientError, Upload, hash_file};
use mergemesh_merge::compute_set_digest;
use mergemesh_tensor::{CheckpointReader, MAX_MODEL_HEADER_SIZE};
use mergemesh_types::Hash;

use super::{
    prefix::{MIN_PREFIX_LENGTH, resolve_version},
    version_mark::{VERSION_KEY, find_mark, read_mark},
};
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

/// Returns the set digest in the metadata of a model that a node has served.
pub(super) fn read_set_digest(path: &Path) -> Option<Hash> {
    let (mut file, mut size) = (File::open(path).ok()?, [0; 8]);
    file.read_exact(&mut size).ok()?;
    let json = BufReader::new(file.take(u64::from_le_bytes(size).min(MAX_MODEL_HEADER_SIZE)));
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

/// Returns the version that the config of the input at `path` names as the start of its training.
async fn find_marked_version(
    client: &Client,
    pool: &PoolAddress,
    path: &Path,
) -> Result<Option<Hash>> {
    let Some(set_digest) = read_mark(path) else { return Ok(None) };
    // If the pool's base is another pool's version, every checkpoint of the base has its mark.
    let has_config = client.list_files(pool).await?.iter().any(|file| file.name == CONFIG_NAME);
    let is_base = has_config
        && find_mark(&client.read_pool_file(pool, CONFIG_NAME).await?) == Some(set_digest);
    Ok((!is_base).then_some(set_digest))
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

/// Returns the directory that the adapter at `path` names as its base.
fn find_adapted_directory(path: &Path) -> Option<PathBuf> {
    let directory = if path.is_dir() { path } else { path.parent()? };
    let config: serde_json::Value = read_json_file(&directory.join("adapter_config.json")).ok()?;
    config["base_model_name_or_path"].as_str().map(PathBuf::from)
}

/// Fails if the delta of the unmarked input at `input_path` depends on which version it has loaded
/// from `pulled_path`.
fn check_single_version(pulled_path: &Path, input_path: &Path) -> Result<()> {
    let Some((set_digest, _)) = find_pulled_model(pulled_path) else { return Ok(()) };
    if Source::open(input_path).is_ok_and(|it| !it.is_adapter() || has_absolute_values(&it)) {
        let message = format!(
            "the input has no record of the version that its training started from, and {pulled_path:?} may have had several; give --parent that version's digest. If it is the current one, pass --parent {set_digest}"
        );
        bail!(ApiError::new(ErrorCode::InvalidParameter, message));
    }
    Ok(())
}

/// Returns whether the delta of an adapter depends on the model that it was trained from. The
/// product of its factors does not, unlike a saved module or DoRA's magnitudes.
pub fn has_absolute_values(source: &Source) -> bool {
    let is_factor = |name: &str| name.contains(".lora") && !name.contains(".lora_magnitude");
    let tensors = source.get_reader().get_layout().get_tensors();
    !tensors.iter().all(|tensor| is_factor(&tensor.name))
}

/// Returns the model hash of a version, or else `VersionNotFound` or `VersionGone`.
async fn find_model_hash(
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

/// `needs_evidence` is true if nothing else shows that the training started from this model.
async fn open_pulled_parent(
    client: &Client,
    pool: &PoolAddress,
    path: &Path,
    needs_evidence: bool,
) -> Result<Parent> {
    let create_error = |cause: String| CheckpointError::InvalidFile { path: path.into(), cause };
    let parent = Parent::open_pulled(path)?;
    let set_digest = parent.set_digest;
    let model_hash = match find_model_hash(client, pool, set_digest).await? {
        Ok(model_hash) => model_hash,
        Err(ErrorCode::VersionNotFound) if needs_evidence => bail!(create_error(format!(
            "--parent has version {set_digest}, which this pool does not know; pass --force if the training started from it"
        ))),
        // No node can confirm the bytes of a version that is gone.
        Err(_) => return Ok(parent),
    };
    ensure!(
        hash_file(&parent.path).await.is_some_and(|file| file.hash == model_hash),
        create_error(format!("it has changed since `pull` wrote it; pass --parent {set_digest}"))
    );
    Ok(parent)
}

/// Returns the digest of the channel or the pin `name` if it has had no other, and fails if it has.
async fn find_constant_version(
    client: &Client,
    pool: &PoolAddress,
    name: &str,
) -> Result<Option<Hash>> {
    let (channels, pins) = tokio::try_join!(client.list_channels(pool), client.list_pins(pool))?;
    let channels = channels.channels.iter().filter(|entry| entry.name == name);
    // An unpinned entry shows that the name has had another version.
    let pins = pins.pins.iter().filter(|pin| pin.name == name);
    let versions: Vec<_> = channels
        .map(|entry| (entry.set_digest, entry.sequence > 1 || !entry.conflicts.is_empty()))
        .chain(pins.map(|pin| (pin.set_digest, false)))
        .collect();
    if versions.iter().any(|&(set_digest, has_moved)| has_moved || set_digest != versions[0].0) {
        let message = format!(
            "--parent needs the version that the training started from, and {name} has named several; give its digest, or the output of its pull"
        );
        bail!(ApiError::new(ErrorCode::InvalidParameter, message));
    }
    Ok(versions.first().map(|(set_digest, _)| *set_digest))
}

async fn download_parent(
    client: &Client,
    pool: &PoolAddress,
    text: &str,
    needs_evidence: bool,
) -> Result<Parent> {
    if text.contains('/') {
        bail!(CheckpointError::InvalidFile {
            path: text.into(),
            cause: "--parent does not exist".to_owned()
        });
    } else if VersionSelector::parse(Some(text))? == VersionSelector::Latest {
        let message = "--parent needs the version that the training started from, which latest may no longer be; give its digest, or the output of its pull";
        bail!(ApiError::new(ErrorCode::InvalidParameter, message));
    }
    let mut version = resolve_version(client, pool, text.to_owned()).await?;
    if needs_evidence
        && version.parse::<Hash>().is_err()
        && let Some(set_digest) = find_constant_version(client, pool, &version).await?
    {
        version = set_digest.to_string();
    }
    let version = Some(version);
    let manifest =
        client.get_manifest(pool, &VersionParameters { version, ..Default::default() }).await?;
    let (set_digest, directory) =
        (manifest.set_digest, create_cache_directory()?.join(PARENT_DIRECTORY));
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
        client.download_model(pool, &VersionParameters::for_digest(set_digest), &path).await?;
    }
    Parent::open(set_digest, &path)
}

/// The minimum length excludes a short channel name that consists of hexadecimal digits.
fn is_digest_prefix(text: &str, set_digest: Hash) -> bool {
    text.len() >= MIN_PREFIX_LENGTH && set_digest.to_string().starts_with(text)
}

impl Parent {
    fn open(set_digest: Hash, path: &Path) -> Result<Self> {
        Ok(Self {
            set_digest,
            model: Arc::new(CheckpointReader::open(&[path])?),
            path: path.into(),
        })
    }

    /// Downloads the version that the Hub commit or the config of the weights at `path` names.
    pub async fn fetch_origin(client: &Client, pool: &PoolAddress, path: &Path) -> Result<Origin> {
        let mark = path.parent().and_then(read_mark).map(|set_digest| set_digest.to_string());
        let Some(version) = read_commit_prefix(path).or(mark) else { return Ok(Origin::Unknown) };
        let error = match download_parent(client, pool, &version, false).await {
            Ok(parent) => return Ok(Origin::Available(parent)),
            Err(error) => error,
        };
        let code = error.downcast_ref::<ClientError>().and_then(ClientError::get_code);
        match code.or(error.downcast_ref::<ApiError>().map(|it| it.code)) {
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

    /// `text` is the output of a `pull` if that path exists, and otherwise a version. Unless
    /// `is_forced` or `text` is a digest, it must be the version in the config at `input_path`.
    pub async fn resolve(
        client: &Client,
        pool: &PoolAddress,
        text: &str,
        input_path: &Path,
        is_forced: bool,
    ) -> Result<Self> {
        let marked_version =
            if is_forced { None } else { find_marked_version(client, pool, input_path).await? };
        let needs_evidence = !is_forced && marked_version.is_none();
        if needs_evidence {
            check_single_version(Path::new(text), input_path)?;
        }
        let parent = match Path::new(text) {
            path if path.exists() => open_pulled_parent(client, pool, path, needs_evidence).await?,
            _ => download_parent(client, pool, text, needs_evidence).await?,
        };
        // A resumed `Trainer` restores the weights but not the config, so a mark can be stale.
        let is_digest = !Path::new(text).exists() && is_digest_prefix(text, parent.set_digest);
        if let Some(expected) = marked_version.filter(|it| !is_digest && *it != parent.set_digest) {
            let message = format!(
                "{VERSION_KEY} in the input's config is version {expected}, but --parent {text} is version {}. If the training resumed from a checkpoint, give --parent the digest of the version that its first run loaded; otherwise pass --parent {expected}",
                parent.set_digest
            );
            bail!(ApiError::new(ErrorCode::InvalidParameter, message));
        }
        Ok(parent)
    }
}

/// `origin` says from which version the input was trained, and how that is known.
fn describe_inheritance(origin: &str) -> ApiError {
    let message = format!(
        "the input {origin}, so its delta may repeat other teams' contributions, even after their retraction; push it to a new slot with --parent and the version or the directory that the training started from. If it started from the pool's base, pass --force instead"
    );
    ApiError::new(ErrorCode::InvalidPayload, message)
}

/// Pushes the checkpoint or the adapter at `path`, whose `upload` is relative to the base, unless it
/// contains the contributions of other teams. The node searches for its parent during the upload.
pub async fn push_unless_inherited(
    client: &Client,
    pool: &PoolAddress,
    parameters: &PushParameters,
    upload: Upload,
    path: &Path,
) -> Result<(PushResponse, u64)> {
    let marked_version = find_marked_version(client, pool, path).await?;
    let adapted_directory = find_adapted_directory(path).filter(|_| marked_version.is_none());
    if let Some(directory) = &adapted_directory {
        check_single_version(directory, path)?;
    }
    let set_digest = marked_version
        .or_else(|| Some(find_pulled_model(path)?.0))
        .or_else(|| Some(find_pulled_model(&adapted_directory?)?.0));
    // The node cannot tell whose contributions a version has, if it does not have that version.
    if let Some(set_digest) = set_digest
        && let Err(code) = find_model_hash(client, pool, set_digest).await?
        && (code == ErrorCode::VersionGone || marked_version.is_some())
        // The version without contributions is the base.
        && set_digest != compute_set_digest(&client.get_pool(pool).await?.recipe_hash, &[])
    {
        bail!(describe_inheritance(&format!("was trained from version {set_digest} ({code})")));
    }
    let delta = upload.get_source().clone();
    let sample = Sample::read(&*delta, delta.get_layout()).map_err(CheckpointError::from)?;
    let query = ParentQuery { set_digest, tensors: sample.into_tensors() };
    let (upload, sender) = upload.require_approval();
    // The sender outlives a refusal, so that the refusal is the error that the user sees.
    let mut sender = Some(sender);
    let check_lineage = async {
        if let Some(parent) = client.find_parent(pool, &query).await?.parent {
            bail!(describe_inheritance(&match set_digest == Some(parent) {
                true => format!("was trained from version {parent}"),
                false => format!("seems to be trained from version {parent} or a similar one"),
            }));
        }
        let _ = sender.take().map(|sender| sender.send(()));
        Ok(())
    };
    let push = async { Ok(client.push_upload(pool, parameters, &upload).await?) };
    Ok(tokio::try_join!(check_lineage, push)?.1)
}
