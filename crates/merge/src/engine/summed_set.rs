//! The set that a tile's sums describe, and the changes from one such set to another.
//!
//! A set knows which tensors each member has. So a tile opens only the deltas that touch it, and a
//! tile that no change touches needs no work.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use mergemesh_types::{Contribution, ContributionSet, SetDifference};
use serde::{Deserialize, Serialize};

/// The ascending indexes in the base of a delta's non-empty float tensors.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct TensorIndexes(pub Arc<[usize]>);

impl TensorIndexes {
    pub fn overlaps_range(&self, tensors: &Range<usize>) -> bool {
        let position = self.0.partition_point(|&index| index < tensors.start);
        self.0.get(position).is_some_and(|&index| index < tensors.end)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SummedSet {
    pub contributions: ContributionSet,
    /// The same contributions, by their tensors. Most pools have very few groups.
    groups: BTreeMap<TensorIndexes, ContributionSet>,
}

#[derive(Clone, Copy)]
pub(super) struct Change {
    pub contribution: Contribution,
    pub is_removal: bool,
}

/// What turns one set's sums into those of another, by the tensors of the changed deltas.
pub(super) struct ChangeGroups(Vec<(TensorIndexes, SetDifference)>);

impl ChangeGroups {
    /// Returns the indexes of the groups that touch `tensors`.
    pub fn find_groups(&self, tensors: &Range<usize>) -> Vec<usize> {
        (0..self.0.len()).filter(|&index| self.0[index].0.overlaps_range(tensors)).collect()
    }

    pub fn list_changes(&self, group_indexes: &[usize]) -> Vec<Change> {
        let differences = group_indexes.iter().map(|&index| &self.0[index].1);
        let removals = (differences.clone().flat_map(|difference| &difference.removed))
            .map(|&contribution| Change { contribution, is_removal: true });
        let additions = (differences.flat_map(|difference| &difference.added))
            .map(|&contribution| Change { contribution, is_removal: false });
        // Subtracting first keeps each step a subset of one of the two sets.
        removals.chain(additions).collect()
    }
}

impl SummedSet {
    /// Returns the set of `contributions`, which differ from this one's by `difference`.
    pub fn derive_set(
        &self,
        contributions: &ContributionSet,
        SetDifference { added, removed }: SetDifference,
        list_tensors: impl Fn(&Contribution) -> TensorIndexes,
    ) -> Self {
        let mut groups = self.groups.clone();
        for members in groups.values_mut().filter(|_| !removed.is_empty()) {
            let removed_members: Vec<_> =
                removed.iter().filter(|entry| members.contains(entry)).collect();
            members.apply_changes(removed_members.iter().map(|entry| entry.contribution_id), []);
        }
        let mut additions = BTreeMap::<TensorIndexes, Vec<Contribution>>::new();
        for entry in added {
            additions.entry(list_tensors(&entry)).or_default().push(entry);
        }
        for (tensors, entries) in additions {
            groups.entry(tensors).or_default().apply_changes([], entries);
        }
        groups.retain(|_, members| !members.is_empty());
        Self { contributions: contributions.clone(), groups }
    }

    /// Returns how many members have one of `tensors`.
    pub fn count_members(&self, tensors: &Range<usize>) -> usize {
        let groups = self.groups.iter().filter(|(indexes, _)| indexes.overlaps_range(tensors));
        groups.map(|(_, members)| members.len()).sum()
    }

    pub fn group_changes(&self, target: &Self) -> ChangeGroups {
        let empty = ContributionSet::default();
        let old_groups = (self.groups.iter())
            .map(|(tensors, old)| (tensors, old, target.groups.get(tensors).unwrap_or(&empty)));
        let new_groups = (target.groups.iter())
            .filter(|(tensors, _)| !self.groups.contains_key(tensors))
            .map(|(tensors, new)| (tensors, &empty, new));
        let differences = (old_groups.chain(new_groups))
            .map(|(tensors, old, new)| (tensors.clone(), old.compute_difference(new)));
        ChangeGroups(
            differences.filter(|(_, difference)| *difference != SetDifference::default()).collect(),
        )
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
