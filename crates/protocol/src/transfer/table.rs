//! All transfers of the node, and the queue of those that can make progress.
//!
//! Periodic checks visit only the **monitored** transfers, so their cost does not grow with a backlog. In a
//! long backlog, the transfers without a file are **dormant**, and are monitored one page at a time.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    ops::Bound,
    time::Duration,
};

use mergemesh_types::{BlobFile, PayloadId};

use super::state::{Phase, Priority, Transfer};
use crate::{
    blobs::{DependencyIndex, MAX_HELD_LINK_COUNT},
    rotation::{MONITORED_PAGE_LENGTH, iter_after},
};

#[derive(Default)]
pub(super) struct TransferTable {
    monitored: BTreeMap<PayloadId, Box<Transfer>>,
    dormant: BTreeMap<PayloadId, Box<Transfer>>,
    timed_out_dormant_ids: BTreeSet<PayloadId>,
    /// The last transfer of the monitored page.
    cursor: Option<PayloadId>,
    rotation_time: Duration,
    dependencies: DependencyIndex,
}

fn needs_monitoring(transfer: &Transfer, now: Duration) -> bool {
    transfer.phase != Phase::Unallocated
        || transfer.is_deferred
        || transfer.priority == Priority::Leased
        || transfer.supply.search.needs_monitoring(now)
}

/// A dormant transfer with a holder has been queued until `end_time`, which its timeout does not count.
fn record_dormancy(transfer: &mut Transfer, end_time: Duration) {
    if !transfer.supply.has_failed() && transfer.has_holder() {
        transfer.supply.last_queued = transfer.supply.last_queued.max(end_time);
    }
}

impl TransferTable {
    pub fn get(&self, payload_id: &PayloadId) -> Option<&Transfer> {
        self.monitored.get(payload_id).or_else(|| self.dormant.get(payload_id)).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, payload_id: &PayloadId) -> Option<&mut Transfer> {
        self.start_monitoring(payload_id);
        self.monitored.get_mut(payload_id).map(Box::as_mut)
    }

    /// Returns the transfer that writes to `file`.
    pub fn find_by_file(&mut self, file: BlobFile) -> Option<&mut Transfer> {
        self.get_mut(&file.get_payload_id()).filter(|transfer| transfer.get_file() == Some(file))
    }

