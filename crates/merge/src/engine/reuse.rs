//! Finds the chunks that a merge shares with the previous model, and lets the sink keep them.

use std::sync::Arc;

use mergemesh_types::{CHUNK_SIZE, Hash};

use super::{Engine, summed_set::SummedSet, update::Updater};
use crate::{MergeError, arithmetic::Finalizer, plan::SetPlan};

/// Takes the index and the hash of a chunk of the previous model. Returns true if it made that
/// chunk part of the sink's model, which saves computing, hashing and writing it.
pub type ReuseChunk<'a> = dyn Fn(u32, &Hash) -> bool + Sync + 'a;

/// The result of a successful merge.
pub(super) struct FinishedModel {
    pub summed_set: Arc<SummedSet>,
    pub chunk_hashes: Vec<Hash>,
}

impl Engine {
    /// Returns the hash of each chunk that the sink now holds without a merge of its tiles.
    pub(super) fn reuse_chunks(
        &self,
        plan: &SetPlan,
        updater: &mut Updater<'_>,
        reuse_chunk: &ReuseChunk<'_>,
    ) -> Result<Vec<Option<Hash>>, MergeError> {
        let Some(previous) = self.state.lock().latest.clone() else { return Ok(Vec::new()) };
        let previous_weight = previous.summed_set.contributions.get_total_weight();
        // Masks are drawn from the set digest.
        let has_same_rule = plan.masks.is_none()
            && Finalizer::new(&self.recipe, previous_weight).scale == plan.finalizer.scale;
        let mut is_tile_unchanged = |tile_index: usize| {
            let tensors = self.find_tensors(tile_index);
            let has_same_statistics = || {
                previous_weight == plan.total_weight
                    || !self.tensor_rules[tensors.clone()].iter().any(|rule| rule.is_statistic)
            };
            // After a cancelled merge, the sums in memory may need changes that the model does not.
            let resident_set = self.accumulators.get_summed_set(tile_index);
            let mut summed_sets = [&previous.summed_set].into_iter().chain(&resident_set);
            summed_sets.all(|summed_set| updater.list_changes(summed_set, &tensors).is_empty())
                && (has_same_rule && has_same_statistics() || updater.count_members(&tensors) == 0)
        };
        let (tile_count, step) =
            (self.accumulators.tiles.len(), CHUNK_SIZE / self.tile_size as usize);
        let first_index = self.model_layout.get_header().len().div_ceil(CHUNK_SIZE);
        let unchanged: Vec<usize> = (first_index..previous.chunk_hashes.len())
            .filter(|index| (index * step..tile_count).take(step).all(&mut is_tile_unchanged))
            .collect();

        let (workers, cancellation) = (&self.indexer.workers, updater.cancellation);
        let thread_count = workers.count_threads((unchanged.len() * CHUNK_SIZE) as u64);
        let try_reuse = |(): &mut (), position: usize| {
            cancellation.ensure_not_cancelled()?;
            let (index, hash) = (unchanged[position], previous.chunk_hashes[unchanged[position]]);
            Ok::<_, MergeError>(reuse_chunk(index as u32, &hash).then_some((index, hash)))
        };
        let reused = workers.map_with_state(thread_count, unchanged.len(), || (), try_reuse)?;
        let mut hashes = vec![None; previous.chunk_hashes.len()];
        reused.into_iter().flatten().for_each(|(index, hash)| hashes[index] = Some(hash));
        Ok(hashes)
    }
}
