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

    /// Returns the contributions that replace `retracted_ids` in their slots, or `None` if those slots
    /// cannot advance without others: after a rollback, or a move between slots.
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
        (winner_ids.iter().all(is_winner) && !has_move).then_some(successor_ids)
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
