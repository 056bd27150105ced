//! The lockfiles of `pull`.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use mergemesh_api::{ErrorCode, IdList, Manifest, PoolAddress, VersionParameters, WeightList};
use mergemesh_client::{Client, DownloadedModel};
use mergemesh_merge::Recipe;
use mergemesh_types::{Contribution, ContributionSet, Hash};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Map, Value, json};

use crate::output::write_json_file;

/// A larger set has no origins in its lockfile, since each takes a request.
const MAX_ORIGIN_COUNT: usize = 1000;
const CONCURRENT_REQUEST_COUNT: usize = 8;

/// The hashes of a pool's config and tokenizer files, by name.
pub type FileHashes = BTreeMap<String, Hash>;

/// Tells a reader of the lockfile where to find a contribution's input.
#[derive(Serialize, Deserialize)]
struct Origin {
    team: String,
    label: String,
}

#[derive(Serialize, Deserialize)]
pub struct Lockfile {
    #[serde(flatten)]
    manifest: Manifest,
    /// Only the node that derived a variant has it in its history, so another one derives it again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    derived_from: Option<VersionParameters>,
    /// By contribution id.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    origins: BTreeMap<Hash, Origin>,
    /// The set digest does not cover these. Only the pull of a directory lists them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    files: FileHashes,
}

pub async fn create_lockfile(
    client: &Client,
    pool: &PoolAddress,
    manifest: Manifest,
    version: &VersionParameters,
    files: FileHashes,
) -> Lockfile {
    let entries =
        manifest.contributions.iter().filter(|_| manifest.contributions.len() <= MAX_ORIGIN_COUNT);
    let fetch_origin = async |id: Hash| {
        let entry = client.get_contribution(pool, &id).await.ok()?;
        Some((id, Origin { team: entry.team, label: entry.label }))
    };
    // The model has been downloaded, so the lockfile is written even if the nodes stop answering.
    let results = stream::iter(entries).map(|entry| fetch_origin(entry.contribution_id));
    let origins = results
        .buffered(CONCURRENT_REQUEST_COUNT)
        .scan((), |_, origin| ready(origin))
        .collect()
        .await;
    let derived_from = version.is_variant().then(|| version.clone());
    Lockfile { manifest, derived_from, origins, files }
}

/// A lockfile during the replacement of its output, which is a separate rename.
#[derive(Serialize, Deserialize)]
struct MarkedLockfile<T> {
    #[serde(flatten)]
    lockfile: T,
    /// The set digests and model hashes of the other versions that the output may have.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pending_versions: BTreeMap<Hash, Hash>,
}

/// Fails if a pull has not finished, since the lockfile may then not describe its output.
pub fn read_lockfile<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let MarkedLockfile { lockfile, pending_versions } =
        mergemesh_checkpoint::read_json_file(path).context("cannot read lockfile")?;
    let Some(set_digest) = pending_versions.keys().next() else { return Ok(lockfile) };
    bail!(
        "a pull of version {set_digest} has not finished writing lockfile {path:?}, so its output may have \
         either version; repeat that pull, or pass --version with a set digest, which rewrites the lockfile"
    )
}

/// Notes in the lockfile at `path`, if there is one, that its output is about to become `model`. Returns
/// its earlier content.
pub fn mark_lockfile(path: &Path, model: &DownloadedModel) -> Result<Option<Value>> {
    let Ok(mut marked) = mergemesh_checkpoint::read_json_file::<MarkedLockfile<Map<_, _>>>(path)
    else {
        return Ok(None);
    };
    let content = json!(marked);
    marked.pending_versions.insert(model.set_digest, model.model_hash);
    write_json_file(path, &marked).map(|()| Some(content))
}

/// Fails if the lockfile at `path` and the weights at `model_path` would overwrite each other.
pub fn check_lockfile_path(path: &Path, model_path: &Path) -> Result<()> {
    let resolve_path = |path: &Path| path.canonicalize().or_else(|_| std::path::absolute(path));
    ensure!(
        resolve_path(path)? != resolve_path(model_path)?,
        "the output is also the lockfile {path:?}; choose another --output or --lockfile"
    );
    Ok(())
}

/// Returns the team and the label of a contribution, if the lockfile at `path` has them.
pub fn describe_origin(path: &Path, contribution_id: Hash) -> Option<String> {
    let lockfile: Lockfile = mergemesh_checkpoint::read_json_file(path).ok()?;
    let Origin { team, label } = lockfile.origins.get(&contribution_id)?;
    Some(format!("team {team:?} with label {label:?}"))
}

/// Returns the first contribution of `entries` that `others` lacks, or has with another weight.
fn find_extra<'a>(
    entries: &'a [Contribution],
    others: &[Contribution],
) -> Option<&'a Contribution> {
    let others: ContributionSet = others.iter().copied().collect();
    entries.iter().find(|entry| !others.contains(entry))
}

