//! The headline figures of the training load: time to fleet against its floor and limit, and the costs.

use std::fmt::{self, Formatter};

use serde::Serialize;

use super::{
    NodeResources, Outcome, Stages, Summary, TimedKind, WriteTiming, summary::compute_median,
};
use crate::{
    clock::{FOREVER, to_seconds},
    history::History,
    record::{CommandUsage, WriteKind},
    schedule::build_schedule,
};

/// The part of a write's floor that does not depend on its size.
const FLOOR_LATENCY_SECONDS: f64 = 0.3;
/// The length of the first and the last part of the load, which are compared.
const WINDOW_SECONDS: f64 = 120.0;

#[derive(Debug, Serialize)]
pub struct TrainingReport {
    /// The scheduled writes that were never acknowledged, and so have no time.
    pub failed_write_count: usize,
    /// The writes that a node had not served when its observation ended.
    pub unserved_write_count: usize,
    pub time_to_fleet: Summary,
    pub retractions: Summary,
    /// Until the slowest follower has the write, or its observation ends.
    pub followers: Summary,
    pub first_two_minutes: Summary,
    pub last_two_minutes: Summary,
    pub floor: Summary,
    /// The limits of p50 and p99, if a link was probed.
    pub limits: Option<[f64; 2]>,
    /// The mean seconds of each of [`Stages::NAMES`], for several groups of writes.
    pub stages: Vec<(&'static str, [f64; 7])>,
    /// For each write, on the median node.
    pub node_cpu_seconds: Option<f64>,
    /// The mean of a command for a checkpoint, an adapter and a retraction.
    pub client_cpu_seconds: [f64; 3],
    pub entropy_size: u64,
    /// Present if the clients have their own links.
    pub client_sent_size: Option<u64>,
    /// The payloads and patches that the median node received from other nodes.
    pub node_received_size: Option<f64>,
    /// The encoded payloads of the pushes, which every node stores.
    pub payload_size: u64,
    /// The bytes that each node wrote to its disk, divided by `payload_size`.
    pub disk_write_ratio: Summary,
    /// The delays of the commands' starts, which are not part of time to fleet.
    pub generation_delay: Summary,
    pub previous_command_delay: Summary,
}

/// Returns the floor of each (start, size) pair, on one first-in, first-out link. The starts are sorted.
pub fn compute_floors(writes: impl Iterator<Item = (f64, u64)>, link_rate: f64) -> Vec<f64> {
    let mut queue_end = f64::MIN;
    let floors = writes.map(|(start, size)| {
        queue_end = queue_end.max(start) + size as f64 / link_rate;
        // A retraction has no payload, and waits for none.
        FLOOR_LATENCY_SECONDS + if size > 0 { queue_end - start } else { 0.0 }
    });
    floors.collect()
}

fn compute_limits(floor: Summary, factor: f64) -> [f64; 2] {
    [floor.p50 + 3.0 * factor, 1.5 * floor.p99 + 4.0 * factor]
}

fn compute_mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0), |(sum, count), value| (sum + value, count + 1));
    sum / f64::from(count.max(1))
}

fn compute_mean_stages(writes: &[WriteTiming]) -> Vec<(&'static str, [f64; 7])> {
    let mut slowest: Vec<_> = writes.iter().collect();
    slowest.sort_by(|a, b| b.slowest.seconds.total_cmp(&a.slowest.seconds));
    slowest.truncate(writes.len().div_ceil(10));
    let select_kind = |kind| writes.iter().filter(|write| write.kind == kind).collect();
    let groups = [
        ("checkpoints", select_kind(TimedKind::Checkpoint)),
        ("adapters", select_kind(TimedKind::Adapter)),
        ("retractions", select_kind(TimedKind::Retraction)),
        ("slowest tenth", slowest),
    ];
    let means = groups.map(|(name, writes): (_, Vec<&WriteTiming>)| {
        let durations = || writes.iter().filter_map(|write| Some(write.stages?.list_durations()));
        (name, std::array::from_fn(|stage| compute_mean(durations().map(|all| all[stage]))))
    });
    means.into()
}

