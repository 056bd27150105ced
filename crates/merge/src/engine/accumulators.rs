//! The tiles of one engine that are in memory, and how engines compete for that memory.

use std::{
    sync::{Arc, Weak, atomic::AtomicBool},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{
    MemoryBudget, options::Reservation, output::TileOutput, summed_set::SummedSet, sums::TileSums,
};

/// Twice the interval between the writes to a busy pool, so that one pause does not make it idle.
const DEMAND_HALF_LIFE: Duration = Duration::from_secs(60);
/// An engine takes memory only from one with less than this share of its demand, so that two pools
/// of similar load don't rebuild each other's sums in turn.
const MAX_EVICTED_DEMAND_SHARE: f64 = 0.5;

pub(super) struct ResidentTile {
    pub summed_set: Arc<SummedSet>,
    pub sums: TileSums,
    pub reservation: Reservation,
    pub output: Option<TileOutput>,
    /// The sums of another set. They have no alternate themselves.
    pub alternate: Option<Box<ResidentTile>>,
}

/// The deltas that recent merges would have read without accumulators. That is what a byte of
/// them saves, whatever the size of the model.
#[derive(Clone, Copy)]
struct Demand {
    delta_count: f64,
    time: Instant,
}

impl Demand {
    #[expect(clippy::disallowed_methods, reason = "it affects no model's bytes")]
    fn get_value(self, now: Instant) -> f64 {
        let age = now.saturating_duration_since(self.time);
        self.delta_count * (-age.div_duration_f64(DEMAND_HALF_LIFE)).exp2()
    }
}

pub(super) struct Accumulators {
    /// Boxed, since the budget does not count the slots of absent tiles.
    pub tiles: Vec<Mutex<Option<Box<ResidentTile>>>>,
    /// Only its holder changes `tiles`, other than by dropping alternates.
    pub merge_lock: Mutex<()>,
    pub keeps_alternates: AtomicBool,
    demand: Mutex<Demand>,
}

impl Accumulators {
    pub fn new(tile_count: usize, budget: &MemoryBudget) -> Arc<Self> {
        let accumulators = Arc::new(Self {
            tiles: (0..tile_count).map(|_| Mutex::new(None)).collect(),
            merge_lock: Mutex::default(),
            keeps_alternates: AtomicBool::default(),
            demand: Mutex::new(Demand { delta_count: 0.0, time: Instant::now() }),
        });
        let mut owners = budget.owners.lock();
        owners.retain(|owner| owner.strong_count() > 0);
        owners.push(Arc::downgrade(&accumulators));
        accumulators
    }

    pub fn get_summed_set(&self, tile_index: usize) -> Option<Arc<SummedSet>> {
        self.tiles[tile_index].lock().as_ref().map(|tile| tile.summed_set.clone())
    }

    /// `delta_count` is the set's size, times the share of the model that was merged.
    pub fn record_merge(&self, delta_count: f64) {
        let (mut demand, time) = (self.demand.lock(), Instant::now());
        *demand = Demand { delta_count: demand.get_value(time) + delta_count, time };
    }

    /// Drops tiles of engines in much lower demand, until `budget` has `size` bytes free.
    pub fn evict_other_tiles(&self, budget: &MemoryBudget, size: usize) {
        let has_room = || budget.get_limit().saturating_sub(budget.get_used_size()) >= size;
        if has_room() {
            return;
        }
        let demand = self.demand.lock().get_value(Instant::now());
        evict_tiles(budget, MAX_EVICTED_DEMAND_SHARE * demand, has_room);
    }
}

/// Drops tiles of the engines below `max_demand`, the lowest first, until `has_room` holds.
pub(super) fn evict_tiles(budget: &MemoryBudget, max_demand: f64, has_room: impl Fn() -> bool) {
    let now = Instant::now();
    let owners: Vec<_> = budget.owners.lock().iter().filter_map(Weak::upgrade).collect();
    let mut owners: Vec<_> =
        owners.iter().map(|owner| (owner.demand.lock().get_value(now), owner)).collect();
    owners.sort_by(|left, right| left.0.total_cmp(&right.0));
    for (_, owner) in owners.iter().take_while(|(demand, _)| *demand < max_demand) {
        // A running merge has planned to find its tiles.
        let Some(_merge_guard) = owner.merge_lock.try_lock() else { continue };
        for slot in owner.tiles.iter().rev().take_while(|_| !has_room()) {
            let _tile = slot.lock().take();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_demand_of_an_idle_engine_falls_below_that_of_one_write() {
        let demand = Demand { delta_count: 1e6, time: Instant::now() };
        assert_eq!(demand.get_value(demand.time + DEMAND_HALF_LIFE), 5e5);
        assert!(demand.get_value(demand.time + Duration::from_secs(20 * 60)) < 1.0);
    }
}
