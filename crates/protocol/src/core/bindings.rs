//! Decides how an intact, encoded file is verified: by a binding, or by this node's own decoding.
//!
//! Every node holds a file once its binding is confirmed. A replica also decodes it, before or after that.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use mergemesh_types::{BlobFile, PayloadId, StoredBlob};

use super::Core;
use crate::{
    Effect, LinkId, StoredBinding,
    bindings::{BINDING_TIMEOUT, RETRY_PEER_COUNT, Verdict, is_bindable},
    transfer::Verification,
    wire::{Binding, BindingRequest, SummaryBytes},
};

impl Core {
    /// Bindings are a format of wire version 6.
    fn uses_binding(&self, blob: &StoredBlob) -> bool {
        is_bindable(blob) && self.is_finalized(6)
    }

    /// Returns whether this node expects to decode the blob, and so should start while its chunks arrive.
    pub fn should_decode_blob(&self, blob: &StoredBlob) -> bool {
        !self.uses_binding(blob)
            || self.is_likely_replica(&blob.get_payload_id())
            || self.bindings.get_verdict(blob) == Verdict::Contradicted
    }

    /// Returns whether the payload's replicas may still be decoding it. No merge needs it until they end.
    fn is_being_written(&self, payload_id: &PayloadId) -> bool {
        self.transfers.is_offered(payload_id) && !self.records.get_pools().is_referenced(payload_id)
    }

    /// Takes the next step of the transfer of `blob`, if its file is intact and has its base.
    pub(super) fn advance_verification(&mut self, blob: &StoredBlob) {
        let Some((file, verification)) = self.transfers.get_verification(blob) else { return };
        let (now, verdict) = (self.context.now, self.bindings.get_verdict(blob));
        match (verification, verdict) {
            (Verification::Deferred { .. }, Verdict::Decoded) => self.blobs.mark_decoded(blob),
            (Verification::Deferred { .. }, _) if self.should_decode_blob(blob) => {
                self.transfers.start_decoding(&mut self.context, file);
                return self.advance_verification(blob);
            }
            (Verification::Deferred { .. }, Verdict::Confirmed) => {
                self.context.counters.bound_payloads += 1;
                self.blobs.mark_undecoded(blob, None);
            }
            (Verification::Deferred { start_time }, _) => {
                if self.is_being_written(&file.get_payload_id()) {
                    self.transfers.extend_deferral(file, now);
                } else if now >= start_time + BINDING_TIMEOUT {
                    self.transfers.start_decoding(&mut self.context, file);
                }
                return;
            }
            // The node's merges need not wait for its decode queue.
            (Verification::Decoding { start_time }, Verdict::Confirmed)
                if self.uses_binding(blob) =>
            {
                self.blobs.mark_undecoded(blob, Some(start_time))
            }
            (Verification::Decoding { .. }, _) => return,
        }
        let output = self.transfers.accept_binding(file);
        self.route_transfer_output(output);
    }

    /// Asks for the binding of a transfer, unless it is known or a flood will bring it.
    pub(super) fn request_binding(&mut self, blob: StoredBlob, peer_count: usize) {
        if self.should_decode_blob(&blob)
            || blob.is_growing()
            || self.is_being_written(&blob.get_payload_id())
            || self.bindings.get_verdict(&blob) != Verdict::Unknown
        {
            return;
        }
        let (links, mut peers) =
            (self.peers.get_links(), self.transfers.list_complete_holders(&blob));
        if peers.is_empty() {
            peers = links.get_ids();
        }
        self.bindings.request_binding(&mut self.context, links, blob, &peers, peer_count);
    }

    /// Looks for the binding of a file that has just become intact, also beside it on the disk.
    pub(super) fn search_binding(&mut self, file: BlobFile) {
        if self.uses_binding(&file.blob)
            && self.bindings.get_verdict(&file.blob) == Verdict::Unknown
            && self.transfers.has_earlier_file(&file.get_payload_id())
        {
            self.context.emit_effect(Effect::LoadBinding { file, requester: None });
        }
        self.request_binding(file.blob, 1);
    }

    /// Acts on a change of the blob's bindings.
    fn apply_bindings(&mut self, blob: &StoredBlob) {
        self.advance_verification(blob);
        self.update_held_binding(blob);
    }

