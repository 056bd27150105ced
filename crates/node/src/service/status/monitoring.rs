//! Each pool's publishing state and the disk's space, for metrics.

use std::{io, time::Duration};

use mergemesh_protocol::{Core, NotReady, PoolProblem};
use mergemesh_types::Hash;

use crate::{Node, service::list_pool_addresses};

pub struct PoolMetrics {
    pub address: String,
    pub set_digest: Option<Hash>,
    pub publish_lag: Duration,
    pub problems: Vec<PoolProblem>,
}

/// Keeps a node's row of a fleet query small after a large loss.
const MAX_DESCRIBED_PROBLEM_COUNT: usize = 8;

pub(crate) fn describe_pool_problems(core: &Core, pool_id: &Hash) -> Vec<String> {
    let problems = core.list_pool_problems(pool_id);
    problems.iter().take(MAX_DESCRIBED_PROBLEM_COUNT).map(ToString::to_string).collect()
}

impl Node {
    pub fn is_caught_up(&self) -> bool {
        self.read_state().core.is_caught_up()
    }

    /// Decides `/readyz`; see [`Core::check_routing`].
    pub fn check_routing(&self) -> Result<(), NotReady> {
        let core = &self.read_state().core;
        self.add_driver_causes(core, core.check_routing())
    }

    /// Decides the status and the metrics, which report a fault even if all nodes of the region have it.
    pub(crate) fn check_core_readiness(&self, core: &Core) -> Result<(), NotReady> {
        self.add_driver_causes(core, core.check_readiness())
    }

    fn add_driver_causes(&self, core: &Core, result: Result<(), NotReady>) -> Result<(), NotReady> {
        if core.is_stopping() {
            return Err(NotReady::Stopping);
        }
        result?;
        self.0.history_copy.is_complete(core).then_some(()).ok_or(NotReady::CopyingHistory)
    }

    pub fn get_pool_metrics(&self) -> Vec<PoolMetrics> {
        let state = self.read_state();
        let create_metrics = |(address, pool_id)| {
            let served = state.pools.get(&pool_id).and_then(|versions| versions.get_served());
            let set_digest = served.map(|version| version.set_digest);
            let publish_lag = state.core.get_publish_lag(&pool_id);
            PoolMetrics {
                address,
                set_digest,
                publish_lag,
                problems: state.core.list_pool_problems(&pool_id),
            }
        };
        list_pool_addresses(&state.core).into_iter().map(create_metrics).collect()
    }

    /// Returns the available and the total bytes of the data directory's file system.
    pub fn get_disk_space(&self) -> io::Result<(u64, u64)> {
        self.0.components.disk.get_space()
    }
}
