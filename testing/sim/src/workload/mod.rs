//! What the clients ask for.

mod admin;
mod channels;
mod governance;
mod members;
mod pools;
mod slots;

use std::time::Duration;

use mergemesh_crdt::{AddDetails, Pin};
use mergemesh_protocol::{Requester, WriteAck, WriteRequest};
use mergemesh_types::{BlobRef, Hash, Norm, Weight, derive_contribution_id};
use rand::{RngExt, seq::IndexedRandom};

pub(crate) use self::pools::is_recipe_supported;
use crate::{clients::Attempt, driver::Version, world::World};

const RETRY_COUNT: u32 = 3;
const TEAM_COUNT: u32 = 3;
const ADMIN_TEAM: u32 = 0;
/// Convergence is promised only while the missing bytes fit through a link, so all payloads
/// together take this long on the slowest one.
const TOTAL_TRANSFER_SECONDS: f64 = 5.0;
const SMALL_PAYLOAD_SIZE: u64 = 100;

#[derive(Default)]
pub(crate) struct Workload {
    /// Whether the random requests and their retries have ended.
    has_ended: bool,
    pub pool_ids: Vec<Hash>,
    /// If set, the name of the encoding of every push that is not chained.
    pub encoding_name: Option<&'static str>,
    pub acks: Vec<Acknowledgement>,
    bases: Vec<BlobRef>,
    bundles: Vec<BlobRef>,
    pushes: Vec<Push>,
    pins: Vec<Pin>,
    /// Versions that some node has served, each with its pool id.
    versions: Vec<(Hash, Version)>,
    /// The set of each pin, by its digest.
    pinned_sets: std::collections::BTreeMap<Hash, mergemesh_types::ContributionSet>,
    /// By manifest hash, the contribution ids of each version that a request has tried to pin.
    pub manifests: std::collections::BTreeMap<Hash, Vec<Hash>>,
    total_size: u64,
}

pub(crate) struct Acknowledgement {
    pub attempt: Attempt,
    pub subject_id: Hash,
    pub time: Duration,
}

#[derive(Clone, Copy)]
pub(crate) struct Push {
    pub pool_id: Hash,
    pub payload: BlobRef,
    pub revision: u32,
    pub weight: Weight,
    pub team: u32,
}

pub(crate) fn create_requester(team: u32) -> Requester {
    Requester { team: format!("team{team}"), is_admin: team == ADMIN_TEAM }
}

/// Gives each payload a norm from 0 to 3.
pub(crate) fn describe_payload(payload: BlobRef) -> AddDetails {
    AddDetails {
        norm: Norm::try_from(f32::from(payload.hash.0[0] % 4)).ok(),
        ..AddDetails::default()
    }
}

impl Push {
    pub fn create_request(&self, revision: Option<u32>) -> WriteRequest {
        let (Self { pool_id, payload, weight, .. }, requester) =
            (*self, create_requester(self.team));
        WriteRequest::Push {
            pool_id,
            payload,
            revision,
            weight: Some(weight),
            label: None,
            details: describe_payload(payload),
            requester,
        }
    }

    fn get_contribution_id(&self) -> Hash {
        derive_contribution_id(&self.payload.hash, self.revision)
    }

    pub fn create_retraction(&self) -> WriteRequest {
        let contribution_id = self.get_contribution_id();
        let requester = create_requester(self.team);
        WriteRequest::Retract {
            pool_id: self.pool_id,
            contribution_id,
            requester,
            conflict_id: None,
        }
    }
}

impl Workload {
    pub fn record_ack(&mut self, attempt: &Attempt, ack: &WriteAck, time: Duration) {
        match attempt.request {
            WriteRequest::CreatePool { .. }
            | WriteRequest::RestorePool { .. }
            | WriteRequest::Fork(_) => self.add_pool(ack.subject_id),
            WriteRequest::PurgePool { pool_id, .. } => self.pool_ids.retain(|id| *id != pool_id),
            _ => {}
        }
        self.acks.push(Acknowledgement {
            attempt: attempt.clone(),
            subject_id: ack.subject_id,
            time,
        });
    }

