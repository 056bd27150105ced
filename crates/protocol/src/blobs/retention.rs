//! The blobs that users have removed but may want back, and the order in which they are evicted.
//!
//! Nodes need not agree on what they retain: a write that brings a blob back leases it first.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_crdt::BlobUse;
use mergemesh_types::{BlobRef, Hash};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetentionConfig {
    /// How long the blobs of a deleted pool are retained.
    pub deleted_pool_period: Duration,
    /// The most bytes of retained blobs.
    pub max_size: u64,
}

/// Retains everything without limit.
impl Default for RetentionConfig {
    fn default() -> Self {
        Self { deleted_pool_period: Duration::MAX, max_size: u64::MAX }
    }
}

#[derive(Default)]
pub(super) struct Retention {
    entries: BTreeMap<Hash, Entry>,
    /// No entry expires, and the size stays within its limit, until this time.
    next_check: Option<Duration>,
}

struct Entry {
    size: u64,
    blob_use: BlobUse,
    expiry: Duration,
}

impl Retention {
    /// Keeps the earlier `expiry` of a blob whose use has not changed.
    pub fn insert_blob(&mut self, blob: BlobRef, blob_use: BlobUse, expiry: Duration) {
        if self.entries.get(&blob.hash).is_none_or(|entry| entry.blob_use != blob_use) {
            self.entries.insert(blob.hash, Entry { size: blob.size, blob_use, expiry });
            self.next_check = Some(Duration::ZERO);
        }
    }

    pub fn remove_blob(&mut self, hash: &Hash) {
        self.entries.remove(hash);
    }

    pub fn iter_uses(&self) -> impl Iterator<Item = (Hash, BlobUse)> {
        self.entries.iter().map(|(hash, entry)| (*hash, entry.blob_use))
    }

    pub fn get_size(&self) -> u64 {
        self.entries.values().map(|entry| entry.size).sum()
    }

    /// Returns the blobs that `is_evictable` in eviction order, with their entries.
    fn list_candidates(&self, is_evictable: impl Fn(&Hash) -> bool) -> Vec<(Hash, &Entry)> {
        let evictable = self.entries.iter().filter(|(hash, _)| is_evictable(hash));
        let mut candidates: Vec<_> = evictable.map(|(hash, entry)| (*hash, entry)).collect();
        candidates.sort_by_key(|(_, entry)| entry.blob_use);
        candidates
    }

    /// Returns the blobs whose eviction frees `size` bytes, or none if even all would not.
    pub fn select_for_space(&self, size: u64, is_evictable: impl Fn(&Hash) -> bool) -> Vec<Hash> {
        let (mut hashes, mut freed_size) = (Vec::new(), 0);
        for (hash, entry) in self.list_candidates(is_evictable) {
            if freed_size < size {
                hashes.push(hash);
                freed_size += entry.size;
            }
        }
        if freed_size < size { Vec::new() } else { hashes }
    }

    pub fn is_check_due(&self, now: Duration) -> bool {
        self.next_check.is_some_and(|time| now >= time)
    }

    /// Returns the blobs that have expired or exceed `max_size`.
    pub fn select_excess(
        &self,
        now: Duration,
        max_size: u64,
        is_evictable: impl Fn(&Hash) -> bool,
    ) -> Vec<Hash> {
        let mut candidates = self.list_candidates(is_evictable);
        candidates.sort_by_key(|(_, entry)| entry.expiry > now);
        let mut size = self.get_size();
        let is_excess = |(_, entry): &(Hash, &Entry)| {
            let is_excess = entry.expiry <= now || size > max_size;
            size -= entry.size;
            is_excess
        };
        candidates.into_iter().take_while(is_excess).map(|(hash, _)| hash).collect()
    }

    /// A blob in use that has expired or exceeds `max_size` is checked again at `retry_time`.
    pub fn schedule_check(&mut self, max_size: u64, retry_time: Duration) {
        let first_expiry = self.entries.values().map(|entry| entry.expiry).min();
        let is_too_large = self.get_size() > max_size;
        self.next_check =
            first_expiry.map(|time| if is_too_large { retry_time } else { time.max(retry_time) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Blob `index` has 10 bytes, and expires at `index` seconds. Blob 1 is pinned.
    fn create_retention() -> Retention {
        let mut retention = Retention::default();
        for index in [3, 1, 2] {
            let removed_at_ms = u64::from(index);
            let blob_use =
                BlobUse::Retained { is_pinned: index == 1, is_base: false, removed_at_ms };
            let blob = BlobRef { hash: Hash([index; 32]), size: 10 };
            retention.insert_blob(blob, blob_use, Duration::from_secs(index.into()));
        }
        retention
    }

    fn list_indexes(hashes: Vec<Hash>) -> Vec<u8> {
        hashes.iter().map(|hash| hash.0[0]).collect()
    }

    #[test]
    fn evicts_the_oldest_first_and_pinned_blobs_last() {
        let select = |size| list_indexes(create_retention().select_for_space(size, |_| true));
        assert_eq!([select(10), select(11), select(30)], [vec![2], vec![2, 3], vec![2, 3, 1]]);
    }

    #[test]
    fn evicts_nothing_for_a_request_that_would_not_fit_anyway() {
        assert_eq!(create_retention().select_for_space(21, |hash| hash.0[0] != 3), []);
    }

    #[test]
    fn evicts_expired_blobs_before_those_above_the_limit() {
        let select = |seconds, max_size| {
            let now = Duration::from_secs(seconds);
            list_indexes(create_retention().select_excess(now, max_size, |_| true))
        };
        assert_eq!([select(0, 30), select(0, 20), select(1, 20)], [vec![], vec![2], vec![1]]);
    }
}
