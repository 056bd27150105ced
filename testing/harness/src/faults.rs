//! The fault schedule: the only source of which nodes count as reachable.

use std::{ops::Range, path::Path};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::clock::{FOREVER, Micros, convert_seconds_to_micros};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DownCause {
    Paused,
    /// The process ended, and any restart uses the same disk.
    Killed,
    /// Any restart uses an empty, old or damaged disk. Also a node that has not started yet.
    DiskLost,
}

/// Why a node that is up may be unable to act as a replica.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Degradation {
    /// Some of its connections are blocked or crowded out.
    Network,
    DiskFull,
    /// Its fsyncs fail, its files are corrupt or it loses power, so it may have to fetch a payload
    /// again.
    DiskErrors,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FaultKind {
    Down(usize, DownCause),
    /// Nodes on different sides cannot exchange messages in both directions. A node on no side
    /// reaches all.
    Partition(Vec<Vec<usize>>),
    Degraded(usize, Degradation),
    /// The node runs with another cluster key, so it must accept no token of the run.
    OtherClusterKey(usize),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub start: Micros,
    /// [`FOREVER`] if the fault did not end.
    pub end: Micros,
    pub kind: FaultKind,
}

#[derive(Clone, Copy, Debug)]
pub struct Outage {
    pub start: Micros,
    pub end: Micros,
    pub cause: DownCause,
}

struct Partition {
    start: Micros,
    end: Micros,
    side_by_node: Vec<Option<usize>>,
}

/// Faults, indexed by node.
pub struct FaultIndex {
    outages: Vec<Vec<Outage>>,
    partitions: Vec<Partition>,
    degradations: Vec<Vec<(Range<Micros>, Degradation)>>,
    other_keys: Vec<(usize, Range<Micros>)>,
}

impl FaultIndex {
    pub fn new(faults: &[Fault], node_count: usize) -> Self {
        let mut index = Self {
            outages: vec![Vec::new(); node_count],
            partitions: Vec::new(),
            degradations: vec![Vec::new(); node_count],
            other_keys: Vec::new(),
        };
        for &Fault { start, end, ref kind } in faults {
            match kind {
                &FaultKind::Down(node, cause) => {
                    index.outages[node].push(Outage { start, end, cause });
                }
                &FaultKind::Degraded(node, cause) => {
                    index.degradations[node].push((start..end, cause));
                }
                &FaultKind::OtherClusterKey(node) => index.other_keys.push((node, start..end)),
                FaultKind::Partition(sides) => {
                    let mut side_by_node = vec![None; node_count];
                    for (side, nodes) in sides.iter().enumerate() {
                        nodes.iter().for_each(|&node| side_by_node[node] = Some(side));
                    }
                    index.partitions.push(Partition { start, end, side_by_node });
                }
            }
        }
        index
    }

    /// Returns the outages of `node` that overlap `start..=end`.
    pub fn get_outages(
        &self,
        node: usize,
        start: Micros,
        end: Micros,
    ) -> impl Iterator<Item = &Outage> {
        self.outages[node].iter().filter(move |outage| outage.start <= end && outage.end > start)
    }

    pub fn is_down(&self, node: usize, start: Micros, end: Micros) -> bool {
        self.get_outages(node, start, end).next().is_some()
    }

    pub fn has_lost_disk(&self, node: usize, start: Micros, end: Micros) -> bool {
        self.get_outages(node, start, end).any(|outage| outage.cause == DownCause::DiskLost)
    }

    /// Returns the degradations of `node` that overlap `start..=end`.
    pub fn get_degradations(
        &self,
        node: usize,
        start: Micros,
        end: Micros,
    ) -> impl Iterator<Item = Degradation> {
        let degradations = self.degradations[node].iter();
        degradations.filter(move |(time, _)| time.start <= end && time.end > start).map(|d| d.1)
    }

    pub fn has_disk_errors(&self, node: usize, start: Micros, end: Micros) -> bool {
        self.get_degradations(node, start, end).any(|cause| cause == Degradation::DiskErrors)
    }