    /// Iterates over the payload's transfer, that of its first missing dependency, and so on. Forms from
    /// different peers may make a cycle, which this repeats up to a limit.
    pub fn iter_chain(&self, payload_id: &PayloadId) -> impl Iterator<Item = &Transfer> + use<'_> {
        let find_dependency =
            |transfer: &&Transfer| transfer.blob.iter_dependency_ids().find_map(|id| self.get(&id));
        successors(self.get(payload_id), find_dependency).take(MAX_HELD_LINK_COUNT)
    }

    /// Returns the transfer of the payload, or that of a dependency if it waits only for that.
    pub fn get_blocking_transfer(&self, payload_id: &PayloadId) -> Option<&Transfer> {
        let active = self.iter_chain(payload_id).find(|it| it.phase != Phase::Waiting);
        active.or_else(|| self.iter_chain(payload_id).last())
    }

    pub fn count_transfers(&self) -> usize {
        self.monitored.len() + self.dormant.len()
    }

    /// Its cost grows with the backlog, so no tick may call it.
    pub fn iter_payload_ids(&self) -> impl Iterator<Item = PayloadId> {
        self.monitored.keys().chain(self.dormant.keys()).copied()
    }

    /// Includes each transfer that has a file, or has changed since the last rotation.
    pub fn iter_monitored(&self) -> impl Iterator<Item = &Transfer> + Clone {
        self.monitored.values().map(Box::as_ref)
    }

    pub fn iter_monitored_mut(&mut self) -> impl Iterator<Item = &mut Transfer> {
        self.monitored.values_mut().map(Box::as_mut)
    }

    /// Iterates over every monitored transfer once, starting after `cursor`.
    pub fn iter_rotated(&self, cursor: Option<PayloadId>) -> impl Iterator<Item = &Transfer> {
        iter_after(&self.monitored, cursor).map(|(_, transfer)| &**transfer)
    }

    pub fn iter_timed_out(&self) -> impl Iterator<Item = &Transfer> {
        let dormant = self.timed_out_dormant_ids.iter().map(|id| &*self.dormant[id]);
        self.iter_monitored().filter(|transfer| transfer.supply.has_timed_out).chain(dormant)
    }

    /// `update` must change neither [`needs_monitoring`] nor whether the transfer has timed out.
    pub fn update_all(&mut self, mut update: impl FnMut(&mut Transfer)) {
        self.iter_monitored_mut().for_each(&mut update);
        for transfer in self.dormant.values_mut() {
            record_dormancy(transfer, self.rotation_time);
            update(transfer);
        }
    }

    /// Replaces the monitored transfers that need no monitoring by the next page of dormant ones.
    pub fn rotate_monitored(&mut self, now: Duration) {
        self.rotation_time = now;
        if self.count_transfers() > MONITORED_PAGE_LENGTH {
            for (id, transfer) in self.monitored.extract_if(.., |_, it| !needs_monitoring(it, now))
            {
                self.timed_out_dormant_ids.extend(transfer.supply.has_timed_out.then_some(id));
                self.dormant.insert(id, transfer);
            }
        }
        let page = iter_after(&self.dormant, self.cursor).take(MONITORED_PAGE_LENGTH);
        for payload_id in Vec::from_iter(page.map(|(id, _)| *id)) {
            self.start_monitoring(&payload_id);
            self.cursor = Some(payload_id);
        }
    }

    pub fn start_monitoring(&mut self, payload_id: &PayloadId) {
        if let Some(mut transfer) = self.dormant.remove(payload_id) {
            self.timed_out_dormant_ids.remove(payload_id);
            record_dormancy(&mut transfer, self.rotation_time);
            self.monitored.insert(*payload_id, transfer);
        }
    }

    pub fn iter_dependents(&self, dependency_id: PayloadId) -> impl Iterator<Item = PayloadId> {
        self.dependencies.iter_dependents(dependency_id)
    }

    pub fn iter_link_ids(&self) -> impl Iterator<Item = PayloadId> {
        self.dependencies.iter_link_ids()
    }

    pub fn insert(&mut self, transfer: Transfer) {
        let payload_id = transfer.get_payload_id();
        self.dependencies.insert_blob(&transfer.blob);
        self.start_monitoring(&payload_id);
        self.monitored.insert(payload_id, Box::new(transfer));
    }

    pub fn remove(&mut self, payload_id: &PayloadId) -> Option<Transfer> {
        self.start_monitoring(payload_id);
        let transfer = *self.monitored.remove(payload_id)?;
        self.dependencies.remove_blob(&transfer.blob);
        Some(transfer)
    }
}

/// A transfer's deadline and payload.
pub(super) type QueueKey = (Duration, PayloadId);

/// The transfers that may have a useful holder, most urgent first.
#[derive(Default)]
pub(super) struct TransferQueue {
    /// Whether each transfer has changed since the last scheduling pass visited it.
    keys: BTreeMap<QueueKey, bool>,
    /// Whether anything has changed since the last scheduling pass.
    pub is_dirty: bool,
    /// Whether the next pass follows a tick, and so checks the timeouts of every transfer.
    pub has_ticked: bool,
}

fn get_key(transfer: &Transfer) -> QueueKey {
    (transfer.deadline, transfer.get_payload_id())
}

impl TransferQueue {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn contains(&self, transfer: &Transfer) -> bool {
        self.keys.contains_key(&get_key(transfer))
    }

    /// Returns whether a holder may have a missing chunk, and nothing has failed since the last one.
    pub fn expects_progress(&self, transfer: &Transfer) -> bool {
        self.contains(transfer) && !transfer.supply.has_failed()
    }

    /// Returns the key after `previous`, and whether its transfer has changed since the last visit.
    pub fn visit_next(&mut self, previous: Option<QueueKey>) -> Option<(QueueKey, bool)> {
        let start = previous.map_or(Bound::Unbounded, Bound::Excluded);
        let (key, is_changed) = self.keys.range_mut((start, Bound::Unbounded)).next()?;
        Some((*key, std::mem::take(is_changed)))
    }

    pub fn insert(&mut self, transfer: &Transfer) {
        self.keys.insert(get_key(transfer), true);
        self.is_dirty = true;
    }

    /// Makes the next pass visit the transfer, if it is queued.
    pub fn record_change(&mut self, transfer: &Transfer) {
        self.keys.entry(get_key(transfer)).and_modify(|is_changed| *is_changed = true);
        self.is_dirty = true;
    }

    /// Must be called before the transfer's deadline or payload id changes.
    pub fn remove(&mut self, transfer: &Transfer) {
        self.remove_key(&get_key(transfer));
    }

    pub fn remove_key(&mut self, key: &QueueKey) {
        self.keys.remove(key);
    }
}
