//! A received retraction takes effect promptly, whatever the node lacks.

use std::time::Duration;

use mergemesh_types::{Contribution, Hash};

use super::versions::{RECOVERY_TIME, contains_id};
use crate::{Check, driver::Process, world::World};

/// A blocked node withdraws its version at the first tick after 1 s, which is this much later at most.
const TICK_INTERVAL: Duration = Duration::from_millis(500);

impl World {
    /// Iterates over the ids in `set` that the process's records remove.
    pub(super) fn iter_removed(
        &self,
        process: &Process,
        pool_id: Hash,
        set: &[Contribution],
    ) -> impl Iterator<Item = Hash> {
        set.iter().map(|entry| entry.contribution_id).filter(move |id| {
            let tag = self.oracle.get_tag(pool_id, id);
            tag.is_some_and(|tag| process.observation.ledger.is_removed(&tag))
        })
    }

    /// Notes a pause, a slow disk or slow merges.
    pub fn observe_slowdown(&mut self, node: usize, duration: Duration) {
        let end = self.oracle.slowdown_ends.entry(node).or_default();
        *end = (self.now + duration).max(*end);
    }

    /// Returns when the work that began during the node's last slowdown has ended.
    pub(super) fn get_slowdown_recovery_end(&self, node: usize) -> Duration {
        self.oracle.slowdown_ends.get(&node).map_or(Duration::ZERO, |end| *end + RECOVERY_TIME)
    }

    /// Only slowness excuses a delay. After errors, on a full disk or without a blob, a node must
    /// publish a version without the contribution, or withdraw the one that has it.
    pub(super) fn check_retraction_delay(&mut self, node: usize) {
        let Some(process) = &self.hosts[node].process else { return };
        let mut keys = Vec::new();
        for (pool_id, pool) in &process.pools {
            let set = pool.get_served().map_or(&[][..], |version| &version.contributions);
            let unstored = process.observation.iter_unstored_retractions(*pool_id);
            let unstored = unstored.filter(|id| contains_id(set, id));
            let ids = self.iter_removed(process, *pool_id, set).chain(unstored);
            keys.extend(ids.map(|id| (*pool_id, id)));
        }
        let (now, timeout) = (self.now, self.get_starvation_timeout() + TICK_INTERVAL);
        let recovery_end = self.get_slowdown_recovery_end(node);
        let Some(Process { observation, .. }) = self.get_process(node) else { return };
        let get_start =
            |key| (key, observation.served_retractions.get(&key).copied().unwrap_or(now));
        observation.served_retractions = keys.into_iter().map(get_start).collect();
        let mut served = observation.served_retractions.iter();
        if let Some((key, start)) =
            served.find(|(_, start)| now > recovery_end.max(**start) + timeout)
        {
            let message = format!("node{node} has served the retracted {key:?} since {start:?}");
            self.report_violation(Check::PromptRetraction, message);
        }
    }

    /// The result of a merge with a retracted contribution cannot be published.
    pub(super) fn check_useless_merges(&mut self, node: usize) {
        let Some(process) = &self.hosts[node].process else { return };
        let removed = process.pools.iter().find_map(|(pool_id, pool)| {
            self.iter_removed(process, *pool_id, pool.uncancelled_set.as_deref()?).next()
        });
        if let Some(id) = removed {
            let message = format!("node{node} has not cancelled a merge with the retracted {id:?}");
            self.report_violation(Check::PromptRetraction, message);
        }
    }
}
