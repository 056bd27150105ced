//! Reads a slot's values from the records, and their states from the node's blobs and transfers.

use std::{cmp::Reverse, time::Duration};

use mergemesh_crdt::{BatchKey, OrSet, Selection, SlotKey, SlotOrder};
use mergemesh_types::{BlobRef, Hash, MAX_BLOB_SIZE, PayloadId, defects::Defect};

use crate::{
    UNAVAILABLE_TIMEOUT,
    publish::{PublishView, late_retractions::LateRetractions, selection::ContributionState},
};

/// What a node knows about payloads. Tests implement it without transfers.
pub(in crate::publish) trait Payloads: Copy {
    fn get_state(self, now: Duration, payload_id: &PayloadId) -> ContributionState;
    fn iter_held_payloads(self) -> impl Iterator<Item = PayloadId>;
    /// Returns whether a peer offers the missing payload, or has sent a part of it.
    fn is_arriving(self, payload: &BlobRef) -> bool;
    /// Returns whether the payload's transfer is deferred, if the node is saturated and has one.
    fn get_deferral(self, _payload_id: &PayloadId) -> Option<bool> {
        None
    }
}

/// What the slots of one pool read.
#[derive(Clone, Copy)]
pub(in crate::publish) struct PoolView<'a, P = PublishView<'a>> {
    pub now: Duration,
    /// The latest time at which no peer had a record that this node lacks. The timeout of a missing
    /// record is measured against it, so a record that a reachable node has never times out.
    pub sync_time: Duration,
    pub node: P,
    pub set: &'a OrSet,
    pub late_retractions: &'a LateRetractions,
}

/// What a slot selects from the write with `order` on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Value {
    pub order: SlotOrder,
    pub selection: Option<Selection>,
}

impl Value {
    pub fn get_id(&self) -> Option<Hash> {
        self.selection.map(|selection| selection.contribution_id)
    }
}

impl super::Slots {
    /// Lists the slots in which the next version has the contribution.
    pub fn list_next_slots(&self, view: PoolView, id: &Hash) -> Vec<SlotKey> {
        let set = view.set;
        let is_selecting = |key: &SlotKey| {
            let slot = self.unsettled.get(key);
            let selection = slot.map_or_else(|| set.get_selection(key), |it| it.next.selection);
            selection.is_some_and(|it| it.contribution_id == *id) && !view.is_retracted(id)
        };
        set.list_slots(id).into_iter().filter(is_selecting).collect()
    }
}

impl Payloads for PublishView<'_> {
    fn get_state(self, now: Duration, payload_id: &PayloadId) -> ContributionState {
        let Self { pools, blobs, transfers } = self;
        // A replaced payload raises no alarm, but has the same timeout.
        let has_timed_out = || {
            transfers.has_timed_out(payload_id)
                || transfers.is_idle(blobs, now, payload_id, UNAVAILABLE_TIMEOUT)
                    && !pools.is_referenced(payload_id)
        };
        if blobs.is_held(payload_id) || Defect::PublishUnverified.is_active() {
            ContributionState::Held
        } else if transfers.is_refused_by_disk(payload_id) && has_timed_out() {
            ContributionState::RefusedByDisk
        } else if transfers.is_absent(payload_id) {
            ContributionState::Unavailable
        } else {
            ContributionState::Pending
        }
    }

    fn iter_held_payloads(self) -> impl Iterator<Item = PayloadId> {
        self.blobs.iter_payload_ids()
    }

    fn is_arriving(self, payload: &BlobRef) -> bool {
        let (transfers, payload_id) = (self.transfers, payload.get_payload_id());
        transfers.get_blob(&payload_id).is_some()
            && (transfers.has_holder(&payload_id) || transfers.count_present_chunks(payload) > 0)
    }

    fn get_deferral(self, payload_id: &PayloadId) -> Option<bool> {
        let transfers = self.transfers;
        (transfers.is_saturated() && transfers.get_blob(payload_id).is_some())
            .then(|| transfers.is_deferred(payload_id))
    }
}

