//! Faults of a node's data directory and disk.

use std::{
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use mergemesh_harness::{
    command::run_command,
    disk::clear_directory,
    faults::{Degradation, FaultKind},
};
use rand::RngExt;
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::{
    context::{Context, RecordedFault},
    disk::SimulatedDisk,
};

/// A full or failing disk. Dropping it repairs the disk.
#[must_use]
pub struct DiskFault<'a> {
    context: &'a Context,
    node: usize,
    repair: fn(&Context, usize),
    _fault: RecordedFault<'a>,
}

impl Drop for DiskFault<'_> {
    fn drop(&mut self) {
        (self.repair)(self.context, self.node);
    }
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let mut command = Command::new("cp");
    run_command(command.args(["-RT", "--sparse=never"]).arg(source).arg(destination)).map(drop)
}

/// Returns the files at or below `path` that are not empty, with their sizes. A running node may
/// delete any of them at any time.
pub fn list_files(path: &Path) -> Vec<(PathBuf, u64)> {
    let entries = WalkDir::new(path).sort_by_file_name().into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    let sizes = files.filter_map(|entry| Some((entry.path().into(), entry.metadata().ok()?.len())));
    sizes.filter(|&(_, size)| size > 0).collect()
}

/// Returns the file and offset of each occurrence of `needle` at or below `path`.
pub fn find_bytes(path: &Path, needle: &[u8]) -> Vec<(PathBuf, u64)> {
    let mut locations = Vec::new();
    for (path, _) in list_files(path) {
        let bytes = fs::read(&path).unwrap_or_default();
        let offsets = memchr::memmem::find_iter(&bytes, needle);
        locations.extend(offsets.map(|offset| (path.clone(), offset as u64)));
    }
    locations
}

/// Returns false if the file has been deleted or truncated.
pub fn flip_bit(path: &Path, offset: u64, bit_index: u32) -> Result<bool> {
    let mut byte = [0];
    let result = File::options().read(true).write(true).open(path).and_then(|file| {
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ (1 << bit_index)], offset)
    });
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
            Ok(false)
        }
        result => Ok(result.map(|()| true)?),
    }
}

impl Context {
    /// Kills `node` and calls `change` with its data directory.
    pub fn change_disk(&self, node: usize, change: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        self.get_cluster().change_disk(node, change)?;
        self.disks.get(node).into_iter().for_each(SimulatedDisk::sync_all_files);
        Ok(())
    }

    /// Kills `nodes`, all at once, and empties their disks.
    pub fn wipe_disks(&self, nodes: &[usize]) -> Result<()> {
        self.kill_nodes(nodes)?;
        self.log_step(format!("wipe the disks of {nodes:?}"));
        nodes.iter().try_for_each(|&node| self.change_disk(node, clear_directory))
    }

    /// Kills `node`, copies its data directory and starts it again.
    pub fn copy_disk(&self, node: usize) -> Result<TempDir> {
        self.kill_nodes(&[node])?;
        let copy = TempDir::new_in(self.get_cluster().get_directory())?;
        copy_directory(&self.get_cluster().get_data_directory(node), copy.path())?;
        self.start_nodes(&[node]).map(|()| copy)
    }

    /// Kills `node` and replaces its data directory with `copy`.
    pub fn replace_disk(&self, node: usize, copy: &TempDir) -> Result<()> {
        self.log_step(format!("replace the disk of node {node} with a copy"));
        self.change_disk(node, |directory| {
            clear_directory(directory).and_then(|()| copy_directory(copy.path(), directory))
        })
    }

    /// Flips `flip_count` random bits in each file of `node` at or below `relative_path`. Returns
    /// the count of damaged files.
    pub fn flip_bits(&self, node: usize, relative_path: &str, flip_count: u32) -> Result<usize> {
        let (directory, mut rng) = (self.get_cluster().get_data_directory(node), self.fork_rng());
        let mut file_count = 0;
        for (path, size) in list_files(&directory.join(relative_path)) {
            let mut is_damaged = false;
            for _ in 0..flip_count {
                is_damaged |= flip_bit(&path, rng.random_range(0..size), rng.random_range(0..8))?;
            }
            file_count += usize::from(is_damaged);
        }
        self.log_step(format!("flip bits in {file_count} files of node {node}: {relative_path}"));
        Ok(file_count)
    }

