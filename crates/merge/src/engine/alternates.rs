//! A second copy of a tile's sums, by which a retraction bypasses a burst of additions.
//!
//! The merge of a burst copies each tile before it updates it. If a retraction cancels that merge, the
//! next one starts from the copies and subtracts no addition. The one after that continues the burst
//! from the updated sums. Without room in the memory budget, a tile has only one copy.

use std::sync::atomic::Ordering;

use super::{
    Engine,
    accumulators::ResidentTile,
    summed_set::Change,
    sums::{SumBuffers, TileSums},
    update::Updater,
};

/// Subtracting this many dense deltas again costs about twice as much as a copy of two planes with its
/// page faults. Every burst pays for the copy, and only a cancelled one for the subtraction.
const MAX_COST_WITHOUT_ALTERNATE: u64 = 4;

impl Engine {
    /// Lets merges keep alternate sums until [`Self::drop_alternate_sums`]. Until then, a merge may
    /// subtract a member of any set since this call.
    pub fn keep_alternate_sums(&self) {
        self.accumulators.keeps_alternates.store(true, Ordering::Relaxed);
    }

    pub fn drop_alternate_sums(&self) {
        if !self.accumulators.keeps_alternates.swap(false, Ordering::Relaxed) {
            return;
        }
        for slot in &self.accumulators.tiles {
            let _alternate = slot.lock().as_mut().and_then(|tile| tile.alternate.take());
        }
    }

    /// Gives `tile`, whose slot must be locked, an alternate if `changes` are a costly burst.
    pub(super) fn create_alternate(
        &self,
        tile: &mut ResidentTile,
        changes: &[Change],
        updater: &Updater<'_>,
    ) {
        let additions = changes.iter().filter(|change| !change.is_removal);
        // The copy of each plane costs about as much as one dense delta.
        let copy_cost = tile.sums.shape.planes.count_planes() * tile.sums.shape.group_count;
        if tile.alternate.is_none()
            && self.accumulators.keeps_alternates.load(Ordering::Relaxed)
            && additions.clone().count() > 1
            && additions.map(|change| updater.get_cost(change)).sum::<u64>()
                > MAX_COST_WITHOUT_ALTERNATE.max(copy_cost as u64)
            && let Some(reservation) = self.memory_budget.reserve_memory(tile.sums.compute_size())
        {
            let mut sums = TileSums::new(tile.sums.shape, SumBuffers::default());
            sums.copy_from(&tile.sums);
            let summed_set = tile.summed_set.clone();
            tile.alternate = Some(Box::new(ResidentTile {
                summed_set,
                sums,
                reservation,
                output: None,
                alternate: None,
            }));
        }
    }

    /// Swaps the tile's sums with their alternate if that needs fewer changes to reach the target.
    pub(super) fn select_closest_sums(&self, tile_index: usize, updater: &mut Updater<'_>) {
        let mut slot = self.accumulators.tiles[tile_index].lock();
        let Some(tile) = slot.as_mut() else { return };
        let Some(mut alternate) = tile.alternate.take() else { return };
        let tensors = self.find_tensors(tile_index);
        let mut count_changes =
            |tile: &ResidentTile| updater.list_changes(&tile.summed_set, &tensors).len();
        if count_changes(&alternate) < count_changes(tile) {
            std::mem::swap(tile, &mut alternate);
        }
        tile.alternate = Some(alternate);
    }
}
