//! Decides which node imports which chunk into its region, so that a payload enters about once.
//!
//! Chunks are dealt into stripes, and each stripe has one importer among the region's members, so
//! many connections share the long path. The importers depend on the source region and not on the
//! payload, because a TCP connection that has carried no data takes several round trips to speed up.
//!
//! The members that follow an importer on the ring of keys are its backups. Each starts importing when the
//! stripe has been blocked for a time that grows with its distance. Views of the membership that
//! differ cost time or bytes, and nothing else.

use std::{sync::Arc, time::Duration};

use mergemesh_types::count_chunks;

use super::{
    stragglers::ImportTimer,
    tuning::{BACKUP_DELAY, FAR_BACKUP_DISTANCE, STRIPE_COUNT, SUBSCRIBED_CHUNK_COUNT},
};
use crate::{
    LinkId,
    peers::{Link, Peers},
    wire::hash_address,
};

pub(super) fn get_stripe_index(chunk_index: u32) -> usize {
    chunk_index as usize % STRIPE_COUNT
}

pub(super) struct Route {
    /// Only the stripes that have a chunk.
    pub stripes: Vec<Stripe>,
    /// Whether an offer started the transfer, so that all nodes give it about the same deadline.
    pub is_offered: bool,
    /// The region of the offer's entry node, unless that is this node's.
    pub source_region: Option<Arc<str>>,
    /// It starts when a stripe is first blocked.
    pub import_timer: Option<ImportTimer>,
    /// Whether a stripe has timed out at an importer that runs. That probably does not fetch the blob,
    /// as with a retained one that only this node needs.
    pub lacks_importers: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Stripe {
    /// How many members this node comes after the stripe's importer; 0 if it imports the stripe.
    pub distance: u32,
    /// The peer that is asked for the stripe's chunks before it has them, which saves a round trip.
    pub upstream: Option<LinkId>,
    /// Whether `upstream` is outside the source region.
    pub is_relayed: bool,
    /// Whether any chunk has been requested from `upstream`.
    pub has_requests: bool,
    /// The peer that sends the stripe's first chunk unasked.
    pub subscription: Option<LinkId>,
    /// Whether this node imports the stripe as a backup, until it sees that another node does.
    pub is_taken_over: bool,
    /// The chunks below this index have been requested from `upstream`.
    pub next_index: u32,
    /// Since when only peers that this node must not ask have had a chunk that it needs.
    pub blocked_since: Option<Duration>,
}

/// Iterates over the links to `region` except `excluded` whose peers are the least quiet or slow.
pub(super) fn iter_best_links<'a>(
    peers: &'a Peers,
    region: &'a str,
    excluded: Option<LinkId>,
    now: Duration,
) -> impl Iterator<Item = (&'a LinkId, &'a Link)> + Clone {
    let links = peers.get_links().iter().filter(move |(id, link)| {
        link.is_peer_caught_up() && &*link.get_peer().region == region && Some(**id) != excluded
    });
    let get_rank = move |link: &Link| (link.is_quiet(now), link.is_peer_slow());
    let best_rank = links.clone().map(|(_, link)| get_rank(link)).min();
    links.filter(move |(_, link)| Some(get_rank(link)) == best_rank)
}

impl Stripe {
    /// Returns the first chunk of the stripe with `stripe_index` that its subscription does not cover.
    pub fn get_first_requested_index(&self, stripe_index: u32) -> u32 {
        self.subscription.map_or(0, |_| SUBSCRIBED_CHUNK_COUNT) + stripe_index
    }

    /// Notes that `link` will send no more chunks of the stripe with `stripe_index` unasked.
    pub fn end_subscription(&mut self, link: LinkId, stripe_index: u32) -> bool {
        let has_ended = self.subscription.take_if(|other| *other == link).is_some();
        if has_ended {
            self.next_index = stripe_index;
        }
        has_ended
    }

    /// Returns whether the stripe's chunks may be requested from a holder without waiting.
    pub fn is_open(&self, is_remote_region: bool) -> bool {
        self.upstream.is_none() && (!is_remote_region || self.distance == 0 || self.is_taken_over)
    }

