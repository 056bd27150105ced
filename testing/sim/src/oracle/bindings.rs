//! Checks each binding by which a node holds a payload against the decodings that took place.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_protocol::{Binding, StoredBinding, SummaryBytes};
use mergemesh_types::{Hash, StoredBlob};

use crate::{Check, world::World};

#[derive(Default)]
pub(crate) struct BindingState {
    /// The node id that computes wrong summaries: the first to compute any.
    pub faulty_id: Option<Hash>,
    /// By stored hash and summary hash, the ids of the nodes whose own decoding had that result.
    verifier_ids: BTreeMap<(Hash, Hash), BTreeSet<Hash>>,
}

pub(crate) fn compute_correct_summary(blob: &StoredBlob) -> SummaryBytes {
    SummaryBytes(blob.get_payload().hash.0.to_vec())
}

impl World {
    pub fn observe_summary(&mut self, node: usize, blob: StoredBlob, summary: &SummaryBytes) {
        let disk = &self.hosts[node].disk;
        if disk.decoded_hashes.contains(&blob.hash) {
            let key = (blob.hash, summary.compute_hash());
            self.oracle.bindings.verifier_ids.entry(key).or_default().insert(disk.node_id);
        }
    }

    /// A node that has not decoded the blob needs two distinct nodes that have. Only the faulty node may
    /// use a wrong summary.
    pub fn check_binding(&mut self, node: usize, stored: &StoredBinding) {
        let Binding { blob, summary_hash, verifier_ids, summary } = &stored.binding;
        let named_ids = BTreeSet::from_iter(verifier_ids.iter().copied());
        let actual_ids = self.oracle.bindings.verifier_ids.get(&(blob.hash, *summary_hash));
        let has_decoded = self.hosts[node].disk.decoded_hashes.contains(&blob.hash);
        let is_wrong = summary.as_ref().is_some_and(|it| **it != compute_correct_summary(blob));
        let (check, problem) = if stored.is_decoded && !has_decoded {
            (Check::PublishedWithPayload, "has not decoded the blob")
        } else if !actual_ids.is_some_and(|ids| named_ids.is_subset(ids)) {
            (Check::PublishedWithPayload, "names a node that has not computed it")
        } else if !stored.is_decoded && named_ids.len() < 2 {
            (Check::PublishedWithPayload, "has fewer than 2 verifiers")
        } else if is_wrong && !self.is_faulty_verifier(node) {
            (Check::OneModelPerDigest, "has wrong thresholds")
        } else {
            self.hosts[node].disk.bound_hashes.insert(blob.hash);
            return;
        };
        self.report_violation(check, format!("node{node} uses {stored:?}, but {problem}"));
    }
}
