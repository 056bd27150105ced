//! What a repeated command confirms. It finds nothing left to change if its node has the records of
//! an earlier command, but that one's outcome may be unknown, so they may have fewer than 3 copies.

use std::{cmp::Reverse, collections::HashSet};

use mergemesh_crdt::{AppliedWrite, Record};

use super::SlotPlanner;
use crate::write::plan::pools::limit_record_size;

impl SlotPlanner<'_> {
    /// Adds as many of `groups` as fit beside the plan's records, the newest first.
    fn add_confirmed_records(&mut self, mut groups: Vec<Vec<&Record>>) {
        groups.sort_by_cached_key(|group| Reverse(group.last().map(|it| it.get_sort_key())));
        let planned = self.plan.records.clone();
        let mut ids: HashSet<_> = planned.iter().map(|record| *record.get_id()).collect();
        let confirmed = groups.into_iter().flatten().filter(|record| ids.insert(*record.get_id()));
        let planned_count = planned.len();
        let records = limit_record_size(planned.into_iter().chain(confirmed.cloned()));
        self.plan.records.extend(records.skip(planned_count));
    }

    /// Confirms the retractions of the contributions that `team` has pushed.
    pub(super) fn confirm_team_retractions(&mut self, team: &str) {
        let set = self.set;
        let groups = set.iter_retracted_team_tags(team).map(|tag| {
            let restriction = set.get_restriction(&tag.payload_hash, tag.revision);
            restriction.into_iter().chain(set.list_retractions(tag)).collect()
        });
        self.add_confirmed_records(groups.collect());
    }

    /// Confirms the batches of the slots' heads that are `is_selected`.
    pub(super) fn confirm_heads(&mut self, is_selected: impl Fn(&AppliedWrite) -> bool) {
        let set = self.set;
        let mut batches = set.list_head_batches();
        batches.retain(|batch| {
            (set.iter_batch_writes(*batch))
                .any(|it| is_selected(&it) && set.get_slot_head(&it.write.slot) == it.order.id)
        });
        let groups = batches.into_iter().map(|batch| set.iter_batch_records(batch).collect());
        self.add_confirmed_records(groups.collect());
    }
}
