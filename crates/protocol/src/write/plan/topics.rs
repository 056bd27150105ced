//! The topics on which a plan depends.

use std::collections::BTreeSet;

use mergemesh_crdt::{Operation, OrSet, SlotAction, SlotKey, SlotName};
use mergemesh_types::Hash;

use super::{Plan, Planner, policy::classify_request};
use crate::{
    wire::{Guard, Topic},
    write::{
        request::{SlotTarget, WriteRequest},
        tuning::MAX_PREPARE_SIZE,
    },
};

fn get_removal_topic(set: &OrSet, contribution_id: &Hash) -> Option<Topic> {
    set.get_tag(contribution_id).map(|tag| Topic::Removals(tag.payload_hash))
}

/// Lists the topics that decide the contribution's owners, slots and status.
fn list_contribution_topics(set: &OrSet, id: &Hash) -> Vec<Topic> {
    let slots = set.list_slots(id).into_iter().map(Topic::Slot);
    let own = [Topic::Pushes(*id), Topic::Selections(*id)];
    slots.chain(own).chain(get_removal_topic(set, id)).collect()
}

/// A retraction does not depend on other retractions, so it waits for none. `is_gated` is whether a
/// write may depend on annotations and ancestry.
fn list_request_topics(
    set: &OrSet,
    request: &WriteRequest,
    subject_id: &Hash,
    is_gated: bool,
) -> Vec<Topic> {
    let list_push_topics = |payload_hash| {
        [list_contribution_topics(set, subject_id), vec![Topic::Removals(payload_hash)]].concat()
    };
    match request {
        WriteRequest::Push { payload, requester, .. } => {
            let slot = SlotKey::for_implicit(requester.team.clone(), *subject_id);
            [list_push_topics(payload.hash), vec![Topic::Slot(slot)]].concat()
        }
        WriteRequest::SlotPush(push) => {
            let target_topics = match &push.target {
                SlotTarget::Implicit => Vec::new(),
                SlotTarget::Named(name) => {
                    let (team, name) = (push.requester.team.clone(), SlotName::Named(name.clone()));
                    vec![Topic::Slot(SlotKey { team, name })]
                }
                SlotTarget::Replaces(id) => list_contribution_topics(set, id),
            };
            [list_push_topics(push.payload.hash), target_topics].concat()
        }
        WriteRequest::Activate { contribution_id, .. }
        | WriteRequest::Deactivate { contribution_id, .. } => {
            let stagings = set.list_pending_stagings(contribution_id).into_iter();
            let ids = stagings.filter_map(|staging| staging.replaced_id).chain([*contribution_id]);
            ids.flat_map(|id| list_contribution_topics(set, &id)).collect()
        }
        WriteRequest::Retract { contribution_id, .. } => vec![Topic::Pushes(*contribution_id)],
        WriteRequest::RetractTeam(request) => {
            let ids = request.contribution_ids.iter();
            ids.flat_map(|id| [Topic::Pushes(*id), Topic::Selections(*id)]).collect()
        }
        WriteRequest::DeactivateTeam(request) => {
            let ids = request.contribution_ids.iter();
            ids.flat_map(|id| list_contribution_topics(set, id)).collect()
        }
        WriteRequest::Rollback { contributions, .. } => {
            contributions.iter().map(|entry| Topic::Removals(entry.payload_hash)).collect()
        }
        WriteRequest::Fork(request) => {
            let entries = request.contributions.iter().chain(request.ancestry.folded.iter());
            (entries.map(|it| Topic::Removals(it.payload_hash)))
                .chain(is_gated.then_some(Topic::Ancestry))
                .chain(request.has_new_base().then_some(Topic::Policy))
                .chain([Topic::Files, Topic::PoolName(request.definition.name.clone())])
                .collect()
        }
        WriteRequest::Promote(request) => {
            let removals = request.contributions.iter().map(|it| Topic::Removals(it.payload_hash));
            let gates = [Topic::Annotations(request.version.set_digest), Topic::Ancestry];
            let gates = gates.into_iter().filter(|_| is_gated);
            removals.chain([Topic::VersionName(request.name.clone())]).chain(gates).collect()
        }
        WriteRequest::Annotate(request) => vec![Topic::Annotations(request.set_digest)],
        WriteRequest::Pin { pin, requester, contributions, .. } => {
            let checked = contributions.iter().filter(|_| !requester.is_admin);
            let removals = checked.map(|it| Topic::Removals(it.payload_hash));
            removals.chain([Topic::VersionName(pin.name.clone())]).collect()
        }
        WriteRequest::Unpin { name, .. } => vec![Topic::VersionName(name.clone())],
        WriteRequest::SetFiles(_) => vec![Topic::Files],
        WriteRequest::SetPolicy { .. } => vec![Topic::Policy],
        WriteRequest::CreatePool { name, .. } => vec![Topic::PoolName(name.clone())],
        WriteRequest::Revoke(_)
        | WriteRequest::AddFleetFacts(_)
        | WriteRequest::SoftDeletePool { .. }
        | WriteRequest::PurgePool { .. }
        | WriteRequest::RestorePool { .. } => Vec::new(),
    }
}

