//! Routes a link from its opening to its admission.

use std::{sync::Arc, time::Duration};

use mergemesh_types::Hash;

use super::Core;
use crate::{
    Effect, FleetHello, ForeignContact, ForeignFleet, Identity, LinkId, Message, UnionError,
    admission::{Decision, PendingLink, resolve_united_fleet},
};

impl Core {
    /// Returns `None` until this node has joined a fleet that has a record.
    pub fn get_fleet_id(&self) -> Option<Hash> {
        self.records.get_fleet_identity().get_fleet_id()
    }

    /// Returns whether this node admits a peer that names `fleet_id`.
    pub fn has_fleet_id(&self, fleet_id: &Hash) -> bool {
        self.records.has_fleet_id(fleet_id)
    }

    pub fn list_foreign_fleets(&self) -> Vec<ForeignFleet> {
        self.list_foreign_contacts().into_iter().map(|contact| contact.fleet).collect()
    }

    pub fn list_foreign_contacts(&self) -> Vec<ForeignContact> {
        self.admission.list_foreign_contacts()
    }

    /// Returns whether a stored union with `fleet_id` has not led to a link with that fleet yet.
    pub fn awaits_united_fleet(&self, fleet_id: Hash) -> bool {
        self.peers.get_membership().awaits_united_fleet(self.records.get_fleet_facts(), fleet_id)
    }

    /// Returns the id that a union with the fleet `prefix` adds. `reported` are the answers to a query.
    pub fn resolve_united_fleet(
        &self,
        reported: &[ForeignContact],
        prefix: &str,
    ) -> Result<Hash, UnionError> {
        resolve_united_fleet(&self.records, reported, prefix)
    }

    /// Returns whether a connection that is no link may be used. Only admitted links add members.
    pub fn is_fleet_member(&self, peer: &Identity) -> bool {
        let mut members = self.peers.get_membership().iter_members();
        members.any(|(_, member, _)| member.node_id == peer.node_id)
    }

    pub(super) fn add_pending_link(
        &mut self,
        link: LinkId,
        peer: Identity,
        dialed_address: Option<Arc<str>>,
    ) {
        let (context, records) = (&mut self.context, &self.records);
        let united_ids =
            self.peers.get_membership().list_awaited_node_ids(records.get_fleet_facts());
        let lacks_majority = !records.get_fleet_identity().is_empty()
            && self.catch_up.lacks_own_majority(context.now, &self.peers, &united_ids);
        if lacks_majority {
            context.emit_effect(Effect::Send { link, message: Message::MajorityMissing });
        }
        self.admission.has_unread_records = self.catch_up.has_unread_records;
        self.admission.add_link(context, &self.peers, records, link, peer, dialed_address);
        if lacks_majority {
            self.admission.record_missing_own_majority(link);
        }
    }

    pub(super) fn handle_hello(&mut self, link: LinkId, hello: &FleetHello) {
        let is_committing = self.coordinator.is_committing();
        self.admission.observe_hello(&mut self.context, &self.peers, &self.records, link, hello);
        let decision = self.admission.handle_hello(
            &self.context,
            &self.peers,
            &self.records,
            link,
            hello,
            is_committing,
        );
        if decision == Some(Decision::Adopt) {
            // Their peers take this node for empty, and may adopt another fleet.
            let links = [self.peers.get_links().get_ids(), self.admission.list_pending_links()];
            for other in links.concat().into_iter().filter(|other| *other != link) {
                self.close_link(other);
            }
            // Such a fleet is recognized by its members, and the known ones may join another.
            if !hello.identity.is_identified() {
                self.peers.forget_members();
            }
            self.peers.discard_saved_members(&mut self.context);
            self.catch_up.restart_for_adopted_fleet(&self.peers);
            self.collector.undo_catch_up();
            self.records.adopt_fleet(&mut self.context, &hello.identity);
        }
        if !hello.is_reply || decision == Some(Decision::Adopt) {
            self.admission.send_hello(
                &mut self.context,
                &self.peers,
                &self.records,
                link,
                Some(hello),
            );
        }
        if decision == Some(Decision::Refuse) {
            self.close_link(link);
        } else if decision.is_some()
            && let Some(PendingLink { peer, dialed_address, .. }) = self.admission.remove_link(link)
        {
            self.context.has_seen_previous_release |= hello.has_seen_previous_release;
            self.admit_link(link, peer, dialed_address);
        }
    }

    /// Repeats the copies as after a union, since a peer has read records that it could not read during them.
    pub fn repeat_copies(&mut self) {
        self.new_pools.add_union(self.context.now);
    }

    /// Repeats the copies that follow a catch-up, once the records of a united fleet are stored.
    pub(super) fn start_union_copies(&mut self) {
        let (now, links) = (self.context.now, self.peers.get_links());
        if self.new_pools.poll_synced_union(now, links, &self.anti_entropy) {
            self.catch_up.record_union();
            self.start_recovery();
            self.collector.restart_backfill(collector_view!(self), self.context.unix_ms);
        }
    }

    /// A dial whose link was never admitted has found no member at its address.
    pub(super) fn remove_pending_link(&mut self, link: LinkId) {
        if let Some(address) = self.admission.remove_link(link).and_then(|it| it.dialed_address) {
            self.handle_dial_failed(&address);
        }
    }

    pub(super) fn handle_dial_failed(&mut self, address: &Arc<str>) {
        self.admission.handle_dial_failed(address);
        self.peers.handle_dial_failed(&mut self.context, address);
    }

    pub(super) fn tick_admission(&mut self, tick_delay: Duration) {
        for link in
            self.admission.handle_tick(&mut self.context, &self.peers, &self.records, tick_delay)
        {
            self.close_link(link);
        }
    }
}
