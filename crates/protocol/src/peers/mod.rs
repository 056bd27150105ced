//! The other nodes: which exist, which to connect to, and what is known of each open link.

mod dial_table;
mod directory;
mod importers;
mod links;
mod lost_peers;
mod membership;
mod overlay;
mod reachability;
#[cfg(test)]
mod tests;
mod tuning;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use mergemesh_crdt::FleetFacts;

pub use self::membership::{MemberSelection, RemovalError, SilentMember};
pub(crate) use self::{
    directory::mix_bits,
    importers::Slowness,
    links::{Link, LinkHealth, Links},
    membership::Membership,
    overlay::MemberFilter,
    tuning::HEARTBEAT_INTERVAL,
};
use self::{
    lost_peers::LostPeers,
    overlay::{Overlay, compute_inbound_limit},
    reachability::Reachability,
    tuning::{MAX_LOST_PEER_DIALS, REMOTE_PROBE_COUNT},
};
use crate::{Effect, Identity, LinkId, Member, Message, Now, Summary, context::Context};

pub(crate) struct Peers {
    membership: Membership,
    overlay: Overlay,
    links: Links,
    lost_peers: LostPeers,
    reachability: Reachability,
    delegate_key: Option<u64>,
}

/// What other components may read.
impl Peers {
    pub fn get_identity(&self) -> &Identity {
        &self.membership.identity
    }

    /// Returns this node's position on the ring of keys.
    pub fn get_own_key(&self) -> u64 {
        self.membership.own_key
    }

    pub fn get_links(&self) -> &Links {
        &self.links
    }

    pub fn get_membership(&self) -> &Membership {
        &self.membership
    }

    /// Returns whether every overlay neighbor is linked, given all members known so far.
    pub fn is_overlay_complete(&self) -> bool {
        self.overlay.is_complete(&self.membership, &self.links)
    }

    pub fn is_dialing(&self, address: &str) -> bool {
        self.overlay.is_dialing(address)
    }

    /// Returns whether the last dial to `address` has failed recently.
    pub fn has_dial_failure(&self, address: &str) -> bool {
        self.overlay.has_dial_failure(address)
    }

    pub fn has_link_to_every_region(&self) -> bool {
        let linked: BTreeSet<_> = self.links.open.values().map(|link| &link.peer.region).collect();
        self.membership.get_dial_table().get_regions().iter().all(|(name, region)| {
            let has_only_this_node =
                region.live_keys == [self.membership.own_key] && region.down_keys.is_empty();
            has_only_this_node || linked.contains(name)
        })
    }

    /// Returns since when the member before this node on its region's ring has sent nothing.
    pub fn get_predecessor_silence_start(&self, now: Duration) -> Duration {
        self.links.get_silence_start(self.overlay.get_predecessor_key(self.get_own_key()), now)
    }

    /// Returns the last time at which enough other nodes for a write's replicas had been heard.
    pub fn get_quorum_contact(&self) -> Duration {
        self.reachability.get_quorum_contact(&self.links, self.get_identity())
    }

    /// Returns how long this node has run without hearing from enough possible replicas.
    pub fn get_quorum_silence(&self) -> Duration {
        self.reachability.get_quorum_silence(&self.links, self.get_identity())
    }

    /// Returns whether no other region answers, although it has members that are not marked down.
    pub fn is_region_isolated(&self, now: Duration) -> bool {
        self.reachability.is_region_isolated(&self.links, now)
    }
}

impl Peers {
    pub fn new(
        identity: &Identity,
        seeds: Vec<Arc<str>>,
        members: Vec<Arc<Member>>,
        now: Now,
    ) -> Self {
        Self {
            membership: Membership::new(identity, members, now),
            overlay: Overlay::new(seeds),
            links: Links::default(),
            lost_peers: LostPeers::default(),
            reachability: Reachability::default(),
            delegate_key: None,
        }
    }

    pub fn supersede_former_processes(&mut self, former_addresses: &[Arc<str>], now: Now) {
        self.membership.supersede_former_processes(former_addresses, now);
    }

