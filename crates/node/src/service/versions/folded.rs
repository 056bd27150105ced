//! Rebuilds the set of a folded version from the records, so that its base can be repaired after every
//! history has lost the version.

use std::collections::BTreeSet;

use mergemesh_crdt::{BaseOrigin, FoldedContribution, Pools};
use mergemesh_types::{Contribution, ContributionSet, Hash, derive_contribution_id};

use crate::{Node, VersionDescription};

/// Returns `None` if no fold has the version.
fn list_folded_contributions(
    pools: &Pools,
    pool_id: Hash,
    set_digest: Hash,
) -> Option<BTreeSet<FoldedContribution>> {
    let mut folds =
        pools.iter_created().flat_map(|(id, ..)| pools.iter_origins(id).map(move |it| (id, it)));
    let (fold_id, origin) = folds.find(|(_, it)| {
        (it.source_id, it.set_digest, it.base_origin) == (pool_id, set_digest, BaseOrigin::Fold)
    })?;
    let records = pools.list_ancestry_records(fold_id).into_iter();
    let parts = records.filter_map(|record| record.decode_operation()?.get_ancestry().cloned());
    Some(parts.filter(|part| part.get_origin() == *origin).flat_map(|part| part.folded).collect())
}

/// The records of a fold have no weights. So this gives the contributions those of their adds, and
/// those of their last slot writes.
fn list_candidate_sets(
    pools: &Pools,
    pool_id: Hash,
    set_digest: Hash,
) -> Option<[ContributionSet; 2]> {
    let set = &pools.get_pool(&pool_id)?.contributions;
    let (mut added, mut written) = (Vec::new(), Vec::new());
    for (payload_hash, revision) in list_folded_contributions(pools, pool_id, set_digest)? {
        let contribution_id = derive_contribution_id(&payload_hash, revision);
        let (_, add) = set.get_tag(&contribution_id)?.decode_adds().next()?;
        let last = set.list_memberships(&contribution_id).into_iter().max_by_key(|it| it.order);
        let entry = Contribution { contribution_id, payload_hash, weight: add.weight };
        added.push(entry);
        written.push(Contribution { weight: last.map_or(add.weight, |it| it.weight), ..entry });
    }
    Some([added, written].map(ContributionSet::from_iter))
}

impl Node {
    /// Returns a description that matches `set_digest`. Its model hash is unknown, so it can only be
    /// the origin of a variant.
    pub(super) async fn rebuild_folded_version(
        &self,
        pool_id: Hash,
        set_digest: Hash,
    ) -> Option<VersionDescription> {
        let list_sets =
            || list_candidate_sets(self.read_state().core.get_pools(), pool_id, set_digest);
        let mut sets = self.run_bulk_read(list_sets).await?.into_iter();
        sets.find_map(|set| self.verify_description(pool_id, set_digest, Hash::default(), set))
    }
}
