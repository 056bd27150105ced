//! Which nodes could have answered a node's search for a payload.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_protocol::REPLICA_COUNT;
use mergemesh_types::Hash;

use super::whole_writes::SYNC_TIME;
use crate::world::World;

/// After a fault, a member may stay marked down and without a link for this long.
const REJOIN_TIME: Duration = Duration::from_secs(10);
/// A node that has just started defers the adoption of a peer's fleet until it has dialed its seeds.
const ADOPTION_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Reachability {
    /// By partition id, each node's side and the last time at which the partition existed.
    partitions: BTreeMap<u64, (Vec<Option<usize>>, Duration)>,
    /// By partition id, the nodes whose disks had no record when it was first observed.
    empty_nodes: BTreeMap<u64, BTreeSet<usize>>,
    /// By node, when its disk was last observed without a record.
    last_empty_times: BTreeMap<usize, Duration>,
    /// By partition id, the nodes whose disks had no record at some time in the [`ADOPTION_TIME`] before it.
    recently_empty_nodes: BTreeMap<u64, BTreeSet<usize>>,
    /// When the network last lost or reordered messages, which can fail any dial.
    last_degradation: Option<Duration>,
    /// When a process last stopped or was paused, or a fault last affected the network.
    last_outage: Duration,
    /// By node, when its links last led to 2 other nodes that had caught up.
    quorum_times: BTreeMap<usize, Duration>,
    /// By node, when its links were last reset or cut, or last withheld records or chunks from it.
    link_fault_times: BTreeMap<usize, Duration>,
    /// By blob hash, when its chunks were last withheld from every node.
    withholding_times: BTreeMap<Hash, Duration>,
    /// By node, when it was last impaired or had no quorum, or an outage last occurred.
    interruption_times: BTreeMap<usize, Duration>,
    /// By node, the start of the last [`SYNC_TIME`] without such an interruption.
    sync_times: BTreeMap<usize, Duration>,
}

impl World {
    pub(super) fn observe_outage(&mut self) {
        self.oracle.reachability.last_outage = self.now;
    }

    /// Returns when a member last may have been silent, or the node may have lacked a quorum.
    pub(super) fn get_last_outage(&self, node: usize) -> Duration {
        let has_quorum = self.has_linked_quorum(node);
        if has_quorum { self.oracle.reachability.last_outage } else { self.now }
    }

    pub fn observe_link_fault(&mut self, node: usize) {
        self.oracle.reachability.link_fault_times.insert(node, self.now);
    }

    pub(super) fn has_link_fault_since(&self, node: usize, time: Duration) -> bool {
        self.oracle.reachability.link_fault_times.get(&node) >= Some(&time)
    }

    pub(super) fn is_withheld_since(&self, hash: &Hash, time: Duration) -> bool {
        self.oracle.reachability.withholding_times.get(hash) >= Some(&time)
    }

    /// Notes the nodes and the blob that the active faults of the network affect.
    pub fn observe_network_faults(&mut self) {
        for node in self.faults.uninformed_node.into_iter().chain(self.faults.starved_node) {
            self.observe_link_fault(node);
        }
        let (reachability, now) = (&mut self.oracle.reachability, self.now);
        reachability.withholding_times.extend(self.faults.withheld_blob.map(|hash| (hash, now)));
        let is_empty = |node: &usize| !self.hosts[*node].disk.log.has_durable_record();
        let list_empty_nodes = || (0..self.hosts.len()).filter(is_empty);
        reachability.last_empty_times.extend(list_empty_nodes().map(|node| (node, now)));
        for (id, partition) in &self.network.partitions {
            let create_entry = || (partition.sides.clone(), now);
            reachability.partitions.entry(*id).or_insert_with(create_entry).1 = now;
            reachability.empty_nodes.entry(*id).or_insert_with(|| list_empty_nodes().collect());
            reachability.recently_empty_nodes.entry(*id).or_insert_with(|| {
                let times = reachability.last_empty_times.iter();
                times.filter(|(_, time)| now <= **time + ADOPTION_TIME).map(|it| *it.0).collect()
            });
        }
        if self.faults.loss_probability + self.faults.reordering_probability > 0.0 {
            reachability.last_degradation = Some(now);
        }
    }

