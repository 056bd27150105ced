//! `pool fork`.

use anyhow::Result;
use clap::Args;
use mergemesh_api::{ForkParameters, ForkPlan, PoolAddress, WaitParameters};
use mergemesh_client::Client;

use crate::{
    client::{
        prefix::{resolve_generation, resolve_version},
        wait::WaitArguments,
    },
    output::{Output, format_fields, join_values},
    recipe::RecipeArguments,
};

#[derive(Args)]
pub struct ForkArguments {
    pool: String,
    /// The name of the new pool
    new: String,
    /// A set digest, a unique prefix of one, a pin or a channel
    #[arg(long, value_name = "DIGEST|NAME", default_value = "latest")]
    version: String,
    #[command(flatten)]
    recipe: RecipeArguments,
    #[command(flatten)]
    wait: WaitArguments,
}

pub async fn fork_pool(client: &Client, arguments: ForkArguments, output: Output) -> Result<()> {
    let ForkArguments { pool, new: name, version, recipe, wait } = arguments;
    let source = resolve_generation(client, &pool).await?;
    let version = Some(resolve_version(client, &source, version).await?);
    let parameters = ForkParameters {
        name,
        version,
        generation: None,
        manifest_hash: None,
        recipe: recipe.into(),
    };
    let response = client.fork_pool(&source, parameters).await?;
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
    let condition = WaitParameters { write: response.write_id, ..Default::default() };
    wait.finish_write(client, &fork, condition, (response, rows), output).await
}
