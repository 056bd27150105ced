//! How long the disk has had no room for each slot. A payload's own timeout ends with its replacement.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{Pools, SlotKey};
use mergemesh_types::{Hash, PayloadId};

use super::{
    Transfers,
    tuning::{MAX_SHORTAGE_GAP, UNAVAILABLE_TIMEOUT},
};

/// By pool id and slot: the first and the last time at which its live payload lacked space, since this
/// node last held that.
#[derive(Default)]
pub(super) struct SlotShortages(BTreeMap<(Hash, SlotKey), (Duration, Duration)>);

fn find_live_payload(pools: &Pools, pool_id: &Hash, slot: &SlotKey) -> Option<PayloadId> {
    let set = &pools.get_pool(pool_id).filter(|pool| !pool.is_deleted())?.contributions;
    let saved = set.get_saved_by_id(&set.get_selection(slot)?.contribution_id)?;
    Some(saved.get_payload().get_payload_id())
}

impl Transfers {
    pub fn update_slot_shortages(&mut self, now: Duration, pools: &Pools) {
        let mut shortages = std::mem::take(&mut self.slot_shortages.0);
        let mut tracked = BTreeSet::new();
        shortages.retain(|(pool_id, slot), (_, last_time)| {
            let Some(payload_id) = find_live_payload(pools, pool_id, slot) else { return false };
            if self.lacks_space_for_blob(&payload_id) {
                *last_time = now;
                tracked.insert((*pool_id, payload_id));
            }
            self.table.get(&payload_id).is_some() && now <= *last_time + MAX_SHORTAGE_GAP
        });
        for payload_id in self.iter_monitored_ids().filter(|id| self.lacks_space_for_blob(id)) {
            for (pool_id, _, pool) in pools.iter_existing() {
                let set = &pool.contributions;
                if !tracked.contains(&(*pool_id, payload_id))
                    && let Some(live) = set.get_live(&payload_id)
                {
                    let memberships = set.list_memberships(&live.contribution.contribution_id);
                    for membership in memberships.into_iter().filter(|it| it.is_live()) {
                        shortages.entry((*pool_id, membership.slot)).or_insert((now, now));
                    }
                }
            }
        }
        self.slot_shortages.0 = shortages;
    }

    /// Returns whether the successive live payloads of a slot have lacked space for [`UNAVAILABLE_TIMEOUT`].
    pub fn lacks_space_for_slot(&self) -> bool {
        let mut times = self.slot_shortages.0.values();
        times.any(|(first_time, last_time)| *last_time > *first_time + UNAVAILABLE_TIMEOUT)
    }
}
