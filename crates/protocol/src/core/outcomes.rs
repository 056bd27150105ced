//! Gives `outcome` the components' state.

use std::collections::BTreeMap;

use mergemesh_crdt::{AppliedWrite, ChannelVersion, SlotKey};
use mergemesh_types::{ContributionSet, Hash, PayloadId};

use super::Core;
use crate::outcome::{ServedPool, ServedState};

struct PoolState<'a> {
    core: &'a Core,
    pool_id: Hash,
}

impl ServedState for PoolState<'_> {
    fn get_published_write(&self, slot: &SlotKey) -> Option<&AppliedWrite> {
        self.core.publishers.get_published_write(self.core.get_pools(), &self.pool_id, slot)
    }

    fn is_write_published(&self, write: &AppliedWrite) -> bool {
        self.core.publishers.is_slot_write_published(self.core.get_pools(), &self.pool_id, write)
    }

    fn list_unsettled_slots(&self) -> Vec<SlotKey> {
        self.core.publishers.list_unsettled_slots(&self.pool_id)
    }

    fn is_held(&self, payload_id: &PayloadId) -> bool {
        self.core.get_file(payload_id).is_some()
    }

    fn get_served_channel(&self, name: &str) -> Option<ChannelVersion> {
        self.core.get_served_channel(&self.pool_id, name)
    }

    fn list_pinned_ids(&self) -> Vec<Hash> {
        self.core.collector.list_pinned_contribution_ids(&self.pool_id)
    }

    fn match_manifests(&self, ids: &[Hash]) -> BTreeMap<PayloadId, bool> {
        self.core.match_pinned_manifests(&self.pool_id, ids)
    }
}

impl Core {
    /// `served` has the contributions of the version that the driver serves.
    pub fn get_served_pool<'a>(
        &'a self,
        pool_id: Hash,
        served: &'a ContributionSet,
    ) -> Option<ServedPool<'a>> {
        let (pool, node) =
            (self.get_pools().get_pool(&pool_id)?, Box::new(PoolState { core: self, pool_id }));
        Some(ServedPool { set: &pool.contributions, channels: &pool.channels, served, node })
    }
}
