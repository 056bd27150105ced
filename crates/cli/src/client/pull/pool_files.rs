//! Selects the config and tokenizer files of an output directory.

use std::path::Path;

use anyhow::Result;
use mergemesh_api::{FileEntry, PoolAddress};
use mergemesh_client::Client;

use super::stale_files::read_inventory;
use crate::output::print_warning;

/// A node that is cut off serves the files that it knows, as it does its version. That it knows none
/// is no reason to delete those of an earlier pull.
pub async fn list_pool_files(
    client: &Client,
    pool: &PoolAddress,
    directory: &Path,
) -> Result<Vec<FileEntry>> {
    if read_inventory(directory).iter().any(|(name, _)| !name.ends_with(".safetensors")) {
        return Ok(client.list_files(pool).await?);
    }
    let (files, is_confirmed) = client.list_known_files(pool).await?;
    if files.is_empty() && !is_confirmed {
        print_warning(&format!(
            "the node has no peers, and knows no config or tokenizer files of pool {pool}"
        ));
    }
    Ok(files)
}
