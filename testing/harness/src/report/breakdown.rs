//! Where the time goes on all nodes: when they finish each phase of a write, and what they do until then.

use std::{
    cmp::Reverse,
    fmt::{self, Formatter},
    ops::Range,
};

use mergemesh_statistics::get_percentile;
use rayon::prelude::*;
use serde::Serialize;

use super::{
    Summary, WriteTiming,
    stages::{Arrival, find_arrival},
};
use crate::{
    activity::Activity,
    clock::{Micros, to_seconds},
    history::{History, NodeHistory},
    timeline::Timeline,
};

/// The shares of the nodes at which a phase is timed.
const NODE_PERCENTS: [usize; 3] = [50, 90, 100];
const PHASE_NAMES: [&str; 3] = ["has the record", "holds the payload", "serves the write"];
/// A resource counts as used from this share of its capacity.
const USAGE_THRESHOLD: f32 = 0.5;
/// A sample has the first state that applies. The waits end with the phases of [`PHASE_NAMES`].
const STATE_NAMES: [&str; 7] = [
    "computing",
    "sending",
    "on disk",
    "without CPU from the host",
    "waiting for the client and the commit",
    "for the payload",
    "for the version",
];
const FIRST_WAIT_INDEX: usize = 4;
const LAST_NODE_LIMIT: usize = 3;

