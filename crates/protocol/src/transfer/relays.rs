//! Selects the upstream peers of the chunks that no subscription covers.
//!
//! A region's uplinks carry a payload to its own members in about the time of one link. A copy for each
//! other region adds much to that in a small region. So each stripe leaves such a region once, for its
//! **relay** region, from which the others import it. The entry node sends every chunk to its own region,
//! and therefore is the last choice of an upstream peer.

use std::time::Duration;

use mergemesh_types::count_chunks;

use super::{
    TransferView,
    route::{Route, iter_best_links},
    state::Transfer,
    tuning::{MAX_RELAYED_REGION_SIZE, STRIPE_COUNT},
};
use crate::{LinkId, Message, context::Context, peers::Peers};

/// Moves the stripes of an upload in `source_region` to their relay regions. Every node computes the
/// same ones from the directory. Differing views may form a cycle, which [`bypass_upstreams`] ends.
pub(super) fn select_relays(route: &mut Route, peers: &Peers, source_region: &str, now: Duration) {
    let (source, others): (Vec<_>, Vec<_>) =
        peers.iter_region_sizes().partition(|(name, _)| *name == source_region);
    if source.iter().all(|(_, size)| *size > MAX_RELAYED_REGION_SIZE) {
        return;
    }
    // A region relays in proportion to its uplinks.
    let get_weight = |size: usize| size.min(MAX_RELAYED_REGION_SIZE);
    let total_weight: usize = others.iter().map(|(_, size)| get_weight(*size)).sum();
    let mut weight_range = 0..0;
    for (region, size) in others {
        weight_range = weight_range.end..weight_range.end + get_weight(size);
        if region == &*peers.get_identity().region {
            continue;
        }
        let links = iter_best_links(peers, region, None, now);
        let mut links = links.filter(|(_, it)| !it.is_quiet(now) && !it.is_peer_slow()).cycle();
        for (index, stripe) in route.stripes.iter_mut().enumerate() {
            // The multiplier spreads a region's stripes, since an importer has consecutive ones.
            let position = index * 13 % STRIPE_COUNT * total_weight / STRIPE_COUNT;
            if stripe.upstream.is_some()
                && weight_range.contains(&position)
                && let Some((link, _)) = links.next()
            {
                (stripe.upstream, stripe.is_relayed) = (Some(*link), true);
            }
        }
    }
}

/// Moves the stripes that nothing was requested of from the entry node to its neighbors.
pub(super) fn avoid_entry_node(
    transfer: &mut Transfer,
    peers: &Peers,
    entry: LinkId,
    now: Duration,
) {
    let Some(region) = &transfer.route.source_region else { return };
    let links = iter_best_links(peers, region, Some(entry), now);
    let mut links = links.filter(|(_, it)| !it.is_quiet(now) && !it.is_peer_slow()).cycle();
    for stripe in &mut transfer.route.stripes {
        if stripe.upstream == Some(entry)
            && !stripe.has_requests
            && let Some((link, _)) = links.next()
        {
            stripe.upstream = Some(*link);
        }
    }
}

/// Moves a stripe to the best peers of the source region if its upstream peer has become slow, or if the
/// transfer `is_starved` and the stripe's relay lacks a chunk. It is requested again from the first chunk at issue.
pub(super) fn bypass_upstreams(
    context: &mut Context,
    view: TransferView,
    transfer: &mut Transfer,
    is_starved: bool,
) {
    let Some(region) = &transfer.route.source_region else { return };
    let (payload_id, chunk_count) = (transfer.get_payload_id(), count_chunks(transfer.blob.size));
    let links = iter_best_links(view.peers, region, None, context.now);
    let has_fast_peer =
        links.clone().any(|(_, it)| !it.is_quiet(context.now) && !it.is_peer_slow());
    let mut links = links.cycle();
    for (stripe_index, stripe) in (0u8..).zip(&mut transfer.route.stripes) {
        let Some(upstream) = stripe.upstream else { continue };
        let is_slow =
            has_fast_peer && view.links.get_link(upstream).is_some_and(|it| it.is_peer_slow());
        let first_index = match is_slow {
            true => stripe_index.into(),
            false if is_starved && stripe.is_relayed => {
                stripe.get_first_requested_index(stripe_index.into())
            }
            false => continue,
        };
        let is_announced =
            |index| transfer.holders.get(&upstream).is_some_and(|it| it.contains(index));
        let delayed_index = (first_index..chunk_count)
            .step_by(STRIPE_COUNT)
            .find(|index| !transfer.present.contains(*index) && (is_slow || !is_announced(*index)));
        if let Some(index) = delayed_index
            && let Some((link, _)) = links.next()
        {
            view.links.send_message(
                context,
                upstream,
                Message::CancelStripe { payload_id, stripe_index },
            );
            stripe.subscription.take_if(|subscription| *subscription == upstream);
            (stripe.upstream, stripe.is_relayed) = (Some(*link), false);
            (stripe.next_index, stripe.blocked_since) = (stripe.next_index.min(index), None);
        }
    }
}
