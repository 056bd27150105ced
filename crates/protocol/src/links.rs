//! Open links: heartbeats, timeouts, and what each peer last said about itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use crate::{Core, Effect, Identity, Message, Summary, membership::hash_address};

pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
const LINK_TIMEOUT: Duration = Duration::from_secs(7);
/// The most accepted links from this node's region, and again from all other regions.
const MAX_INBOUND_LINKS: usize = 48;
/// How long a link outside the overlay stays open after its last use.
const LINK_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// After this long without a message from another region, random members there are dialed.
const REMOTE_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
const REMOTE_PROBE_COUNT: usize = 2;
/// The region counts as isolated if none of those dials succeeds in this time.
const REMOTE_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Identifies a link: one control and one bulk connection to a peer. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

impl LinkId {
    /// This node itself. Drivers number their links from 1.
    pub(crate) const LOCAL: Self = Self(0);
}

pub(crate) struct Link {
    pub peer: Identity,
    /// The peer's position on the ring of keys.
    pub peer_key: u64,
    pub is_dialer: bool,
    pub is_remote_region: bool,
    pub last_received: Duration,
    /// The link is not closed as unneeded before this time.
    pub retained_until: Duration,
    /// The shortest round trip measured.
    pub round_trip: Option<Duration>,
    pub is_peer_caught_up: bool,
    /// The highest probe number that the peer has answered, and the last one sent.
    pub answered_probe: u64,
    pub sent_probe: (u64, Duration),
    /// The XOR of the two member roots at the last request for a repair, and its time.
    pub member_repair: (u64, Duration),
}

impl Link {
    /// Returns whether the peer has missed a heartbeat, so that others should be preferred.
    pub fn is_quiet(&self, now: Duration) -> bool {
        now > self.last_received + HEARTBEAT_INTERVAL * 3 / 2
    }
}

#[derive(Default)]
pub(crate) struct Links {
    pub open: BTreeMap<LinkId, Link>,
    pub last_probe_number: u64,
    next_heartbeat: Duration,
    /// Until when a lost link in this region counts as a silent one.
    local_loss_end: Duration,
    pub last_tick: Duration,
    /// As of the last tick, the last message from another region, or the last time without one.
    remote_contact: Duration,
    /// When other regions were dialed because of their silence since `remote_contact`.
    remote_probe_time: Option<Duration>,
    /// As of the last tick, the last time at which two possible replicas had been heard.
    quorum_contact: Duration,
}

impl Links {
    /// Returns whether the link is open.
    pub fn record_activity(&mut self, link: LinkId, now: Duration) -> bool {
        self.open.get_mut(&link).map(|link| link.last_received = now).is_some()
    }

    pub fn retain_link(&mut self, link: LinkId, now: Duration) {
        if let Some(link) = self.open.get_mut(&link) {
            link.retained_until = link.retained_until.max(now + LINK_IDLE_TIMEOUT);
        }
    }

    pub fn get_ids(&self) -> Vec<LinkId> {
        self.open.keys().copied().collect()
    }

    /// Returns since when the member with `key` has sent nothing; zero if it has no link, or if a
    /// link in this region was lost recently.
    pub fn get_silence_start(&self, key: u64, now: Duration) -> Duration {
        let links = self.open.values().filter(|link| link.peer_key == key);
        let latest = links.map(|link| link.last_received).max();
        latest.filter(|_| now >= self.local_loss_end).unwrap_or_default()
    }

    pub fn is_remote_region(&self, link: LinkId) -> bool {
        self.open.get(&link).is_none_or(|link| link.is_remote_region)
    }

    pub fn get_round_trip(&self, link: LinkId) -> Duration {
        self.open.get(&link).and_then(|link| link.round_trip).unwrap_or_default()
    }
}

impl Core {
    pub(crate) fn send(&mut self, link: LinkId, message: Message) {
        if link == LinkId::LOCAL {
            self.local_messages.push_back(message);
        } else if self.links.open.contains_key(&link) {
            self.emit(Effect::Send { link, message });
        }
    }

