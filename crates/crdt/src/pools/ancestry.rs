//! The pool from which a pool was forked, and the contributions that are folded into its base.

mod overlap;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
};

use mergemesh_types::{Hash, derive_contribution_id};

pub use self::overlap::{BaseContents, Overlap, UnknownRun};
use crate::{Ancestry, BaseOrigin, FoldedContribution, Pool, Pools, Record};

/// The fields that all ancestry records of one write share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin {
    pub source_id: Hash,
    pub set_digest: Hash,
    pub base_origin: BaseOrigin,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct OriginState {
    records: BTreeMap<Hash, Record>,
    folded: BTreeSet<FoldedContribution>,
    /// Those of `folded` that a `SetTransitiveAncestry` lists.
    transitive: BTreeSet<FoldedContribution>,
    /// A fold's source, and the pools from which forks have copied contributions into that.
    source_ids: BTreeSet<Hash>,
    /// A fold's source, and all pools that it descends from.
    ancestor_ids: BTreeSet<Hash>,
    /// Those of `folded` that one of these pools has retracted, so that a query reads no old record.
    retracted: BTreeSet<BaseRetraction>,
}

/// The origins by pool id. An upload that equals a version, and concurrent forks with one name and
/// recipe, give a pool several.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Ancestries(BTreeMap<Hash, BTreeMap<Origin, OriginState>>);

/// A retracted contribution that a pool's base contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BaseRetraction {
    /// The pool that has retracted it.
    pub pool_id: Hash,
    pub contribution: FoldedContribution,
}

impl BaseRetraction {
    pub fn get_contribution_id(&self) -> Hash {
        derive_contribution_id(&self.contribution.0, self.contribution.1)
    }
}

impl OriginState {
    /// Returns the folded contributions whose retraction in the pool `pool_id` marks the base.
    fn get_retractable(&self, pool_id: &Hash) -> Option<&BTreeSet<FoldedContribution>> {
        match self.source_ids.contains(pool_id) {
            true => Some(&self.folded),
            false => self.ancestor_ids.contains(pool_id).then_some(&self.transitive),
        }
    }

    /// Notes those of `folded` with a payload in `range` that the pool `pool_id` has retracted.
    fn update_retractions(
        &mut self,
        pool_id: Hash,
        pool: Option<&Pool>,
        range: impl RangeBounds<FoldedContribution>,
    ) {
        let Some((pool, folded)) = pool.zip(self.get_retractable(&pool_id)) else { return };
        let retracted =
            folded.range(range).filter(|(hash, it)| pool.contributions.is_removed(hash, *it));
        let retracted =
            Vec::from_iter(retracted.map(|&contribution| BaseRetraction { pool_id, contribution }));
        self.retracted.extend(retracted);
    }

    fn update_all_retractions(&mut self, pools: &BTreeMap<Hash, Pool>) {
        for pool_id in self.ancestor_ids.clone() {
            self.update_retractions(pool_id, pools.get(&pool_id), ..);
        }
    }
}

impl Origin {
    /// Iterates over the pools that have given the new pool its contributions or its base.
    pub fn iter_parent_ids(&self) -> impl Iterator<Item = Hash> + use<> {
        [self.source_id].into_iter().chain(self.get_base_source_id())
    }

    /// Returns the pool whose base contains nothing that the new pool's base lacks.
    fn get_base_source_id(&self) -> Option<Hash> {
        match self.base_origin {
            BaseOrigin::Fold => Some(self.source_id),
            BaseOrigin::Pool(pool_id) => Some(pool_id),
            BaseOrigin::Upload => None,
        }
    }
}

impl Ancestry {
    pub fn get_origin(&self) -> Origin {
        let Self { source_id, set_digest, base_origin, .. } = *self;
        Origin { source_id, set_digest, base_origin }
    }
}

