//! Shared merges spread no wrong bytes, and depend on no peer.

use std::time::Duration;

use mergemesh_protocol::ShareOutcome;
use mergemesh_types::Hash;

use crate::{
    Check,
    driver::{Process, Version},
    world::World,
};

/// A shared merge waits for its peers no longer than a local one takes, or this long.
const MIN_PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// A patch is waited for this long from each of two suppliers.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

impl World {
    /// Only the node that miscomputes may have wrong stripes, and only those that no peer supplied.
    pub fn check_shared_version(
        &mut self,
        node: usize,
        version: Version,
        outcome: &ShareOutcome,
    ) -> Version {
        let is_wrong = version.errors.iter().any(|&error| error != 0);
        let is_faulty = is_wrong && self.faults.wrong_node == Some(node);
        if is_wrong && !(is_faulty && outcome.fallback_size > 0) {
            let message =
                format!("node{node} accepts stripes with the errors {:?}", version.errors);
            self.report_violation(Check::NoWrongStripe, message);
        }
        Version { is_faulty, ..version }
    }

    /// A node must not publish an outvoted stripe, so it waits for a patch. Takes that wait out of the
    /// starvation times, up to the timeouts of the peers' hashes and of one fetch.
    pub fn observe_repair_wait(&mut self, node: usize, pool_id: Hash, wait_start: Duration) {
        let max_wait = self.scenario.merge_time.max(MIN_PEER_TIMEOUT) + FETCH_TIMEOUT;
        self.discount_job(node, pool_id, wait_start.max(self.now.saturating_sub(max_wait)));
    }

    /// `stripe_suppliers` has the nodes with the correct bytes of each outvoted stripe that a failed job lacks.
    /// Its wait is excused if all of those for one stripe have been unreachable at some time since `job_start`.
    pub fn observe_failed_repair(
        &mut self,
        node: usize,
        pool_id: Hash,
        stripe_suppliers: &[Vec<usize>],
        job_start: Duration,
        wait_start: Duration,
    ) {
        let is_unreachable =
            |supplier: &usize| !self.is_connected_since(node, *supplier, job_start);
        if stripe_suppliers.iter().any(|suppliers| suppliers.iter().all(is_unreachable)) {
            self.observe_repair_wait(node, pool_id, wait_start);
        }
    }

    /// A shared merge of a healthy node ends, whatever its peers do.
    pub(super) fn check_shared_merges(&mut self, node: usize) {
        let (now, is_healthy) = (self.now, self.is_node_healthy(node));
        let timeout = self.get_starvation_timeout();
        let recovery_end = self.get_slowdown_recovery_end(node);
        let Some(Process { pools, observation, .. }) = self.get_process(node) else { return };
        let Some(start_time) = pools.values().filter_map(|it| it.sharing.get_start_time()).min()
        else {
            return;
        };
        if is_healthy
            && now > start_time.max(observation.last_impairment).max(recovery_end) + timeout
        {
            let message = format!("node{node} has run a shared merge since {start_time:?}");
            self.report_violation(Check::SharedMergeEnds, message);
        }
    }
}
