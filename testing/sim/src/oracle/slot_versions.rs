//! Each version must be explained by one value of each slot, and that value must be the one that
//! `docs/reference/slots.md` prescribes.
//!
//! A node may show a slot's earlier value while it fetches the head's payload, so the oracle does not
//! predict a set. It infers from a set which values each slot can have, and fails if there is none.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::SlotKey;
use mergemesh_protocol::{MergeJob, PoolProblem, UNAVAILABLE_TIMEOUT};
use mergemesh_types::{Contribution, Hash, PayloadId};

use super::{
    ledger::{Order, SlotLedger, SlotValue, Write},
    omissions::Loss,
};
use crate::{Check, driver::Process, world::World};

/// What a process's versions have shown of one slot.
#[derive(Clone, Default)]
pub(super) struct SlotHistory {
    /// The lowest order that explains the last version.
    order: Order,
    /// The highest such order, of the writes that the node had stored then.
    max_order: Order,
    /// The lowest order that explains the last version in which the slot was certainly empty.
    emptied_order: Order,
    /// The contributions that it has certainly had since it last may have been empty.
    served_ids: BTreeSet<Hash>,
}

pub(super) type SlotHistories = BTreeMap<SlotKey, SlotHistory>;
type SlotValues<'a> = BTreeMap<&'a SlotKey, Vec<SlotValue<'a>>>;
type Failure = (Check, String);

