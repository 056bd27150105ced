//! An index of a slot's selections, for a node that holds none of the slot's recent ones.
//!
//! Such a node may have to show an older one. It reads the slot's history once and then follows the
//! events, so that an evaluation does not cost time in proportion to that history.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::{SlotKey, SlotOrder};
use mergemesh_types::Hash;

use super::{
    ContributionState,
    view::{Payloads, PoolView, Value},
};

/// The winner's selection may be missing from the index, and a slot has up to 2 other known values.
const UNINDEXED_VALUE_COUNT: usize = 3;

#[derive(Clone, Default)]
pub(super) struct OlderValues {
    /// Every selection, with whether a rollback wrote it.
    values: BTreeMap<SlotOrder, (Value, bool)>,
    /// The values that matter even if the winner is available: held ones and those of rollbacks.
    candidates: BTreeSet<SlotOrder>,
}

impl OlderValues {
    pub fn new(view: PoolView<impl Payloads>, key: &SlotKey) -> Self {
        let older = view.set.iter_older_selections(key).map(|write| view.create_value(write));
        let mut index = Self::default();
        older.chain(view.iter_recent_values(key)).for_each(|value| index.insert_value(view, value));
        index
    }

    /// Notes that a record has named the contribution, or that the node has gained or lost its payload.
    pub fn update_contribution(&mut self, view: PoolView<impl Payloads>, key: &SlotKey, id: Hash) {
        if let Some(write) = view.set.get_last_selection(id, key) {
            self.insert_value(view, view.create_value(write));
        }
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
        &self,
        view: PoolView<impl Payloads>,
        key: &SlotKey,
        tracked_orders: impl Iterator<Item = SlotOrder>,
        is_winner_unavailable: bool,
    ) -> Vec<(Value, bool)> {
        let mut values =
            Vec::from_iter(tracked_orders.flat_map(|it| self.values.get(&it).copied()));
        for value in self.candidates.iter().rev().map(|order| self.values[order]) {
            values.push(value);
            if view.is_lower_bound(key, value) {
                break;
            }
        }
        if is_winner_unavailable {
            // These include all that `list_fetched_predecessors` selects.
            let states = self.values.values().rev().filter_map(|entry| {
                let state = view.get_state_in_slot(key, &entry.0.get_id()?, None);
                (state != ContributionState::Retracted).then_some((*entry, state))
            });
            let unavailable =
                states.clone().take_while(|it| it.1 == ContributionState::Unavailable);
            let max_count = (unavailable.count() + UNINDEXED_VALUE_COUNT).saturating_pow(2);
            values.extend(states.take(max_count).map(|(entry, _)| entry));
        }
        values
    }
}
