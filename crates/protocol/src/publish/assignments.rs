//! The slots in which the versions of one pool have their contributions.

use std::collections::BTreeSet;

use mergemesh_crdt::SlotKey;
use mergemesh_types::{Hash, VersionSlots};

use super::slots::{PoolView, Slots};

#[derive(Default)]
pub(super) struct Assignments {
    next: VersionSlots,
    job: VersionSlots,
    published: Option<VersionSlots>,
}

impl Assignments {
    pub fn update_contribution(&mut self, slots: &Slots, view: PoolView, id: &Hash) {
        let prefixes =
            Vec::from_iter(slots.list_next_slots(view, id).iter().map(SlotKey::compute_prefix));
        self.next.set_slots(id, prefixes.iter().copied());
        // A second owner's plain push changes a version's slots without any publication.
        let is_published = slots.get_published().is_some_and(|version| version.contains_id(id));
        if let Some(published) = &mut self.published
            && is_published
            && !prefixes.is_empty()
            && !slots.has_unpublished_values()
        {
            published.set_slots(id, prefixes.into_iter());
        }
    }

    /// Returns the slots of the job that starts now, in which `deferred_ids` keep their published ones.
    pub fn record_job(&mut self, deferred_ids: &BTreeSet<Hash>) -> VersionSlots {
        self.job = self.next.clone();
        for id in deferred_ids {
            let prefixes = self.published.iter().flat_map(|published| published.list_slots(id));
            self.job.set_slots(id, prefixes);
        }
        self.job.clone()
    }

    pub fn record_publication(&mut self) {
        self.published = Some(self.job.clone());
    }

    pub fn get_published(&self) -> Option<VersionSlots> {
        self.published.clone()
    }
}