/// Fails unless `locked` describes the version `actual`, so that no edit is silently ignored.
fn compare_manifests(path: &Path, locked: &Manifest, actual: &Manifest) -> Result<()> {
    let set_digest = locked.set_digest;
    let extra = find_extra(&locked.contributions, &actual.contributions).map(|entry| {
        format!("lists contribution {} with weight {}, unlike", entry.contribution_id, entry.weight)
    });
    let missing = find_extra(&actual.contributions, &locked.contributions)
        .map(|entry| format!("lacks contribution {} of", entry.contribution_id));
    if let Some(difference) = extra.or(missing) {
        bail!(
            "lockfile {path:?} {difference} its set digest {set_digest}; to change the set, \
             pass --version {set_digest} with --with ID or --without ID, which rewrites the lockfile"
        );
    }
    // A JSON tool may write a number in another form.
    let parse_recipe = |manifest: &Manifest| Recipe::deserialize(&manifest.recipe).ok();
    ensure!(
        locked.recipe == actual.recipe
            || parse_recipe(locked).is_some_and(|recipe| Some(recipe) == parse_recipe(actual)),
        "lockfile {path:?} has recipe {}, but its version has {}",
        locked.recipe,
        actual.recipe
    );
    ensure!(
        locked.model_hash == actual.model_hash,
        "lockfile {path:?} has model hash {}, but its version has {}",
        locked.model_hash,
        actual.model_hash
    );
    Ok(())
}

/// Gives the contributions that `variant` adds the weights of `locked`, since an activation may have
/// changed theirs.
fn add_locked_weights(variant: VersionParameters, locked: &Manifest) -> VersionParameters {
    let find_weight = |id: &Hash| {
        Some(locked.contributions.iter().find(|entry| entry.contribution_id == *id)?.weight)
    };
    let weights: Option<Vec<_>> = IdList::get_ids(&variant.with).iter().map(find_weight).collect();
    let with_weights = weights.filter(|weights| !weights.is_empty()).map(WeightList);
    VersionParameters { with_weights, ..variant }
}

/// Returns `variant`, which gives `actual` since a slot has changed, with the ids that make it give
/// `locked` again.
fn correct_variant(
    variant: &VersionParameters,
    locked: &Manifest,
    actual: &Manifest,
) -> Result<VersionParameters> {
    let actual_set: ContributionSet = actual.contributions.iter().copied().collect();
    let locked_set: ContributionSet = locked.contributions.iter().copied().collect();
    let extend_ids = |ids, entries: Vec<&Contribution>| {
        let mut ids = BTreeSet::from_iter(IdList::get_ids(ids).iter().copied());
        ids.extend(entries.iter().map(|entry| entry.contribution_id));
        IdList::new(Vec::from_iter(ids))
    };
    let missing = locked.contributions.iter().filter(|it| !actual_set.contains(it));
    let extra =
        actual.contributions.iter().filter(|it| !locked_set.contains_id(&it.contribution_id));
    let with = extend_ids(&variant.with, missing.collect())?;
    let without = extend_ids(&variant.without, extra.collect())?;
    Ok(add_locked_weights(VersionParameters { with, without, ..variant.clone() }, locked))
}

/// Fails unless `actual`, the digest that a node has derived, is the `locked` one.
pub fn check_derived_digest(path: &Path, locked: Hash, actual: Hash) -> Result<()> {
    ensure!(
        actual == locked,
        "lockfile {path:?} has set digest {locked}, but its derived_from now gives {actual}, since a \
         slot has changed or the file was edited; `merge --lockfile` rebuilds the model from its files"
    );
    Ok(())
}

/// Fails if the lockfile at `path` lists the files `locked`, and the pool has others.
pub fn check_locked_files(path: &Path, locked: &FileHashes, actual: &FileHashes) -> Result<()> {
    let names = locked.keys().chain(actual.keys()).map(String::as_str);
    let names = BTreeSet::from_iter(names.filter(|name| locked.get(*name) != actual.get(*name)));
    ensure!(
        locked.is_empty() || names.is_empty(),
        "lockfile {path:?} has other config or tokenizer files than the pool: {}. The pool was created \
         again, or got its files on two sides of a partition. To accept the pool's files, pass \
         --version with the lockfile's set digest, which rewrites the lockfile",
        Vec::from_iter(names).join(", ")
    );
    Ok(())
}

/// Returns the parameters that select the lockfile's version, whose whole manifest a node confirms,
/// its set digest and its files.
pub async fn select_locked_version(
    client: &Client,
    pool: &PoolAddress,
    path: &Path,
) -> Result<(VersionParameters, Hash, FileHashes)> {
    let Lockfile { manifest: locked, derived_from, files, .. } = read_lockfile(path)?;
    let derived_from = derived_from.map(|variant| add_locked_weights(variant, &locked));
    // A model of another recipe cannot be requested by its digest.
    let by_digest = VersionParameters::for_digest(locked.set_digest);
    let version = derived_from.clone().filter(VersionParameters::has_recipe);
    let mut version = version.unwrap_or_else(|| by_digest.clone());
    let mut actual = match (client.get_manifest(pool, &version).await, derived_from) {
        (Err(error), Some(variant)) if error.get_code() == Some(ErrorCode::VersionNotFound) => {
            version = variant;
            client.get_manifest(pool, &version).await?
        }
        (result, _) => result?,
    };
    if actual.set_digest != locked.set_digest {
        version = correct_variant(&version, &locked, &actual)?;
        actual = client.get_manifest(pool, &version).await?;
    }
    check_derived_digest(path, locked.set_digest, actual.set_digest)?;
    compare_manifests(path, &locked, &actual)?;
    Ok((if version.has_recipe() { version } else { by_digest }, locked.set_digest, files))
}
