//! What the members of a cell send each other to agree on a pool's next set. It travels on the
//! connections of shared merges, so it needs no link and adds no idle traffic.

use std::collections::BTreeSet;

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

/// Names a write by the contribution that it adds or, if it adds none, removes. A collision costs
/// one more set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriteKey(u64);

impl WriteKey {
    pub(crate) fn new(contribution_id: &Hash, is_addition: bool) -> Self {
        let prefix = u64::from_le_bytes(contribution_id.0.as_chunks().0[0]);
        Self(if is_addition { prefix } else { !prefix })
    }
}

/// A member's whole state, so that each report replaces a lost one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CutReport {
    /// The unpublished writes that the member could merge now, or is merging.
    pub ready_keys: BTreeSet<WriteKey>,
    /// The writes whose payloads it waits for.
    pub pending_keys: BTreeSet<WriteKey>,
    /// The isolated write that it is merging without a cut.
    pub proposed_keys: BTreeSet<WriteKey>,
    pub is_merging: bool,
    /// Whether payloads compete with patches for its link.
    pub is_receiving: bool,
    /// The duration of its shortest recent merge, which bounds that of a version's patches.
    pub min_merge_ms: u32,
    /// It selects the cell, also for a proposer that has merged no version yet.
    pub model_size: u64,
}

impl CutReport {
    pub(crate) fn is_empty(&self) -> bool {
        self.ready_keys.is_empty() && self.pending_keys.is_empty() && !self.is_merging
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CutMessage {
    Report(CutReport),
    /// Writes that every member should merge next. It also answers each report, with those of the
    /// report's writes that are in earlier cuts.
    Cut(Vec<WriteKey>),
}
