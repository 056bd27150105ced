//! Deletion of blobs that no record, write or merge needs, and retention of those that a
//! checkpoint may need after a restart.

use std::time::Duration;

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
        if self.blobs.is_held(&hash) || self.is_leased(&hash) || self.is_offered(&hash) {
            self.blobs.garbage.insert(hash, self.now + COLLECTION_DELAY);
        } else {
            self.delete_blob(&hash);
        }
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
        let now = self.now;
        let due: Vec<_> = self.blobs.garbage.extract_if(.., |_, due| *due <= now).collect();
        for (hash, _) in due {
            if self.pools.is_referenced(&hash) {
                continue;
            } else if self.is_leased(&hash)
                || self.is_offered(&hash)
                || self.is_needed_by_merge(&hash)
            {
                self.blobs.garbage.insert(hash, now + RECHECK_INTERVAL);
            } else {
                self.delete_blob(&hash);
            }
        }
    }

    /// Deletes the unneeded blobs whose check is due.
    pub(crate) fn evict_retained_blobs(&mut self, _size: u64) {
        self.collect_garbage();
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
        self.blobs.repaired_files.remove(hash);
        self.blobs.recovery.pending_blobs.remove(hash);
        let partial_file = self.remove_transfer(hash).and_then(|transfer| transfer.get_file());
        if let Some(file) = self.blobs.held.remove(hash).map(|held| held.file).or(partial_file) {
            self.emit(Effect::DeleteFile(file));
        }
    }
}
