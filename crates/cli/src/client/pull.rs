//! `pull`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use mergemesh_client::Client;
use serde_json::json;

use super::prefix::resolve_pool;
use crate::{
    output::{Output, format_fields, write_json_file},
    process::run_until_terminated,
};

#[derive(Args)]
pub struct PullArguments {
    pool: String,
    /// A file if the path ends in .safetensors, otherwise a model directory
    #[arg(long, value_name = "PATH")]
    output: PathBuf,
    /// Also write the version's manifest, from which `merge` reproduces the model
    #[arg(long, value_name = "FILE")]
    lockfile: Option<PathBuf>,
}

pub async fn pull_model(client: &Client, arguments: PullArguments, output: Output) -> Result<()> {
    let pool = resolve_pool(client, &arguments.pool).await?;
    let mut path = arguments.output;
    if !path.as_os_str().as_encoded_bytes().ends_with(b".safetensors") {
        run_until_terminated(async { Ok(client.download_files(&pool, &path).await?) }).await?;
        path.push(mergemesh_api::MODEL_FILE_NAME);
    }
    let model = run_until_terminated(async {
        let Some(lockfile) = arguments.lockfile else {
            return Ok(client.download_model(&pool, &Default::default(), &path).await?);
        };
        let (model, manifest) =
            client.download_model_with_manifest(&pool, &Default::default(), &path).await?;
        write_json_file(&lockfile, &manifest)?;
        Ok(model)
    })
    .await?;
    let mut value = json!(model);
    value["output"] = path.to_string_lossy().into();
    let rows = format_fields!(
        "set digest" => model.set_digest,
        "model hash" => model.model_hash,
        "bytes" => model.size,
        "output" => path.display(),
    );
    output.print_result(&value, rows)
}
