//! Merges files on disk, without a node, into the bytes that a node serves for the same set.

mod input;

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    fs::{File, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use mergemesh_tensor::{FileSink, IngestError};
use mergemesh_types::{Contribution, Hash, Weight, derive_contribution_id};
use tempfile::NamedTempFile;

pub use self::input::CheckpointPaths;
use self::input::Input;
use crate::{
    Engine, EngineOptions, Manifest, MergeError, Recipe, RecipeError, RecipeOptions,
    compute_set_digest,
    engine::{Indexer, PayloadIndex, ScanOptions},
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeltaFile {
    pub paths: CheckpointPaths,
    pub weight: Weight,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OfflineMerge {
    pub manifest: Manifest,
    /// The deltas that repeat an earlier delta's tensors, or that the lockfile does not list.
    pub skipped_deltas: Vec<CheckpointPaths>,
}

/// A failed offline merge. The output path never holds a partial or unverified model.
#[derive(Debug, thiserror::Error)]
pub enum OfflineError {
    #[error(transparent)]
    Recipe(#[from] RecipeError),
    #[error("{paths}: {cause}")]
    Input { paths: CheckpointPaths, cause: IngestError },
    #[error("cannot write {}: {cause}", path.display())]
    Output { path: PathBuf, cause: io::Error },
    #[error("the output {} is also an input; choose another output path", .0.display())]
    OutputIsInput(PathBuf),
    #[error("{} and {} hold the same tensors, but have weights {} and {}", .0[0].paths, .0[1].paths, .0[0].weight, .0[1].weight)]
    ConflictingWeights(Box<[DeltaFile; 2]>),
    #[error("the lockfile's base has payload hash {expected}, but {paths} has {actual}")]
    WrongBase { paths: CheckpointPaths, expected: Hash, actual: Hash },
    #[error(
        "no delta file matches {missing_count} of the lockfile's contributions; \
         the first is {} (payload hash {}). Fine-tuned checkpoints need --checkpoint",
        first.contribution_id, first.payload_hash
    )]
    MissingDeltas { missing_count: usize, first: Contribution },
    #[error("the lockfile has {field} {expected}, but its recipe and contributions give {actual}")]
    LockfileMismatch { field: &'static str, expected: Hash, actual: Hash },
    #[error(transparent)]
    Merge(MergeError),
}

/// Merges `deltas`, each as revision 0, and atomically writes the model to `output_path`.
/// Deltas with the same tensors count once, as on a node. A `thread_count` of 0 is one per core.
pub fn merge_files(
    options: &RecipeOptions,
    base: &CheckpointPaths,
    deltas: &[DeltaFile],
    thread_count: usize,
    output_path: &Path,
) -> Result<OfflineMerge, OfflineError> {
    options.validate()?;
    let output = Output::create(output_path, base, deltas)?;
    let (base, indexer, base_index) = scan_base(base, thread_count)?;
    let (tie_groups, version) = base.find_tie_groups(options.spec_version)?;
    let options = RecipeOptions { spec_version: Some(version), ..options.clone() };
    let recipe = Recipe::new(base.payload_hash, &options, tie_groups)?;
    let (engine, inputs) = scan_deltas(&recipe, &base, indexer, base_index, deltas)?;

    let (mut distinct_deltas, mut skipped_deltas) = (BTreeMap::new(), Vec::new());
    for (input, delta) in inputs.iter().zip(deltas) {
        match distinct_deltas.entry(input.payload_hash) {
            Entry::Vacant(entry) => _ = entry.insert(delta),
            Entry::Occupied(entry) if entry.get().weight != delta.weight => {
                let pair = [*entry.get(), delta].map(DeltaFile::clone);
                return Err(OfflineError::ConflictingWeights(Box::new(pair)));
            }
            Entry::Occupied(_) => skipped_deltas.push(delta.paths.clone()),
        }
    }
    let contributions = distinct_deltas.into_iter().map(|(payload_hash, delta)| Contribution {
        contribution_id: derive_contribution_id(&payload_hash, 0),
        payload_hash,
        weight: delta.weight,
    });
    let manifest = output.write_model(&engine, recipe, contributions.collect(), &base, &inputs)?;
    output.persist_model()?;
    Ok(OfflineMerge { manifest, skipped_deltas })
}

/// Reproduces the version that `lockfile` describes, with its recipe, ids and weights. `deltas` are
/// matched by payload hash. The model is written only if it has the lockfile's model hash.
pub fn merge_locked_files(
    lockfile: &Manifest,
    base: &CheckpointPaths,
    deltas: &[CheckpointPaths],
    thread_count: usize,
    output_path: &Path,
) -> Result<OfflineMerge, OfflineError> {
    let Manifest { set_digest, model_hash, recipe, contributions } = lockfile;
    let check_field = |field, expected: Hash, actual: Hash| match expected == actual {
        true => Ok(()),
        false => Err(OfflineError::LockfileMismatch { field, expected, actual }),
    };
    check_field(
        "set_digest",
        *set_digest,
        compute_set_digest(&recipe.compute_hash(), contributions),
    )?;

    // A file's weight is unknown until it is hashed. The merge checks the terms again.
    let deltas: Vec<DeltaFile> = deltas
        .iter()
        .map(|paths| DeltaFile { paths: paths.clone(), weight: Weight::MIN })
        .collect();
    let output = Output::create(output_path, base, &deltas)?;
    let (base, indexer, base_index) = scan_base(base, thread_count)?;
    let (expected, actual) = (recipe.get_base_payload_hash(), base.payload_hash);
    if expected != actual {
        return Err(OfflineError::WrongBase { paths: base.paths, expected, actual });
    }
    let mut missing: BTreeSet<Hash> =
        contributions.iter().map(|entry| entry.payload_hash).collect();
    let (engine, inputs) = scan_deltas(recipe, &base, indexer, base_index, &deltas)?;
    let (inputs, skipped): (Vec<_>, Vec<_>) =
        inputs.into_iter().partition(|input| missing.remove(&input.payload_hash));
    if let Some(&first) = contributions.iter().find(|entry| missing.contains(&entry.payload_hash)) {
        return Err(OfflineError::MissingDeltas { missing_count: missing.len(), first });
    }

    let manifest =
        output.write_model(&engine, recipe.clone(), contributions.clone(), &base, &inputs)?;
    check_field("model_hash", *model_hash, manifest.model_hash)?;
    output.persist_model()?;
    let skipped_deltas = skipped.into_iter().map(|input| input.paths).collect();
    Ok(OfflineMerge { manifest, skipped_deltas })
}

fn scan_base(
    paths: &CheckpointPaths,
    thread_count: usize,
) -> Result<(Input, Indexer, PayloadIndex), OfflineError> {
    let mut created_indexer = None;
    let (input, index) = Input::scan(paths, |reader| {
        let options = EngineOptions { thread_count, ..EngineOptions::default() };
        let indexer = Indexer::new(reader.get_layout().clone(), &options);
        let options =
            ScanOptions { must_hash: true, ..ScanOptions::new(indexer.divide_threads(1).1) };
        created_indexer.insert(indexer).scan_base(reader, options)
    })?;
    Ok((input, created_indexer.expect("the scan succeeded"), index))
}

/// Returns an engine that has the index of each of `deltas`, so that it hashes none again.
fn scan_deltas(
    recipe: &Recipe,
    base: &Input,
    mut indexer: Indexer,
    base_index: PayloadIndex,
    deltas: &[DeltaFile],
) -> Result<(Engine, Vec<Input>), OfflineError> {
    indexer.set_recipe(recipe);
    let (outer_count, thread_count) = indexer.divide_threads(deltas.len());
    let options = ScanOptions { must_hash: true, ..ScanOptions::new(thread_count) };
    let scanned = indexer.workers.map_with_state(
        outer_count,
        deltas.len(),
        || (),
        |(), index| {
            let DeltaFile { paths, weight } = &deltas[index];
            Input::scan(paths, |reader| indexer.scan_delta(reader, *weight, options))
        },
    )?;
    let engine = Engine::with_base(recipe, indexer, base_index, EngineOptions::default())
        .map_err(|error| name_input(error, |_| base))?;
    let insert_index = |(input, index): (Input, PayloadIndex)| {
        engine.insert_index(input.payload_hash, index);
        input
    };
    let inputs = scanned.into_iter().map(insert_index).collect();
    Ok((engine, inputs))
}

/// Replaces the payload hash in `error` with the paths of its input.
fn name_input<'a>(error: MergeError, find_input: impl Fn(&Hash) -> &'a Input) -> OfflineError {
    let (payload_hash, cause) = match error {
        MergeError::UnreadablePayload { payload_hash, cause } => (payload_hash, cause.into()),
        MergeError::InvalidPayload { payload_hash, cause } => (payload_hash, cause.into()),
        error => return OfflineError::Merge(error),
    };
    OfflineError::Input { paths: find_input(&payload_hash).paths.clone(), cause }
}

/// A temporary file beside the output path. Dropping it deletes it.
struct Output<'a> {
    path: &'a Path,
    directory: &'a Path,
    file: NamedTempFile,
}

impl<'a> Output<'a> {
    fn create(
        path: &'a Path,
        base: &CheckpointPaths,
        deltas: &[DeltaFile],
    ) -> Result<Self, OfflineError> {
        let mut input_paths = base.0.iter().chain(deltas.iter().flat_map(|delta| &delta.paths.0));
        if let Ok(target) = path.canonicalize()
            && input_paths.any(|input| input.canonicalize().is_ok_and(|input| input == target))
        {
            return Err(OfflineError::OutputIsInput(path.to_owned()));
        }
        let directory = path.parent().filter(|parent| *parent != "").unwrap_or(Path::new("."));
        // The umask applies, as for any new file; the default for a temporary file is 0o600.
        let file = (tempfile::Builder::new().prefix(".mergemesh-"))
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(directory)
            .map_err(|cause| OfflineError::Output { path: path.to_owned(), cause })?;
        Ok(Self { path, directory, file })
    }

    fn write_model(
        &self,
        engine: &Engine,
        recipe: Recipe,
        mut contributions: Vec<Contribution>,
        base: &Input,
        deltas: &[Input],
    ) -> Result<Manifest, OfflineError> {
        contributions.sort_unstable_by_key(|contribution| contribution.contribution_id);
        let inputs: BTreeMap<Hash, &Input> =
            deltas.iter().chain([base]).map(|input| (input.payload_hash, input)).collect();
        let open_payload = |payload_hash: &Hash| inputs[payload_hash].open_source();
        let result =
            engine.merge_set(&contributions, &open_payload, &FileSink(self.file.as_file()));
        let merged = result.map_err(|error| match error {
            MergeError::Sink(cause) => OfflineError::Output { path: self.path.to_owned(), cause },
            error => name_input(error, |payload_hash| inputs[payload_hash]),
        })?;
        let (set_digest, model_hash) = (merged.set_digest, merged.model.hash);
        Ok(Manifest { set_digest, model_hash, recipe, contributions })
    }

    fn persist_model(self) -> Result<(), OfflineError> {
        let Self { path, directory, file } = self;
        let persist_file = || {
            file.as_file().sync_all()?;
            file.persist(path)?;
            File::open(directory)?.sync_all()
        };
        persist_file().map_err(|cause| OfflineError::Output { path: path.to_owned(), cause })
    }
}
