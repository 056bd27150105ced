//! The writes that a client requires a node's version to reflect.

use std::{collections::BTreeMap, sync::Arc};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_crdt::{AppliedWrite, OrSet, RecordSet, SlotAction, Status};
use mergemesh_types::{ContributionSet, Hash, PayloadId, Weight};
use serde::{Deserialize, Serialize};

use super::{WaitTarget, encode_value, wait_target::compute_slot_prefix};
use crate::service::{contributions::slots::convert_status, unserved_writes::get_served_weight};

/// The fields are those of [`WaitParameters`](mergemesh_api::WaitParameters).
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Condition {
    pub includes: Option<Hash>,
    pub weight: Option<Weight>,
    pub excludes: Option<Hash>,
    pub write: WaitTarget,
    pub holds: Option<Hash>,
    /// Whether `includes` must be served with its live weight.
    pub needs_live_weight: bool,
    /// Wire 5 lacks this field, so `Question::ServesWithChannels` stands for it.
    #[serde(skip)]
    pub channels: bool,
}

/// What a node has stored and serves of one pool.
pub(super) struct ServedPool<'a> {
    pub set: &'a OrSet,
    pub served: &'a ContributionSet,
    /// Returns whether the version has the write, or a higher-ordered one of its slot.
    pub is_write_published: &'a dyn Fn(&AppliedWrite) -> bool,
    pub is_held: &'a dyn Fn(&PayloadId) -> bool,
}

/// What the stored records have made of a slot write.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    /// The live set has its effect.
    Effective,
    /// A write that had observed it has followed.
    Superseded,
    /// A concurrent write prevails, so no version will have its effect.
    Lost,
}

pub(super) fn describe_lag(subject: &str) -> ApiError {
    ApiError::new(ErrorCode::CatchingUp, format!("this node does not serve {subject} yet"))
}

pub(super) fn describe_unknown_write(write_id: Hash) -> ApiError {
    ApiError::new(ErrorCode::NotObserved, format!("this node has not seen write {write_id}"))
}

fn get_status(set: &OrSet, id: Hash) -> Result<Status, ApiError> {
    set.get_status(&id).ok_or_else(|| {
        ApiError::new(ErrorCode::NotObserved, format!("this node has not seen contribution {id}"))
    })
}

fn get_unretracted_status(set: &OrSet, id: Hash) -> Result<Status, ApiError> {
    let status = get_status(set, id)?;
    if status == Status::Retracted {
        let message = format!("contribution {id} was retracted, so no version will include it");
        return Err(ApiError::new(ErrorCode::Retracted, message));
    }
    Ok(status)
}

/// Returns whether another write has observed `applied`, or a concurrent write with the same effect.
fn is_superseded(set: &OrSet, applied: &AppliedWrite) -> bool {
    let (write, writes) = (&applied.write, set.list_recent_writes(&applied.write.slot));
    let (later, earlier) = writes.split_at(writes.partition_point(|it| it.order > applied.order));
    if earlier.len() <= 1 && set.has_older_selections(&write.slot) {
        // Its successor has left the index, so only the contribution's status can show a conflict.
        let status = Status::Inactive { is_conflict: true };
        let memberships = set.list_memberships(&write.contribution_id);
        return !memberships.iter().any(|own| own.slot == write.slot && own.status == status);
    }
    let equal = later.iter().filter(|other| {
        (other.write.action, other.write.contribution_id, other.write.weight)
            == (write.action, write.contribution_id, write.weight)
    });
    let mut heads = equal.map(|other| other.order.id).chain([applied.order.id]);
    heads.any(|head| later.iter().any(|other| other.write.observed_head == head))
}

fn find_outcome(set: &OrSet, applied: &AppliedWrite) -> Outcome {
    let (write, id) = (&applied.write, applied.write.contribution_id);
    let is_head = set.get_slot_head(&write.slot) == applied.order.id;
    if !is_head && is_superseded(set, applied) {
        return Outcome::Superseded;
    }
    let is_selected = set.get_selection(&write.slot).is_some_and(|it| it.contribution_id == id);
    let live_weight = set.get_live_weight(&id);
    let is_lost = match write.action {
        SlotAction::Select => !is_selected || live_weight.is_some_and(|it| it != write.weight),
        SlotAction::Deselect => is_selected && live_weight.is_some(),
        SlotAction::Vacate => false,
    };
    if is_lost { Outcome::Lost } else { Outcome::Effective }
}

/// Returns whether only pushes without a slot select the contribution, and with another weight.
fn has_lost_weight(set: &OrSet, id: &Hash, weight: Weight) -> bool {
    set.get_live_weight(id).is_some_and(|live_weight| live_weight != weight)
        && set.list_memberships(id).iter().all(|own| own.is_plain() || !own.is_live())
}

