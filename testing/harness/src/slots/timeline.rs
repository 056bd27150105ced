//! The contribution that each node served in each slot over time.

use std::collections::{BTreeMap, HashMap};

use rayon::prelude::*;

use super::{GuardedAction, TargetVersion};
use crate::{clock::Micros, history::History, record::ShortHash, timeline::ServedSet};

/// A slot's content from one version on.
#[derive(Clone, Debug)]
pub struct SlotChange {
    pub time: Micros,
    pub version_index: usize,
    /// More than one is a violation.
    pub ids: Vec<ShortHash>,
}

impl SlotChange {
    pub fn get_value(&self) -> Option<ShortHash> {
        self.ids.last().copied()
    }
}

pub struct SlotTimelines {
    slot_by_id: HashMap<ShortHash, u32>,
    /// For each node, the changes of every slot. A slot is empty before its first change.
    nodes: Vec<BTreeMap<u32, Vec<SlotChange>>>,
}

impl SlotTimelines {
    pub fn new(history: &History) -> Self {
        let deltas = history.guarded_writes.iter().filter_map(|write| write.action.get_delta());
        let slot_by_id: HashMap<ShortHash, u32> =
            deltas.map(|delta| (delta.get_contribution_id().into(), delta.slot)).collect();
        let nodes = history.nodes.par_iter().map(|node| {
            let mut changes: BTreeMap<u32, Vec<SlotChange>> =
                slot_by_id.values().map(|&slot| (slot, Vec::new())).collect();
            let mut set = ServedSet::default();
            let versions = node.versions.iter().take_while(|_| !slot_by_id.is_empty());
            for (version_index, version) in versions.enumerate() {
                set.apply_version(version, |id, is_added| {
                    let Some(slot) = slot_by_id.get(&id) else { return };
                    let changes = changes.entry(*slot).or_default();
                    if changes.last().is_none_or(|last| last.version_index < version_index) {
                        let ids = changes.last().map(|last| last.ids.clone()).unwrap_or_default();
                        changes.push(SlotChange { time: version.time, version_index, ids });
                    }
                    let ids = &mut changes.last_mut().expect("the version has a change").ids;
                    if is_added { ids.push(id) } else { ids.retain(|other| *other != id) }
                });
            }
            changes
        });
        Self { nodes: nodes.collect(), slot_by_id }
    }

    pub fn list_slots(&self) -> Vec<u32> {
        self.nodes.first().into_iter().flat_map(BTreeMap::keys).copied().collect()
    }

    pub fn get_slot(&self, contribution_id: ShortHash) -> Option<u32> {
        self.slot_by_id.get(&contribution_id).copied()
    }

    pub fn get_changes(&self, node: usize, slot: u32) -> &[SlotChange] {
        self.nodes[node].get(&slot).map_or(&[], Vec::as_slice)
    }

    /// Returns the contribution of `slot` in a version of `node`.
    pub fn get_value(&self, node: usize, slot: u32, version_index: usize) -> Option<ShortHash> {
        let changes = self.get_changes(node, slot);
        let count = changes.partition_point(|change| change.version_index <= version_index);
        changes[..count].last()?.get_value()
    }

    pub fn find_member(&self, version: &TargetVersion, slot: u32) -> Option<ShortHash> {
        version.members.iter().copied().find(|&id| self.get_slot(id) == Some(slot))
    }

    /// Returns what `action` selects in `slot`, or `None` if it does not write that slot.
    pub fn get_effect(&self, action: &GuardedAction, slot: u32) -> Option<Option<ShortHash>> {
        match action {
            GuardedAction::Push(delta, _) | GuardedAction::Activate(delta) => {
                (delta.slot == slot).then(|| Some(delta.get_contribution_id().into()))
            }
            GuardedAction::Deactivate(delta) => (delta.slot == slot).then_some(None),
            GuardedAction::Rollback(version) => Some(self.find_member(version, slot)),
            GuardedAction::Stage(..) | GuardedAction::Promote { .. } => None,
        }
    }
}
