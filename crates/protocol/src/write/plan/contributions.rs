//! The plans of pushes and retractions, and the rights of teams.
//!
//! A contribution belongs to the team of its prevailing add. Only the entry node checks rights, so
//! every stored record stays valid.

use mergemesh_crdt::{Add, Operation, OrSet, Record, Tag};
use mergemesh_types::{Hash, derive_contribution_id};

use super::{Plan, Planner};
use crate::write::{error::WriteError, request::Requester};

fn get_prevailing_add<'a>(set: &'a OrSet, contribution_id: &Hash) -> Option<(&'a Record, Add)> {
    set.get_tag(contribution_id)?.decode_adds().next()
}

/// Returns whether an admin retracted `revision` of the payload.
fn is_retracted_by_admin(set: &OrSet, payload_hash: &Hash, revision: u32) -> bool {
    if set.get_restriction(payload_hash, revision).is_some() {
        return true;
    }
    // Without a restriction, as in the first record format, a team other than the pushers' shows it.
    let retraction = set.get_retraction(payload_hash, revision).and_then(Record::decode_operation);
    let Some(Operation::Retract { team, .. }) = retraction else { return false };
    let tag = set.get_tag(&derive_contribution_id(payload_hash, revision));
    let teams: Vec<_> =
        tag.into_iter().flat_map(Tag::decode_adds).map(|(_, add)| add.team).collect();
    !teams.is_empty() && !teams.contains(&team)
}

impl Planner<'_> {
    pub(super) fn plan_push(
        &self,
        mut plan: Plan,
        set: &OrSet,
        mut add: Add,
        open_revision: u32,
        requester: &Requester,
    ) -> Result<Plan, WriteError> {
        let Add { payload, revision, weight, .. } = add;
        let contribution_id = derive_contribution_id(&payload.hash, revision);
        if revision < open_revision || set.is_removed(&payload.hash, revision) {
            return Err(WriteError::Retracted { contribution_id, open_revision });
        } else if revision > open_revision {
            return Err(WriteError::RevisionNotObserved { revision, open_revision });
        }
        let adds: Vec<_> =
            set.get_tag(&contribution_id).into_iter().flat_map(Tag::decode_adds).collect();
        if let Some(previous_revision) = revision.checked_sub(1) {
            let previous_id = derive_contribution_id(&payload.hash, previous_revision);
            if !requester.is_admin
                && adds.is_empty()
                && is_retracted_by_admin(set, &payload.hash, previous_revision)
            {
                return Err(WriteError::ResubmissionForbidden { contribution_id: previous_id });
            }
            let previous = get_prevailing_add(set, &previous_id).map(|(_, previous)| previous);
            if let Some(previous) = previous.filter(|_| requester.is_admin) {
                (add.team, add.label) = (previous.team, add.label.or(previous.label));
            }
        }
        let mut timestamp_ms = self.unix_ms;
        if let Some((record, prevailing)) = adds.first() {
            if prevailing.weight != weight {
                let weight = prevailing.weight;
                return Err(WriteError::WeightConflict { contribution_id, weight });
            }
            // A duplicate must not prevail, whatever this node's clock says or a survivor lacks.
            timestamp_ms = timestamp_ms.max(record.get_timestamp_ms() + 1);
            plan.records.extend((prevailing.team != add.team).then(|| (*record).clone()));
        }
        let own_add =
            adds.iter().find(|(_, other)| other.team == add.team && other.weight == weight);
        let create_record = || Record::new(timestamp_ms, &Operation::Add(add));
        plan.records.push(own_add.map_or_else(create_record, |own| own.0.clone()));
        Ok(Plan { subject_id: contribution_id, revision, is_duplicate: !adds.is_empty(), ..plan })
    }

    pub(super) fn plan_retraction(
        &self,
        pool_id: Hash,
        contribution_id: Hash,
        requester: &Requester,
    ) -> Result<Plan, WriteError> {
        let (mut plan, set) = self.plan_pool_copy(&pool_id)?;
        let tag =
            set.get_tag(&contribution_id).ok_or(WriteError::NotObserved { contribution_id })?;
        let (add_record, add) = tag.decode_adds().next().unzip();
        if let Some(add) = add.filter(|add| !requester.is_admin && add.team != requester.team) {
            return Err(WriteError::Forbidden { contribution_id, owner: add.team });
        }
        let (payload_hash, revision) = (tag.payload_hash, tag.revision);
        // The restriction is first, so that no node applies the retraction without it.
        if requester.is_admin {
            let restriction = Operation::RestrictResubmission { pool_id, payload_hash, revision };
            let existing = set.get_restriction(&payload_hash, revision).cloned();
            plan.records.push(existing.unwrap_or_else(|| self.create_record(&restriction)));
        }
        let existing = set.get_retraction(&payload_hash, revision);
        plan.records.push(existing.cloned().unwrap_or_else(|| {
            let team = requester.team.clone();
            self.create_record(&Operation::Retract { pool_id, payload_hash, revision, team })
        }));
        // The listing and a resubmission need the add. It is last, so that it never becomes live.
        plan.records.extend(add_record.cloned());
        Ok(Plan { subject_id: contribution_id, is_duplicate: existing.is_some(), ..plan })
    }
}
