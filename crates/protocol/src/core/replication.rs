//! Routes the questions about durable copies, and starts the handover of a stopping node.

use super::Core;
use crate::{
    LinkId, SingleRegionCounts,
    wire::{HoldingPurpose, HoldingRequest, ReplicaStatus},
};

impl Core {
    pub(super) fn start_handover(&mut self) {
        self.replication.start_handover(&mut self.context);
        for link in self.peers.get_links().get_ids() {
            for key in self.leases.list_preparing(link) {
                self.end_lease(key, ReplicaStatus::Failed);
            }
        }
        self.tick_replication();
        self.broadcast_summary();
        self.peers.probe_links(&mut self.context);
    }

    pub(super) fn handle_holding_request(&mut self, link: LinkId, request: &HoldingRequest) {
        self.replication.answer_request(&mut self.context, replication_view!(self), link, request);
        if request.purpose != HoldingPurpose::UrgentHandover || self.is_stopping() {
            return;
        }
        self.context.retain_link(link);
        for payload_id in &request.payload_ids {
            self.blobs.sync_blob(&mut self.context, payload_id);
            if let Some(blob) = self.transfers.get_blob(payload_id) {
                self.transfers.fetch_leased_blob(
                    &self.context,
                    transfer_view!(self),
                    blob.get_payload(),
                );
            }
        }
        // Each peer starts elsewhere, so that the peers divide the decodings among them.
        if !self.blobs.is_decoding_held_file() {
            let (mut payload_ids, own_key) =
                (request.payload_ids.clone(), self.peers.get_own_key());
            payload_ids.sort_by_key(|payload_id| payload_id.get_prefix() ^ own_key);
            self.decode_next_held_file(&payload_ids);
        }
    }

    pub(super) fn tick_replication(&mut self) {
        // A node that stops before its catch-up must know its pins too.
        if self.is_stopping() {
            let view = collector_view!(self);
            self.collector.update_pins(&mut self.context, view);
        }
        if let Some(filter) =
            self.replication.handle_tick(&mut self.context, replication_view!(self))
        {
            self.peers.dial_random_member(&mut self.context, &filter);
        }
        for link in self.replication.poll_link_resets(self.context.now) {
            self.close_link(link);
        }
    }

    /// Returns whether [`Event::HandoverStarted`](crate::Event::HandoverStarted) has occurred.
    pub fn is_stopping(&self) -> bool {
        self.replication.is_stopping()
    }

    /// Returns whether a stopping node has no reason to delay its exit.
    pub fn is_handover_finished(&self) -> bool {
        self.replication.is_handover_finished()
    }

    /// Returns whether a linked peer has not announced its shutdown.
    pub fn has_running_peer(&self) -> bool {
        self.peers.iter_running_peers().next().is_some()
    }

    /// Returns whether a linked peer has started its handover, and not announced its shutdown yet.
    pub fn has_stopping_peer(&self) -> bool {
        self.peers.iter_running_peers().any(|peer| self.replication.is_peer_stopping(&peer.node_id))
    }

    pub fn count_single_region_items(&self) -> SingleRegionCounts {
        self.replication.count_single_region_items(self.context.now, replication_view!(self))
    }
}
