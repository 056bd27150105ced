//! Divides this machine's cores between the nodes, the clients' commands and the harness.

use std::{os::unix::process::CommandExt, process::Command, sync::Arc};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::{
    io::Errno,
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// A client's cores count as used while this exists.
pub type CoreLease = Arc<CpuSet>;

pub struct CoreAssignment {
    nodes: Vec<CpuSet>,
    clients: Mutex<Vec<CoreLease>>,
    harness: CpuSet,
    all: CpuSet,
}

fn build_set(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

fn pin_command(command: &mut Command, cores: CpuSet) {
    // SAFETY: the closure makes one system call and neither allocates nor locks.
    unsafe {
        command.pre_exec(move || Ok(sched_setaffinity(None, &cores)?));
    }
}

fn pin_own_threads(cores: &CpuSet) -> Result<()> {
    for task in procfs::process::Process::myself()?.tasks()?.flatten() {
        match sched_setaffinity(Pid::from_raw(task.tid), cores) {
            // The thread has exited.
            Err(Errno::SRCH) => {}
            result => result?,
        }
    }
    Ok(())
}

pub fn list_available_cores() -> Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect())
}

impl CoreAssignment {
    /// The clients get half of the `cores` that the nodes leave, and the harness gets the others.
    pub fn new(cores: &[usize], node_count: usize, cores_per_host: usize) -> Result<Self> {
        let required_count = (node_count + 2) * cores_per_host;
        ensure!(
            cores.len() >= required_count,
            "--cores-per-host {cores_per_host} with {node_count} nodes needs {required_count} cores, \
             but {} are available; with 0, all processes share them",
            cores.len()
        );
        let (nodes, others) = cores.split_at(node_count * cores_per_host);
        let (clients, harness) =
            others.split_at(others.len() / 2 / cores_per_host * cores_per_host);
        let clients = clients.chunks(cores_per_host).map(build_set).map(Arc::new);
        Ok(Self {
            nodes: nodes.chunks(cores_per_host).map(build_set).collect(),
            clients: Mutex::new(clients.collect()),
            harness: build_set(harness),
            all: build_set(cores),
        })
    }

    pub fn pin_node_command(&self, node: usize, command: &mut Command) {
        pin_command(command, self.nodes[node]);
    }

    /// Selects the client cores with the fewest running commands.
    pub fn pin_client_command(&self, command: &mut Command) -> CoreLease {
        let lease = self.clients.lock().iter().min_by_key(|set| Arc::strong_count(set)).cloned();
        let lease = lease.expect("the clients have a core");
        pin_command(command, *lease);
        lease
    }

    /// Keeps this process off the nodes' and the clients' cores until the result is dropped.
    pub fn pin_harness(&self) -> Result<impl Drop + use<>> {
        pin_own_threads(&self.harness)?;
        // A failure only makes the checks slower.
        Ok(scopeguard::guard(self.all, |cores| drop(pin_own_threads(&cores))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::run_command;

    #[test]
    fn nodes_concurrent_clients_and_the_harness_get_different_cores() {
        let cores = Vec::from_iter(0..32);
        let assignment = CoreAssignment::new(&cores, 16, 1).unwrap();
        let lease_core = || assignment.pin_client_command(&mut Command::new("true"));
        let mut leases: Vec<_> = (0..8).map(|_| lease_core()).collect();
        let sets = assignment.nodes.iter().chain(leases.iter().map(Arc::as_ref));
        assert!(sets.copied().eq((0..24).map(|core| build_set(&[core]))));
        assert_eq!(assignment.harness, build_set(&cores[24..]));

        leases.remove(3);
        assert_eq!(*lease_core(), build_set(&[19]));
        assert!(CoreAssignment::new(&cores[..17], 16, 1).is_err());
    }

    #[test]
    fn a_pinned_command_has_only_its_core() {
        let core = list_available_cores().unwrap().pop().unwrap();
        let mut command = Command::new("grep");
        pin_command(command.args(["Cpus_allowed_list", "/proc/self/status"]), build_set(&[core]));
        assert_eq!(run_command(&mut command).unwrap(), format!("Cpus_allowed_list:\t{core}"));
    }
}