    pub fn has_full_disk(&self, node: usize, start: Micros, end: Micros) -> bool {
        self.get_degradations(node, start, end).any(|cause| cause == Degradation::DiskFull)
    }

    pub fn has_other_key(&self, node: usize, start: Micros, end: Micros) -> bool {
        let mut intervals = self.other_keys.iter().filter(|(other, _)| *other == node);
        intervals.any(|(_, time)| time.start <= end && time.end > start)
    }

    /// Returns true unless `node` is down at the end of the run.
    pub fn is_survivor(&self, node: usize) -> bool {
        self.outages[node].iter().all(|outage| outage.end < FOREVER)
    }

    /// Returns the first time from `start` on at which `node` is down or partitioned from
    /// `origin`, or [`FOREVER`].
    pub fn get_reachable_until(&self, origin: usize, node: usize, start: Micros) -> Micros {
        let intervals = self.list_unreachable_intervals(origin, node);
        let later_intervals = intervals.filter(|interval| interval.end > start);
        later_intervals.map(|interval| interval.start.max(start)).min().unwrap_or(FOREVER)
    }

    /// Returns the time in `start..=end` at which fewer than two healthy peers remained that `origin`
    /// had reached since `start`. Returns `None` if two remained until `end`.
    pub fn find_quorum_loss(&self, origin: usize, start: Micros, end: Micros) -> Option<Micros> {
        let get_healthy_until = |node: usize| {
            let degradations = self.degradations[node].iter().filter(|(time, _)| time.end > start);
            degradations.map(|(time, _)| time.start.max(start)).min().unwrap_or(FOREVER)
        };
        let mut times: Vec<_> = (0..self.outages.len())
            .filter(|&node| node != origin)
            .map(|node| self.get_reachable_until(origin, node, start).min(get_healthy_until(node)))
            .collect();
        times.sort_unstable();
        Some(times.into_iter().nth_back(1).unwrap_or(start)).filter(|&time| time <= end)
    }

    /// Returns the next loss of the quorum until `end`, if `origin` has one again within `recovery`.
    pub fn find_next_quorum_loss(
        &self,
        origin: usize,
        recovery: Range<Micros>,
        end: Micros,
    ) -> Option<Micros> {
        let fault_ends = (0..self.outages.len()).flat_map(|node| {
            let degradations = self.degradations[node].iter().map(|(time, _)| time.clone());
            self.list_unreachable_intervals(origin, node).chain(degradations).map(|time| time.end)
        });
        let starts = fault_ends.chain([recovery.start]).filter(|time| recovery.contains(time));
        let losses = starts.map(|start| (start, self.find_quorum_loss(origin, start, end)));
        losses.filter(|&(start, loss)| loss != Some(start)).min()?.1
    }

    /// Returns true if, in all of `start..end`, `origin` can reach at most one of its peers.
    pub fn lacks_quorum(&self, origin: usize, start: Micros, end: Micros) -> bool {
        let is_unreachable = |node| {
            let mut intervals = self.list_unreachable_intervals(origin, node);
            intervals.any(|interval| interval.start <= start && end <= interval.end)
        };
        let mut peers =
            (0..self.outages.len()).filter(|&node| node != origin && !is_unreachable(node));
        peers.nth(1).is_none()
    }

    /// Returns the intervals in which `node` is down or partitioned from `origin`.
    pub fn list_unreachable_intervals(
        &self,
        origin: usize,
        node: usize,
    ) -> impl Iterator<Item = Range<Micros>> {
        let partitions = self.partitions.iter().filter(move |partition| {
            let sides = partition.side_by_node[origin].zip(partition.side_by_node[node]);
            sides.is_some_and(|(left, right)| left != right)
        });
        let outages = self.outages[node].iter().map(|outage| outage.start..outage.end);
        outages.chain(partitions.map(|partition| partition.start..partition.end))
    }
}

