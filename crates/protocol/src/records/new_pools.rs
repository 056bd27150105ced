//! The wait for the other records of a pool whose creation arrives after the catch-up. A pool's first
//! version requires what is live when its publisher starts, so an earlier start would serve a part of it.
//! The copies that follow a union wait likewise for the other fleet's records.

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
    /// When the record that shows another fleet's history was stored, or a peer has read further records.
    union_time: Option<Duration>,
}

impl NewPools {
    pub fn add_pool(&mut self, pool_id: Hash, now: Duration) {
        self.store_times.insert(pool_id, now);
    }

    pub fn add_union(&mut self, now: Duration) {
        self.union_time = Some(now);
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
        let is_synced = self.create_sync_predicate(now, links, anti_entropy);
        let synced = self.store_times.extract_if(.., |_, store_time| is_synced(*store_time));
        synced.map(|(pool_id, _)| pool_id).collect()
    }

    /// Returns once for each union that no peer is known to have further records of the other fleet.
    pub fn poll_synced_union(
        &mut self,
        now: Duration,
        links: &Links,
        anti_entropy: &AntiEntropy,
    ) -> bool {
        let is_synced = self.create_sync_predicate(now, links, anti_entropy);
        self.union_time.take_if(|store_time| is_synced(*store_time)).is_some()
    }

    pub fn has_unsynced_union(&self) -> bool {
        self.union_time.is_some()
    }

    fn create_sync_predicate<'a>(
        &self,
        now: Duration,
        links: &'a Links,
        anti_entropy: &'a AntiEntropy,
    ) -> impl Fn(Duration) -> bool + use<'a> {
        let awaits_page = now < self.page_deadline;
        // Under constant writes some peer is always ahead, but the sync time still advances.
        move |store_time| {
            !awaits_page
                && (!anti_entropy.is_behind_peer(links, now)
                    || anti_entropy.get_sync_time(links, now) >= Some(store_time))
        }
    }
}