    pub fn apply_removals(
        &mut self,
        context: &mut Context,
        facts: &FleetFacts,
        is_caught_up: bool,
    ) {
        self.membership.apply_removals(context, facts, is_caught_up);
    }

    pub fn forget_members(&mut self) {
        self.membership.forget_members();
    }

    pub fn discard_saved_members(&mut self, context: &mut Context) {
        self.membership.discard_saved_members(context);
    }

    pub fn handle_save_result(&mut self, is_durable: bool) {
        self.membership.handle_save_result(is_durable);
    }

    pub fn start_saving_members(&mut self) {
        self.membership.start_saving_members();
    }

    pub fn announce_shutdown(&mut self, context: &mut Context) {
        self.membership.announce_shutdown(context, &self.links);
    }

    pub fn finish_shutdown(&self, context: &mut Context) {
        self.membership.finish_shutdown(context);
    }

    /// Iterates over the linked peers that have not announced their shutdown.
    pub fn iter_running_peers(&self) -> impl Iterator<Item = &Identity> {
        let peers = self.links.iter().map(|(_, state)| state.get_peer());
        peers.filter(|peer| !self.membership.has_announced_shutdown(peer))
    }

    /// Returns whether the link is accepted.
    pub fn open_link(
        &mut self,
        context: &mut Context,
        link: LinkId,
        peer: Identity,
        dialed_address: Option<Arc<str>>,
    ) -> bool {
        if let Some(address) = &dialed_address {
            self.overlay.record_seed_member(address, &peer.address);
            if *address != peer.address {
                // Another node answers at this address now, so a member listed under it is gone.
                self.handle_dial_failed(context, address);
            } else if *address != self.get_identity().address {
                self.membership.mark_displaced_members_down(&peer, context.get_time());
            }
            self.overlay.handle_dial_succeeded(address, &peer.address);
        }
        self.lost_peers.forget_peer(&peer.address);
        if dialed_address.is_none() || peer == *self.get_identity() {
            self.membership.confirm_own_address();
        }
        let own = self.get_identity();
        if peer.address == own.address {
            context.emit_effect(Effect::CloseLink { link });
            return false;
        } else if peer.node_id == own.node_id {
            tracing::warn!(
                address = %peer.address,
                "peer has this node's id, so its data directory is a clone; both count as one replica"
            );
        }
        let (is_dialer, is_remote_region) = (dialed_address.is_some(), peer.region != own.region);
        let limit = compute_inbound_limit(&self.membership, is_remote_region);
        if !is_dialer && self.links.is_inbound_limit_reached(is_remote_region, limit) {
            // The sample lets a joining node continue with other members than its seed.
            let message = Message::Members(self.membership.sample_members(&mut context.rng));
            context.emit_effects([Effect::Send { link, message }, Effect::CloseLink { link }]);
            return false;
        }
        self.links.insert_link(link, peer, is_dialer, is_remote_region, context.now);
        self.membership.send_own_member(context, &self.links, link);
        self.links.send_probe(context, link);
        true
    }

    /// Returns whether the link was open.
    pub fn remove_link(&mut self, context: &mut Context, link: LinkId) -> bool {
        let Some(state) = self.links.remove_link(link, context.now) else { return false };
        self.overlay.handle_link_removed(&state, context.now, &mut context.rng);
        self.lost_peers.handle_link_removed(&state, context.now);
        true
    }

    /// Notes that a message has arrived, and returns whether `link` is open.
    pub fn record_activity(&mut self, link: LinkId, now: Duration) -> bool {
        self.links.record_activity(link, now)
    }

    /// Returns the peer's address, if `link` is open.
    pub fn record_summary(
        &mut self,
        link: LinkId,
        summary: &Summary,
        now: Duration,
    ) -> Option<Arc<str>> {
        self.links.record_summary(link, summary, now)
    }

    /// Applies the requests that components have made with [`Context::retain_link`].
    pub fn retain_links(&mut self, context: &mut Context) {
        while let Some(link) = context.poll_retained_link() {
            self.links.retain_link(link, context.now);
        }
    }