/// One merge job, and the slots as its node has stored them.
struct JobCheck<'a> {
    world: &'a World,
    node: usize,
    process: &'a Process,
    job: &'a MergeJob,
    slots: &'a SlotLedger,
    histories: &'a SlotHistories,
    /// The ids that the node has served, or must have in its first version.
    previous_ids: BTreeSet<Hash>,
    /// The values from the last version's on, and those to which a retraction or an unavailable
    /// winner has returned a slot.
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
    fn is_in_job(&self, value: &SlotValue) -> bool {
        value.selected_id.is_some_and(|id| self.job.contributions.contains_id(&id))
    }

    fn is_retracted(&self, id: Hash) -> bool {
        let tag = self.world.oracle.get_tag(self.job.pool_id, &id);
        tag.is_some_and(|tag| self.process.observation.ledger.is_removed(&tag))
    }

    fn is_held(&self, id: Hash) -> bool {
        self.world.oracle.get_tag(self.job.pool_id, &id).is_some_and(|tag| {
            self.process.observation.ledger.is_saved(&tag)
                && self.process.get_file(tag.payload_hash).is_some()
        })
    }

    fn is_winner(&self, value: &SlotValue) -> bool {
        value.write.is_some_and(|write| self.slots.is_head(write))
    }

    /// Returns whether the contribution was deactivated after its replacement, and the node's last
    /// version lacks it. It must not enter the slot.
    fn is_excluded(&self, slot: &SlotKey, value: &SlotValue) -> bool {
        let last_version = self.world.hosts[self.node].disk.last_versions.get(&self.job.pool_id);
        value.selected_id.is_some_and(|id| {
            self.slots.is_kept(slot, id) && !last_version.is_some_and(|set| set.contains_id(&id))
        })
    }

    /// Returns whether such a deactivation lets the slot skip the contribution. One that is served
    /// through this slot stays until its successor arrives or is unavailable.
    fn is_kept(&self, slot: &SlotKey, value: &SlotValue) -> bool {
        let is_served = |id| {
            self.process.get_latest(&self.job.pool_id).is_some()
                && self.previous_ids.contains(&id)
                && self.slots.get_plain_weight(id).is_none()
                && self.slots.list_slots(&id).len() == 1
        };
        value.selected_id.is_some_and(|id| {
            self.slots.is_kept(slot, id)
                && (!is_served(id)
                    || self.has_unavailable_winner(slot)
                    || self.slots.was_cancelled_as_winner(slot, id))
        })
    }

    /// Returns whether the node may take the payload that `head` selects for unavailable.
    fn is_unavailable(&self, head: &Write) -> bool {
        let Self { world, node, process, job, .. } = *self;
        let Some(id) = self
            .slots
            .get_winner_id(head)
            .filter(|id| !self.is_held(*id) && !self.is_retracted(*id))
        else {
            return false;
        };
        let arrival = process.observation.slot_arrivals.get(&head.id);
        world.oracle.get_tag(job.pool_id, &id).is_none_or(|tag| {
            self.may_omit(id)
                || arrival.map_or(!process.observation.ledger.has_add(&tag), |arrival| {
                    world.check_wait(node, tag.payload_hash, arrival).is_ok()
                })
        })
    }

    /// Returns whether the node has lost the contribution's payload, which is unavailable.
    fn may_omit(&self, id: Hash) -> bool {
        let tag = self.world.oracle.get_tag(self.job.pool_id, &id);
        tag.is_some_and(|tag| self.world.check_omission(self.node, self.process, &tag).is_ok())
    }

    fn has_unavailable_winner(&self, slot: &SlotKey) -> bool {
        self.slots.get_head(slot).is_some_and(|head| self.is_unavailable(head))
    }

    fn list_permitted_values(&self, slot: &SlotKey) -> Vec<SlotValue<'a>> {
        let mut values = self.slots.list_values(slot);
        let Some(history) = self.histories.get(slot) else { return values };
        let has_retraction = values.iter().filter(|value| value.order >= history.order).any(|it| {
            it.selected_id.is_some_and(|id| {
                self.previous_ids.contains(&id) && (self.is_retracted(id) || self.is_kept(slot, it))
            })
        });
        let has_unavailable_winner = self.has_unavailable_winner(slot);
        values.retain(|value| {
            value.order >= history.order
                || self.is_in_job(value)
                    && (has_unavailable_winner
                        || has_retraction && value.order >= history.emptied_order)
        });
        values
    }

    /// Returns whether the retraction of `value` empties the slot. It is the winner, or was until a
    /// write that leaves the slot empty too.
    fn is_emptied_by_retraction(&self, slot: &SlotKey, value: &SlotValue) -> bool {
        let is_empty = |it: &SlotValue| it.selected_id.is_none_or(|id| self.is_retracted(id));
        let precedes_empty_head = || match &self.values[slot][..] {
            [.., previous, head] => previous.order == value.order && is_empty(head),
            _ => false,
        };
        is_empty(value) && (self.is_winner(value) || precedes_empty_head())
    }

    /// Returns whether the slot must show a later value than `value`. Only a rollback may wait.
    fn is_superseded(&self, slot: &SlotKey, value: &SlotValue) -> bool {
        let mut later = self.values[slot].iter().filter(|later| later.order > value.order);
        later.any(|later| {
            later.write.is_some_and(|write| !write.is_rollback())
                && !self.is_kept(slot, later)
                && (later.selected_id.is_none_or(|id| self.is_held(id))
                    || self.is_emptied_by_retraction(slot, later))
        })
    }

    fn find_value(&self, slot: &SlotKey, id: Hash) -> Option<&SlotValue<'a>> {
        let value = self.values[slot].iter().find(|value| value.selected_id == Some(id));
        value.filter(|value| !self.is_excluded(slot, value))
    }

    fn list_candidate_slots(&self, id: Hash) -> Vec<&'a SlotKey> {
        let slots = self.values.keys().copied();
        slots.filter(|slot| self.find_value(slot, id).is_some()).collect()
    }

    /// Returns whether a partial job may keep the contribution through a slot that it leaves unchanged.
    fn may_be_in_deferred_slot(&self, id: Hash) -> bool {
        let slots = self.slots.list_slots(&id);
        let has_left = |slot: &SlotKey| {
            self.histories.get(slot).is_some_and(|history| {
                history.served_ids.contains(&id)
                    && self.list_permitted_values(slot).iter().all(|it| it.selected_id != Some(id))
            })
        };
        let may_keep = |slot: &SlotKey| !self.values.contains_key(slot) && !has_left(slot);
        self.job.is_partial
            && self.previous_ids.contains(&id)
            && (slots.iter().any(|it| may_keep(it))
                || slots.iter().all(|it| !self.values.contains_key(it)))
    }

    /// Returns the slots that can show each contribution, unless a plain push selects it.
    fn check_entries(&self) -> Result<BTreeMap<Hash, Vec<&'a SlotKey>>, Failure> {
        let ids = self.job.contributions.iter().map(|entry| entry.contribution_id);
        let candidates: BTreeMap<_, _> = ids
            .filter(|id| self.slots.get_plain_weight(*id).is_none())
            .filter(|id| !self.may_be_in_deferred_slot(*id))
            .map(|id| (id, self.list_candidate_slots(id)))
            .collect();
        let mut assignment = BTreeMap::new();
        for (&id, slots) in &candidates {
            if slots.is_empty() {
                let mut values = self.values.keys().flat_map(|slot| self.slots.list_values(slot));
                return Err(if self.values.keys().any(|slot| self.slots.is_kept(slot, id)) {
                    (Check::InactiveExcluded, format!("with {id:?}, which was deactivated"))
                } else if values.any(|value| value.selected_id == Some(id)) {
                    (Check::SlotOrder, format!("with {id:?}, after a version with its successor"))
                } else {
                    (Check::InactiveExcluded, format!("with {id:?}, which no head has selected"))
                });
            } else if !assign_slot(id, &candidates, &mut assignment, &mut BTreeSet::new()) {
                let message = format!("with {id:?} and another contribution of {slots:?}");
                return Err((Check::OnePerSlot, message));
            }
        }
        for (&id, slots) in &candidates {
            let is_outdated = |slot: &&SlotKey| {
                let last = self.values[*slot].iter().rfind(|value| value.selected_id == Some(id));
                last.is_some_and(|value| self.is_superseded(slot, value))
            };
            if slots.iter().all(is_outdated) {
                let message = format!("with {id:?}, although {slots:?} can show a later value");
                return Err((Check::SlotOrder, message));
            }
        }
        Ok(candidates)
    }

    /// Returns whether the job's set is right for a slot that has `value`. The last version may have
    /// had that value already if it `is_first`.
    fn is_possible(&self, value: &SlotValue, is_first: bool) -> bool {
        let Self { world, process, job, .. } = *self;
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
        let has_waited = |arrival: &Loss| world.check_wait(self.node, hash, arrival).is_ok();
        self.may_omit(id)
            || !self.previous_ids.contains(&id) && (is_first || arrival.is_none_or(has_waited))
            || !is_first && arrival.is_some_and(has_waited)
    }

    /// Returns whether the job may leave out the pool's rollbacks: it only retracts, or the node lacks a
    /// record or a selected payload.
    fn may_delay_rollbacks(&self) -> bool {
        let Self { world, node, process, job, slots, .. } = *self;
        let live = process.observation.ledger.iter_live(job.pool_id);
        let mut selected_ids = (slots.iter_heads().filter_map(|head| head.get_selected_id()))
            .chain(live.map(|(_, entry)| entry.contribution_id));
        job.is_partial
            || world.may_rollback_wait_for_record(node, job.pool_id)
            || selected_ids.any(|id| !self.is_held(id) && !self.is_retracted(id))
    }

    /// Returns whether `slot`, which had the contribution `id`, may lack it with the `possible` values.
    fn may_drop_contribution(&self, slot: &SlotKey, id: Hash, possible: &[SlotValue]) -> bool {
        // If the slot had another contribution, `id` was served until a late write moved it here.
        let other = self.values[slot].first().and_then(|value| value.selected_id).filter(|other| {
            *other != id
                && self.previous_ids.contains(other)
                && self.slots.get_plain_weight(*other).is_none()
                && self.list_candidate_slots(*other) == [slot]
        });
        let first_selection =
            self.slots.list_values(slot).into_iter().find(|value| value.selected_id == Some(id));
        let own_value = first_selection.as_ref().filter(|_| other.is_some());
        let own_order = own_value.or(self.find_value(slot, id)).map(|value| value.order);
        let is_successor = |value: &SlotValue| {
            Some(value.order) >= own_order
                && value.selected_id.is_none_or(|id| {
                    self.is_in_job(value) && !self.is_excluded(slot, value)
                        || self.is_winner(value) && self.is_retracted(id)
                })
        };
        // After a retraction, the slot returns to an earlier contribution if the node still holds one.
        // No earlier one returns after a deactivation of the winner, which a cancellation is too.
        let is_cancelled_winner =
            self.slots.was_cancelled_as_winner(slot, id) && self.slots.is_cancelled(slot, id);
        let history = self.histories.get(slot).filter(|_| !is_cancelled_winner);
        let has_predecessor = history.is_some_and(|history| {
            let values = self.slots.list_values(slot).into_iter().rev();
            // A rollback that the node has not published may be waiting for another slot.
            let is_published = |value: &SlotValue| {
                value.order <= history.order
                    || !value.write.is_some_and(Write::is_rollback)
                    || !self.may_delay_rollbacks()
            };
            let selections = values.take_while(|value| value.selected_id.is_some());
            let mut ids = selections.filter(is_published).filter_map(|value| value.selected_id);
            ids.any(|id| {
                history.served_ids.contains(&id)
                    && self.is_held(id)
                    && !self.slots.is_kept(slot, id)
            })
        });
        let is_shown = self.values[slot].iter().any(|it| self.is_in_job(it));
        // Only the loss of its own payload removes it. A held predecessor then takes the slot, unless
        // that belongs to a rollback that may be waiting.
        let is_lost = self.may_omit(id) && self.has_unavailable_winner(slot);
        let is_due = |value: &SlotValue| {
            !value.write.is_some_and(Write::is_rollback) && !self.is_kept(slot, value)
        };
        let earlier = self
            .slots
            .list_values(slot)
            .into_iter()
            .rev()
            .take_while(|it| it.selected_id.is_some());
        let has_held_value =
            earlier.filter(is_due).any(|it| it.selected_id.is_some_and(|id| self.is_held(id)));
        let is_kept = self.find_value(slot, id).is_some_and(|value| self.is_kept(slot, value));
        possible.iter().any(is_successor)
            || is_lost && (is_shown || !has_held_value)
            || (self.is_retracted(id) || is_kept) && (!has_predecessor || is_shown)
            || self.world.is_omitted_for_own_disk(self.node, self.job, id)
    }

    /// Returns the values that each slot can have in the job's set.
    fn infer_values(&self) -> Result<SlotValues<'a>, Failure> {
        let candidates = self.check_entries()?;
        let mut possible = self.values.clone();
        for (slot, values) in &mut possible {
            let last_order = self.histories.get(*slot).map(|history| history.order);
            let first_order = last_order.or(values.first().map(|value| value.order));
            values.retain(|value| {
                self.is_kept(slot, value)
                    || self.is_possible(value, Some(value.order) == first_order)
            });
        }
        for (id, slots) in &candidates {
            if let [slot] = slots[..] {
                possible.entry(slot).or_default().retain(|value| value.selected_id == Some(*id));
            }
        }
        for &id in self.previous_ids.iter().filter(|id| !self.job.contributions.contains_id(id)) {
            let slots = self.list_candidate_slots(id);
            let may_drop = |slot: &&SlotKey| self.may_drop_contribution(slot, id, &possible[*slot]);
            if !slots.is_empty() && !slots.iter().any(may_drop) {
                let message = format!("with neither {id:?} nor its successor in {slots:?}");
                return Err((Check::NoSlotGap, message));
            }
        }
        Ok(possible)
    }

    /// If one slot shows a rollback's write, each slot whose head is in the same batch must show that
    /// head. If the job is the first to show the write, that holds for the head of every rollback.
    fn check_rollbacks(&self, possible: &SlotValues) -> Result<(), Failure> {
        let is_pending = |write: &&Write| {
            let last = possible[&write.content.slot].last().and_then(|value| value.write);
            self.slots.is_head(write)
                && last.is_none_or(|last| last.id != write.id)
                && !self.is_unavailable(write)
        };
        let is_serving = self.process.get_latest(&self.job.pool_id).is_some();
        for (slot, values) in possible {
            let [value @ SlotValue { write: Some(shown), .. }] = values[..] else { continue };
            if !shown.is_rollback() || self.is_deselection_of_omitted(shown) {
                continue;
            }
            let id = shown.content.contribution_id;
            let is_new =
                self.histories.get(*slot).is_none_or(|history| history.order < value.order)
                    && self.previous_ids.contains(&id) != self.job.contributions.contains_id(&id)
                    && !self.is_retracted(id)
                    && self.list_candidate_slots(id) == [*slot];
            // A payload that the node's disk has lost may be of a rollback that it had published.
            let is_published = |write: &&Write| {
                let id = write.content.contribution_id;
                self.world.is_omitted_for_own_disk(self.node, self.job, id)
            };
            let mut batch = self.slots.iter_batch(&shown.batch_id).filter(is_pending);
            let mut others = self.slots.iter_heads().filter(|head| head.is_rollback());
            if let Some(pending) = batch.find(|write| !is_published(write)) {
                let message = format!("with {shown:?}, but without {pending:?} of the same batch");
                return Err((Check::AtomicRollback, message));
            } else if is_serving
                && is_new
                && let Some(pending) = others.find(is_pending)
            {
                let message = format!("with {shown:?}, but without the rollback {pending:?}");
                return Err((Check::AtomicRollback, message));
            } else if is_serving
                && is_new
                && let Some(earlier) = self.find_missing_earlier_write(shown, is_pending)
            {
                let message = format!("with {shown:?}, but without the earlier write {earlier}");
                return Err((Check::AtomicRollback, message));
            }
        }
        Ok(())
    }

    /// Returns whether `write` deselects a contribution whose payload the node lacks, in a slot that its last
    /// version had empty. The job's set is then the same with and without `write`.
    fn is_deselection_of_omitted(&self, write: &Write) -> bool {
        let last_version = self.world.hosts[self.node].disk.last_versions.get(&self.job.pool_id);
        let values = self.slots.list_values(&write.content.slot);
        let mut ids = values.iter().filter_map(|value| value.selected_id);
        write.get_selected_id().is_none()
            && !self.is_held(write.content.contribution_id)
            && last_version.is_some_and(|set| !ids.any(|id| set.contains_id(&id)))
    }

    /// Describes a write before the rollback `shown`, for whose record or payload the node must wait.
    fn find_missing_earlier_write(
        &self,
        shown: &Write,
        is_pending: impl Fn(&&Write) -> bool,
    ) -> Option<String> {
        let Self { world, process, job, slots, .. } = *self;
        let observation = &process.observation;
        let arrival = observation.slot_arrivals.get(&shown.id).filter(|_| slots.is_head(shown))?;
        // The wait for a payload that the node has held ended with its arrival.
        let was_never_held = |id: &Hash| {
            let tag = world.oracle.get_tag(job.pool_id, id);
            tag.is_some_and(|tag| !observation.losses.contains_key(&tag.payload_hash))
                && !self.is_retracted(*id)
                && !self.is_held(*id)
        };
        let head = slots.iter_heads().filter(is_pending).find(|head| {
            observation.slot_arrivals.get(&head.id).is_some_and(|it| it.time < arrival.time)
                && head.get_selected_id().is_some_and(|id| was_never_held(&id))
        });
        let push = observation.waits.add_times.iter().find(|((pool_id, id), time)| {
            *pool_id == job.pool_id
                && **time < arrival.time
                && world.now < **time + UNAVAILABLE_TIMEOUT
                && slots.get_plain_weight(*id).is_some()
                && was_never_held(id)
        });
        (world.find_missing_earlier_write(process, &shown.batch_id))
            .filter(|_| !arrival.has_timed_out(world.now))
            .map(|write| format!("{write}, whose record may arrive"))
            .or_else(|| head.map(|head| format!("{head:?}, whose payload may arrive")))
            .or_else(|| push.map(|((_, id), _)| format!("of {id:?}, whose payload may arrive")))
    }

    /// A partial job follows the rules of every job in each slot of a contribution that it adds or
    /// removes. It has no part of a rollback or of a team-wide write, and it follows a version.
    fn check_partial_job(mut self) -> Result<SlotHistories, Failure> {
        let Self { process, job, slots, .. } = self;
        let Some(latest) = process.get_latest(&job.pool_id) else {
            return Err((Check::CatchUpBeforeServing, "with deferred writes".to_owned()));
        };
        let (kept, removed): (Vec<&Contribution>, Vec<_>) =
            latest.contributions.iter().partition(|entry| job.contributions.contains(entry));
        let added = job.contributions.iter().filter(|entry| !kept.contains(entry));
        let changed_ids = added.chain(removed.iter().copied()).map(|entry| entry.contribution_id);
        let changed_ids = BTreeSet::from_iter(changed_ids);
        if job.is_deferring {
            let tied_ids = self.list_ids_tied_to_removals(&removed);
            if tied_ids.is_empty() || !changed_ids.is_subset(&tied_ids) {
                let message = "with deferred writes, but not only for the slots of retractions";
                return Err((Check::SlotOrder, message.to_owned()));
            }
        } else if self.world.scenario.sharing.is_none() {
            return Err((Check::SlotOrder, "with a cut, but no merge is shared".to_owned()));
        }
        for slot in slots.iter_heads().map(|head| &head.content.slot) {
            // A value from before the last version may enter or leave the set through another slot.
            let max_order = self.histories.get(slot).map(|it| it.max_order).unwrap_or_default();
            let keeps_value = slots
                .list_values(slot)
                .iter()
                .any(|it| it.order == max_order && self.is_in_job(it));
            let is_changed_elsewhere = |id: Hash| {
                (keeps_value || !self.previous_ids.contains(&id))
                    && (slots.get_plain_weight(id).is_some() || slots.list_slots(&id).len() > 1)
            };
            let is_changed = |value: &SlotValue| {
                value.selected_id.is_some_and(|id| {
                    changed_ids.contains(&id)
                        && !(value.order < max_order && is_changed_elsewhere(id))
                })
            };
            let values = self.list_permitted_values(slot);
            if values.iter().any(is_changed) {
                self.values.insert(slot, values);
            }
        }
        // An addition that no other slot explains is of one that the last version has left open.
        for id in changed_ids.iter().filter(|id| !self.previous_ids.contains(id)) {
            if slots.get_plain_weight(*id).is_none() && self.list_candidate_slots(*id).is_empty() {
                for slot in slots.iter_heads().map(|head| &head.content.slot) {
                    let values = self.list_permitted_values(slot);
                    if values.iter().any(|value| value.selected_id == Some(*id)) {
                        self.values.insert(slot, values);
                    }
                }
            }
        }
        let mut histories = self.histories.clone();
        let find_deactivation_batch = |entry: &&Contribution| {
            let id = entry.contribution_id;
            let has_one_slot =
                slots.get_plain_weight(id).is_none() && slots.list_slots(&id).len() == 1;
            let head = slots.iter_own_heads(id).next().filter(|_| has_one_slot)?;
            // A retracted contribution also leaves while its rollback waits for earlier writes.
            let shows_batch = !head.is_rollback() || !self.is_retracted(id);
            (head.content.contribution_id == id && head.get_selected_id().is_none() && shows_batch)
                .then_some(head.batch_id)
        };
        let unexplained =
            removed.iter().filter(|it| !self.has_earlier_removal(it.contribution_id, &kept));
        let batch_ids = BTreeSet::from_iter(unexplained.filter_map(find_deactivation_batch));
        if let Some(id) =
            kept.iter().filter_map(find_deactivation_batch).find(|id| batch_ids.contains(id))
        {
            return Err((
                Check::AtomicRollback,
                format!("with a part of the deactivations of {id:?}"),
            ));
        }
        for (slot, values) in self.infer_values()? {
            let is_new_rollback = |value: &SlotValue| {
                value.write.is_some_and(|it| it.is_rollback() && !self.may_have_published_batch(it))
                    && self.values[slot]
                        .iter()
                        .rfind(|it| {
                            it.selected_id.is_some_and(|id| self.previous_ids.contains(&id))
                        })
                        .is_some_and(|it| it.order < value.order)
            };
            if let [value] = &values[..]
                && is_new_rollback(value)
            {
                return Err((Check::AtomicRollback, format!("with a rollback of only {slot:?}")));
            }
            histories.extend(self.extend_history(slot, &values).map(|it| (slot.clone(), it)));
        }
        Ok(histories)
    }

    /// Returns whether a value before a slot's head explains that the job lacks `id`. The batch of that value
    /// must deselect none of the `kept` contributions.
    fn has_earlier_removal(&self, id: Hash, kept: &[&Contribution]) -> bool {
        let deselects_kept = |write: &Write| {
            let id = write.content.contribution_id;
            write.get_selected_id().is_none()
                && kept.iter().any(|entry| entry.contribution_id == id)
                && self.slots.list_slots(&id).len() == 1
        };
        self.slots.list_slots(&id).iter().any(|slot| {
            let values = self.list_permitted_values(slot);
            let mut later = values.iter().skip_while(|value| value.selected_id != Some(id));
            later.any(|value| {
                (value.selected_id.is_none() || self.is_in_job(value))
                    && value.write.is_some_and(|write| {
                        !self.slots.is_head(write)
                            && !self.slots.iter_batch(&write.batch_id).any(deselects_kept)
                    })
            })
        })
    }

    /// Lists the `removed` contributions that are retracted or lost, and those that share a slot or a
    /// batch with a listed one. Of the values before the last version, it has only one that returns.
    fn list_ids_tied_to_removals(&self, removed: &[&Contribution]) -> BTreeSet<Hash> {
        let removed_ids = removed.iter().map(|entry| entry.contribution_id);
        let mut ids = BTreeSet::from_iter(removed_ids.filter(|id| !self.is_held(*id)));
        let mut batch_ids = BTreeSet::new();
        let mut untied_slots = Vec::from_iter(self.slots.iter_heads().map(|head| {
            let slot = &head.content.slot;
            let min_order = self.histories.get(slot).map(|it| it.order).unwrap_or_default();
            (slot, self.slots.list_values(slot), min_order)
        }));
        while let Some(index) = untied_slots.iter().position(|(_, values, min_order)| {
            values.iter().any(|value| {
                value.selected_id.is_some_and(|id| ids.contains(&id))
                    || value.order >= *min_order
                        && value.write.is_some_and(|write| batch_ids.contains(&write.batch_id))
            })
        }) {
            let (slot, values, min_order) = untied_slots.swap_remove(index);
            ids.extend(self.find_shown_selection(slot));
            for value in values.iter().filter(|value| value.order >= min_order) {
                ids.extend(value.selected_id);
                batch_ids.extend(value.write.map(|write| write.batch_id));
            }
        }
        ids
    }

    /// Returns the slot's last selection that the job has, unless the head has emptied the slot or its
    /// contribution is retracted. `infer_values` checks whether the slot may return to it.
    fn find_shown_selection(&self, slot: &SlotKey) -> Option<Hash> {
        let values = self.slots.list_values(slot);
        values.last()?.selected_id.filter(|id| !self.is_retracted(*id))?;
        values.iter().rfind(|value| self.is_in_job(value))?.selected_id
    }

    /// Returns whether the last version may have every write of the batch of `write`. Its set does not
    /// show the deselection of a contribution that it has through another slot.
    fn may_have_published_batch(&self, write: &Write) -> bool {
        let iter_batch = || self.slots.iter_batch(&write.batch_id);
        let is_served_outside_batch = |id: Hash| {
            self.histories.iter().any(|(slot, history)| {
                iter_batch().all(|write| write.content.slot != *slot)
                    && self.slots.list_values(slot).iter().any(|value| {
                        value.selected_id == Some(id)
                            && (history.order..=history.max_order).contains(&value.order)
                    })
            })
        };
        iter_batch().all(|write| {
            let slot = &write.content.slot;
            let ids = self.slots.list_values(slot).into_iter().filter_map(|it| it.selected_id);
            self.histories.get(slot).is_some_and(|it| it.max_order >= write.get_order())
                || write.get_selected_id().is_none()
                    && ids.filter(|id| self.previous_ids.contains(id)).all(is_served_outside_batch)
        })
    }

    /// Returns the slot's history if the job is published, given the values that explain its set.
    fn extend_history(&self, slot: &SlotKey, possible: &[SlotValue]) -> Option<SlotHistory> {
        let mut history = self.histories.get(slot).cloned().unwrap_or_default();
        (history.order, history.max_order) = (possible.first()?.order, possible.last()?.order);
        history.emptied_order = history.emptied_order.min(history.order);
        match possible
            .iter()
            .filter(|value| self.is_in_job(value) && !self.is_excluded(slot, value))
            .count()
        {
            0 => (history.emptied_order, history.served_ids) = (history.order, BTreeSet::new()),
            1 if possible.len() == 1 => history.served_ids.extend(possible[0].selected_id),
            count if count < possible.len() => history.served_ids.clear(),
            _ => {}
        }
        Some(history)
    }
}

