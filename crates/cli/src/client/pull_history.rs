//! Samples of the versions that `pull` has replaced in an output. A checkpoint without a version mark
//! may have been trained from any of them.

use std::{
    cmp::Ordering,
    collections::BTreeSet,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use mergemesh_api::{ApiError, ErrorCode, PoolAddress, VersionParameters};
use mergemesh_checkpoint::{CheckpointError, ParentEvidence, Sample, SampledUpdate};
use mergemesh_client::{Client, StagedFile};
use mergemesh_codec::PayloadSource;
use mergemesh_tensor::CheckpointReader;
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::parent::{Parent, read_set_digest};

const HISTORY_SUFFIX: &str = "history";
/// This file has the parent's set digest and a sample of the delta of the last push since a pull.
const PUSH_SUFFIX: &str = "pushed";
/// Each sample has at most 256 KiB.
const MAX_VERSION_COUNT: usize = 16;

#[derive(Serialize, Deserialize)]
struct ReplacedVersion {
    set_digest: Hash,
    sample: Sample,
}

#[derive(Default, Serialize, Deserialize)]
struct History {
    /// Earliest first.
    versions: Vec<ReplacedVersion>,
    /// The index in `versions` of the last push's parent, and a sample of its delta. The current model
    /// has the index `versions.len()`.
    last_push: Option<(usize, Sample)>,
}

pub fn get_sidecar_path(model_path: &Path, suffix: &str) -> PathBuf {
    const MAX_FILE_NAME_SIZE: usize = 255;
    let name = model_path.file_name().unwrap_or_default().to_string_lossy();
    let mut sidecar_name = format!(".mergemesh-{name}.{suffix}");
    if sidecar_name.len() > MAX_FILE_NAME_SIZE {
        sidecar_name = format!(".mergemesh-{}.{suffix}", Hash::hash_bytes(name.as_bytes()));
    }
    model_path.with_file_name(sidecar_name)
}

/// Returns the history of the model with `set_digest`, or `None` if it lacks a possible parent.
fn read_history(model_path: &Path, set_digest: Hash) -> Option<History> {
    let mut history: History = match fs::read(get_sidecar_path(model_path, HISTORY_SUFFIX)) {
        Err(error) if error.kind() == ErrorKind::NotFound => History::default(),
        result => postcard::from_bytes::<Option<_>>(&result.ok()?).ok()??,
    };
    // A pull that has failed or was killed has not replaced the version that it added.
    history.versions.pop_if(|version| version.set_digest == set_digest);
    let bytes = fs::read(get_sidecar_path(model_path, PUSH_SUFFIX)).unwrap_or_default();
    if let Ok((parent, delta)) = postcard::from_bytes::<(Hash, Sample)>(&bytes)
        && parent == set_digest
    {
        history.last_push = Some((history.versions.len(), delta));
    }
    Some(history)
}

impl History {
    /// Returns `None` if that drops a version that no push has followed.
    fn add_version(mut self, version: ReplacedVersion) -> Option<Self> {
        self.versions.push(version);
        if self.versions.len() > MAX_VERSION_COUNT {
            let (index, delta) = self.last_push?;
            self.versions.remove(0);
            self.last_push = Some((index.checked_sub(1)?, delta));
        }
        Some(self)
    }
}

/// Adds the pulled model at `model_path`, if there is one, to its history before `next_digest` replaces it.
pub fn record_replacement(model_path: &Path, next_digest: Hash) -> Result<()> {
    let set_digest = read_set_digest(model_path).filter(|it| *it != next_digest);
    let Some(set_digest) = set_digest else { return Ok(()) };
    let Some(history) = read_history(model_path, set_digest) else { return Ok(()) };
    let model = CheckpointReader::open(&[model_path]).ok();
    let sample = model.and_then(|it| Sample::read_parameters(&it, it.get_layout()).ok());
    let history =
        sample.and_then(|sample| history.add_version(ReplacedVersion { set_digest, sample }));
    let path = get_sidecar_path(model_path, HISTORY_SUFFIX);
    let write_file = |bytes: &[u8]| StagedFile::write(&path, bytes)?.persist(&path);
    // An empty file fits on a full disk, and counts as an incomplete history.
    write_file(&postcard::to_stdvec(&history)?)
        .or_else(|_| write_file(&[]))
        .with_context(|| format!("cannot write {path:?}"))?;
    let push_path = get_sidecar_path(model_path, PUSH_SUFFIX);
    if push_path.exists() {
        // A file that remains has the digest of another model, and so is ignored.
        let _ = fs::remove_file(push_path);
    }
    Ok(())
}

/// Records that a checkpoint with the sample `delta` was pushed with `parent`.
pub fn record_push(parent: &Parent, delta: &Sample) {
    // Without the file, as in a read-only directory, the next push needs more evidence.
    if let Ok(bytes) = postcard::to_stdvec(&(parent.set_digest, delta)) {
        let _ = fs::write(get_sidecar_path(&parent.path, PUSH_SUFFIX), bytes);
    }
}

/// Returns false if the pool confirms that no contribution of a version is retracted.
async fn may_have_retraction(
    client: &Client,
    pool: &PoolAddress,
    set_digest: Hash,
) -> Result<bool> {
    match client.get_manifest(pool, &VersionParameters::for_digest(set_digest)).await {
        Ok(manifest) => Ok(!manifest.retracted.is_empty()),
        Err(error) => match error.get_code() {
            Some(ErrorCode::VersionNotFound | ErrorCode::VersionGone) => Ok(true),
            _ => Err(error.into()),
        },
    }
}

/// Fails if the checkpoint whose `delta` is relative to `parent` may have been trained from a version
/// that `pull` has replaced there. `missing_names` are the tensors that the checkpoint lacks. Returns
/// the sample for [`record_push`].
pub async fn check_replaced_versions(
    client: &Client,
    pool: &PoolAddress,
    parent: &Parent,
    delta: &dyn PayloadSource,
    missing_names: &[String],
) -> Result<Sample> {
    let Parent { set_digest, model, path, .. } = parent;
    let create_error = |cause: String| {
        let message = format!(
            "the checkpoint has no record of the version that its training started from, and {path:?} has had several. {cause}. Give --parent that version's digest. If it is the current one, pass --parent {set_digest}"
        );
        ApiError::new(ErrorCode::InvalidParameter, message)
    };
    let Some(History { versions, last_push }) = read_history(path, *set_digest) else {
        bail!(create_error(format!(
            "Their samples are incomplete, as after {MAX_VERSION_COUNT} pulls without a push"
        )));
    };
    let update = Sample::read_parameters(&**model, model.get_layout())
        .and_then(|it| SampledUpdate::read(it, (delta, delta.get_layout()), missing_names))
        .map_err(CheckpointError::from)?;
    let (push_index, pushed_delta) = last_push.unzip();
    let mut candidates = BTreeSet::new();
    for (index, version) in
        versions.iter().enumerate().filter(|(_, it)| it.set_digest != *set_digest)
    {
        let predecessors = versions[..index].iter().map(|it| &it.sample);
        let is_candidate =
            match update.compare_with(&version.sample, predecessors, pushed_delta.as_ref()) {
                ParentEvidence::CurrentVersion => false,
                ParentEvidence::EarlierVersion => true,
                // In a loop of pull, train and push, a push ends the use of its parent. That assumption
                // must not bring a retracted contribution back.
                ParentEvidence::Inconclusive => match push_index.cmp(&Some(index)) {
                    Ordering::Less => true,
                    Ordering::Equal => {
                        may_have_retraction(client, pool, version.set_digest).await?
                    }
                    Ordering::Greater => false,
                },
            };
        candidates.extend(is_candidate.then(|| version.set_digest.to_string()));
    }
    if !candidates.is_empty() {
        let names = Vec::from_iter(candidates).join(" or ");
        bail!(create_error(format!("Its weights do not exclude the earlier version {names}")));
    }
    Ok(update.into_delta())
}
