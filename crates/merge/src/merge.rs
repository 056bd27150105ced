//! Recomputes a model from its whole set, one tile at a time.

use std::{collections::BTreeMap, io, sync::Arc};

use mergemesh_tensor::{
    ChunkSink, ChunkSource, Layout, PayloadError,
    chunk::{combine_chunk_hashes, hash_chunk},
};
use mergemesh_types::{BlobRef, CHUNK_SIZE, Contribution, Hash};
use rayon::{ThreadPool, prelude::*};

use crate::{
    MergeError, Recipe,
    arithmetic::Finalizer,
    compute_set_digest,
    delta::{Delta, prepare_deltas},
    mask::Masks,
    sums::SumPlan,
    tile::{Tile, TileSums},
};

/// The limit on a set's size. It keeps every sum inside an i128.
pub const MAX_CONTRIBUTION_COUNT: usize = 1 << 24;

/// A delta's chunks don't line up with the model's, so a tile reads about one extra chunk of each.
/// Four chunks bound that to 25%, and a tile's i64 sums to 16 MiB.
const TILE_SIZE: u64 = 4 * CHUNK_SIZE as u64;

/// Opens the canonical payload with a given hash. It may be called many times for one payload.
/// Verifying the bytes against the hash is the source's job.
pub type OpenPayload<'a> = dyn Fn(&Hash) -> io::Result<Arc<dyn ChunkSource>> + Sync + 'a;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MergedModel {
    pub set_digest: Hash,
    /// The model hash and the file's size.
    pub model: BlobRef,
}

/// Creates a pool of `thread_count` merge threads, or of one per core if `thread_count` is 0.
pub fn create_thread_pool(thread_count: usize) -> io::Result<ThreadPool> {
    let builder = rayon::ThreadPoolBuilder::new().thread_name(|index| format!("merge-{index}"));
    builder.num_threads(thread_count).build().map_err(io::Error::other)
}

/// Returns the size in bytes of every model of `base`, whatever the recipe and the set.
pub fn compute_model_size(base: &Layout) -> Result<u64, PayloadError> {
    Ok(create_model_layout(base, &Hash::default())?.get_size())
}

fn create_model_layout(base: &Layout, set_digest: &Hash) -> Result<Layout, PayloadError> {
    // transformers reads `format` to tell which framework saved the file.
    let metadata = [("format", "pt"), ("set_digest", &set_digest.to_string())];
    base.clone().with_metadata(&BTreeMap::from(metadata))
}

/// What every implementation of the merge derives from its inputs before it reads tensor data.
pub(crate) struct MergePlan {
    /// Sorted by contribution id.
    pub contributions: Vec<Contribution>,
    pub set_digest: Hash,
    pub base_layout: Layout,
    pub model_layout: Layout,
    pub masks: Option<Masks>,
    pub finalizer: Finalizer,
}

impl MergePlan {
    pub fn new(
        recipe: &Recipe,
        base: &dyn ChunkSource,
        contributions: &[Contribution],
    ) -> Result<Self, MergeError> {
        if contributions.len() > MAX_CONTRIBUTION_COUNT {
            return Err(MergeError::TooManyContributions(contributions.len()));
        }
        let mut contributions = contributions.to_vec();
        contributions.sort_unstable_by_key(|contribution| contribution.contribution_id);
        let mut pairs = contributions.windows(2);
        if let Some(pair) = pairs.find(|pair| pair[0].contribution_id == pair[1].contribution_id) {
            return Err(MergeError::DuplicateContribution(pair[0].contribution_id));
        }
        let set_digest = compute_set_digest(&recipe.compute_hash(), &contributions);
        let base_hash = recipe.get_base_payload_hash();
        let base_layout =
            Layout::read(base).map_err(|error| MergeError::for_payload(base_hash, error))?;
        let model_layout = create_model_layout(&base_layout, &set_digest)
            .map_err(|error| MergeError::for_payload(base_hash, error))?;
        let masks = Masks::new(recipe, set_digest, contributions.len());
        let finalizer = Finalizer::new(recipe, &contributions);
        Ok(Self { contributions, set_digest, base_layout, model_layout, masks, finalizer })
    }
}

