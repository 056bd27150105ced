//! Waiting for anti-entropy: after a start, because the disk may be old, and before telling a
//! client that something does not exist.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::Hash;

use crate::{Core, Effect, RequestId, links::HEARTBEAT_INTERVAL, write::REPLICA_COUNT};

/// How long a catch-up waits for members that do not answer, once enough others have.
const SILENT_PEER_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a node waits for a running fleet to dial the seeds, before it relies on peers that have
/// not caught up. No disk can show that there is no such fleet: it may be a backup from before the
/// other nodes joined. See `SEED_PROBE_INTERVALS` for the time that the fleet needs.
const COLD_START_DELAY: Duration = Duration::from_secs(6);
/// In a start of the whole fleet, how long a node without records waits to learn of other members.
const NEW_FLEET_DELAY: Duration = Duration::from_millis(500);
/// Older news of a node that has caught up is ignored, since that node may be gone.
const MAX_CAUGHT_UP_AGE: Duration = Duration::from_secs(10);
const REFRESH_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_REFRESH_TIMEOUT: Duration = Duration::from_millis(3500);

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
    /// Until when news of a node that has caught up is valid.
    caught_up_news_end: Duration,
    refreshes: Vec<Refresh>,
}

struct Refresh {
    request_id: RequestId,
    is_for_write: bool,
    /// Probes with a higher number were sent after the request arrived.
    previous_probe_number: u64,
    start_time: Duration,
}

impl CatchUp {
    pub fn is_busy(&self) -> bool {
        !self.is_complete || !self.refreshes.is_empty()
    }

    pub fn get_caught_up_age_ms(&self, now: Duration) -> Option<u32> {
        if self.is_complete {
            return Some(0);
        }
        let validity = self.caught_up_news_end.checked_sub(now)?;
        Some((MAX_CAUGHT_UP_AGE - validity).as_millis() as u32)
    }

    /// Returns whether this is the first valid news of a node that has caught up.
    pub fn record_caught_up_age(&mut self, age_ms: Option<u32>, now: Duration) -> bool {
        let had_news = self.is_complete || !self.caught_up_news_end.is_zero();
        // Each hop adds to the age, so that news cannot circulate forever.
        let age = age_ms.map(|age| Duration::from_millis(age.into()) + HEARTBEAT_INTERVAL / 4);
        if let Some(validity) = age.and_then(|age| MAX_CAUGHT_UP_AGE.checked_sub(age)) {
            self.caught_up_news_end = self.caught_up_news_end.max(now + validity);
        }
        !had_news && !self.caught_up_news_end.is_zero()
    }

    /// A process that was stalled for `duration` has not accepted the fleet's dials in that time.
    pub fn discount_stall(&mut self, duration: Duration, now: Duration) {
        self.quorum_time = self.quorum_time.map(|time| now.min(time + duration));
    }
}

impl Core {
    /// Returns whether this node has reconciled its records since its start. Until then it is not a
    /// replica, and publishes nothing.
    pub fn is_caught_up(&self) -> bool {
        self.catch_up.is_complete
    }

    /// Declares that every node of the fleet is starting now, so none can have caught up earlier.
    pub fn declare_whole_fleet_start(&mut self) {
        self.catch_up.is_whole_fleet_start = true;
    }

    pub(crate) fn tick_catch_up(&mut self) {
        if !self.catch_up.is_complete && self.check_catch_up() {
            tracing::info!(record_count = self.records.get_count(), "caught up with peers");
            self.catch_up.is_complete = true;
            self.broadcast_summary();
            self.start_publishers();
            // Retractions and deletions that were stored until now have released nothing.
            self.release_all_blobs();
            self.start_recovery();
        }
    }

    fn check_catch_up(&mut self) -> bool {
        let catch_up = &mut self.catch_up;
        let mut are_all_links_synced = true;
        for (id, link) in &self.links.open {
            let coverage = self.anti_entropy.get_coverage(*id);
            if coverage.probe_number == 0 || link.is_peer_caught_up && !coverage.was_caught_up {
                are_all_links_synced = false;
                continue;
            }
            // A clone of this node is no further replica, but its records are as good as any.
            catch_up.has_synced_with_caught_up_node |= coverage.was_caught_up;
            if link.peer.node_id != self.config.identity.node_id {
                catch_up.synced_nodes.insert(link.peer.node_id);
            }
        }
        if catch_up.synced_nodes.len() < REPLICA_COUNT - 1 {
            if are_all_links_synced && self.now >= catch_up.next_dial {
                // The overlay's neighbors may all be clones of one or two directories.
                catch_up.next_dial = self.now + HEARTBEAT_INTERVAL;
                let mut known_ids = catch_up.synced_nodes.clone();
                known_ids.insert(self.config.identity.node_id);
                self.dial_random_member(|identity, is_live| {
                    is_live && !known_ids.contains(&identity.node_id)
                });
            }
            return false;
        }
        if self.may_be_outnumbered() {
            // The wait starts again, since the last nodes to be upgraded bring the latest records.
            self.catch_up.quorum_time = None;
            return false;
        }
        let wait = self.now - *self.catch_up.quorum_time.get_or_insert(self.now);
        let catch_up = &self.catch_up;
        let has_timed_out =
            wait >= SILENT_PEER_TIMEOUT && !self.anti_entropy.expects_records(self.now);
        let has_asked_all = are_all_links_synced && self.is_overlay_complete();
        if catch_up.has_synced_with_caught_up_node {
            return has_timed_out || has_asked_all && self.has_link_to_every_region();
        }
        // No peer has caught up. If some node has, its state reaches this one through them.
        let is_cold_start = self.now >= catch_up.caught_up_news_end;
        if !catch_up.is_whole_fleet_start {
            return is_cold_start && has_timed_out && wait >= COLD_START_DELAY;
        }
        let is_new_cluster = self.records.get_count() == 0 && wait >= NEW_FLEET_DELAY;
        let has_synced_with_all = self.membership.iter_members().all(|(key, identity, _)| {
            key == self.membership.own_key || catch_up.synced_nodes.contains(&identity.node_id)
        });
        is_cold_start && (has_timed_out || has_asked_all && (is_new_cluster || has_synced_with_all))
    }

