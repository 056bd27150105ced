//! All transfers of the node, and the queue of those that can make progress.

use std::{collections::BTreeMap, iter::successors, ops::Bound, time::Duration};

use mergemesh_types::{BlobFile, PayloadId};

use super::state::{Phase, Transfer};
use crate::blobs::{DependencyIndex, MAX_HELD_LINK_COUNT};

#[derive(Default)]
pub(super) struct TransferTable {
    transfers: BTreeMap<PayloadId, Transfer>,
    dependencies: DependencyIndex,
}

impl TransferTable {
    pub fn get(&self, payload_id: &PayloadId) -> Option<&Transfer> {
        self.transfers.get(payload_id)
    }

    pub fn get_mut(&mut self, payload_id: &PayloadId) -> Option<&mut Transfer> {
        self.transfers.get_mut(payload_id)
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

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Transfer> {
        self.transfers.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Transfer> {
        self.transfers.values_mut()
    }

    /// Iterates over every transfer once, starting after `cursor`.
    pub fn iter_rotated(&self, cursor: Option<PayloadId>) -> impl Iterator<Item = &Transfer> {
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        let rotated = self.transfers.range((start, Bound::Unbounded)).chain(&self.transfers);
        rotated.take(self.transfers.len()).map(|(_, transfer)| transfer)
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
        self.transfers.insert(payload_id, transfer);
    }

    pub fn remove(&mut self, payload_id: &PayloadId) -> Option<Transfer> {
        let transfer = self.transfers.remove(payload_id)?;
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
