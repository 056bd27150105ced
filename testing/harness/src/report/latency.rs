//! Time to fleet: from the first byte of a request until the slowest reachable node serves a
//! version that reflects the write.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
};

use mergemesh_statistics::get_percentile;
use mergemesh_types::Hash;
use rayon::prelude::*;
use serde::Serialize;

use super::{Stages, Summary};
use crate::{
    clock::{FOREVER, Micros, convert_seconds_to_micros, to_seconds},
    config::Workload,
    deltas::DeltaKey,
    faults::FaultIndex,
    history::{History, NodeHistory, Timed},
    record::{Write, WriteKind},
    timeline::Timeline,
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TimedKind {
    Push,
    Retraction,
    Replacement,
    Rollback,
    Adapter,
    Checkpoint,
}

impl TimedKind {
    /// Returns the kind of a push of `delta`, which is `self` unless the workload has a model shape.
    pub(super) fn refine_push(self, workload: &Workload, delta: DeltaKey) -> Self {
        match workload.model_shape {
            Some(_) if workload.is_checkpoint(delta) => Self::Checkpoint,
            Some(_) => Self::Adapter,
            None => self,
        }
    }

    pub(super) fn has_payload(self) -> bool {
        !matches!(self, Self::Retraction | Self::Rollback)
    }
}

/// The conditions that a write met on its way to the fleet. A later variant takes precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Steady,
    /// The pushes of a sweep had not all reached the fleet.
    Sweep,
    /// A fault had just ended.
    Recovery,
    Fault,
}

/// Why a node's time ends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Served,
    /// The node never served the push. Its time ends when the retraction was acknowledged.
    Retracted,
    /// A fault made the node unreachable first. Its time is a lower bound.
    BecameUnreachable,
    /// Observation of the node ended first. Its time is a lower bound.
    NeverServed,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct NodeTiming {
    pub node: usize,
    pub seconds: f64,
    pub outcome: Outcome,
}

#[derive(Debug, Serialize)]
pub struct RegionTiming {
    pub node_count: usize,
    pub first: NodeTiming,
    pub median: NodeTiming,
    pub slowest: NodeTiming,
}

#[derive(Debug, Serialize)]
pub struct WriteTiming {
    pub kind: TimedKind,
    /// For a rollback, the set digest.
    pub contribution_id: Hash,
    pub size: u64,
    pub entry_node: usize,
    pub entry_region: String,
    /// Since the start of the load. Every other time is since this start.
    pub start_seconds: f64,
    /// Time that the client lost before the start, on nodes that the fault schedule lists as down.
    pub failover_seconds: f64,
    pub acknowledgement_seconds: f64,
    pub floor_seconds: Option<f64>,
    /// The floor at the receive rate of the slowest machine.
    pub bound_seconds: Option<f64>,
    pub phase: Phase,
    /// The other writes that were on their way to the fleet at some time during this one.
    pub overlap_count: usize,
    pub stages: Option<Stages>,
    /// Until half, and until 99%, of the reachable nodes serve the write.
    pub median_node_seconds: f64,
    pub p99_node_seconds: f64,
    pub slowest: NodeTiming,
    /// Until the slowest follower of a reachable node has the write, or its observation ends.
    pub follower_seconds: Option<f64>,
    /// The share of its CPU time that the slowest node lost during the write, if it was sampled.
    pub stolen_share: Option<f64>,
    pub regions: BTreeMap<String, RegionTiming>,
    #[serde(skip)]
    pub nodes: Vec<NodeTiming>,
}

impl WriteTiming {
    /// Returns when the slowest node's time ends, in seconds since the start of the load.
    pub fn get_end_seconds(&self) -> f64 {
        self.start_seconds + self.slowest.seconds
    }

    /// Returns the time from the write's start to the end of `timing`, on the history's clock.
    pub(super) fn get_interval(&self, load_start: Micros, timing: &NodeTiming) -> Range<Micros> {
        let [start, end] = [self.start_seconds, self.start_seconds + timing.seconds]
            .map(|seconds| load_start + convert_seconds_to_micros(seconds));
        start..end
    }
}

/// An acknowledged write, over all its attempts.
pub(super) struct TimedWrite {
    pub kind: TimedKind,
    pub id: Hash,
    pub size: u64,
    pub entry_node: usize,
    /// The start of the first attempt, and of the first one to a running node.
    pub first_start: Micros,
    pub start: Micros,
    pub acknowledgement: Micros,
}

