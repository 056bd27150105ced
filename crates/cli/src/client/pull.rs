//! `pull`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use mergemesh_api::{Manifest, PoolAddress, VersionParameters};
use mergemesh_client::Client;
use serde_json::json;

use super::{
    pool::format_file_conflicts,
    prefix::{resolve_contribution, resolve_pool, resolve_version},
};
use crate::{
    module_files::write_module_files,
    output::{Output, format_fields, write_json_file},
    process::run_until_terminated,
};

#[derive(Args)]
pub struct PullArguments {
    pool: String,
    /// A file if the path ends in .safetensors, otherwise a model directory
    #[arg(long, value_name = "PATH")]
    output: PathBuf,
    /// A set digest, a unique prefix of one, a pin or latest [default: the lockfile's, else latest]
    #[arg(long, value_name = "DIGEST|PIN")]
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
    Ok(parameters)
}

/// Returns the parameters that select the lockfile's version, whose model hash the node confirms.
async fn select_locked_version(
    client: &Client,
    pool: &PoolAddress,
    path: &Path,
) -> Result<VersionParameters> {
    let locked =
        mergemesh_checkpoint::read_json_file::<Manifest>(path).context("cannot read lockfile")?;
    let version =
        VersionParameters { version: Some(locked.set_digest.to_string()), ..Default::default() };
    let model_hash = client.get_manifest(pool, &version).await?.model_hash;
    ensure!(
        model_hash == locked.model_hash,
        "lockfile {path:?} has model hash {}, but its version has {model_hash}",
        locked.model_hash
    );
    Ok(version)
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
    let mut path = arguments.output;
    let mut conflicting_files = Vec::new();
    if !path.as_os_str().as_encoded_bytes().ends_with(b".safetensors") {
        run_until_terminated(async { Ok(client.download_files(&pool, &path).await?) }).await?;
        conflicting_files = client.get_pool(&pool).await?.conflicting_files;
        path.push(mergemesh_api::MODEL_FILE_NAME);
    }
    let model = run_until_terminated(async {
        let Some(lockfile) = lockfile else {
            return Ok(client.download_model(&pool, &version, &path).await?);
        };
        let (model, manifest) = client.download_model_with_manifest(&pool, &version, &path).await?;
        write_json_file(&lockfile, &manifest)?;
        Ok(model)
    })
    .await?;
    write_module_files(&path)?;
    let mut value = json!(model);
    value["output"] = path.to_string_lossy().into();
    let mut rows = format_fields!(
        "set digest" => model.set_digest,
        "model hash" => model.model_hash,
        "bytes" => model.size,
        "output" => path.display(),
    );
    if let Some(path) = existing_lockfile {
        let note = format!("{} (--version latest updates it)", path.display());
        rows.extend(format_fields!("locked by" => note));
    }
    rows.extend(format_file_conflicts(&conflicting_files));
    value["conflicting_files"] = json!(conflicting_files);
    if model.retracted_count > 0 {
        // The model's headers list only the first ids.
        let digest =
            VersionParameters { version: Some(model.set_digest.to_string()), ..Default::default() };
        let retracted = client.get_manifest(&pool, &digest).await?.retracted;
        rows.extend(retracted.iter().flat_map(|id| format_fields!("since retracted" => id)));
        value["retracted"] = json!(retracted);
    }
    output.print_result(&value, rows)
}
