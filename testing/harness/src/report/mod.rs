//! The figures of a run. Times are in seconds and sizes in bytes.

mod breakdown;
mod floor;
mod latency;
mod operations;
mod phases;
mod resources;
mod slot_latency;
mod slowdowns;
mod stages;
mod summary;
#[cfg(test)]
mod tests;
mod text;
mod training;
mod write_table;

use std::collections::{BTreeMap, BTreeSet};

pub use breakdown::Breakdown;
pub use floor::FloorModel;
pub use latency::{NodeTiming, Outcome, Phase, RegionTiming, TimedKind, WriteTiming};
use mergemesh_types::Hash;
pub use operations::OperationReport;
pub use resources::NodeResources;
use serde::Serialize;
pub use slowdowns::SlowdownReport;
pub use stages::Stages;
pub use summary::Summary;
pub use training::TrainingReport;

use crate::{
    check::Verdict,
    clock::{FOREVER, convert_seconds_to_micros, to_seconds},
    config::Workload,
    faults::FaultIndex,
    history::History,
    record::Response,
    schedule::compute_load_duration,
    timeline::{Timeline, build_timelines},
};

#[derive(Debug, Serialize)]
pub struct KindReport {
    pub time_to_fleet: Summary,
    pub time_to_fleet_by_phase: BTreeMap<Phase, Summary>,
    /// Until 99% of the reachable nodes serve a write.
    pub time_to_p99_node: Summary,
    /// Includes the time that clients lost on entry nodes that were down.
    pub time_to_fleet_with_failover: Summary,
    pub floor: Summary,
    pub slowest_machine_bound: Summary,
    pub acknowledgement: Summary,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub workload: Workload,
    pub node_count: usize,
    /// The nodes that the fault schedule lists as down at the end, including `lost_nodes`.
    pub down_nodes: Vec<usize>,
    /// The nodes whose machines were lost with their observers' files. They have no times.
    pub lost_nodes: Vec<usize>,
    /// The nodes that were slowed on purpose. They have no times.
    pub slowed_nodes: Vec<usize>,
    pub pushes: KindReport,
    pub retractions: KindReport,
    pub replacements: KindReport,
    pub rollbacks: KindReport,
    pub adapters: KindReport,
    pub checkpoints: KindReport,
    pub training: Option<TrainingReport>,
    /// Present for a training load whose nodes were traced.
    pub breakdown: Option<Breakdown>,
    pub slowdowns: Option<SlowdownReport>,
    pub operations: OperationReport,
    /// The hash of the last download, which `reference-fold` verifies.
    pub final_model_hash: Option<Hash>,
    /// From the end of the last write or fault until the last surviving node's last version.
    pub convergence_seconds: f64,
    /// Present if a fault ends after the last write started.
    pub heal_floor_seconds: Option<f64>,
    /// The least and the greatest size of the first surviving node's set during the load.
    pub live_count_range: Option<(usize, usize)>,
    /// The requests of the load by outcome: `acknowledged`, an error code and so on.
    pub response_counts: BTreeMap<String, usize>,
    /// How late the load's requests were sent. If it is large, the driver was overloaded.
    pub driver_lag: Summary,
    pub download: Summary,
    pub failed_download_count: usize,
    /// Acknowledged requests of the preload's history per second.
    pub history_writes_per_second: Option<f64>,
    pub clock_error_seconds: f64,
    pub floor_model: Option<FloorModel>,
    pub checks: Verdict,
    pub nodes: Vec<NodeResources>,
    pub writes: Vec<WriteTiming>,
}

