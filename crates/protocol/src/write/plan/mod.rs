//! Checks a request against this node's records, and derives what the replicas must store.
//!
//! A plan is a pure function of the request, the records and the clock.

mod ancestry;
mod annotations;
mod channels;
mod contributions;
mod files;
mod fleet;
mod fork;
mod inactive_payloads;
mod named_versions;
mod overlap;
mod pinned_payloads;
mod pins;
mod policy;
mod pools;
mod recall;
mod sizes;
mod slots;
#[cfg(test)]
mod tests;
mod topics;

use std::collections::BTreeSet;

use mergemesh_crdt::{Add, Operation, Pools, Record, SlotKey};
use mergemesh_types::{BlobRef, Hash, PayloadId, Weight};

pub(super) use self::sizes::compute_message_size;
use self::{contributions::check_weight, slots::SlotPlanner};
pub use self::{
    overlap::{check_equivalent_payload, check_folded_run},
    slots::compute_rollback_write_id,
};
use super::{
    error::WriteError,
    request::{SlotAck, SlotGuard, WriteRequest},
};
use crate::{
    records::Records,
    wire::{Guard, LeasedBlob},
};

#[derive(Clone, Default)]
pub(super) struct Plan {
    pub blobs: Vec<LeasedBlob>,
    /// The base of an existing pool, if `blobs` has it.
    pub base: Option<BlobRef>,
    /// Those of `blobs` that no client has uploaded, and that every node may have evicted.
    pub recalled: recall::RecalledBlobs,
    /// The payloads without a reachable holder, which a team's deactivation does not lease.
    pub lost_ids: BTreeSet<PayloadId>,
    /// The write's records, and those that it depends on, so that each replica is whole by itself.
    /// An existing record is reused, so retries do not grow the record set.
    pub records: Vec<Record>,
    /// What the plan has observed. It is empty in phase two.
    pub guard: Guard,
    pub subject_id: Hash,
    pub revision: u32,
    pub is_duplicate: bool,
    /// Whether the duplicate is of this activation, rollback or fork, and not of another request.
    pub has_earlier_attempt: bool,
    pub slots: SlotAck,
    /// The batch by which a team's removal empties its slots of contributions that stay live.
    pub shared_write_id: Option<Hash>,
    /// The slots by which a push or an activation raises its team's count of live ones.
    pub filled_slots: Vec<SlotKey>,
    /// Those of `filled_slots` that a policy counts, each with the pool id.
    pub limited_slots: Vec<(Hash, SlotKey)>,
}

impl Plan {
    /// A removal or a policy is valid without the pool's base, and must get through when that is lost.
    pub fn omit_base(&mut self) {
        let base = self.base.take();
        self.blobs.retain(|leased| Some(leased.blob) != base);
    }
}

pub(super) struct Planner<'a> {
    pools: &'a Pools,
    records: &'a Records,
    /// The timestamp of new records.
    unix_ms: u64,
    /// See [`Plan::lost_ids`].
    lost_ids: BTreeSet<PayloadId>,
}

impl<'a> Planner<'a> {
    pub fn new(records: &'a Records, unix_ms: u64) -> Self {
        Self { pools: records.get_pools(), records, unix_ms, lost_ids: BTreeSet::new() }
    }

    /// Plans `request` again, without the payloads that its `previous` plan has found lost.
    pub fn replan_write(self, request: &WriteRequest, previous: &Plan) -> Result<Plan, WriteError> {
        Self { lost_ids: previous.lost_ids.clone(), ..self }.plan_write(request)
    }