impl Ancestries {
    pub fn apply_ancestry(
        &mut self,
        record: &Record,
        ancestry: &Ancestry,
        is_transitive: bool,
        pools: &BTreeMap<Hash, Pool>,
    ) {
        let pool_id = ancestry.pool_id;
        let state = self.0.entry(pool_id).or_default().entry(ancestry.get_origin()).or_default();
        state.records.insert(*record.get_id(), record.clone());
        state.folded.extend(&ancestry.folded);
        state.transitive.extend(ancestry.folded.iter().filter(|_| is_transitive));
        // The record may be the missing step between a later fold and one of its ancestors.
        let states =
            self.0.iter().flat_map(|(id, origins)| origins.iter().map(move |it| (*id, it.0, it.1)));
        let folds = states.filter(|(id, origin, state)| {
            origin.base_origin == BaseOrigin::Fold
                && (*id == pool_id || state.ancestor_ids.contains(&pool_id))
        });
        for (pool_id, origin) in Vec::from_iter(folds.map(|(id, origin, _)| (id, *origin))) {
            let copies = self.list_copy_origins(&origin.source_id).into_iter();
            let source_ids =
                copies.map(|(_, it, _)| it.source_id).chain([origin.source_id]).collect();
            let ancestor_ids =
                self.iter_ancestor_ids(&origin.source_id).chain([origin.source_id]).collect();
            let state = self.0.get_mut(&pool_id).and_then(|origins| origins.get_mut(&origin));
            let state = state.expect("the origin was just listed");
            (state.source_ids, state.ancestor_ids) = (source_ids, ancestor_ids);
            state.update_all_retractions(pools);
        }
    }

    /// Must follow each record of the pool `source_id` that may remove a revision of the payload.
    pub fn update_payload(&mut self, source_id: Hash, source: Option<&Pool>, payload_hash: Hash) {
        for state in self.0.values_mut().flat_map(BTreeMap::values_mut) {
            state.update_retractions(
                source_id,
                source,
                (payload_hash, 0)..=(payload_hash, u32::MAX),
            );
        }
    }

    /// Must follow the restore of a snapshot, which adds retractions without their records.
    pub fn update_all_payloads(&mut self, pools: &BTreeMap<Hash, Pool>) {
        for state in self.0.values_mut().flat_map(BTreeMap::values_mut) {
            state.update_all_retractions(pools);
        }
    }

    fn iter_ancestor_ids(&self, pool_id: &Hash) -> impl Iterator<Item = Hash> {
        let origins = self.list_reachable(pool_id, Origin::iter_parent_ids).into_iter();
        origins.flat_map(|(_, origin, _)| origin.iter_parent_ids())
    }

    /// Lists the forks that have copied contributions into `pool_id`, directly or through other pools.
    fn list_copy_origins(&self, pool_id: &Hash) -> Vec<(&Hash, &Origin, &OriginState)> {
        let is_copy = |origin: &Origin| origin.base_origin != BaseOrigin::Fold;
        let mut origins = self.list_reachable(pool_id, |it| is_copy(it).then_some(it.source_id));
        origins.retain(|(_, origin, _)| is_copy(origin));
        origins
    }

    /// Lists the origins of `pool_id`, and of the pools that `get_parent_ids` leads to, the nearest
    /// first, and a pool's copies before its folds. It visits each pool once, since a restored pool
    /// can be its own ancestor.
    fn list_reachable<I: IntoIterator<Item = Hash>>(
        &self,
        pool_id: &Hash,
        get_parent_ids: impl Fn(&Origin) -> I,
    ) -> Vec<(&Hash, &Origin, &OriginState)> {
        let list_origins = |pool_id: &Hash| {
            let entry = self.0.get_key_value(pool_id).into_iter();
            let mut origins = Vec::from_iter(
                entry.flat_map(|(id, origins)| origins.iter().map(move |it| (id, it.0, it.1))),
            );
            origins.sort_by_key(|(_, origin, _)| origin.base_origin == BaseOrigin::Fold);
            origins
        };
        let (mut origins, mut index) = (list_origins(pool_id), 0);
        let mut visited_ids = BTreeSet::from([*pool_id]);
        while let Some((_, origin, _)) = origins.get(index) {
            for parent_id in get_parent_ids(origin).into_iter().filter(|id| visited_ids.insert(*id))
            {
                origins.extend(list_origins(&parent_id));
            }
            index += 1;
        }
        origins
    }

    /// Lists the origins that have determined the bytes of the pool's base. Overlaps, retractions
    /// and retention all take what a base contains from this list.
    fn list_base_origins(&self, pool_id: &Hash) -> Vec<(&Hash, &Origin, &OriginState)> {
        self.list_reachable(pool_id, Origin::get_base_source_id)
    }
}

/// The state of the pools whose bases contain a contribution. An existing one prevails, and then the latest deletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FoldUse {
    Deleted { deletion_time_ms: u64 },
    Existing,
}

impl Pools {
    pub fn iter_origins(&self, pool_id: &Hash) -> impl Iterator<Item = &Origin> {
        self.ancestries.0.get(pool_id).into_iter().flat_map(BTreeMap::keys)
    }

