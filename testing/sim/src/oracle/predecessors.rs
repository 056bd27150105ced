//! The set that every node must reach, given the payloads that the fleet has lost.

use std::collections::BTreeMap;

use mergemesh_types::{Contribution, Hash};

use super::{Ledger, ledger::Order};
use crate::world::World;

impl World {
    /// Returns the pool's live contributions that satisfy `is_available`, in id order. A slot whose
    /// winner does not has its latest predecessor that does.
    pub(super) fn compute_final_set(
        &self,
        ledger: &Ledger,
        pool_id: Hash,
        mut is_available: impl FnMut(Hash) -> bool,
    ) -> Vec<Contribution> {
        let Some(slots) = ledger.get_slots(&pool_id) else { return Vec::new() };
        let mut entries = BTreeMap::<Hash, (Order, Contribution)>::new();
        for (_, entry) in ledger.iter_live(pool_id).filter(|(_, it)| is_available(it.payload_hash))
        {
            let heads = slots.iter_selecting_heads(entry.contribution_id);
            let order = heads.map(|head| head.get_order()).max().unwrap_or_default();
            entries.insert(entry.contribution_id, (order, entry));
        }
        let get_tag = |id| self.oracle.get_tag(pool_id, &id);
        let is_lost = |id| {
            !entries.contains_key(&id) && !get_tag(id).is_some_and(|tag| ledger.is_removed(&tag))
        };
        let heads =
            slots.iter_heads().filter(|head| slots.get_winner_id(head).is_some_and(is_lost));
        for head in heads.collect::<Vec<_>>() {
            let mut predecessors = slots.list_predecessors(&head.content.slot).into_iter();
            let predecessor = predecessors.find_map(|(order, contribution_id, weight)| {
                let tag = get_tag(contribution_id).filter(|tag| ledger.is_saved(tag))?;
                let entry =
                    Contribution { contribution_id, payload_hash: tag.payload_hash, weight };
                is_available(tag.payload_hash).then_some((order, entry))
            });
            // The highest-ordered selection of a contribution decides its weight.
            if let Some((order, entry)) = predecessor
                && entries.get(&entry.contribution_id).is_none_or(|(other, _)| *other < order)
            {
                entries.insert(entry.contribution_id, (order, entry));
            }
        }
        entries.into_values().map(|(_, entry)| entry).collect()
    }
}
