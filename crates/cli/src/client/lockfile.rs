//! The lockfiles of `pull`.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use mergemesh_api::{ErrorCode, Manifest, PoolAddress, VersionParameters};
use mergemesh_client::Client;
use mergemesh_types::{Contribution, ContributionSet};
use serde::{Deserialize, Serialize};

use crate::output::write_json_file;

#[derive(Serialize, Deserialize)]
struct Lockfile {
    #[serde(flatten)]
    manifest: Manifest,
    /// No node's history has a set from `--with` or `--without`, so it is derived again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    derived_from: Option<VersionParameters>,
}

pub fn write_lockfile(path: &Path, manifest: Manifest, version: &VersionParameters) -> Result<()> {
    let is_variant = version.with.is_some() || version.without.is_some();
    write_json_file(path, &Lockfile { manifest, derived_from: is_variant.then(|| version.clone()) })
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
    ensure!(
        locked.recipe == actual.recipe,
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

/// Returns the parameters that select the lockfile's version, whose whole manifest a node confirms.
pub async fn select_locked_version(
    client: &Client,
    pool: &PoolAddress,
    path: &Path,
) -> Result<VersionParameters> {
    let Lockfile { manifest: locked, derived_from } =
        mergemesh_checkpoint::read_json_file(path).context("cannot read lockfile")?;
    let version = VersionParameters::for_digest(locked.set_digest);
    let actual = match (client.get_manifest(pool, &version).await, derived_from) {
        (Err(error), Some(variant)) if error.get_code() == Some(ErrorCode::VersionNotFound) => {
            let derived = client.get_manifest(pool, &variant).await?;
            ensure!(
                derived.set_digest == locked.set_digest,
                "lockfile {path:?} has set digest {}, but its derived_from now gives {}, since a \
                 weight or a slot has changed; `merge --lockfile` rebuilds the model from its files",
                locked.set_digest,
                derived.set_digest
            );
            derived
        }
        (result, _) => result?,
    };
    compare_manifests(path, &locked, &actual)?;
    Ok(version)
}
