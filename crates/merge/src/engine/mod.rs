//! The incremental merge. `docs/internals/merge-engine.md` explains the design.
//!
//! The model file is divided into tiles. A tile's accumulators carry the set that they describe, and
//! are in memory, in the snapshot, or absent, which is the empty set. A merge takes each tile from
//! the best of these and applies the difference, so an incremental update, a restart, a rebuild and
//! a direct merge are one code path.

mod accumulators;
mod alternates;
mod batch;
mod bracket;
mod cache;
mod cancellation;
mod decimal;
mod derive;
mod finalize;
mod index;
mod kernels;
mod options;
mod output;
mod pairs;
mod parallel;
mod partial;
mod pass;
mod persist;
mod piece;
mod planes;
mod quads;
mod reuse;
mod scan;
mod selected;
mod shared;
mod snapshot;
mod summary;
mod summed_set;
mod sums;
mod tile;
mod trim;
mod update;
mod vector;
mod workers;

use std::{
    collections::BTreeSet,
    io,
    ops::Range,
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
};

use mergemesh_tensor::{ChunkSink, Layout, chunk::combine_chunk_hashes};
use mergemesh_types::{BlobRef, CHUNK_SIZE, Contribution, ContributionSet, Hash, count_chunks};
use parking_lot::Mutex;

use self::{
    accumulators::Accumulators,
    pass::Pass,
    planes::{Planes, WeightRange},
    reuse::FinishedModel,
    shared::EngineCache,
    snapshot::{Snapshot, identify_format},
    summed_set::SummedSet,
    sums::Shape,
    tile::{Tile, TileMask},
    update::{PassError, Updater},
};
pub use self::{
    cancellation::CancellationFlag,
    options::{EngineOptions, MemoryBudget, Tuning, list_simd_levels},
    parallel::map_in_parallel,
    partial::{BaseModel, MergedChunks, WorkEstimate},
    reuse::ReuseChunk,
    snapshot::TEMPORARY_SNAPSHOT_SUFFIX,
    summary::{ScanSummary, Summarizer, TensorReader},
};
pub(crate) use self::{
    index::PayloadIndex,
    scan::{Indexer, ScanOptions},
};
use crate::{
    MaskMode, MergeError, OpenPayload, PayloadReader, PayloadScan, PayloadTensor, Recipe,
    arithmetic::Finalizer,
    mask::{Masks, REDRAWN_SET_SIZE_PER_ROTATION},
    plan::{SetPlan, TensorRule, create_model_layout, create_set, list_tensor_rules},
};

/// The sums that one delta updates in one tile. With the delta's bytes, they fit in the L2 cache.
const TILE_SUMS_SIZE: usize = 512 << 10;
const MIN_DEFAULT_TILE_SIZE: usize = 16 << 10;
const BUILD_STEP_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MergedModel {
    pub set_digest: Hash,
    /// The model hash and the file's size.
    pub model: BlobRef,
    /// The count of deltas that were read.
    pub delta_count: usize,
    /// The count of the previous model's chunks that the sink kept.
    pub reused_chunk_count: usize,
    /// Whether accumulators were read from the snapshot.
    pub is_restored: bool,
    /// Whether the next merge will read those deltas again.
    pub is_repeated: bool,
    /// Whether sums were rebuilt because a payload to subtract was missing or corrupt.
    pub has_lost_payload: bool,
}

#[derive(Default)]
struct State {
    latest: Option<Arc<FinishedModel>>,
    /// The set of the last merge of any chunks.
    known_set: Option<Arc<SummedSet>>,
    is_accumulating: bool,
    snapshot: Option<Arc<Snapshot>>,
    snapshot_path: Option<PathBuf>,
    damaged_snapshot_count: u64,
}