impl World {
    /// Returns the histories that the slots have if the job is published.
    pub(super) fn check_slots(
        &self,
        node: usize,
        job: &MergeJob,
    ) -> Result<SlotHistories, Failure> {
        let empty = SlotHistories::new();
        let Some(process) = &self.hosts[node].process else { return Ok(empty) };
        let observation = &process.observation;
        let Some(slots) = observation.ledger.get_slots(&job.pool_id) else { return Ok(empty) };
        let histories = observation.published_slots.get(&job.pool_id).unwrap_or(&empty);
        let previous_ids = match process.get_latest(&job.pool_id) {
            Some(latest) => latest.contributions.iter().map(|it| it.contribution_id).collect(),
            None => (observation.initial_tags.iter().filter(|tag| tag.pool_id == job.pool_id))
                .map(|tag| tag.get_contribution_id())
                .collect(),
        };
        let values = SlotValues::new();
        let mut check =
            JobCheck { world: self, node, process, job, slots, histories, previous_ids, values };
        if job.is_partial {
            return check.check_partial_job();
        }
        let keys = slots.iter_heads().map(|head| &head.content.slot);
        check.values = keys.map(|slot| (slot, check.list_permitted_values(slot))).collect();
        let possible = check.infer_values()?;
        check.check_rollbacks(&possible)?;
        let histories = possible.iter().filter_map(|(slot, values)| {
            Some(((*slot).clone(), check.extend_history(slot, values)?))
        });
        Ok(histories.collect())
    }

