//! Standing requests between regions. An importer subscribes to its stripes at its peers in each other
//! region, which then send the first chunks of every upload there unasked. That saves the round trip
//! in which the offer goes to the importer and its request comes back.

use std::{collections::BTreeMap, sync::Arc};

use mergemesh_types::{MAX_BLOB_SIZE, count_chunks};

use super::{
    route::{Route, get_stripe_index},
    state::Transfer,
    tuning::{STRIPE_COUNT, SUBSCRIBED_CHUNK_COUNT},
};
use crate::{
    LinkId, Message,
    context::Context,
    peers::{Links, Peers},
    wire::StripeSet,
};

#[derive(Default)]
pub(super) struct Subscriptions {
    /// The stripes that each peer sends to this node.
    upstreams: BTreeMap<LinkId, StripeSet>,
    /// The stripes that this node sends to each peer.
    subscribers: BTreeMap<LinkId, StripeSet>,
}

fn contains_stripe(stripes: StripeSet, stripe_index: usize) -> bool {
    stripes >> stripe_index & 1 == 1
}

impl Subscriptions {
    pub fn has_upstream(&self, link: LinkId) -> bool {
        self.upstreams.contains_key(&link)
    }

    pub fn set_subscriber(&mut self, link: LinkId, stripes: StripeSet) {
        self.subscribers.insert(link, stripes);
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.upstreams.remove(&link);
        self.subscribers.remove(&link);
    }

    /// Tells each peer whose stripes have changed with the members or the links.
    pub fn update_upstreams(&mut self, context: &mut Context, peers: &Peers, may_subscribe: bool) {
        let links = peers.get_links();
        let remote_links = || links.iter().filter(|(_, link)| link.is_remote_region());
        let mut regions: Vec<&Arc<str>> =
            remote_links().map(|(_, link)| &link.get_peer().region).collect();
        regions.sort_unstable();
        regions.dedup();
        let mut upstreams = BTreeMap::new();
        for region in regions.into_iter().filter(|_| may_subscribe) {
            let route = Route::select_upstreams(peers, region, MAX_BLOB_SIZE, context.now);
            for (index, stripe) in route.stripes.iter().enumerate() {
                if let Some(link) = stripe.upstream {
                    *upstreams.entry(link).or_default() |= 1 << index;
                }
            }
        }
        for (link, _) in
            remote_links().filter(|(id, _)| upstreams.get(*id) != self.upstreams.get(*id))
        {
            let stripes = upstreams.get(link).copied().unwrap_or_default();
            links.send_message(context, *link, Message::Subscribe { stripes });
        }
        self.upstreams = upstreams;
    }

    /// Notes the chunks of a new upload in this region that subscribers wait for. Must be called after
    /// the offer is forwarded, since a subscriber ignores a cancellation for an unknown upload.
    ///
    /// A quiet subscriber must request them. They would stay queued during a partition, and could
    /// arrive after its region has fetched the payload through other links.
    pub fn add_waiting_peers(&self, context: &mut Context, links: &Links, transfer: &mut Transfer) {
        let (name, chunk_count) = (transfer.blob.get_name(), count_chunks(transfer.blob.size));
        for (&link, &stripes) in &self.subscribers {
            let iter_indexes = |limit: u32| {
                (0..chunk_count.min(limit))
                    .filter(move |index| contains_stripe(stripes, get_stripe_index(*index)))
            };
            if links.get_link(link).is_some_and(|link| link.is_quiet(context.now)) {
                for index in iter_indexes(STRIPE_COUNT as u32) {
                    let (payload_id, stripe_index) = (name.payload_id, index as u8);
                    let message = Message::CancelStripe { payload_id, stripe_index };
                    links.send_message(context, link, message);
                }
            } else {
                for index in iter_indexes(SUBSCRIBED_CHUNK_COUNT) {
                    transfer.waiting_peers.entry(index).or_default().push((link, name));
                }
            }
        }
    }

    /// Marks the chunks of a new upload in `region` that will arrive unasked as requested.
    pub fn apply_to_route(&self, peers: &Peers, region: &str, route: &mut Route) {
        for (link, stripes) in &self.upstreams {
            if peers
                .get_links()
                .get_link(*link)
                .is_some_and(|link| &*link.get_peer().region == region)
            {
                for (index, stripe) in route.stripes.iter_mut().enumerate() {
                    if contains_stripe(*stripes, index) {
                        stripe.upstream = Some(*link);
                        stripe.subscription = Some(*link);
                        stripe.next_index = stripe.get_first_requested_index(index as u32);
                    }
                }
            }
        }
    }
}