/// Lists the last write to the contribution in each of its slots. Its retraction may arrive before them.
fn list_last_write_ids(set: &OrSet, id: &Hash) -> Vec<Hash> {
    set.list_memberships(id).iter().filter_map(|own| Some(own.order?.id)).collect()
}

impl ServedPool<'_> {
    fn is_removal_pending(&self, id: &Hash) -> bool {
        self.served.contains_id(id) && self.set.get_live_weight(id).is_none()
    }

    /// Returns whether the version has the removed contribution, or a predecessor of it in a slot that is
    /// empty now. A node that has never published the contribution still serves that predecessor.
    fn precedes_removal(&self, id: &Hash) -> bool {
        let set = self.set;
        let mut emptied_slots = set.list_slots(id);
        emptied_slots.retain(|slot| {
            set.get_selection(slot).is_none_or(|it| set.is_retracted(&it.contribution_id))
                && set.get_head_write(slot).is_some_and(|head| !(self.is_write_published)(head))
        });
        let is_predecessor = |other_id: &Hash| {
            self.is_removal_pending(other_id)
                && !set.list_slots(other_id).is_disjoint(&emptied_slots)
        };
        self.served.contains_id(id)
            || !emptied_slots.is_empty()
                && set.list_differing_ids(self.served).iter().any(is_predecessor)
    }

    /// Fails with `retracted` if no version can have the write.
    fn is_write_served(&self, applied: &AppliedWrite) -> Result<bool, ApiError> {
        let (write, outcome) = (&applied.write, find_outcome(self.set, applied));
        let id = write.contribution_id;
        let mut is_served = outcome != Outcome::Lost && (self.is_write_published)(applied);
        // Another slot can serve a contribution, and decide its weight, as a predecessor.
        if write.action == SlotAction::Deselect {
            is_served &=
                !write.previous_id.iter().chain([&id]).any(|id| self.is_removal_pending(id));
        } else if write.action == SlotAction::Select && outcome != Outcome::Superseded {
            get_unretracted_status(self.set, id)?;
            is_served &= get_served_weight(self.served, &id) == Some(write.weight)
                && !write.previous_id.is_some_and(|id| self.is_removal_pending(&id));
        }
        Ok(is_served)
    }
}

impl Condition {
    /// Iterates over the slot writes of `write`, if its batch is stored.
    fn iter_writes(&self, set: &OrSet) -> impl Iterator<Item = Arc<AppliedWrite>> {
        let WaitTarget { batch_id, contribution_prefix, slot_prefix, .. } = self.write;
        let batch = batch_id.and_then(|id| set.find_batch(id));
        batch.into_iter().flat_map(|batch| set.iter_batch_writes(batch)).filter(move |applied| {
            contribution_prefix.is_none_or(|it| it == applied.write.contribution_id.get_prefix())
                && slot_prefix.is_none_or(|it| it == compute_slot_prefix(&applied.write.slot))
        })
    }

    /// Returns a contribution that the batch has removed from the live set, and that a write to another
    /// slot has made live. Nothing shows that such a write has observed the batch.
    fn find_reselected_id(&self, set: &OrSet) -> Option<Hash> {
        let mut is_removed_by_id = BTreeMap::new();
        for applied in self.iter_writes(set).filter(|_| self.write.is_removal) {
            let (id, action) = (applied.write.contribution_id, applied.write.action);
            if set.get_live_weight(&id).is_some() {
                *is_removed_by_id.entry(id).or_insert(true) &= action == SlotAction::Deselect
                    && find_outcome(set, &applied) != Outcome::Superseded;
            }
        }
        is_removed_by_id.into_iter().find_map(|(id, is_removed)| is_removed.then_some(id))
    }

    /// Returns why only a write that `set` lacks can satisfy the condition.
    pub(super) fn find_contradiction(&self, set: &OrSet) -> Option<String> {
        let mut writes = self.iter_writes(set);
        if let Some(lost) = writes.find(|applied| find_outcome(set, applied) == Outcome::Lost) {
            return Some(format!(
                "the write of contribution {} has lost against a concurrent write, so no version will reflect it; check the listing, and repeat the command",
                lost.write.contribution_id
            ));
        }
        if let Some(id) = self.find_reselected_id(set) {
            return Some(format!(
                "a write to another slot keeps contribution {id} live; repeat the command"
            ));
        }
        if let Some((id, weight)) = self.includes.zip(self.weight)
            && has_lost_weight(set, &id, weight)
        {
            return Some(format!(
                "another push has given contribution {id} another weight than {weight}; use activate --weight"
            ));
        }
        let get_state = |id: Hash| Some((id, set.get_status(&id)?));
        match (self.includes.and_then(get_state), self.excludes.and_then(get_state)) {
            (Some((id, status @ (Status::Inactive { .. } | Status::Replaced { .. }))), _) => {
                let state = convert_status(status);
                Some(format!(
                    "contribution {id} is {state}; activate it, or pull a version with it by --with"
                ))
            }
            (_, Some((id, Status::Live))) => Some(format!(
                "contribution {id} is live; retract or deactivate it, or pull a version without it by --without"
            )),
            _ => None,
        }
    }

