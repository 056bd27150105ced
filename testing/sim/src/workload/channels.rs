//! Requests that move channels.

use std::collections::BTreeSet;

use mergemesh_crdt::ChannelSet;
use mergemesh_protocol::{PromoteRequest, SlotGuard, WriteRequest};
use mergemesh_types::Hash;
use rand::{RngExt, seq::IndexedRandom};

use super::{ADMIN_TEAM, create_requester};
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
                    world.send_guarded_request(WriteRequest::Promote(request.into()));
                }
            });
        }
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
            expected_digest: current_digest.filter(|_| (1..4).contains(&guard_kind)),
            requirements: Vec::new(),
            skipped_blobs: BTreeSet::new(),
            requester: create_requester(team),
            guard: if guard_kind < 2 { SlotGuard::default() } else { guard },
        })
    }
}
