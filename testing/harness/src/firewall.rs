//! nftables rules between the nodes of a local cluster, for use after
//! [`crate::isolation::enter_namespaces`]. Packets are dropped on input, so the sender gets no
//! error. Clients connect from 127.0.0.1, and reach every node.

use std::{
    process::Command,
    sync::atomic::{AtomicU32, Ordering},
};

use anyhow::{Context, Result};

use crate::{cluster::LocalCluster, command::run_command};

/// Selects packets to drop.
pub struct DropRule(String);

fn format_set(nodes: &[usize], format_element: impl Fn(usize) -> String) -> String {
    let elements: Vec<_> = nodes.iter().copied().map(format_element).collect();
    format!("{{ {} }}", elements.join(", "))
}

impl DropRule {
    /// Selects all packets from `sources` to `destinations`.
    pub fn match_packets(
        cluster: &LocalCluster,
        sources: &[usize],
        destinations: &[usize],
    ) -> Self {
        let format_ip = |node| cluster.get_peer_address(node).ip().to_string();
        let [sources, destinations] =
            [sources, destinations].map(|nodes| format_set(nodes, format_ip));
        Self(format!("ip saddr {sources} ip daddr {destinations}"))
    }

    /// Selects only the connections that `sources` open to `destinations`.
    pub fn match_connections(
        cluster: &LocalCluster,
        sources: &[usize],
        destinations: &[usize],
    ) -> Self {
        let Self(addresses) = Self::match_packets(cluster, sources, destinations);
        let ports =
            format_set(destinations, |node| cluster.get_peer_address(node).port().to_string());
        Self(format!("{addresses} tcp dport {ports}"))
    }

    /// Narrows the rule to packets above `size` bytes.
    pub fn match_larger_than(self, size: u32) -> Self {
        Self(format!("{} meta length gt {size}", self.0))
    }

    /// Narrows the rule to the packets that exceed a rate.
    pub fn match_faster_than(self, bytes_per_second: u32) -> Self {
        Self(format!("{} limit rate over {bytes_per_second} bytes/second", self.0))
    }

    /// Selects all packets between different sides. A node on no side reaches all.
    pub fn match_partition(cluster: &LocalCluster, sides: &[Vec<usize>]) -> Vec<Self> {
        let pairs = sides.iter().flat_map(|left| sides.iter().map(move |right| (left, right)));
        let pairs = pairs.filter(|(left, right)| left != right);
        pairs.map(|(left, right)| Self::match_packets(cluster, left, right)).collect()
    }
}

/// One nftables table, which is deleted when this is dropped.
#[must_use]
pub struct FirewallTable {
    name: String,
}

fn run_nft(script: &str) -> Result<String> {
    run_command(Command::new("nft").arg(script))
        .context("partitions need `nft`, from the package nftables")
}

impl FirewallTable {
    pub fn create(rules: &[DropRule]) -> Result<Self> {
        static TABLE_COUNT: AtomicU32 = AtomicU32::new(0);
        let name = format!("fault{}", TABLE_COUNT.fetch_add(1, Ordering::Relaxed));
        let rules: String = rules
            .iter()
            .map(|DropRule(rule)| format!("{rule} counter name dropped drop;\n"))
            .collect();
        run_nft(&format!(
            "table ip {name} {{\n counter dropped {{ }}\n chain input {{\n\
             type filter hook input priority 0;\n{rules} }}\n }}"
        ))?;
        Ok(Self { name })
    }

    pub fn count_dropped_packets(&self) -> Result<u64> {
        let listing = run_nft(&format!("list counter ip {} dropped", self.name))?;
        let count = listing.split_whitespace().skip_while(|word| *word != "packets").nth(1);
        Ok(count.with_context(|| format!("no packet count in {listing:?}"))?.parse()?)
    }
}

impl Drop for FirewallTable {
    fn drop(&mut self) {
        run_nft(&format!("delete table ip {}", self.name)).expect("the table exists");
    }
}
