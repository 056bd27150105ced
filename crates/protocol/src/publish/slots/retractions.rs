//! The slots of a job that only retracts, which leaves every other slot at its published value.

use std::collections::BTreeSet;

use mergemesh_types::Hash;

use super::{PoolView, Slots, UnsettledSlot, Value};

impl UnsettledSlot {
    fn has_published_any(&self, ids: &BTreeSet<Hash>) -> bool {
        self.published.get_id().is_some_and(|id| ids.contains(&id))
    }
}

impl Slots {
    /// Returns whether each slot of `retracted_ids` has had no write since its publication. Another
    /// slot may have a successor, so it must not be served empty.
    pub fn are_emptied_by_retraction(
        &self,
        view: PoolView,
        retracted_ids: &BTreeSet<Hash>,
    ) -> bool {
        let is_winner = |id: &Hash| {
            view.set.list_slots(id).iter().all(|key| view.get_winner(key).get_id() == Some(*id))
        };
        let mut slots = self.unsettled.iter().filter(|(_, it)| it.has_published_any(retracted_ids));
        retracted_ids.iter().all(is_winner)
            && slots.all(|(key, UnsettledSlot { published, next, .. })| {
                view.get_winner(key).order == published.order
                    && *next == Value { selection: None, ..*published }
            })
    }

    /// Like [`Self::record_job`], for a job that only removes `retracted_ids` from the published set.
    pub fn record_retraction_job(&mut self, view: PoolView, retracted_ids: &BTreeSet<Hash>) {
        let slots = self.unsettled.iter().filter(|(_, it)| it.has_published_any(retracted_ids));
        let job_values = slots.map(|(key, slot)| (key.clone(), slot.next)).collect();
        let discarded_values = std::mem::replace(&mut self.job_values, job_values);
        self.job_omissions.clear();
        // Only the discarded job may have kept these slots unsettled.
        self.update_slots(view, discarded_values.into_keys().collect());
    }
}
