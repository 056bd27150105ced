//! Tells the writes of sweeps and of faults from the others.

use std::ops::Range;

use super::{Phase, WriteTiming};
use crate::{clock::to_seconds, faults::FaultKind, history::History, schedule::list_sweeps};

/// How long after the end of a fault the fleet counts as recovering.
const RECOVERY_SECONDS: f64 = 30.0;
/// A write may start this much later than it is scheduled.
const START_TOLERANCE_SECONDS: f64 = 0.1;

fn is_overlapping(write: &WriteTiming, interval: &Range<f64>) -> bool {
    write.start_seconds < interval.end && interval.start < write.get_end_seconds()
}

/// Sets `phase` and `overlap_count` of each of `writes`.
pub fn classify_writes(history: &History, writes: &mut [WriteTiming]) {
    let Some(load_start) = history.load_start else { return };
    let mut phases = Vec::new();
    for offsets in list_sweeps(&history.run.workload) {
        let [start, last] = [offsets[0], offsets[offsets.len() - 1]].map(to_seconds);
        let starts = start..last + START_TOLERANCE_SECONDS;
        let members = writes.iter().filter(|write| starts.contains(&write.start_seconds));
        let end = members.map(WriteTiming::get_end_seconds).fold(last, f64::max);
        phases.push((Phase::Sweep, start..end));
    }
    for fault in history.faults.iter().filter(|fault| fault.end > load_start) {
        let [start, end] = [fault.start, fault.end].map(|time| to_seconds(time - load_start));
        // A lost machine never returns, so the fleet is soon steady again without it.
        if matches!(fault.kind, FaultKind::Down(node, _) if history.is_machine_lost(node)) {
            phases.push((Phase::Fault, start..start + RECOVERY_SECONDS));
            continue;
        }
        phases.extend([(Phase::Fault, start..end), (Phase::Recovery, end..end + RECOVERY_SECONDS)]);
    }
    let intervals: Vec<_> = writes.iter().map(|w| w.start_seconds..w.get_end_seconds()).collect();
    for write in writes {
        let current = phases.iter().filter(|(_, interval)| is_overlapping(write, interval));
        write.phase = current.map(|&(phase, _)| phase).max().unwrap_or(Phase::Steady);
        let overlaps = intervals.iter().filter(|interval| is_overlapping(write, interval));
        write.overlap_count = overlaps.count().saturating_sub(1);
    }
}
