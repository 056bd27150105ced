//! Routes what concerns the releases of this node and its peers.

use std::sync::Arc;

use mergemesh_crdt::FleetFact;

use super::Core;
use crate::{
    Effect, FinalizationError, Identity, LinkId, PROTOCOL_VERSION, Release, ReleaseReport, upgrade,
};

impl Core {
    /// Returns whether this node may use the formats of the release that introduced `wire_version`.
    pub fn is_finalized(&self, wire_version: u32) -> bool {
        self.records.get_fleet_facts().is_finalized(wire_version)
    }

    pub fn create_release_report(&self) -> ReleaseReport {
        ReleaseReport {
            identity: self.get_identity().clone(),
            release: Release::get_current(),
            outdated_peers: self.list_outdated_peers(),
        }
    }

    /// Returns the facts that end an upgrade, and that remove the members whose node ids start with
    /// `removed_prefixes`. `reports` are the answers to a query that has just ended.
    pub fn plan_finalization(
        &self,
        reports: &[ReleaseReport],
        removed_prefixes: &[String],
    ) -> Result<Vec<FleetFact>, FinalizationError> {
        upgrade::plan_finalization(&self.peers, &self.records, reports, removed_prefixes)
    }

    /// Lists the addresses of the peers that this node has recently refused for their outdated release.
    pub fn list_outdated_peers(&self) -> Vec<Arc<str>> {
        self.refused_peers.list_addresses(self.context.now)
    }

    /// Iterates over the members that had the previous release at their last known start.
    pub fn iter_previous_release_members(&self) -> impl Iterator<Item = &Identity> {
        let wire_version = Release::get_previous().wire_version;
        let members = self.peers.get_membership().iter_entries();
        members.filter(move |it| it.wire_version == wire_version).map(|it| &it.identity)
    }

    pub(super) fn is_link_outdated(&self, link: LinkId) -> bool {
        self.context.previous_wire_links.contains_link(link) && self.is_finalized(PROTOCOL_VERSION)
    }

    pub(super) fn refuse_outdated_link(&mut self, link: LinkId, peer: &Identity) {
        self.refused_peers.add_peer(&peer.address, self.context.now);
        for message in upgrade::list_stop_messages(&self.peers, &self.records, peer) {
            self.context.emit_effect(Effect::Send { link, message });
        }
        self.close_link(link);
    }

    pub(super) fn close_outdated_links(&mut self) {
        if !self.is_finalized(PROTOCOL_VERSION) {
            return;
        }
        for link in self.context.previous_wire_links.list_links() {
            if let Some(peer) =
                self.peers.get_links().get_link(link).map(|it| it.get_peer().clone())
            {
                self.refuse_outdated_link(link, &peer);
            }
        }
    }
}

#[cfg(test)]
mod tests;
