//! The set that a tile's sums describe, and the changes from one such set to another.

use std::sync::Arc;

use mergemesh_types::{Contribution, ContributionSet, SetDifference};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct SummedSet {
    pub contributions: ContributionSet,
}

#[derive(Clone, Copy)]
pub(super) struct Change {
    pub contribution: Contribution,
    pub is_removal: bool,
}

impl SummedSet {
    pub fn list_additions(&self) -> Vec<Change> {
        let contributions = self.contributions.iter();
        contributions.map(|&contribution| Change { contribution, is_removal: false }).collect()
    }

    /// Returns what turns this set's sums into those of `target`.
    pub fn list_changes(&self, target: &Self) -> Vec<Change> {
        let SetDifference { added, removed } =
            self.contributions.compute_difference(&target.contributions);
        let removals =
            removed.into_iter().map(|contribution| Change { contribution, is_removal: true });
        let additions =
            added.into_iter().map(|contribution| Change { contribution, is_removal: false });
        // Subtracting first keeps each step a subset of one of the two sets.
        removals.chain(additions).collect()
    }
}

/// Returns the index of `summed_set` in `summed_sets`, where it is appended if it is absent.
pub(super) fn intern_summed_set(
    summed_sets: &mut Vec<Arc<SummedSet>>,
    summed_set: &Arc<SummedSet>,
) -> usize {
    summed_sets.iter().position(|other| Arc::ptr_eq(other, summed_set)).unwrap_or_else(|| {
        summed_sets.push(summed_set.clone());
        summed_sets.len() - 1
    })
}
