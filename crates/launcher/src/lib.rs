//! The addresses, files and command lines of a cluster's nodes on one machine.
//!
//! `mergemesh cluster up` and the test harness both start nodes from this. It uses only documented
//! flags and no other crate of the product, so the harness stays a black-box test.

mod addresses;
mod memory;

use std::{ffi::OsString, fs::File, io, path::PathBuf};

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::addresses::{AddressLock, allocate_addresses};
use crate::memory::compute_merge_memory;
pub use crate::{
    addresses::NodeAddresses,
    memory::{MemorySettings, compute_available_memory},
};

/// A node catches up with 2 others, so each seed needs 2 other seeds.
const MIN_SEED_COUNT: usize = 3;

/// By default, node `index` is in the region `index % region_count`. The addresses stay
/// reserved until the drop.
pub struct ClusterLayout {
    directory: PathBuf,
    region_count: usize,
    /// The regions of consecutive nodes, which repeat.
    region_cycle: Vec<usize>,
    addresses: Vec<NodeAddresses>,
    /// In MiB, for each node.
    merge_memory: u32,
    _address_locks: Vec<AddressLock>,
}

impl ClusterLayout {
    /// Reserves addresses for `node_count` nodes, keeping each of `previous_addresses` that is free.
    pub fn new(
        directory: PathBuf,
        node_count: usize,
        region_count: usize,
        previous_addresses: &[NodeAddresses],
    ) -> Result<Self> {
        // Each address lock is a file descriptor.
        raise_open_file_limit();
        let (addresses, _address_locks) = allocate_addresses(node_count, previous_addresses)?;
        let merge_memory = compute_merge_memory(node_count);
        let region_cycle = (0..region_count).collect();
        Ok(Self { directory, region_count, region_cycle, addresses, merge_memory, _address_locks })
    }

    /// Gives region `r` a share of the nodes that is proportional to `region_count - r`. The first
    /// nodes are still in different regions.
    pub fn use_uneven_regions(&mut self) {
        let rounds = (1..=self.region_count).rev();
        self.region_cycle = rounds.flat_map(|region_count| 0..region_count).collect();
    }

    /// Replaces the loopback addresses, for nodes that run in their own network namespaces.
    pub fn set_addresses(&mut self, addresses: Vec<NodeAddresses>) {
        self.addresses = addresses;
    }

    pub fn get_addresses(&self) -> &[NodeAddresses] {
        &self.addresses
    }

    pub fn get_key_path(&self) -> PathBuf {
        self.directory.join("cluster.key")
    }

    pub fn get_name(&self, index: usize) -> String {
        format!("node-{index}")
    }

    pub fn get_region_index(&self, index: usize) -> usize {
        self.region_cycle[index % self.region_cycle.len()]
    }

    pub fn get_region(&self, index: usize) -> String {
        format!("region-{}", self.get_region_index(index))
    }

    pub fn get_url(&self, index: usize) -> String {
        format!("http://{}", self.addresses[index].http_listen)
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.directory.join(self.get_name(index))
    }

    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.get_data_directory(index).with_extension("log")
    }

    pub fn open_log(&self, index: usize) -> io::Result<File> {
        File::options().create(true).append(true).open(self.get_log_path(index))
    }

    /// Returns the variable that gives a node its share of the machine's memory. A flag overrides it.
    pub fn get_memory_variable(&self) -> (&'static str, String) {
        ("MERGEMESH_MERGE_MEMORY", self.merge_memory.to_string())
    }

    /// Returns the arguments of `mergemesh` that run the node.
    pub fn list_node_arguments(&self, index: usize) -> Vec<OsString> {
        let NodeAddresses { listen, http_listen } = self.addresses[index];
        let mut arguments = vec!["node".into()];
        let mut add_option = |flag: &str, value: OsString| arguments.extend([flag.into(), value]);
        add_option("--region", self.get_region(index).into());
        add_option("--data-dir", self.get_data_directory(index).into());
        add_option("--cluster-key-file", self.get_key_path().into());
        add_option("--listen", listen.to_string().into());
        add_option("--http-listen", http_listen.to_string().into());
        // The first nodes are in different regions.
        let seeds = self.addresses.iter().take(self.region_count.max(MIN_SEED_COUNT));
        for seed in seeds.filter(|seed| seed.listen != listen) {
            add_option("--seed", seed.listen.to_string().into());
        }
        arguments
    }
}

/// Raises the soft limit on open files to the hard limit where the system allows that, and returns
/// the limit in effect.
pub fn raise_open_file_limit() -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let result = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    if result.is_ok() { maximum } else { current }.unwrap_or(u64::MAX)
}
