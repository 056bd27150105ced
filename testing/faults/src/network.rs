//! Firewall rules between nodes. Packets are dropped on input, so the sender sees only silence.
//! Clients connect from 127.0.0.1, and reach every node.

use std::{
    process::Command,
    sync::atomic::{AtomicU32, Ordering},
};

use anyhow::{Context as _, Result, ensure};
use mergemesh_harness::faults::{Degradation, FaultKind};

use crate::{
    context::{Context, RecordedFault},
    isolation::run_command,
};

/// One nftables table. Dropping it heals the network.
#[must_use]
pub struct Firewall<'a> {
    table: String,
    /// Dropped after the table is deleted.
    _faults: Vec<RecordedFault<'a>>,
}

fn run_nft(script: &str) -> Result<String> {
    run_command(Command::new("nft").arg(script))
        .context("partitions need `nft`, from the package nftables")
}

impl Firewall<'_> {
    pub fn count_dropped_packets(&self) -> Result<u64> {
        let listing = run_nft(&format!("list counter ip {} dropped", self.table))?;
        let count = listing.split_whitespace().skip_while(|word| *word != "packets").nth(1);
        Ok(count.with_context(|| format!("no packet count in {listing:?}"))?.parse()?)
    }

    /// Heals the network, and fails unless the rules have dropped a packet.
    pub fn heal_network(self) -> Result<()> {
        ensure!(self.count_dropped_packets()? > 0, "precondition: the firewall dropped no packet");
        Ok(())
    }
}

impl Drop for Firewall<'_> {
    fn drop(&mut self) {
        run_nft(&format!("delete table ip {}", self.table)).expect("the table exists");
    }
}

impl Context {
    fn format_match(&self, sources: &[usize], destinations: &[usize]) -> String {
        let format_set = |nodes: &[usize]| {
            let get_ip = |&node: &usize| self.get_cluster().get_peer_address(node).ip().to_string();
            nodes.iter().map(get_ip).collect::<Vec<_>>().join(", ")
        };
        let (sources, destinations) = (format_set(sources), format_set(destinations));
        format!("ip saddr {{ {sources} }} ip daddr {{ {destinations} }}")
    }

    fn create_firewall(&self, faults: Vec<FaultKind>, matches: &[String]) -> Result<Firewall<'_>> {
        static TABLE_COUNT: AtomicU32 = AtomicU32::new(0);
        let table = format!("fault{}", TABLE_COUNT.fetch_add(1, Ordering::Relaxed));
        let faults = faults.into_iter().map(|kind| self.record_fault(kind)).collect();
        let rules: String =
            matches.iter().map(|rule| format!("{rule} counter name dropped drop;\n")).collect();
        run_nft(&format!(
            "table ip {table} {{\n counter dropped {{ }}\n chain input {{\n\
             type filter hook input priority 0;\n{rules} }}\n }}"
        ))?;
        Ok(Firewall { table, _faults: faults })
    }

    /// Drops all packets between different sides. A node on no side reaches all.
    pub fn partition_nodes(&self, sides: &[&[usize]]) -> Result<Firewall<'_>> {
        self.log_step(format!("partition {sides:?}"));
        let pairs = sides.iter().flat_map(|left| sides.iter().map(move |right| (left, right)));
        let pairs = pairs.filter(|(left, right)| left != right);
        let matches: Vec<_> = pairs.map(|(left, right)| self.format_match(left, right)).collect();
        let sides = sides.iter().map(|side| side.to_vec()).collect();
        self.create_firewall(vec![FaultKind::Partition(sides)], &matches)
    }

    /// Drops packets in one direction, so that `sources` still hear from `destinations` until TCP
    /// stalls for lack of acknowledgements.
    pub fn block_packets(&self, sources: &[usize], destinations: &[usize]) -> Result<Firewall<'_>> {
        self.log_step(format!("drop packets from {sources:?} to {destinations:?}"));
        let fault = FaultKind::Partition(vec![sources.to_vec(), destinations.to_vec()]);
        self.create_firewall(vec![fault], &[self.format_match(sources, destinations)])
    }

    /// Blocks the connections that `sources` open, as a stateful firewall does. Those that
    /// `destinations` open work in both directions.
    pub fn block_connections(
        &self,
        sources: &[usize],
        destinations: &[usize],
    ) -> Result<Firewall<'_>> {
        self.log_step(format!("block connections from {sources:?} to {destinations:?}"));
        let port = self.get_cluster().get_peer_address(0).port();
        let rule = format!("{} tcp dport {port}", self.format_match(sources, destinations));
        let nodes = sources.iter().chain(destinations);
        let faults = nodes.map(|&node| FaultKind::Degraded(node, Degradation::Network));
        self.create_firewall(faults.collect(), &[rule])
    }
}
