//! The job that advances only the slots of the published version's retracted contributions.
//!
//! A retraction must not wait for the merge of a burst of pushes. This job gives the version that the
//! node would have published if the retractions, and the writes to their slots, had arrived first.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::{Contribution, Hash};

use super::{
    ready_set::ReadySet,
    slots::{PoolView, Slots},
    tuning::MAX_ADDITIONS_WITH_RETRACTION,
};

pub(super) struct RetractionJob {
    pub retracted_ids: BTreeSet<Hash>,
    /// The contributions that replace them in their slots.
    pub successor_ids: BTreeSet<Hash>,
    /// The job's entry for each id in which the ready set differs from the published one, except for
    /// `successor_ids`.
    pub entries: BTreeMap<Hash, Option<Contribution>>,
}

impl RetractionJob {
    /// Returns `None` if the job of the ready set is about as short, or if the retractions
    /// permit no version without the other writes.
    pub fn plan(view: PoolView, slots: &Slots, ready: &ReadySet) -> Option<Self> {
        let published = slots.get_published()?;
        let (mut retracted_ids, mut entries) = (BTreeSet::new(), BTreeMap::new());
        for id in ready.list_differing_ids(published) {
            let tag = view.set.get_tag(&id)?;
            let mut entry = published.find_contribution(&id).copied();
            if entry.take_if(|_| view.set.is_removed(&tag.payload_hash, tag.revision)).is_some() {
                retracted_ids.insert(id);
            }
            let payload_id = entry.map(|entry| entry.get_payload_id());
            if payload_id.is_some_and(|it| !view.node.blobs.is_held(&it) || ready.is_excluded(&it))
            {
                return None;
            }
            entries.insert(id, entry);
        }
        let successor_ids = slots.find_successors(view, &retracted_ids)?;
        entries.retain(|id, _| !successor_ids.contains(id));
        let addition_count = entries.keys().filter(|id| ready.contains_id(id)).count();
        let is_planned =
            addition_count > MAX_ADDITIONS_WITH_RETRACTION && !retracted_ids.is_empty();
        is_planned.then_some(Self { retracted_ids, successor_ids, entries })
    }

    /// Returns whether the last job has a burst of the pushes that this one defers.
    pub fn is_shorter_than_last_job(&self, ready: &ReadySet) -> bool {
        let deferred_ids = self.entries.keys().filter(|id| ready.contains_id(id));
        deferred_ids.filter(|id| ready.get_merged().contains_id(id)).count()
            > MAX_ADDITIONS_WITH_RETRACTION
    }
}
