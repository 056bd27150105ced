//! Checks of what each node publishes in each slot.

use std::collections::{BTreeMap, HashSet};

use rayon::prelude::*;

use super::{
    CONVERGENCE_LIMIT, Check, Checker, format_time,
    predecessors::Fallback,
    registers::{Register, RegisterWrite},
};
use crate::{
    clock::{Micros, SECOND},
    faults::{Degradation, DownCause, Fault, FaultKind},
    record::{ShortHash, WriteKind},
    slots::{GuardedAction, timeline::SlotChange},
};

/// A node gives up on a payload only while no peer supplies it. This is the time that a fetch may
/// need to resume after a holder has returned.
const FETCH_RECOVERY_MARGIN: Micros = 10 * SECOND;

/// The documented wait for a payload that no node supplies, or that the node's disk refuses.
const MIN_FETCH_WAIT: Micros = 20 * SECOND;

pub(super) type SlotRegisters<'a> = BTreeMap<u32, Register<'a>>;

impl<'a> Checker<'a> {
    pub(super) fn build_slot_registers(&self) -> SlotRegisters<'a> {
        let build =
            |slot| (slot, self.build_register(|action| self.slots.get_effect(action, slot)));
        self.slots.list_slots().into_par_iter().map(build).collect()
    }

    pub(super) fn check_slots(&self, registers: &SlotRegisters) {
        for (&slot, register) in registers {
            (0..self.history.nodes.len())
                .into_par_iter()
                .for_each(|node| self.check_slot_changes(registers, node, slot));
            self.check_final_value(register, slot);
        }
    }

    fn has_started(&self, write: &RegisterWrite, time: Micros) -> bool {
        write.get_first().time <= time + self.tolerance
    }

    /// Returns true if every node that is known to hold the payload of `write` has just been
    /// unreachable from `node`, or has lost its disk.
    pub(super) fn may_be_unavailable(
        &self,
        write: &RegisterWrite,
        node: usize,
        time: Micros,
    ) -> bool {
        let acknowledged = write.attempts.iter().filter(|attempt| attempt.get_end() <= time);
        let mut holders: Vec<_> =
            acknowledged.flat_map(|attempt| self.list_replica_nodes(&attempt.response)).collect();
        if holders.is_empty() {
            holders.push(write.get_first().node);
        }
        let start = write.get_first().time;
        let entry = write.value.and_then(|id| self.contributions.get(&id));
        let has_waited = entry.is_some_and(|entry| entry.push.first_start + MIN_FETCH_WAIT <= time);
        has_waited && holders.into_iter().all(|holder| !self.can_supply(holder, node, start, time))
    }

    /// Returns true if `holder` has kept its files in `start..=end`, and `node` has just reached it.
    pub(super) fn can_supply(
        &self,
        holder: usize,
        node: usize,
        start: Micros,
        end: Micros,
    ) -> bool {
        self.faults.get_reachable_until(node, holder, start.max(end - FETCH_RECOVERY_MARGIN)) > end
            && !self.faults.has_lost_disk(holder, start, end)
            && !self.faults.has_disk_errors(holder, start, end)
    }

    pub(super) fn may_be_masked(&self, write: &RegisterWrite, time: Micros) -> bool {
        write.value.is_some_and(|id| self.was_requested(WriteKind::Retraction, id, time))
    }

    /// Returns true if the node may have lost its records before it served this version.
    fn follows_lost_disk(&self, node: usize, version_index: usize) -> bool {
        let versions = &self.history.nodes[node].versions;
        let version = &versions[version_index];
        let start = versions[version_index.saturating_sub(1)].time;
        version.is_snapshot && self.faults.has_lost_disk(node, start, version.time)
    }

    /// Returns true if this is the first version after a start, and the node's disk may have refused
    /// a payload for the whole timeout. The slot may then show an earlier contribution, but no gap.
    fn follows_refused_payload(&self, node: usize, change: &SlotChange) -> bool {
        let versions = &self.history.nodes[node].versions;
        let start = change.time - MIN_FETCH_WAIT;
        versions[change.version_index].is_snapshot
            && versions[change.version_index.saturating_sub(1)].time <= start
            && (self.faults.get_degradations(node, start, change.time))
                .any(|cause| cause != Degradation::Network)
    }

    /// Returns the last write that a node must have learned again after the loss of its disk in
    /// `start..=end`, since it could reach one of the write's replicas.
    fn find_recovered_write(
        &self,
        register: &Register,
        node: usize,
        (start, end): (Micros, Micros),
    ) -> Option<usize> {
        let since = start - FETCH_RECOVERY_MARGIN;
        let is_healthy = |node| self.faults.get_degradations(node, since, end).next().is_none();
        register.writes.iter().rposition(|write| {
            let mut attempts = write.attempts.iter().filter(|attempt| attempt.get_end() <= since);
            // Another kind of write may have changed nothing, and then left no record.
            write.is_push()
                && attempts.any(|attempt| {
                    self.list_replica_nodes(&attempt.response).any(|replica| {
                        self.faults.get_reachable_until(node, replica, since) > end
                            && !self.faults.has_lost_disk(replica, attempt.get_end(), end)
                            && is_healthy(replica)
                    })
                })
        })
    }

    fn is_replica(&self, write: &RegisterWrite, node: usize, time: Micros) -> bool {
        let mut attempts = write.attempts.iter().filter(|attempt| attempt.get_end() <= time);
        attempts
            .any(|attempt| self.list_replica_nodes(&attempt.response).any(|other| other == node))
    }

    /// Follows the writes of which one is the node's last. Each change needs a write that explains
    /// it, and that is not known to precede all of those.
    fn check_slot_changes(&self, registers: &SlotRegisters, node: usize, slot: u32) {
        let (register, versions) = (&registers[&slot], &self.history.nodes[node].versions);
        let (mut current, mut previous): (Option<Vec<usize>>, Option<&SlotChange>) = (None, None);
        // The writes of which one explains the last version with an empty slot.
        let mut emptying: Option<Vec<usize>> = None;
        let mut retracted_ids = HashSet::new();
        for change in self.slots.get_changes(node, slot) {
            let (value, time) = (change.get_value(), change.time);
            let previous = previous.replace(change);
            let describe = |problem: &str| {
                let (old_ids, time) = (previous.map(|change| &change.ids), format_time(time));
                let new_ids = &change.ids;
                format!(
                    "node {node}, slot {slot}: {old_ids:?} became {new_ids:?} at {time}, {problem}"
                )
            };
            self.require(Check::OnePerSlot, change.ids.len() <= 1, || describe("in one version"));
            let first_index = previous.map_or(0, |previous| previous.version_index + 1);
            let mut indexes = first_index..=change.version_index;
            let loss_index = indexes.rfind(|&index| self.follows_lost_disk(node, index));
            if let Some(index) = loss_index {
                let outage = (versions[index.saturating_sub(1)].time, versions[index].time);
                let recovered = self.find_recovered_write(register, node, outage);
                (current, emptying) = (recovered.map(|index| vec![index]), None);
                retracted_ids.retain(|id| {
                    let saved_time = self.contributions[id].retraction.first_acknowledgement;
                    saved_time < versions[first_index].time
                });
            }
            let old_id = previous.and_then(SlotChange::get_value);
            // The node holds what it has served, unless its disk is faulty. It must then fetch it again.
            // A replica has fsynced it, so that no power loss takes it away.
            let may_be_lost = |write: &RegisterWrite| match previous {
                Some(previous) if write.value == old_id && loss_index.is_none() => {
                    self.faults.has_disk_errors(node, previous.time, time)
                        && !self.is_replica(write, node, time)
                        && self.may_be_unavailable(write, node, time)
                }
                _ => self.may_be_unavailable(write, node, time),
            };
            // The payload of a later write removes no contribution by its absence.
            let may_lack_payload = |write: &RegisterWrite| {
                (write.value == old_id || old_id.is_none() || loss_index.is_some())
                    && may_be_lost(write)
            };
            let explains = |&index: &usize| {
                let write = &register.writes[index];
                self.has_started(write, time)
                    && (write.value == value
                        || value.is_none()
                            && (self.may_be_masked(write, time) || may_lack_payload(write)))
            };
            let mut candidates: Vec<_> = (0..register.writes.len()).filter(explains).collect();
            let is_selected = !candidates.is_empty();
            // While a later write's payload is missing, a retraction uncovers an earlier contribution.
            let is_uncovered = old_id
                .is_some_and(|id| self.was_requested(WriteKind::Retraction, id, time))
                && (0..register.writes.len()).any(|index| {
                    let write = &register.writes[index];
                    write.value != old_id
                        && (write.value.is_some() || write.is_rollback())
                        && self.has_started(write, time)
                        && register.may_follow(index, current.as_deref())
                });
            let may_go_back =
                value.is_some() && (is_uncovered || self.follows_refused_payload(node, change));
            // An unavailable winner gives way to a predecessor, whatever the node has served since.
            let is_unavailable_winner = |&index: &usize| {
                let write = &register.writes[index];
                write.value.is_some_and(|id| Some(id) != value)
                    && self.has_started(write, time)
                    && register.may_follow(index, current.as_deref())
                    && may_be_lost(write)
            };
            let is_predecessor = |index| {
                (0..register.writes.len()).filter(is_unavailable_winner).any(|winner| {
                    // A node that has served the winner keeps its version until it has the predecessor.
                    let is_settled = register.writes[winner].value == old_id && !may_go_back;
                    let fallback = Fallback { checker: self, register, node, time, winner };
                    fallback.may_show(Some(index), is_settled)
                })
            };
            let earliest = if may_go_back { &emptying } else { &current };
            candidates.retain(|&index| {
                register.may_follow(index, earliest.as_deref())
                    || value.is_some() && is_predecessor(index)
            });
            if let Some(id) = value {
                self.require(Check::StagedIsInvisible, is_selected, || {
                    describe("which no write has selected")
                });
                self.require(Check::WriteOrder, !is_selected || !candidates.is_empty(), || {
                    describe("which undoes a later write")
                });
                self.require(Check::RetractionIsFinal, !retracted_ids.contains(&id), || {
                    describe("which the node had dropped for its retraction")
                });
            } else if current.is_some() {
                self.require(Check::NoGap, !candidates.is_empty(), || describe("without a cause"));
                let mut causes = candidates.iter().map(|&index| &register.writes[index]);
                if !candidates.is_empty()
                    && causes.all(|w| w.value == old_id && !may_lack_payload(w))
                {
                    retracted_ids.extend(old_id);
                }
            }
            if let [index] = candidates[..]
                && register.writes[index].is_rollback()
                && register.writes[index].value == value
                && current.is_some()
                && register.may_follow(index, current.as_deref())
            {
                self.check_rollback_step(registers, &register.writes[index], node, change);
            }
            let is_known = !candidates.is_empty() && change.ids.len() <= 1;
            let is_reset = value.is_none() && current.is_none();
            current = (is_known && !is_reset).then_some(candidates);
            if value.is_none() {
                emptying.clone_from(&current);
            }
        }
    }

    /// Returns true if a node at `time` may show `rollback` without the writes before it: its entry
    /// node may have lacked them, or the wait for their records and payloads may have timed out.
    fn may_skip_earlier_writes(
        &self,
        register: &Register,
        rollback_index: usize,
        time: Micros,
    ) -> bool {
        let mut attempts = register.writes[rollback_index].attempts.iter();
        let earlier = (0..rollback_index).filter(|&i| register.precedes(i, rollback_index));
        // The fleet has converged since an earlier fault, unless that may have destroyed a payload.
        let convergence_start =
            register.writes[rollback_index].get_first().time - CONVERGENCE_LIMIT;
        let may_last = |fault: &Fault| {
            fault.end >= convergence_start
                || matches!(
                    fault.kind,
                    FaultKind::Down(_, DownCause::DiskLost)
                        | FaultKind::Degraded(_, Degradation::DiskErrors)
                )
        };
        let has_fault_since = |start| {
            (self.history.faults.iter())
                .any(|fault| fault.start <= time && fault.end >= start && may_last(fault))
        };
        let start = earlier.map(|index| register.writes[index].get_first().time).max();
        attempts.any(|it| it.head_read.as_ref().is_none_or(|read| read.node != it.node))
            || start.is_none_or(|start| has_fault_since(start - FETCH_RECOVERY_MARGIN))
    }

    /// Returns true if the slot may have had the rollback's value already. The write that gave it
    /// that value is not part of the rollback.
    fn may_leave_unchanged(&self, register: &Register, rollback_index: usize) -> bool {
        let rollback = &register.writes[rollback_index];
        let predecessors = || (0..rollback_index).filter(|&i| register.precedes(i, rollback_index));
        predecessors().any(|index| {
            let write = &register.writes[index];
            let is_masked = self.may_be_masked(write, rollback.get_first().get_end());
            (write.value == rollback.value || rollback.value.is_none() && is_masked)
                && !predecessors().any(|later| register.supersedes(later, index))
        })
    }

    /// Only `rollback` explains `change`, so the same version has its result in every slot that it
    /// changes, unless that has a concurrent or later write.
    fn check_rollback_step(
        &self,
        registers: &SlotRegisters,
        rollback: &RegisterWrite,
        node: usize,
        change: &SlotChange,
    ) {
        let (request_id, time, ids) = (rollback.get_first().request_id, change.time, &change.ids);
        for (&slot, register) in registers {
            let mut indexes = 0..register.writes.len();
            let is_rollback = |&i: &usize| register.writes[i].get_first().request_id == request_id;
            let own_index = indexes.clone().find(is_rollback).expect("it writes every slot");
            let own_write = &register.writes[own_index];
            let is_contested = indexes.any(|index| {
                index != own_index
                    && self.has_started(&register.writes[index], time)
                    && !register.precedes(index, own_index)
            });
            let may_lag = || {
                self.may_leave_unchanged(register, own_index)
                    && self.may_skip_earlier_writes(register, own_index, time)
            };
            if !is_contested && !may_lag() {
                let value = self.slots.get_value(node, slot, change.version_index);
                let is_complete = value == own_write.value
                    || self.may_be_unavailable(own_write, node, time)
                    || value.is_none() && self.may_be_masked(own_write, time);
                self.require(Check::AtomicRollback, is_complete, || {
                    let (action, time) = (&rollback.get_first().action, format_time(time));
                    format!(
                        "node {node} published {ids:?} of {action:?} at {time}, with {value:?} in slot {slot}"
                    )
                });
            }
        }
    }

    fn check_final_value(&self, register: &Register, slot: u32) {
        let winners = self.list_possible_winners(register);
        let is_served = self.list_survivors().any(|node| self.history.nodes[node].is_connected());
        let get_value = |node| self.slots.get_value(node, slot, usize::MAX).filter(|_| is_served);
        let values: BTreeMap<Option<ShortHash>, usize> =
            self.list_survivors().map(|node| (get_value(node), node)).collect();
        let saved_pushes: Vec<_> = (register.writes.iter())
            .filter(|write| write.is_push() && self.is_saved(&write.attempts))
            .collect();
        let is_beaten = |write: &RegisterWrite| {
            write.is_rollback()
                && (saved_pushes.iter()).any(|push| {
                    push.shares_head(write) && !self.may_be_repetition(register, push.get_first())
                })
        };
        for (value, node) in values {
            let end = self.history.nodes[node].get_observation_end();
            let is_predecessor = |winner| {
                let fallback = Fallback { checker: self, register, node, time: end, winner };
                let indexes =
                    (0..register.writes.len()).filter(|&i| register.writes[i].value == value);
                let mut indexes = indexes.map(Some).chain(value.is_none().then_some(None));
                indexes.any(|index| fallback.may_show(index, true))
            };
            let explains = |&&index: &&usize| {
                let write = &register.writes[index];
                let is_unavailable = write.value.is_some()
                    && !self.is_saved(&write.attempts)
                    && self.may_be_unavailable(write, node, end);
                write.value == value
                    || value.is_none() && self.may_be_masked(write, end)
                    || is_unavailable && is_predecessor(index)
            };
            let candidates: Vec<_> =
                winners.iter().filter(explains).map(|&index| &register.writes[index]).collect();
            let describe = || {
                let actions = winners.iter().map(|&i| &register.writes[i].get_first().action);
                let actions: Vec<&GuardedAction> = actions.collect();
                format!(
                    "node {node} ends with {value:?} in slot {slot}, whose last writes are {actions:?}"
                )
            };
            let is_unwritten = value.is_none() && self.may_be_unwritten(register);
            self.require(Check::NoLostWrite, !candidates.is_empty() || is_unwritten, describe);
            if !candidates.is_empty() && winners.iter().any(|&i| is_beaten(&register.writes[i])) {
                let has_push_won = candidates.iter().any(|write| !is_beaten(write));
                self.require(Check::PushBeatsRollback, has_push_won, describe);
            }
        }
    }
}
