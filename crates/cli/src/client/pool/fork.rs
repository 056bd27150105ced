//! `pool fork`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
};

use anyhow::Result;
use clap::Args;
use mergemesh_api::{
    ErrorCode, ForkParameters, ForkPlan, PoolAddress, PoolSummary, WaitParameters,
};
use mergemesh_checkpoint::{CONFIG_NAME, Source};
use mergemesh_client::{BaseReference, Client};
use mergemesh_types::Hash;

use super::{read_version_digest, store_pool_files};
use crate::{
    client::{
        parent::{find_model_hash, find_origin_digest},
        prefix::{resolve_generation, resolve_version},
        upload::FILE_DIRECTORY,
        version_mark::find_mark,
        wait::WaitArguments,
    },
    output::{Output, format_fields, join_values},
    prepare::{PayloadFile, create_cache_directory},
    recipe::RecipeArguments,
};

#[derive(Args)]
pub struct ForkArguments {
    /// The name or address of the pool to fork
    pool: String,
    /// The name of the new pool
    new: String,
    /// A set digest, a unique prefix of one, a pin or a channel
    #[arg(long, value_name = "DIGEST|NAME", default_value = "latest")]
    version: String,
    /// Make the version's model the base of a pool without contributions, for the next round
    #[arg(long, group = "new_base")]
    fold: bool,
    /// Carry the contributions onto this base: a safetensors file or a model directory
    #[arg(long, value_name = "PATH", group = "new_base")]
    base: Option<PathBuf>,
    /// Carry the contributions onto the base of this pool
    #[arg(long, value_name = "POOL", group = "new_base")]
    base_pool: Option<String>,
    /// Declare that the new base was not trained from the version, although a sample resembles it
    #[arg(long, requires = "new_base", conflicts_with = "fold")]
    independent_base: bool,
    #[command(flatten)]
    recipe: RecipeArguments,
    #[command(flatten)]
    wait: WaitArguments,
}

async fn fetch_config(client: &Client, pool: &PoolAddress) -> Result<Option<Vec<u8>>> {
    let mut files = client.list_local_files(pool).await?;
    files.retain(|file| file.name == CONFIG_NAME);
    if files.is_empty() {
        return Ok(None);
    }
    let directory = create_cache_directory()?.join(FILE_DIRECTORY);
    let paths = client.fetch_files(pool, &files, &BTreeMap::new(), &directory).await?;
    Ok(Some(fs::read(&paths[CONFIG_NAME])?))
}

/// Returns a version that the base of `pool` is or was trained from, preferably one of `source`.
/// A fork onto another pool's base keeps its own config, so that pool's mark counts too.
async fn fetch_base_mark(
    client: &Client,
    source: &PoolAddress,
    pool: &PoolAddress,
) -> Result<Option<Hash>> {
    let (summary, list) = tokio::try_join!(client.get_pool(pool), client.list_pools())?;
    let mut base_hashes = BTreeSet::from([BaseReference::from_summary(&summary)?.hash]);
    for ancestor in &summary.ancestors {
        if ancestor.folded_base_hash.is_some_and(|it| base_hashes.contains(&it)) {
            base_hashes.insert(ancestor.base_hash);
        }
    }
    let creators = list.pools.iter().filter(|it| {
        it.ancestors.is_empty()
            && BaseReference::from_summary(it).is_ok_and(|it| base_hashes.contains(&it.hash))
    });
    let other_pools = creators.map(PoolSummary::get_address).filter(|it| it != pool);
    let mut first_mark = None;
    for pool in [pool.clone()].into_iter().chain(other_pools) {
        let config = fetch_config(client, &pool).await?.unwrap_or_default();
        let mark = find_mark(&config).filter(|it| Some(*it) != first_mark);
        if let Some(set_digest) = mark
            && find_model_hash(client, source, set_digest).await? != Err(ErrorCode::VersionNotFound)
        {
            return Ok(mark);
        }
        first_mark = first_mark.or(mark);
    }
    Ok(first_mark)
}

pub async fn fork_pool(client: &Client, arguments: ForkArguments, output: Output) -> Result<()> {
    let ForkArguments {
        pool,
        new: name,
        version,
        fold,
        base,
        base_pool,
        independent_base,
        recipe,
        wait,
    } = arguments;
    let base = base.as_deref().map(Source::open_base).transpose()?;
    let file_paths = base.as_ref().map(Source::list_pool_files).transpose()?.unwrap_or_default();
    let base_pool = match base_pool {
        Some(text) => Some(resolve_generation(client, &text).await?),
        None => None,
    };
    let source = resolve_generation(client, &pool).await?;
    let version = Some(resolve_version(client, &source, version).await?);
    let base_version = match (&base, &base_pool) {
        (Some(base), _) => (find_origin_digest(client, &source, &base.list_shard_paths()[0])
            .await?)
            .or_else(|| read_version_digest(base)),
        (None, Some(pool)) => fetch_base_mark(client, &source, pool).await?,
        (None, None) => None,
    };
    let base = base.as_ref().map(PayloadFile::join_shards).transpose()?;
    let parameters = ForkParameters {
        name,
        version,
        fold: fold.then_some(true),
        base_pool: base_pool.map(|it| it.to_string()),
        base_version,
        independent_base: independent_base.then_some(true),
        omit_files: (!file_paths.is_empty()).then_some(true),
        recipe: recipe.into(),
        ..Default::default()
    };
    let response = client.fork_pool(&source, parameters, base.as_ref().map(|it| &*it.path)).await?;
    let ForkPlan {
        pool,
        recipe_hash,
        generation,
        source_digest,
        set_digest,
        contribution_count,
        ..
    } = &response.plan;
    let rows = format_fields!(
        "pool" => pool,
        "recipe hash" => recipe_hash,
        "source digest" => source_digest,
        "set digest" => set_digest,
        "contributions" => contribution_count,
        "duplicate" => response.duplicate,
        "replicas" => join_values(&response.replicas, " "),
        "regions" => join_values(&response.replica_regions, " "),
    );
    let fork = PoolAddress::with_generation(pool, *recipe_hash, *generation);
    store_pool_files(client, &fork, &file_paths).await?;
    let condition = WaitParameters { write: response.write_id, ..Default::default() };
    wait.finish_write(client, &fork, condition, (response, rows), output).await
}
