//! Replays a node's events into the changes of its served set.

use std::collections::BTreeSet;

use rayon::prelude::*;

use crate::{
    clock::Micros,
    history::{History, Timed},
    record::{ShortHash, Version},
};

#[derive(Clone, Copy, Debug)]
pub struct Change {
    pub contribution_id: ShortHash,
    pub time: Micros,
    pub version_index: u32,
    pub is_added: bool,
}

/// The served set, with an order-independent checksum that identifies it.
#[derive(Default)]
pub struct ServedSet {
    pub ids: BTreeSet<ShortHash>,
    pub checksum: u64,
}

impl ServedSet {
    /// Applies `version`, and passes each (id, is_added) that changes the set to `on_change`.
    /// Returns false if the event adds a member or removes a non-member.
    pub fn apply_version(
        &mut self,
        version: &Version,
        mut on_change: impl FnMut(ShortHash, bool),
    ) -> bool {
        let snapshot_changes: (Vec<_>, Vec<_>);
        let (added, removed) = if version.is_snapshot {
            let ids: BTreeSet<ShortHash> = version.added.iter().copied().collect();
            snapshot_changes = (
                ids.difference(&self.ids).copied().collect(),
                self.ids.difference(&ids).copied().collect(),
            );
            (&snapshot_changes.0, &snapshot_changes.1)
        } else {
            (&version.added, &version.removed)
        };
        let mut is_consistent = true;
        for (ids, is_added) in [(added, true), (removed, false)] {
            for &id in ids {
                let has_changed = if is_added { self.ids.insert(id) } else { self.ids.remove(&id) };
                is_consistent &= has_changed;
                if has_changed {
                    self.checksum ^= u64::from_le_bytes(id.0);
                    on_change(id, is_added);
                }
            }
        }
        is_consistent
    }
}

pub struct Timeline {
    /// Ordered by contribution, then by time. A contribution's changes alternate, starting with
    /// an addition.
    pub changes: Vec<Change>,
    pub final_set: BTreeSet<ShortHash>,
}

impl Timeline {
    pub fn new(versions: &[Timed<Version>]) -> Self {
        let (mut set, mut changes) = (ServedSet::default(), Vec::new());
        for (version, version_index) in versions.iter().zip(0..) {
            set.apply_version(version, |contribution_id, is_added| {
                changes.push(Change {
                    contribution_id,
                    time: version.time,
                    version_index,
                    is_added,
                });
            });
        }
        changes.sort_by_key(|change| change.contribution_id);
        Self { changes, final_set: set.ids }
    }

    pub fn get_changes(&self, contribution_id: ShortHash) -> &[Change] {
        let start = self.changes.partition_point(|change| change.contribution_id < contribution_id);
        let end = self.changes.partition_point(|change| change.contribution_id <= contribution_id);
        &self.changes[start..end]
    }

    /// Returns true if the version at `version_index` or a later one has the contribution.
    pub fn is_served_from(&self, contribution_id: ShortHash, version_index: usize) -> bool {
        let last_change = self.get_changes(contribution_id).last();
        last_change.is_some_and(|last| last.is_added || last.version_index as usize > version_index)
    }
}

pub fn build_timelines(history: &History) -> Vec<Timeline> {
    history.nodes.par_iter().map(|node| Timeline::new(&node.versions)).collect()
}