    /// Asks every linked peer for a summary.
    pub fn probe_links(&mut self, context: &mut Context) {
        for link in self.links.get_ids() {
            self.links.send_probe(context, link);
        }
    }

    pub fn dial_random_member(&mut self, context: &mut Context, filter: &MemberFilter) {
        self.overlay.dial_random_member(context, &self.membership, &self.links, filter);
    }

    /// Returns whether a seed may be running without any link to this node's part of the fleet.
    pub fn has_detached_seed(&self) -> bool {
        self.overlay.has_detached_seed(&self.membership, &self.links)
    }

    /// Dials those seeds. [`Self::is_awaiting_seed`] holds until each dial has ended.
    pub fn dial_awaited_seeds(&mut self, context: &mut Context) {
        self.overlay.dial_awaited_seeds(context, &self.membership, &self.links);
    }

    pub fn is_awaiting_seed(&self) -> bool {
        self.overlay.is_awaiting_seed()
    }

    pub fn handle_dial_failed(&mut self, context: &mut Context, address: &Arc<str>) {
        if self.overlay.handle_dial_failed(context, &self.membership, &self.links, address) {
            self.membership.mark_address_down(address, context.get_time());
        }
    }

    pub fn merge_members(&mut self, context: &Context, source: LinkId, members: Vec<Arc<Member>>) {
        for member in members {
            self.membership.merge_member(member, source, context.get_time());
        }
    }

    pub fn merge_superseded_members(
        &mut self,
        context: &Context,
        source: LinkId,
        members: Vec<Arc<Member>>,
    ) {
        let members =
            members.into_iter().map(|it| Arc::unwrap_or_clone(it).into_superseded(context.unix_ms));
        self.merge_members(context, source, members.map(Arc::new).collect());
    }

    pub fn compare_member_roots(&mut self, context: &mut Context, link: LinkId, peer_root: u64) {
        self.membership.compare_roots(context, &mut self.links, link, peer_root);
    }

    pub fn handle_member_buckets(&self, context: &mut Context, link: LinkId, peer_hashes: &[u64]) {
        self.membership.handle_member_buckets(context, &self.links, link, peer_hashes);
    }

    /// The first step of a tick, for each link. `tick_delay` is how late the tick is.
    pub fn check_link(
        &mut self,
        context: &mut Context,
        link: LinkId,
        tick_delay: Duration,
    ) -> LinkHealth {
        self.links.check_link(context, link, tick_delay)
    }

    /// Returns whether a heartbeat is due, and if so schedules the next one.
    pub fn poll_heartbeat(&mut self, now: Duration) -> bool {
        self.links.poll_heartbeat(now)
    }

    /// Spreads changes of the members and dials the neighbors. Returns the links to close.
    pub fn update_overlay(&mut self, context: &mut Context, tick_delay: Duration) -> Vec<LinkId> {
        if self.reachability.handle_tick(context.now, tick_delay, &self.membership, &self.links) {
            let filter = MemberFilter::PersistentOutsideRegion(self.get_identity().region.clone());
            (0..REMOTE_PROBE_COUNT).for_each(|_| self.dial_random_member(context, &filter));
        }
        self.membership.handle_tick(context, &self.links);
        self.overlay.dial_neighbors(context, &self.membership, &self.links);
        self.retain_links(context);
        self.overlay.list_unneeded_links(context, &self.membership, &self.links)
    }

    /// Dials the seeds, the lost peers, and the members that are down, when that is due.
    pub fn probe_members(&mut self, context: &mut Context, is_caught_up: bool) {
        self.overlay.probe_members(context, &self.membership, &self.links, is_caught_up);
        for address in self.lost_peers.list_addresses(context.now, &self.membership, &self.links) {
            if self.overlay.count_dials() < MAX_LOST_PEER_DIALS {
                self.overlay.dial_address(context, &self.membership, &self.links, &address);
            }
        }
    }
}
