//! An index of a slot's selections, for a node that holds none of the slot's recent ones.
//!
//! Such a node may have to show an older one. It reads the selections that it holds and those of
//! rollbacks once, and then follows the events. It reads the others only as far back as it searches for
//! a predecessor, so that no evaluation costs time in proportion to the slot's history.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::{SlotKey, SlotOrder};
use mergemesh_types::Hash;

use super::{
    ContributionState,
    view::{Payloads, PoolView, Value},
};

/// The winner's selection may be missing from the index, and a slot has up to 2 other known values.
const UNINDEXED_VALUE_COUNT: usize = 3;

#[derive(Clone)]
pub(super) struct OlderValues {
    /// The known selections, each with whether a rollback wrote it.
    values: BTreeMap<SlotOrder, (Value, bool)>,
    /// `values` has every selection from this order on.
    complete_order: SlotOrder,
    /// The values that matter even if the winner is available: held ones and those of rollbacks.
    candidates: BTreeSet<SlotOrder>,
}

impl OlderValues {
    pub fn new(view: PoolView<impl Payloads>, key: &SlotKey) -> Self {
        let (values, candidates) = Default::default();
        let mut index = Self { values, complete_order: view.get_winner(key).order, candidates };
        for payload_id in view.node.iter_held_payloads() {
            index.update_contribution(view, key, view.set.derive_last_id(&payload_id));
        }
        let values = view.list_older_rollbacks(key).into_iter().chain(view.iter_recent_values(key));
        values.for_each(|value| index.insert_value(view, value));
        index
    }

    /// Notes that a record has named the contribution, or that the node has gained or lost its payload.
    pub fn update_contribution(&mut self, view: PoolView<impl Payloads>, key: &SlotKey, id: Hash) {
        view.find_last_value(key, id).into_iter().for_each(|value| self.insert_value(view, value));
    }

    /// Reads about as many further selections as are known. Returns false if none was left.
    fn read_older_values(&mut self, view: PoolView<impl Payloads>, key: &SlotKey) -> bool {
        let start_order = std::mem::take(&mut self.complete_order);
        let older = view.iter_older_values(key, start_order).filter(|it| it.0.order < start_order);
        for value in older.take(self.values.len() + 1) {
            self.insert_value(view, value);
            self.complete_order = value.0.order;
        }
        start_order != SlotOrder::default()
    }

    fn insert_value(&mut self, view: PoolView<impl Payloads>, (value, is_rollback): (Value, bool)) {
        let Some(id) = value.get_id() else { return };
        self.values.insert(value.order, (value, is_rollback));
        if is_rollback || view.get_state(&id, None) == ContributionState::Held {
            self.candidates.insert(value.order);
        } else {
            self.candidates.remove(&value.order);
        }
    }

    /// Lists the values on which the slot's decision can depend. Those with `tracked_orders` are
    /// required or being fetched.
    pub fn list_values(
        &mut self,
        view: PoolView<impl Payloads>,
        key: &SlotKey,
        tracked_orders: impl Iterator<Item = SlotOrder>,
        is_winner_unavailable: bool,
    ) -> Vec<(Value, bool)> {
        let find_value = |order| {
            let read_value =
                || view.iter_older_values(key, order).next().filter(|it| it.0.order == order);
            self.values.get(&order).copied().or_else(read_value)
        };
        let mut values = Vec::from_iter(tracked_orders.filter_map(find_value));
        for value in self.candidates.iter().rev().map(|order| self.values[order]) {
            values.push(value);
            if view.is_lower_bound(key, value) {
                break;
            }
        }
        if !is_winner_unavailable {
            return values;
        }
        loop {
            let (predecessors, is_complete) = self.list_predecessors(view, key);
            if is_complete || !self.read_older_values(view, key) {
                return [values, predecessors].concat();
            }
        }
    }

    /// Lists values from `complete_order` on, and returns whether they include all that
    /// `list_fetched_predecessors` selects.
    fn list_predecessors(
        &self,
        view: PoolView<impl Payloads>,
        key: &SlotKey,
    ) -> (Vec<(Value, bool)>, bool) {
        let states = self.values.range(self.complete_order..).rev().filter_map(|(_, entry)| {
            let state = view.get_state_in_slot(key, &entry.0.get_id()?, None);
            (state != ContributionState::Retracted).then_some((*entry, state))
        });
        let unavailable = states.clone().take_while(|it| it.1 == ContributionState::Unavailable);
        let max_count = (unavailable.count() + UNINDEXED_VALUE_COUNT).saturating_pow(2);
        let values = Vec::from_iter(states.take(max_count).map(|(entry, _)| entry));
        let is_complete = values.len() == max_count;
        (values, is_complete)
    }
}
