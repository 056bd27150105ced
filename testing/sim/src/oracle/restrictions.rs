//! Only an admin undoes an admin's deactivation.

use std::collections::BTreeSet;

use mergemesh_crdt::{ADMIN_SEQUENCE, Operation, Record, SlotAction};
use mergemesh_protocol::{RequestId, SlotPush, TeamRequest, WriteRequest};
use mergemesh_types::Hash;

use super::{Ledger, Oracle, governance::get_limited_requester};
use crate::{Check, world::World};

impl Oracle {
    /// Returns whether `request` is an admin's write that may set or lift the restriction.
    pub(super) fn is_restriction_origin(
        &self,
        request: &WriteRequest,
        operation: &Operation,
    ) -> bool {
        let &Operation::RestrictActivation { pool_id, payload_hash, sequence } = operation else {
            return false;
        };
        let has_payload = |id: &Hash| {
            self.get_tag(pool_id, id).is_some_and(|tag| tag.payload_hash == payload_hash)
        };
        let (is_named, is_deactivation) = match request {
            WriteRequest::Push { payload, .. }
            | WriteRequest::SlotPush(SlotPush { payload, .. }) => {
                (payload.hash == payload_hash, false)
            }
            WriteRequest::Activate { contribution_id, .. } => (has_payload(contribution_id), false),
            WriteRequest::Rollback { contributions, .. } => {
                (contributions.iter().any(|entry| entry.payload_hash == payload_hash), false)
            }
            WriteRequest::Deactivate { contribution_id, .. } => {
                (has_payload(contribution_id), true)
            }
            WriteRequest::DeactivateTeam(TeamRequest { contribution_ids, .. }) => {
                (contribution_ids.iter().any(has_payload), true)
            }
            _ => (false, false),
        };
        is_named
            && is_deactivation == (sequence % 2 == 1)
            && request.get_pool_id() == Some(pool_id)
            && get_limited_requester(request).is_none()
    }

    /// Returns whether a team's `operation` selects a payload that `ledger` has a restriction of.
    pub(super) fn ignores_restriction(
        &self,
        ledger: &Ledger,
        request: &WriteRequest,
        operation: &Operation,
    ) -> bool {
        let is_restricted = match operation {
            Operation::Add(add) => ledger.is_deactivated_by_admin(&add.pool_id, &add.payload.hash),
            Operation::WriteSlots(part) => (part.writes.iter())
                .filter(|write| write.action == SlotAction::Select)
                .filter_map(|write| self.get_tag(part.pool_id, &write.contribution_id))
                .any(|tag| ledger.is_deactivated_by_admin(&tag.pool_id, &tag.payload_hash)),
            _ => false,
        };
        is_restricted && get_limited_requester(request).is_some()
    }
}

impl World {
    /// A new selection names the restriction that its entry node has, or else that it is an admin's.
    pub(super) fn check_observed_sequence(
        &mut self,
        node: usize,
        origins: &BTreeSet<RequestId>,
        record: &Record,
    ) {
        let Some(process) = &self.hosts[node].process else { return };
        let selected = match record.decode_operation() {
            Some(Operation::Add(add)) => Some((add.pool_id, add.payload.hash)),
            Some(Operation::WriteSlots(part)) => (part.writes.first())
                .filter(|write| write.action == SlotAction::Select)
                .and_then(|write| self.oracle.get_tag(part.pool_id, &write.contribution_id))
                .map(|tag| (tag.pool_id, tag.payload_hash)),
            _ => None,
        };
        let Some((pool_id, payload_hash)) = selected else { return };
        let sequence = process.observation.ledger.get_activation_sequence(&pool_id, &payload_hash);
        let mut expected = origins.iter().map(|request_id| {
            let request = &self.oracle.writes.pending[request_id].attempt.request;
            get_limited_requester(request).map_or(ADMIN_SEQUENCE, |_| sequence)
        });
        if !expected.any(|sequence| Some(sequence) == record.decode_observed_sequence()) {
            let message = format!("{record:?} names another restriction than node{node} has");
            self.report_violation(Check::TeamRights, message);
        }
    }
}