impl TrainingReport {
    pub fn new(history: &History, writes: &[WriteTiming], nodes: &[NodeResources]) -> Self {
        let workload = &history.run.workload;
        let load = history.load_start.unwrap_or(FOREVER)..history.load_end;
        let summarize_times = |predicate: &dyn Fn(&WriteTiming) -> bool| {
            writes.iter().filter(|write| predicate(write)).map(|w| w.slowest.seconds).collect()
        };
        let floor: Summary = writes.iter().filter_map(|write| write.floor_seconds).collect();
        let commands = || history.commands.iter().filter(|usage| load.contains(&usage.time));
        let get_kind = |usage: &CommandUsage| match usage.kind {
            WriteKind::Push => TimedKind::Push.refine_push(workload, usage.delta),
            WriteKind::Retraction => TimedKind::Retraction,
        };
        let compute_client_cpu = |kind| {
            let commands = commands().filter(|usage| get_kind(usage) == kind);
            compute_mean(commands.filter_map(|usage| Some(usage.cpu_milliseconds? as f64 / 1e3)))
        };
        let delays = || history.start_delays.iter().filter(|delay| load.contains(&delay.time));
        let last_window_start = workload.duration.as_secs_f64() - WINDOW_SECONDS;
        let scheduled = build_schedule(workload, history.nodes.len());
        let payload_size: u64 = commands().filter_map(|usage| usage.payload_size).sum();
        let written_sizes = nodes.iter().filter_map(|node| node.disk_written_bytes);
        let ratios = written_sizes.map(|size| size as f64 / payload_size as f64);
        Self {
            payload_size,
            disk_write_ratio: ratios.filter(|ratio| ratio.is_finite()).collect(),
            failed_write_count: scheduled.len().saturating_sub(writes.len()),
            unserved_write_count: writes
                .iter()
                .filter(|w| w.slowest.outcome == Outcome::NeverServed)
                .count(),
            time_to_fleet: summarize_times(&|_| true),
            retractions: summarize_times(&|write| write.kind == TimedKind::Retraction),
            followers: writes.iter().filter_map(|write| write.follower_seconds).collect(),
            first_two_minutes: summarize_times(&|write| write.start_seconds < WINDOW_SECONDS),
            last_two_minutes: summarize_times(&|write| write.start_seconds >= last_window_start),
            floor,
            limits: (floor.count > 0)
                .then(|| compute_limits(floor, workload.training.limit_factor)),
            stages: compute_mean_stages(writes),
            node_cpu_seconds: compute_median(nodes.iter().filter_map(|node| node.cpu_seconds))
                .map(|seconds| seconds / writes.len().max(1) as f64),
            client_cpu_seconds: [TimedKind::Checkpoint, TimedKind::Adapter, TimedKind::Retraction]
                .map(compute_client_cpu),
            entropy_size: writes.iter().map(|write| write.size).sum(),
            client_sent_size: commands().map(|usage| usage.sent_size).sum(),
            node_received_size: compute_median(
                nodes.iter().map(|n| n.payload_bytes_received as f64),
            ),
            generation_delay: delays().map(|delay| to_seconds(delay.generation)).collect(),
            previous_command_delay: delays().map(|d| to_seconds(d.previous_command)).collect(),
        }
    }

    fn write_costs(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let entropy_size = self.entropy_size as f64;
        write!(formatter, "entropy of the pushes: {:.1} MB", entropy_size / 1e6)?;
        for (name, size) in [
            ("clients sent", self.client_sent_size.map(|size| size as f64)),
            ("the median node received", self.node_received_size),
        ] {
            if let Some(size) = size {
                write!(formatter, "; {name} {:.2} times that", size / entropy_size)?;
            }
        }
        let [checkpoint, adapter, retraction] = self.client_cpu_seconds;
        writeln!(formatter)?;
        let (megabytes, ratio) = (self.payload_size as f64 / 1e6, self.disk_write_ratio);
        writeln!(
            formatter,
            "stored payloads: {megabytes:.1} MB; a node's disk writes in times that: {ratio}"
        )?;
        writeln!(
            formatter,
            "mean client CPU (s): checkpoint {checkpoint:.2}, adapter {adapter:.2}, retraction {retraction:.2}"
        )?;
        self.node_cpu_seconds.map_or(Ok(()), |seconds| {
            writeln!(formatter, "CPU per write on the median node (s): {seconds:.3}")
        })
    }
}

impl fmt::Display for TrainingReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "mean stages (s): {}", Stages::NAMES.join(" "))?;
        for (name, means) in &self.stages {
            let columns =
                means.iter().zip(Stages::NAMES).map(|(mean, n)| format!(" {mean:0$.2}", n.len()));
            writeln!(formatter, "{name:>16}{}", columns.collect::<String>())?;
        }
        self.write_costs(formatter)?;
        writeln!(
            formatter,
            "longest start delay (s): {:.3} for an input, {:.3} for a run's previous command",
            self.generation_delay.max, self.previous_command_delay.max
        )?;
        for (name, summary) in [
            ("first two minutes", self.first_two_minutes),
            ("last two minutes", self.last_two_minutes),
            ("followers", self.followers),
            ("floor", self.floor),
            ("retractions", self.retractions),
        ] {
            if summary.count > 0 {
                writeln!(formatter, "{name} (s): {summary}")?;
            }
        }
        let (failed_count, unserved_count) = (self.failed_write_count, self.unserved_write_count);
        if failed_count + unserved_count > 0 {
            writeln!(
                formatter,
                "writes never acknowledged: {failed_count}; never served: {unserved_count}"
            )?;
        }
        if let Some([p50, p99]) = self.limits {
            let is_met = failed_count + unserved_count == 0
                && self.time_to_fleet.p50 <= p50
                && self.time_to_fleet.p99 <= p99;
            let result = if is_met { "met" } else { "missed" };
            writeln!(formatter, "limit (s): p50 {p50:.3} p99 {p99:.3}; {result}")?;
        }
        writeln!(formatter, "all writes, time to fleet (s): {}", self.time_to_fleet)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pushes_queue_on_one_link_and_a_retraction_does_not() {
        let writes = [(0.0, 60), (1.0, 30), (1.5, 0), (2.0, 15), (10.0, 6)];
        let floors = compute_floors(writes.into_iter(), 30.0);
        let limits = compute_limits(floors.iter().copied().collect(), 1.0);
        let tenths: Vec<_> =
            floors.iter().chain(&limits).map(|s| (s * 10.0_f64).round() / 10.0).collect();
        assert_eq!(tenths[..6], [2.3, 2.3, 0.3, 1.8, 0.5, 4.8]);
        assert!((limits[1] - 7.45).abs() < 1e-9, "{limits:?}");
    }
}
