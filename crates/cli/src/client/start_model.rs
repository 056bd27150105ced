//! `fetch-start`, with which the Python package finds the tensors that a training has changed.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use mergemesh_api::ParentQuery;
use mergemesh_client::Client;
use serde_json::json;

use super::{
    base_copy::BaseCopy,
    parent::{ParentKind, PoolBases, Selection},
    prefix::resolve_pool,
    upload::BASE_DIRECTORY,
};
use crate::{
    output::{Output, format_fields},
    prepare::create_cache_directory,
};

#[derive(Args)]
pub struct StartArguments {
    pool: String,
    /// As in `push`
    #[arg(long, value_name = "VERSION")]
    parent: Option<String>,
    /// As in `push`
    #[arg(long, value_name = "PATH")]
    base: Option<PathBuf>,
    /// Only list the versions that the team has last downloaded from the node
    #[arg(long)]
    list_downloads: bool,
    /// Only print the pool's address, its base and those of its ancestors
    #[arg(long)]
    list_bases: bool,
}

/// Prints the path of a verified copy of the model that `--parent` names now, or else of the base.
pub async fn fetch_start(client: &Client, arguments: StartArguments, output: Output) -> Result<()> {
    let summary = client.get_pool(&resolve_pool(client, &arguments.pool).await?).await?;
    let bases = PoolBases::from_summary(&summary)?;
    let (pool, base_digest) = (summary.get_address(), bases.base_digest);
    if arguments.list_bases {
        let value = json!({
            "address": pool.to_string(),
            "base_hash": bases.base_hash,
            "base_digest": base_digest,
            "ancestor_base_hashes": Vec::from_iter(summary.ancestors.iter().map(|it| it.base_hash)),
        });
        return output.print_result(&value, format_fields!("base" => bases.base_hash));
    } else if arguments.list_downloads {
        let query = ParentQuery::default();
        let versions = json!(client.find_parent(&pool, &query).await?.downloaded_versions);
        return output
            .print_result(&json!({"versions": versions}), format_fields!("versions" => versions));
    }
    let text = arguments.parent.unwrap_or_else(|| base_digest.to_string());
    let selection = Selection::resolve(client, &pool, &bases, &text).await?;
    let (set_digest, is_declared) = (selection.set_digest, selection.kind != ParentKind::Movable);
    let is_base = set_digest == base_digest;
    let is_cached = selection.local_copy.is_none();
    let path = if let Some(path) = arguments.base.filter(|_| is_base) {
        BaseCopy::open(&path, client.get_base_reference(&pool).await?.hash, false)?
            .wait_for_check()?;
        path
    } else if is_base {
        let directory = create_cache_directory()?.join(BASE_DIRECTORY);
        client.fetch_base(&client.get_base_reference(&pool).await?, &directory).await?
    } else {
        selection.fetch_model(client, &pool, &bases).await?.path
    };
    let value = json!({
        "path": path,
        "set_digest": set_digest,
        "is_base": is_base,
        "is_declared": is_declared,
        "is_cached": is_cached,
    });
    output.print_result(&value, format_fields!("path" => path.display()))
}