/// Takes the history's verdict, so that no figure is shown without it.
pub fn build_report(history: &History, checks: Verdict) -> Report {
    let (faults, timelines) = (history.build_fault_index(), build_timelines(history));
    let mut writes = latency::measure_writes(history, &faults, &timelines);
    writes.extend(slot_latency::measure_slot_writes(history, &faults));
    writes.sort_by(|a, b| a.start_seconds.total_cmp(&b.start_seconds));
    let floor_model = FloorModel::new(history);
    if let Some(model) = &floor_model {
        let slowest_model = model.build_slowest_model();
        let [floors, bounds] = [model, &slowest_model].map(|model| {
            if history.run.workload.training.is_enabled {
                return training::compute_floors(
                    writes.iter().map(|w| (w.start_seconds, w.size)),
                    model.link,
                );
            }
            model.compute_floors(writes.iter().map(|w| (w.start_seconds, w.size, &*w.entry_region)))
        });
        for (write, (floor, bound)) in writes.iter_mut().zip(floors.into_iter().zip(bounds)) {
            (write.floor_seconds, write.bound_seconds) = (Some(floor), Some(bound));
        }
    }
    phases::classify_writes(history, &mut writes);
    for index in 0..writes.len() {
        writes[index].stages = stages::measure_stages(history, &timelines, &writes, &writes[index]);
        writes[index].stolen_share = breakdown::measure_stolen_share(history, &writes[index]);
    }
    let summarize_kind = |kind| {
        let writes = || writes.iter().filter(move |write| write.kind == kind);
        let summarize_phase = |phase| {
            (phase, writes().filter(|w| w.phase == phase).map(|w| w.slowest.seconds).collect())
        };
        let phases: BTreeSet<_> = writes().map(|write| write.phase).collect();
        KindReport {
            time_to_fleet: writes().map(|write| write.slowest.seconds).collect(),
            time_to_fleet_by_phase: phases.into_iter().map(summarize_phase).collect(),
            time_to_p99_node: writes().map(|write| write.p99_node_seconds).collect(),
            time_to_fleet_with_failover: writes()
                .map(|w| w.slowest.seconds + w.failover_seconds)
                .collect(),
            floor: writes().filter_map(|write| write.floor_seconds).collect(),
            slowest_machine_bound: writes().filter_map(|write| write.bound_seconds).collect(),
            acknowledgement: writes().map(|write| write.acknowledgement_seconds).collect(),
        }
    };

    let load_start = history.load_start.unwrap_or(FOREVER);
    let quiet_start = history.get_quiet_start();
    let survivors = || (0..history.nodes.len()).filter(|&node| faults.is_survivor(node));
    let last_change =
        survivors().map(|node| history.nodes[node].get_last_change_time()).max().unwrap_or(0);
    let load_end = last_change.max(load_start + compute_load_duration(&history.run.workload));
    let load_end = load_end.min(history.load_end);
    let is_in_load = |time| (load_start..history.load_end).contains(&time);
    let requests = || history.writes.iter().filter(|write| is_in_load(write.time));
    let mut response_counts = BTreeMap::new();
    let guarded_writes = history.guarded_writes.iter().filter(|write| is_in_load(write.time));
    for response in requests().map(|w| &w.response).chain(guarded_writes.map(|w| &w.response)) {
        *response_counts.entry(name_response(response).to_owned()).or_default() += 1;
    }
    let downloads = history.downloads.iter().filter(|d| (load_start..load_end).contains(&d.time));
    let missing_size = compute_missing_size(history, &faults, &timelines, &writes);
    let nodes = resources::measure_resources(history, load_start, load_end);
    let is_training = history.run.workload.training.is_enabled;
    let link_rate = floor_model.as_ref().map(|model| model.link);
    Report {
        breakdown: is_training
            .then(|| Breakdown::new(history, &timelines, &writes, link_rate))
            .flatten(),
        training: is_training.then(|| TrainingReport::new(history, &writes, &nodes)),
        slowdowns: SlowdownReport::new(history, &writes),
        workload: history.run.workload.clone(),
        node_count: history.nodes.len(),
        down_nodes: (0..history.nodes.len()).filter(|&node| !faults.is_survivor(node)).collect(),
        lost_nodes: (0..history.nodes.len())
            .filter(|&node| history.is_machine_lost(node))
            .collect(),
        slowed_nodes: (0..history.nodes.len()).filter(|&n| history.nodes[n].is_slowed).collect(),
        pushes: summarize_kind(TimedKind::Push),
        retractions: summarize_kind(TimedKind::Retraction),
        replacements: summarize_kind(TimedKind::Replacement),
        rollbacks: summarize_kind(TimedKind::Rollback),
        adapters: summarize_kind(TimedKind::Adapter),
        checkpoints: summarize_kind(TimedKind::Checkpoint),
        operations: OperationReport::new(history, &faults),
        final_model_hash: history.downloads.last().map(|download| download.computed_hash),
        convergence_seconds: to_seconds((last_change - quiet_start).max(0)),
        heal_floor_seconds: floor_model
            .as_ref()
            .zip(missing_size)
            .map(|(m, size)| m.compute_heal_seconds(size)),
        live_count_range: survivors()
            .next()
            .and_then(|node| compute_live_count_range(history, node)),
        response_counts,
        driver_lag: requests().map(|write| to_seconds(write.lag)).collect(),
        download: downloads.map(|download| to_seconds(download.duration)).collect(),
        failed_download_count: history.nodes.iter().map(|node| node.failed_downloads.len()).sum(),
        history_writes_per_second: compute_history_rate(history),
        clock_error_seconds: to_seconds(history.clock_error),
        floor_model,
        checks,
        nodes,
        writes,
    }
}

