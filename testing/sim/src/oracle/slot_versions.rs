//! Each version must be explained by one value of each slot, and those values only advance.
//!
//! A node may show a slot's earlier value while it fetches the head's payload, so the oracle does not
//! predict a set. It infers from a set which values each slot can have, and fails if there is none.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::SlotKey;
use mergemesh_protocol::MergeJob;
use mergemesh_types::Hash;

use super::{
    ledger::{SlotLedger, SlotValue, Write},
    omissions::Loss,
};
use crate::{Check, driver::Process, world::World};

/// For each slot, the lowest [`SlotValue::index`] that explains a version.
pub(super) type SlotIndexes = BTreeMap<SlotKey, usize>;
type SlotValues<'a> = BTreeMap<&'a SlotKey, Vec<SlotValue<'a>>>;
type Failure = (Check, String);

/// One merge job, and the slots as its node has stored them.
struct JobCheck<'a> {
    world: &'a World,
    node: usize,
    process: &'a Process,
    job: &'a MergeJob,
    slots: &'a SlotLedger,
    /// The values from the last version's on.
    values: SlotValues<'a>,
}

/// Finds a slot for `id` among `candidates`, and moves other contributions to their other slots.
fn assign_slot<'a>(
    id: Hash,
    candidates: &BTreeMap<Hash, Vec<&'a SlotKey>>,
    assignment: &mut BTreeMap<&'a SlotKey, Hash>,
    visited_slots: &mut BTreeSet<&'a SlotKey>,
) -> bool {
    candidates[&id].iter().any(|&slot| {
        let is_free = visited_slots.insert(slot)
            && (assignment.get(slot).copied())
                .is_none_or(|other| assign_slot(other, candidates, assignment, visited_slots));
        is_free.then(|| assignment.insert(slot, id)).is_some()
    })
}

impl<'a> JobCheck<'a> {
    fn find_value(&self, slot: &SlotKey, id: Hash) -> Option<&SlotValue<'a>> {
        self.values[slot].iter().find(|value| value.selected_id == Some(id))
    }

    fn list_candidate_slots(&self, id: Hash) -> Vec<&'a SlotKey> {
        let slots = self.values.keys().copied();
        slots.filter(|slot| self.find_value(slot, id).is_some()).collect()
    }

    /// Returns the slots that can show each contribution, unless a plain push selects it.
    fn check_entries(&self) -> Result<BTreeMap<Hash, Vec<&'a SlotKey>>, Failure> {
        let ids = self.job.contributions.iter().map(|entry| entry.contribution_id);
        let candidates: BTreeMap<_, _> = ids
            .filter(|id| self.slots.get_plain_weight(*id).is_none())
            .map(|id| (id, self.list_candidate_slots(id)))
            .collect();
        let mut assignment = BTreeMap::new();
        for (&id, slots) in &candidates {
            if slots.is_empty() {
                let mut values = self.values.keys().flat_map(|slot| self.slots.list_values(slot));
                return Err(if values.any(|value| value.selected_id == Some(id)) {
                    (Check::SlotOrder, format!("with {id:?}, after a version with its successor"))
                } else {
                    (Check::InactiveExcluded, format!("with {id:?}, which no head has selected"))
                });
            } else if !assign_slot(id, &candidates, &mut assignment, &mut BTreeSet::new()) {
                let message = format!("with {id:?} and another contribution of {slots:?}");
                return Err((Check::OnePerSlot, message));
            }
        }
        Ok(candidates)
    }

    /// Returns the ids that the node has served, or must have in its first version.
    fn list_previous_ids(&self) -> BTreeSet<Hash> {
        match self.process.get_latest(&self.job.pool_id) {
            Some(latest) => latest.contributions.iter().map(|it| it.contribution_id).collect(),
            None => (self.process.observation.initial_tags.iter())
                .filter(|tag| tag.pool_id == self.job.pool_id)
                .map(|tag| tag.get_contribution_id())
                .collect(),
        }
    }

    /// Returns whether the job's set is right for a slot that has `value`. The last version may have
    /// had that value already if it `is_first`.
    fn is_possible(
        &self,
        value: &SlotValue,
        is_first: bool,
        previous_ids: &BTreeSet<Hash>,
    ) -> bool {
        let Self { world, node, process, job, .. } = *self;
        let Some(id) = value.selected_id.filter(|id| !job.contributions.contains_id(id)) else {
            return true;
        };
        let Some(tag) = world.oracle.get_tag(job.pool_id, &id) else { return true };
        let (observation, hash) = (&process.observation, tag.payload_hash);
        if observation.ledger.is_removed(&tag) {
            return true;
        } else if observation.ledger.has_add(&tag) && process.get_file(hash).is_some() {
            return false;
        }
        let arrival = value.write.and_then(|write| observation.slot_arrivals.get(&write.id));
        let has_waited = |arrival: &Loss| {
            arrival.has_timed_out(world.now)
                && world.check_wait(node, process, job.pool_id, hash, arrival).is_ok()
        };
        world.check_omission(node, process, job.pool_id, hash).is_ok()
            || !previous_ids.contains(&id) && (is_first || arrival.is_none_or(has_waited))
            || !is_first && arrival.is_some_and(has_waited)
    }

    /// Returns the values that each slot can have in the job's set.
    fn infer_values(&self) -> Result<SlotValues<'a>, Failure> {
        let (candidates, previous_ids) = (self.check_entries()?, self.list_previous_ids());
        let mut possible = self.values.clone();
        for values in possible.values_mut() {
            let first_index = values.first().map(|value| value.index);
            values.retain(|it| self.is_possible(it, Some(it.index) == first_index, &previous_ids));
        }
        for (id, slots) in &candidates {
            if let [slot] = slots[..] {
                possible.entry(slot).or_default().retain(|value| value.selected_id == Some(*id));
            }
        }
        for &id in previous_ids.iter().filter(|id| !self.job.contributions.contains_id(id)) {
            let slots = self.list_candidate_slots(id);
            let get_index = |slot| self.find_value(slot, id).map(|value| value.index);
            let can_advance = |slot: &&'a SlotKey| {
                possible[slot].last().map(|value| value.index) >= get_index(*slot)
            };
            if !slots.is_empty() && !slots.iter().any(can_advance) {
                let message = format!("with neither {id:?} nor its successor in {slots:?}");
                return Err((Check::NoSlotGap, message));
            }
        }
        Ok(possible)
    }

    /// If one slot shows a write, each slot whose head is in the same batch must show that head.
    fn check_batches(&self, possible: &SlotValues) -> Result<(), Failure> {
        let is_pending = |write: &&Write| {
            let last = possible[&write.content.slot].last().and_then(|value| value.write);
            self.slots.is_head(write) && last.is_none_or(|last| last.id != write.id)
        };
        for values in possible.values() {
            if let [SlotValue { write: Some(shown), .. }] = values[..]
                && let Some(pending) = self.slots.iter_batch(&shown.batch_id).find(is_pending)
            {
                let message = format!("with {shown:?}, but without {pending:?} of the same batch");
                return Err((Check::AtomicRollback, message));
            }
        }
        Ok(())
    }
}

