//! Deletion of blobs that no record, write or merge needs, and eviction of retained ones.

use std::time::Duration;

use mergemesh_crdt::BlobUse;
use mergemesh_types::Hash;

use super::Durability;
use crate::{Core, Effect};

const COLLECTION_DELAY: Duration = Duration::from_millis(200);
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Core {
    /// Notes that one use of the blob has ended.
    pub(crate) fn release_blob(&mut self, hash: Hash) {
        if self.pools.is_referenced(&hash) {
            return;
        }
        let is_saved = self.blobs.is_held(&hash) || self.blobs.repaired_files.contains_key(&hash);
        if is_saved || self.is_leased(&hash) || self.is_offered(&hash) {
            self.blobs.garbage.insert(hash, self.now + COLLECTION_DELAY);
        } else if self.pools.get_blob_use(&hash) != BlobUse::Kept {
            self.delete_blob(&hash);
        }
    }

    /// Notes that the use of any blob of a deleted pool may have changed. A heal brings many such
    /// records at once, so they share one pass at the next collection.
    pub(crate) fn review_deleted_pools(&mut self) {
        self.blobs.is_review_due = true;
    }

    /// A write that its pool's deletion did not observe keeps its copies as nodes are replaced.
    fn fetch_kept_blobs(&mut self) {
        let pools = self.pools.iter_created().map(|(.., pool)| pool);
        let deleted = pools.filter(|pool| pool.is_deleted() && !pool.lifecycle.is_purged());
        let blobs = deleted.flat_map(|pool| pool.iter_blobs());
        let kept = blobs.filter(|blob| self.pools.get_blob_use(&blob.hash) == BlobUse::Kept);
        kept.collect::<Vec<_>>().into_iter().for_each(|blob| self.fetch_blob(blob, false));
    }

    /// Releases every blob for which no check is scheduled.
    pub(crate) fn release_all_blobs(&mut self) {
        let hashes = self.blobs.held.keys().chain(self.blobs.transfers.keys());
        let hashes = hashes.filter(|hash| !self.blobs.garbage.contains_key(hash));
        for hash in hashes.copied().collect::<Vec<_>>() {
            self.release_blob(hash);
        }
    }

    pub(super) fn collect_garbage(&mut self) {
        if !self.is_caught_up() {
            return;
        }
        if std::mem::take(&mut self.blobs.is_review_due) {
            self.release_all_blobs();
            self.fetch_kept_blobs();
        }
        let now = self.now;
        let due: Vec<_> = self.blobs.garbage.extract_if(.., |_, due| *due <= now).collect();
        for (hash, _) in due {
            if self.update_retention(hash, false) {
                continue;
            } else if self.is_in_use(&hash) {
                self.blobs.garbage.insert(hash, now + RECHECK_INTERVAL);
            } else {
                self.delete_blob(&hash);
            }
        }
        if self.blobs.retention.is_check_due(now) {
            self.update_changed_retentions();
            let max_size = self.config.retention.max_size;
            let is_evictable = |hash: &Hash| !self.is_in_use(hash);
            self.evict_blobs(self.blobs.retention.select_excess(now, max_size, is_evictable));
            self.blobs.retention.schedule_check(max_size, now + RECHECK_INTERVAL);
        }
    }

    fn is_in_use(&self, hash: &Hash) -> bool {
        self.is_leased(hash) || self.is_offered(hash) || self.is_needed_by_merge(hash)
    }

    /// Another pool may have used a blob since its entry was made, whose expiry is then too early.
    fn update_changed_retentions(&mut self) {
        let uses = self.blobs.retention.iter_uses();
        let changed = uses.filter(|(hash, blob_use)| self.pools.get_blob_use(hash) != *blob_use);
        for hash in changed.map(|(hash, _)| hash).collect::<Vec<_>>() {
            self.update_retention(hash, false);
        }
    }

    /// Returns whether the records keep the blob. The period of one that `was_restored` from the
    /// disk counts from its removal's timestamp; otherwise no wall clock can shorten it.
    pub(super) fn update_retention(&mut self, hash: Hash, was_restored: bool) -> bool {
        let blob_use = self.pools.get_blob_use(&hash);
        let is_repair = self.blobs.repaired_files.contains_key(&hash);
        let repair = self.blobs.transfers.get(&hash).filter(|_| is_repair);
        let saved_blob = self.get_file(&hash).map(|file| file.blob).or(repair.map(|t| t.blob));
        if let (BlobUse::Retained { removed_at_ms, .. }, Some(blob)) = (blob_use, saved_blob) {
            let age_ms = if was_restored { self.unix_ms.saturating_sub(removed_at_ms) } else { 0 };
            let period = self.config.retention.deleted_pool_period;
            let expiry =
                self.now.saturating_add(period.saturating_sub(Duration::from_millis(age_ms)));
            self.blobs.retention.insert_blob(blob, blob_use, expiry);
        } else {
            self.blobs.retention.remove_blob(&hash);
        }
        blob_use >= BlobUse::Kept || blob_use != BlobUse::Unused && saved_blob.is_some()
    }

    /// Notes that a record needs the blob again.
    pub(crate) fn end_retention(&mut self, hash: &Hash) {
        self.blobs.retention.remove_blob(hash);
    }

    pub(crate) fn evict_retained_blobs(&mut self, size: u64) {
        self.update_changed_retentions();
        let hashes = self.blobs.retention.select_for_space(size, |hash| !self.is_in_use(hash));
        self.evict_blobs(hashes);
    }

    fn evict_blobs(&mut self, hashes: Vec<Hash>) {
        for hash in hashes {
            tracing::info!(payload_hash = %hash, "evicting a retained payload");
            self.counters.evicted_blobs += 1;
            self.delete_blob(&hash);
        }
    }

    /// Returns the bytes that users have removed and that an eviction can free.
    pub fn get_retained_size(&self) -> u64 {
        self.blobs.retention.get_size()
    }

    pub(crate) fn sync_all_blobs(&mut self) {
        self.blobs.sync_queue.iter_mut().for_each(|(due, _)| *due = self.now);
        self.start_background_syncs();
    }

    /// Returns the held blobs that a kill or a power loss could take from this node.
    pub fn list_unsynced_blobs(&self) -> Vec<Hash> {
        let unsynced =
            self.blobs.held.iter().filter(|(_, held)| held.durability != Durability::Durable);
        unsynced.map(|(hash, _)| *hash).collect()
    }

    pub fn is_blob_unsynced(&self, hash: &Hash) -> bool {
        self.blobs.held.get(hash).is_some_and(|held| held.durability != Durability::Durable)
    }

    fn delete_blob(&mut self, hash: &Hash) {
        self.blobs.seedings.remove(hash);
        self.blobs.retention.remove_blob(hash);
        self.blobs.repaired_files.remove(hash);
        self.blobs.recovery.pending_blobs.remove(hash);
        let partial_file = self.remove_transfer(hash).and_then(|transfer| transfer.get_file());
        if let Some(file) = self.blobs.held.remove(hash).map(|held| held.file).or(partial_file) {
            self.emit(Effect::DeleteFile(file));
        }
    }
}
