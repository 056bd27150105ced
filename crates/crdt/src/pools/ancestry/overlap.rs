//! Finds the folded contribution whose training another contribution would repeat.
//!
//! A **run** is a slot and the model from which its deltas were trained. Each checkpoint of a run
//! contains the earlier ones, so a model may have only one. In a pool the slot ensures that.

use mergemesh_types::{Hash, derive_contribution_id};

use crate::{BaseOrigin, PoolDefinition, Pools, SlotKey};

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
        let Some(parent) = parent else { return self.get_base_hash(pool_id) };
        let mut bases = self.iter_created().filter(|(id, definition, _)| {
            definition.compute_base_digest() == parent
                || (self.iter_origins(id))
                    .any(|it| it.base_origin == BaseOrigin::Fold && it.set_digest == parent)
        });
        Some(bases.next().map_or(parent, |(_, definition, _)| definition.base.hash))
    }

    /// Finds the contribution with this payload in the base of `pool_id`.
    pub fn find_folded_payload(&self, pool_id: &Hash, payload_hash: Hash) -> Option<Overlap> {
        let revisions = (payload_hash, 0)..=(payload_hash, u32::MAX);
        self.ancestries.list_base_origins(pool_id).into_iter().find_map(|(_, origin, state)| {
            let (_, revision) = state.folded.range(revisions.clone()).next()?;
            let contribution_id = derive_contribution_id(&payload_hash, *revision);
            Some(Overlap { contribution_id, source_id: origin.source_id })
        })
    }

    /// Finds a contribution in the base of `pool_id` that had `slot`, and may have been trained from
    /// `parent`. The base of an earlier round also stands for that round's other versions, since
    /// LoRA factors are the same for each of them.
    pub fn find_folded_run(
        &self,
        pool_id: &Hash,
        slot: &SlotKey,
        parent: Hash,
    ) -> Result<Option<Overlap>, UnknownRun> {
        let folds = self.list_folds(pool_id);
        if folds.is_empty() {
            return Ok(None);
        }
        let start = self.find_start(pool_id, Some(parent));
        let is_earlier_round =
            folds.iter().any(|(_, it)| self.get_base_hash(&it.source_id) == start);
        let is_base = |hash| self.iter_created().any(|(_, it, _)| Some(it.base.hash) == hash);
        self.find_folded_start(pool_id, slot, start, |folded_start| {
            folded_start == start || (is_earlier_round && !is_base(folded_start))
        })
    }

    /// Finds a contribution in the base of `pool_id` that had `slot`, whatever its start.
    pub fn find_folded_slot(
        &self,
        pool_id: &Hash,
        slot: &SlotKey,
    ) -> Result<Option<Overlap>, UnknownRun> {
        self.find_folded_start(pool_id, slot, None, |_| true)
    }

    /// Searches the folds after `first_base_hash` for a contribution of `slot` with a matching start.
    fn find_folded_start(
        &self,
        pool_id: &Hash,
        slot: &SlotKey,
        first_base_hash: Option<Hash>,
        is_match: impl Fn(Option<Hash>) -> bool,
    ) -> Result<Option<Overlap>, UnknownRun> {
        // The folds that have led to a base have nothing that was trained from it.
        let is_later = |id| first_base_hash.is_none_or(|it| self.get_base_hash(id) != Some(it));
        let origins = self.ancestries.list_base_origins(pool_id).into_iter();
        for (_, origin, state) in origins.take_while(|(id, ..)| is_later(id)) {
            let source_id = origin.source_id;
            let set = self.get_pool(&source_id).map(|pool| &pool.contributions);
            for (payload_hash, revision) in &state.folded {
                let contribution_id = derive_contribution_id(payload_hash, *revision);
                let tag = set.and_then(|it| it.get_tag(&contribution_id)).filter(|it| it.has_add());
                let (set, tag) = set.zip(tag).ok_or(UnknownRun(contribution_id))?;
                if set.list_slots(&contribution_id).contains(slot)
                    && is_match(self.find_start(&source_id, tag.decode_details().parent))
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
