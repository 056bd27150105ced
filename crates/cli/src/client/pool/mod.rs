//! `pool create`, `list` and `show`.

mod deletion;
mod fork;
mod policy;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::Subcommand;
use mergemesh_api::{ConflictingFiles, ErrorCode, PoolAddress, PoolSummary};
use mergemesh_checkpoint::Source;
use mergemesh_client::{Client, read_set_digest};
use mergemesh_types::Hash;
use serde_json::{Value, json};

use super::{prefix::resolve_pool, version_mark::read_mark, versions::create_table};
use crate::{
    output::{Output, SavedWrite, format_fields, join_values},
    prepare::PayloadFile,
    recipe::RecipeArguments,
};

#[derive(Subcommand)]
pub enum PoolCommand {
    /// Create a pool from a base model and a recipe (admin)
    ///
    /// Neither can change later. Repeating the command changes nothing.
    #[command(mut_arg("strategy", |argument| argument.required(true)))]
    Create {
        /// The new pool's name
        pool: String,
        /// The base model: a safetensors file, or a model directory with its config and tokenizer
        #[arg(long, value_name = "PATH")]
        base: PathBuf,
        #[command(flatten)]
        recipe: RecipeArguments,
    },
    /// List the pools
    List {
        /// List the deleted pools that can be restored or purged
        #[arg(long)]
        deleted: bool,
    },
    /// Show a pool's recipe, counts and served version
    Show {
        /// The pool's name or address
        pool: String,
    },
    /// Create a pool with the contributions of a version, or with its model as the base (admin)
    Fork(fork::ForkArguments),
    /// Show a pool's policy, or change it (admin)
    Policy {
        /// The pool's name or address
        pool: String,
        #[command(flatten)]
        changes: policy::PolicyChanges,
    },
    /// Stop serving a pool on every node. Its bytes are retained for `pool restore` (admin)
    Delete {
        /// The pool's name or address
        pool: String,
        /// Free the space at once and for good, also of a pool that is already deleted
        #[arg(long)]
        purge: bool,
    },
    /// Bring back a deleted pool with its contributions, retractions and pins (admin)
    Restore {
        /// The pool's name or address
        pool: String,
        /// Restore it even if some bytes are gone. They are pending until they are pushed again
        #[arg(long)]
        allow_missing: bool,
    },
}

pub async fn run_command(client: &Client, command: PoolCommand, output: Output) -> Result<()> {
    match command {
        PoolCommand::Create { pool, base, recipe } => {
            create_pool(client, &pool, &base, recipe, output).await
        }
        PoolCommand::List { deleted: false } => {
            let list = client.list_pools().await?;
            let header =
                ["POOL", "RECIPE", "STRATEGY", "BASE BYTES", "LIVE", "PENDING", "RETRACTED"];
            output
                .print_result(&list, create_table(&header, list.pools.iter().map(format_pool_row)))
        }
        PoolCommand::List { deleted: true } => deletion::list_deleted_pools(client, output).await,
        PoolCommand::Show { pool } => show_pool(client, &pool, output).await,
        PoolCommand::Fork(arguments) => fork::fork_pool(client, arguments, output).await,
        PoolCommand::Policy { pool, changes } => {
            policy::run_command(client, &pool, changes, output).await
        }
        PoolCommand::Delete { pool, purge } => {
            deletion::delete_pool(client, &pool, purge, output).await
        }
        PoolCommand::Restore { pool, allow_missing } => {
            deletion::restore_pool(client, &pool, allow_missing, output).await
        }
    }
}

/// Returns the digest in the header or the config of `base`.
fn read_version_digest(base: &Source) -> Option<Hash> {
    let path = &base.list_shard_paths()[0];
    read_set_digest(path).or_else(|| read_mark(path.parent()?))
}