impl World {
    /// Returns the indexes that become the lowest possible ones if the job is published.
    pub(super) fn check_slots(&self, node: usize, job: &MergeJob) -> Result<SlotIndexes, Failure> {
        let Some(process) = &self.hosts[node].process else { return Ok(SlotIndexes::new()) };
        let Some(slots) = process.observation.ledger.get_slots(&job.pool_id) else {
            return Ok(SlotIndexes::new());
        };
        let published = process.observation.published_indexes.get(&job.pool_id);
        let list_values = |slot| {
            let first_index = published.and_then(|indexes| indexes.get(slot).copied());
            let mut values = slots.list_values(slot);
            values.retain(|value| Some(value.index) >= first_index);
            (slot, values)
        };
        let values = slots.iter_heads().map(|head| list_values(&head.content.slot)).collect();
        let check = JobCheck { world: self, node, process, job, slots, values };
        let possible = check.infer_values()?;
        // A rebuild of the published set changes no slot, and that set has passed this check.
        let latest = process.get_latest(&job.pool_id);
        if latest.is_none_or(|latest| *latest.contributions != *job.contributions.to_vec()) {
            check.check_batches(&possible)?;
        }
        let first_values =
            possible.iter().filter_map(|(slot, values)| Some((slot, values.first()?)));
        Ok(first_values.map(|(slot, value)| ((*slot).clone(), value.index)).collect())
    }

    /// Returns whether the batch of `head` has a head whose payload the node lacks.
    pub fn is_batch_waiting(&self, node: usize, pool_id: Hash, head: &Write) -> bool {
        let host = &self.hosts[node];
        let Some(ledger) = host.process.as_ref().map(|process| &process.observation.ledger) else {
            return false;
        };
        let Some(slots) = ledger.get_slots(&pool_id) else { return false };
        let heads = slots.iter_batch(&head.batch_id).filter(|write| slots.is_head(write));
        heads.filter_map(|head| self.oracle.get_tag(pool_id, &head.get_selected_id()?)).any(|tag| {
            let is_held = ledger.has_add(&tag) && host.disk.has_intact_copy(tag.payload_hash);
            !is_held && !ledger.is_removed(&tag)
        })
    }
}