/// Times each acknowledged push and retraction that was first requested during the load. Repeated
/// requests give no sample of their own.
pub fn measure_writes(
    history: &History,
    faults: &FaultIndex,
    timelines: &[Timeline],
) -> Vec<WriteTiming> {
    let mut requests: HashMap<(Hash, WriteKind), Vec<&Timed<Write>>> = HashMap::new();
    for write in &history.writes {
        requests.entry((write.get_contribution_id(), write.kind)).or_default().push(write);
    }
    let find_acknowledged = |key| {
        let acknowledged = requests.get(&key)?.iter().filter(|write| write.is_acknowledged());
        acknowledged.min_by_key(|write| write.get_end())
    };
    let measure = |(&(contribution_id, kind), attempts): (_, &Vec<&Timed<Write>>)| {
        let acknowledged = find_acknowledged((contribution_id, kind))?;
        // An earlier client that gave up after refusals only has changed nothing.
        let operation = attempts.iter().find(|write| write.may_take_effect())?.operation;
        let first = attempts.iter().find(|write| write.operation == operation)?;
        let is_answerable = |write: &&&Timed<Write>| {
            write.is_acknowledged() || !faults.is_down(write.node, write.time, write.time)
        };
        let start =
            attempts.iter().filter(|write| write.time >= first.time).find(is_answerable)?.time;
        let retraction = find_acknowledged((contribution_id, WriteKind::Retraction));
        let find_end = |node: usize| {
            let changes = timelines[node].get_changes(contribution_id.into());
            match (kind, changes.first().zip(changes.last())) {
                (WriteKind::Push, Some((addition, _))) => Some((addition.time, Outcome::Served)),
                (WriteKind::Push, None) => {
                    retraction.map(|write| (write.get_end(), Outcome::Retracted))
                }
                (_, Some((_, last))) => (!last.is_added).then_some((last.time, Outcome::Served)),
                (_, None) => Some((start, Outcome::Served)),
            }
        };
        let write = TimedWrite {
            kind: match kind {
                WriteKind::Push => TimedKind::Push.refine_push(&history.run.workload, first.delta),
                WriteKind::Retraction => TimedKind::Retraction,
            },
            id: contribution_id,
            size: acknowledged.body_size,
            entry_node: acknowledged.node,
            first_start: first.time,
            start,
            acknowledgement: acknowledged.get_end(),
        };
        measure_write(history, faults, &write, find_end)
    };
    requests.par_iter().filter_map(measure).collect()
}

/// `find_end` returns when a node's time ends, if it ever does. Returns `None` outside the load.
pub(super) fn measure_write(
    history: &History,
    faults: &FaultIndex,
    write: &TimedWrite,
    find_end: impl Fn(usize) -> Option<(Micros, Outcome)>,
) -> Option<WriteTiming> {
    let is_in_load = |&start: &Micros| (start..history.load_end).contains(&write.first_start);
    let (start, load_start) = (write.start, history.load_start.filter(is_in_load)?);
    let mut by_region: BTreeMap<&String, Vec<NodeTiming>> = BTreeMap::new();
    let mut follower_end = None;
    for (node, node_history) in history.nodes.iter().enumerate() {
        let reachable_until = faults.get_reachable_until(write.entry_node, node, start);
        if reachable_until <= start || history.is_machine_lost(node) || node_history.is_slowed {
            continue;
        }
        let (end, outcome) = match find_end(node) {
            Some((end, outcome)) if end <= reachable_until => (end, outcome),
            _ if reachable_until < FOREVER => (reachable_until, Outcome::BecameUnreachable),
            _ => (node_history.get_observation_end(), Outcome::NeverServed),
        };
        if outcome == Outcome::Served {
            follower_end = follower_end.max(find_follower_end(node_history, end));
        }
        let timing = NodeTiming { node, seconds: to_seconds((end - start).max(0)), outcome };
        by_region.entry(&history.run.regions[node]).or_default().push(timing);
    }
    let nodes: Vec<_> = by_region.values().flatten().copied().collect();
    let summary: Summary = nodes.iter().map(|timing| timing.seconds).collect();
    let regions =
        by_region.into_iter().map(|(region, timings)| (region.clone(), summarize_region(timings)));
    let regions: BTreeMap<_, _> = regions.collect();
    Some(WriteTiming {
        kind: write.kind,
        contribution_id: write.id,
        size: write.size,
        entry_node: write.entry_node,
        entry_region: history.run.regions[write.entry_node].clone(),
        start_seconds: to_seconds(start - load_start),
        failover_seconds: to_seconds(start - write.first_start),
        acknowledgement_seconds: to_seconds(write.acknowledgement - start),
        floor_seconds: None,
        bound_seconds: None,
        phase: Phase::Steady,
        overlap_count: 0,
        stages: None,
        median_node_seconds: summary.p50,
        p99_node_seconds: summary.p99,
        follower_seconds: follower_end.map(|end| to_seconds((end - start).max(0))),
        slowest: regions
            .values()
            .map(|region| region.slowest)
            .max_by(|a, b| a.seconds.total_cmp(&b.seconds))?,
        stolen_share: None,
        regions,
        nodes,
    })
}

/// Returns when the node's follower had the version that the node served at `time`, or a later one.
fn find_follower_end(node: &NodeHistory, time: Micros) -> Option<Micros> {
    node.follower_updates.first()?;
    let versions =
        &node.versions[node.versions.partition_point(|v| v.time <= time).saturating_sub(1)..];
    // A set may be published twice, so an update counts only if it is still in the output at `time`.
    let first_index = node.follower_updates.partition_point(|u| u.time <= time).saturating_sub(1);
    let mut updates = node.follower_updates[first_index..].iter();
    let update = updates.find(|update| versions.iter().any(|v| v.set_digest == update.value));
    Some(update.map_or(node.get_observation_end(), |update| update.time))
}

fn summarize_region(mut timings: Vec<NodeTiming>) -> RegionTiming {
    timings.sort_by(|a, b| a.seconds.total_cmp(&b.seconds));
    let [first, median, slowest] =
        [0, 50, 100].map(|percent| get_percentile(&timings, percent).expect("a region has a node"));
    RegionTiming { node_count: timings.len(), first, median, slowest }
}
