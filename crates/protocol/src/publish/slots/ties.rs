//! What ties a slot's unpublished writes to those of other slots.

use std::collections::BTreeSet;

use mergemesh_crdt::{SlotKey, SlotName};
use mergemesh_types::Hash;

use super::{ContributionState, PoolView, Slots};
use crate::publish::write_groups::Item;

impl Slots {
    /// Lists the pairs of items that a version must advance together. `differing_ids` are the
    /// contributions in which the ready set differs from the published one.
    pub fn list_ties<'a>(
        &self,
        view: PoolView,
        differing_ids: impl Iterator<Item = &'a Hash>,
    ) -> Vec<(Item, Item)> {
        let mut ties = Vec::new();
        for key in &self.changed {
            let slot = &self.unsettled[key];
            let is_applied = |order| slot.published.order < order && order <= slot.next.order;
            let ids = slot.published.get_id().into_iter().chain(slot.next.get_id());
            let writes = view.set.list_recent_writes(key).iter().filter(|it| is_applied(it.order));
            let has_rollback = (view
                .list_values(key, slot.iter_known_values(), || view.list_older_rollbacks(key))
                .iter())
            .any(|(value, is_rollback)| *is_rollback && is_applied(value.order));
            let items = (ids.map(Item::Contribution))
                .chain(writes.map(|write| Item::Batch(write.batch)))
                .chain(has_rollback.then_some(Item::Rollback));
            ties.extend(items.map(|item| (Item::Slot(key.clone()), item)));
        }
        for id in differing_ids {
            let keys = self.list_tied_slots(view, *id).into_iter();
            ties.extend(keys.map(|key| (Item::Slot(key), Item::Contribution(*id))));
        }
        ties
    }

    /// Lists the unsettled slots that have the contribution `id` in the last version or afterwards.
    fn list_tied_slots(&self, view: PoolView, id: Hash) -> BTreeSet<SlotKey> {
        let mut keys = view.set.list_slots(&id);
        // No version has it through a slot for which it is only staged.
        let is_named =
            |key: &SlotKey| key.name == SlotName::Implicit(id) || view.set.has_slot_write(&id, key);
        keys.retain(|key| self.unsettled.contains_key(key) && is_named(key));
        // The last version may have it through a slot that it has since left, and so through any of them.
        if self.last_version.as_ref().is_some_and(|version| version.contains_id(&id))
            && keys.iter().all(|key| self.unsettled[key].published.get_id() != Some(id))
        {
            return keys;
        }
        let memberships = view.set.list_memberships(&id);
        keys.retain(|key| {
            let slot = &self.unsettled[key];
            slot.iter_known_values().chain([slot.next]).any(|value| value.get_id() == Some(id))
                || (memberships.iter())
                    .any(|it| it.slot == *key && it.order > Some(slot.published.order))
        });
        keys
    }

    pub fn count_unsettled_slots(&self) -> usize {
        self.unsettled.len()
    }

    /// Iterates over the contributions that enter a slot once their payloads have arrived.
    pub fn iter_pending_ids(&self) -> impl Iterator<Item = Hash> {
        let missing = self.unsettled.values().flat_map(|slot| &slot.missing);
        missing.filter(|it| it.state == ContributionState::Pending).map(|it| it.id)
    }
}
