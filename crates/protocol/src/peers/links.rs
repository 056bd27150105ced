//! Open links: heartbeats, timeouts, and what each peer last said about itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::tuning::{HEARTBEAT_INTERVAL, LINK_IDLE_TIMEOUT, LINK_TIMEOUT};
use crate::{Effect, Identity, LinkId, Message, Summary, context::Context, wire::hash_address};

pub(crate) struct Link {
    pub(super) peer: Identity,
    /// The peer's position on the ring of keys.
    pub(super) peer_key: u64,
    pub(super) is_dialer: bool,
    pub(super) is_remote_region: bool,
    pub(super) opened_at: Duration,
    pub(super) last_received: Duration,
    /// The link is not closed as unneeded before this time.
    pub(super) retained_until: Duration,
    /// The shortest round trip measured.
    pub(super) round_trip: Option<Duration>,
    pub(super) is_peer_caught_up: bool,
    /// The neighbor that imports for the peer, if that is slow.
    pub(super) peer_delegate_key: Option<u64>,
    /// The highest probe number that the peer has answered, and the last one sent.
    pub(super) answered_probe: u64,
    pub(super) sent_probe: (u64, Duration),
    /// The XOR of the two member roots at the last request for a repair, and its time.
    pub(super) member_repair: (u64, Duration),
}

impl Link {
    pub fn get_peer(&self) -> &Identity {
        &self.peer
    }

    pub fn get_peer_key(&self) -> u64 {
        self.peer_key
    }

    pub fn get_last_received(&self) -> Duration {
        self.last_received
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    pub fn is_remote_region(&self) -> bool {
        self.is_remote_region
    }

    pub fn get_answered_probe(&self) -> u64 {
        self.answered_probe
    }

    pub fn is_peer_caught_up(&self) -> bool {
        self.is_peer_caught_up
    }

    pub fn is_peer_persistent(&self) -> bool {
        !self.peer.is_ephemeral()
    }

    pub fn can_peer_be_replica(&self) -> bool {
        self.is_peer_caught_up && self.is_peer_persistent()
    }

    /// Returns whether the peer receives payloads more slowly than its neighbors, so that others should
    /// be preferred.
    pub fn is_peer_slow(&self) -> bool {
        self.peer_delegate_key.is_some()
    }

    /// Returns whether the peer is slower than a neighbor, and not only as slow as its region.
    pub fn is_peer_delegating(&self) -> bool {
        self.peer_delegate_key.is_some_and(|key| key != self.peer_key)
    }

    /// Returns whether the peer has missed a heartbeat, so that others should be preferred.
    pub fn is_quiet(&self, now: Duration) -> bool {
        now > self.last_received + HEARTBEAT_INTERVAL * 3 / 2
    }
}

#[derive(Default)]
pub(crate) struct Links {
    pub(super) open: BTreeMap<LinkId, Link>,
    last_probe_number: u64,
    next_heartbeat: Duration,
    /// Until when a lost link in this region counts as a silent one.
    local_loss_end: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum LinkHealth {
    Alive,
    TimedOut,
}

impl Links {
    /// Drops `message` if `link` is not open.
    pub fn send_message(&self, context: &mut Context, link: LinkId, message: Message) {
        if link == LinkId::LOCAL {
            context.send_to_self(message);
        } else if self.is_open(link) {
            context.emit_effect(Effect::Send { link, message });
        }
    }

