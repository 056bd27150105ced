//! Which blob gets a full disk's next free space.
//!
//! Concurrent writes may each hold space on some of their replicas, and none on all three. Every
//! node ranks them alike, by hash: a write waits for space that a lower-ranked one holds, and
//! otherwise fails, which frees its space elsewhere. New uploads take no space while a write waits.
//! So at least one write completes.

use std::time::Duration;

use mergemesh_crdt::BlobUse;
use mergemesh_types::{BlobFile, Hash};

use super::transfer::{Phase, SUSPENSION, Transfer};
use crate::{Core, Effect};

/// Covers a short merge, which borrows space.
const MIN_SPACE_WAIT: Duration = Duration::from_millis(500);
/// Covers the failure of a lower-ranked write and the deletion of its file, and still leaves time
/// to answer within 5 s.
pub const MAX_SPACE_WAIT: Duration = Duration::from_secs(3);

/// The smallest blob that has recently found the disk full.
#[derive(Default)]
pub(super) struct Shortage {
    size: u64,
    expiry: Duration,
}

impl Shortage {
    fn includes_size(&self, size: u64, now: Duration) -> bool {
        now < self.expiry && size >= self.size
    }
}

impl Core {
    pub(crate) fn lacks_space_for_blob(&self, hash: &Hash) -> bool {
        self.blobs.transfers.get(hash).is_some_and(|transfer| transfer.lacks_space)
    }

    /// Returns whether this node is a replica of a write whose blob has found the disk full.
    pub fn is_write_waiting_for_space(&self) -> bool {
        self.iter_leased_hashes().any(|hash| self.lacks_space_for_blob(&hash))
    }

    /// Returns whether the blob is only offered, and must leave free space to a waiting write.
    pub fn must_yield_space(&self, file: BlobFile) -> bool {
        let hash = self.blobs.resolve_file(file).blob.hash;
        self.is_write_waiting_for_space()
            && !self.is_leased(&hash)
            && !self.pools.is_referenced(&hash)
    }

    /// Returns whether a blob without a record takes space, and is unneeded or ranks below `hash`.
    fn expects_space(&self, hash: &Hash) -> bool {
        let blobs = &self.blobs;
        let is_unsealed = |other| {
            blobs.transfers.get(other).is_some_and(|transfer: &Transfer| {
                !transfer.is_sealed || transfer.phase == Phase::Uploading
            })
        };
        let hashes = blobs.transfers.keys().chain(blobs.garbage.keys()).copied();
        let hashes: Vec<_> = hashes.chain(self.iter_leased_hashes()).collect();
        hashes.iter().any(|other| {
            let is_unneeded = || !self.is_leased(other) && !self.is_offered(other);
            self.has_any_file(other)
                && !self.pools.is_referenced(other)
                && (other > hash || is_unsealed(other) || is_unneeded())
        })
    }

    pub(crate) fn handle_no_space_for_file(&mut self, file: BlobFile) {
        let file = self.blobs.resolve_file(file);
        let hash = file.blob.hash;
        if self.blobs.get_transfer(file).is_none() {
            return;
        }
        self.restart_transfer(hash, None);
        self.delay_transfer_without_space(hash);
        let shortage = &mut self.blobs.scheduler.shortage;
        if !shortage.includes_size(file.blob.size, self.now) {
            *shortage = Shortage { size: file.blob.size, expiry: self.now + SUSPENSION };
        }
        if self.is_leased(&hash) {
            let timeout = if self.expects_space(&hash) { MAX_SPACE_WAIT } else { MIN_SPACE_WAIT };
            self.fail_leases_without_space(&hash, timeout);
        }
    }

    fn delay_transfer_without_space(&mut self, hash: Hash) {
        self.delay_transfer(hash);
        self.blobs.transfers.entry(hash).and_modify(|transfer| transfer.lacks_space = true);
    }

    /// One attempt stands for all blobs that are at least as large. With thousands of missing blobs,
    /// attempts would otherwise keep the disk busy, and most would never get their turn to fail.
    pub(super) fn delay_transfer_during_shortage(&mut self, hash: Hash) {
        let is_affected = self.blobs.transfers.get(&hash).is_some_and(|transfer| {
            transfer.phase == Phase::Unallocated
                && self.now >= transfer.suspended_until
                && !transfer.holders.is_empty()
                && self.blobs.scheduler.shortage.includes_size(transfer.blob.size, self.now)
        });
        if is_affected && !self.is_leased(&hash) {
            self.delay_transfer_without_space(hash);
        }
    }

    /// Ends the pause of a transfer that has found the disk full.
    pub(crate) fn retry_allocation(&mut self, hash: &Hash) {
        if let Some(transfer) =
            self.blobs.transfers.get_mut(hash).filter(|transfer| transfer.lacks_space)
        {
            transfer.suspended_until = self.now;
            self.blobs.scheduler.enqueue(transfer);
        }
    }

    /// Garbage is collected only after the catch-up, which a full disk would prevent forever. Call
    /// this once each record of a peer is stored or in the backlog.
    pub(crate) fn delete_retracted_blobs_before_catch_up(&mut self) {
        if self.is_caught_up() || !self.backlog.lacks_space() {
            return;
        }
        let added_payloads = self.backlog.list_added_payloads();
        let is_retracted = |hash: &Hash| {
            let mut sets = self.pools.iter_existing().map(|(.., pool)| &pool.contributions);
            sets.any(|set| set.get_open_revision(hash) > 0)
                && self.pools.get_blob_use(hash) == BlobUse::Unused
                && !added_payloads.contains(hash)
        };
        let retracted = self.blobs.held.extract_if(.., |hash, _| is_retracted(hash));
        self.effects.extend(retracted.map(|(_, held)| Effect::DeleteFile(held.file)));
    }
}
