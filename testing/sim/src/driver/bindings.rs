//! The summaries that decodings compute, and the bindings that a node stores beside its files.

use mergemesh_protocol::{BindingRequest, Event, LinkId, StoredBinding, SummaryBytes, is_bindable};
use mergemesh_types::{BlobFile, StoredBlob};

use crate::{Defect, oracle::compute_correct_summary, world::World};

impl World {
    /// Reports the result of a decoding that has matched the hash of its payload.
    pub(super) fn report_summary(&mut self, node: usize, blob: StoredBlob) {
        if self.scenario.has_faulty_verifier {
            self.oracle.bindings.faulty_id.get_or_insert(self.hosts[node].disk.node_id);
        }
        let is_faulty =
            self.is_faulty_verifier(node) || self.scenario.defect == Some(Defect::WrongSummaries);
        let summary = if is_faulty {
            SummaryBytes(b"wrong".to_vec())
        } else {
            compute_correct_summary(&blob)
        };
        self.report.wrong_summary_count += u64::from(is_faulty && is_bindable(&blob));
        self.observe_summary(node, blob, &summary);
        self.deliver_event(node, Event::SummaryComputed { blob, summary });
    }

    /// Returns whether every summary of the node is wrong. Its clones share the fault.
    pub fn is_faulty_verifier(&self, node: usize) -> bool {
        self.oracle.bindings.faulty_id == Some(self.hosts[node].disk.node_id)
    }

    pub(super) fn save_binding(&mut self, node: usize, file: BlobFile, stored: StoredBinding) {
        self.check_binding(node, &stored);
        self.report.binding_count += u64::from(!stored.is_decoded);
        self.report.chained_binding_count +=
            u64::from(!stored.is_decoded && file.blob.get_reference_id().is_some());
        let is_written = !self.draw_io_error(node);
        if let Some(state) = self.hosts[node].disk.files.get_mut(&file.file_id) {
            state.binding = is_written.then_some(stored);
        }
    }

    pub(super) fn load_binding(
        &mut self,
        node: usize,
        file: BlobFile,
        requester: Option<(LinkId, BindingRequest)>,
    ) {
        let delay = self.draw_access_time(node, 0);
        self.schedule_work(node, delay, move |world| {
            let state = world.hosts[node].disk.files.get(&file.file_id);
            if let Some(stored) = state.and_then(|state| state.binding.clone()) {
                world.deliver_event(node, Event::BindingLoaded { stored, requester });
            }
        });
    }
}
