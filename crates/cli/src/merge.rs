//! `merge`.

use std::{
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use mergemesh_checkpoint::{
    CheckpointError, Conversion, Source, check_delta_content, check_delta_values, check_named_base,
    read_json_file, sample_base,
};
use mergemesh_merge::{
    CheckpointPaths, DeltaFile, Manifest, OfflineError, OfflineMerge, Recipe, RecipeOptions,
    merge_files, merge_locked_files,
};
use mergemesh_types::Weight;
use serde_json::json;

use crate::{
    client::{lockfile::describe_origin, parent::Parent, version_mark::read_mark},
    module_files::write_module_files,
    output::{Output, format_fields},
    prepare::{InputArguments, PayloadFile, format_omissions},
    recipe::RecipeArguments,
};

#[derive(Args)]
#[command(mut_arg("strategy", |argument| argument.required_unless_present("lockfile")))]
pub struct MergeArguments {
    /// The base model: a safetensors file or a model directory
    #[arg(long, value_name = "PATH")]
    base: PathBuf,
    #[command(flatten)]
    recipe: RecipeArguments,
    /// The merge spec version. An earlier one gives the bytes of a pool that has it [default: that
    /// of a new pool]
    #[arg(long, value_name = "N")]
    spec_version: Option<u32>,
    /// One weight for each DELTA, in their order [default: 1 for each]
    #[arg(long, value_name = "W,...", value_delimiter = ',', conflicts_with = "lockfile")]
    weights: Vec<Weight>,
    /// Does not affect the result [default: the core count]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Reproduce the version that this manifest describes, with its recipe and weights
    #[arg(long, value_name = "FILE")]
    lockfile: Option<PathBuf>,
    /// The output of a `pull` that an input was trained from and pushed with. Repeat it for several
    #[arg(long = "parent", value_name = "PATH", requires = "lockfile")]
    parents: Vec<PathBuf>,
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    input: InputArguments,
    /// Safetensors files, model directories or PEFT adapter directories, in any order
    #[arg(value_name = "DELTA")]
    deltas: Vec<PathBuf>,
}

pub fn run_merge(arguments: MergeArguments, output: Output) -> Result<()> {
    let MergeArguments {
        base,
        recipe,
        spec_version,
        mut weights,
        threads,
        lockfile,
        parents,
        output: output_path,
        input,
        deltas,
    } = arguments;
    let options = RecipeOptions { spec_version, ..recipe.into() };
    ensure!(
        weights.is_empty() || weights.len() == deltas.len(),
        "--weights has {} weights for {} deltas; give one for each",
        weights.len(),
        deltas.len()
    );
    weights.resize(deltas.len(), Weight::ONE);
    let thread_count = threads.map_or(0, NonZeroUsize::get);
    let thread_pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    let base = Source::open_base(&base)?;
    let open_parent = |path: &PathBuf| {
        let (parent, model_path) = Parent::open_pulled(path)?;
        check_output_differs(&Source::open(&model_path)?, &output_path).map(|()| parent)
    };
    let parents = parents.iter().map(open_parent).collect::<Result<Vec<_>>>()?;
    let inputs = thread_pool.install(|| {
        prepare_inputs(&base, &parents, &deltas, input, lockfile.is_some(), &output_path)
    })?;
    let (base, _joined_base) = list_merge_paths(&base, &output_path)?;
    let deltas = inputs.iter().map(|input| input.delta_paths.clone());
    let OfflineMerge { manifest, skipped_deltas } = match lockfile {
        Some(path) => {
            let manifest: Manifest = read_json_file(&path).context("cannot read lockfile")?;
            check_recipe_flags(options, &manifest.recipe)?;
            merge_locked_files(
                &manifest,
                &base,
                &Vec::from_iter(deltas),
                thread_count,
                &output_path,
            )
            .map_err(|error| add_origin(error, &path))?
        }
        None => {
            let deltas: Vec<_> =
                deltas.zip(weights).map(|(paths, weight)| DeltaFile { paths, weight }).collect();
            merge_files(&options, &base, &deltas, thread_count, &output_path)?
        }
    };
    write_module_files(&output_path)?;
    let mut rows = format_fields!(
        "set digest" => manifest.set_digest,
        "model hash" => manifest.model_hash,
        "contributions" => manifest.contributions.len(),
        "output" => output_path.display(),
    );
    let is_skipped = |input: &MergeInput| skipped_deltas.contains(&input.delta_paths);
    // An input with several conversions is used if one is.
    let is_unused = |input: &&MergeInput| {
        inputs.iter().filter(|other| std::ptr::eq(other.path, input.path)).all(is_skipped)
    };
    let mut skipped_inputs: Vec<_> = (skipped_deltas.iter())
        .filter_map(|paths| inputs.iter().find(|input| input.delta_paths == *paths))
        .filter(is_unused)
        .collect();
    skipped_inputs.dedup_by(|left, right| {
        std::ptr::eq(left.path, right.path) && left.delta_paths != right.delta_paths
    });
    let skipped_deltas: Vec<_> =
        skipped_inputs.iter().map(|input| input.path.display().to_string()).collect();
    for path in &skipped_deltas {
        rows.extend(
            format_fields!("skipped" => format!("{path} (duplicate, or not in the lockfile)")),
        );
    }
    // The JSON is itself a lockfile.
    let mut value = json!(manifest);
    value["skipped_deltas"] = skipped_deltas.into();
    for MergeInput { path, generated_file, .. } in &inputs {
        let Some(report) = generated_file.as_ref().and_then(|file| file.report.as_ref()) else {
            continue;
        };
        let path = path.display().to_string();
        rows.extend(format_omissions(report, &format!("{path}: ")));
        for (key, entries) in [
            ("missing_tensors", json!(report.missing_tensors)),
            ("ignored_tensors", json!(report.ignored_tensors)),
            ("file_differences", json!(report.file_differences)),
        ] {
            if entries != json!([]) {
                value[key][&path] = entries;
            }
        }
    }
    output.print_result(&value, rows)
}

struct MergeInput<'a> {
    path: &'a Path,
    delta_paths: CheckpointPaths,
    generated_file: Option<PayloadFile>,
}