impl Planner<'_> {
    /// Lists the slots of pool `pool_id` that `plan` writes, and what would make a write invalid.
    fn list_written_topics(&self, pool_id: &Hash, set: &OrSet, plan: &Plan) -> Vec<Topic> {
        let (stored, mut topics) = (self.records.get_stored(), Vec::new());
        for record in plan.records.iter().filter(|it| !stored.has_record(it.get_id())) {
            let Some(Operation::WriteSlots(part)) = record.decode_operation() else { continue };
            for write in part.writes.into_iter().filter(|_| part.pool_id == *pool_id) {
                let is_selection = write.action == SlotAction::Select;
                topics.extend(
                    get_removal_topic(set, &write.contribution_id).filter(|_| is_selection),
                );
                topics.extend([Topic::Selections(write.contribution_id), Topic::Slot(write.slot)]);
            }
        }
        topics
    }

    /// `ancestor_payload_hashes` are the payloads whose removal in an ancestor would refuse the plan.
    pub(super) fn create_guard(
        &self,
        request: &WriteRequest,
        plan: &Plan,
        ancestor_payload_hashes: BTreeSet<Hash>,
    ) -> Guard {
        let pool_id = request.get_pool_id().unwrap_or(plan.subject_id);
        let (pool, empty_set) = (self.pools.get_pool(&pool_id), OrSet::default());
        let set = pool.map_or(&empty_set, |pool| &pool.contributions);
        // Annotations need wire version 6.
        let is_gated = self.records.get_fleet_facts().is_finalized(6);
        let mut topics =
            BTreeSet::from_iter(list_request_topics(set, request, &plan.subject_id, is_gated));
        if matches!(
            request,
            WriteRequest::SlotPush(_)
                | WriteRequest::Activate { .. }
                | WriteRequest::Deactivate { .. }
                | WriteRequest::DeactivateTeam(_)
                | WriteRequest::Rollback { .. }
        ) {
            topics.insert(Topic::Slot(SlotKey::for_rollbacks()));
        }
        topics.extend(self.list_written_topics(&pool_id, set, plan));
        if self.records.get_fleet_facts().is_finalized(7) {
            topics.extend(ancestor_payload_hashes.into_iter().map(Topic::AncestorRemovals));
        }
        let creation = pool.and_then(|pool| pool.get_any_creation());
        topics.extend(creation.map(|(_, definition)| Topic::PoolName(definition.name.clone())));
        if classify_request(request).is_some_and(|(_, requester, _)| !requester.is_admin) {
            topics.insert(Topic::Policy);
        }
        let limit = pool.and_then(|pool| pool.policy.get_policy()?.max_live);
        let limited_slot = limit.and(plan.limited_slots.first());
        topics.extend(limited_slot.map(|(_, slot)| Topic::LiveSlots(slot.team.clone())));
        let blob_size = postcard::to_stdvec(&plan.blobs).expect("a blob is serializable").len();
        Guard::new(self.pools, pool_id, topics, MAX_PREPARE_SIZE.saturating_sub(blob_size))
    }
}