impl<P: Payloads> PoolView<'_, P> {
    /// Returns whether no version may have the contribution, even if its retraction is not stored yet.
    pub fn is_retracted(&self, id: &Hash) -> bool {
        self.set.is_retracted(id) || self.late_retractions.contains_id(id)
    }

    /// Returns `None` until an add or a retraction of the contribution has arrived.
    pub(super) fn get_payload_id(&self, id: &Hash) -> Option<PayloadId> {
        self.set.get_tag(id).map(|tag| PayloadId(tag.payload_hash))
    }

    /// Returns whether the payload is above the size limit, so that no node holds or fetches it.
    fn is_oversized(&self, payload_id: &PayloadId) -> bool {
        self.set.get_saved(payload_id).is_some_and(|saved| saved.payload_size > MAX_BLOB_SIZE)
    }

    /// Returns whether a deactivation that is no write to the slot `key` has ended its selection of `id`.
    pub(super) fn is_deactivated_in_slot(&self, key: &SlotKey, id: &Hash) -> bool {
        self.set.is_kept_in_slot(id, key) || self.set.is_cancelled(id, key)
    }

    /// Returns the state of a contribution that a write to the slot `key` has selected. One that was
    /// deactivated after its replacement does not enter the slot.
    pub(super) fn get_state_in_slot(
        &self,
        key: &SlotKey,
        id: &Hash,
        start_time: Option<Duration>,
    ) -> ContributionState {
        if self.is_deactivated_in_slot(key, id) {
            return ContributionState::Retracted;
        }
        self.get_state(id, start_time)
    }

    /// `start_time` is given for a slot's winner, whose timeout starts no earlier.
    pub(super) fn get_state(&self, id: &Hash, start_time: Option<Duration>) -> ContributionState {
        if self.is_retracted(id) {
            return ContributionState::Retracted;
        }
        self.get_payload_state(self.get_payload_id(id), start_time)
    }

    pub(super) fn get_payload_state(
        &self,
        payload_id: Option<PayloadId>,
        start_time: Option<Duration>,
    ) -> ContributionState {
        let time = if payload_id.is_some() { self.now } else { self.sync_time };
        match payload_id.map(|payload_id| self.node.get_state(self.now, &payload_id)) {
            Some(ContributionState::Held) => ContributionState::Held,
            _ if start_time.is_some_and(|start_time| time <= start_time + UNAVAILABLE_TIMEOUT) => {
                ContributionState::Pending
            }
            _ if payload_id.is_some_and(|id| self.is_oversized(&id)) => {
                ContributionState::Unavailable
            }
            state => state.unwrap_or(ContributionState::Unavailable),
        }
    }

    pub(super) fn is_arriving(&self, id: &Hash) -> bool {
        self.set
            .get_saved_by_id(id)
            .is_some_and(|saved| self.node.is_arriving(&saved.get_payload()))
    }

    pub(super) fn get_winner(&self, key: &SlotKey) -> Value {
        let order = self.set.get_head_write(key).map_or_else(SlotOrder::default, |head| head.order);
        Value { order, selection: self.set.get_selection(key) }
    }

    /// Returns the value of a write, and whether that is a rollback.
    pub(super) fn create_value(&self, (selection, batch): (Selection, BatchKey)) -> (Value, bool) {
        (Value { order: selection.order, selection: Some(selection) }, self.set.is_rollback(batch))
    }

    /// Returns whether the slot can show this value now, so that no earlier one matters.
    pub(super) fn is_lower_bound(
        &self,
        key: &SlotKey,
        (value, is_rollback): (Value, bool),
    ) -> bool {
        let is_held = |id| self.get_state_in_slot(key, &id, None) == ContributionState::Held;
        !is_rollback && value.get_id().is_none_or(is_held)
    }

    /// Iterates over the values of [`OrSet::list_recent_writes`], each with whether a rollback wrote it.
    pub(super) fn iter_recent_values(
        &self,
        key: &SlotKey,
    ) -> impl ExactSizeIterator<Item = (Value, bool)> {
        self.set.list_recent_writes(key).iter().enumerate().map(|(index, applied)| {
            let value = Value { order: applied.order, selection: applied.get_selection() };
            (
                if index == 0 { self.get_winner(key) } else { value },
                self.set.is_rollback(applied.batch),
            )
        })
    }

    /// Iterates over the values of [`OrSet::iter_older_selections`].
    pub(super) fn iter_older_values(
        &self,
        key: &SlotKey,
        max_order: SlotOrder,
    ) -> impl Iterator<Item = (Value, bool)> {
        self.set.iter_older_selections(key, max_order).map(|write| self.create_value(write))
    }

    pub(super) fn list_older_rollbacks(&self, key: &SlotKey) -> Vec<(Value, bool)> {
        self.set.iter_older_rollbacks(key).map(|write| self.create_value(write)).collect()
    }

    /// Returns the value of the slot's last write to the contribution, if that is a selection.
    pub(super) fn find_last_value(&self, key: &SlotKey, id: Hash) -> Option<(Value, bool)> {
        self.set.get_last_selection(id, key).map(|write| self.create_value(write))
    }

    /// Lists the slot's values from the winner down, each with whether a rollback wrote it.
    /// `known_values` are those that the node has seen, and that the recent writes may lack.
    /// `list_older_values` is called only if the slot may go back past the recent writes.
    pub(super) fn list_values(
        &self,
        key: &SlotKey,
        known_values: impl Iterator<Item = Value>,
        list_older_values: impl FnOnce() -> Vec<(Value, bool)>,
    ) -> Vec<(Value, bool)> {
        let mut values = Vec::from_iter(self.iter_recent_values(key));
        // The last one may be a deactivation that is older than the others.
        let consecutive = &values[..values.len().saturating_sub(1)];
        let is_bounded = consecutive.iter().any(|value| self.is_lower_bound(key, *value));
        let (initial, has_writes) = (
            Value { order: SlotOrder::default(), selection: self.set.get_initial_selection(key) },
            !values.is_empty(),
        );
        // An implicit slot without writes has lost its push if another slot has absorbed it.
        let older = known_values.filter(|_| has_writes).chain([initial]);
        values.extend(older.filter(|value| value.selection.is_some()).map(|value| (value, false)));
        if !is_bounded && self.set.has_older_selections(key) {
            values.extend(list_older_values());
        }
        values.sort_by_key(|(value, _)| Reverse(value.order));
        values.dedup_by_key(|(value, _)| *value);
        if Defect::DropBeforeFetch.is_active() {
            values.truncate(1);
        }
        values
    }
}
