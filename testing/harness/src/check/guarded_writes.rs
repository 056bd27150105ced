//! Checks of the responses to writes to slots and channels.

use super::{
    Check, Checker, format_time,
    registers::{Register, RegisterWrite},
    slots::SlotRegisters,
    writes::Attempt,
};
use crate::{
    history::Timed,
    record::{Response, ShortHash, WriteKind},
    slots::{GuardedAction, GuardedWrite, PushTarget, TargetVersion},
};

/// Lists the contributions that `action` saves or makes live.
fn list_required_ids(action: &GuardedAction) -> Vec<ShortHash> {
    let delta_id = action.get_delta().map(|delta| delta.get_contribution_id().into());
    action.get_version().map_or_else(|| delta_id.into_iter().collect(), |v| v.members.clone())
}

impl Checker<'_> {
    pub(super) fn check_guarded_writes(&self, registers: &SlotRegisters) {
        for write in &self.history.guarded_writes {
            let describe = || {
                let (GuardedWrite { action, node, .. }, time) = (&write.value, write.time);
                format!("{action:?} through node {node} at {}", format_time(time))
            };
            self.check_attempt(&Attempt {
                node: write.node,
                start: write.time,
                upload_end: write.time + write.send_duration,
                end: write.get_end(),
                response: &write.response,
                describe: &describe,
            });
            self.check_guarded_response(registers, write, &|| {
                format!("{} got {:?}", describe(), write.response)
            });
        }
    }

    fn check_guarded_response(
        &self,
        registers: &SlotRegisters,
        write: &Timed<GuardedWrite>,
        describe: &dyn Fn() -> String,
    ) {
        let (action, end) = (&write.action, write.get_end());
        let mut ids = list_required_ids(action);
        if let Response::Acknowledged { is_duplicate: false, .. } = write.response
            && !matches!(action, GuardedAction::Deactivate(_))
        {
            let is_known = |&id: &ShortHash| self.has_stored_retraction(write.node, id, write.time);
            self.require(Check::RetractionIsFinal, !ids.iter().any(is_known), describe);
        }
        let target = match *action {
            GuardedAction::Push(_, target) | GuardedAction::Stage(_, target) => Some(target),
            _ => None,
        };
        if let Some(PushTarget::Replaces(id)) = target {
            ids.push(id.into());
        }
        let is_retracted =
            || ids.iter().any(|&id| self.was_requested(WriteKind::Retraction, id, end));
        let request = (write.node, write.time, end);
        let may_be_gone = || {
            is_retracted()
                || ids.iter().any(|&id| self.may_be_evicted_by_replicas(id, write.node, end))
                || self.had_outage(write, &ids)
        };
        let is_documented = match &write.response {
            Response::Error { status, code, .. } => match (status, code.as_str()) {
                (409, "retracted") => is_retracted(),
                (409, "conflict") => self.may_conflict(registers, write),
                (410, "version_gone") if target.is_none() => {
                    self.require(Check::ReplacedIsRetained, may_be_gone(), describe);
                    true
                }
                // A retry cannot say that nothing was changed, if an earlier attempt has taken effect.
                (504, "outcome_unknown") if self.has_other_attempt(write) && may_be_gone() => true,
                (404, "not_observed") => match target {
                    Some(PushTarget::Implicit | PushTarget::Named) => false,
                    Some(PushTarget::Replaces(id)) => {
                        !self.must_know_contribution(id.into(), request)
                    }
                    None => !ids.iter().all(|&id| self.must_know_contribution(id, request)),
                },
                (404, "version_not_found") => action.get_version().is_some(),
                _ => self.is_transient_error(request, &write.response),
            },
            response => !matches!(response, Response::Malformed(_)),
        };
        self.require(Check::DocumentedResponse, is_documented, describe);
    }

    fn has_other_attempt(&self, write: &Timed<GuardedWrite>) -> bool {
        self.history.guarded_writes.iter().any(|other| {
            other.request_id == write.request_id
                && !std::ptr::eq(other, write)
                && other.time <= write.get_end() + self.tolerance
                && other.response.may_take_effect()
        })
    }

    /// Returns true if a node was unreachable during `write`, and no replica could supply one of `ids`.
    fn had_outage(&self, write: &Timed<GuardedWrite>, ids: &[ShortHash]) -> bool {
        let (mut nodes, end) = (0..self.history.nodes.len(), write.get_end());
        nodes.any(|node| self.faults.get_reachable_until(write.node, node, write.time) <= end)
            && ids.iter().any(|&id| self.list_suppliers(id, write.node, end).next().is_none())
    }

    /// A node may say that a write has lost only if another write of its slot may be concurrent.
    pub(super) fn check_lost_conflicts(&self, registers: &SlotRegisters) {
        for conflict in &self.history.lost_conflicts {
            let mut candidates = self.history.guarded_writes.iter().filter(|write| {
                write.action.get_delta().map(|delta| delta.slot) == conflict.slot
                    && (write.time..=write.get_end()).contains(&(conflict.time - conflict.age))
            });
            let is_contested = candidates.any(|write| {
                // A request that changes no slot returns the id of an earlier write.
                let is_unchanged = matches!(write.action, GuardedAction::Stage(..))
                    || matches!(write.response, Response::Acknowledged { is_duplicate: true, .. });
                let value = write.action.get_delta().map(|it| it.get_contribution_id().into());
                let is_named = |other: &RegisterWrite| {
                    let first = other.get_first();
                    first.request_id == write.request_id
                        || is_unchanged
                            && first.time <= write.get_end()
                            && (value.is_none() || other.value == value)
                };
                registers.iter().any(|(&slot, register)| {
                    conflict.slot.is_none_or(|own| own == slot)
                        && register.is_contested(is_named, conflict.time + self.tolerance)
                })
            });
            self.require(Check::WriteOrder, is_contested, || {
                let time = format_time(conflict.time);
                format!("{:?} at {time} has no concurrent write", conflict.value)
            });
        }
    }

    /// Returns true if `write` selects a delta that another request may have selected, and that no
    /// push is known to have replaced since. `register` is that of the delta's slot.
    pub(super) fn may_be_repetition(
        &self,
        register: &Register,
        write: &Timed<GuardedWrite>,
    ) -> bool {
        let (GuardedAction::Push(delta, _) | GuardedAction::Activate(delta)) = &write.action else {
            return false;
        };
        let is_earlier = |other: &Timed<GuardedWrite>| {
            other.request_id != write.request_id && other.time <= write.get_end()
        };
        let is_uploaded = self.history.guarded_writes.iter().any(|other| {
            is_earlier(other)
                && other.response.may_take_effect()
                && other.action.get_upload() == Some(delta)
        });
        let (value, writes) = (Some(delta.get_contribution_id().into()), &register.writes);
        let own_index = writes.iter().position(|it| it.get_first().request_id == write.request_id);
        // Another kind of write may have changed nothing, and then left no record.
        let is_replaced = |index| {
            writes.iter().enumerate().any(|(later, push)| {
                push.is_push()
                    && push.value != value
                    && register.precedes(index, later)
                    && own_index.is_some_and(|own| register.precedes(later, own))
            })
        };
        is_uploaded
            && writes.iter().enumerate().any(|(index, other)| {
                other.value == value && is_earlier(other.get_first()) && !is_replaced(index)
            })
    }

    /// Returns true if `write` may be a repetition in a slot that a rollback to `version` changes.
    fn may_refuse_rollback(
        &self,
        registers: &SlotRegisters,
        write: &Timed<GuardedWrite>,
        version: &TargetVersion,
    ) -> bool {
        let Some(delta) = write.action.get_delta() else { return false };
        let Some(register) = registers.get(&delta.slot) else { return false };
        // A deactivation may have cancelled the repetition, so that the rollback selects its delta again.
        let is_changed = !version.members.contains(&delta.get_contribution_id().into())
            || register
                .writes
                .iter()
                .any(|it| it.get_first().action == GuardedAction::Deactivate(*delta));
        is_changed && self.may_be_repetition(register, write)
    }

    /// Returns true if another write may have changed the head, or replaced the named contribution.
    fn may_conflict(&self, registers: &SlotRegisters, write: &Timed<GuardedWrite>) -> bool {
        let is_related = |other: &GuardedAction| match (&write.action, other) {
            (
                GuardedAction::Promote { channel, .. },
                GuardedAction::Promote { channel: name, .. },
            ) => channel == name,
            (GuardedAction::Rollback(_), GuardedAction::Rollback(_)) => true,
            (action, other) => {
                action.get_delta().is_some_and(|d| self.slots.get_effect(other, d.slot).is_some())
            }
        };
        let mut others = self.history.guarded_writes.iter().filter(|other| {
            other.request_id != write.request_id
                && other.time <= write.get_end() + self.tolerance
                && other.response.may_take_effect()
                && (is_related(&other.action)
                    || matches!(&write.action, GuardedAction::Rollback(version)
                        if self.may_refuse_rollback(registers, other, version)))
        });
        let names_id = matches!(
            write.action,
            GuardedAction::Push(_, PushTarget::Replaces(_))
                | GuardedAction::Stage(_, PushTarget::Replaces(_))
        );
        let observation = super::registers::get_observation(write);
        others.any(|other| {
            let is_known = |observation| {
                self.can_reach_replica((&other.response, other.get_end()), observation)
            };
            names_id
                || !is_known(observation)
                || !is_known((write.node, write.time, write.get_end()))
        })
    }
}