    /// Lists the forks that have led to the pool, each with the id of its new pool, the latest first.
    pub fn list_ancestors(&self, pool_id: &Hash) -> Vec<(Hash, Origin)> {
        let origins = self.ancestries.list_reachable(pool_id, |origin| Some(origin.source_id));
        origins.into_iter().map(|(id, origin, _)| (*id, *origin)).collect()
    }

    /// Lists the pools that have given the pool contributions or a base, directly or through others.
    pub fn list_ancestor_ids(&self, pool_id: &Hash) -> BTreeSet<Hash> {
        self.ancestries.iter_ancestor_ids(pool_id).filter(|id| id != pool_id).collect()
    }

    /// Lists the folds that have led to the pool's base, like [`Self::list_ancestors`].
    pub fn list_folds(&self, pool_id: &Hash) -> Vec<(Hash, Origin)> {
        let origins = self.ancestries.list_base_origins(pool_id).into_iter();
        let folds = origins.filter(|(_, origin, _)| origin.base_origin == BaseOrigin::Fold);
        folds.map(|(id, origin, _)| (*id, *origin)).collect()
    }

    /// Lists, by the pool whose version was folded, the contribution ids in the bases of the unpurged
    /// pools. The repair of such a base merges them again.
    pub fn list_folded_ids(&self) -> BTreeMap<Hash, BTreeMap<Hash, FoldUse>> {
        let mut states = BTreeMap::new();
        for (pool_id, _, pool) in self.iter_created().filter(|(id, ..)| !self.is_purged(id)) {
            let fold_use = match pool.lifecycle.get_deletion_time_ms() {
                _ if !pool.is_deleted() => FoldUse::Existing,
                Some(deletion_time_ms) => FoldUse::Deleted { deletion_time_ms },
                None => continue,
            };
            for (id, origin, state) in self.ancestries.list_base_origins(pool_id) {
                let (_, max_use) = states.entry((id, origin)).or_insert((state, fold_use));
                *max_use = fold_use.max(*max_use);
            }
        }
        let mut folded_ids = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ((_, origin), (state, fold_use)) in states {
            let uses = folded_ids.entry(origin.source_id).or_default();
            for (hash, revision) in &state.folded {
                let max_use =
                    uses.entry(derive_contribution_id(hash, *revision)).or_insert(fold_use);
                *max_use = fold_use.max(*max_use);
            }
        }
        folded_ids
    }

    /// Lists the retracted contributions in the pool's base, through any number of folds.
    pub fn list_base_retractions(&self, pool_id: &Hash) -> BTreeSet<BaseRetraction> {
        let origins = self.ancestries.list_base_origins(pool_id).into_iter();
        origins.flat_map(|(.., state)| &state.retracted).copied().collect()
    }

    /// Returns whether the retraction of `folded` in `source_id` marks the base of `pool_id`.
    pub fn is_folded(&self, pool_id: &Hash, source_id: &Hash, folded: &FoldedContribution) -> bool {
        let mut origins = self.ancestries.list_base_origins(pool_id).into_iter();
        origins.any(|(.., state)| {
            state.get_retractable(source_id).is_some_and(|it| it.contains(folded))
        })
    }

    /// Lists the records that decide [`Self::list_base_retractions`], the pool's own first.
    pub fn list_ancestry_records(&self, pool_id: &Hash) -> Vec<&Record> {
        let mut records = Vec::new();
        for (.., state) in self.ancestries.list_reachable(pool_id, Origin::iter_parent_ids) {
            records.extend(state.records.values());
            records.extend(state.retracted.iter().filter_map(|retraction| {
                let (payload_hash, revision) = &retraction.contribution;
                self.get_pool(&retraction.pool_id)?
                    .contributions
                    .get_retraction(payload_hash, *revision)
            }));
        }
        records
    }

