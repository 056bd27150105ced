//! The slots that the activation of a staged contribution takes.

use std::collections::{BTreeSet, HashMap};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::OrSet;
use crate::{AddDetails, Membership, Operation, Record, SlotKey, Status};

/// Follows the [`AddDetails`] of a `Stage` record whose push named a slot or a predecessor.
#[derive(Serialize, Deserialize)]
struct StagingDetails {
    replaced_id: Option<Hash>,
    /// The result of [`OrSet::hash_last_writes`]. It changes once the contribution takes a slot.
    write_hash: u64,
}

/// The target that a staged push has named.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Staging {
    pub slot: SlotKey,
    /// The contribution of `--replaces`, which may have other slots than `slot`.
    pub replaced_id: Option<Hash>,
}

/// Returns the team, the target and the write hash of a `Stage` record that has a target.
fn decode_staging(record: &Record) -> Option<(String, (Staging, u64))> {
    let decoded = postcard::from_bytes(record.get_operation_bytes()).ok()?;
    let (operation, _, details): (_, AddDetails, StagingDetails) = decoded;
    let Operation::Stage(stage) = operation else { return None };
    let slot = SlotKey { team: stage.add.team.clone(), name: stage.slot };
    let staging = Staging { slot, replaced_id: details.replaced_id };
    Some((stage.add.team, (staging, details.write_hash)))
}

impl OrSet {
    /// Lists every slot that a staged replacement could have taken from its predecessors. A variant
    /// may have the contribution in one of them, although no record of the contribution names it.
    pub(super) fn list_predecessor_slots(&self, contribution_id: &Hash) -> BTreeSet<SlotKey> {
        let records = self.get_tag(contribution_id).into_iter().flat_map(|tag| &tag.add_records);
        let mut slots = BTreeSet::new();
        for (team, (Staging { replaced_id, .. }, _)) in records.filter_map(decode_staging) {
            let replaced_slots = replaced_id.into_iter().flat_map(|id| self.list_slots(&id));
            slots.extend(replaced_slots.filter(|slot| slot.team == team));
        }
        slots
    }

    /// Hashes the ids of the contribution's last writes in the slots that `staging` may take.
    fn hash_last_writes(&self, contribution_id: &Hash, staging: &Staging) -> u64 {
        let mut slots = staging.replaced_id.map(|id| self.list_slots(&id)).unwrap_or_default();
        slots.retain(|slot| slot.team == staging.slot.team);
        slots.insert(staging.slot.clone());
        let history = self.slots.get_history(contribution_id);
        let writes = slots.iter().filter_map(|slot| history?.get_last_write(slot));
        Hash::hash_parts(&Vec::from_iter(writes.map(|write| &write.order.id.0[..]))).get_prefix()
    }

    /// Returns what follows the [`AddDetails`] in the `Stage` record of `staging`.
    pub fn create_staging_details(&self, id: &Hash, staging: &Staging) -> impl Serialize + use<> {
        let write_hash = self.hash_last_writes(id, staging);
        StagingDetails { replaced_id: staging.replaced_id, write_hash }
    }

    /// Returns each team's last staging with a target, or `None` if that has been activated.
    pub(super) fn list_last_stagings(&self, id: &Hash) -> HashMap<String, Option<Staging>> {
        let records = self.get_tag(id).into_iter().flat_map(|tag| &tag.add_records);
        let stagings: HashMap<_, _> = records.filter_map(decode_staging).collect();
        let keep_pending = |(team, (staging, write_hash)): (String, (Staging, u64))| {
            (team, Some(staging).filter(|staging| self.hash_last_writes(id, staging) == write_hash))
        };
        stagings.into_iter().map(keep_pending).collect()
    }

    pub fn find_pending_staging(&self, contribution_id: &Hash, team: &str) -> Option<Staging> {
        self.list_last_stagings(contribution_id).remove(team)?
    }

    /// Lists the stagings of all teams that have not been activated.
    pub fn list_pending_stagings(&self, contribution_id: &Hash) -> Vec<Staging> {
        self.list_last_stagings(contribution_id).into_values().flatten().collect()
    }

    /// Lists the team's slots in which a replacement may follow the contribution. Those in which it
    /// is inactive count only if it has no others, since it has moved on from them.
    pub fn list_replaceable_slots(&self, contribution_id: &Hash, team: &str) -> Vec<SlotKey> {
        let (inactive, selected): (Vec<_>, Vec<_>) = (self.list_memberships(contribution_id))
            .into_iter()
            .filter(|membership| membership.slot.team == team)
            .partition(|membership| matches!(membership.status, Status::Inactive { .. }));
        let memberships = if selected.is_empty() { inactive } else { selected };
        memberships.into_iter().map(|membership| membership.slot).collect()
    }

    /// Lists the team's slots that have the predecessor now, or else the one that had it last.
    pub(super) fn list_staged_slots(&self, Staging { slot, replaced_id }: Staging) -> Vec<SlotKey> {
        let Some(replaced_id) = replaced_id else { return vec![slot] };
        let mut current_slots = self.list_replaceable_slots(&replaced_id, &slot.team);
        current_slots.retain(|slot| {
            self.get_head_contribution(slot).is_some_and(|(id, _)| id == replaced_id)
        });
        if !current_slots.is_empty() {
            return current_slots;
        }
        let mut memberships = self.list_memberships(&replaced_id);
        memberships.retain(|membership| membership.slot.team == slot.team);
        if memberships.iter().any(|membership| membership.slot == slot) {
            return vec![slot];
        }
        vec![self.select_membership(&replaced_id, memberships).map_or(slot, |last| last.slot)]
    }

    /// Lists the slots that an activation takes, given the result of [`Self::select_membership`].
    pub fn list_activated_slots(&self, id: &Hash, membership: &Membership) -> Vec<SlotKey> {
        match self.find_pending_staging(id, &membership.slot.team) {
            Some(staging) if !membership.is_live() => self.list_staged_slots(staging),
            _ => vec![membership.slot.clone()],
        }
    }
}
