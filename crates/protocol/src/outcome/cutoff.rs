//! The part of a wait that covers every write of a pool up to a timestamp.
//!
//! The timestamp is at least that of each record which the request has observed. So a wrong clock
//! can add later writes to a wait, and never removes one.

use mergemesh_crdt::{AppliedWrite, OrSet, Record, RecordSet, SlotKey};
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::ServedPool;
use crate::compute_team_id;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cutoff {
    pub time_ms: u64,
    /// Restricts the check of the served set to the removals of this team's contributions.
    pub team_id: Option<u64>,
}

impl Cutoff {
    /// Covers the pool's stored records, and those up to `unix_ms`. Another node's clock may be ahead,
    /// and this node may not have stored its own write yet.
    pub fn new(records: &RecordSet, pool_id: &Hash, unix_ms: u64, team_id: Option<u64>) -> Self {
        let latest_ms = records.get_max_pool_sort_key(pool_id).map_or(0, |(time_ms, _)| time_ms);
        Self { time_ms: latest_ms.max(unix_ms), team_id }
    }

    /// Returns a value that is equal on two nodes if they have the same records up to the cutoff.
    pub fn compute_record_root(&self, records: &RecordSet, pool_id: &Hash) -> Hash {
        records.compute_pool_root_before(pool_id, self.time_ms.saturating_add(1))
    }

    pub fn is_team_contribution(&self, set: &OrSet, id: &Hash) -> bool {
        let mut adds = set.get_tag(id).into_iter().flat_map(|tag| tag.decode_adds());
        adds.any(|(_, add)| Some(compute_team_id(&add.team)) == self.team_id)
    }

    /// Iterates over the contributions that only the team had pushed by the cutoff, and that another
    /// request than their first push keeps live. The records of one request have the same timestamp.
    pub fn iter_activated_ids(self, set: &OrSet) -> impl Iterator<Item = Hash> {
        let is_activated = move |id: &Hash| {
            let first_add = set.get_tag(id).and_then(|tag| tag.decode_adds().next());
            first_add.filter(|(add, _)| self.covers_record(add)).is_some_and(|(add, _)| {
                let live = set.list_memberships(id).into_iter().filter(|own| own.is_live());
                live.filter_map(|own| set.get_head_write(&own.slot)).any(|head| {
                    (set.iter_batch_records(head.batch))
                        .all(|record| record.get_timestamp_ms() != add.get_timestamp_ms())
                })
            })
        };
        let teams = set.iter_teams().map(|(team, _)| team);
        teams.filter(move |team| Some(compute_team_id(team)) == self.team_id).flat_map(
            move |team| {
                let ids = set.iter_team_live_ids(team).copied();
                ids.filter(move |id| is_activated(id) && set.is_sole_owner(id, team))
            },
        )
    }

    fn covers_record(&self, record: &Record) -> bool {
        record.get_timestamp_ms() <= self.time_ms
    }

    fn covers_add(&self, set: &OrSet, id: &Hash) -> bool {
        let mut adds = set.get_tag(id).into_iter().flat_map(|tag| tag.decode_adds());
        adds.any(|(record, _)| self.covers_record(record))
    }

    fn covers_write(&self, pool: &ServedPool, applied: &AppliedWrite) -> bool {
        pool.set.iter_batch_records(applied.batch).any(|record| self.covers_record(record))
    }

    /// Returns whether the version has the slot's value at the cutoff, or a later one.
    fn is_slot_served(&self, pool: &ServedPool, slot: &SlotKey) -> bool {
        let writes = pool.set.list_recent_writes(slot);
        if let Some(last) = writes.iter().find(|applied| self.covers_write(pool, applied)) {
            return pool.node.is_write_published(last);
        }
        let initial = pool.set.get_initial_selection(slot);
        initial.is_none_or(|selection| pool.served.contains_id(&selection.contribution_id))
            || writes.last().is_some_and(|first| pool.node.is_write_published(first))
    }

    /// Returns whether only a write after the cutoff makes the contribution differ from the live set.
    fn is_difference_later(&self, pool: &ServedPool, id: &Hash) -> bool {
        let set = pool.set;
        let is_new = !pool.served.contains_id(id) && !self.covers_add(set, id);
        let slots = set.list_slots(id);
        let heads = || slots.iter().filter_map(|slot| set.get_head_write(slot));
        !set.is_retracted(id)
            && (is_new || heads().any(|head| !self.covers_write(pool, head)))
            && heads().all(|head| self.is_slot_served(pool, &head.write.slot))
    }

    /// Returns a contribution whose state at the cutoff the served version does not reflect. With
    /// `is_absence`, a later write excuses none that was pushed by then: the version may have a concurrent activation.
    pub fn find_unserved_id(&self, pool: &ServedPool, is_absence: bool) -> Option<Hash> {
        let set = pool.set;
        set.list_differing_ids(pool.served).into_iter().find(|id| {
            (self.team_id.is_none()
                || set.get_live_weight(id).is_none() && self.is_team_contribution(set, id))
                && (is_absence && self.covers_add(set, id) || !self.is_difference_later(pool, id))
        })
    }
}
