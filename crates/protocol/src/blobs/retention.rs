//! The blobs that users have removed but may want back, and the order in which they are evicted.
//!
//! Nodes need not agree on what they retain: a write that brings a blob back leases it first.
//! Every replacement adds a blob, so no routine check visits more blobs than it evicts or skips.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::BlobUse;
use mergemesh_types::{PayloadId, StoredBlob};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetentionConfig {
    /// How long the blobs of a deleted pool are retained.
    pub deleted_pool_period: Duration,
    /// How long the payload of a replaced contribution is retained.
    pub replaced_period: Duration,
    /// The most bytes of retained blobs.
    pub max_size: u64,
}

/// Retains everything without limit.
impl Default for RetentionConfig {
    fn default() -> Self {
        Self {
            deleted_pool_period: Duration::MAX,
            replaced_period: Duration::MAX,
            max_size: u64::MAX,
        }
    }
}

#[derive(Default)]
pub(super) struct Retention {
    entries: BTreeMap<PayloadId, Entry>,
    eviction_order: BTreeSet<(BlobUse, PayloadId)>,
    expiry_order: BTreeSet<(Duration, PayloadId)>,
    size: u64,
    /// The payloads of pinned versions. They are evicted last, so that a rollback to a pin works.
    pinned_payloads: BTreeSet<PayloadId>,
}

struct Entry {
    size: u64,
    blob_use: BlobUse,
    expiry: Duration,
}

impl Retention {
    fn get_eviction_key(
        &self,
        payload_id: PayloadId,
        mut blob_use: BlobUse,
    ) -> (BlobUse, PayloadId) {
        if let BlobUse::Retained { is_pinned, .. } = &mut blob_use {
            *is_pinned |= self.pinned_payloads.contains(&payload_id);
        }
        (blob_use, payload_id)
    }

    /// Keeps the earlier `expiry` of a blob whose use has not changed.
    pub fn insert_blob(&mut self, blob: StoredBlob, blob_use: BlobUse, expiry: Duration) {
        if self.get_use(&blob.get_payload_id()) != Some(blob_use) {
            self.remove_blob(&blob.get_payload_id());
            self.entries.insert(blob.get_payload_id(), Entry { size: blob.size, blob_use, expiry });
            self.eviction_order.insert(self.get_eviction_key(blob.get_payload_id(), blob_use));
            self.expiry_order.insert((expiry, blob.get_payload_id()));
            self.size += blob.size;
        }
    }

    pub fn remove_blob(&mut self, payload_id: &PayloadId) {
        if let Some(entry) = self.entries.remove(payload_id) {
            self.eviction_order.remove(&self.get_eviction_key(*payload_id, entry.blob_use));
            self.expiry_order.remove(&(entry.expiry, *payload_id));
            self.size -= entry.size;
        }
    }

    pub fn set_pinned_payloads(&mut self, payload_ids: BTreeSet<PayloadId>) {
        self.pinned_payloads = payload_ids;
        let keys = self
            .iter_uses()
            .map(|(payload_id, blob_use)| self.get_eviction_key(payload_id, blob_use));
        self.eviction_order = keys.collect();
    }

    pub fn get_use(&self, payload_id: &PayloadId) -> Option<BlobUse> {
        self.entries.get(payload_id).map(|entry| entry.blob_use)
    }

