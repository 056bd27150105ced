//! Takes most of a few nodes' CPU time for 20 to 60 s at a time, as an overloaded hypervisor does.

use std::ops::{Range, RangeInclusive};

use anyhow::{Result, ensure};
use clap::Args;
use futures::future::try_join_all;
use rand::{RngExt, seq::index::sample};
use serde::{Deserialize, Serialize};

use crate::{
    clock::{Micros, SECOND, get_time, sleep_until},
    cluster::LocalCluster,
    config::{Workload, parse_defaults},
    deltas::create_rng,
    record::Record,
    schedule::compute_load_duration,
};

/// The length of a slowdown, and of the time between two slowdowns of one node.
const INTERVAL_LENGTHS: RangeInclusive<Micros> = 20 * SECOND..=60 * SECOND;

#[derive(Args, Clone, Debug)]
pub struct SlowMemberOptions {
    /// During the load, this many nodes alternate between 20 to 60 s with little CPU time and 20 to
    /// 60 s with all of it. It needs a local cluster.
    #[arg(long, default_value_t = 0)]
    pub slow_member_count: usize,
    /// The percentage of each 100 ms in which a slow member is stopped.
    #[arg(long, default_value_t = 80, value_parser = clap::value_parser!(u8).range(1..100))]
    pub stolen_percent: u8,
}

impl Default for SlowMemberOptions {
    fn default() -> Self {
        parse_defaults()
    }
}

/// A node lost `stolen_share` of its CPU time, from the record's time until `duration` later. That is
/// no fault, so it relaxes no check, and the node still counts for time to fleet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Slowdown {
    pub duration: Micros,
    pub stolen_share: f32,
}

/// Returns the node of each slowdown, and its interval as offsets from the start of the load.
fn plan_slowdowns(
    workload: &Workload,
    node_count: usize,
    member_count: usize,
) -> Vec<(usize, Range<Micros>)> {
    let mut rng = create_rng(workload.get_schedule_seed(), "slow members", 0);
    let (duration, mut slowdowns) = (compute_load_duration(workload), Vec::new());
    for node in sample(&mut rng, node_count, member_count) {
        let mut start = rng.random_range(0..=(duration / 2).min(*INTERVAL_LENGTHS.end()));
        while start < duration {
            let end = start + rng.random_range(INTERVAL_LENGTHS);
            slowdowns.push((node, start..end.min(duration)));
            start = end + rng.random_range(INTERVAL_LENGTHS);
        }
    }
    slowdowns
}

impl LocalCluster {
    /// Applies and records the seeded slowdowns of a load that starts at `load_start`.
    pub async fn slow_members(
        &self,
        options: &SlowMemberOptions,
        workload: &Workload,
        load_start: Micros,
    ) -> Result<()> {
        let (member_count, node_count) = (options.slow_member_count, self.options.node_count);
        ensure!(
            member_count <= node_count,
            "--slow-member-count {member_count} exceeds --nodes {node_count}"
        );
        let stolen_share = f32::from(options.stolen_percent) / 100.0;
        let apply_slowdown = async |(node, offsets): (usize, Range<Micros>)| {
            sleep_until(load_start + offsets.start).await;
            // --kill-at-burst may have ended the node.
            if self.is_up(node) {
                let duration = load_start + offsets.end - get_time();
                self.recorder.append(Record::Slowdown(node, Slowdown { duration, stolen_share }));
                let timer = async {
                    sleep_until(load_start + offsets.end).await;
                    Ok(())
                };
                self.throttle_node_during(node, stolen_share, timer).await?;
            }
            anyhow::Ok(())
        };
        let slowdowns = plan_slowdowns(workload, node_count, member_count);
        try_join_all(slowdowns.into_iter().map(apply_slowdown)).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::benchmarks::tests::parse_workload;

    #[test]
    fn slowdowns_follow_the_seed_and_alternate_with_recoveries_of_20_to_60_seconds() {
        let plan = |seed: u64| {
            plan_slowdowns(&parse_workload(&format!("--benchmark train --seed {seed}")), 16, 2)
        };
        for seed in 0..20 {
            let slowdowns = plan(seed);
            assert_eq!(slowdowns, plan(seed));
            assert_ne!(slowdowns, plan(seed + 1));
            let members: Vec<_> = slowdowns.chunk_by(|a, b| a.0 == b.0).collect();
            assert_eq!(members.len(), 2);
            for member in members {
                assert!(member.len() >= 4 && member.iter().all(|s| s.1.end <= 510 * SECOND));
                for pair in member.windows(2) {
                    let (first, second) = (&pair[0].1, &pair[1].1);
                    let lengths = [first.end - first.start, second.start - first.end];
                    assert!(lengths.iter().all(|length| INTERVAL_LENGTHS.contains(length)));
                }
            }
        }
    }
}
