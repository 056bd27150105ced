//! Finds the folded contribution whose training another contribution would repeat.
//!
//! A **run** is a slot and the model from which its deltas were trained. Each checkpoint of a run
//! contains the earlier ones, so a model may have only one. In a pool the slot ensures that.

use std::{borrow::Cow, collections::BTreeSet};

use mergemesh_types::{Hash, derive_contribution_id};

use crate::{Ancestry, BaseOrigin, FoldedContribution, PoolDefinition, Pools, SlotKey};

/// A contribution that a base contains.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overlap {
    pub contribution_id: Hash,
    /// The pool from which it was folded.
    pub source_id: Hash,
}

/// The id of a folded contribution whose push has not arrived, so that its run is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnknownRun(pub Hash);

struct Fold<'a> {
    /// The hash of the base that the version became.
    base_hash: Option<Hash>,
    source_id: Hash,
    contributions: Cow<'a, BTreeSet<FoldedContribution>>,
}

/// The contributions in a base, by the folds that have led to it, the latest first.
pub struct BaseContents<'a> {
    pools: &'a Pools,
    folds: Vec<Fold<'a>>,
}

impl PoolDefinition {
    /// Returns the set digest of the version without contributions.
    pub fn compute_base_digest(&self) -> Hash {
        Hash::hash_parts(&[b"mergemesh set v1\0", &self.compute_recipe_hash().0])
    }
}

impl Pools {
    fn get_base_hash(&self, pool_id: &Hash) -> Option<Hash> {
        Some(self.get_pool(pool_id)?.get_any_creation()?.1.base.hash)
    }

    /// Identifies the model from which a contribution of `pool_id` with `parent` was trained. All
    /// versions that equal a base give that base's hash, and any other gives its digest.
    pub fn find_start(&self, pool_id: &Hash, parent: Option<Hash>) -> Option<Hash> {
        parent.map(|it| self.find_parent_start(it)).or_else(|| self.get_base_hash(pool_id))
    }

    fn find_parent_start(&self, parent: Hash) -> Hash {
        let mut bases = self.iter_created().filter(|(id, definition, _)| {
            definition.compute_base_digest() == parent
                || (self.iter_origins(id))
                    .any(|it| it.base_origin == BaseOrigin::Fold && it.set_digest == parent)
        });
        bases.next().map_or(parent, |(_, definition, _)| definition.base.hash)
    }

    fn iter_folds(&self, pool_id: &Hash) -> impl Iterator<Item = Fold<'_>> + use<'_> {
        let origins = self.ancestries.list_base_origins(pool_id).into_iter();
        let folds = origins.filter(|(_, origin, _)| origin.base_origin == BaseOrigin::Fold);
        folds.map(|(id, origin, state)| Fold {
            base_hash: self.get_base_hash(id),
            source_id: origin.source_id,
            contributions: Cow::Borrowed(&state.folded),
        })
    }

    pub fn get_base_contents(&self, pool_id: &Hash) -> BaseContents<'_> {
        BaseContents { pools: self, folds: self.iter_folds(pool_id).collect() }
    }

    /// Returns what the base of a new pool contains, once the records of `ancestries` are applied.
    pub fn derive_base_contents(
        &self,
        base_hash: Hash,
        ancestries: &[Ancestry],
    ) -> BaseContents<'_> {
        let own =
            ancestries.iter().filter(|it| it.base_origin == BaseOrigin::Fold).map(|it| Fold {
                base_hash: Some(base_hash),
                source_id: it.source_id,
                contributions: Cow::Owned(it.folded.iter().copied().collect()),
            });
        let source_ids = ancestries.iter().filter_map(|it| it.get_origin().get_base_source_id());
        let earlier =
            BTreeSet::from_iter(source_ids).into_iter().flat_map(|id| self.iter_folds(&id));
        BaseContents { pools: self, folds: own.chain(earlier).collect() }
    }
}

