//! Network faults between nodes, recorded in the history.

use anyhow::{Result, ensure};
use mergemesh_harness::{
    faults::{Degradation, FaultKind},
    firewall::{DropRule, FirewallTable},
};

use crate::context::{Context, RecordedFault};

/// Larger packets on the loopback interface carry chunks, unless many records are sent at once.
const MAX_MESSAGE_PACKET_SIZE: u32 = 20_000;

/// Dropping it heals the network.
#[must_use]
pub struct Firewall<'a> {
    table: FirewallTable,
    /// Dropped after the table is deleted.
    _faults: Vec<RecordedFault<'a>>,
}

impl Firewall<'_> {
    pub fn count_dropped_packets(&self) -> Result<u64> {
        self.table.count_dropped_packets()
    }

    /// Heals the network, and fails unless the rules have dropped a packet.
    pub fn heal_network(self) -> Result<()> {
        ensure!(self.count_dropped_packets()? > 0, "precondition: the firewall dropped no packet");
        Ok(())
    }
}

impl Context {
    fn create_firewall(&self, faults: Vec<FaultKind>, rules: &[DropRule]) -> Result<Firewall<'_>> {
        let faults = faults.into_iter().map(|kind| self.record_fault(kind)).collect();
        Ok(Firewall { table: FirewallTable::create(rules)?, _faults: faults })
    }

    /// Drops all packets between different sides. A node on no side reaches all.
    pub fn partition_nodes(&self, sides: &[&[usize]]) -> Result<Firewall<'_>> {
        self.log_step(format!("partition {sides:?}"));
        let sides: Vec<_> = sides.iter().map(|side| side.to_vec()).collect();
        let rules = DropRule::match_partition(self.get_cluster(), &sides);
        self.create_firewall(vec![FaultKind::Partition(sides)], &rules)
    }

    /// Drops packets in one direction, so that `sources` still hear from `destinations` until TCP
    /// stalls for lack of acknowledgements.
    pub fn block_packets(&self, sources: &[usize], destinations: &[usize]) -> Result<Firewall<'_>> {
        self.log_step(format!("drop packets from {sources:?} to {destinations:?}"));
        let fault = FaultKind::Partition(vec![sources.to_vec(), destinations.to_vec()]);
        let rule = DropRule::match_packets(self.get_cluster(), sources, destinations);
        self.create_firewall(vec![fault], &[rule])
    }

    fn drop_large_packets(
        &self,
        node: usize,
        narrow_rule: impl FnOnce(DropRule) -> DropRule,
    ) -> Result<Firewall<'_>> {
        let peers = self.list_other_nodes(&[node]);
        let rule = DropRule::match_packets(self.get_cluster(), &peers, &[node]);
        let rule = narrow_rule(rule.match_larger_than(MAX_MESSAGE_PACKET_SIZE));
        self.create_firewall(vec![FaultKind::Degraded(node, Degradation::Network)], &[rule])
    }

    /// Lets `node` receive records, but no chunks.
    pub fn block_chunks(&self, node: usize) -> Result<Firewall<'_>> {
        self.log_step(format!("drop the chunks to node {node}"));
        self.drop_large_packets(node, |rule| rule)
    }

    pub fn limit_download_rate(&self, node: usize, bytes_per_second: u32) -> Result<Firewall<'_>> {
        self.log_step(format!("limit the chunks to node {node} to {bytes_per_second} B/s"));
        self.drop_large_packets(node, |rule| rule.match_faster_than(bytes_per_second))
    }

    /// Blocks the connections that `sources` open, as a stateful firewall does. Those that
    /// `destinations` open work in both directions.
    pub fn block_connections(
        &self,
        sources: &[usize],
        destinations: &[usize],
    ) -> Result<Firewall<'_>> {
        self.log_step(format!("block connections from {sources:?} to {destinations:?}"));
        let rule = DropRule::match_connections(self.get_cluster(), sources, destinations);
        let nodes = sources.iter().chain(destinations);
        let faults = nodes.map(|&node| FaultKind::Degraded(node, Degradation::Network));
        self.create_firewall(faults.collect(), &[rule])
    }
}
