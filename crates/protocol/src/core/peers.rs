//! Routes the opening and closing of links, and the summaries that peers exchange.

use std::{sync::Arc, time::Duration};

use super::Core;
use crate::{Effect, Identity, LinkId, Message, Release, Summary, peers::LinkHealth};

impl Core {
    pub(super) fn open_link(
        &mut self,
        link: LinkId,
        peer: Identity,
        release: Release,
        dialed_address: Option<Arc<str>>,
    ) {
        self.context.previous_wire_links.add_link(link, release.wire_version);
        // A member passes the admission first, since it accepts the messages that stop it only after that.
        if self.is_link_outdated(link) && !self.peers.get_membership().is_node_known(peer.node_id) {
            self.refuse_outdated_link(link, &peer);
            return dialed_address.iter().for_each(|address| self.handle_dial_failed(address));
        } else if !self.context.previous_wire_links.contains_link(link) {
            self.refused_peers.remove_peer(&peer.address);
        }
        self.add_pending_link(link, peer, dialed_address);
    }

    pub(super) fn admit_link(
        &mut self,
        link: LinkId,
        peer: Identity,
        dialed_address: Option<Arc<str>>,
    ) {
        if self.is_link_outdated(link) {
            self.refuse_outdated_link(link, &peer);
            return dialed_address.iter().for_each(|address| self.handle_dial_failed(address));
        }
        self.context.has_seen_previous_release |=
            self.context.previous_wire_links.contains_link(link);
        if self.peers.open_link(&mut self.context, link, peer, dialed_address) {
            self.transfers.send_wants(&mut self.context, transfer_view!(self), link);
        } else {
            self.context.previous_wire_links.remove_link(link);
        }
    }

    pub(super) fn close_link(&mut self, link: LinkId) {
        self.context.emit_effect(Effect::CloseLink { link });
        self.remove_link(link);
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.context.previous_wire_links.remove_link(link);
        self.remove_pending_link(link);
        if self.peers.remove_link(&mut self.context, link) {
            self.anti_entropy.remove_link(link);
            self.transfers.remove_link(link, self.context.now);
            self.remove_link_from_writes(link);
        }
    }

    fn create_summary(&self, probe_number: u64) -> Summary {
        let record_count = self.records.get_stored().get_count();
        let report = self.catch_up.create_start_report(self.context.now, &self.peers, record_count);
        Summary {
            start_report: report.map(Box::new),
            probe_number,
            record_root: self.records.get_stored().get_root(),
            member_root: self.peers.get_membership().compute_root(),
            is_caught_up: self.catch_up.is_complete(),
            caught_up_age_ms: self.catch_up.get_caught_up_age_ms(self.context.now),
            delegate_key: self.peers.get_delegate_key(),
            versions: self.publishers.list_version_reports(self.context.now),
        }
    }

    fn send_summaries(&mut self, links: &[LinkId], probe_number: u64) {
        let summary = self.create_summary(probe_number);
        for &link in links {
            let message = Message::Summary(summary.clone());
            self.peers.get_links().send_message(&mut self.context, link, message);
        }
    }

    pub(super) fn send_summary(&mut self, link: LinkId, probe_number: u64) {
        self.send_summaries(&[link], probe_number);
    }

    pub(super) fn broadcast_summary(&mut self) {
        self.send_summaries(&self.peers.get_links().get_ids(), 0);
    }

    pub(super) fn handle_summary(&mut self, link: LinkId, summary: &Summary) {
        let now = self.context.now;
        let Some(address) = self.peers.record_summary(link, summary, now) else { return };
        if self.catch_up.record_caught_up_age(summary.caught_up_age_ms, now) {
            // Waiting for a heartbeat at each hop could outlast the peers' cold start.
            self.broadcast_summary();
        }
        if let Some(report) = &summary.start_report {
            self.catch_up.merge_start_report(report, now);
        }
        self.peers.compare_member_roots(&mut self.context, link, summary.member_root);
        self.publishers.compare_versions(&mut self.context, &address, &summary.versions);
        self.replication.observe_record_root(
            now,
            replication_view!(self),
            link,
            summary.record_root,
        );
        self.anti_entropy.compare_record_roots(&self.context, &self.records, link, summary);
        self.advance_anti_entropy();
    }

    /// `tick_delay` is how late this tick is, because the process was paused or starved.
    pub(super) fn tick_peers(&mut self, tick_delay: Duration) {
        for link in self.peers.get_links().get_ids() {
            if self.peers.check_link(&mut self.context, link, tick_delay) == LinkHealth::TimedOut {
                self.close_link(link);
            }
        }
        let slowness = self.transfers.get_slowness(self.context.now);
        let has_new_delegate = self.peers.update_delegate(slowness, self.context.now);
        let has_new_report = self.catch_up.poll_start_report(self.context.now);
        let is_heartbeat_due = self.peers.poll_heartbeat(self.context.now);
        if is_heartbeat_due {
            self.compare_lags();
        }
        if is_heartbeat_due || has_new_delegate || has_new_report {
            self.broadcast_summary();
        }
        self.catch_up.discount_stall(tick_delay, self.context.now);
        for link in self.peers.update_overlay(&mut self.context, tick_delay) {
            self.close_link(link);
        }
        self.peers.probe_members(&mut self.context, self.catch_up.is_complete());
    }
}
