//! Finds which addition replaces which removal. Successive checkpoints of one run share most of
//! their elements, so a pair changes few sums. No pairing affects the result.

use mergemesh_types::Hash;

use super::{index::PayloadIndex, summed_set::Change};

/// Bounds the quadratic search. More changes than this are no burst of replacements.
const MAX_PAIRED_CHANGE_COUNT: usize = 256;

/// Returns `changes` with each removal right before the addition that it most resembles.
/// `describe_delta` returns a delta's index and its [`crate::PayloadReader::get_reference_hash`].
///
/// A pair has equal weights, and other removals come first. So each step's weights are among those
/// of the first or the last set.
pub(super) fn pair_changes<'a>(
    changes: &[Change],
    describe_delta: impl Fn(&Change) -> (&'a PayloadIndex, Option<Hash>),
) -> Vec<Change> {
    let mut candidates = Vec::new();
    let searched = changes.iter().enumerate().filter(|_| changes.len() <= MAX_PAIRED_CHANGE_COUNT);
    for (old_position, old) in searched.clone().filter(|(_, change)| change.is_removal) {
        for (new_position, new) in searched.clone().filter(|(_, new)| is_replacement(old, new)) {
            let [(old_index, _), (new_index, reference_hash)] = [old, new].map(&describe_delta);
            let is_unrelated = reference_hash != Some(old.contribution.payload_hash);
            let [old_count, new_count] = [old_index, new_index].map(|it| it.table.tensors.len());
            // The bits of a magnitude are close to its logarithm.
            let [old_bits, new_bits] = [old_index, new_index].map(|it| it.max_magnitude.to_bits());
            let distance = (is_unrelated, old_count != new_count, old_bits.abs_diff(new_bits));
            candidates.push((distance, [old_position, new_position]));
        }
    }
    candidates.sort_unstable();
    let (mut is_paired, mut pairs) = (vec![false; changes.len()], Vec::new());
    for (_, positions) in candidates {
        if !positions.iter().any(|&position| is_paired[position]) {
            positions.iter().for_each(|&position| is_paired[position] = true);
            pairs.extend(positions.map(|position| changes[position]));
        }
    }
    let unpaired = changes.iter().zip(is_paired).filter(|(_, is_paired)| !is_paired);
    let (removals, additions): (Vec<Change>, _) =
        unpaired.map(|(change, _)| change).partition(|change| change.is_removal);
    [removals, pairs, additions].concat()
}

fn is_replacement(old: &Change, new: &Change) -> bool {
    old.is_removal && !new.is_removal && old.contribution.weight == new.contribution.weight
}

/// Returns how many of the first `changes` are applied together: 2 for a pair, and otherwise 1.
pub(super) fn count_joined_changes(changes: &[Change]) -> usize {
    1 + usize::from(matches!(changes, [old, new, ..] if is_replacement(old, new)))
}