#[derive(Debug, Serialize)]
pub struct Breakdown {
    pub acknowledgement: Summary,
    /// For each phase, the seconds until half, 90% and all of the nodes had finished it.
    pub phases: [(&'static str, [Summary; 3]); 3],
    /// From when 90% of the nodes serve a write until all do.
    pub long_tail: Summary,
    /// Absent if the history has no activity samples.
    pub usage: Option<Usage>,
    /// The (node, write count) pairs of the nodes that were last most often.
    pub last_nodes: Vec<(usize, usize)>,
}

/// Covers each node from the start of each write until it serves that write, or 90% of the nodes do.
#[derive(Debug, Serialize)]
pub struct Usage {
    pub state_shares: [(&'static str, f64); 7],
    pub busy_share: f64,
    pub received_bytes_per_second: f64,
}

/// Sums over activity samples, each in proportion to the part of it that is counted.
#[derive(Default)]
struct Totals {
    state_seconds: [f64; 7],
    busy_seconds: f64,
    received_size: f64,
}

/// Lists the node's samples that overlap `interval`, each with the seconds of that overlap. The time
/// that a slowdown takes from the node counts as stolen.
fn list_samples(
    node: &NodeHistory,
    interval: Range<Micros>,
) -> impl Iterator<Item = (Activity, f64)> {
    let Range { start, end } = interval;
    let first_index = node.activity.partition_point(|s| s.time + s.duration <= start);
    let samples = node.activity[first_index..].iter().take_while(move |s| s.time < end);
    samples.map(move |sample| {
        let overlap = (sample.time + sample.duration).min(end) - sample.time.max(start);
        let slowdown = node.find_slowdown(&(sample.time..sample.time + sample.duration));
        let stolen_share = slowdown.map_or(sample.stolen_share, |slowdown| slowdown.stolen_share);
        (Activity { stolen_share, ..sample.value }, to_seconds(overlap.max(0)))
    })
}

/// Returns the mean share of CPU time that the last node of `write` lost during it, if it was sampled.
pub fn measure_stolen_share(history: &History, write: &WriteTiming) -> Option<f64> {
    let interval = write.get_interval(history.load_start?, &write.slowest);
    let (mut stolen_seconds, mut total_seconds) = (0.0, 0.0);
    for (sample, seconds) in list_samples(&history.nodes[write.slowest.node], interval) {
        stolen_seconds += seconds * f64::from(sample.stolen_share);
        total_seconds += seconds;
    }
    (total_seconds > 0.0).then(|| stolen_seconds / total_seconds)
}

impl Totals {
    fn add_sample(&mut self, sample: &Activity, seconds: f64, phase_index: usize, link_rate: f64) {
        let duration = to_seconds(sample.duration);
        let link_share = sample.received_size.max(sample.sent_size) as f64 / duration / link_rate;
        let shares = [sample.busy_share, link_share as f32, sample.disk_share, sample.stolen_share];
        let state_index = shares.iter().position(|&share| share >= USAGE_THRESHOLD);
        self.state_seconds[state_index.unwrap_or(FIRST_WAIT_INDEX + phase_index)] += seconds;
        self.busy_seconds += seconds * f64::from(sample.busy_share);
        self.received_size += sample.received_size as f64 * seconds / duration;
    }

    fn compute_usage(&self) -> Option<Usage> {
        let seconds: f64 = self.state_seconds.iter().sum();
        (seconds > 0.0).then(|| Usage {
            state_shares: std::array::from_fn(|index| {
                (STATE_NAMES[index], self.state_seconds[index] / seconds)
            }),
            busy_share: self.busy_seconds / seconds,
            received_bytes_per_second: self.received_size / seconds,
        })
    }
}

/// Returns the times at which each of [`NODE_PERCENTS`] of the nodes had finished the phase.
fn compute_phase_ends(arrivals: &[Arrival], phase_index: usize) -> Option<[Micros; 3]> {
    let mut ends = Vec::from_iter(arrivals.iter().map(|a| a.list_times()[phase_index + 1]));
    ends.sort_unstable();
    let [half, most, all] = NODE_PERCENTS.map(|percent| get_percentile(&ends, percent));
    Some([half?, most?, all?])
}

impl Breakdown {
    /// Returns `None` unless a node was traced. Without `link_rate`, no sample counts as sending.
    pub fn new(
        history: &History,
        timelines: &[Timeline],
        writes: &[WriteTiming],
        link_rate: Option<f64>,
    ) -> Option<Self> {
        let list_arrivals = |write: &WriteTiming| -> Vec<Arrival> {
            let timings = write.nodes.iter();
            timings.filter_map(|t| find_arrival(history, timelines, writes, write, t)).collect()
        };
        let (mut totals, mut phase_seconds) = (Totals::default(), Vec::new());
        for arrivals in writes.par_iter().map(list_arrivals).collect::<Vec<_>>() {
            let [Some(record), Some(payload), Some(served)] =
                [0, 1, 2].map(|phase_index| compute_phase_ends(&arrivals, phase_index))
            else {
                continue;
            };
            let convert_end = |end| to_seconds(end - arrivals[0].start);
            phase_seconds.push([record, payload, served].map(|ends| ends.map(convert_end)));
            for arrival in &arrivals {
                let times = arrival.list_times().map(|time| time.min(served[1]));
                for (index, pair) in times.windows(2).enumerate() {
                    let node = &history.nodes[arrival.node];
                    for (sample, seconds) in list_samples(node, pair[0]..pair[1]) {
                        totals.add_sample(&sample, seconds, index, link_rate.unwrap_or(f64::MAX));
                    }
                }
            }
        }
        let summarize_phase = |phase: usize| {
            [0, 1, 2].map(|index| phase_seconds.iter().map(|write| write[phase][index]).collect())
        };
        let count_last = |node| writes.iter().filter(|write| write.slowest.node == node).count();
        let mut last_nodes = Vec::from_iter((0..history.nodes.len()).map(|n| (n, count_last(n))));
        last_nodes.sort_by_key(|&(_, write_count)| Reverse(write_count));
        last_nodes.truncate(LAST_NODE_LIMIT);
        (!phase_seconds.is_empty()).then(|| Self {
            acknowledgement: writes.iter().map(|write| write.acknowledgement_seconds).collect(),
            phases: std::array::from_fn(|index| (PHASE_NAMES[index], summarize_phase(index))),
            long_tail: phase_seconds.iter().map(|[.., [_, most, all]]| all - most).collect(),
            usage: totals.compute_usage(),
            last_nodes,
        })
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let format_pair = |summary: Summary| format!("{:.1} / {:.1}", summary.p50, summary.p99);
        writeln!(
            formatter,
            "where the time goes, p50 / p99 (s): half of the nodes; 90%; the last"
        )?;
        for (name, summaries) in self.phases {
            writeln!(formatter, "  {name}: {}", summaries.map(format_pair).join("; "))?;
        }
        writeln!(formatter, "  long tail, from 90% to the last: {}", format_pair(self.long_tail))?;
        writeln!(formatter, "  acknowledgement: {}", format_pair(self.acknowledgement))?;
        if let Some(usage) = &self.usage {
            let shares = usage.state_shares.map(|(name, x)| format!("{name} {:.0}%", 100.0 * x));
            let (used, waiting) = shares.split_at(FIRST_WAIT_INDEX);
            writeln!(formatter, "  up to the 90%: {}\n  {}", used.join("; "), waiting.join("; "))?;
            writeln!(
                formatter,
                "  means over that time: busy cores {:.0}%; received {:.1} MB/s",
                100.0 * usage.busy_share,
                usage.received_bytes_per_second / 1e6
            )?;
        }
        let nodes = self.last_nodes.iter().map(|(node, count)| format!("node {node} for {count}"));
        writeln!(formatter, "  last most often: {} writes", Vec::from_iter(nodes).join(", "))
    }
}