    /// Returns whether the node lacks the payload of `head` or, if that belongs to a rollback, of a
    /// slot with a rollback that its versions may not have shown, or of a write before the rollback.
    pub fn is_batch_waiting(&self, node: usize, pool_id: Hash, head: &Write) -> bool {
        let host = &self.hosts[node];
        let Some(Process { core, observation, .. }) = host.process.as_deref() else { return false };
        let ledger = &observation.ledger;
        let Some(slots) = ledger.get_slots(&pool_id) else { return false };
        let is_missing = |head: &Write| {
            head.get_selected_id().and_then(|id| self.oracle.get_tag(pool_id, &id)).is_some_and(
                |tag| {
                    let is_held =
                        ledger.has_add(&tag) && host.disk.has_intact_copy(tag.payload_hash);
                    !is_held && !ledger.is_removed(&tag)
                },
            )
        };
        let has_pending_rollback = |slot: &SlotKey| {
            let history = observation.published_slots.get(&pool_id).and_then(|all| all.get(slot));
            slots.list_values(slot).iter().any(|value| {
                value.write.is_some_and(Write::is_rollback)
                    && history.is_none_or(|history| history.order < value.order)
            })
        };
        let is_earlier_write_missing = || {
            // A rollback does not wait for a payload that the node reports as unavailable.
            let is_unavailable = |hash| {
                let problem = PoolProblem::PayloadUnavailable(PayloadId(hash));
                core.list_pool_problems(&pool_id).contains(&problem)
            };
            let ids = observation.waits.earlier_ids.get(&pool_id).into_iter().flatten();
            ids.filter_map(|id| self.oracle.get_tag(pool_id, id)).any(|tag| {
                let id = tag.get_contribution_id();
                (slots.get_plain_weight(id).is_some()
                    || slots.iter_selecting_heads(id).next().is_some())
                    && !ledger.is_removed(&tag)
                    && !(ledger.has_add(&tag) && host.disk.has_intact_copy(tag.payload_hash))
                    && !is_unavailable(tag.payload_hash)
            })
        };
        slots.is_head(head) && is_missing(head)
            || head.is_rollback()
                && (is_earlier_write_missing() || self.may_rollback_wait_for_record(node, pool_id))
            || head.is_rollback()
                && (slots.iter_heads())
                    .any(|other| is_missing(other) && has_pending_rollback(&other.content.slot))
    }
}