    fn has_link_to_every_region(&self) -> bool {
        let linked: BTreeSet<_> = self.links.open.values().map(|link| &link.peer.region).collect();
        self.membership.directory.get_regions().iter().all(|(name, region)| {
            let has_only_this_node =
                region.live_keys == [self.membership.own_key] && region.down_keys.is_empty();
            has_only_this_node || linked.contains(name)
        })
    }

    pub(crate) fn start_client_refresh(&mut self, request_id: RequestId) {
        self.start_refresh(request_id, false);
    }

    /// Fetches the records that the linked peers have now.
    pub(crate) fn start_refresh(&mut self, request_id: RequestId, is_for_write: bool) {
        self.catch_up.refreshes.push(Refresh {
            request_id,
            is_for_write,
            previous_probe_number: self.links.last_probe_number,
            start_time: self.now,
        });
        for link in self.links.get_ids() {
            self.send_probe(link);
        }
        self.advance_refreshes();
    }

    pub(crate) fn advance_refreshes(&mut self) {
        for refresh in std::mem::take(&mut self.catch_up.refreshes) {
            let answer_count = (self.links.open.keys())
                .filter(|link| {
                    self.anti_entropy.get_coverage(**link).probe_number
                        > refresh.previous_probe_number
                })
                .count();
            // A write with too few answers would be refused, although the peers may only be slow.
            let is_short = refresh.is_for_write && answer_count + 1 < REPLICA_COUNT;
            let timeout = if is_short { MAX_REFRESH_TIMEOUT } else { REFRESH_TIMEOUT };
            if answer_count < self.links.open.len() && self.now < refresh.start_time + timeout {
                self.catch_up.refreshes.push(refresh);
            } else if refresh.is_for_write {
                self.resume_write(refresh.request_id, answer_count);
            } else {
                self.emit(Effect::RefreshFinished { request_id: refresh.request_id });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Event, Identity, LinkId, Message, Now, RestoredState, Summary};

    fn create_identity(id_byte: u8, address: u64) -> Identity {
        let address = address.to_string().into();
        Identity { node_id: Hash([id_byte; 32]), address, region: "r".into() }
    }

    /// Links node id 0 with `peers`, each a node id and whether it has caught up. The process
    /// stalls for `stall_time` after its first tick. Returns when its catch-up ends, up to 60 s.
    fn measure_catch_up(peers: &[(u8, bool)], stall_time: Duration) -> Option<Duration> {
        let (seeds, retention, mut now): (_, _, Now) = Default::default();
        let (identity, scrub_interval) = (create_identity(0, 0), Duration::MAX);
        let config = Config { identity, seeds, random_seed: 0, scrub_interval, retention };
        let mut core = Core::new(config, RestoredState::default(), now);
        for (index, (id_byte, _)) in (1..).zip(peers) {
            let (link, peer) = (LinkId(index), create_identity(*id_byte, index));
            core.handle_event(now, Event::LinkOpened { link, peer, dialed_address: None });
        }
        while now.elapsed < Duration::from_secs(60) {
            for (index, &(_, is_caught_up)) in (1..).zip(peers) {
                let caught_up_age_ms = is_caught_up.then_some(0);
                let summary = Summary {
                    probe_number: 1,
                    is_caught_up,
                    caught_up_age_ms,
                    ..Summary::default()
                };
                let (link, message) = (LinkId(index), Message::Summary(summary));
                core.handle_event(now, Event::Message { link, message });
            }
            core.handle_event(now, Event::Timeout);
            if core.is_caught_up() {
                return Some(now.elapsed);
            }
            now.elapsed = core.poll_timeout().max(stall_time);
        }
        None
    }

    #[test]
    fn a_stall_does_not_count_toward_the_cold_start_delay() {
        let peers = [(1, false), (2, false)];
        assert_eq!(measure_catch_up(&peers, Duration::ZERO), Some(COLD_START_DELAY));
        let end = measure_catch_up(&peers, Duration::from_secs(20)).unwrap();
        assert!(end > Duration::from_secs(25), "{end:?}");
    }

    #[test]
    fn a_clone_that_has_caught_up_supplies_the_records_but_is_no_second_node() {
        assert!(measure_catch_up(&[(0, true), (1, false), (2, false)], Duration::ZERO).is_some());
        assert_eq!(measure_catch_up(&[(0, true), (1, true)], Duration::ZERO), None);
    }
}