#[derive(Deserialize)]
#[serde(untagged)]
enum NodeSelector {
    Index(usize),
    Region(String),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultEntry {
    start: f64,
    end: Option<f64>,
    down: Option<Vec<NodeSelector>>,
    cause: Option<DownCause>,
    partition: Option<Vec<Vec<NodeSelector>>>,
}

/// Reads a JSON fault schedule, whose format is in this crate's README. `regions` has the region
/// of each node.
pub fn read_fault_schedule(path: &Path, regions: &[String]) -> Result<Vec<Fault>> {
    let read = || parse_fault_schedule(&std::fs::read_to_string(path)?, regions);
    read().with_context(|| format!("cannot read the fault schedule {}", path.display()))
}

fn parse_fault_schedule(text: &str, regions: &[String]) -> Result<Vec<Fault>> {
    let mut faults = Vec::new();
    for entry in serde_json::from_str::<Vec<FaultEntry>>(text)? {
        let start = convert_seconds_to_micros(entry.start);
        let end = entry.end.map_or(FOREVER, convert_seconds_to_micros);
        ensure!(start < end, "the fault with start {} must end after its start", entry.start);
        let kinds = match (entry.down, entry.partition) {
            (Some(selectors), None) => {
                let cause = entry.cause.unwrap_or(DownCause::Killed);
                let nodes = select_nodes(&selectors, regions)?;
                nodes.into_iter().map(|node| FaultKind::Down(node, cause)).collect()
            }
            (None, Some(sides)) => {
                let sides = sides.iter().map(|side| select_nodes(side, regions));
                vec![FaultKind::Partition(sides.collect::<Result<_>>()?)]
            }
            _ => bail!("the fault with start {} needs either `down` or `partition`", entry.start),
        };
        faults.extend(kinds.into_iter().map(|kind| Fault { start, end, kind }));
    }
    Ok(faults)
}

fn select_nodes(selectors: &[NodeSelector], regions: &[String]) -> Result<Vec<usize>> {
    let mut nodes = Vec::new();
    for selector in selectors {
        match selector {
            &NodeSelector::Index(node) => {
                ensure!(node < regions.len(), "node {node} is not among {} nodes", regions.len());
                nodes.push(node);
            }
            NodeSelector::Region(name) => {
                ensure!(regions.contains(name), "no node has region {name:?}");
                nodes.extend((0..regions.len()).filter(|&node| regions[node] == *name));
            }
        }
    }
    Ok(nodes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    #[test]
    fn derives_reachability_from_a_schedule_file() {
        let regions = ["east", "west", "east", "north"].map(String::from);
        let text = r#"[{"start": 10, "end": 20, "partition": [["east"], [1]]},
                       {"start": 30, "down": [2], "cause": "disk_lost"}]"#;
        let index = FaultIndex::new(&parse_fault_schedule(text, &regions).unwrap(), 4);
        assert_eq!(index.get_reachable_until(0, 1, 0), 10 * SECOND);
        assert_eq!(index.get_reachable_until(0, 1, 15 * SECOND), 15 * SECOND);
        assert_eq!(index.get_reachable_until(0, 1, 20 * SECOND), FOREVER);
        assert_eq!(index.get_reachable_until(0, 2, 0), 30 * SECOND);
        assert_eq!(index.get_reachable_until(0, 3, 0), FOREVER);
        assert!(index.is_survivor(1) && !index.is_survivor(2));

        let error = parse_fault_schedule(r#"[{"start": 1, "down": ["south"]}]"#, &regions);
        assert!(error.unwrap_err().to_string().contains("south"));
    }

    #[test]
    fn a_peer_counts_for_the_quorum_until_its_degradation_starts() {
        let kind = FaultKind::Degraded(2, Degradation::DiskErrors);
        let index = FaultIndex::new(&[Fault { start: 10 * SECOND, end: 20 * SECOND, kind }], 3);
        let find_loss = |start, end| index.find_quorum_loss(0, start * SECOND, end * SECOND);
        assert_eq!(find_loss(4, 11), Some(10 * SECOND));
        assert_eq!(find_loss(12, 25), Some(12 * SECOND));
        assert_eq!((find_loss(1, 9), find_loss(20, 30)), (None, None));
    }
}
