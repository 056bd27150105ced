//! What slow members cost the other nodes.

use std::fmt::{self, Formatter};

use serde::Serialize;

use super::{Summary, TimedKind, WriteTiming};
use crate::history::History;

#[derive(Debug, Serialize)]
pub struct SlowdownReport {
    pub slow_members: Vec<usize>,
    /// Time to fleet over the nodes that had no slowdown between a write's start and their serving it.
    pub other_nodes: Summary,
    /// The same for the writes whose entry node is one of those nodes, and for such retractions.
    pub other_entry_nodes: Summary,
    pub other_entry_node_retractions: Summary,
}

impl SlowdownReport {
    /// Returns `None` unless a node had a slowdown.
    pub fn new(history: &History, writes: &[WriteTiming]) -> Option<Self> {
        let has_slowdown = |&node: &usize| !history.nodes[node].slowdowns.is_empty();
        let slow_members: Vec<_> = (0..history.nodes.len()).filter(has_slowdown).collect();
        let load_start = history.load_start.filter(|_| !slow_members.is_empty())?;
        // Each write's kind, its time, and whether its entry node had no slowdown.
        let measure_write = |write: &WriteTiming| {
            let timings = write.nodes.iter().filter(|timing| {
                let interval = write.get_interval(load_start, timing);
                history.nodes[timing.node].find_slowdown(&interval).is_none()
            });
            let seconds = timings.clone().map(|timing| timing.seconds).reduce(f64::max)?;
            Some((write.kind, seconds, timings.clone().any(|t| t.node == write.entry_node)))
        };
        let times: Vec<_> = writes.iter().filter_map(measure_write).collect();
        let other_entry_times = || times.iter().filter(|time| time.2);
        let retractions = other_entry_times().filter(|time| time.0 == TimedKind::Retraction);
        Some(Self {
            slow_members,
            other_nodes: times.iter().map(|time| time.1).collect(),
            other_entry_nodes: other_entry_times().map(|time| time.1).collect(),
            other_entry_node_retractions: retractions.map(|time| time.1).collect(),
        })
    }
}

impl fmt::Display for SlowdownReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "slow members: {:?}", self.slow_members)?;
        writeln!(formatter, "  time to the nodes that were not slowed (s): {}", self.other_nodes)?;
        writeln!(formatter, "  through such an entry node (s): {}", self.other_entry_nodes)?;
        writeln!(formatter, "  retractions of those (s): {}", self.other_entry_node_retractions)
    }
}
