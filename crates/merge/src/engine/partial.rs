//! Merges of some chunks of a model, by which nodes divide a large merge among them.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use mergemesh_tensor::{ChunkSink, Layout};
use mergemesh_types::{CHUNK_SIZE, ContributionSet, Hash, get_chunk_range};

use super::{CancellationFlag, Engine, pass::Pass};
use crate::{MergeError, OpenPayload, PayloadReader, Recipe, hash_set};

// Work is counted in bytes of the model, times these factors.

/// Reading the base, and hashing and writing the model.
const MODEL_WORK: u64 = 3;
/// Reading and writing one plane of sums.
const PLANE_WORK: u64 = 2;
/// Decoding a delta, and adding it to the sums.
const DELTA_WORK: u64 = 4;
/// A replacement subtracts one delta and adds one.
const REPLACED_DELTA_COUNT: usize = 2;

/// The work of merging a whole model, in about a byte of memory traffic.
#[derive(Clone, Copy, Debug)]
pub struct WorkEstimate {
    /// For one replacement, with the sums that the memory budget can hold.
    pub update: u64,
    /// For one replacement, if the budget holds all sums.
    pub resident_update: u64,
    /// Without sums.
    pub rebuild: u64,
}

pub struct MergedChunks {
    pub chunk_hashes: Vec<Hash>,
    /// In the unit of [`WorkEstimate`].
    pub work: u64,
}

/// The model of the empty set with a zero digest, which every node of a pool can read.
pub struct BaseModel<'a> {
    engine: &'a Engine,
    base: Arc<dyn PayloadReader>,
}

impl BaseModel<'_> {
    pub fn get_recipe(&self) -> &Recipe {
        &self.engine.recipe
    }

    /// Replaces the content of `output` with chunk `index`.
    pub fn read_chunk(&self, index: u32, output: &mut Vec<u8>) -> Result<(), MergeError> {
        let Self { engine, base } = self;
        let (header, scratch) =
            (engine.model_layout.get_header(), &mut engine.indexer.workers.take_scratch().0);
        let range = get_chunk_range(engine.get_model_size(), index);
        output.clear();
        output.extend_from_slice(engine.read_base(
            &**base,
            header,
            range,
            &mut scratch.output,
            &mut scratch.inputs[0],
        )?);
        Ok(())
    }
}

impl Engine {
    pub fn get_recipe(&self) -> &Recipe {
        &self.recipe
    }

    pub fn get_model_layout(&self) -> &Layout {
        &self.model_layout
    }

    pub fn compute_set_digest(&self, contributions: &ContributionSet) -> Hash {
        hash_set(&self.recipe.compute_hash(), contributions)
    }

    pub fn open_base_model(
        &self,
        open_payload: &OpenPayload<'_>,
    ) -> Result<BaseModel<'_>, MergeError> {
        Ok(BaseModel { engine: self, base: self.open_base(open_payload)? })
    }

    /// Like [`Self::advance_to_set`] for the model's `chunks` alone. Other tiles keep their sums.
    pub fn merge_chunks(
        &self,
        contributions: &ContributionSet,
        chunks: Range<u32>,
        open_payload: &OpenPayload<'_>,
        sink: &dyn ChunkSink,
    ) -> Result<MergedChunks, MergeError> {
        let size = (chunks.len() * CHUNK_SIZE) as u64;
        let finish_pass = |pass: Pass<'_>, chunk_hashes, _| {
            // The next call reads the same deltas, so their scans must stay cached.
            self.keep_scratches(&pass, pass.updater.count_deltas());
            let work = self.compute_work(size, pass.has_sums(), pass.updater.count_deltas());
            MergedChunks { chunk_hashes, work }
        };
        let (chunks, cancellation) =
            (chunks.start as usize..chunks.end as usize, CancellationFlag::get_unset());
        self.run_passes(contributions, chunks, open_payload, sink, None, cancellation, finish_pass)
    }

    /// Drops the snapshot, and the sums of every chunk outside `kept_chunks`.
    pub fn retain_sums(&self, kept_chunks: impl Iterator<Item = u32>) {
        let kept_chunks: BTreeSet<u32> = kept_chunks.collect();
        // A running merge has planned to find its tiles. The next call drops them.
        let Some(_merge_guard) = self.accumulators.merge_lock.try_lock() else { return };
        let tiles = self.accumulators.tiles.chunks(CHUNK_SIZE / self.tile_size as usize);
        for (_, slots) in (0..).zip(tiles).filter(|(index, _)| !kept_chunks.contains(index)) {
            slots.iter().for_each(|slot| drop(slot.lock().take()));
        }
        self.state.lock().latest = None;
        self.delete_snapshot();
        self.trim_caches();
    }

    pub fn estimate_work(&self, set_size: usize) -> WorkEstimate {
        let size = self.get_model_size();
        let direct = self.compute_work(size, false, set_size);
        if self.get_direct_limit().is_none_or(|limit| set_size <= limit) {
            return WorkEstimate { update: direct, resident_update: direct, rebuild: direct };
        }
        let resident_update = self.compute_work(size, true, REPLACED_DELTA_COUNT).min(direct);
        // The sums that are in memory show their layout, which weights can make twice as large.
        let sums_size = self.estimate_accumulator_size() as f64 * self.measure_layout_factor();
        let missing_share = (1.0 - self.memory_budget.get_limit() as f64 / sums_size).max(0.0);
        WorkEstimate {
            update: resident_update + ((direct - resident_update) as f64 * missing_share) as u64,
            resident_update,
            rebuild: self.compute_work(size, true, set_size),
        }
    }

    /// Returns the size of the sums in memory, as a multiple of their smallest layout.
    fn measure_layout_factor(&self) -> f64 {
        let (mut size, mut min_size) = (1, 1);
        for slot in &self.accumulators.tiles {
            let Some(slot) = slot.try_lock() else { continue };
            if let Some(tile) = &*slot {
                size += tile.sums.compute_size();
                min_size += tile.sums.shape.plane_length * self.count_planes() * size_of::<i64>();
            }
        }
        size as f64 / min_size as f64
    }

    fn compute_work(&self, size: u64, has_sums: bool, delta_count: usize) -> u64 {
        let plane_count = if has_sums { self.count_planes() as u64 } else { 0 };
        size.saturating_mul(MODEL_WORK + PLANE_WORK * plane_count + DELTA_WORK * delta_count as u64)
    }
}
