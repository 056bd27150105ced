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
    selections: Vec<Vec<SlotWrite>>,
) -> impl Iterator<Item = ContributionSet> + use<> {
    let mut entries = BTreeMap::from_iter(added.iter().map(|it| (it.contribution_id, *it)));
    selections.into_iter().filter_map(move |writes| {
        let mut has_changed = false;
        for write in writes {
            let entry = entries.get_mut(&write.contribution_id)?;
            has_changed |= std::mem::replace(&mut entry.weight, write.weight) != write.weight;
        }
        has_changed.then(|| entries.values().copied().collect())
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
        run_and_wait(move || iter_weighted_sets(&added, selections).find_map(verify_set)).await
    }
}
