//! How nodes tell each other what an encoded blob decodes to.

use std::sync::Arc;

use mergemesh_types::{Hash, StoredBlob};
use serde::{Deserialize, Serialize};

/// The encoded result of a payload's scan: the thresholds of `ties`, their density and the largest
/// magnitude. Only drivers interpret it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummaryBytes(#[serde(with = "serde_bytes")] pub Vec<u8>);

impl SummaryBytes {
    pub fn compute_hash(&self) -> Hash {
        Hash::hash_bytes(&self.0)
    }
}

impl std::fmt::Debug for SummaryBytes {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} bytes", self.0.len())
    }
}

/// States that each of `verifier_ids` has decoded `blob`, matched the hash of its payload, and computed
/// the summary with `summary_hash`. A node adds its id only after its own decoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    pub blob: StoredBlob,
    pub summary_hash: Hash,
    pub verifier_ids: Vec<Hash>,
    /// It is omitted if the receiver has it, or the sender lacks it.
    pub summary: Option<Arc<SummaryBytes>>,
}

/// Asks a holder of `blob` for its bindings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BindingRequest {
    pub blob: StoredBlob,
    /// The hash of a summary that the sender has.
    pub known_hash: Option<Hash>,
}

impl BindingRequest {
    pub(crate) fn create_answer(&self, mut binding: Binding) -> super::Message {
        binding.summary.take_if(|_| self.known_hash == Some(binding.summary_hash));
        super::Message::Binding { binding: Box::new(binding), is_flooded: false }
    }
}
