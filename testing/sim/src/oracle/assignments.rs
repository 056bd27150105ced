//! The slots that a version records, which rollbacks and forks reproduce.

use std::collections::BTreeSet;

use mergemesh_crdt::SlotKey;
use mergemesh_protocol::MergeJob;

use crate::{Check, world::World};

impl World {
    /// Each contribution of the job has slots of its own, and the records have put it in each.
    pub fn check_version_slots(&mut self, node: usize, job: &MergeJob) {
        let Some(process) = &self.hosts[node].process else { return };
        let Some(slots) = process.observation.ledger.get_slots(&job.pool_id) else { return };
        let mut taken_prefixes = BTreeSet::new();
        let wrong_id = job.contributions.iter().map(|entry| entry.contribution_id).find(|&id| {
            let prefixes = job.slots.list_slots(&id);
            let is_recorded = |prefix| {
                let has_prefix = |slot: &SlotKey| slot.compute_prefix() == prefix;
                slots.list_selecting_slots(id).into_iter().any(has_prefix)
                    || slots.iter_own_heads(id).any(|head| has_prefix(&head.content.slot))
                    || (slots.list_teams(id).into_iter())
                        .any(|team| has_prefix(&SlotKey::for_implicit(team.to_owned(), id)))
            };
            prefixes.is_empty()
                || !prefixes.into_iter().all(|it| taken_prefixes.insert(it) && is_recorded(it))
        });
        if let Some(id) = wrong_id {
            let prefixes = job.slots.list_slots(&id);
            let message = format!("node{node} records the slots {prefixes:?} for {id:?}");
            self.report_violation(Check::OnePerSlot, message);
        }
    }
}
