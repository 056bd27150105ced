//! Which blob gets a full disk's next free space.
//!
//! Concurrent writes may each hold space on some of their replicas, and none on all three. Every
//! node ranks them alike, by id: a write waits for space that a lower-ranked one holds, and
//! otherwise fails, which frees its space elsewhere. New uploads take no space while a write waits.
//! So at least one write completes.

use std::time::Duration;

use mergemesh_crdt::Pools;
use mergemesh_types::{BlobFile, PayloadId};

use super::{
    Transfers,
    state::{Phase, Transfer},
    tuning::{MAX_SPACE_WAIT, MIN_SPACE_WAIT, SUSPENSION},
};
use crate::{blobs::Blobs, context::Context};

/// The smallest blob that has recently found the disk full.
#[derive(Default)]
pub(super) struct Shortage {
    size: u64,
    expiry: Duration,
    /// Whether the blob did not fit even with an eviction of retained blobs.
    has_evicted: bool,
}

impl Shortage {
    fn includes_size(&self, size: u64, now: Duration) -> bool {
        now < self.expiry && size >= self.size
    }

    /// One attempt stands for all blobs that are at least as large. With thousands of missing blobs,
    /// attempts would otherwise keep the disk busy, and most would never get their turn to fail.
    pub fn affects_transfer(&self, transfer: &Transfer, now: Duration) -> bool {
        transfer.phase == Phase::Unallocated
            && now >= transfer.suspension.end
            && !transfer.holders.is_empty()
            && self.includes_size(transfer.blob.size, now)
    }
}

impl Transfers {
    /// Returns whether the current shortage also concerns the blobs that may evict retained ones.
    pub fn has_eviction_failed(&self) -> bool {
        self.shortage.has_evicted
    }

    /// Returns whether no node holds the blob, or this node's disk refuses it.
    pub fn has_fetch_failed(&self, payload_id: &PayloadId) -> bool {
        self.is_absent(payload_id) || self.is_disk_the_cause(payload_id)
    }

    /// Ends the pause after a full disk, since the blob may now evict more.
    pub(super) fn retry_allocation(&mut self, payload_id: &PayloadId) {
        if let Some(transfer) = self.table.get_mut(payload_id)
            && transfer.suspension.lacks_space
        {
            transfer.suspension.end = Duration::ZERO;
            self.queue.insert(transfer);
        }
    }

    pub fn lacks_space_for_blob(&self, payload_id: &PayloadId) -> bool {
        self.table
            .get_blocking_transfer(payload_id)
            .is_some_and(|transfer| transfer.suspension.lacks_space)
    }

    /// Returns how long a write may wait for the space of the blob `payload_id`. `other_payload_ids` are the
    /// blobs that are leased or may be deleted soon.
    pub fn get_space_timeout(
        &self,
        blobs: &Blobs,
        pools: &Pools,
        payload_id: &PayloadId,
        other_payload_ids: impl Iterator<Item = PayloadId>,
        is_leased: impl Fn(&PayloadId) -> bool,
    ) -> Duration {
        let is_unsealed = |other: &PayloadId| {
            self.table
                .get(other)
                .is_some_and(|transfer| !transfer.is_sealed() || transfer.phase == Phase::Uploading)
        };
        // A blob without a record frees its space if it is unneeded, or ranks below `payload_id`.
        let expects_space = self.iter_monitored_ids().chain(other_payload_ids).any(|other| {
            let is_unneeded = || !is_leased(&other) && !self.is_offered(&other);
            self.has_any_file(blobs, &other)
                && !pools.is_referenced(&other)
                && (other > *payload_id || is_unsealed(&other) || is_unneeded())
        });
        if expects_space { MAX_SPACE_WAIT } else { MIN_SPACE_WAIT }
    }

    /// Returns the payload's id, if `file` belongs to a transfer.
    pub fn handle_no_space_for_file(
        &mut self,
        context: &mut Context,
        file: BlobFile,
        has_evicted: bool,
    ) -> Option<PayloadId> {
        let file = self.resolve_file(file);
        let payload_id = file.get_payload_id();
        self.table.find_by_file(file)?;
        self.restart_transfer(context, payload_id, None);
        self.table.get_mut(&payload_id)?.record_full_disk(context.now);
        let shortage = &mut self.shortage;
        let (size, now) = (file.blob.size, context.now);
        let is_stronger = has_evicted && !shortage.has_evicted;
        let is_weaker = !has_evicted && shortage.has_evicted && now < shortage.expiry;
        if is_stronger || !is_weaker && !shortage.includes_size(size, now) {
            *shortage = Shortage { size, expiry: now + SUSPENSION, has_evicted };
        }
        Some(payload_id)
    }
}