    fn add_pool(&mut self, pool_id: Hash) {
        if !self.pool_ids.contains(&pool_id) {
            self.pool_ids.push(pool_id);
        }
    }

    /// Iterates over the payloads that `team` has tried to push to the pool, the latest first.
    pub fn iter_team_payloads(&self, pool_id: Hash, team: &str) -> impl Iterator<Item = BlobRef> {
        let is_own =
            move |push: &&Push| push.pool_id == pool_id && create_requester(push.team).team == team;
        self.pushes.iter().rev().filter(is_own).map(|push| push.payload)
    }

    #[cfg(test)]
    pub fn add_push(&mut self, push: Push) {
        self.pushes.push(push);
    }

    pub fn get_latest_payload(&self) -> Option<Hash> {
        self.pushes.last().map(|push| push.payload.hash)
    }
}

impl World {
    fn draw_blob(&mut self) -> BlobRef {
        let max_size = self.scenario.max_payload_size as f64;
        let size = self.draw_log_uniform(max_size / 30.0..max_size) as u64;
        let total_limit = (self.scenario.link_rates.start * TOTAL_TRANSFER_SECONDS) as u64;
        let size =
            if self.workload.total_size + size < total_limit { size } else { SMALL_PAYLOAD_SIZE };
        self.workload.total_size += size;
        BlobRef { hash: Hash(self.rng.random()), size }
    }

    /// Starts the random requests, which continue until [`Self::end_workload`].
    pub fn start_workload(&mut self) {
        self.workload.bases = vec![self.draw_blob(), self.draw_blob()];
        let small_bundle = BlobRef { hash: Hash(self.rng.random()), size: SMALL_PAYLOAD_SIZE };
        self.workload.bundles = vec![small_bundle, self.draw_blob()];
        self.schedule_request();
    }

    pub fn end_workload(&mut self) {
        self.workload.has_ended = true;
    }

    /// Sends a request after `delay`, unless it is a random request and those have ended by then.
    pub fn send_later(&mut self, delay: Duration, request: WriteRequest, retry_count: u32) {
        let node = self.draw_node();
        self.schedule_task(delay, move |world| {
            if retry_count > RETRY_COUNT || !world.workload.has_ended {
                let node = world.draw_lagging_node().unwrap_or(node);
                world.send_request(node, request, retry_count);
            }
        });
    }

    /// Sometimes returns a node whose fsyncs are slow, so that its stored records are stale.
    fn draw_lagging_node(&mut self) -> Option<usize> {
        let is_lagging = |node: &usize| !self.faults.get_condition(*node).disk_delay.is_zero();
        let node = self.list_nodes().find(is_lagging)?;
        self.draw_bool(0.3).then_some(node)
    }

    fn schedule_request(&mut self) {
        let gap = self.draw_gap(self.scenario.mean_write_gap);
        self.schedule_task(gap, |world| {
            if !world.workload.has_ended {
                world.draw_request();
                world.schedule_request();
            }
        });
    }

    /// Some clients also send a copy through another node, at once or much later.
    fn send_with_duplicates(&mut self, request: WriteRequest) {
        while self.draw_bool(0.15) {
            let delay = self.draw_duration(0.0001..30.0);
            self.send_later(delay, request.clone(), RETRY_COUNT);
        }
        self.send_later(Duration::ZERO, request, RETRY_COUNT);
    }

