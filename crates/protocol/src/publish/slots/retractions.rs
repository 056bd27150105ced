//! The slots of a retraction's job, which leaves every other slot at its published value.

use std::collections::BTreeSet;

use mergemesh_crdt::SlotKey;
use mergemesh_types::Hash;

use super::{PoolView, Slots, UnsettledSlot, Value};

impl Slots {
    /// Iterates over the slots whose published value is one of `retracted_ids`.
    fn iter_retracted_slots(
        &self,
        retracted_ids: &BTreeSet<Hash>,
    ) -> impl Iterator<Item = (&SlotKey, &UnsettledSlot)> {
        let is_retracted = |id| retracted_ids.contains(&id);
        self.unsettled
            .iter()
            .filter(move |(_, slot)| slot.published.get_id().is_some_and(is_retracted))
    }

    /// Returns whether an unpublished batch writes to a slot of `retracted_ids`, and also empties another
    /// slot. A team's retraction has such a batch until its last tombstone arrives.
    fn has_batch_with_other_slots(&self, view: PoolView, retracted_ids: &BTreeSet<Hash>) -> bool {
        let (mut advanced_batches, mut deferred_batches) = (BTreeSet::new(), BTreeSet::new());
        for (key, UnsettledSlot { published, .. }) in &self.unsettled {
            let writes = view.set.list_recent_writes(key).iter();
            for write in writes.take_while(|write| write.order > published.order) {
                // A contribution that has moved to this slot may be served through its previous one.
                let is_served = published.selection.is_some()
                    || self
                        .get_published()
                        .is_some_and(|set| set.contains_id(&write.write.contribution_id));
                if published.get_id().is_some_and(|id| retracted_ids.contains(&id)) {
                    advanced_batches.insert(write.batch);
                } else if is_served && write.get_selection().is_none() {
                    deferred_batches.insert(write.batch);
                }
            }
        }
        !advanced_batches.is_disjoint(&deferred_batches)
    }

    /// Returns the contributions that replace `retracted_ids` in their slots, or `None` if those slots
    /// cannot advance without others: after a rollback, a team-wide write or a move between slots.
    pub fn find_successors(
        &self,
        view: PoolView,
        retracted_ids: &BTreeSet<Hash>,
    ) -> Option<BTreeSet<Hash>> {
        let (mut winner_ids, mut successor_ids) = (retracted_ids.clone(), BTreeSet::new());
        for (key, slot @ UnsettledSlot { published, next, .. }) in
            self.iter_retracted_slots(retracted_ids)
        {
            if view.get_winner(key).order == published.order
                && *next == (Value { selection: None, ..*published })
            {
                continue;
            }
            let has_rollback = (view.list_all_values(key, slot.iter_known_values()).iter())
                .any(|(value, is_rollback)| *is_rollback && value.order > published.order);
            let mut ids = published.get_id().into_iter().chain(next.get_id());
            if has_rollback || !ids.all(|id| view.set.list_slots(&id).iter().eq([key])) {
                return None;
            }
            winner_ids.remove(&published.get_id()?);
            successor_ids.extend(next.get_id());
        }
        let is_winner = |id: &Hash| {
            view.set.list_slots(id).iter().all(|key| view.get_winner(key).get_id() == Some(*id))
        };
        let published = self.get_published()?;
        let has_move = successor_ids.iter().any(|id| published.contains_id(id));
        let is_tied = has_move || self.has_batch_with_other_slots(view, retracted_ids);
        (winner_ids.iter().all(is_winner) && !is_tied).then_some(successor_ids)
    }

    /// Like [`Self::record_job`], for a job that advances only the slots of `retracted_ids`.
    pub fn record_retraction_job(&mut self, view: PoolView, retracted_ids: &BTreeSet<Hash>) {
        let slots = self.iter_retracted_slots(retracted_ids);
        let job_values = slots.map(|(key, slot)| (key.clone(), slot.next)).collect();
        let discarded_values = std::mem::replace(&mut self.job_values, job_values);
        self.job_omissions.clear();
        // Only the discarded job may have kept these slots unsettled.
        self.update_slots(view, discarded_values.into_keys().collect());
    }
}