    /// Returns the digest of a version that was folded into the base with `base_hash`.
    pub fn find_folded_digest(&self, base_hash: &Hash) -> Option<Hash> {
        let mut pools = self.iter_existing().filter(|(_, it, _)| it.base.hash == *base_hash);
        pools.find_map(|(pool_id, ..)| Some(self.list_folds(pool_id).first()?.1.set_digest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MAX_RECORD_SIZE, Operation};

    fn create_hash(number: u8) -> Hash {
        Hash([number; 32])
    }

    fn create_fork(pool: u8, source: u8, base_origin: BaseOrigin, payloads: &[u8]) -> Record {
        let (pool_id, source_id) = (create_hash(pool), create_hash(source));
        let folded = payloads.iter().map(|number| (create_hash(*number), u32::MAX)).collect();
        let ancestry = Ancestry { pool_id, source_id, set_digest: pool_id, base_origin, folded };
        Record::new(u64::MAX, &Operation::SetAncestry(ancestry))
    }

    fn create_retraction(pool: u8, payload: u8) -> Record {
        let (pool_id, payload_hash) = (create_hash(pool), create_hash(payload));
        let (revision, team) = (u32::MAX, "team".to_owned());
        Record::new(1, &Operation::Retract { pool_id, payload_hash, revision, team })
    }

    fn apply_permutation(records: &[Record], mut number: usize) -> Pools {
        let (mut remaining, mut pools) = (records.to_vec(), Pools::default());
        for count in (1..=records.len()).rev() {
            pools.apply(&remaining.remove(number % count));
            number /= count;
        }
        pools
    }

    #[test]
    fn base_retractions_are_the_same_in_every_order_of_records() {
        let records = [
            create_fork(2, 1, BaseOrigin::Fold, &[10, 11]),
            create_fork(3, 2, BaseOrigin::Fold, &[12]),
            create_fork(4, 3, BaseOrigin::Pool(create_hash(3)), &[]),
            create_fork(5, 3, BaseOrigin::Upload, &[]),
            create_retraction(1, 10),
            // Payload 11 was folded from pool 1, and not from this one.
            create_retraction(2, 11),
        ];
        let pools = apply_permutation(&records, 0);
        let counts = [1, 2, 3, 4, 5].map(|it| pools.list_base_retractions(&create_hash(it)).len());
        assert_eq!(counts, [0, 1, 1, 1, 0]);
        (1..720).for_each(|number| assert_eq!(apply_permutation(&records, number), pools));
    }

    #[test]
    fn a_retraction_reaches_the_folds_of_forks_in_every_order_of_records() {
        let records = [
            create_fork(2, 1, BaseOrigin::Upload, &[]),
            create_fork(3, 2, BaseOrigin::Pool(create_hash(9)), &[]),
            create_fork(4, 3, BaseOrigin::Fold, &[10, 11]),
            create_retraction(1, 10),
            // This pool has given only its base.
            create_retraction(9, 11),
        ];
        let expected =
            BaseRetraction { pool_id: create_hash(1), contribution: (create_hash(10), u32::MAX) };
        for number in 0..120 {
            let pools = apply_permutation(&records, number);
            assert_eq!(pools.list_base_retractions(&create_hash(4)), [expected].into());
            assert_eq!(pools.list_base_retractions(&create_hash(3)), [].into());
        }
    }

    #[test]
    fn a_transitive_fold_has_the_retractions_of_every_ancestor_in_every_order_of_records() {
        let fold = create_fork(4, 3, BaseOrigin::Fold, &[10, 12]).decode_operation().unwrap();
        let fold = Operation::SetTransitiveAncestry(fold.get_ancestry().unwrap().clone());
        let records = [
            create_fork(2, 1, BaseOrigin::Fold, &[]),
            create_fork(3, 2, BaseOrigin::Upload, &[]),
            Record::new(1, &fold),
            create_fork(4, 3, BaseOrigin::Fold, &[11]),
            create_retraction(1, 10),
            create_retraction(1, 11),
        ];
        let expected =
            BaseRetraction { pool_id: create_hash(1), contribution: (create_hash(10), u32::MAX) };
        for number in 0..720 {
            let mut pools = apply_permutation(&records, number);
            // Pool 9 is no ancestor.
            pools.apply(&create_retraction(9, 12));
            assert_eq!(pools.list_base_retractions(&create_hash(4)), [expected].into());
        }
    }

    #[test]
    fn a_cycle_of_ancestors_ends() {
        let mut pools = Pools::default();
        pools.apply(&create_fork(1, 2, BaseOrigin::Fold, &[]));
        pools.apply(&create_fork(2, 1, BaseOrigin::Fold, &[]));
        assert_eq!(pools.list_ancestors(&create_hash(1)).len(), 2);
    }

    #[test]
    fn the_largest_ancestry_fits_in_a_record() {
        let record = create_fork(2, 1, BaseOrigin::Fold, &[1; Ancestry::MAX_FOLDED_COUNT]);
        assert!(record.as_bytes().len() <= MAX_RECORD_SIZE);
    }
}