    pub(crate) fn broadcast(&mut self, excluded_link: LinkId, message: &Message) {
        for link in self.links.open.keys().copied().filter(|link| *link != excluded_link) {
            self.effects.push_back(Effect::Send { link, message: message.clone() });
        }
    }

    pub(crate) fn handle_link_opened(
        &mut self,
        link: LinkId,
        peer: Identity,
        dialed_address: Option<Arc<str>>,
    ) {
        if let Some(address) = &dialed_address {
            self.handle_dial_succeeded(address, &peer.address);
        }
        self.version_survey.forget_peer(&peer.address);
        if peer.address == self.config.identity.address {
            return self.emit(Effect::CloseLink { link });
        }
        if peer.node_id == self.config.identity.node_id {
            tracing::warn!(
                address = %peer.address,
                "peer has this node's id, so its data directory is a clone; both count as one replica"
            );
        }
        let is_dialer = dialed_address.is_some();
        let is_remote_region = peer.region != self.config.identity.region;
        let is_same_kind =
            |other: &&Link| !other.is_dialer && other.is_remote_region == is_remote_region;
        if !is_dialer && self.links.open.values().filter(is_same_kind).count() >= MAX_INBOUND_LINKS
        {
            // The sample lets a joining node continue with other members than its seed.
            let message = Message::Members(self.membership.sample_members(&mut self.rng));
            self.emit(Effect::Send { link, message });
            return self.emit(Effect::CloseLink { link });
        }
        let state = Link {
            peer_key: hash_address(&peer.address),
            peer,
            is_dialer,
            is_remote_region,
            last_received: self.now,
            retained_until: self.now + LINK_IDLE_TIMEOUT,
            round_trip: None,
            is_peer_caught_up: false,
            answered_probe: 0,
            sent_probe: (0, self.now),
            member_repair: (0, self.now),
        };
        self.links.open.insert(link, state);
        self.send(link, Message::Members(vec![self.membership.get_own_member()]));
        self.send_probe(link);
        self.send_wants(link);
    }

    pub(crate) fn close_link(&mut self, link: LinkId) {
        self.emit(Effect::CloseLink { link });
        self.remove_link(link);
    }

    pub(crate) fn remove_link(&mut self, link: LinkId) {
        let Some(state) = self.links.open.remove(&link) else { return };
        if !state.is_remote_region {
            // By then the directory has dropped a dead member, and its stripes have new importers.
            self.links.local_loss_end = self.now + LINK_TIMEOUT * 3 / 2;
        }
        self.overlay.handle_link_removed(&state, self.now, &mut self.rng);
        self.anti_entropy.remove_link(link);
        self.blobs.remove_link(link);
        self.release_link_leases(link);
        self.fail_link_replicas(link);
    }

    pub(crate) fn send_probe(&mut self, link: LinkId) {
        self.links.last_probe_number += 1;
        let number = self.links.last_probe_number;
        if let Some(state) = self.links.open.get_mut(&link) {
            state.sent_probe = (number, self.now);
            self.send(link, Message::Probe { number });
        }
    }

    pub(crate) fn send_summary(&mut self, link: LinkId, probe_number: u64) {
        let summary = Summary { probe_number, ..self.create_summary() };
        self.send(link, Message::Summary(summary));
    }

    pub(crate) fn broadcast_summary(&mut self) {
        self.broadcast(LinkId::LOCAL, &Message::Summary(self.create_summary()));
    }

    fn create_summary(&self) -> Summary {
        Summary {
            probe_number: 0,
            record_root: self.records.get_root(),
            member_root: self.membership.get_root(),
            is_caught_up: self.is_caught_up(),
            caught_up_age_ms: self.catch_up.get_caught_up_age_ms(self.now),
            versions: self.list_version_reports(),
        }
    }