impl BaseContents<'_> {
    pub fn is_empty(&self) -> bool {
        self.folds.iter().all(|fold| fold.contributions.is_empty())
    }

    pub fn iter_payloads(&self) -> impl Iterator<Item = Hash> {
        self.folds.iter().flat_map(|fold| fold.contributions.iter().map(|(hash, _)| *hash))
    }

    /// Finds the contribution with this payload.
    pub fn find_payload(&self, payload_hash: Hash) -> Option<Overlap> {
        let revisions = (payload_hash, 0)..=(payload_hash, u32::MAX);
        self.folds.iter().find_map(|fold| {
            let (_, revision) = fold.contributions.range(revisions.clone()).next()?;
            let contribution_id = derive_contribution_id(&payload_hash, *revision);
            Some(Overlap { contribution_id, source_id: fold.source_id })
        })
    }

    /// Finds a contribution that had `slot`, and may have been trained from `parent`. The base of an
    /// earlier round also stands for that round's other versions, since LoRA factors are the same
    /// for each of them.
    pub fn find_run(&self, slot: &SlotKey, parent: Hash) -> Result<Option<Overlap>, UnknownRun> {
        if self.folds.is_empty() {
            return Ok(None);
        }
        let (pools, start) = (self.pools, Some(self.pools.find_parent_start(parent)));
        let is_earlier_round =
            self.folds.iter().any(|it| pools.get_base_hash(&it.source_id) == start);
        let is_base = |hash| pools.iter_created().any(|(_, it, _)| Some(it.base.hash) == hash);
        self.find_start(slot, start, |folded_start| {
            folded_start == start || (is_earlier_round && !is_base(folded_start))
        })
    }

    /// Finds a contribution that had `slot`, whatever its start.
    pub fn find_slot(&self, slot: &SlotKey) -> Result<Option<Overlap>, UnknownRun> {
        self.find_start(slot, None, |_| true)
    }

    /// Yields the payload hash and the slots of each contribution of `team`, the latest fold first.
    pub fn iter_team_payloads(
        &self,
        team: &str,
    ) -> impl Iterator<Item = (Hash, BTreeSet<SlotKey>)> {
        self.folds.iter().flat_map(move |fold| {
            let set = self.pools.get_pool(&fold.source_id).map(|pool| &pool.contributions);
            fold.contributions.iter().filter_map(move |(payload_hash, revision)| {
                let slots = set?.list_slots(&derive_contribution_id(payload_hash, *revision));
                slots.iter().any(|it| it.team == team).then_some((*payload_hash, slots))
            })
        })
    }

    /// Searches the folds after `first_base_hash` for a contribution of `slot` with a matching start.
    fn find_start(
        &self,
        slot: &SlotKey,
        first_base_hash: Option<Hash>,
        is_match: impl Fn(Option<Hash>) -> bool,
    ) -> Result<Option<Overlap>, UnknownRun> {
        // The folds that have led to a base have nothing that was trained from it.
        let is_later = |fold: &&Fold| first_base_hash.is_none_or(|it| fold.base_hash != Some(it));
        for fold in self.folds.iter().take_while(is_later) {
            let (pools, source_id) = (self.pools, fold.source_id);
            let set = pools.get_pool(&source_id).map(|pool| &pool.contributions);
            for (payload_hash, revision) in fold.contributions.iter() {
                let contribution_id = derive_contribution_id(payload_hash, *revision);
                let tag = set.and_then(|it| it.get_tag(&contribution_id)).filter(|it| it.has_add());
                let (set, tag) = set.zip(tag).ok_or(UnknownRun(contribution_id))?;
                if set.list_slots(&contribution_id).contains(slot)
                    && is_match(pools.find_start(&source_id, tag.decode_details().parent))
                {
                    return Ok(Some(Overlap { contribution_id, source_id }));
                }
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_types::BlobRef;

    use super::*;

    #[test]
    fn the_base_digest_is_that_of_the_merge_spec() {
        let base = BlobRef { hash: Hash::default(), size: 8 };
        let definition = PoolDefinition { name: "p".into(), recipe: vec![1], base, generation: 0 };
        let expected = mergemesh_merge::compute_set_digest(&definition.compute_recipe_hash(), &[]);
        assert_eq!(definition.compute_base_digest(), expected);
    }
}