    pub(super) fn observe_reachability(&mut self) {
        let is_any_paused = self.iter_processes().any(|(_, it)| it.paused_tasks.is_some());
        if is_any_paused || !self.is_network_healthy() {
            self.observe_outage();
        }
        let has_quorum = |node: &usize| self.has_linked_quorum(*node);
        let nodes: Vec<_> = self.list_nodes().filter(has_quorum).collect();
        for node in self.list_nodes() {
            let is_working = nodes.binary_search(&node).is_ok() && self.is_node_healthy(node);
            let Reachability { last_outage, interruption_times, sync_times, .. } =
                &mut self.oracle.reachability;
            let time = interruption_times.entry(node).or_default();
            *time = if is_working { (*time).max(*last_outage) } else { self.now };
            if self.now > *time + SYNC_TIME {
                sync_times.insert(node, self.now - SYNC_TIME);
            }
        }
        let (reachability, now) = (&mut self.oracle.reachability, self.now);
        reachability.quorum_times.extend(nodes.into_iter().map(|node| (node, now)));
        self.observe_network_faults();
    }

    /// Returns whether the node has had the time to compare its records with its peers' after `time`.
    pub(super) fn has_synchronized_since(&self, node: usize, time: Duration) -> bool {
        self.oracle.reachability.sync_times.get(&node) > Some(&time)
    }

    /// A search can complete over links that last for less than the interval of the samples.
    pub(super) fn observe_query_answer(&mut self, node: usize) {
        if self.has_linked_quorum(node) {
            self.oracle.reachability.quorum_times.insert(node, self.now);
        }
    }

    fn has_linked_quorum(&self, node: usize) -> bool {
        let (mut visited, mut pending) = (BTreeSet::from([node]), vec![node]);
        let mut node_ids = BTreeSet::new();
        while let Some(current) = pending.pop() {
            let Some(process) = &self.hosts[current].process else { continue };
            if current == node || process.core.is_caught_up() {
                node_ids.insert(self.hosts[current].disk.node_id);
            }
            if node_ids.len() >= REPLICA_COUNT {
                return true;
            }
            let peers = process.links.values().map(|end| end.peer);
            pending.extend(peers.filter(|peer| visited.insert(*peer)));
        }
        false
    }

    /// Returns whether the node has reached 2 other nodes that had caught up, at some time after `time`.
    pub(super) fn has_had_quorum_since(&self, node: usize, time: Duration) -> bool {
        self.oracle.reachability.quorum_times.get(&node) >= Some(&time)
            || self.has_linked_quorum(node)
    }

    /// Returns whether the empty `other` has adopted an older fleet during, or at most [`ADOPTION_TIME`] before,
    /// a partition that separates it from `node`, and that has ended at most [`REJOIN_TIME`] ago.
    pub(super) fn has_joined_behind_partition(&self, node: usize, other: usize) -> bool {
        let Reachability { partitions, empty_nodes, recently_empty_nodes, .. } =
            &self.oracle.reachability;
        partitions.iter().any(|(id, (sides, end_time))| {
            self.now <= *end_time + REJOIN_TIME
                && sides[node].zip(sides[other]).is_some_and(|(own, other)| own != other)
                && recently_empty_nodes[id].contains(&other)
                && self.list_nodes().any(|member| {
                    member != other
                        && !empty_nodes[id].contains(&member)
                        && self.get_fleet_id(member) == self.get_fleet_id(other)
                })
        })
    }

    /// Returns whether `supplier` has run, and could exchange messages with `node`, ever since `time`.
    pub(super) fn is_reachable_since(&self, node: usize, supplier: usize, time: Duration) -> bool {
        self.is_healthy_since(supplier, time)
            && self.has_path_since(node, supplier, time.saturating_sub(REJOIN_TIME))
    }

    /// Like [`Self::is_reachable_since`], for a connection that opens at `time` and needs no link.
    pub(super) fn is_connected_since(&self, node: usize, supplier: usize, time: Duration) -> bool {
        self.is_healthy_since(supplier, time) && self.has_path_since(node, supplier, time)
    }

    fn has_path_since(&self, node: usize, supplier: usize, time: Duration) -> bool {
        let Reachability { partitions, last_degradation, .. } = &self.oracle.reachability;
        let is_separating = |(sides, end_time): &(Vec<Option<usize>>, Duration)| {
            *end_time >= time && sides[node] != sides[supplier]
        };
        *last_degradation < Some(time)
            && !partitions.values().any(is_separating)
            && !self.are_in_separate_fleets(node, supplier)
    }
}
