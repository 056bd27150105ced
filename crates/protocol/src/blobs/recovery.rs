//! The blobs that this node lacked, or had not fsynced, when it caught up.
//!
//! An operator replaces the next disk as soon as this node is ready, and that disk may hold the
//! only durable copy of such a blob. So the node is not ready until each is durable or unavailable.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::Hash;

use crate::Core;

#[derive(Default)]
pub(super) struct Recovery {
    pub pending_blobs: BTreeSet<Hash>,
    pub start_time: Duration,
}

impl Core {
    /// Must be called after the publishers have started their transfers.
    pub(crate) fn start_recovery(&mut self) {
        let transfers = self.blobs.transfers.keys().copied();
        let hashes = self.list_unsynced_blobs().into_iter().chain(transfers);
        let pending_blobs = hashes.filter(|hash| self.pools.is_referenced(hash)).collect();
        self.blobs.recovery = Recovery { pending_blobs, start_time: self.now };
        // From now on a removal releases its blob, so ticks need not visit every restored file.
        let mut garbage = std::mem::take(&mut self.blobs.garbage);
        garbage.retain(|hash, _| !self.update_retention(*hash, true));
        self.blobs.garbage = garbage;
        self.review_deleted_pools();
    }

    pub(crate) fn is_recovering(&self) -> bool {
        !self.blobs.recovery.pending_blobs.is_empty()
    }

    pub(super) fn drop_unavailable_recovery_blobs(&mut self) {
        let mut pending_blobs = std::mem::take(&mut self.blobs.recovery.pending_blobs);
        // No alarm ends the wait for a blob whose pool has been deleted since.
        pending_blobs
            .retain(|hash| !self.blobs.is_unavailable(hash) && self.pools.is_referenced(hash));
        self.blobs.recovery.pending_blobs = pending_blobs;
    }
}
