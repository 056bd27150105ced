//! `merge`.

use std::{
    fs,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use mergemesh_merge::{
    CheckpointPaths, DeltaFile, Manifest, OfflineMerge, Recipe, RecipeOptions, create_thread_pool,
    merge_files, merge_locked_files,
};
use mergemesh_types::Weight;
use serde_json::json;

use crate::{
    output::{Output, format_fields},
    recipe::RecipeArguments,
};

#[derive(Args)]
#[command(mut_arg("strategy", |argument| argument.required_unless_present("lockfile")))]
pub struct MergeArguments {
    /// The base model, a safetensors file
    #[arg(long, value_name = "PATH")]
    base: PathBuf,
    #[command(flatten)]
    recipe: RecipeArguments,
    /// Does not affect the result [default: the core count]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Reproduce the version that this manifest describes, with its recipe and weights
    #[arg(long, value_name = "FILE")]
    lockfile: Option<PathBuf>,
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Safetensors files, in any order
    #[arg(value_name = "DELTA")]
    deltas: Vec<PathBuf>,
}

pub fn run_merge(arguments: MergeArguments, output: Output) -> Result<()> {
    let MergeArguments { base, recipe, threads, lockfile, output: output_path, deltas } = arguments;
    let thread_pool = create_thread_pool(threads.map_or(0, NonZeroUsize::get))?;
    let (base, deltas) = (base.into(), deltas.into_iter().map(CheckpointPaths::from));
    let OfflineMerge { manifest, skipped_deltas } = match lockfile {
        Some(path) => {
            let manifest =
                read_lockfile(&path).context(format!("cannot read lockfile {path:?}"))?;
            check_recipe_flags(recipe, &manifest.recipe)?;
            merge_locked_files(
                &manifest,
                &base,
                &Vec::from_iter(deltas),
                &thread_pool,
                &output_path,
            )?
        }
        None => {
            let deltas: Vec<_> =
                deltas.map(|paths| DeltaFile { paths, weight: Weight::ONE }).collect();
            merge_files(&recipe.into(), &base, &deltas, &thread_pool, &output_path)?
        }
    };
    let mut rows = format_fields!(
        "set digest" => manifest.set_digest,
        "model hash" => manifest.model_hash,
        "contributions" => manifest.contributions.len(),
        "output" => output_path.display(),
    );
    let skipped_deltas: Vec<_> = skipped_deltas.iter().map(ToString::to_string).collect();
    for path in &skipped_deltas {
        rows.extend(
            format_fields!("skipped" => format!("{path} (duplicate, or not in the lockfile)")),
        );
    }
    // The JSON is itself a lockfile.
    let mut value = json!(manifest);
    value["skipped_deltas"] = skipped_deltas.into();
    output.print_result(&value, rows)
}

fn read_lockfile(path: &Path) -> Result<Manifest> {
    Ok(serde_json::from_str(fs::read_to_string(path)?.trim_start_matches('\u{feff}'))?)
}

/// Recipe flags may accompany a lockfile only if they agree with its `recipe`.
fn check_recipe_flags(flags: RecipeArguments, recipe: &Recipe) -> Result<()> {
    let options = RecipeOptions {
        strategy: flags.strategy.or(Some(recipe.get_strategy().to_string())),
        density: flags.density.or(Some(recipe.get_density().to_f64().to_string())),
        lambda: flags.lambda.or(Some(recipe.get_lambda().to_string())),
        normalize: flags.normalize.or(Some(recipe.is_normalized().to_string())),
        mask: flags.mask.or(Some(recipe.get_mask().to_string())),
    };
    ensure!(
        Recipe::new(recipe.get_base_payload_hash(), &options)? == *recipe,
        "the recipe flags contradict the lockfile's recipe {}",
        json!(recipe)
    );
    Ok(())
}
