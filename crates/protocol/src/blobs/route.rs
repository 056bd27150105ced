//! Decides which node imports which chunk into its region, so that a payload enters about once.
//!
//! Chunks are dealt into stripes, and the blob's key selects one importer for each stripe among the
//! region's members. So several connections share the long path, and the duty rotates. The members
//! that follow an importer in rank are its backups: each starts importing when the stripe has been
//! blocked for a time that grows with its distance. Views that differ cost time or bytes, no more.

use std::time::Duration;

use crate::{Core, LinkId, message::Offer};

pub(super) const STRIPE_COUNT: usize = 8;
/// How long the first backup waits, in addition to two round trips.
const BACKUP_DELAY: Duration = Duration::from_millis(200);

pub(super) fn get_stripe_index(chunk_index: u32) -> usize {
    chunk_index as usize % STRIPE_COUNT
}

#[derive(Default)]
pub(super) struct Route {
    pub stripes: [Stripe; STRIPE_COUNT],
}

#[derive(Clone, Copy, Default)]
pub(super) struct Stripe {
    /// 0 for a node that imports the stripe; otherwise how many backup delays it waits.
    pub tier: u32,
    /// The peer that is asked for the stripe's chunks before it has them, which saves a round trip.
    pub upstream: Option<LinkId>,
    /// The chunks below this index have been requested from `upstream`.
    pub next_index: u32,
    /// Since when a peer has had a chunk that this node needs but must not request from it.
    pub blocked_since: Option<Duration>,
}

impl Stripe {
    /// Notes that the stripe is blocked, and returns whether it has been for too long.
    pub fn check_overdue(
        &mut self,
        now: Duration,
        not_before: Duration,
        round_trip: Duration,
    ) -> bool {
        let since = (*self.blocked_since.get_or_insert(now)).max(not_before);
        let delay = Duration::from_millis(crate::experiment::get(
            "BACKUP",
            BACKUP_DELAY.as_millis() as u64,
        ));
        now > since + (delay + 2 * round_trip) * self.tier.max(1)
    }
}

impl Route {
    pub fn has_upstream(&self) -> bool {
        self.stripes.iter().any(|stripe| stripe.upstream.is_some())
    }

    pub fn limit_tiers(&mut self, max_tier: u32) {
        self.stripes.iter_mut().for_each(|stripe| stripe.tier = stripe.tier.min(max_tier));
    }
}

impl Core {
    /// `key` must be the same on every node that fetches the blob.
    pub(super) fn create_route(&self, key: u64, offer: Option<&Offer>) -> Route {
        let (rank, member_count) = self.overlay.get_rank();
        let is_own_region = offer.is_some_and(|offer| offer.region == self.config.identity.region);
        let source_links = self.links.open.iter().filter(|(_, link)| {
            link.is_remote_region
                && link.is_peer_caught_up
                && offer.is_some_and(|offer| offer.region == link.peer.region)
        });
        let source_link =
            source_links.max_by_key(|(_, link)| link.last_received).map(|(id, _)| *id);
        let mut route = Route::default();
        for (index, stripe) in route.stripes.iter_mut().enumerate() {
            let importer =
                (key % member_count as u64) as usize + index * member_count / STRIPE_COUNT;
            let distance = (rank + 2 * member_count - importer) % member_count
                + usize::from(is_own_region) * 2;
            stripe.tier = distance.checked_ilog2().map_or(0, |log| log + 1);
            stripe.upstream = source_link.filter(|_| stripe.tier == 0);
            stripe.next_index = index as u32;
            if let Some(offer) = offer.filter(|_| crate::experiment::get("TREES", 0) == 1) {
                let origin = is_own_region.then_some(offer.origin);
                stripe.tier = stripe.tier.max(2);
                stripe.upstream = match self.overlay.find_tree_upstream(index % 4, origin) {
                    Some(address) => self
                        .links
                        .open
                        .iter()
                        .find(|(_, link)| link.peer.address == *address)
                        .map(|(id, _)| *id),
                    None => {
                        stripe.tier = 0;
                        source_link
                    }
                };
            }
        }
        route
    }
}
