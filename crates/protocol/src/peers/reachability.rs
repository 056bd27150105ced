//! Whether this node hears from a quorum, and from other regions.

use std::time::Duration;

use mergemesh_types::Hash;

use super::{
    links::Links,
    membership::Membership,
    tuning::{REMOTE_PROBE_TIMEOUT, REMOTE_SILENCE_TIMEOUT},
};

#[derive(Default)]
pub(super) struct Reachability {
    last_tick: Duration,
    /// As of the last tick, the last message from another region, or the last time without one.
    remote_contact: Duration,
    /// When other regions were dialed because of their silence since `remote_contact`.
    remote_probe_time: Option<Duration>,
    /// As of the last tick, the last time at which two possible replicas had been heard.
    quorum_contact: Duration,
}

impl Reachability {
    /// Returns whether other regions must be dialed: the linked peers there may have failed
    /// although their regions are reachable. The last `tick_delay` does not count as silence.
    pub fn handle_tick(
        &mut self,
        now: Duration,
        tick_delay: Duration,
        membership: &Membership,
        links: &Links,
    ) -> bool {
        self.last_tick = now;
        self.quorum_contact += tick_delay;
        self.quorum_contact = self.get_quorum_contact(links, membership.identity.node_id).min(now);
        self.remote_contact += tick_delay;
        self.remote_contact = if membership.has_live_member_outside(&membership.identity.region) {
            self.get_remote_contact(links).min(now)
        } else {
            now
        };
        let is_silent = now >= self.remote_contact + REMOTE_SILENCE_TIMEOUT;
        let must_probe = is_silent && self.remote_probe_time.is_none();
        self.remote_probe_time = is_silent.then(|| self.remote_probe_time.unwrap_or(now));
        must_probe
    }

    /// Returns the last time at which two other nodes that can be replicas had been heard.
    pub fn get_quorum_contact(&self, links: &Links, own_id: Hash) -> Duration {
        let find_latest = |excluded_id| {
            let links = links.open.values().filter(|link| {
                link.is_peer_caught_up && ![own_id, excluded_id].contains(&link.peer.node_id)
            });
            links.max_by_key(|link| link.last_received)
        };
        let latest = find_latest(own_id);
        let second = latest.and_then(|link| find_latest(link.peer.node_id));
        second.map_or(Duration::ZERO, |link| link.last_received).max(self.quorum_contact)
    }

    fn get_remote_contact(&self, links: &Links) -> Duration {
        let links = links.open.values().filter(|link| link.is_remote_region);
        links.map(|link| link.last_received).fold(self.remote_contact, Duration::max)
    }

    /// The silence counts until the last tick, which discounts this node's own stalls.
    pub fn get_quorum_silence(&self, links: &Links, own_id: Hash) -> Duration {
        self.last_tick.saturating_sub(self.get_quorum_contact(links, own_id))
    }

    pub fn is_region_isolated(&self, links: &Links, now: Duration) -> bool {
        self.remote_probe_time.is_some_and(|time| now >= time + REMOTE_PROBE_TIMEOUT)
            && now >= self.get_remote_contact(links) + REMOTE_SILENCE_TIMEOUT
    }
}
