//! The blobs that this node lacked, or had not fsynced, when it caught up.
//!
//! An operator replaces the next disk as soon as this node is ready, and that disk may hold the
//! only durable copy of such a blob. So the node is not ready until each is durable or unavailable.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_crdt::{BlobUse, Pools};
use mergemesh_types::PayloadId;

use super::Blobs;
use crate::rotation::list_next_page;

#[derive(Default)]
pub(super) struct Recovery {
    pending_blobs: BTreeMap<PayloadId, ()>,
    /// The last blob that [`Blobs::prune_recovery`] has checked.
    cursor: Option<PayloadId>,
    start_time: Duration,
}

impl Recovery {
    pub fn remove_blob(&mut self, payload_id: &PayloadId) {
        self.pending_blobs.remove(payload_id);
    }
}

fn is_needed(pools: &Pools, payload_id: &PayloadId) -> bool {
    pools.get_blob_use(payload_id) >= BlobUse::Kept
}

impl Blobs {
    /// `missing_payload_ids` must include the transfers that the catch-up has started.
    pub fn start_recovery(
        &mut self,
        now: Duration,
        pools: &Pools,
        missing_payload_ids: impl Iterator<Item = PayloadId>,
    ) {
        let payload_ids = self.iter_unsynced().chain(missing_payload_ids);
        let pending_blobs =
            payload_ids.filter(|id| is_needed(pools, id)).map(|id| (id, ())).collect();
        self.recovery = Recovery { pending_blobs, cursor: None, start_time: now };
    }

    pub fn is_recovering(&self) -> bool {
        !self.recovery.pending_blobs.is_empty()
    }

    /// Returns when the catch-up ended, or zero before that.
    pub fn get_recovery_start(&self) -> Duration {
        self.recovery.start_time
    }

    /// Stops waiting for the blobs of the next page that are unavailable or no longer needed.
    pub fn prune_recovery(
        &mut self,
        pools: &Pools,
        is_unavailable: impl Fn(&Self, &PayloadId) -> bool,
    ) {
        let page = list_next_page(&self.recovery.pending_blobs, &mut self.recovery.cursor);
        // No alarm ends the wait for a blob whose pool has been deleted since.
        let ended =
            page.into_iter().filter(|(id, _)| is_unavailable(self, id) || !is_needed(pools, id));
        for payload_id in Vec::from_iter(ended.map(|(id, _)| *id)) {
            self.recovery.remove_blob(&payload_id);
        }
    }
}