fn name_response(response: &Response) -> &str {
    match response {
        Response::Acknowledged { is_duplicate: false, .. } => "acknowledged",
        Response::Acknowledged { is_duplicate: true, .. } => "duplicate",
        Response::Error { code, .. } => code,
        Response::NotConnected => "not_connected",
        Response::Interrupted(_) => "interrupted",
        Response::Malformed(_) => "malformed",
    }
}

/// If a fault ends after the last write started, returns the most live bytes that one surviving
/// node could not receive until then.
fn compute_missing_size(
    history: &History,
    faults: &FaultIndex,
    timelines: &[Timeline],
    writes: &[WriteTiming],
) -> Option<u64> {
    let last_guarded_start = history.guarded_writes.last().map(|write| write.time);
    let last_write_start = history.writes.last().map(|write| write.time).max(last_guarded_start)?;
    let load_start = history.load_start?;
    let is_late = |end| (last_write_start..FOREVER).contains(&end);
    history.faults.iter().find(|fault| is_late(fault.end))?;
    let sum_missing_sizes = |node: usize| {
        let is_missing = |write: &&WriteTiming| {
            let start = load_start + convert_seconds_to_micros(write.start_seconds);
            let mut intervals = faults.list_unreachable_intervals(write.entry_node, node);
            timelines[node].final_set.contains(&write.contribution_id.into())
                && intervals.any(|interval| interval.contains(&start) && is_late(interval.end))
        };
        writes.iter().filter(is_missing).map(|write| write.size).sum()
    };
    (0..history.nodes.len()).filter(|&node| faults.is_survivor(node)).map(sum_missing_sizes).max()
}

fn compute_live_count_range(history: &History, node: usize) -> Option<(usize, usize)> {
    let (load_start, mut set) = (history.load_start?, crate::timeline::ServedSet::default());
    let mut range: Option<(usize, usize)> = None;
    for version in &history.nodes[node].versions {
        set.apply_version(version, |_, _| {});
        let count = set.ids.len();
        let (min, max) = range.filter(|_| version.time >= load_start).unwrap_or((count, count));
        range = Some((min.min(count), max.max(count)));
    }
    range
}

fn compute_history_rate(history: &History) -> Option<f64> {
    let is_small = |delta| matches!(delta, crate::deltas::DeltaKey::Small(_));
    let writes = || history.writes.iter().filter(|w| is_small(w.delta) && w.is_acknowledged());
    let duration = writes().map(|write| write.get_end()).max()? - writes().next()?.time;
    Some(writes().count() as f64 / to_seconds(duration.max(1)))
}
