//! Requests that move channels, and the annotations that some of them require.

use std::collections::BTreeSet;

use mergemesh_crdt::ChannelSet;
use mergemesh_protocol::{AnnotateRequest, PromoteRequest, SlotGuard, WriteRequest};
use mergemesh_types::Hash;
use rand::{RngExt, seq::IndexedRandom};

use super::{ADMIN_TEAM, RETRY_COUNT, create_requester};
use crate::world::World;

/// The last name collides with a pin's.
const NAMES: [&str; 5] = ["production", "production", "production", "staging", "pin0"];

impl World {
    pub(super) fn draw_promotion(&mut self, pool_id: Hash) {
        let name = *NAMES.choose(&mut self.rng).expect("NAMES is not empty");
        // Concurrent promotions observe one head, and quick ones overtake the transfers.
        for index in 0..self.rng.random_range(1..4) {
            let delay = self.draw_duration(0.001..2.0) * index;
            self.schedule_task(delay, move |world| {
                if let Some(request) = world.create_promotion(pool_id, name) {
                    let request = world.add_requirement(request);
                    world.send_guarded_request(WriteRequest::Promote(request.into()));
                }
            });
        }
    }

    /// In a scenario with governance, sometimes requires a score, and writes scores meanwhile.
    fn add_requirement(&mut self, mut request: PromoteRequest) -> PromoteRequest {
        let is_enabled =
            self.scenario.has_annotations && self.scenario.governance_request_share > 0.0;
        if !is_enabled || self.draw_bool(0.7) {
            return request;
        }
        let (pool_id, set_digest) = (request.pool_id, request.version.set_digest);
        request.requirements.push("score>=1".parse().expect("the requirement is valid"));
        for index in 0..4 {
            let delay = self.draw_duration(0.001..0.5) * index;
            self.schedule_task(delay, move |world| {
                if let Some(annotation) = world.create_annotation(pool_id, set_digest) {
                    world.send_guarded_request(WriteRequest::Annotate(annotation));
                }
            });
        }
        let (delay, repetition) = (self.draw_duration(0.01..1.5), request.clone());
        self.send_later(delay, WriteRequest::Promote(repetition.into()), RETRY_COUNT);
        request
    }

    /// Reads the version's sequence from a random node.
    fn create_annotation(&mut self, pool_id: Hash, set_digest: Hash) -> Option<AnnotateRequest> {
        let (node, team, score) = (self.draw_node(), self.draw_team(), self.rng.random_range(0..3));
        let pool = self.hosts[node].process.as_ref()?.core.get_pools().get_pool(&pool_id)?;
        Some(AnnotateRequest {
            pool_id,
            set_digest,
            observed_sequence: Some(pool.annotations.get_sequence(&set_digest)),
            values: [("score".to_owned(), score.to_string())].into(),
            requester: create_requester(team),
        })
    }

    /// Reads the channel's head from a random node. Some HTTP clients send only `expect`, or nothing.
    fn create_promotion(&mut self, pool_id: Hash, name: &str) -> Option<PromoteRequest> {
        let (recent, node) = (self.draw_recent_version(pool_id)?, self.draw_node());
        let team = if self.draw_bool(0.5) { ADMIN_TEAM } else { self.draw_team() };
        let (guard_kind, request_id) = (self.rng.random_range(0..10), Hash(self.rng.random()));
        let version = self.describe_version(node, pool_id, &recent)?;
        let pool = self.hosts[node].process.as_ref()?.core.get_pools().get_pool(&pool_id)?;
        let channel = pool.channels.get_channel(name);
        let head = channel.map_or(ChannelSet::INITIAL_HEAD, |channel| channel.get_head_id());
        let current_digest = channel.map(|channel| channel.get_head().1.current.version.set_digest);
        let guard = SlotGuard { head: Some(head), request_id: Some(request_id) };
        Some(PromoteRequest {
            pool_id,
            name: name.to_owned(),
            version,
            is_uploaded: pool.iter_pinned().all(|(.., pinned)| pinned != version),
            contributions: recent.contributions.iter().copied().collect(),
            current_set: None,
            expected_digest: current_digest.filter(|_| (1..4).contains(&guard_kind)),
            requirements: Vec::new(),
            skipped_blobs: BTreeSet::new(),
            requester: create_requester(team),
            guard: if guard_kind < 2 { SlotGuard::default() } else { guard },
        })
    }
}
