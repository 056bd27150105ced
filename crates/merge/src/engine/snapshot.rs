//! The set that a tile's sums describe, and the changes from one such set to another.

use std::sync::Arc;

use mergemesh_types::{Contribution, ContributionSet, SetDifference};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct Snapshot {
    pub contributions: ContributionSet,
    /// The contribution count for which the i64 sums leave room.
    pub capacity: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Change {
    pub contribution: Contribution,
    pub is_removal: bool,
}

impl Snapshot {
    pub fn list_additions(&self) -> Vec<Change> {
        let contributions = self.contributions.iter();
        contributions.map(|&contribution| Change { contribution, is_removal: false }).collect()
    }

    /// Returns what turns this snapshot's sums into those of `target`.
    pub fn list_changes(&self, target: &Self) -> Vec<Change> {
        let SetDifference { added, removed } =
            self.contributions.compute_difference(&target.contributions);
        let removals =
            removed.into_iter().map(|contribution| Change { contribution, is_removal: true });
        let additions =
            added.into_iter().map(|contribution| Change { contribution, is_removal: false });
        // Subtracting first keeps the count of addends within the capacity.
        removals.chain(additions).collect()
    }
}

/// Returns the index of `snapshot` in `snapshots`, where it is appended if it is absent.
pub(super) fn intern_snapshot(
    snapshots: &mut Vec<Arc<Snapshot>>,
    snapshot: &Arc<Snapshot>,
) -> usize {
    snapshots.iter().position(|other| Arc::ptr_eq(other, snapshot)).unwrap_or_else(|| {
        snapshots.push(snapshot.clone());
        snapshots.len() - 1
    })
}
