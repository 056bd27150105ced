//! Divides the difference between the published set and the ready set into independent groups.
//!
//! A job that defers some groups gives the version that the node would have published if their
//! writes had arrived later. Writes are in one group if they share a slot, a contribution or a batch.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::{BatchKey, SlotKey};
use mergemesh_types::{Contribution, Hash};

use super::{
    ready_set::ReadySet,
    slots::{PoolView, Slots},
};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Item {
    Slot(SlotKey),
    Contribution(Hash),
    Batch(BatchKey),
    /// All unpublished rollbacks.
    Rollback,
}

#[derive(Clone, Default)]
pub(super) struct WriteGroup {
    pub items: BTreeSet<Item>,
    /// The published entry of each contribution that the group changes.
    pub published_entries: BTreeMap<Hash, Option<Contribution>>,
    /// Those of the contributions that the ready set has.
    pub added_ids: Vec<Hash>,
    /// Whether a published entry is retracted, lost or invalid, so that no job may defer the group.
    pub is_mandatory: bool,
}

impl WriteGroup {
    /// A rollback relies on the writes before it, so a job that has it defers nothing.
    pub fn has_rollback(&self) -> bool {
        self.items.contains(&Item::Rollback)
    }
}

/// Lists no group before the first version, which must be whole. Writes that change neither the set
/// nor a rollback's slot are in no group, so every job has them.
pub(super) fn list_write_groups(
    view: PoolView,
    slots: &Slots,
    ready: &ReadySet,
) -> Vec<WriteGroup> {
    let Some(published) = slots.get_published() else { return Vec::new() };
    let differing_ids = ready.list_differing_ids(published);
    let mut neighbors = BTreeMap::<Item, Vec<Item>>::new();
    for (left, right) in slots.list_ties(view, differing_ids.iter()) {
        neighbors.entry(left.clone()).or_default().push(right.clone());
        neighbors.entry(right).or_default().push(left);
    }
    let is_unusable = |entry: Contribution| {
        let payload_id = entry.get_payload_id();
        view.is_retracted(&entry.contribution_id)
            || !view.node.blobs.is_held(&payload_id)
            || ready.is_excluded(&payload_id)
    };
    let rollback = neighbors.contains_key(&Item::Rollback).then_some(Item::Rollback);
    let (mut groups, mut visited) = (Vec::new(), BTreeSet::new());
    for first_item in differing_ids.iter().copied().map(Item::Contribution).chain(rollback) {
        let (mut group, mut unvisited) = (WriteGroup::default(), vec![first_item]);
        while let Some(item) = unvisited.pop() {
            if !visited.insert(item.clone()) {
                continue;
            }
            if let Item::Contribution(id) = item
                && differing_ids.contains(&id)
            {
                let entry = published.find_contribution(&id).copied();
                group.published_entries.insert(id, entry);
                group.added_ids.extend(ready.contains_id(&id).then_some(id));
                group.is_mandatory |= entry.is_some_and(is_unusable);
            }
            unvisited.extend(neighbors.remove(&item).unwrap_or_default());
            group.items.insert(item);
        }
        groups.extend((!group.items.is_empty()).then_some(group));
    }
    groups
}

/// What a job leaves as it is in the published version.
#[derive(Default)]
pub(super) struct DeferredWrites {
    pub slot_keys: BTreeSet<SlotKey>,
    /// The contributions whose slots stay.
    pub ids: BTreeSet<Hash>,
    pub published_entries: BTreeMap<Hash, Option<Contribution>>,
}

impl DeferredWrites {
    pub fn new<'a>(groups: impl Iterator<Item = &'a WriteGroup>) -> Self {
        let mut deferred = Self::default();
        for group in groups {
            deferred.published_entries.extend(&group.published_entries);
            for item in &group.items {
                match item {
                    Item::Slot(key) => _ = deferred.slot_keys.insert(key.clone()),
                    Item::Contribution(id) => _ = deferred.ids.insert(*id),
                    Item::Batch(_) | Item::Rollback => {}
                }
            }
        }
        deferred
    }

    pub fn is_empty(&self) -> bool {
        self.slot_keys.is_empty() && self.ids.is_empty()
    }
}