/// Merges successive sets of one recipe, and reuses the sums of earlier ones.
pub struct Engine {
    recipe: Recipe,
    indexer: Indexer,
    base_index: PayloadIndex,
    base_tensors: Vec<PayloadTensor>,
    tensor_rules: Vec<TensorRule>,
    /// Its header has the zero digest, at `digest_offset`.
    model_layout: Layout,
    digest_offset: usize,
    /// The layout of empty sums.
    planes: Planes,
    /// The masks of the accumulators, if the recipe drops at random.
    accumulator_masks: Option<Masks>,
    tile_size: u64,
    format: Hash,
    memory_budget: Arc<MemoryBudget>,
    accumulators: Arc<Accumulators>,
    cache: Arc<EngineCache>,
    state: Mutex<State>,
    snapshot_file_lock: Mutex<()>,
}

impl Engine {
    /// Scans the base, and opens the snapshot if there is a valid one.
    pub fn open(
        recipe: &Recipe,
        open_payload: &OpenPayload<'_>,
        options: EngineOptions,
    ) -> Result<Self, MergeError> {
        let base_hash = recipe.get_base_payload_hash();
        let scan_base = || {
            let base = open_payload(&base_hash)?;
            let read_layout = |scan: Box<dyn PayloadScan + '_>| {
                Layout::parse(scan.get_header(), scan.get_canonical_size())
            };
            let indexer = Indexer::new(read_layout(base.start_scan(&mut Vec::new())?)?, &options);
            let base_index =
                indexer.scan_base(&*base, ScanOptions::new(indexer.divide_threads(1).1))?;
            Ok::<_, mergemesh_tensor::IngestError>((indexer, base_index))
        };
        let (indexer, base_index) =
            scan_base().map_err(|error| MergeError::for_payload(base_hash, error))?;
        Self::with_base(recipe, indexer, base_index, options)
    }

    pub(crate) fn with_base(
        recipe: &Recipe,
        mut indexer: Indexer,
        base_index: PayloadIndex,
        options: EngineOptions,
    ) -> Result<Self, MergeError> {
        indexer.set_recipe(recipe);
        let create_layout = |digest| {
            create_model_layout(&indexer.base_layout, &Hash([digest; 32]))
                .map_err(|error| MergeError::for_payload(recipe.get_base_payload_hash(), error))
        };
        let (model_layout, other_layout) = (create_layout(0)?, create_layout(0xff)?);
        let header_bytes = model_layout.get_header().iter().zip(other_layout.get_header());
        let digest_offset = header_bytes.take_while(|(left, right)| left == right).count();
        let planes = match recipe.get_strategy().has_sign_election() {
            false => Planes::Terms,
            true if Finalizer::new(recipe, 0).uses_agreeing_weight => {
                Planes::for_weights(WeightRange::default(), 0)
            }
            true => Planes::SignedTerms,
        };
        let accumulator_masks = Masks::for_accumulators(recipe);
        let tile_size = options.tuning.tile_size.unwrap_or_else(|| {
            let group_count = accumulator_masks.as_ref().map_or(1, Masks::get_rotation_count);
            // An F32 element has 8 bytes in each plane, and planes with weights can become four.
            let plane_count = if planes.has_weights() { 4 } else { planes.count_planes() };
            let size = TILE_SUMS_SIZE / (2 * plane_count * group_count);
            size.clamp(MIN_DEFAULT_TILE_SIZE, CHUNK_SIZE / 2)
        });
        let tile_size = tile_size.next_power_of_two().clamp(64, CHUNK_SIZE) as u64;
        let format = identify_format(&recipe.compute_hash(), tile_size);

        let mut state = State { snapshot_path: options.snapshot_path, ..State::default() };
        let snapshot = state.snapshot_path.as_ref().map(|path| Snapshot::open(path, &format));
        let mut damage = None;
        match snapshot {
            Some(Ok(snapshot)) => {
                state.is_accumulating = true;
                state.snapshot = Some(Arc::new(snapshot));
            }
            // That of another release is replaced or deleted at the next update.
            Some(Err(error)) if error.kind() == io::ErrorKind::Unsupported => {}
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => damage = Some(error),
            _ => {}
        }
        let base_tensors = indexer.base_layout.get_tensors().iter().enumerate();
        let engine = Self {
            base_tensors: base_tensors
                .map(|(index, tensor)| PayloadTensor::new(index, tensor))
                .collect(),
            tensor_rules: list_tensor_rules(recipe, &model_layout),
            recipe: recipe.clone(),
            indexer,
            base_index,
            digest_offset,
            planes,
            accumulator_masks,
            tile_size,
            format,
            accumulators: Accumulators::new(
                model_layout.get_size().div_ceil(tile_size) as usize,
                &options.memory_budget,
            ),
            memory_budget: options.memory_budget,
            model_layout,
            cache: Arc::default(),
            state: Mutex::new(state),
            snapshot_file_lock: Mutex::default(),
        };
        damage.inspect(|error| engine.discard_damaged_snapshot(error));
        Ok(engine)
    }

    /// Returns the size in bytes of every model of this engine.
    pub fn get_model_size(&self) -> u64 {
        self.model_layout.get_size()
    }

    /// Returns how many snapshots failed verification since the last call.
    pub fn take_damaged_snapshot_count(&self) -> u64 {
        std::mem::take(&mut self.state.lock().damaged_snapshot_count)
    }

    pub(crate) fn insert_index(&self, payload_hash: Hash, index: PayloadIndex) {
        self.cache.indexes.lock().insert_index(payload_hash, Arc::new(index));
    }

    /// Calls [`Self::advance_to_set`] for `contributions`, which have distinct ids and may be in any order.
    pub fn merge_set(
        &self,
        contributions: &[Contribution],
        open_payload: &OpenPayload<'_>,
        sink: &dyn ChunkSink,
    ) -> Result<MergedModel, MergeError> {
        self.advance_to_set(
            &create_set(contributions)?,
            open_payload,
            sink,
            &|_, _| false,
            CancellationFlag::get_unset(),
        )
    }

    /// Brings the accumulators to `contributions`, and writes the model file to `sink`, which may
    /// receive a chunk more than once. `open_payload` is asked for the base, for members of the set,
    /// and for contributions to subtract; only the last may be missing. If the set was derived from
    /// the previous one, only its digest takes time in proportion to its size.
    ///
    /// An error or a panic leaves the engine usable, and every accumulator right for its own set.
    /// After `cancellation`, each thread only finishes its tile, and the next merge continues from
    /// the updated tiles and the finished scans. It may have to subtract members of either set.
    pub fn advance_to_set(
        &self,
        contributions: &ContributionSet,
        open_payload: &OpenPayload<'_>,
        sink: &dyn ChunkSink,
        reuse_chunk: &ReuseChunk<'_>,
        cancellation: &CancellationFlag,
    ) -> Result<MergedModel, MergeError> {
        let size = self.get_model_size();
        let finish_pass = |pass: Pass<'_>, chunk_hashes: Vec<Hash>, has_lost_payload| {
            let merged = MergedModel {
                set_digest: pass.plan.set_digest,
                model: BlobRef { hash: combine_chunk_hashes(&chunk_hashes), size },
                reused_chunk_count: pass.count_reused_chunks(),
                delta_count: pass.updater.count_deltas(),
                is_restored: pass.is_restored(),
                is_repeated: pass.is_repeated(),
                has_lost_payload,
            };
            let summed_set = pass.updater.target.clone();
            self.state.lock().latest = Some(Arc::new(FinishedModel { summed_set, chunk_hashes }));
            self.release_caches(pass, merged.is_repeated);
            merged
        };
        let (chunks, reuse_chunk) = (0..count_chunks(size) as usize, Some(reuse_chunk));
        self.run_passes(
            contributions,
            chunks,
            open_payload,
            sink,
            reuse_chunk,
            cancellation,
            finish_pass,
        )
    }

    fn open_base(
        &self,
        open_payload: &OpenPayload<'_>,
    ) -> Result<Arc<dyn PayloadReader>, MergeError> {
        let base_hash = self.recipe.get_base_payload_hash();
        open_payload(&base_hash).map_err(|error| MergeError::for_payload(base_hash, error))
    }

    /// Repeats a pass over `chunks` until it succeeds, each time without the sums that failed it.
    /// `finish_pass` gets the pass, its chunk hashes, and whether a payload to subtract was lost.
    #[expect(clippy::too_many_arguments, reason = "they are those of its two callers")]
    fn run_passes<T>(
        &self,
        contributions: &ContributionSet,
        chunks: Range<usize>,
        open_payload: &OpenPayload<'_>,
        sink: &dyn ChunkSink,
        reuse_chunk: Option<&ReuseChunk<'_>>,
        cancellation: &CancellationFlag,
        finish_pass: impl Fn(Pass<'_>, Vec<Hash>, bool) -> T,
    ) -> Result<T, MergeError> {
        let _merge_guard = self.accumulators.merge_lock.lock();
        let plan = SetPlan::new(&self.recipe, contributions)?;
        let is_accumulating = self.choose_accumulators(contributions.len());
        let model_share = chunks.len() as f64 / f64::from(count_chunks(self.get_model_size()));
        self.accumulators.record_merge(contributions.len() as f64 * model_share);
        let base = self.open_base(open_payload)?;

        let mut lost_payloads = BTreeSet::new();
        loop {
            let run_pass = || {
                let updater = Updater::for_contributions(
                    self,
                    contributions,
                    open_payload,
                    &lost_payloads,
                    cancellation,
                )?;
                let chunks = chunks.clone();
                let pass =
                    Pass::prepare(self, &plan, updater, chunks, is_accumulating, reuse_chunk)?;
                let chunk_hashes = pass.write_chunks(&*base, sink)?;
                self.state.lock().known_set = Some(pass.updater.target.clone());
                Ok(finish_pass(pass, chunk_hashes, !lost_payloads.is_empty()))
            };
            match run_pass() {
                Ok(merged) => return Ok(merged),
                // A cancelled scan fails like an unreadable payload.
                Err(_) if cancellation.is_cancelled() => return Err(MergeError::Cancelled),
                Err(PassError::Merge(error)) => return Err(error),
                Err(PassError::Snapshot(error)) => self.discard_damaged_snapshot(&error),
                Err(PassError::LostPayload(payload_hash, error)) => {
                    tracing::warn!(%error, "cannot subtract a contribution; rebuilding accumulators");
                    lost_payloads.insert(payload_hash);
                }
            }
        }
    }

    /// Returns whether to keep the sums of a set of `set_size`.
    fn choose_accumulators(&self, set_size: usize) -> bool {
        let must_accumulate = self.indexer.tuning.must_accumulate;
        let mut state = self.state.lock();
        let Some(direct_limit) = self.get_direct_limit() else { return false };
        // With hysteresis, a set that crosses the limit back and forth is not rebuilt each time.
        let limit = if state.is_accumulating { direct_limit / 2 } else { direct_limit };
        let has_storage = self.memory_budget.get_limit() > 0 || state.snapshot_path.is_some();
        state.is_accumulating = has_storage && (must_accumulate || set_size > limit);
        state.is_accumulating
    }

    /// Returns whether a tile that `member_count` deltas touch keeps sums, in a set that does.
    fn needs_sums(&self, member_count: usize, has_sums: bool) -> bool {
        let limit = match has_sums {
            _ if self.indexer.tuning.must_accumulate => 0,
            true => self.count_equivalent_deltas() / 2,
            false => self.count_equivalent_deltas(),
        };
        member_count > limit
    }

    /// Reading and writing a plane costs about as much as adding two deltas.
    fn count_equivalent_deltas(&self) -> usize {
        2 * self.count_planes()
    }

    /// Returns a recent set, whose members' tensors need not be read again.
    fn get_known_set(&self) -> Arc<SummedSet> {
        let state = self.state.lock();
        let stored_set = || state.snapshot.as_ref()?.get_summed_sets().last();
        state.known_set.as_ref().or_else(stored_set).cloned().unwrap_or_default()
    }

    /// Returns the size of the largest set that needs no accumulators, unless none does.
    fn get_direct_limit(&self) -> Option<usize> {
        match (&self.accumulator_masks, self.recipe.get_mask()) {
            (Some(_), MaskMode::Redraw) => None,
            (Some(masks), MaskMode::Auto) => {
                Some(REDRAWN_SET_SIZE_PER_ROTATION * masks.get_rotation_count())
            }
            _ => Some(self.count_equivalent_deltas()),
        }
    }

    /// Returns how many tiles one merge builds from the empty set. Near the direct limit a build costs
    /// several direct merges, so a set that grows past it spreads that over its next versions.
    fn count_built_tiles(&self, set_size: usize) -> usize {
        let is_near_limit = self
            .get_direct_limit()
            .is_some_and(|limit| set_size <= limit + limit.max(BUILD_STEP_COUNT));
        if !is_near_limit || self.state.lock().latest.is_none() {
            return usize::MAX;
        }
        let sums_size = 2 * self.tile_size as usize * self.count_planes();
        (self.indexer.tuning.min_build_size / sums_size)
            .max(self.accumulators.tiles.len().div_ceil(BUILD_STEP_COUNT))
    }

    /// Bounds the memory that stays allocated, except for what the next pass would need again.
    fn release_caches(&self, pass: Pass<'_>, is_repeated: bool) {
        let delta_count = if is_repeated { pass.updater.count_deltas() } else { 1 };
        self.keep_scratches(&pass, delta_count);
        let _pass_with_indexes = is_repeated.then_some(pass);
        self.trim_caches();
    }

    /// Keeps the buffers of as many threads as a repetition of `pass` with `delta_count` deltas has.
    fn keep_scratches(&self, pass: &Pass<'_>, delta_count: usize) {
        let thread_count = self.indexer.workers.count_threads(pass.estimate_traffic(delta_count));
        self.cache.scratch_count.store(thread_count, Ordering::Relaxed);
    }

    fn trim_caches(&self) {
        let size_limit = (self.get_model_size() as usize / 4).clamp(1 << 20, 32 << 20);
        self.cache.indexes.lock().evict_unused(size_limit);
        self.memory_budget.resources.trim_caches(&self.cache);
    }

    fn discard_damaged_snapshot(&self, error: &io::Error) {
        tracing::warn!(%error, "the snapshot is damaged; rebuilding accumulators");
        self.state.lock().damaged_snapshot_count += 1;
        self.delete_snapshot();
    }

    fn create_header(&self, set_digest: &Hash) -> Vec<u8> {
        let (mut header, digest) =
            (self.model_layout.get_header().to_vec(), set_digest.to_string());
        header[self.digest_offset..][..digest.len()].copy_from_slice(digest.as_bytes());
        header
    }

    fn get_tile_range(&self, tile_index: usize) -> Range<u64> {
        let start = tile_index as u64 * self.tile_size;
        start..self.get_model_size().min(start + self.tile_size)
    }

    /// Returns the indexes of the tiles of `chunks`.
    fn find_tiles(&self, chunks: &Range<usize>) -> Range<usize> {
        let step = CHUNK_SIZE / self.tile_size as usize;
        chunks.start * step..self.accumulators.tiles.len().min(chunks.end * step)
    }

    /// Returns the indexes of the tensors that the tile overlaps.
    fn find_tensors(&self, tile_index: usize) -> Range<usize> {
        let (tensors, range) = (self.model_layout.get_tensors(), self.get_tile_range(tile_index));
        let start = tensors.partition_point(|tensor| tensor.range.end <= range.start);
        start..tensors.partition_point(|tensor| tensor.range.start < range.end).max(start)
    }

    fn create_tile(&self, tile_index: usize) -> Tile<'_> {
        let range = self.get_tile_range(tile_index);
        Tile::new(self.indexer.tuning.simd_level, &self.model_layout, &self.tensor_rules, range)
    }

    fn count_groups(&self) -> usize {
        self.accumulator_masks.as_ref().map_or(1, Masks::get_rotation_count)
    }

    fn count_planes(&self) -> usize {
        self.planes.count_planes() * self.count_groups()
    }

    fn get_shape(&self, tile: &Tile<'_>) -> Shape {
        Shape {
            planes: self.planes,
            group_count: self.count_groups(),
            plane_length: tile.plane_length,
        }
    }

    fn derive_accumulator_mask(&self, tile: &Tile<'_>) -> Option<TileMask> {
        self.accumulator_masks.as_ref().map(|masks| tile.derive_mask(masks, false))
    }
}