    pub(crate) fn handle_summary(&mut self, link: LinkId, summary: Summary) {
        let Some(state) = self.links.open.get_mut(&link) else { return };
        state.is_peer_caught_up |= summary.is_caught_up;
        state.answered_probe = state.answered_probe.max(summary.probe_number);
        if summary.probe_number == state.sent_probe.0 {
            let sample = self.now - state.sent_probe.1;
            state.round_trip = Some(state.round_trip.map_or(sample, |known| known.min(sample)));
        }
        let address = state.peer.address.clone();
        if self.catch_up.record_caught_up_age(summary.caught_up_age_ms, self.now) {
            // Waiting for a heartbeat at each hop could outlast the peers' cold start.
            self.broadcast_summary();
        }
        self.compare_member_roots(link, summary.member_root);
        self.compare_versions(&address, &summary.versions);
        self.compare_record_roots(link, &summary);
    }

    /// `tick_delay` is how late this tick is. A paused or starved process must not blame its peers
    /// for the messages that it has not read yet.
    pub(crate) fn tick_links(&mut self, tick_delay: Duration) {
        let is_heartbeat_due = self.now >= self.links.next_heartbeat;
        for link in self.links.get_ids() {
            let Some(state) = self.links.open.get_mut(&link) else { continue };
            state.last_received = (state.last_received + tick_delay).min(self.now);
            if self.now - state.last_received > LINK_TIMEOUT {
                tracing::debug!(address = %state.peer.address, "link timed out");
                self.close_link(link);
            } else if is_heartbeat_due && state.answered_probe < state.sent_probe.0 {
                self.send_probe(link);
            }
        }
        if is_heartbeat_due {
            self.links.next_heartbeat = self.now + HEARTBEAT_INTERVAL;
            self.broadcast_summary();
        }
        self.links.last_tick = self.now;
        self.catch_up.discount_stall(tick_delay, self.now);
        self.links.quorum_contact += tick_delay;
        self.links.quorum_contact = self.get_quorum_contact().min(self.now);
        self.probe_silent_regions(tick_delay);
    }

    /// Returns the last time at which two other nodes that can be replicas had been heard.
    pub(crate) fn get_quorum_contact(&self) -> Duration {
        let find_latest = |excluded_id| {
            let links = self.links.open.values().filter(|link| {
                link.is_peer_caught_up
                    && ![self.config.identity.node_id, excluded_id].contains(&link.peer.node_id)
            });
            links.max_by_key(|link| link.last_received)
        };
        let latest = find_latest(self.config.identity.node_id);
        let second = latest.and_then(|link| find_latest(link.peer.node_id));
        second.map_or(Duration::ZERO, |link| link.last_received).max(self.links.quorum_contact)
    }

    fn get_remote_contact(&self) -> Duration {
        let links = self.links.open.values().filter(|link| link.is_remote_region);
        links.map(|link| link.last_received).fold(self.links.remote_contact, Duration::max)
    }

    /// The linked peers may have failed although their regions are reachable.
    fn probe_silent_regions(&mut self, tick_delay: Duration) {
        let region = self.config.identity.region.clone();
        self.links.remote_contact += tick_delay;
        self.links.remote_contact = if self.membership.has_live_member_outside(&region) {
            self.get_remote_contact().min(self.now)
        } else {
            self.now
        };
        if self.now < self.links.remote_contact + REMOTE_SILENCE_TIMEOUT {
            self.links.remote_probe_time = None;
        } else if self.links.remote_probe_time.is_none() {
            self.links.remote_probe_time = Some(self.now);
            for _ in 0..REMOTE_PROBE_COUNT {
                self.dial_random_member(|identity, is_live| is_live && identity.region != region);
            }
        }
    }

    /// Returns whether no other region answers, although it has members that are not marked down.
    pub(crate) fn is_region_isolated(&self) -> bool {
        self.links.remote_probe_time.is_some_and(|time| self.now >= time + REMOTE_PROBE_TIMEOUT)
            && self.now >= self.get_remote_contact() + REMOTE_SILENCE_TIMEOUT
    }

    pub fn count_links(&self) -> usize {
        self.links.open.len()
    }
}