    pub fn broadcast_message(
        &self,
        context: &mut Context,
        excluded_link: LinkId,
        message: &Message,
    ) {
        for link in self.open.keys().copied().filter(|link| *link != excluded_link) {
            context.emit_effect(Effect::Send { link, message: message.clone() });
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&LinkId, &Link)> + Clone {
        self.open.iter()
    }

    /// Iterates over the links whose peers are not ephemeral.
    pub fn iter_persistent(&self) -> impl Iterator<Item = (&LinkId, &Link)> + Clone {
        self.open.iter().filter(|(_, link)| link.is_peer_persistent())
    }

    pub fn get_link(&self, link: LinkId) -> Option<&Link> {
        self.open.get(&link)
    }

    pub fn is_open(&self, link: LinkId) -> bool {
        self.open.contains_key(&link)
    }

    pub fn get_last_probe_number(&self) -> u64 {
        self.last_probe_number
    }

    pub fn get_ids(&self) -> Vec<LinkId> {
        self.open.keys().copied().collect()
    }

    /// Returns since when the member with `key` has sent nothing; zero if it has no link, or if a
    /// link in this region was lost recently.
    pub(super) fn get_silence_start(&self, key: u64, now: Duration) -> Duration {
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

    pub(super) fn is_linked(&self, address: &str) -> bool {
        self.open.values().any(|link| &*link.peer.address == address)
    }

    /// Returns whether the link is open.
    pub(super) fn record_activity(&mut self, link: LinkId, now: Duration) -> bool {
        self.open.get_mut(&link).map(|link| link.last_received = now).is_some()
    }

    pub(super) fn retain_link(&mut self, link: LinkId, now: Duration) {
        if let Some(link) = self.open.get_mut(&link) {
            link.retained_until = link.retained_until.max(now + LINK_IDLE_TIMEOUT);
        }
    }

    pub(super) fn is_inbound_limit_reached(&self, is_remote_region: bool, limit: usize) -> bool {
        let is_same_kind =
            |link: &&Link| !link.is_dialer && link.is_remote_region == is_remote_region;
        self.open.values().filter(is_same_kind).count() >= limit
    }

    pub(super) fn insert_link(
        &mut self,
        link: LinkId,
        peer: Identity,
        is_dialer: bool,
        is_remote_region: bool,
        now: Duration,
    ) {
        let state = Link {
            peer_key: hash_address(&peer.address),
            peer,
            is_dialer,
            is_remote_region,
            opened_at: now,
            last_received: now,
            retained_until: now + LINK_IDLE_TIMEOUT,
            round_trip: None,
            is_peer_caught_up: false,
            peer_delegate_key: None,
            answered_probe: 0,
            sent_probe: (0, now),
            member_repair: (0, now),
        };
        self.open.insert(link, state);
    }

    pub(super) fn remove_link(&mut self, link: LinkId, now: Duration) -> Option<Link> {
        let state = self.open.remove(&link)?;
        if !state.is_remote_region {
            // By then the directory has dropped a dead member, and its stripes have new importers.
            self.local_loss_end = now + LINK_TIMEOUT * 3 / 2;
        }
        Some(state)
    }

    pub(super) fn send_probe(&mut self, context: &mut Context, link: LinkId) {
        self.last_probe_number += 1;
        let number = self.last_probe_number;
        if let Some(state) = self.open.get_mut(&link) {
            state.sent_probe = (number, context.now);
            self.send_message(context, link, Message::Probe { number });
        }
    }

    /// Returns the peer's address, if `link` is open.
    pub(super) fn record_summary(
        &mut self,
        link: LinkId,
        summary: &Summary,
        now: Duration,
    ) -> Option<Arc<str>> {
        let state = self.open.get_mut(&link)?;
        state.is_peer_caught_up |= summary.is_caught_up;
        state.peer_delegate_key = summary.delegate_key;
        state.answered_probe = state.answered_probe.max(summary.probe_number);
        if summary.probe_number == state.sent_probe.0 {
            let sample = now - state.sent_probe.1;
            state.round_trip = Some(state.round_trip.map_or(sample, |known| known.min(sample)));
        }
        Some(state.peer.address.clone())
    }

    /// Repeats an unanswered probe. `tick_delay` is how late this tick is: a paused or starved
    /// process must not blame its peers for the messages that it has not read yet.
    pub(super) fn check_link(
        &mut self,
        context: &mut Context,
        link: LinkId,
        tick_delay: Duration,
    ) -> LinkHealth {
        let Some(state) = self.open.get_mut(&link) else { return LinkHealth::Alive };
        state.last_received = (state.last_received + tick_delay).min(context.now);
        if context.now - state.last_received > LINK_TIMEOUT {
            tracing::debug!(address = %state.peer.address, "link timed out");
            return LinkHealth::TimedOut;
        } else if context.now >= self.next_heartbeat && state.answered_probe < state.sent_probe.0 {
            self.send_probe(context, link);
        }
        LinkHealth::Alive
    }

    /// Returns whether a heartbeat is due, and if so schedules the next one.
    pub(super) fn poll_heartbeat(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_heartbeat;
        if is_due {
            self.next_heartbeat = now + HEARTBEAT_INTERVAL;
        }
        is_due
    }
}
