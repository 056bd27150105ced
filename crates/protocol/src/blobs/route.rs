//! Decides which node imports which chunk into its region, so that a payload enters about once.
//!
//! Chunks are dealt into stripes, and each stripe has one importer among the region's members, so
//! many connections share the long path. The importers depend on the source region and not on the
//! payload, because a TCP connection that has carried no data takes several round trips to speed up.
//!
//! The members that follow an importer on the ring of keys are its backups. Each starts importing when the
//! stripe has been blocked for a time that grows with its distance. Views of the membership that
//! differ cost time or bytes, and nothing else.

use std::time::Duration;

use crate::{Core, LinkId, membership::hash_address, message::Offer};

pub(super) const STRIPE_COUNT: usize = 16;
/// How long the first backup waits, in addition to one and a half round trips.
const BACKUP_DELAY: Duration = Duration::from_millis(300);
/// The delay grows linearly up to this distance, and logarithmically beyond it.
const FAR_BACKUP_DISTANCE: u32 = 4;

pub(super) fn get_stripe_index(chunk_index: u32) -> usize {
    chunk_index as usize % STRIPE_COUNT
}

#[derive(Default)]
pub(super) struct Route {
    pub stripes: [Stripe; STRIPE_COUNT],
}

#[derive(Clone, Copy, Default)]
pub(super) struct Stripe {
    /// How many members this node comes after the stripe's importer; 0 if it imports the stripe.
    pub distance: u32,
    /// The peer that is asked for the stripe's chunks before it has them, which saves a round trip.
    pub upstream: Option<LinkId>,
    /// Whether this node imports the stripe as a backup, until it sees that another node does.
    pub is_taken_over: bool,
    /// The chunks below this index have been requested from `upstream`.
    pub next_index: u32,
    /// Since when only peers that this node must not ask have had a chunk that it needs.
    pub blocked_since: Option<Duration>,
}

impl Stripe {
    /// Returns whether the stripe's chunks may be requested from a holder without waiting.
    pub fn is_open(&self, is_remote_region: bool) -> bool {
        self.upstream.is_none() && (!is_remote_region || self.distance == 0 || self.is_taken_over)
    }

    /// Notes that the stripe is blocked, and returns whether it has been for too long.
    ///
    /// While more urgent transfers progress, until `busy_until`, the importer is probably just as
    /// busy. So a backup does not count that time, unless it is near the importer and a neighbor
    /// has been silent since `silent_since`.
    pub fn check_overdue(
        &mut self,
        now: Duration,
        busy_until: Duration,
        silent_since: Duration,
        round_trip: Duration,
    ) -> bool {
        let blocked_since = *self.blocked_since.get_or_insert(now);
        let (since, delay_count) = match self.distance {
            0 => (blocked_since, 1),
            1..FAR_BACKUP_DISTANCE => {
                (blocked_since.max(busy_until.min(silent_since)), self.distance)
            }
            _ => (blocked_since.max(busy_until), self.distance.ilog2() + 2),
        };
        now > since + (BACKUP_DELAY + round_trip * 3 / 2) * delay_count
    }
}

impl Route {
    pub fn has_upstream(&self) -> bool {
        self.stripes.iter().any(|stripe| stripe.upstream.is_some())
    }

    pub fn limit_distances(&mut self, max_distance: u32) {
        self.stripes
            .iter_mut()
            .for_each(|stripe| stripe.distance = stripe.distance.min(max_distance));
    }
}

impl Core {
    /// `key` selects the importers, and must be the same on every node that fetches the blob.
    pub(super) fn create_route(&self, key: u64) -> Route {
        let create_stripe = |index: usize| {
            let point = key.wrapping_add(u64::MAX / STRIPE_COUNT as u64 * index as u64);
            let distance = self.overlay.count_predecessors(point, self.membership.own_key);
            Stripe { distance: distance as u32, next_index: index as u32, ..Stripe::default() }
        };
        Route { stripes: std::array::from_fn(create_stripe) }
    }

    pub(super) fn create_offer_route(&self, offer: &Offer) -> Route {
        let mut route = self.create_route(hash_address(&offer.region));
        let source_links = self.links.open.iter().filter(|(_, link)| {
            link.is_remote_region && link.is_peer_caught_up && link.peer.region == offer.region
        });
        // The link that this node dialed is its overlay link, which is the one that has been used.
        let source_link = source_links
            .max_by_key(|(_, link)| (!link.is_quiet(self.now), link.is_dialer))
            .map(|(id, _)| *id);
        let is_own_region = offer.region == self.config.identity.region;
        for stripe in &mut route.stripes {
            if is_own_region {
                stripe.distance += FAR_BACKUP_DISTANCE;
            } else if stripe.distance == 0 {
                stripe.upstream = source_link;
            }
        }
        route
    }
}
