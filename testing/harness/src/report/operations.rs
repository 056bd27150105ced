//! The figures of the measurements that follow the load, and of restarts.

use std::{collections::HashSet, fmt};

use serde::Serialize;

use super::Summary;
use crate::{
    clock::{FOREVER, Micros, to_seconds},
    faults::{DownCause, FaultIndex},
    history::History,
    post_load::{FollowMeasurement, PromotionMeasurement, TorrentComparison},
};

#[derive(Debug, Serialize)]
pub struct OperationReport {
    pub follows: Vec<FollowMeasurement>,
    pub promotions: Vec<PromotionMeasurement>,
    pub torrent_comparisons: Vec<TorrentComparison>,
    /// For each restart after a kill, the time until the node serves a version that a node without a
    /// fault served at the restart or later.
    pub rejoin: Summary,
    /// The same for each restart with an empty disk.
    pub wiped_rejoin: Summary,
}

impl OperationReport {
    pub fn new(history: &History, faults: &FaultIndex) -> Self {
        let start = history.load_start.unwrap_or(FOREVER);
        let nodes = || 0..history.nodes.len();
        let healthy_nodes: Vec<_> =
            nodes().filter(|&n| !faults.is_down(n, start, FOREVER)).collect();
        let measure_rejoins = |cause| {
            let restarts = nodes().flat_map(|node| {
                let outages = faults.get_outages(node, start, FOREVER).filter(move |outage| {
                    // The kill before a wipe is part of the wipe.
                    let is_wiped = faults.has_lost_disk(node, outage.start, outage.end);
                    outage.cause == cause && is_wiped == (cause == DownCause::DiskLost)
                });
                outages.map(move |outage| (node, outage.end))
            });
            restarts
                .filter_map(|(n, time)| measure_rejoin(history, &healthy_nodes, n, time))
                .collect()
        };
        Self {
            follows: history.follows.clone(),
            promotions: history.promotions.clone(),
            torrent_comparisons: history.torrent_comparisons.clone(),
            rejoin: measure_rejoins(DownCause::Killed),
            wiped_rejoin: measure_rejoins(DownCause::DiskLost),
        }
    }
}

fn measure_rejoin(
    history: &History,
    healthy_nodes: &[usize],
    node: usize,
    restart_time: Micros,
) -> Option<f64> {
    let current_versions = healthy_nodes.iter().flat_map(|&healthy_node| {
        let versions = &history.nodes[healthy_node].versions;
        &versions[versions.partition_point(|v| v.time <= restart_time).saturating_sub(1)..]
    });
    let digests: HashSet<_> = current_versions.map(|version| version.set_digest).collect();
    let mut versions = history.nodes[node].versions.iter().filter(|v| v.time > restart_time);
    Some(to_seconds(versions.find(|v| digests.contains(&v.set_digest))?.time - restart_time))
}

impl fmt::Display for OperationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, is_first) in [("first pull", true), ("follow", false)] {
            let summarize = |get: fn(&FollowMeasurement) -> f64| -> Summary {
                self.follows.iter().filter(|f| f.delta.is_none() == is_first).map(get).collect()
            };
            let duration = summarize(|follow| to_seconds(follow.duration));
            if duration.count > 0 {
                let share = summarize(|f| 100.0 * f.received_size as f64 / f.model_size as f64);
                let write = summarize(|follow| to_seconds(follow.write_duration)).p50;
                writeln!(formatter, "{name} (s): {duration}; a synced write takes {write:.3}")?;
                writeln!(formatter, "{name} received (% of the model): {share}")?;
            }
        }
        for promotion in &self.promotions {
            writeln!(
                formatter,
                "promote (s): command {:.3}, fleet {:.3}; a synced write takes {:.3}; nodes received \
                 {:.1} MB, {:.3} times the model",
                to_seconds(promotion.command_duration),
                to_seconds(promotion.fleet_duration),
                to_seconds(promotion.write_duration),
                promotion.received_size as f64 / 1e6,
                promotion.received_size as f64 / promotion.model_size as f64
            )?;
        }
        for TorrentComparison { slot, fleet_duration, xor, whole_file } in &self.torrent_comparisons
        {
            write!(formatter, "run {slot}: served after {:.2} s", to_seconds(*fleet_duration))?;
            for (name, delivery) in [("XOR", Some(*xor)), ("whole file", *whole_file)] {
                let Some(delivery) = delivery else { continue };
                let (size, seconds) = (delivery.size as f64 / 1e6, to_seconds(delivery.duration));
                write!(formatter, "; libtorrent {name}, {size:.1} MB: {seconds:.2} s")?;
            }
            writeln!(formatter)?;
        }
        let rejoins = [("after a kill", self.rejoin), ("with an empty disk", self.wiped_rejoin)];
        for (name, summary) in rejoins.into_iter().filter(|(_, summary)| summary.count > 0) {
            writeln!(formatter, "rejoin {name} (s): {summary}")?;
        }
        Ok(())
    }
}