    pub fn plan_write(&self, request: &WriteRequest) -> Result<Plan, WriteError> {
        let mut plan = match request {
            WriteRequest::CreatePool { name, recipe, base, deletion_count, base_versions } => {
                let plan = self.plan_creation(name, recipe, *base)?;
                let plan = self.apply_deletion_count(plan, name, *deletion_count)?;
                self.add_base_ancestry(plan, base_versions)?
            }
            WriteRequest::SetFiles(files) => self.plan_files(files)?,
            WriteRequest::Revoke(revocation) => {
                let existing = self.records.get_revocations().get_record(&revocation.tokens);
                let create_record = || self.create_record(&Operation::Revoke(revocation.clone()));
                let records = vec![existing.cloned().unwrap_or_else(create_record)];
                Plan { records, is_duplicate: existing.is_some(), ..Plan::default() }
            }
            WriteRequest::AddFleetFacts(facts) => self.plan_fleet_facts(facts),
            WriteRequest::SoftDeletePool { pool_id, revision, head } => {
                self.plan_deletion(*pool_id, *revision, *head)?
            }
            WriteRequest::PurgePool { pool_id, revision, purge_count, head } => {
                self.plan_purge(*pool_id, *revision, *purge_count, *head)?
            }
            WriteRequest::RestorePool {
                pool_id,
                revision,
                purge_count,
                head,
                skipped_blobs,
                pinned_ids,
                ..
            } => self.plan_restore(
                *pool_id,
                *revision,
                *purge_count,
                *head,
                skipped_blobs,
                pinned_ids,
            )?,
            WriteRequest::Push {
                pool_id,
                payload,
                revision,
                weight,
                label,
                details,
                requester,
            } => self.plan_slots(*pool_id, |planner| {
                let revision =
                    revision.unwrap_or_else(|| planner.set.get_open_revision(&payload.hash));
                let (team, label) = (requester.team.clone(), label.clone());
                let add = Add {
                    pool_id: *pool_id,
                    payload: *payload,
                    revision,
                    weight: weight.unwrap_or(Weight::ONE),
                    team,
                    label,
                };
                check_weight(planner.plan_push(add, *details, requester)?, *weight)
            })?,
            WriteRequest::SlotPush(push) => {
                self.plan_slots(push.pool_id, |planner| planner.plan_slot_push(push))?
            }
            WriteRequest::Activate { pool_id, contribution_id, weight, requester, guard } => {
                self.plan_slots(*pool_id, |planner| {
                    planner.plan_activation(*contribution_id, *weight, requester, *guard)
                })?
            }
            WriteRequest::Deactivate { pool_id, contribution_id, requester, guard } => self
                .plan_slots(*pool_id, |planner| {
                    planner.plan_deactivation(*contribution_id, requester, *guard)
                })?,
            WriteRequest::Rollback { pool_id, contributions, slots, heads, request_id, .. } => self
                .plan_slots(*pool_id, |planner| {
                    planner.plan_rollback(contributions, slots, heads, *request_id)
                })?,
            WriteRequest::Pin {
                pin, is_digest_explicit, head, request_id, contributions, ..
            } => {
                let mut plan = self.plan_pin(pin, *is_digest_explicit, *head, *request_id)?;
                let version = pin.get_version();
                self.lease_pinned_payloads(&mut plan, &pin.pool_id, &version, contributions)?;
                plan
            }
            WriteRequest::Promote(request) => self.plan_promotion(request)?,
            WriteRequest::Annotate(request) => self.plan_annotation(request)?,
            WriteRequest::RetractTeam(request) => {
                self.plan_slots(request.pool_id, |planner| planner.plan_team_retraction(request))?
            }
            WriteRequest::DeactivateTeam(request) => {
                self.plan_slots(request.pool_id, |planner| planner.plan_team_deactivation(request))?
            }
            WriteRequest::Fork(request) => self.plan_fork(request)?,
            WriteRequest::SetPolicy { pool_id, head, request_id, team, policy } => {
                self.plan_policy(*pool_id, *head, *request_id, team, policy)?
            }
            WriteRequest::Unpin { pool_id, name, set_digest, revision, head } => {
                self.plan_unpin(*pool_id, name, *set_digest, *revision, *head)?
            }
            WriteRequest::Retract { pool_id, contribution_id, requester, conflict_id } => self
                .plan_slots(*pool_id, |planner| {
                    planner.plan_retraction(*contribution_id, requester, *conflict_id)
                })?,
        };
        match (self.check_policy(request, &mut plan), request) {
            // This may be the retry of a saved activation, which a policy must not refuse.
            (Err(_), WriteRequest::Activate { pool_id, contribution_id, guard, .. })
                if plan.is_duplicate && *guard == SlotGuard::default() =>
            {
                plan = self.plan_slots(*pool_id, |it| it.confirm_activation(*contribution_id))?;
            }
            (result, _) => result?,
        }
        self.check_named_set(request, &plan)?;
        let ancestor_payload_hashes = self.check_overlap(request, &plan)?;
        self.lease_inactive_payloads(request, &mut plan)?;
        sizes::check_record_sizes(&plan.records)?;
        plan.blobs.extend(request.list_uploaded_blobs().into_iter().map(|blob| LeasedBlob {
            blob,
            must_reverify: true,
            is_awaited: true,
        }));
        plan.guard = self.create_guard(request, &plan, ancestor_payload_hashes);
        Ok(plan)
    }

    fn plan_slots(
        &self,
        pool_id: Hash,
        plan_write: impl FnOnce(SlotPlanner) -> Result<Plan, WriteError>,
    ) -> Result<Plan, WriteError> {
        let (plan, set) = self.plan_pool_copy(&pool_id)?;
        let plan = Plan { lost_ids: self.lost_ids.clone(), ..plan };
        let is_finalized = self.records.get_fleet_facts().is_finalized(6);
        let (unix_ms, has_rollback_slot) =
            (self.unix_ms, self.records.get_fleet_facts().is_finalized(7));
        plan_write(SlotPlanner { pool_id, set, plan, unix_ms, is_finalized, has_rollback_slot })
    }

    fn create_record(&self, operation: &Operation) -> Record {
        Record::new(self.unix_ms, operation)
    }
}
