//! Requests that write to slots: replacements, staging, activations, deactivations and rollbacks.

use std::time::Duration;

use mergemesh_crdt::{OrSet, SlotKey, SlotName};
use mergemesh_protocol::{Event, SlotGuard, SlotPush, SlotTarget, WriteRequest};
use mergemesh_types::{ContributionSet, Hash, Weight};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{ADMIN_TEAM, Push, RETRY_COUNT, create_requester, describe_payload};
use crate::{driver::Version, world::World};

/// Few names, so that concurrent writes collide.
const SLOT_COUNT: u32 = 2;
/// Most requests name one of this many recent pushes or versions, which are not retracted yet.
const RECENT_COUNT: usize = 6;

impl World {
    pub(super) fn draw_slot_request(&mut self, pool_id: Hash) {
        self.record_served_version(pool_id);
        let pushes = self.workload.pushes.iter().rev().filter(|push| push.pool_id == pool_id);
        let count = if self.rng.random_bool(0.8) { RECENT_COUNT } else { usize::MAX };
        let earlier = pushes.take(count).choose(&mut self.rng).copied();
        match (self.rng.random_range(0..100), earlier) {
            (0..25, Some(push)) => self.draw_activation(push),
            (25..40, _) => self.draw_rollback(pool_id),
            (40..42, Some(push)) => self.request_retained_payload(push),
            (42..57, _) => self.draw_promotion(pool_id),
            _ => {
                let (team, target) = self.draw_target(earlier);
                // Several pushes observe one head, or follow each other faster than they spread.
                let count = if self.draw_bool(0.7) { 1 } else { self.rng.random_range(2..5) };
                self.draw_slot_push(pool_id, team, &target, earlier);
                for _ in 1..count {
                    let (delay, target) = (self.draw_duration(0.0001..2.0), target.clone());
                    self.schedule_task(delay, move |world| {
                        world.draw_slot_push(pool_id, team, &target, earlier)
                    });
                }
            }
        }
    }

    pub(super) fn record_served_version(&mut self, pool_id: Hash) {
        let node = self.draw_node();
        let process = self.hosts[node].process.as_ref();
        let served = process.and_then(|process| process.pools.get(&pool_id)?.get_served());
        self.workload.versions.extend(served.map(|version| (pool_id, version.clone())));
    }

    pub(super) fn draw_recent_version(&mut self, pool_id: Hash) -> Option<Version> {
        let versions = self.workload.versions.iter().rev().filter(|(id, _)| *id == pool_id);
        let count = *[1, RECENT_COUNT, RECENT_COUNT, 4 * RECENT_COUNT].choose(&mut self.rng)?;
        versions.take(count).choose(&mut self.rng).map(|(_, version)| version.clone())
    }

    pub(crate) fn get_contributions(&self, node: usize, pool_id: &Hash) -> Option<&OrSet> {
        let process = self.hosts[node].process.as_ref()?;
        Some(&process.core.get_pools().get_pool(pool_id)?.contributions)
    }

    /// Reads a head from a random node, as the command line does. Some HTTP clients send none.
    fn draw_guard(&mut self, pool_id: Hash, get_head: impl FnOnce(&OrSet) -> Hash) -> SlotGuard {
        let (node, request_id) = (self.draw_node(), Hash(self.rng.random()));
        let head =
            self.get_contributions(node, &pool_id).map(|set| set.create_client_head(get_head(set)));
        if head.is_none() || self.draw_bool(0.2) {
            return SlotGuard::default();
        }
        self.observe_head_read(node, request_id);
        SlotGuard { head, request_id: Some(request_id) }
    }

    /// Sometimes even the first attempt arrives long after the client has read its head.
    pub(super) fn send_guarded_request(&mut self, request: WriteRequest) {
        if self.draw_bool(0.1) {
            let delay = self.draw_duration(0.1..30.0);
            self.send_later(delay, request, RETRY_COUNT);
        } else {
            self.send_with_duplicates(request);
        }
    }

    fn draw_optional_weight(&mut self) -> Option<Weight> {
        self.draw_bool(0.3).then(|| self.draw_weight())
    }

    fn draw_requesting_team(&mut self, push: Push) -> u32 {
        if self.draw_bool(0.8) { push.team } else { self.draw_team() }
    }

    fn draw_target(&mut self, earlier: Option<Push>) -> (u32, SlotTarget) {
        match (self.rng.random_range(0..10), earlier) {
            (0, _) => (self.draw_team(), SlotTarget::Implicit),
            (1..4, Some(push)) => {
                (self.draw_requesting_team(push), SlotTarget::Replaces(push.get_contribution_id()))
            }
            _ => {
                let name = format!("slot{}", self.rng.random_range(0..SLOT_COUNT));
                (self.draw_team(), SlotTarget::Named(name))
            }
        }
    }

