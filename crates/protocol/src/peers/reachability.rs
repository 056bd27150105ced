//! Whether this node hears from a quorum, and from other regions.

use std::time::Duration;

use super::{
    links::Links,
    membership::Membership,
    tuning::{REMOTE_PROBE_TIMEOUT, REMOTE_SILENCE_TIMEOUT},
};
use crate::{Identity, REPLICA_COUNT};

#[derive(Default)]
pub(super) struct Reachability {
    last_tick: Duration,
    /// As of the last tick, the last message from another region, or the last time without one.
    remote_contact: Duration,
    /// When other regions were dialed because of their silence since `remote_contact`.
    remote_probe_time: Option<Duration>,
    /// As of the last tick, the last time at which enough possible replicas had been heard.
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
        self.quorum_contact = self.get_quorum_contact(links, &membership.identity).min(now);
        self.remote_contact += tick_delay;
        self.remote_contact =
            if membership.has_possible_replica_outside(&membership.identity.region) {
                self.get_remote_contact(links).min(now)
            } else {
                now
            };
        let is_silent = now >= self.remote_contact + REMOTE_SILENCE_TIMEOUT;
        let must_probe = is_silent && self.remote_probe_time.is_none();
        self.remote_probe_time = is_silent.then(|| self.remote_probe_time.unwrap_or(now));
        must_probe
    }

    /// Returns the last time at which enough other nodes for a write's replicas had been heard.
    pub fn get_quorum_contact(&self, links: &Links, own: &Identity) -> Duration {
        let (mut counted_ids, mut contact) = ([own.node_id; REPLICA_COUNT], Duration::ZERO);
        for index in own.count_own_replicas()..REPLICA_COUNT {
            let links = (links.open.values()).filter(|link| {
                link.can_peer_be_replica() && !counted_ids.contains(&link.peer.node_id)
            });
            let Some(latest) = links.max_by_key(|link| link.last_received) else {
                return self.quorum_contact;
            };
            (counted_ids[index], contact) = (latest.peer.node_id, latest.last_received);
        }
        contact.max(self.quorum_contact)
    }

    fn get_remote_contact(&self, links: &Links) -> Duration {
        let links =
            links.open.values().filter(|link| link.is_remote_region && link.is_peer_persistent());
        links.map(|link| link.last_received).fold(self.remote_contact, Duration::max)
    }

    /// The silence counts until the last tick, which discounts this node's own stalls.
    pub fn get_quorum_silence(&self, links: &Links, own: &Identity) -> Duration {
        self.last_tick.saturating_sub(self.get_quorum_contact(links, own))
    }

    pub fn is_region_isolated(&self, links: &Links, now: Duration) -> bool {
        self.remote_probe_time.is_some_and(|time| now >= time + REMOTE_PROBE_TIMEOUT)
            && now >= self.get_remote_contact(links) + REMOTE_SILENCE_TIMEOUT
    }
}