    pub fn iter_uses(&self) -> impl Iterator<Item = (PayloadId, BlobUse)> {
        self.entries.iter().map(|(payload_id, entry)| (*payload_id, entry.blob_use))
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Returns the first blobs in eviction order that free `size` bytes, and the bytes that they free.
    fn select_in_order(
        &self,
        size: u64,
        mut is_evictable: impl FnMut(&PayloadId) -> bool,
    ) -> (Vec<PayloadId>, u64) {
        let (mut payload_ids, mut freed_size) = (Vec::new(), 0);
        for (_, payload_id) in &self.eviction_order {
            if freed_size >= size {
                break;
            } else if is_evictable(payload_id) {
                payload_ids.push(*payload_id);
                freed_size += self.entries[payload_id].size;
            }
        }
        (payload_ids, freed_size)
    }

    /// Returns the blobs whose eviction frees `size` bytes, or none if even all would not.
    pub fn select_for_space(
        &self,
        size: u64,
        mut is_evictable: impl FnMut(&PayloadId) -> bool,
    ) -> Vec<PayloadId> {
        let (mut payload_ids, freed_size) = self.select_in_order(size, &mut is_evictable);
        // A base becomes evictable with its last dependent, which may come after it.
        let selected: BTreeSet<_> = payload_ids.iter().copied().collect();
        let (bases, base_size) = self
            .select_in_order(size.saturating_sub(freed_size), |payload_id| {
                !selected.contains(payload_id) && is_evictable(payload_id)
            });
        payload_ids.extend(bases);
        if freed_size + base_size < size { Vec::new() } else { payload_ids }
    }

    /// Returns the blobs that have expired or exceed `max_size`.
    pub fn select_excess(
        &self,
        now: Duration,
        max_size: u64,
        mut is_evictable: impl FnMut(&PayloadId) -> bool,
    ) -> Vec<PayloadId> {
        let expired = self.expiry_order.iter().take_while(|(expiry, _)| *expiry <= now);
        let mut payload_ids: Vec<_> =
            expired.map(|(_, payload_id)| *payload_id).filter(&mut is_evictable).collect();
        let expired_size: u64 =
            payload_ids.iter().map(|payload_id| self.entries[payload_id].size).sum();
        let excess_size = (self.size - expired_size).saturating_sub(max_size);
        let is_selectable = |payload_id: &PayloadId| {
            self.entries[payload_id].expiry > now && is_evictable(payload_id)
        };
        payload_ids.extend(self.select_in_order(excess_size, is_selectable).0);
        payload_ids
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_types::{BlobRef, Hash};

    use super::*;

    /// Blob `index` has 10 bytes, and expires at `index` seconds. Blob 1 is pinned.
    fn create_retention() -> Retention {
        let mut retention = Retention::default();
        for index in [3, 1, 2] {
            let removed_at_ms = u64::from(index);
            let blob_use = BlobUse::Retained {
                is_pinned: index == 1,
                is_base: false,
                removed_at_ms,
                is_replaced: true,
            };
            let blob = StoredBlob::for_payload(BlobRef { hash: Hash([index; 32]), size: 10 });
            retention.insert_blob(blob, blob_use, Duration::from_secs(index.into()));
        }
        retention
    }

    fn list_indexes(payload_ids: Vec<PayloadId>) -> Vec<u8> {
        payload_ids.iter().map(|payload_id| payload_id.0.0[0]).collect()
    }

    #[test]
    fn evicts_the_payloads_of_pinned_versions_after_other_blobs() {
        let mut retention = create_retention();
        retention.set_pinned_payloads([PayloadId(Hash([2; 32]))].into());
        assert_eq!(list_indexes(retention.select_for_space(30, |_| true)), [3, 1, 2]);
        retention.remove_blob(&PayloadId(Hash([2; 32])));
        assert_eq!(list_indexes(retention.select_excess(Duration::ZERO, 0, |_| true)), [3, 1]);
    }

    #[test]
    fn a_check_within_the_limits_visits_no_blob() {
        let is_evictable = |_: &PayloadId| panic!("the check has visited a blob");
        assert_eq!(create_retention().select_excess(Duration::ZERO, 30, is_evictable), []);
    }

    #[test]
    fn evicts_the_oldest_first_and_pinned_blobs_last() {
        let select = |size| list_indexes(create_retention().select_for_space(size, |_| true));
        assert_eq!([select(10), select(11), select(30)], [vec![2], vec![2, 3], vec![2, 3, 1]]);
    }

    #[test]
    fn evicts_nothing_for_a_request_that_would_not_fit_anyway() {
        assert_eq!(
            create_retention().select_for_space(21, |payload_id| payload_id.0.0[0] != 3),
            []
        );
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