    /// Notes that the stripe is blocked, and returns whether it has been for too long.
    ///
    /// Until `busy_until`, chunks were arriving, so the stripe was probably queued behind them. That
    /// time counts only for a near backup whose predecessor has been silent since `silent_since`.
    /// `get_straggler_time` returns, for a count of backup delays, until when the path may just be slow.
    pub fn check_overdue(
        &mut self,
        now: Duration,
        busy_until: Duration,
        silent_since: Duration,
        round_trip: Duration,
        get_straggler_time: impl FnOnce(u32) -> Duration,
    ) -> bool {
        let (since, delay_count) = match self.distance {
            0 => (busy_until, 1),
            1..FAR_BACKUP_DISTANCE => (busy_until.min(silent_since), self.distance),
            _ => (busy_until, self.distance.ilog2() + 2),
        };
        let since =
            since.max(*self.blocked_since.get_or_insert(now)).max(get_straggler_time(delay_count));
        now > since + (BACKUP_DELAY + round_trip * 3 / 2) * delay_count
    }
}

impl Route {
    /// Returns a route on which this node imports every stripe of a blob of `size` bytes.
    pub fn new(size: u64) -> Self {
        let indexes = (0..count_chunks(size)).take(STRIPE_COUNT);
        Self {
            stripes: indexes.map(|next_index| Stripe { next_index, ..Stripe::default() }).collect(),
            is_offered: false,
            source_region: None,
            import_timer: None,
            lacks_importers: false,
        }
    }

    pub fn get_stripe(&mut self, chunk_index: u32) -> Option<&mut Stripe> {
        self.stripes.get_mut(get_stripe_index(chunk_index))
    }

    /// Returns whether this node imports the chunk into its region.
    pub fn is_imported(&self, chunk_index: u32) -> bool {
        let stripe = self.stripes.get(get_stripe_index(chunk_index));
        stripe.is_some_and(|stripe| stripe.distance == 0 || stripe.is_taken_over)
    }

    pub fn has_upstream(&self) -> bool {
        self.stripes.iter().any(|stripe| stripe.upstream.is_some())
    }

    /// Makes the next pass request every chunk from the upstream peers again, also the subscribed ones.
    /// A transfer without a file discards them, and those peers send each chunk only once.
    pub fn reset_upstream_requests(&mut self) {
        for (index, stripe) in (0..).zip(&mut self.stripes) {
            (stripe.next_index, stripe.subscription) = (index, None);
        }
    }

    pub fn limit_distances(&mut self, max_distance: u32) {
        self.stripes
            .iter_mut()
            .for_each(|stripe| stripe.distance = stripe.distance.min(max_distance));
    }

    /// Makes this node import the stripes of a neighbor that has become slow since the offer.
    pub fn add_delegated_stripes(&mut self, peers: &Peers, now: Duration) {
        let Some(region) = self.source_region.as_ref().filter(|_| peers.is_delegate(now)) else {
            return;
        };
        let distances = peers.iter_import_distances(hash_address(region), STRIPE_COUNT, now);
        for (stripe, _) in self.stripes.iter_mut().zip(distances).filter(|it| it.1 == 0) {
            stripe.distance = 0;
        }
    }

    /// `key` selects the importers, and must be the same on every node that fetches the blob.
    pub fn select_importers(peers: &Peers, key: u64, size: u64, now: Duration) -> Self {
        let mut route = Self::new(size);
        let distances = peers.iter_import_distances(key, STRIPE_COUNT, now);
        route
            .stripes
            .iter_mut()
            .zip(distances)
            .for_each(|(stripe, distance)| stripe.distance = distance);
        route
    }

    /// Returns the route of an upload in `source_region`, whose importers don't depend on the payload.
    pub fn select_upstreams(peers: &Peers, source_region: &str, size: u64, now: Duration) -> Self {
        let mut route = Self::select_importers(peers, hash_address(source_region), size, now);
        route.is_offered = true;
        if source_region == &*peers.get_identity().region {
            route.stripes.iter_mut().for_each(|stripe| stripe.distance += FAR_BACKUP_DISTANCE);
            return route;
        }
        route.source_region = Some(source_region.into());
        // Each connection has its own congestion window and send buffer.
        let mut upstreams = iter_best_links(peers, source_region, None, now).cycle();
        for stripe in route.stripes.iter_mut().filter(|stripe| stripe.distance == 0) {
            stripe.upstream = upstreams.next().map(|(id, _)| *id);
        }
        route
    }
}
