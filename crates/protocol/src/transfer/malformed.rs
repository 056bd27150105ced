//! The forms of one payload that match their stored hash, but do not decode to the payload. Fetching such
//! a form again would count as progress, and its holders as suppliers, and so prevent the alarm.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::{Hash, StoredBlob};

/// A single failure may be due to this node's memory.
const MAX_DECODING_COUNT: u32 = 2;

#[derive(Clone, Default)]
pub(super) struct MalformedForms {
    /// By stored hash.
    failure_counts: BTreeMap<Hash, u32>,
    /// The nodes that have last announced such a form.
    holder_ids: BTreeSet<Hash>,
}

impl MalformedForms {
    pub fn contains_form(&self, blob: &StoredBlob) -> bool {
        self.failure_counts.get(&blob.hash) >= Some(&MAX_DECODING_COUNT)
    }

    pub fn has_holder(&self, node_id: &Hash) -> bool {
        self.holder_ids.contains(node_id)
    }

    pub fn record_failed_decoding(&mut self, blob: &StoredBlob) {
        *self.failure_counts.entry(blob.hash).or_default() += 1;
    }

    /// Notes that `node_id` has announced `blob`, which may be any form of the payload.
    pub fn record_holder(&mut self, node_id: Hash, blob: &StoredBlob) {
        if self.contains_form(blob) {
            self.holder_ids.insert(node_id);
        } else {
            self.holder_ids.remove(&node_id);
        }
    }
}