/// The merge sees only a generated file, so it cannot protect the original.
fn check_output_differs(source: &Source, output_path: &Path) -> Result<()> {
    let Ok(output_path) = output_path.canonicalize() else { return Ok(()) };
    for path in source.list_shard_paths() {
        ensure!(
            path.canonicalize().ok().as_ref() != Some(&output_path),
            "the output is also the input {path:?}; choose another output path"
        );
    }
    Ok(())
}

/// Returns files that hold the tensors of `source` under their names in a pool.
fn list_merge_paths(
    source: &Source,
    output_path: &Path,
) -> Result<(CheckpointPaths, Option<PayloadFile>)> {
    if !source.has_modules() {
        return Ok((CheckpointPaths(source.list_shard_paths()), None));
    }
    check_output_differs(source, output_path)?;
    let file = PayloadFile::join_shards(source)?;
    Ok((CheckpointPaths(vec![file.path.clone()]), Some(file)))
}

fn prepare_inputs<'a>(
    base: &Source,
    parents: &[Parent],
    paths: &'a [PathBuf],
    arguments: InputArguments,
    has_lockfile: bool,
    output_path: &Path,
) -> Result<Vec<MergeInput<'a>>> {
    let sample = sample_base(&**base.get_reader(), base.get_reader().get_layout())?;
    let base_files = base.read_model_files()?;
    let (reader, is_checked) = (base.get_reader(), !arguments.force && !has_lockfile);
    let convert_source = |source: &Source| -> Result<Vec<PayloadFile>> {
        let mut conversion = Conversion::new(reader, &base_files, source)?;
        if is_checked {
            check_named_base(source, &sample)?;
        }
        let mut files = vec![arguments.convert_source(&conversion, has_lockfile)?];
        // A lockfile may name the contribution that an earlier release made of this input.
        if has_lockfile && conversion.disable_base_rounding()? {
            files.push(arguments.convert_source(&conversion, has_lockfile)?);
        }
        Ok(files)
    };
    // The lockfile's hashes select among the conversions, so one that fails is only a wrong guess.
    let subtract_parents = |source: &Source, path: &Path| {
        let marked_parent =
            read_mark(path).filter(|mark| parents.iter().any(|it| it.set_digest == *mark));
        let mut files = Vec::new();
        for parent in
            parents.iter().filter(|it| marked_parent.is_none_or(|mark| mark == it.set_digest))
        {
            let mut conversion = Conversion::new(&parent.model, &base_files, source)?;
            if conversion.has_running_statistics() {
                conversion.set_original_base(reader.clone());
            }
            match arguments.convert_source(&conversion, true) {
                Err(error)
                    if matches!(error.downcast_ref(), Some(CheckpointError::Mismatch(_))) => {}
                result => files.push(result?),
            }
        }
        anyhow::Ok(files)
    };
    let prepare_input = |path: &'a PathBuf| -> Result<Vec<_>> {
        let source = Source::open(path)?;
        if arguments.needs_conversion(&source) {
            check_output_differs(&source, output_path)?;
            // A version may mix checkpoints and deltas. The lockfile's hashes reject a wrong guess.
            let is_delta = |error: &anyhow::Error| {
                matches!(error.downcast_ref(), Some(CheckpointError::NotACheckpoint(_)))
            };
            let create_input = |file: PayloadFile| MergeInput {
                path,
                delta_paths: CheckpointPaths(vec![file.path.clone()]),
                generated_file: Some(file),
            };
            match convert_source(&source) {
                Ok(mut files) => {
                    files.extend(subtract_parents(&source, path)?);
                    return Ok(files.into_iter().map(create_input).collect());
                }
                Err(error) if has_lockfile && is_delta(&error) => {}
                Err(error) => return Err(error.context(format!("cannot convert {path:?}"))),
            }
        } else if is_checked {
            let delta = source.get_reader();
            check_delta_values((&**delta, delta.get_layout()), (&**reader, reader.get_layout()))
                .and_then(|()| check_delta_content(&**delta, reader.get_layout()))
                .with_context(|| format!("{path:?}"))?;
        }
        let (delta_paths, generated_file) = list_merge_paths(&source, output_path)?;
        Ok(vec![MergeInput { path, delta_paths, generated_file }])
    };
    let inputs = paths.iter().map(prepare_input).collect::<Result<Vec<_>>>()?;
    Ok(inputs.into_iter().flatten().collect())
}

/// Says who pushed the input that a lockfile lacks.
fn add_origin(error: OfflineError, lockfile: &Path) -> anyhow::Error {
    let OfflineError::MissingDeltas { first, .. } = &error else { return error.into() };
    match describe_origin(lockfile, first.contribution_id) {
        Some(origin) => {
            anyhow::Error::from(error).context(format!("the input of {origin} is missing"))
        }
        None => error.into(),
    }
}

/// Recipe flags may accompany a lockfile only if they agree with its `recipe`.
fn check_recipe_flags(flags: RecipeOptions, recipe: &Recipe) -> Result<()> {
    let locked = recipe.to_options();
    let options = RecipeOptions {
        strategy: flags.strategy.or(locked.strategy),
        density: flags.density.or(locked.density),
        lambda: flags.lambda.or(locked.lambda),
        normalize: flags.normalize.or(locked.normalize),
        mask: flags.mask.or(locked.mask),
        rounding: flags.rounding.or(locked.rounding),
        spec_version: flags.spec_version,
    };
    ensure!(
        recipe.matches_options(&options)?,
        "the recipe flags contradict the lockfile's recipe {}",
        json!(recipe)
    );
    Ok(())
}