/// Merges `contributions`, which have distinct ids and may be in any order, and writes the model
/// file to `sink`. It blocks until `thread_pool` has finished; an error from `open_payload`, a
/// source or `sink` ends it early.
///
/// Memory does not depend on the payloads' size: about 20 MiB per thread for `ties`, up to three
/// times that where terms need i128, plus 16 bytes per trimmed tensor of each contribution.
pub fn merge_set(
    recipe: &Recipe,
    base: &dyn ChunkSource,
    contributions: &[Contribution],
    open_payload: &OpenPayload<'_>,
    thread_pool: &ThreadPool,
    sink: &dyn ChunkSink,
) -> Result<MergedModel, MergeError> {
    let plan = MergePlan::new(recipe, base, contributions)?;
    let size = plan.model_layout.get_size();
    let tile_count = size.div_ceil(TILE_SIZE) as usize;
    let has_sign_election = recipe.get_strategy().has_sign_election();
    let sum_plan =
        SumPlan::new(has_sign_election, plan.finalizer.uses_agreeing_weight, contributions.len());
    // With fewer tiles than threads, each tile's contributions are split into parallel groups.
    let group_count = (thread_pool.current_num_threads() / tile_count).max(1);
    let group_size = contributions.len().div_ceil(group_count).max(1);

    let merge_tile = |deltas: &[Delta], start: u64| -> Result<Vec<Hash>, MergeError> {
        let range = start..size.min(start + TILE_SIZE);
        let tile = Tile::new(&plan.model_layout, range, plan.masks.as_ref());
        let mut bytes = tile
            .read_base(base, &plan.base_layout)
            .map_err(|error| MergeError::for_payload(recipe.get_base_payload_hash(), error))?;
        let sums = (deltas.par_chunks(group_size))
            .map(|group| sum_deltas(&tile, sum_plan, group, open_payload))
            .try_reduce_with(|left, right| Ok(left.combine_sums(right)));
        if let Some(sums) = sums {
            tile.finalize_bytes(&sums?, &plan.finalizer, &mut bytes);
        }
        let first_index = (start / CHUNK_SIZE as u64) as u32;
        (first_index..)
            .zip(bytes.chunks(CHUNK_SIZE))
            .map(|(index, chunk)| {
                let chunk_hash = hash_chunk(size, index, chunk);
                sink.write_chunk(index, chunk, &chunk_hash).map_err(MergeError::Sink)?;
                Ok(chunk_hash)
            })
            .collect()
    };
    let chunk_hashes: Vec<Vec<Hash>> = thread_pool.install(|| {
        let deltas = prepare_deltas(recipe, &plan.base_layout, &plan.contributions, open_payload)?;
        let tile_indexes = (0..tile_count).into_par_iter().with_max_len(1);
        tile_indexes
            .map(|index| merge_tile(&deltas, index as u64 * TILE_SIZE))
            .collect::<Result<_, _>>()
    })?;
    let model = BlobRef { hash: combine_chunk_hashes(&chunk_hashes.concat()), size };
    Ok(MergedModel { set_digest: plan.set_digest, model })
}

fn sum_deltas(
    tile: &Tile<'_>,
    sum_plan: SumPlan,
    deltas: &[Delta],
    open_payload: &OpenPayload<'_>,
) -> Result<TileSums, MergeError> {
    let mut sums = tile.create_sums(sum_plan);
    for delta in deltas {
        let payload_hash = delta.contribution.payload_hash;
        let source = delta.retained_source.clone().map_or_else(|| open_payload(&payload_hash), Ok);
        (source.map_err(Into::into))
            .and_then(|source| tile.add_delta(delta, &*source, &mut sums))
            .map_err(|error| MergeError::for_payload(payload_hash, error))?;
    }
    Ok(sums)
}
