//! The wait for the other records of a pool whose creation arrives after the catch-up. A pool's first
//! version requires what is live when its publisher starts, so an earlier start would serve a part of it.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::Hash;

use super::{
    AntiEntropy,
    tuning::{MAX_RECORDS_PER_STEP, STEP_TIMEOUT},
};
use crate::peers::Links;

#[derive(Default)]
pub(crate) struct NewPools {
    /// By pool id, when the creation or the restore was stored.
    store_times: BTreeMap<Hash, Duration>,
    /// Until when a peer may relay the next page of its own anti-entropy session.
    page_deadline: Duration,
    /// Whether the catch-up found no record, and no pool has been synced since.
    pub awaits_first_pool: bool,
}

impl NewPools {
    pub fn add_pool(&mut self, pool_id: Hash, now: Duration) {
        self.store_times.insert(pool_id, now);
    }

    /// A peer that relays a page does not have the next one yet, so its state says nothing about that.
    pub fn observe_page(&mut self, record_count: usize, now: Duration) {
        // A relay omits the records that it already had.
        if record_count >= MAX_RECORDS_PER_STEP / 2 {
            self.page_deadline = now + STEP_TIMEOUT;
        }
    }

    /// Removes and returns the pools of which no peer is known to have earlier records.
    pub fn take_synced_pools(
        &mut self,
        now: Duration,
        links: &Links,
        anti_entropy: &AntiEntropy,
    ) -> Vec<Hash> {
        if now < self.page_deadline {
            return Vec::new();
        }
        // Under constant writes some peer is always ahead, but the sync time still advances.
        let is_synced = |_: &Hash, store_time: &mut Duration| {
            !anti_entropy.is_behind_peer(links, now)
                || anti_entropy.get_sync_time(links, now) >= Some(*store_time)
        };
        self.store_times.extract_if(.., is_synced).map(|(pool_id, _)| pool_id).collect()
    }
}