async fn create_pool(
    client: &Client,
    name: &str,
    base_path: &Path,
    recipe: RecipeArguments,
    output: Output,
) -> Result<()> {
    let source = Source::open_base(base_path)?;
    let file_paths = source.list_pool_files()?;
    let base = PayloadFile::join_shards(&source)?;
    let base_version = read_version_digest(&source);
    let created = client.create_pool(name, &recipe.into(), &base.path, base_version).await?;
    let mut rows = format_fields!(
        "pool" => created.pool,
        "recipe hash" => created.recipe_hash,
        "duplicate" => created.duplicate,
        "replicas" => join_values(&created.replicas, " "),
        "regions" => join_values(&created.replica_regions, " "),
    );
    let pool = PoolAddress::with_generation(name, created.recipe_hash, created.generation);
    let file_names = store_pool_files(client, &pool, &file_paths).await?;
    if !file_names.is_empty() {
        rows.extend(format_fields!("files" => file_names.join(" ")));
    }
    let mut value = json!(created);
    value["files"] = file_names.into();
    output.print_result(&value, rows)
}

/// Stores the files of a new pool, and returns their names.
async fn store_pool_files(
    client: &Client,
    pool: &PoolAddress,
    paths: &BTreeMap<String, PathBuf>,
) -> Result<Vec<String>> {
    if paths.is_empty() {
        return Ok(Vec::new());
    }
    let stored = client.store_files(pool, paths).await.context(SavedWrite(
        "the pool exists, but storing its config and tokenizer files failed".into(),
    ))?;
    Ok(stored.files.into_iter().map(|file| file.name).collect())
}

fn format_value(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

fn format_pool_row(summary: &PoolSummary) -> Vec<String> {
    vec![
        summary.pool.clone(),
        format!("{:.12}", summary.recipe_hash),
        format_value(&summary.recipe["strategy"]),
        summary.base_size.to_string(),
        summary.live_count.to_string(),
        summary.pending_count.to_string(),
        summary.retracted_count.to_string(),
        if summary.conflicting_files.is_empty() { "" } else { "(files conflict)" }.to_owned(),
    ]
}

pub fn format_file_conflicts(conflicts: &[ConflictingFiles]) -> Vec<Vec<String>> {
    let format_conflict = |ConflictingFiles { bundle_hash, files, .. }: &ConflictingFiles| {
        let names = join_values(&files.iter().map(|file| &file.name).collect::<Vec<_>>(), " ");
        let text = format!("not served, but kept at /v1/payloads/{bundle_hash}: {names}");
        format_fields!("files conflict" => text)
    };
    conflicts.iter().flat_map(format_conflict).collect()
}

async fn show_pool(client: &Client, pool: &str, output: Output) -> Result<()> {
    let pool = resolve_pool(client, pool).await?;
    let summary = client.get_pool(&pool).await?;
    let version = match client.get_version(&pool).await {
        Err(error) if error.get_code() == Some(ErrorCode::CatchingUp) => None,
        result => Some(result?),
    };
    let mut rows = format_fields!("pool" => summary.pool, "recipe hash" => summary.recipe_hash, "generation" => summary.generation);
    for (name, value) in summary.recipe.as_object().into_iter().flatten() {
        rows.push(vec![format!("{}:", name.replace('_', " ")), format_value(value)]);
    }
    rows.extend(format_fields!(
        "base bytes" => summary.base_size,
        "live" => summary.live_count,
        "pending" => summary.pending_count,
        "inactive" => summary.inactive_count,
        "replaced" => summary.replaced_count,
        "retracted" => summary.retracted_count,
    ));
    for ancestor in &summary.ancestors {
        let action = if ancestor.folded_base_hash.is_some() { "folded" } else { "copied" };
        let suffix = if ancestor.deleted { " (deleted)" } else { "" };
        let text = format!("{}{suffix}, {action} at {}", ancestor.pool, ancestor.set_digest);
        rows.extend(format_fields!("ancestor" => text));
    }
    rows.extend(
        summary.base_retracted.iter().flat_map(|id| format_fields!("retracted in base" => id)),
    );
    rows.extend(summary.problems.iter().flat_map(|problem| format_fields!("problem" => problem)));
    rows.extend(format_file_conflicts(&summary.conflicting_files));
    if let Some(version) = version {
        rows.extend(format_fields!(
            "set digest" => version.set_digest,
            "model hash" => version.model_hash,
        ));
    }
    let mut value = json!(summary);
    value["version"] = json!(version);
    output.print_result(&value, rows)
}
