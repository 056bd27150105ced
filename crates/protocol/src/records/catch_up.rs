//! The wait for anti-entropy after a start, since the disk may be old.
//!
//! Only persistent nodes are evidence. An ephemeral node takes no part in a cold start: it waits for a
//! persistent peer that has caught up, and only relays that such a node exists.
//!
//! A catch-up holds for one fleet. An empty node that adopts a fleet discards it, with all its evidence.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::Hash;

use super::{
    anti_entropy::AntiEntropy,
    cold_start::ColdStart,
    tuning::{
        COLD_START_DELAY, MAX_CAUGHT_UP_AGE, NEW_FLEET_DELAY, REPORT_HOP_AGE, SILENT_PEER_TIMEOUT,
    },
};
use crate::{
    NotReady, REPLICA_COUNT, StartReport,
    peers::{HEARTBEAT_INTERVAL, Link, MemberFilter, Peers},
};

#[derive(Default)]
pub(crate) struct CatchUp {
    is_complete: bool,
    /// The catch-ups and the unions that this process has completed.
    completion_count: u64,
    is_ephemeral: bool,
    is_whole_fleet_start: bool,
    /// The persistent nodes whose records this node has stored since its start.
    synced_nodes: BTreeSet<Hash>,
    has_synced_with_caught_up_node: bool,
    /// When `synced_nodes` became large enough.
    quorum_time: Option<Duration>,
    next_dial: Duration,
    was_last_dial_heard: bool,
    has_dialed_seeds: bool,
    /// Until when the last report of a node that has caught up is valid.
    caught_up_report_expiry: Duration,
    cold_start: ColdStart,
    /// Such a disk is no evidence in a cold start, since its unread blocks may have any retraction.
    pub has_unread_records: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum CatchUpOutput {
    /// The catch-up needs a link to another node.
    Dial(MemberFilter),
    /// The catch-up needs the result of a dial to each seed that is no live member.
    DialSeeds,
    Completed,
}

/// Lists the peers that have not caught up, so that they can find each other.
fn list_starting_ids<'a>(links: impl Iterator<Item = &'a Link>) -> Vec<u64> {
    let starting = links.filter(|link| !link.is_peer_caught_up());
    starting.map(|link| link.get_peer().node_id.get_prefix()).collect()
}

impl CatchUp {
    pub fn new(peers: &Peers) -> Self {
        let is_ephemeral = peers.get_identity().is_ephemeral();
        Self { cold_start: ColdStart::new(peers), is_ephemeral, ..Self::default() }
    }

