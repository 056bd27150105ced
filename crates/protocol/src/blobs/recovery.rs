//! The blobs that this node lacked, or had not fsynced, when it caught up.
//!
//! An operator replaces the next disk as soon as this node is ready, and that disk may hold the
//! only durable copy of such a blob. So the node is not ready until each is durable or unavailable.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_crdt::Pools;
use mergemesh_types::Hash;

use super::Blobs;

#[derive(Default)]
pub(super) struct Recovery {
    pending_blobs: BTreeSet<Hash>,
    start_time: Duration,
}

impl Recovery {
    pub fn remove_blob(&mut self, hash: &Hash) {
        self.pending_blobs.remove(hash);
    }
}

impl Blobs {
    /// `missing_hashes` must include the transfers that the catch-up has started.
    pub fn start_recovery(
        &mut self,
        now: Duration,
        pools: &Pools,
        missing_hashes: impl Iterator<Item = Hash>,
    ) {
        let hashes = self.iter_unsynced().chain(missing_hashes);
        let pending_blobs = hashes.filter(|hash| pools.is_referenced(hash)).collect();
        self.recovery = Recovery { pending_blobs, start_time: now };
    }

    pub fn is_recovering(&self) -> bool {
        !self.recovery.pending_blobs.is_empty()
    }

    /// Returns when the catch-up ended, or zero before that.
    pub fn get_recovery_start(&self) -> Duration {
        self.recovery.start_time
    }

    /// Stops waiting for the blobs that are unavailable or no longer needed.
    pub fn prune_recovery(&mut self, pools: &Pools, is_unavailable: impl Fn(&Self, &Hash) -> bool) {
        let mut pending_blobs = std::mem::take(&mut self.recovery.pending_blobs);
        // No alarm ends the wait for a blob whose pool has been deleted since.
        pending_blobs.retain(|hash| !is_unavailable(self, hash) && pools.is_referenced(hash));
        self.recovery.pending_blobs = pending_blobs;
    }
}