    /// Stores the binding of the blob's held file, and decodes that file if its bindings contradict.
    pub(super) fn update_held_binding(&mut self, blob: &StoredBlob) {
        let payload_id = blob.get_payload_id();
        let Some(file) = self
            .blobs
            .get_file(&payload_id)
            .filter(|it| it.blob == *blob && self.uses_binding(blob))
        else {
            return;
        };
        // A second file of the blob, without a stored binding, may have marked it as undecoded at the start.
        let is_decoded = self.blobs.get_undecoded_file(&payload_id).is_none()
            || self.bindings.get_verdict(blob) == Verdict::Decoded;
        self.bindings.save_binding(&mut self.context, file, is_decoded);
        if self.bindings.get_verdict(blob) == Verdict::Contradicted {
            self.decode_next_held_file(&[payload_id]);
        }
    }

    /// Decodes one of the payloads that this node has yet to decode, unless one is being decoded.
    /// One at a time, so that little work is left over once other nodes have served the need.
    pub(super) fn decode_next_held_file(&mut self, payload_ids: &[PayloadId]) {
        let next_file = payload_ids.iter().find_map(|id| self.blobs.get_undecoded_file(id));
        if let Some(file) = next_file
            && payload_ids.iter().all(|id| self.blobs.get_decoding_start(id).is_none())
        {
            self.blobs.mark_undecoded(&file.blob, Some(self.context.now));
            // The result is compared with the binding on the disk, and then needs no flood.
            if self.bindings.get_verdict(&file.blob) == Verdict::Unknown {
                self.context.emit_effect(Effect::LoadBinding { file, requester: None });
            }
            self.context.emit_effect(Effect::DecodeFile(file));
        }
    }

    /// Marks the files of a start that no stored binding shows to be decoded. A damaged log may lack
    /// the finalization, so only the catch-up shows that the fleet has used no binding.
    pub(super) fn mark_undecoded_files(
        &mut self,
        files: &[BlobFile],
        decoded_file_ids: &BTreeSet<u64>,
    ) {
        for file in files {
            if is_bindable(&file.blob) && !decoded_file_ids.contains(&file.file_id) {
                self.blobs.mark_undecoded(&file.blob, None);
            }
        }
    }

    pub(super) fn handle_summary_computed(&mut self, blob: StoredBlob, summary: SummaryBytes) {
        self.context.counters.decoded_payloads += 1;
        if self.uses_binding(&blob) {
            let (links, node_id) = (self.peers.get_links(), self.peers.get_identity().node_id);
            self.bindings.add_own_summary(&mut self.context, links, node_id, blob, summary);
            self.blobs.finish_decoding(&blob, true);
            self.apply_bindings(&blob);
        }
    }

    /// A node forwards bindings before it knows of the finalization, since its peers may need them.
    pub(super) fn handle_binding(&mut self, link: LinkId, binding: Binding, is_flooded: bool) {
        let (blob, links) = (binding.blob, self.peers.get_links());
        if is_bindable(&blob) {
            self.bindings.handle_binding(&mut self.context, links, link, binding, is_flooded);
            self.apply_bindings(&blob);
        }
    }

    pub(super) fn handle_binding_request(&mut self, link: LinkId, request: BindingRequest) {
        let file = self.blobs.get_file(&request.blob.get_payload_id());
        self.bindings.answer_request(
            &mut self.context,
            self.peers.get_links(),
            link,
            request,
            file,
        );
    }

    pub(super) fn handle_binding_loaded(
        &mut self,
        stored: StoredBinding,
        requester: Option<(LinkId, BindingRequest)>,
    ) {
        if let Some((link, request)) = requester {
            let answer = request.create_answer(stored.binding);
            return self.peers.get_links().send_message(&mut self.context, link, answer);
        }
        let blob = stored.binding.blob;
        self.bindings.restore_binding(&mut self.context, stored);
        self.apply_bindings(&blob);
    }

    pub(super) fn maintain_bindings(&mut self) {
        for blob in self.transfers.list_deferred_blobs() {
            self.request_binding(blob, RETRY_PEER_COUNT);
            self.advance_verification(&blob);
        }
        self.bindings.expire_bindings(&self.context, |blob| {
            let payload_id = blob.get_payload_id();
            self.transfers.get_blob(&payload_id) == Some(*blob)
                || self.blobs.get_decoding_start(&payload_id).is_some()
        });
    }
}
