//! The wait for anti-entropy after a start, since the disk may be old.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::Hash;

use super::{
    anti_entropy::AntiEntropy,
    tuning::{COLD_START_DELAY, MAX_CAUGHT_UP_AGE, NEW_FLEET_DELAY, SILENT_PEER_TIMEOUT},
};
use crate::{
    REPLICA_COUNT,
    peers::{HEARTBEAT_INTERVAL, MemberFilter, Peers},
};

#[derive(Default)]
pub(crate) struct CatchUp {
    is_complete: bool,
    is_whole_fleet_start: bool,
    /// The nodes whose records this node has stored since its start.
    synced_nodes: BTreeSet<Hash>,
    has_synced_with_caught_up_node: bool,
    /// When `synced_nodes` became large enough.
    quorum_time: Option<Duration>,
    next_dial: Duration,
    /// Until when the last report of a node that has caught up is valid.
    caught_up_report_expiry: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum CatchUpOutput {
    /// The catch-up needs a link to another node.
    Dial(MemberFilter),
    Completed,
}

impl CatchUp {
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn declare_whole_fleet_start(&mut self) {
        self.is_whole_fleet_start = true;
    }

    pub fn handle_tick(
        &mut self,
        now: Duration,
        peers: &Peers,
        anti_entropy: &AntiEntropy,
        record_count: usize,
    ) -> Option<CatchUpOutput> {
        if self.is_complete {
            return None;
        }
        let are_all_links_synced = self.record_synced_links(peers, anti_entropy);
        if self.synced_nodes.len() >= REPLICA_COUNT - 1 {
            if !self.check_wait(now, peers, anti_entropy, record_count, are_all_links_synced) {
                return None;
            }
            tracing::info!(record_count, "caught up with peers");
            self.is_complete = true;
            Some(CatchUpOutput::Completed)
        } else if are_all_links_synced && now >= self.next_dial {
            // The overlay's neighbors may all be clones of one or two directories.
            self.next_dial = now + HEARTBEAT_INTERVAL;
            let mut known_ids = self.synced_nodes.clone();
            known_ids.insert(peers.get_identity().node_id);
            Some(CatchUpOutput::Dial(MemberFilter::LiveExceptNodeIds(known_ids)))
        } else {
            None
        }
    }

    /// Notes the peers whose records are stored, and returns whether that is every linked one.
    fn record_synced_links(&mut self, peers: &Peers, anti_entropy: &AntiEntropy) -> bool {
        let mut are_all_links_synced = true;
        for (id, link) in peers.get_links().iter() {
            let coverage = anti_entropy.get_coverage(*id);
            if coverage.probe_number == 0 || link.is_peer_caught_up() && !coverage.was_caught_up {
                are_all_links_synced = false;
                continue;
            }
            // A clone of this node is no further replica, but its records are as good as any.
            self.has_synced_with_caught_up_node |= coverage.was_caught_up;
            if link.get_peer().node_id != peers.get_identity().node_id {
                self.synced_nodes.insert(link.get_peer().node_id);
            }
        }
        are_all_links_synced
    }

    /// Returns whether the catch-up may end, given that enough nodes are synced.
    fn check_wait(
        &mut self,
        now: Duration,
        peers: &Peers,
        anti_entropy: &AntiEntropy,
        record_count: usize,
        are_all_links_synced: bool,
    ) -> bool {
        if peers.may_be_outnumbered() {
            // The wait starts again, since the last nodes to be upgraded bring the latest records.
            self.quorum_time = None;
            return false;
        }
        let wait = now - *self.quorum_time.get_or_insert(now);
        let has_timed_out = wait >= SILENT_PEER_TIMEOUT && !anti_entropy.expects_records(now);
        let has_asked_all = are_all_links_synced && peers.is_overlay_complete();
        if self.has_synced_with_caught_up_node {
            return has_timed_out || has_asked_all && peers.has_link_to_every_region();
        }
        // No peer has caught up. If some node has, its state reaches this one through them.
        let is_cold_start = now >= self.caught_up_report_expiry;
        if !self.is_whole_fleet_start {
            return is_cold_start && has_timed_out && wait >= COLD_START_DELAY;
        }
        let is_new_cluster = record_count == 0 && wait >= NEW_FLEET_DELAY;
        let has_synced_with_all =
            peers.get_membership().iter_members().all(|(key, identity, _)| {
                key == peers.get_own_key() || self.synced_nodes.contains(&identity.node_id)
            });
        is_cold_start && (has_timed_out || has_asked_all && (is_new_cluster || has_synced_with_all))
    }

    pub fn get_caught_up_age_ms(&self, now: Duration) -> Option<u32> {
        if self.is_complete {
            return Some(0);
        }
        let validity = self.caught_up_report_expiry.checked_sub(now)?;
        Some((MAX_CAUGHT_UP_AGE - validity).as_millis() as u32)
    }

    /// Returns whether this is the first valid report of a node that has caught up.
    pub fn record_caught_up_age(&mut self, age_ms: Option<u32>, now: Duration) -> bool {
        let had_report = self.is_complete || !self.caught_up_report_expiry.is_zero();
        // Each hop adds to the age, so that a report cannot circulate forever.
        let age = age_ms.map(|age| Duration::from_millis(age.into()) + HEARTBEAT_INTERVAL / 4);
        if let Some(validity) = age.and_then(|age| MAX_CAUGHT_UP_AGE.checked_sub(age)) {
            self.caught_up_report_expiry = self.caught_up_report_expiry.max(now + validity);
        }
        !had_report && !self.caught_up_report_expiry.is_zero()
    }

    /// A process that was stalled for `duration` has not accepted the fleet's dials in that time.
    pub fn discount_stall(&mut self, duration: Duration, now: Duration) {
        self.quorum_time = self.quorum_time.map(|time| now.min(time + duration));
    }
}
