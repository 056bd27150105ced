//! What a request may write to slots, by what its client had read and its entry node had stored.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use mergemesh_crdt::{ADMIN_SEQUENCE, SlotAction, SlotBatchPart, SlotKey, SlotWrite};
use mergemesh_protocol::{SlotGuard, WriteAck, WriteRequest};
use mergemesh_types::{ContributionSet, Hash, VersionSlots, derive_contribution_id};

use super::{
    Ledger, Oracle,
    durability::Subject,
    ledger::{SlotLedger, Write},
};
use crate::{Check, world::World};

type Failure = (Check, &'static str);

#[derive(Default)]
pub(super) struct SlotWrites {
    /// By request id, the records of the node from which the client has read its heads.
    client_views: BTreeMap<Hash, Ledger>,
    /// By pool id and head, when the first write after it was created.
    pub successor_times: HashMap<(Hash, Hash), Duration>,
}

pub(super) fn is_batch_origin(request: &WriteRequest, part: &SlotBatchPart) -> bool {
    let Some(first) = part.writes.first() else { return false };
    let subject = (part.pool_id, first.contribution_id, first.action);
    match request {
        WriteRequest::SlotPush(push) => push.revision.is_some_and(|revision| {
            let id = derive_contribution_id(&push.payload.hash, revision);
            !push.is_staged && subject == (push.pool_id, id, SlotAction::Select)
        }),
        &WriteRequest::Activate { pool_id, contribution_id, .. } => {
            subject == (pool_id, contribution_id, SlotAction::Select)
        }
        &WriteRequest::Deactivate { pool_id, contribution_id, .. } => {
            subject == (pool_id, contribution_id, SlotAction::Deselect)
        }
        WriteRequest::Rollback { pool_id, heads, .. } => {
            *pool_id == part.pool_id && heads.contains(&first.observed_head)
        }
        _ => false,
    }
}

/// Returns whether the slots of `part` already have each contribution and weight that it selects.
fn are_selections_unchanged(slots: &SlotLedger, part: &SlotBatchPart) -> bool {
    let mut selections = part.writes.iter().filter(|write| write.action == SlotAction::Select);
    selections.all(|SlotWrite { slot, contribution_id: id, weight, .. }| {
        slots.list_selecting_slots(*id).contains(slot)
            && match slots.get_head(slot) {
                Some(head) => head.content.weight == *weight,
                None => slots.has_plain_push(slot, *id, *weight),
            }
    })
}

/// A write follows the head that it observed. A push that changes its slot raises `major`, so it beats a rollback.
fn check_order(write: &SlotWrite, head: Option<&Write>, is_push: bool) -> Result<(), Failure> {
    let (major, minor, _) = head.map(Write::get_order).unwrap_or_default();
    if (write.major, write.minor) <= (major, minor) {
        Err((Check::SlotOrder, "it does not follow the head that it observed"))
    } else if (write.major > major) != is_push {
        Err((Check::SlotOrder, "a push must beat a concurrent rollback or deactivation"))
    } else {
        Ok(())
    }
}

/// Without concurrent writes, a rollback makes `target` the live set, in its slots.
fn check_rollback(
    ledger: &Ledger,
    client_view: Option<&Ledger>,
    (target, slots): (&ContributionSet, &VersionSlots),
    part: &SlotBatchPart,
) -> Result<(), Failure> {
    if !client_view.is_some_and(|view| view.has_same_records(ledger)) {
        return Ok(());
    }
    let mut result = ledger.clone();
    result.get_slots_mut(part.pool_id).apply_part(part.clone(), ADMIN_SEQUENCE);
    let live: ContributionSet = result.iter_live(part.pool_id).map(|(_, entry)| entry).collect();
    let has_other_slots = |id: Hash| {
        let selecting = result.get_slots(&part.pool_id).map(|it| it.list_selecting_slots(id));
        let prefixes =
            BTreeSet::from_iter(selecting.into_iter().flatten().map(SlotKey::compute_prefix));
        let expected = slots.list_slots(&id);
        !expected.is_empty() && !prefixes.iter().eq(&expected)
    };
    if live.iter().any(|entry| has_other_slots(entry.contribution_id)) {
        return Err((Check::CorrectResponse, "it gives other slots than the version had"));
    }
    (live == *target).then_some(()).ok_or((Check::CorrectResponse, "it gives another live set"))
}

impl Oracle {
    /// Checks a new batch of `request`. `ledger` has the records of its entry node.
    pub(super) fn check_batch(
        &self,
        ledger: &Ledger,
        request: &WriteRequest,
        part: &SlotBatchPart,
    ) -> Result<(), Failure> {
        let (pool_id, views) = (part.pool_id, &self.slot_writes.client_views);
        let (requester, request_id) = match request {
            WriteRequest::SlotPush(push) => (Some(&push.requester), push.guard.request_id),
            WriteRequest::Activate { requester, guard, .. }
            | WriteRequest::Deactivate { requester, guard, .. } => {
                (Some(requester), guard.request_id)
            }
            WriteRequest::Rollback { request_id, contributions, slots, .. } => {
                let mut ids = contributions.iter().map(|entry| &entry.contribution_id);
                if ids.any(|id| self.is_removed(ledger, pool_id, id)) {
                    return Err((Check::RetractionIsFinal, "its version has a retracted entry"));
                }
                check_rollback(ledger, views.get(request_id), (contributions, slots), part)?;
                (None, Some(*request_id))
            }
            _ => return Ok(()),
        };
        let is_push = matches!(request, WriteRequest::SlotPush(_) | WriteRequest::Activate { .. });
        let is_headless_push = matches!(request, WriteRequest::SlotPush(push)
            if push.guard == SlotGuard::default());
        let Some(slots) = ledger.get_slots(&pool_id) else { return Ok(()) };
        let client_slots = request_id.and_then(|id| views.get(&id)?.get_slots(&pool_id));
        for write in &part.writes {
            let SlotWrite { slot, contribution_id, observed_head, action, .. } = write;
            let is_stale = client_slots.is_some_and(|it| it.get_head_id(slot) != *observed_head);
            let is_repeated = is_headless_push && slots.list_slots(contribution_id).contains(slot);
            let is_permitted = requester.is_none_or(|requester| {
                let tag = self.get_tag(pool_id, contribution_id);
                requester.is_admin
                    || requester.team == slot.team
                    || tag.is_some_and(|tag| self.rights.is_owner(tag, &requester.team))
            });
            if *observed_head != slots.get_head_id(slot) {
                return Err((Check::SlotOrder, "its entry node has another head"));
            } else if (is_stale || is_repeated) && *action != SlotAction::Vacate {
                return Err((Check::DelayedRequest, "it undoes a write after the client's read"));
            } else if self.is_removed(ledger, pool_id, contribution_id) {
                return Err((Check::RetractionIsFinal, "its contribution is retracted"));
            } else if !is_permitted {
                return Err((Check::TeamRights, "the slot belongs to another team"));
            }
            if write.is_repetition() && !(is_push && are_selections_unchanged(slots, part)) {
                return Err((
                    Check::SlotOrder,
                    "it is ordered as a repetition, and changes a slot",
                ));
            }
            let is_selection = is_push && *action == SlotAction::Select && !write.is_repetition();
            check_order(write, slots.get_head(slot), is_selection)?;
        }
        Ok(())
    }

    pub(super) fn is_removed(&self, ledger: &Ledger, pool_id: Hash, id: &Hash) -> bool {
        self.get_tag(pool_id, id).is_some_and(|tag| ledger.is_removed(&tag))
    }
}

impl World {
    /// Notes that the client of `request_id` reads its heads from `node`.
    pub fn observe_head_read(&mut self, node: usize, request_id: Hash) {
        if let Some(process) = &self.hosts[node].process {
            let ledger = process.observation.ledger.clone();
            self.oracle.slot_writes.client_views.insert(request_id, ledger);
        }
    }

    /// Lists what an acknowledged write to slots has saved, apart from its upload: its batch, and
    /// the payloads that it has brought back.
    pub(super) fn list_slot_subjects(
        &self,
        request: &WriteRequest,
        ack: &WriteAck,
    ) -> Vec<Subject> {
        let (pool_id, is_recall) = match *request {
            WriteRequest::SlotPush(ref push) => (push.pool_id, false),
            WriteRequest::Deactivate { pool_id, .. } => (pool_id, false),
            WriteRequest::Activate { pool_id, .. } | WriteRequest::Rollback { pool_id, .. } => {
                (pool_id, !ack.is_duplicate)
            }
            _ => return Vec::new(),
        };
        let Some(write_id) = ack.slots.write_id else { return Vec::new() };
        let slots = self.oracle.ledger.get_slots(&pool_id).filter(|_| is_recall);
        let writes: Vec<_> =
            slots.into_iter().flat_map(|slots| slots.iter_request_writes(write_id)).collect();
        // The acknowledgement does not say which of several different attempts it confirms.
        let is_unique = writes.iter().all(|write| write.batch_id == writes[0].batch_id);
        let ids = writes.iter().filter(|_| is_unique).filter_map(|write| write.get_selected_id());
        let pushes = ids.filter_map(|id| self.oracle.get_tag(pool_id, &id)).map(Subject::Push);
        pushes.chain([Subject::Batch { pool_id, write_id }]).collect()
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::{Add, Operation, Record};
    use mergemesh_types::{BlobRef, Weight};

    use super::*;

    #[test]
    fn a_repetition_of_a_plain_push_needs_the_weight_of_its_own_slot() {
        let (pool_id, payload) = (Hash([1; 32]), BlobRef { hash: Hash([2; 32]), size: 1000 });
        let contribution_id = derive_contribution_id(&payload.hash, 0);
        let other_weight: Weight = "0.5".parse().unwrap();
        let mut ledger = Ledger::default();
        for (team, weight) in [("a", Weight::ONE), ("b", other_weight)] {
            let add = Add { pool_id, payload, revision: 0, weight, team: team.into(), label: None };
            ledger.apply_record(&Record::new(0, &Operation::Add(add)));
        }
        let is_unchanged = |team: &str, weight| {
            let slot = SlotKey::for_implicit(team.into(), contribution_id);
            let write = SlotWrite {
                observed_head: slot.compute_initial_head(),
                slot,
                previous_id: None,
                major: 0,
                minor: 1,
                action: SlotAction::Select,
                contribution_id,
                weight,
            };
            let part = SlotBatchPart {
                pool_id,
                write_id: Hash([3; 32]),
                batch_id: Hash([4; 32]),
                part_index: 0,
                part_count: 1,
                writes: vec![write],
            };
            are_selections_unchanged(ledger.get_slots(&pool_id).unwrap(), &part)
        };
        assert!(is_unchanged("a", Weight::ONE) && is_unchanged("b", other_weight));
        assert!(!is_unchanged("a", other_weight) && !is_unchanged("b", Weight::ONE));
    }
}