    fn draw_request(&mut self) {
        let Some(&pool_id) = self.workload.pool_ids.choose(&mut self.rng) else {
            return self.create_pools();
        };
        let governance_share = self.scenario.governance_request_share;
        if governance_share > 0.0 && self.draw_bool(governance_share) {
            return self.draw_governance_request(pool_id);
        }
        if self.draw_bool(self.scenario.slot_request_share) {
            // Most writes go to one pool, so that they collide.
            let pool_id = if self.draw_bool(0.7) { self.workload.pool_ids[0] } else { pool_id };
            return self.draw_slot_request(pool_id);
        }
        // Recent pushes are still spreading, which is when races occur.
        let pushes = &self.workload.pushes;
        let start = if self.rng.random() { 0 } else { pushes.len().saturating_sub(3) };
        let earlier = pushes[start..].choose(&mut self.rng).copied();
        match (self.rng.random_range(0..100), earlier) {
            (0..25, Some(push)) => {
                let team = if self.draw_bool(0.8) { push.team } else { self.draw_team() };
                self.send_with_duplicates(Push { team, ..push }.create_retraction());
            }
            (25..35, Some(push)) => {
                let (weight, team) = (self.draw_weight(), self.draw_team());
                self.send_push(Push { pool_id, weight, team, ..push });
            }
            (35..45, Some(push)) => self.resubmit_payload(push),
            (45..47, _) => self.create_pools(),
            (47 | 65 | 66, _) => self.delete_pool(pool_id),
            (48..50, _) => {
                let (node, is_query) = (self.draw_node(), self.rng.random());
                self.send_lookup(node, is_query);
            }
            (50..52, _) if !self.scenario.is_scale_test => {
                for _ in 0..self.rng.random_range(3..15) {
                    self.push_new_payload(pool_id);
                }
            }
            (52, _) if !self.scenario.is_scale_test => self.start_retraction_stream(pool_id),
            (67..70, _) if !self.scenario.is_scale_test => {
                let node = self.draw_node();
                self.remove_down_members(node);
            }
            (53..65, _) => self.draw_admin_request(pool_id),
            _ => drop(self.push_new_payload(pool_id)),
        }
    }

    fn draw_team(&mut self) -> u32 {
        self.rng.random_range(0..TEAM_COUNT)
    }

    fn draw_weight(&mut self) -> Weight {
        [Weight::ONE, Weight::ONE, Weight::MIN, Weight::MAX][self.rng.random_range(0..4)]
    }

    fn send_push(&mut self, push: Push) {
        self.workload.pushes.push(push);
        self.send_with_duplicates(push.create_request(Some(push.revision)));
    }

    fn push_new_payload(&mut self, pool_id: Hash) -> Push {
        // A delta may have the bytes of a base.
        let payload = if self.draw_bool(0.01) { self.workload.bases[0] } else { self.draw_blob() };
        let (weight, team) = (self.draw_weight(), self.draw_team());
        let push = Push { pool_id, payload, revision: 0, weight, team };
        self.send_push(push);
        push
    }

    fn resubmit_payload(&mut self, push: Push) {
        let team = if self.draw_bool(0.8) { push.team } else { ADMIN_TEAM };
        self.send_with_duplicates(Push { team, ..push }.create_retraction());
        let team = if self.draw_bool(0.7) { push.team } else { self.draw_team() };
        let next = Push { revision: push.revision + 1, weight: self.draw_weight(), team, ..push };
        self.workload.pushes.push(next);
        let revision = self.draw_bool(0.7).then_some(next.revision);
        let delay = self.draw_duration(0.01..5.0);
        self.send_later(delay, next.create_request(revision), RETRY_COUNT);
    }

    /// Pushes many payloads, then retracts them faster than a merge finishes.
    fn start_retraction_stream(&mut self, pool_id: Hash) {
        let gap = self.scenario.merge_time.mul_f64(self.rng.random_range(0.2..0.5));
        for index in 0..self.rng.random_range(20..60) {
            let payload = BlobRef { hash: Hash(self.rng.random()), size: SMALL_PAYLOAD_SIZE };
            let push =
                Push { pool_id, payload, revision: 0, weight: Weight::ONE, team: ADMIN_TEAM };
            self.send_later(Duration::ZERO, push.create_request(Some(0)), RETRY_COUNT);
            self.send_later(
                Duration::from_secs(5) + gap * index,
                push.create_retraction(),
                RETRY_COUNT,
            );
        }
    }
}
