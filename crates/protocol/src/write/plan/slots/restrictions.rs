//! After an admin's deactivation, only an admin makes the payload live again.
//!
//! The restriction belongs to the payload, so it covers every slot, team and revision.

use mergemesh_crdt::{ADMIN_SEQUENCE, Operation, Record};
use mergemesh_types::Hash;

use super::SlotPlanner;
use crate::write::{error::SlotError, request::Requester};

impl SlotPlanner<'_> {
    /// Returns the record that has set or lifted the restriction of the contribution's payload.
    pub(super) fn get_restriction_record(&self, contribution_id: &Hash) -> Option<Record> {
        let payload_hash = &self.set.get_tag(contribution_id)?.payload_hash;
        Some(self.set.get_activation_restriction(payload_hash)?.1.clone())
    }

    /// Adds the record that gives the payload's restriction the state `is_restricted`. A node
    /// publishes its effect together with the batch of `write_id`, and those that have replaced the payload.
    pub(super) fn set_restriction(
        &mut self,
        payload_hash: Hash,
        is_restricted: bool,
        write_id: Option<Hash>,
    ) {
        let current = self.set.get_activation_restriction(&payload_hash);
        if self.set.is_activation_restricted(&payload_hash) == is_restricted {
            return self.plan.records.extend(current.map(|(_, record)| record.clone()));
        }
        let sequence = current.map_or(0, |(sequence, _)| *sequence).saturating_add(1);
        let restriction =
            Operation::RestrictActivation { pool_id: self.pool_id, payload_hash, sequence };
        let prerequisites =
            self.list_prerequisites(self.set.derive_last_id(&payload_hash), write_id);
        self.plan.records.push(Record::with_details(self.unix_ms, &restriction, prerequisites));
    }

    /// Must precede each write that makes the payload live. An admin's write lifts the restriction.
    /// Returns the write's value of [`Record::decode_observed_sequence`].
    pub(in crate::write::plan) fn authorize_selection(
        &mut self,
        payload_hash: Hash,
        requester: &Requester,
    ) -> Result<u32, SlotError> {
        if !requester.is_admin && self.set.is_activation_restricted(&payload_hash) {
            return Err(SlotError::DeactivatedByAdmin { payload_hash });
        }
        self.set_restriction(payload_hash, false, None);
        let sequence = self.set.get_activation_restriction(&payload_hash).map_or(0, |it| it.0);
        Ok(if requester.is_admin { ADMIN_SEQUENCE } else { sequence })
    }
}