    /// Keeps only what does not depend on a fleet.
    pub fn restart_for_adopted_fleet(&mut self, peers: &Peers) {
        let Self { completion_count, is_whole_fleet_start, has_unread_records, .. } = *self;
        *self =
            Self { completion_count, is_whole_fleet_start, has_unread_records, ..Self::new(peers) };
        // The fleet's records may arrive before the next tick.
        self.cold_start.observe_record_count(0);
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn get_completion_count(&self) -> u64 {
        self.completion_count
    }

    pub fn record_union(&mut self) {
        self.completion_count += 1;
    }

    pub fn declare_whole_fleet_start(&mut self) {
        self.is_whole_fleet_start = true;
    }

    /// Returns whether this node has heard of no node that has caught up, itself included.
    fn is_cold_start(&self, now: Duration) -> bool {
        !self.is_complete && !self.is_ephemeral && now >= self.caught_up_report_expiry
    }

    fn needs_majority(&self, now: Duration) -> bool {
        !self.is_whole_fleet_start
            && !self.has_synced_with_caught_up_node
            && self.is_cold_start(now)
    }

    /// Fails while a cold start has heard from too few nodes to rely on their disks.
    pub fn check_majority(&self, now: Duration, peers: &Peers) -> Result<(), NotReady> {
        if !self.needs_majority(now) {
            return Ok(());
        } else if self.has_unread_records {
            return Err(NotReady::UnreadRecords);
        }
        self.cold_start.check_majority(peers.get_membership())
    }

    /// Returns whether this node's fleet, apart from the nodes with `united_ids`, may have writes that no running node has.
    pub fn lacks_own_majority(
        &self,
        now: Duration,
        peers: &Peers,
        united_ids: &BTreeSet<Hash>,
    ) -> bool {
        let check_majority =
            || self.cold_start.check_majority_without(peers.get_membership(), united_ids);
        self.is_ephemeral && !self.is_complete
            || self.needs_majority(now) && (self.has_unread_records || check_majority().is_err())
    }

    pub fn check_readiness(&self, now: Duration, peers: &Peers) -> Result<(), NotReady> {
        if self.is_complete {
            return Ok(());
        } else if self.has_unread_records && self.synced_nodes.is_empty() {
            return Err(NotReady::UnreadRecords);
        } else if self.synced_nodes.len() >= REPLICA_COUNT - 1 {
            self.check_majority(now, peers)?;
        }
        Err(NotReady::CatchingUp)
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
        self.cold_start.observe_record_count(record_count);
        let are_all_links_synced = self.record_synced_links(peers, anti_entropy);
        if self.synced_nodes.len() >= REPLICA_COUNT - 1 {
            if !self.check_wait(now, peers, anti_entropy, record_count, are_all_links_synced) {
                return None;
            }
            // Without the wait of a cold start, a group around other seeds could found a second fleet.
            if self.is_whole_fleet_start
                && !self.has_synced_with_caught_up_node
                && record_count == 0
            {
                if !std::mem::replace(&mut self.has_dialed_seeds, true) && peers.has_detached_seed()
                {
                    return Some(CatchUpOutput::DialSeeds);
                } else if peers.is_awaiting_seed() {
                    return None;
                }
            }
            tracing::info!(record_count, "caught up with peers");
            self.is_complete = true;
            self.completion_count += 1;
            Some(CatchUpOutput::Completed)
        } else if are_all_links_synced && now >= self.next_dial {
            // The overlay's neighbors may all be clones of one or two directories.
            self.next_dial = now + HEARTBEAT_INTERVAL;
            let mut known_ids = self.synced_nodes.clone();
            known_ids.insert(peers.get_identity().node_id);
            // After the loss of a large fleet, almost every other member is dead.
            let member_ids = peers
                .get_membership()
                .iter_members()
                .filter(|member| !member.1.is_ephemeral())
                .map(|member| member.1.node_id);
            let heard_ids = BTreeSet::from_iter(member_ids.filter(|node_id| {
                self.cold_start.has_heard_node(*node_id) && !known_ids.contains(node_id)
            }));
            // A node that was heard may have stopped since, so every second dial is to any member.
            self.was_last_dial_heard = !self.was_last_dial_heard && !heard_ids.is_empty();
            Some(CatchUpOutput::Dial(match self.was_last_dial_heard {
                true => MemberFilter::NodeIds(heard_ids),
                false => MemberFilter::PersistentExceptNodeIds(known_ids),
            }))
        } else {
            None
        }
    }

    /// Notes the peers whose records are stored, and returns whether that is every linked one.
    fn record_synced_links(&mut self, peers: &Peers, anti_entropy: &AntiEntropy) -> bool {
        let mut are_all_links_synced = true;
        self.cold_start.add_heard_node(peers.get_identity().node_id);
        let own_member = peers.get_membership().get_own_member();
        self.cold_start.correct_own_report(&own_member);
        self.cold_start.report_unread_records(&own_member, self.has_unread_records);
        for (id, link) in peers.get_links().iter() {
            self.cold_start.add_heard_node(link.get_peer().node_id);
            let coverage = anti_entropy.get_coverage(*id);
            if coverage.probe_number == 0 || link.is_peer_caught_up() && !coverage.was_caught_up {
                are_all_links_synced = false;
                continue;
            } else if !link.is_peer_persistent() {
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
        // In a running fleet, some node is always ahead, and the caught-up peer is evidence enough.
        let is_behind = !self.has_synced_with_caught_up_node
            && self.cold_start.get_max_record_count(now) > record_count as u64;
        if is_behind || self.check_majority(now, peers).is_err() {
            // The wait starts again, since the last nodes to arrive may bring the latest records.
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
        let is_cold_start = self.is_cold_start(now);
        if !self.is_whole_fleet_start {
            return is_cold_start && has_timed_out && wait >= COLD_START_DELAY;
        }
        let is_new_cluster = record_count == 0 && wait >= NEW_FLEET_DELAY;
        let has_synced_with_all =
            peers.get_membership().iter_members().all(|(key, identity, _)| {
                key == peers.get_own_key()
                    || identity.is_ephemeral()
                    || self.synced_nodes.contains(&identity.node_id)
            });
        is_cold_start && (has_timed_out || has_asked_all && (is_new_cluster || has_synced_with_all))
    }

    pub fn get_caught_up_age_ms(&self, now: Duration) -> Option<u32> {
        if self.is_complete && !self.is_ephemeral {
            return Some(0);
        }
        let validity = self.caught_up_report_expiry.checked_sub(now)?;
        Some((MAX_CAUGHT_UP_AGE - validity).as_millis() as u32)
    }

    /// Returns whether this is the first valid report of a node that has caught up.
    pub fn record_caught_up_age(&mut self, age_ms: Option<u32>, now: Duration) -> bool {
        let had_report = self.is_complete || !self.caught_up_report_expiry.is_zero();
        let age = age_ms.map(|age| Duration::from_millis(age.into()) + REPORT_HOP_AGE);
        if let Some(validity) = age.and_then(|age| MAX_CAUGHT_UP_AGE.checked_sub(age)) {
            self.caught_up_report_expiry = self.caught_up_report_expiry.max(now + validity);
        }
        !had_report && !self.caught_up_report_expiry.is_zero()
    }

    pub fn handle_peer_outdated(&mut self, address: &str) {
        if !self.is_complete {
            self.cold_start.add_outdated_peer(address);
        }
    }

    pub fn merge_start_report(&mut self, report: &StartReport, now: Duration) {
        if !self.is_complete {
            self.cold_start.merge_report(report, now);
        }
    }

    pub fn create_start_report(
        &self,
        now: Duration,
        peers: &Peers,
        record_count: usize,
    ) -> Option<StartReport> {
        let links = peers.get_links().iter().map(|(_, link)| link);
        if self.is_cold_start(now) {
            let mut report = self.cold_start.create_report(record_count as u64, now);
            // These nodes need no majority, and the others then follow them.
            if self.is_whole_fleet_start {
                report.running_ids = list_starting_ids(links);
            }
            return Some(report);
        }
        let running_ids = list_starting_ids(links);
        (!running_ids.is_empty()).then(|| StartReport { running_ids, ..StartReport::default() })
    }

    /// Returns whether the peers need a changed [`StartReport`] before the next heartbeat.
    pub fn poll_start_report(&mut self, now: Duration) -> bool {
        self.is_cold_start(now) && self.cold_start.poll_broadcast(now)
    }

    /// A process that was stalled for `duration` has not accepted the fleet's dials in that time.
    pub fn discount_stall(&mut self, duration: Duration, now: Duration) {
        self.quorum_time = self.quorum_time.map(|time| now.min(time + duration));
    }
}
