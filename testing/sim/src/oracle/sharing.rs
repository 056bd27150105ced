//! Shared merges spread no wrong bytes, and depend on no peer.

use std::time::Duration;

use mergemesh_protocol::ShareOutcome;

use crate::{
    Check,
    driver::{Process, Version},
    world::World,
};

/// What silent peers may add to a merge. `docs/shared-merges.md` has a node compute a stripe itself
/// after 10 s without an answer, or after two pairs of members have each been silent for 4 s.
const MAX_PEER_WAIT: Duration = Duration::from_secs(10 + 2 * 4);
/// A shared merge that takes this much longer than a local one is waiting for a peer.
const MIN_PEER_WAIT: Duration = Duration::from_secs(1);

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

    /// Returns the time within which the node must publish a change. If it has recently waited for
    /// a faulty peer, that includes a wait in the running merge and one in the next.
    pub(super) fn get_publishing_timeout(&self, node: usize) -> Duration {
        let timeout = self.get_starvation_timeout();
        let process = self.hosts[node].process.as_ref();
        let last_peer_wait = process.and_then(|process| process.observation.last_peer_wait);
        let has_waited = last_peer_wait.is_some_and(|time| self.now <= time + timeout);
        if has_waited { timeout + 2 * MAX_PEER_WAIT } else { timeout }
    }

    /// A shared merge of a healthy node ends, whatever its peers do.
    pub(super) fn check_shared_merges(&mut self, node: usize) {
        let (now, is_healthy) = (self.now, self.is_node_healthy(node));
        let min_duration = self.scenario.merge_time + MIN_PEER_WAIT;
        let timeout = self.get_starvation_timeout() + MAX_PEER_WAIT;
        let has_had_fault = self.oracle.last_disturbance.is_some();
        let Some(Process { pools, observation, .. }) = self.get_process(node) else { return };
        let Some(start_time) = pools.values().filter_map(|it| it.sharing.get_start_time()).min()
        else {
            return;
        };
        if has_had_fault && now > start_time + min_duration {
            observation.last_peer_wait = Some(now);
        }
        if is_healthy && now > start_time.max(observation.last_impairment) + timeout {
            let message = format!("node{node} has run a shared merge since {start_time:?}");
            self.report_violation(Check::SharedMergeEnds, message);
        }
    }
}
