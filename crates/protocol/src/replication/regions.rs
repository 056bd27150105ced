//! The records and blobs that the loss of this node's region may take.
//!
//! A peer in another region confirms what it holds. One in this region passes on such confirmations, so
//! a node that restarts during a partition still learns which items are at risk.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    time::Duration,
};

use mergemesh_types::{Hash, PayloadId};
use rand::seq::IteratorRandom;
use roaring::RoaringBitmap;

use super::{ReplicationView, send_request, tuning::REGION_CHECK_INTERVAL};
use crate::{
    context::Context,
    wire::{HoldingPurpose, ItemSet},
};

/// What this node has, and no other region is known to hold durably.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SingleRegionCounts {
    pub record_count: u64,
    pub payload_count: u64,
    /// How long the oldest of them has been unconfirmed in this process.
    pub max_age: Duration,
}

#[derive(Default)]
pub(super) struct RegionGaps {
    record_indexes: RoaringBitmap,
    /// When the records were added, by the index after each batch.
    batch_times: BTreeMap<u32, Duration>,
    /// The records from this index on are unconfirmed too, and have yet to be added.
    added_record_count: u32,
    /// When each blob was added. A replaced one stays, since a rollback may need it again.
    blob_times: BTreeMap<PayloadId, Duration>,
    /// The requests since the last answer that has confirmed an item.
    attempt_count: u32,
    /// The node ids of the other regions' members at the creation.
    remote_ids: BTreeSet<Hash>,
}

impl RegionGaps {
    pub fn new(now: Duration, view: ReplicationView, remote_ids: BTreeSet<Hash>) -> Self {
        let blob_times = view.blobs.iter_payload_ids().map(|id| (id, now)).collect();
        Self { blob_times, remote_ids, ..Self::default() }
    }

    /// Returns whether each initial member of the other regions has been replaced or removed, so that
    /// every disk that has confirmed an item may be lost.
    pub fn is_outdated(&self, remote_ids: &BTreeSet<Hash>) -> bool {
        self.remote_ids.is_disjoint(remote_ids)
    }

    pub fn add_blob(&mut self, now: Duration, payload_id: PayloadId) {
        self.blob_times.entry(payload_id).or_insert(now);
    }

    fn add_new_records(&mut self, now: Duration, view: ReplicationView) {
        let start = std::mem::replace(&mut self.added_record_count, view.count_records());
        if self.record_indexes.insert_range(start..self.added_record_count) > 0 {
            self.batch_times.insert(self.added_record_count, now);
        }
    }

    fn get_record_time(&self, index: u32) -> Option<Duration> {
        self.batch_times.range(index + 1..).next().map(|(_, time)| *time)
    }

    pub fn confirm_items(&mut self, now: Duration, view: ReplicationView, confirmed: &ItemSet) {
        self.add_new_records(now, view);
        self.record_indexes -= &confirmed.record_indexes;
        self.batch_times =
            self.batch_times.split_off(&self.record_indexes.min().unwrap_or(u32::MAX));
        confirmed.payload_ids.iter().for_each(|id| _ = self.blob_times.remove(id));
    }

    pub fn handle_report(&mut self, now: Duration, view: ReplicationView, confirmed: &ItemSet) {
        if !confirmed.is_empty() {
            self.attempt_count = 0;
            self.confirm_items(now, view, confirmed);
        }
    }

    /// Reduces the `held` items of a peer's request for `records` to those that another region has too.
    pub fn remove_unconfirmed(
        &self,
        view: ReplicationView,
        records: &[(u32, Hash)],
        held: &mut ItemSet,
    ) {
        held.payload_ids.retain(|id| !self.blob_times.contains_key(id));
        if !records.is_empty() {
            let indexes =
                self.record_indexes.iter().chain(self.added_record_count..view.count_records());
            let ids: HashSet<_> =
                indexes.filter_map(|index| view.records.get_id_by_index(index)).collect();
            let unconfirmed = records.iter().filter(|(_, id)| ids.contains(id));
            unconfirmed.for_each(|(index, _)| _ = held.record_indexes.remove(*index));
        }
    }

    pub fn ask_peer(&mut self, context: &mut Context, view: ReplicationView) {
        let now = context.now;
        self.add_new_records(now, view);
        self.blob_times.retain(|id, _| view.blobs.is_held(id));
        let (is_due, is_retry) =
            (|time: Duration| now >= time + REGION_CHECK_INTERVAL, self.attempt_count > 0);
        let records = self
            .record_indexes
            .iter()
            .take_while(|index| self.get_record_time(*index).is_some_and(is_due));
        let blobs = self
            .blob_times
            .iter()
            .filter(|(id, time)| is_due(**time) && (!is_retry || view.is_needed(id)));
        let items = ItemSet {
            record_indexes: records.collect(),
            payload_ids: blobs.map(|(id, _)| *id).collect(),
        };
        if items.is_empty() || !view.is_caught_up {
            return;
        }
        let links =
            view.peers.get_links().iter_persistent().filter(|(_, state)| !state.is_quiet(now));
        // The neighbors in other regions may lack an item that others there have confirmed to this region.
        let prefers_remote = self.attempt_count.is_multiple_of(2);
        let preferred =
            links.clone().filter(|(_, state)| state.is_remote_region() == prefers_remote);
        if let Some((&link, _)) =
            preferred.choose(&mut context.rng).or_else(|| links.choose(&mut context.rng))
        {
            self.attempt_count += 1;
            send_request(
                context,
                view,
                link,
                HoldingPurpose::SecondRegion,
                &items,
                Vec::new(),
                is_retry,
            );
        }
    }

    pub fn count_items(&self, now: Duration, view: ReplicationView) -> SingleRegionCounts {
        let needed = self.blob_times.iter().filter(|(id, _)| view.is_needed(id));
        let blob_times = Vec::from_iter(needed.map(|(_, time)| *time));
        let record_time = self.record_indexes.min().and_then(|index| self.get_record_time(index));
        SingleRegionCounts {
            record_count: self.record_indexes.len()
                + u64::from(view.count_records() - self.added_record_count),
            payload_count: blob_times.len() as u64,
            max_age: now - blob_times.into_iter().chain(record_time).min().unwrap_or(now),
        }
    }
}