    /// Leaves `free_size` bytes on the disk of `node`, or removes that limit.
    pub fn limit_free_size(&self, node: usize, free_size: Option<u64>) {
        match self.xfs_disks.get(node).map(|disk| disk.limit_free_size(free_size)) {
            Some(result) => self.require(result.is_ok(), || format!("precondition: {result:?}")),
            None => self.disks[node].limit_free_size(free_size),
        }
    }

    pub fn limit_all_free_sizes(&self, free_size: Option<u64>) {
        self.list_nodes().into_iter().for_each(|node| self.limit_free_size(node, free_size));
    }

    pub fn fill_disk(&self, node: usize) -> DiskFault<'_> {
        self.log_step(format!("fill the disk of node {node}"));
        let _fault = self.record_fault(FaultKind::Degraded(node, Degradation::DiskFull));
        self.limit_free_size(node, Some(0));
        let repair = |context: &Self, node| context.limit_free_size(node, None);
        DiskFault { context: self, node, repair, _fault }
    }

    pub fn fail_syncs(&self, node: usize, probability: f64) -> DiskFault<'_> {
        self.log_step(format!("fail fsyncs of node {node} with probability {probability}"));
        let _fault = self.record_fault(FaultKind::Degraded(node, Degradation::DiskErrors));
        self.disks[node].set_sync_error_probability(probability);
        let repair =
            |context: &Self, node: usize| context.disks[node].set_sync_error_probability(0.0);
        DiskFault { context: self, node, repair, _fault }
    }

    /// Fails the reads of the file `name` in the data directory, also under a later name.
    pub fn fail_reads(&self, node: usize, name: &str) -> Result<DiskFault<'_>> {
        self.log_step(format!("fail reads of {name} on node {node}"));
        let _fault = self.record_fault(FaultKind::Degraded(node, Degradation::DiskErrors));
        let metadata = std::fs::metadata(self.get_cluster().get_data_directory(node).join(name))?;
        self.disks[node]
            .set_unreadable_inodes([std::os::unix::fs::MetadataExt::ino(&metadata)].into());
        let repair =
            |context: &Self, node: usize| context.disks[node].set_unreadable_inodes([].into());
        Ok(DiskFault { context: self, node, repair, _fault })
    }

    /// Cuts the power of `nodes` at one instant, and leaves them stopped. Each unsynced write
    /// survives with `survival_probability`.
    pub fn cut_power(&self, nodes: &[usize], survival_probability: f64) -> Result<()> {
        self.pause_running_nodes(nodes)?;
        let degrade = |&node| self.record_fault(FaultKind::Degraded(node, Degradation::DiskErrors));
        let _faults: Vec<_> = nodes.iter().map(degrade).collect();
        nodes.iter().for_each(|&node| self.disks[node].cut_power());
        self.log_step(format!("cut the power of {nodes:?}"));
        self.kill_nodes(nodes)?;
        nodes.iter().try_for_each(|&node| self.disks[node].restore_power(survival_probability))
    }

    pub fn pause_running_nodes(&self, nodes: &[usize]) -> Result<()> {
        let cluster = self.get_cluster();
        let mut running_nodes = nodes.iter().filter(|&&node| cluster.is_up(node));
        running_nodes.try_for_each(|&node| cluster.pause_node(node))
    }

    /// Stops all of `nodes` before it waits for any to exit.
    pub fn kill_nodes(&self, nodes: &[usize]) -> Result<()> {
        self.pause_running_nodes(nodes)?;
        self.log_step(format!("kill {nodes:?}"));
        nodes.iter().try_for_each(|&node| self.get_cluster().kill_node(node))
    }

    pub fn start_nodes(&self, nodes: &[usize]) -> Result<()> {
        self.log_step(format!("start {nodes:?}"));
        nodes.iter().try_for_each(|&node| self.get_cluster().start_node(node))
    }
}
