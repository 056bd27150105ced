//! Summaries of the contributions, so that no request visits those that were replaced or retracted.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::rollback_prerequisites::MAX_NAMED_WRITE_COUNT;
use crate::{
    Add, Record, SlotKey, Status,
    sorted_set::{ShortId, SortedSet, get_short_id},
};

/// The count of the latest adds that a pool remembers.
const RECENT_ADD_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContributionCounts {
    pub live: usize,
    pub inactive: usize,
    pub replaced: usize,
    pub retracted: usize,
}

/// The contributions that one team has pushed first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TeamSummary {
    pub counts: ContributionCounts,
    /// The sum of the live payloads' sizes.
    pub live_size: u128,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Index {
    pub counts: ContributionCounts,
    pub live_ids: BTreeSet<Hash>,
    /// The ids of the live and the inactive contributions.
    pub required_ids: BTreeSet<Hash>,
    pub teams: BTreeMap<String, TeamSummary>,
    /// By team. A team without a live slot has no entry.
    pub live_slot_counts: BTreeMap<String, usize>,
    /// The contributions that those slots select.
    pub team_live_ids: BTreeMap<String, BTreeSet<Hash>>,
    /// The contribution ids of the latest adds, by the sort keys of their records.
    pub recent_adds: BTreeMap<(u64, Hash), Hash>,
    pub retracted_ids: SortedSet<ShortId>,
    /// The contributions that each team has pushed.
    pub team_ids: BTreeMap<String, SortedSet<ShortId>>,
    /// The timestamps and the contribution ids of the latest retractions, which a rollback names.
    pub recent_retractions: BTreeSet<(u64, Hash)>,
}

/// What the index knows of one contribution.
pub(super) struct IndexEntry {
    pub id: Hash,
    pub status: Status,
    /// The prevailing add. `None` while only the retraction has arrived.
    pub add: Option<Add>,
    pub live_slots: Vec<SlotKey>,
}

impl ContributionCounts {
    fn get_count_mut(&mut self, status: Status) -> &mut usize {
        match status {
            Status::Live => &mut self.live,
            Status::Inactive { .. } => &mut self.inactive,
            Status::Replaced { .. } => &mut self.replaced,
            Status::Retracted => &mut self.retracted,
        }
    }
}

impl Index {
    pub fn insert_entry(&mut self, IndexEntry { id, status, add, live_slots }: IndexEntry) {
        *self.counts.get_count_mut(status) += 1;
        for slot in live_slots {
            self.team_live_ids.entry(slot.team.clone()).or_default().insert(id);
            *self.live_slot_counts.entry(slot.team).or_default() += 1;
        }
        self.live_ids.extend((status == Status::Live).then_some(id));
        self.required_ids.extend(status.is_required().then_some(id));
        if let Some(add) = add {
            let team = self.teams.entry(add.team).or_default();
            *team.counts.get_count_mut(status) += 1;
            team.live_size += u128::from(status == Status::Live) * u128::from(add.payload.size);
        }
    }

    /// `entry` must be one that was inserted.
    pub fn remove_entry(&mut self, IndexEntry { id, status, add, live_slots }: IndexEntry) {
        *self.counts.get_count_mut(status) -= 1;
        for slot in live_slots {
            self.team_live_ids.get_mut(&slot.team).into_iter().for_each(|ids| _ = ids.remove(&id));
            if let Some(count @ 2..) = self.live_slot_counts.get_mut(&slot.team) {
                *count -= 1;
            } else {
                self.live_slot_counts.remove(&slot.team);
                self.team_live_ids.remove(&slot.team);
            }
        }
        self.live_ids.remove(&id);
        self.required_ids.remove(&id);
        let Some(add) = add else { return };
        let team = self.teams.get_mut(&add.team).expect("the entry was inserted");
        *team.counts.get_count_mut(status) -= 1;
        team.live_size -= u128::from(status == Status::Live) * u128::from(add.payload.size);
        if *team == TeamSummary::default() {
            self.teams.remove(&add.team);
        }
    }

    pub fn insert_retraction(&mut self, record: &Record, contribution_id: Hash) {
        self.recent_retractions.insert((record.get_timestamp_ms(), contribution_id));
        if self.recent_retractions.len() > MAX_NAMED_WRITE_COUNT {
            self.recent_retractions.pop_first();
        }
    }

    pub fn insert_add(&mut self, record: &Record, team: &str, contribution_id: Hash) {
        self.team_ids.entry(team.to_owned()).or_default().insert(get_short_id(&contribution_id));
        self.recent_adds.insert(record.get_sort_key(), contribution_id);
        if self.recent_adds.len() > RECENT_ADD_COUNT {
            self.recent_adds.pop_first();
        }
    }
}
