//! `pool delete`, `pool restore` and `pool list --deleted`. Each write names the generation and the
//! revision that the command first saw.

use anyhow::Result;
use mergemesh_api::{ApiError, ErrorCode, PoolSummary, RestoreParameters};
use mergemesh_client::Client;

use crate::{
    client::{
        prefix::{expand_address, resolve_pool},
        versions::{create_table, format_time},
    },
    output::{Output, format_fields, join_values},
};

fn format_short_address(pool: &PoolSummary) -> String {
    format!("{}@{:.12}.{}", pool.pool, pool.recipe_hash, pool.generation)
}

pub async fn list_deleted_pools(client: &Client, output: Output) -> Result<()> {
    let list = client.list_deleted_pools().await?;
    let rows = list.pools.iter().filter_map(|pool| {
        let deletion = pool.deletion.as_ref()?;
        Some(vec![
            format_short_address(pool),
            deletion.deleted_at_ms.map_or_else(|| "unknown".to_owned(), format_time),
            deletion.retained_count.to_string(),
            pool.pending_count.to_string(),
            deletion.unobserved_count.to_string(),
            if deletion.purge_count > 0 { "(the rest was purged)" } else { "" }.to_owned(),
        ])
    });
    let header = ["POOL", "DELETED", "RETAINED", "MISSING", "UNOBSERVED"];
    output.print_result(&list, create_table(&header, rows))
}

/// Returns the deleted and the existing pools that `text` selects.
async fn list_matching_pools(client: &Client, text: &str) -> Result<Vec<PoolSummary>> {
    let mut pools = client.list_deleted_pools().await?.pools;
    pools.extend(client.list_pools().await?.pools);
    let address = expand_address(text, &pools)?;
    pools.retain(|pool| address.matches_pool(&pool.get_address()));
    Ok(pools)
}

fn select_single_pool(text: &str, mut pools: Vec<PoolSummary>) -> Result<PoolSummary, ApiError> {
    if pools.len() <= 1 {
        let message = format!("pool {text} does not exist, or was purged");
        return pools.pop().ok_or_else(|| ApiError::new(ErrorCode::PoolNotFound, message));
    }
    let describe_pool = |pool: &PoolSummary| {
        let state = if pool.deletion.is_some() { "deleted" } else { "not deleted" };
        format!("{} ({state})", format_short_address(pool))
    };
    let descriptions: Vec<_> = pools.iter().map(describe_pool).collect();
    let message = format!("{text} names several pools; give one of {}", descriptions.join(", "));
    Err(ApiError::new(ErrorCode::Conflict, message))
}

pub async fn delete_pool(client: &Client, text: &str, purge: bool, output: Output) -> Result<()> {
    let pool = if purge {
        select_single_pool(text, list_matching_pools(client, text).await?)?
    } else {
        client.get_pool(&resolve_pool(client, text).await?).await?
    };
    let deleted = client.delete_pool(&pool, purge).await?;
    let mut rows = format_fields!(
        "deleted" => pool.get_address(),
        "purged" => deleted.purged,
        "replicas" => join_values(&deleted.replicas, " "),
        "regions" => join_values(&deleted.replica_regions, " "),
    );
    if !deleted.purged {
        let command = format!("mergemesh pool restore {}", format_short_address(&pool));
        rows.extend(format_fields!("to undo" => command));
    }
    output.print_result(&deleted, rows)
}

pub async fn restore_pool(
    client: &Client,
    text: &str,
    allow_missing: bool,
    output: Output,
) -> Result<()> {
    let (deleted, existing): (Vec<_>, _) = list_matching_pools(client, text)
        .await?
        .into_iter()
        .partition(|pool| pool.deletion.is_some());
    let pool = select_single_pool(text, if deleted.is_empty() { existing } else { deleted })?;
    // For a pool that exists, this repeats its last restore, whose outcome may have been unknown.
    let revision = pool.revision.checked_sub(u32::from(pool.deletion.is_none()));
    let revision = revision
        .ok_or_else(|| ApiError::new(ErrorCode::Conflict, format!("pool {text} is not deleted")))?;
    let purge_count = pool.get_purge_count();
    let parameters = RestoreParameters { revision, allow_missing, purge_count, head: pool.head };
    let restored = client.restore_pool(&pool.get_address(), &parameters).await?;
    let mut rows = format_fields!("restored" => pool.get_address(), "replicas" => join_values(&restored.replicas, " "), "regions" => join_values(&restored.replica_regions, " "));
    rows.extend(restored.missing.iter().flat_map(|owner| format_fields!("missing" => owner)));
    output.print_result(&restored, rows)
}