    fn draw_slot_push(
        &mut self,
        pool_id: Hash,
        team: u32,
        target: &SlotTarget,
        other: Option<Push>,
    ) {
        let push = match other.filter(|_| self.draw_bool(0.15)) {
            Some(push) => Push { team, ..push },
            None => {
                Push { pool_id, payload: self.draw_blob(), revision: 0, weight: Weight::ONE, team }
            }
        };
        self.workload.pushes.push(push);
        let requester = create_requester(team);
        let guard = match target {
            SlotTarget::Implicit => SlotGuard::default(),
            SlotTarget::Replaces(id) => {
                self.draw_guard(pool_id, |set| set.get_contribution_head(id))
            }
            SlotTarget::Named(name) => {
                let (team, name) = (requester.team.clone(), SlotName::Named(name.clone()));
                self.draw_guard(pool_id, |set| set.get_slot_head(&SlotKey { team, name }))
            }
        };
        let request = WriteRequest::SlotPush(SlotPush {
            pool_id,
            payload: push.payload,
            revision: Some(push.revision),
            weight: self.draw_optional_weight(),
            label: None,
            details: describe_payload(push.payload),
            requester,
            target: target.clone(),
            is_staged: *target == SlotTarget::Implicit || self.draw_bool(0.15),
            guard,
        });
        self.send_guarded_request(request);
    }

    fn draw_activation(&mut self, push: Push) {
        let (pool_id, contribution_id) = (push.pool_id, push.get_contribution_id());
        let requester = create_requester(self.draw_requesting_team(push));
        let guard = self.draw_guard(pool_id, |set| set.get_contribution_head(&contribution_id));
        let request = if self.draw_bool(0.6) {
            let weight = self.draw_optional_weight();
            WriteRequest::Activate { pool_id, contribution_id, weight, requester, guard }
        } else {
            WriteRequest::Deactivate { pool_id, contribution_id, requester, guard }
        };
        self.send_guarded_request(request);
    }

    /// Rolls back to a recent version, usually to its variant without the retracted contributions.
    fn draw_rollback(&mut self, pool_id: Hash) {
        let Some(version) = self.draw_recent_version(pool_id) else { return };
        let (node, request_id) = (self.draw_node(), Hash(self.rng.random()));
        let is_exact = self.draw_bool(0.3);
        let Some(set) = self.get_contributions(node, &pool_id) else { return };
        let contributions: ContributionSet = (version.contributions.iter().copied())
            .filter(|entry| is_exact || set.get_saved_by_id(&entry.contribution_id).is_some())
            .collect();
        // A version of an earlier release has no slots.
        let slots = Some(version.slots).filter(|_| request_id.0[0] >= 32).unwrap_or_default();
        let assignment = set.assign_slots(&contributions, &slots);
        let writes =
            assignment.map(|it| set.plan_rollback(&contributions, &it)).unwrap_or_default();
        let heads = set.list_rollback_heads(&writes).into_iter().collect();
        self.observe_head_read(node, request_id);
        let request = WriteRequest::Rollback {
            pool_id,
            set_digest: Hash::default(),
            contributions,
            slots,
            heads,
            request_id,
        };
        self.send_guarded_request(request);
        if let Some(write) = writes.choose(&mut self.rng)
            && self.draw_bool(0.3)
        {
            let target = SlotTarget::Replaces(write.previous_id.unwrap_or(write.contribution_id));
            self.draw_slot_push(pool_id, ADMIN_TEAM, &target, None);
        }
    }

    /// Reads the earlier versions whose payloads only other nodes have.
    pub fn read_replaced_payloads(&mut self, node: usize) {
        self.schedule_work(node, Duration::ZERO, move |world| {
            let Some(process) = &world.hosts[node].process else { return };
            let ledger = &process.observation.ledger;
            let tags = ledger.iter_pools().flat_map(|(pool_id, _)| ledger.iter_replaced(pool_id));
            let payloads =
                tags.filter(|tag| process.get_file(tag.payload_hash).is_none()).filter_map(|tag| {
                    let mut files =
                        world.iter_processes().map(|(_, it)| it.get_file(tag.payload_hash));
                    Some(files.find_map(|file| file)?.blob.get_payload())
                });
            let event = Event::RetainedBlobsNeeded(payloads.collect());
            world.deliver_event(node, event);
        });
    }

    /// A read of an earlier version makes its node fetch the replaced payloads that it lacks.
    fn request_retained_payload(&mut self, push: Push) {
        let node = self.draw_node();
        self.schedule_work(node, Duration::ZERO, move |world| {
            let set = world.get_contributions(node, &push.pool_id);
            if set.is_some_and(|set| set.get_saved(&push.payload.hash).is_some()) {
                world.deliver_event(node, Event::RetainedBlobsNeeded(vec![push.payload]));
            }
        });
    }
}
