//! A value that monitoring compares between nodes to find a partition while writes flow.

use mergemesh_types::Hash;

use crate::Node;

/// Twice the time within which connected nodes converge, so each has every record of this age.
const SETTLED_AGE_MS: u64 = 120_000;
/// The cutoff for settled records advances in these steps, so that nodes which are scraped at
/// different times mostly use the same one. `MergemeshFleetDisagrees` waits longer than a step.
const SETTLED_STEP_MS: u64 = 180_000;

fn compute_settled_cutoff_ms(unix_ms: u64) -> u64 {
    unix_ms.saturating_sub(SETTLED_AGE_MS) / SETTLED_STEP_MS * SETTLED_STEP_MS
}

impl Node {
    /// Returns the root of the records before a cutoff 2 to 5 minutes ago, once this node has caught
    /// up. Unlike the root of all records, it is equal on connected nodes while writes flow.
    pub fn compute_settled_root(&self) -> Option<Hash> {
        let cutoff_ms = compute_settled_cutoff_ms(mergemesh_api::get_unix_time_ms());
        let core = &self.read_state().core;
        core.is_caught_up().then(|| core.get_records().compute_root_before(cutoff_ms))
    }
}
