//! After an admin's deactivation, only an admin makes the payload live again.
//!
//! The restriction belongs to the payload, so it covers every slot, team and revision.

use mergemesh_crdt::{ADMIN_SEQUENCE, Operation, Record, RestrictionId};
use mergemesh_types::Hash;

use super::SlotPlanner;
use crate::write::{error::SlotError, request::Requester};

/// Keeps a plan small, however often admins have deactivated its payload.
const MAX_CONFIRMED_COUNT: usize = 16;
/// This many ids fit in one record with its prerequisites.
const MAX_LIFTED_COUNT: usize = 4096;

impl SlotPlanner<'_> {
    /// Lists the latest records that have set or lifted a restriction of the payload.
    pub(super) fn list_restriction_records(&self, payload_hash: &Hash) -> Vec<Record> {
        self.set.iter_restriction_records(payload_hash).take(MAX_CONFIRMED_COUNT).cloned().collect()
    }

    /// A node publishes the record's effect together with the batch of `write_id`, and those that
    /// have replaced the payload.
    fn add_restriction_record(
        &mut self,
        payload_hash: Hash,
        sequence: u32,
        ids: &[RestrictionId],
        write_id: Option<Hash>,
    ) {
        let operation =
            Operation::RestrictActivation { pool_id: self.pool_id, payload_hash, sequence };
        let prerequisites =
            self.list_prerequisites(self.set.derive_last_id(&payload_hash), write_id);
        let details = (prerequisites, ids);
        self.plan.records.push(Record::with_details(self.unix_ms, &operation, details));
    }

    /// Adds the restriction of the request `request_id`, unless an earlier attempt has. A restricted
    /// payload gets one too, since a concurrent write may lift the others.
    pub(super) fn add_restriction(
        &mut self,
        payload_hash: Hash,
        request_id: Hash,
        write_id: Option<Hash>,
    ) {
        let id = RestrictionId::Request(request_id.get_prefix());
        if self.set.has_restriction(&payload_hash, id) {
            return self.plan.records.extend(self.list_restriction_records(&payload_hash));
        }
        let sequence = (self.set.get_activation_sequence(&payload_hash) + 1) | 1;
        self.add_restriction_record(payload_hash, sequence, &[id], write_id);
    }

    /// Lifts the payload's restrictions that this node has, and confirms the earlier lifts.
    pub(super) fn lift_restrictions(&mut self, payload_hash: Hash) {
        let sequence = self.set.get_activation_sequence(&payload_hash) + 1;
        for ids in self.set.list_active_restrictions(&payload_hash).chunks(MAX_LIFTED_COUNT) {
            self.add_restriction_record(payload_hash, sequence, ids, None);
        }
        self.plan.records.extend(self.list_restriction_records(&payload_hash));
    }

    /// Must precede each write that makes the payload live. An admin's write lifts the restrictions.
    /// Returns the write's value of [`Record::decode_observed_sequence`].
    pub(in crate::write::plan) fn authorize_selection(
        &mut self,
        payload_hash: Hash,
        requester: &Requester,
    ) -> Result<u32, SlotError> {
        if !requester.is_admin && self.set.is_activation_restricted(&payload_hash) {
            return Err(SlotError::DeactivatedByAdmin { payload_hash });
        }
        self.lift_restrictions(payload_hash);
        let sequence = self.set.get_activation_sequence(&payload_hash);
        Ok(if requester.is_admin { ADMIN_SEQUENCE } else { sequence })
    }
}
