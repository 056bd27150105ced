//! `fetch-start`, with which the Python package finds the tensors that a training has changed.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use mergemesh_api::ParentQuery;
use mergemesh_client::Client;
use serde_json::json;

use super::{parent::Parent, prefix::resolve_pool, upload::BASE_DIRECTORY};
use crate::{
    output::{Output, format_fields},
    prepare::create_cache_directory,
};

#[derive(Args)]
pub struct StartArguments {
    pool: String,
    /// The input of the push, whose config may name the version that was loaded
    path: PathBuf,
    /// As in `push`
    #[arg(long, value_name = "VERSION")]
    parent: Option<String>,
    /// Only list the versions that the team has last downloaded from the node
    #[arg(long)]
    list_downloads: bool,
}

/// Prints the path of a verified copy of the model that `push` subtracts with these `arguments`.
pub async fn fetch_start(client: &Client, arguments: StartArguments, output: Output) -> Result<()> {
    let pool = client.get_pool(&resolve_pool(client, &arguments.pool).await?).await?.get_address();
    if arguments.list_downloads {
        let query = ParentQuery { set_digest: None, tensors: Vec::new() };
        let versions = json!(client.find_parent(&pool, &query).await?.downloaded_versions);
        return output
            .print_result(&json!({"versions": versions}), format_fields!("versions" => versions));
    }
    let path = match &arguments.parent {
        Some(text) => Parent::resolve(client, &pool, text, &arguments.path, false).await?.path,
        None => {
            let directory = create_cache_directory()?.join(BASE_DIRECTORY);
            client.fetch_base(&client.get_base_reference(&pool).await?, &directory).await?
        }
    };
    output.print_result(&json!({"path": path}), format_fields!("path" => path.display()))
}
