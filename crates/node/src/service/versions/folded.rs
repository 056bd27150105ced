//! Rebuilds the set of a folded version from the records, so that its base can be repaired after every
//! history has lost the version.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

use mergemesh_crdt::{BaseOrigin, FoldedContribution, Operation, Pools, SlotAction, SlotWrite};
use mergemesh_types::{Contribution, ContributionSet, Hash, Weight, derive_contribution_id};

use crate::{Node, VersionDescription, threads::run_and_wait};

/// How many records are read under the lock at a time.
const RECORD_BATCH_SIZE: usize = 256;
/// How many contributions, in all sets together, a search through the combinations of weights hashes.
const MAX_SEARCHED_ENTRY_COUNT: usize = 1 << 22;

/// Returns each contribution with its weight, if its record has one. Returns `None` if no fold has the version.
fn list_folded_contributions(
    pools: &Pools,
    pool_id: Hash,
    set_digest: Hash,
) -> Option<BTreeMap<FoldedContribution, Option<Weight>>> {
    let mut folds =
        pools.iter_created().flat_map(|(id, ..)| pools.iter_origins(id).map(move |it| (id, it)));
    let (fold_id, origin) = folds.find(|(_, it)| {
        (it.source_id, it.set_digest, it.base_origin) == (pool_id, set_digest, BaseOrigin::Fold)
    })?;
    let mut contributions = BTreeMap::new();
    for record in pools.list_ancestry_records(fold_id) {
        let part = record.decode_operation().and_then(|it| it.get_ancestry().cloned());
        let mut weights = record.decode_folded_weights().into_iter();
        for folded in
            part.into_iter().filter(|it| it.get_origin() == *origin).flat_map(|it| it.folded)
        {
            let weight: &mut Option<Weight> = contributions.entry(folded).or_default();
            *weight = weights.next().or(*weight);
        }
    }
    Some(contributions)
}

/// A `SetAncestry` has no weights. So this gives its contributions those of their adds, and those of their
/// last slot writes.
fn list_candidate_sets(
    pools: &Pools,
    pool_id: Hash,
    set_digest: Hash,
) -> Option<[ContributionSet; 2]> {
    let set = &pools.get_pool(&pool_id)?.contributions;
    let (mut added, mut written) = (Vec::new(), Vec::new());
    for ((payload_hash, revision), weight) in list_folded_contributions(pools, pool_id, set_digest)?
    {
        let contribution_id = derive_contribution_id(&payload_hash, revision);
        let (_, add) = set.get_tag(&contribution_id)?.decode_adds().next()?;
        let last = set.list_memberships(&contribution_id).into_iter().max_by_key(|it| it.order);
        let entry =
            Contribution { contribution_id, payload_hash, weight: weight.unwrap_or(add.weight) };
        added.push(entry);
        let weight = weight.or(last.map(|it| it.weight)).unwrap_or(add.weight);
        written.push(Contribution { weight, ..entry });
    }
    Some([added, written].map(ContributionSet::from_iter))
}

/// Iterates over the weights that the contributions of `added` have had, after each record of `selections` that changes one.
fn iter_weighted_sets(
    added: &ContributionSet,
    selections: &[Vec<SlotWrite>],
) -> impl Iterator<Item = ContributionSet> {
    let mut entries = BTreeMap::from_iter(added.iter().map(|it| (it.contribution_id, *it)));
    selections.iter().filter_map(move |writes| {
        let mut has_changed = false;
        for write in writes {
            let entry = entries.get_mut(&write.contribution_id)?;
            has_changed |= std::mem::replace(&mut entry.weight, write.weight) != write.weight;
        }
        has_changed.then(|| entries.values().copied().collect())
    })
}

