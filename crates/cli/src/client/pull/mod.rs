//! `pull`.

mod stale_files;
mod update;

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use mergemesh_api::{IdList, PoolAddress, VersionParameters};
use mergemesh_client::{Client, ModelRequest};
use serde_json::json;

use self::update::PullOutput;
use super::{
    lockfile::{select_locked_version, write_lockfile},
    pool::format_file_conflicts,
    prefix::{resolve_contribution, resolve_pool, resolve_version},
};
use crate::{
    output::{Output, format_fields},
    process::run_until_terminated,
};

#[derive(Args)]
pub struct PullArguments {
    pool: String,
    /// A file if the path ends in .safetensors, otherwise a model directory
    #[arg(long, value_name = "PATH")]
    output: PathBuf,
    /// A set digest, a unique prefix of one, a pin, a channel or latest [default: the lockfile's, else latest]
    #[arg(long, value_name = "DIGEST|NAME")]
    version: Option<String>,
    /// Pull the version in this file if it exists. Otherwise, or with a flag that selects a version, write it
    #[arg(long, value_name = "FILE")]
    lockfile: Option<PathBuf>,
    /// Require the latest version to contain this contribution
    #[arg(long, value_name = "ID", conflicts_with = "version")]
    includes: Option<String>,
    /// Require the latest version to reflect the retraction of this contribution
    #[arg(long, value_name = "ID", conflicts_with = "version")]
    excludes: Option<String>,
    /// Add these contributions to the version, each in place of its slot's other one
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    with: Vec<String>,
    /// Remove these contributions from the version
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    without: Vec<String>,
}

async fn resolve_ids(
    client: &Client,
    pool: &PoolAddress,
    texts: &[String],
) -> Result<Option<IdList>> {
    let mut ids = Vec::new();
    for text in texts {
        ids.push(resolve_contribution(client, pool, text).await?);
    }
    Ok(IdList::new(ids)?)
}

async fn select_version(
    client: &Client,
    pool: &PoolAddress,
    arguments: &PullArguments,
) -> Result<VersionParameters> {
    let mut parameters = VersionParameters::default();
    if let Some(version) = arguments.version.clone() {
        parameters.version = Some(resolve_version(client, pool, version).await?);
    }
    if let Some(id) = &arguments.includes {
        parameters.includes = Some(resolve_contribution(client, pool, id).await?);
    }
    if let Some(id) = &arguments.excludes {
        parameters.excludes = Some(resolve_contribution(client, pool, id).await?);
    }
    let with = resolve_ids(client, pool, &arguments.with).await?;
    let without = resolve_ids(client, pool, &arguments.without).await?;
    if with.is_some() || without.is_some() {
        // A retry then continues the same derivation, however often the version moves meanwhile.
        let origin = client.get_manifest(pool, &parameters).await?.set_digest;
        parameters = VersionParameters { with, without, ..VersionParameters::for_digest(origin) };
    }
    Ok(parameters)
}

pub async fn pull_model(client: &Client, arguments: PullArguments, output: Output) -> Result<()> {
    let pool = resolve_pool(client, &arguments.pool).await?;
    let mut version = select_version(client, &pool, &arguments).await?;
    let mut lockfile = arguments.lockfile;
    let existing_lockfile =
        lockfile.take_if(|path| version == VersionParameters::default() && path.exists());
    if let Some(path) = &existing_lockfile {
        version = select_locked_version(client, &pool, path).await?;
    }
    let target = PullOutput::new(arguments.output);
    let mut conflicting_files = Vec::new();
    if target.is_directory {
        conflicting_files = client.get_pool(&pool).await?.conflicting_files;
    }
    let request =
        ModelRequest { pool: &pool, parameters: &version, needs_manifest: lockfile.is_some() };
    let (model, manifest) = run_until_terminated(target.update(client, request)).await?;
    if let Some((path, manifest)) = lockfile.zip(manifest) {
        write_lockfile(&path, manifest, &version)?;
    }
    let path = &target.model_path;
    let mut value = json!(model);
    value["output"] = path.to_string_lossy().into();
    let mut rows = format_fields!(
        "set digest" => model.set_digest,
        "model hash" => model.model_hash,
        "bytes" => model.size,
        "output" => path.display(),
    );
    if model.unchanged {
        rows.extend(format_fields!("unchanged" => "the output already had this model"));
    }
    if let Some(path) = existing_lockfile {
        let note = format!("{} (--version latest updates it)", path.display());
        rows.extend(format_fields!("locked by" => note));
    }
    rows.extend(format_file_conflicts(&conflicting_files));
    value["conflicting_files"] = json!(conflicting_files);
    if model.retracted_count > 0 {
        // The model's headers list only the first ids.
        let digest = VersionParameters::for_digest(model.set_digest);
        let retracted = client.get_manifest(&pool, &digest).await?.retracted;
        rows.extend(retracted.iter().flat_map(|id| format_fields!("since retracted" => id)));
        value["retracted"] = json!(retracted);
    }
    output.print_result(&value, rows)
}
