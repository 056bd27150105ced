//! `merge`.

use std::{
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use mergemesh_checkpoint::{
    CONFIG_NAME, Conversion, MatchMode, Source, check_delta_content, check_delta_values,
    check_named_base, check_named_values, sample_all_tensors,
};
use mergemesh_client::replace_file;
use mergemesh_merge::{
    CheckpointPaths, DeltaFile, Manifest, OfflineError, OfflineMerge, Recipe, RecipeOptions,
    merge_files, merge_locked_files,
};
use mergemesh_types::Weight;
use serde_json::json;

use crate::{
    client::{
        lockfile::{check_lockfile_path, describe_origin, read_lockfile},
        parent::Parent,
        pull::stale_files::record_foreign_weights,
        version_mark::create_updated_config,
    },
    locked_inputs::LockedInputs,
    module_files::{list_module_paths, write_module_files},
    output::{Output, format_fields},
    prepare::{InputArguments, PayloadFile, format_omissions},
    process::raise_open_file_limit,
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
    /// The number of threads, which does not affect the result [default: the core count]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Reproduce the version that this lockfile describes, with its recipe and weights
    #[arg(long, value_name = "FILE")]
    lockfile: Option<PathBuf>,
    /// The output of a `pull` that an input was trained from and pushed with. Repeat it for several
    #[arg(long = "parent", value_name = "PATH", requires = "lockfile")]
    parents: Vec<PathBuf>,
    /// The safetensors file to write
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
    // Each converted input is an open file until the merge ends.
    raise_open_file_limit();
    let base = Source::open_base(&base)?;
    let open_parent = |path: &PathBuf| {
        let parent = Parent::open_pulled(path)?;
        check_output_differs(&Source::open(&parent.path)?, &output_path).map(|()| parent)
    };
    let parents = parents.iter().map(open_parent).collect::<Result<Vec<_>>>()?;
    let (base_paths, _joined_base) = list_merge_paths(&base, &output_path)?;
    let (manifest, inputs, skipped_paths) = match lockfile {
        Some(path) => {
            check_lockfile_path(&path, &output_path)?;
            let manifest: Manifest = read_lockfile(&path)?;
            check_recipe_flags(options, &manifest.recipe)?;
            let locked_inputs = LockedInputs::new(&manifest, &base, thread_count)?;
            let Selection { inputs, skipped_paths, first_error } = thread_pool
                .install(|| select_inputs(locked_inputs, &parents, &deltas, input, &output_path))?;
            let paths = Vec::from_iter(inputs.iter().map(|input| input.delta_paths.clone()));
            let merge =
                merge_locked_files(&manifest, &base_paths, &paths, thread_count, &output_path)
                    .map_err(|error| explain_missing_input(error, &path, first_error))?;
            (merge.manifest, inputs, skipped_paths)
        }
        None => {
            let inputs =
                thread_pool.install(|| prepare_inputs(&base, &deltas, input, &output_path))?;
            let files: Vec<_> = (inputs.iter().zip(weights))
                .map(|(input, weight)| DeltaFile { paths: input.delta_paths.clone(), weight })
                .collect();
            let OfflineMerge { manifest, skipped_deltas } =
                merge_files(&options, &base_paths, &files, thread_count, &output_path)?;
            let skipped_paths = (skipped_deltas.iter())
                .filter_map(|paths| Some(inputs.iter().find(|it| it.delta_paths == *paths)?.path))
                .collect();
            (manifest, inputs, skipped_paths)
        }
    };
    record_foreign_weights(&output_path)?;
    write_module_files(&output_path)?;
    // The mark of the replaced weights would make `push` name the wrong parent.
    if let Some(config) = create_updated_config(&output_path, manifest.set_digest) {
        let path = output_path.with_file_name(CONFIG_NAME);
        replace_file(&path, &config, 0o666).with_context(|| format!("cannot write {path:?}"))?;
    }
    let mut rows = format_fields!(
        "set digest" => manifest.set_digest,
        "model hash" => manifest.model_hash,
        "contributions" => manifest.contributions.len(),
        "output" => output_path.display(),
    );
    let skipped_deltas: Vec<_> =
        skipped_paths.iter().map(|path| path.display().to_string()).collect();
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

impl<'a> MergeInput<'a> {
    fn from_conversion(path: &'a Path, file: PayloadFile) -> Self {
        let delta_paths = CheckpointPaths(vec![file.path.clone()]);
        Self { path, delta_paths, generated_file: Some(file) }
    }

    fn from_delta(path: &'a Path, source: &Source, output_path: &Path) -> Result<Self> {
        let (delta_paths, generated_file) = list_merge_paths(source, output_path)?;
        Ok(Self { path, delta_paths, generated_file })
    }
}

/// The inputs that a lockfile lists, and the paths of the others.
#[derive(Default)]
struct Selection<'a> {
    inputs: Vec<MergeInput<'a>>,
    skipped_paths: Vec<&'a Path>,
    /// The first failed conversion of a skipped input.
    first_error: Option<anyhow::Error>,
}

/// The merge sees only a generated file, so it cannot protect the original. The weights of modules are
/// written beside the output, and must not replace those of `source` either.
fn check_output_differs(source: &Source, output_path: &Path) -> Result<()> {
    let mut written_paths = list_module_paths(output_path, source.get_reader().get_layout())?;
    written_paths.push(output_path.to_owned());
    let written_paths =
        Vec::from_iter(written_paths.iter().filter_map(|path| path.canonicalize().ok()));
    for path in source.list_shard_paths() {
        ensure!(
            !path.canonicalize().is_ok_and(|path| written_paths.contains(&path)),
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
    paths: &'a [PathBuf],
    arguments: InputArguments,
    output_path: &Path,
) -> Result<Vec<MergeInput<'a>>> {
    let (reader, base_files) = (base.get_reader(), base.read_model_files()?);
    let sample = sample_all_tensors(&**reader, reader.get_layout())?;
    let convert_source = |source: &Source| -> Result<PayloadFile> {
        let conversion = Conversion::new(reader, &base_files, source)?;
        if !arguments.force {
            check_named_base(source, &sample, MatchMode::AllTensors)?;
            check_named_values(source, reader)?;
        }
        let (delta, report) = arguments.create_delta(&conversion)?;
        PayloadFile::write_delta(&delta, report)
    };
    let prepare_input = |path: &'a PathBuf| {
        let source = Source::open(path)?;
        if arguments.needs_conversion(&source) {
            check_output_differs(&source, output_path)?;
            let file =
                convert_source(&source).with_context(|| format!("cannot convert {path:?}"))?;
            return Ok(MergeInput::from_conversion(path, file));
        } else if !arguments.force {
            let delta = source.get_reader();
            check_delta_values((&**delta, delta.get_layout()), (&**reader, reader.get_layout()))
                .and_then(|()| check_delta_content(&**delta, reader.get_layout()))
                .with_context(|| format!("{path:?}"))?;
        }
        MergeInput::from_delta(path, &source, output_path)
    };
    paths.iter().map(prepare_input).collect()
}

fn select_inputs<'a>(
    mut locked_inputs: LockedInputs,
    parents: &[Parent],
    paths: &'a [PathBuf],
    arguments: InputArguments,
    output_path: &Path,
) -> Result<Selection<'a>> {
    let mut selection = Selection::default();
    for path in paths {
        let source = Source::open(path)?;
        check_output_differs(&source, output_path)?;
        // A version may mix checkpoints and deltas.
        let is_delta = !source.is_adapter()
            && (locked_inputs.claim_payload(&**source.get_reader()))
                .with_context(|| format!("cannot read {path:?}"))?;
        if is_delta {
            selection.inputs.push(MergeInput::from_delta(path, &source, output_path)?);
            continue;
        }
        let (files, error) = match arguments.needs_conversion(&source) {
            true => locked_inputs.list_conversions(&source, parents),
            false => (Vec::new(), None),
        };
        if files.is_empty() {
            let error = error.map(|error| error.context(format!("cannot convert {path:?}")));
            selection.first_error = selection.first_error.or(error);
            selection.skipped_paths.push(path);
        }
        selection.inputs.extend(files.into_iter().map(|it| MergeInput::from_conversion(path, it)));
    }
    Ok(selection)
}

/// Says who pushed the input that a lockfile lacks, and which failed conversion may be the cause.
fn explain_missing_input(
    error: OfflineError,
    lockfile: &Path,
    conversion_error: Option<anyhow::Error>,
) -> anyhow::Error {
    let OfflineError::MissingDeltas { first, .. } = &error else { return error.into() };
    let origin = describe_origin(lockfile, first.contribution_id);
    let message = format!("{error}, and --parent if they were trained from a merged version");
    let error = match conversion_error {
        Some(cause) => cause.context(message),
        None => anyhow::Error::msg(message),
    };
    match origin {
        Some(origin) => error.context(format!("the input of {origin} is missing")),
        None => error,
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