    /// Returns whether [`Self::check_version`] may succeed only because `set` lacks a record of the
    /// write, or one that the write has observed.
    pub(super) fn needs_evidence(&self, set: &OrSet) -> bool {
        self.channels
            || self.write.cutoff.is_some()
            || self.excludes.is_some_and(|id| {
                !set.is_retracted(&id) || list_last_write_ids(set, &id).is_empty()
            })
            || self.iter_writes(set).any(|applied| {
                let write = &applied.write;
                let removed_id = match write.action {
                    SlotAction::Deselect => Some(write.contribution_id),
                    _ => write.previous_id,
                };
                removed_id.is_some_and(|id| set.get_live_weight(&id).is_some())
            })
    }

    /// Hashes what the records say about the contributions of the condition. A node checks its version
    /// against its own records, so a wait for the fleet also requires the same hash on every node.
    /// Until the fleet `is_finalized`, the hash equals that of a node with wire version 5.
    pub(super) fn compute_state_hash(
        &self,
        records: &RecordSet,
        pool_id: &Hash,
        set: &OrSet,
        is_finalized: bool,
    ) -> Hash {
        // A slot that is written continuously would never have the same state on all nodes.
        let writes =
            self.iter_writes(set).filter(|it| find_outcome(set, it) != Outcome::Superseded);
        let written_ids =
            writes.flat_map(|it| [Some(it.write.contribution_id), it.write.previous_id]);
        let ids = [self.includes, self.excludes].into_iter().chain(written_ids).flatten();
        let states = Vec::from_iter(ids.map(|id| {
            let status = set.get_status(&id);
            let is_conflict = status == Some(Status::Inactive { is_conflict: true });
            (status.map(|it| convert_status(it) as u8), is_conflict, set.get_live_weight(&id))
        }));
        let record_root = self.write.cutoff.map(|it| it.compute_record_root(records, pool_id));
        let mut bytes = encode_value(&(states, record_root));
        if let Some(id) = self.excludes.filter(|_| is_finalized) {
            bytes.extend(encode_value(&list_last_write_ids(set, &id)));
        }
        Hash::hash_bytes(&bytes)
    }

    /// Fails with `retracted` if the condition can never hold.
    pub(super) fn check_version(&self, pool: &ServedPool) -> Result<(), ApiError> {
        let ServedPool { set, served, .. } = *pool;
        if let Some(id) = self.includes {
            get_unretracted_status(set, id)?;
            let live_weight = set.get_live_weight(&id).filter(|_| self.needs_live_weight);
            let is_served = get_served_weight(served, &id)
                .is_some_and(|weight| live_weight.is_none_or(|it| it == weight));
            if !is_served || self.weight.is_some_and(|weight| has_lost_weight(set, &id, weight)) {
                return Err(describe_lag(&format!("contribution {id}")));
            }
        }
        if let Some(id) = self.excludes
            && (get_status(set, id)? == Status::Live || pool.precedes_removal(&id))
        {
            return Err(describe_lag(&format!("the removal of contribution {id}")));
        }
        if let Some(id) = self.holds {
            let is_replaced = matches!(get_unretracted_status(set, id)?, Status::Replaced { .. });
            let payload_id = set.get_tag(&id).map(|tag| PayloadId(tag.payload_hash));
            if !payload_id.is_some_and(|it| (pool.is_held)(&it)) && !is_replaced {
                return Err(describe_lag(&format!("the payload of contribution {id}")));
            }
        }
        if let Some(write_id) = self.write.batch_id {
            set.find_batch(write_id).ok_or_else(|| describe_unknown_write(write_id))?;
            for applied in self.iter_writes(set) {
                if !pool.is_write_served(&applied)? {
                    return Err(describe_lag(&format!("write {write_id}")));
                }
            }
        }
        if let Some(id) = self.find_reselected_id(set) {
            return Err(describe_lag(&format!("the removal of contribution {id}")));
        }
        match self.write.cutoff.and_then(|cutoff| cutoff.find_unserved_id(pool)) {
            Some(id) => Err(describe_lag(&format!("an earlier write of contribution {id}"))),
            None => Ok(()),
        }
    }
}