/// Iterates over the combinations of `weights`, by contribution id, with the weights of `added`. A variant may have
/// any of them. It ends at [`MAX_SEARCHED_ENTRY_COUNT`].
fn iter_weight_combinations(
    added: &ContributionSet,
    weights: impl Iterator<Item = (Hash, Weight)>,
) -> impl Iterator<Item = ContributionSet> {
    let mut choices =
        BTreeMap::from_iter(added.iter().map(|it| (it.contribution_id, (*it, vec![it.weight]))));
    for (id, weight) in weights {
        if let Some((_, known)) = choices.get_mut(&id).filter(|(_, known)| !known.contains(&weight))
        {
            known.push(weight);
        }
    }
    (0..MAX_SEARCHED_ENTRY_COUNT / added.len().max(1)).map_while(move |mut number| {
        let set = ContributionSet::from_iter(choices.values().map(|(entry, known)| {
            let weight = known[number % known.len()];
            number /= known.len();
            Contribution { weight, ..*entry }
        }));
        (number == 0).then_some(set)
    })
}

impl Node {
    /// Lists the writes that have selected a contribution of `set`, by record, the earliest first.
    async fn list_selections(&self, pool_id: Hash, set: &ContributionSet) -> Vec<Vec<SlotWrite>> {
        let ids = BTreeSet::from_iter(set.iter().map(|it| it.contribution_id));
        let (mut selections, mut start) = (Vec::new(), Bound::Unbounded);
        loop {
            let read_batch = || {
                let core = &self.read_state().core;
                let records =
                    core.get_records().iter_pool_records(&pool_id, (start, Bound::Unbounded));
                Vec::from_iter(records.take(RECORD_BATCH_SIZE))
            };
            let records = self.run_bulk_read(read_batch).await;
            let Some(last) = records.last() else { return selections };
            start = Bound::Excluded(last.get_sort_key());
            selections.extend(records.iter().filter_map(|record| {
                let Operation::WriteSlots(mut part) = record.decode_operation()? else {
                    return None;
                };
                part.writes.retain(|it| {
                    it.action == SlotAction::Select && ids.contains(&it.contribution_id)
                });
                (!part.writes.is_empty()).then_some(part.writes)
            }));
        }
    }

    /// Returns a description that matches `set_digest`. Its model hash is unknown, so it can only be
    /// the origin of a variant.
    pub(super) async fn rebuild_folded_version(
        &self,
        pool_id: Hash,
        set_digest: Hash,
    ) -> Option<VersionDescription> {
        let list_sets =
            || list_candidate_sets(self.read_state().core.get_pools(), pool_id, set_digest);
        let ([added, written], node) = (self.run_bulk_read(list_sets).await?, self.clone());
        let verify_set =
            move |set| node.verify_description(pool_id, set_digest, Hash::default(), set);
        if let Some(description) = verify_set(added.clone()).or_else(|| verify_set(written)) {
            return Some(description);
        }
        let selections = self.list_selections(pool_id, &added).await;
        run_and_wait(move || {
            let weights = selections.iter().flatten().map(|it| (it.contribution_id, it.weight));
            let combinations = iter_weight_combinations(&added, weights);
            iter_weighted_sets(&added, &selections).chain(combinations).find_map(verify_set)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `contribution_count` contributions has had the weights 1 and 2.
    fn check_search(contribution_count: u8) {
        let [one, two] = [1.0, 2.0].map(|it: f32| Weight::try_from(it).unwrap());
        let ids = (0..contribution_count).map(|index| Hash([index; 32]));
        let added = ContributionSet::from_iter(ids.clone().map(|id| Contribution {
            contribution_id: id,
            payload_hash: id,
            weight: one,
        }));
        let count = iter_weight_combinations(&added, ids.map(|id| (id, two)))
            .map(|set| Vec::from_iter(set.iter().map(|it| it.weight == two)))
            .collect::<BTreeSet<_>>()
            .len();
        assert_eq!(count, 1 << contribution_count, "the search omits combinations");
    }

    #[test]
    fn the_search_has_each_combination_of_weights() {
        check_search(10);
    }

    #[test]
    #[should_panic(expected = "the search omits combinations")]
    fn the_search_has_each_combination_of_many_changed_weights() {
        check_search(18);
    }
}
