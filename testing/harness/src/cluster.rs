//! Runs node processes on this machine, and records the faults that it applies to them.

use std::{
    fs,
    future::ready,
    net::SocketAddr,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    sync::{Arc, LazyLock, mpsc},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
pub use mergemesh_launcher::raise_open_file_limit;
use mergemesh_launcher::{ClusterLayout, NodeAddresses};
use parking_lot::Mutex;
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};
use tempfile::TempDir;

use crate::{
    config::parse_defaults,
    disk::Disk,
    faults::{Degradation, DownCause, FaultKind},
    fleet::NodeAddress,
    hosts::Hosts,
    load::wait_until,
    product,
    record::Record,
    recorder::{FaultId, Recorder},
};

const MAX_NODE_COUNT: usize = 1000;

#[derive(Args, Clone, Debug)]
pub struct ClusterOptions {
    /// Node processes to start, at most 1,000.
    #[arg(long = "nodes", default_value_t = 8)]
    pub node_count: usize,
    /// Regions of uneven size: 4 of them have 40%, 30%, 20% and 10% of the nodes.
    #[arg(long = "regions", default_value_t = 4)]
    pub region_count: usize,
    /// Put node i in region `region-(i mod REGIONS)` instead.
    #[arg(long = "even-regions")]
    pub has_even_regions: bool,
    /// Parent of the run's temporary data directory [default: the system's temporary directory].
    #[arg(long)]
    pub scratch_directory: Option<PathBuf>,
    /// Give each node and each training run a link of this many bytes a second, such as 30MB, and put
    /// the regions 65 to 200 ms apart. It needs private namespaces, iproute2 and /dev/net/tun.
    #[arg(long, value_parser = |text: &str| parse_size::parse_size(text))]
    pub link_rate: Option<u64>,
    /// Give each node, and each command of a training run, this many cores of its own.
    #[arg(long, default_value_t = 0)]
    pub cores_per_host: usize,
    /// Give each node an ext4 file system of this size, such as 4GiB. It needs root and loop devices.
    #[arg(long, value_parser = |text: &str| parse_size::parse_size(text))]
    pub disk_size: Option<u64>,
    /// With --disk-size, the bytes that are free when a node first starts [default: all].
    #[arg(long, value_parser = |text: &str| parse_size::parse_size(text))]
    pub disk_free_size: Option<u64>,
    /// Each node's --memory-limit in MiB. No cgroup enforces it; the report has the peak resident memory.
    #[arg(long)]
    pub memory_limit: Option<u32>,
    /// Each node's --merge-memory in MiB [default: a third of --memory-limit, or of its share of this machine].
    #[arg(long)]
    pub merge_memory: Option<u32>,
    /// An extra argument of `mergemesh node`. Repeatable.
    #[arg(long = "node-arg", allow_hyphen_values = true)]
    pub node_arguments: Vec<String>,
    /// An environment variable of each node, as NAME=VALUE. Repeatable.
    #[arg(long = "node-env", value_parser = parse_variable)]
    pub node_environment: Vec<(String, String)>,
}

impl Default for ClusterOptions {
    /// Tests and fault scenarios select a region's nodes by their indexes, so the regions are even.
    fn default() -> Self {
        Self { has_even_regions: true, ..parse_defaults() }
    }
}

fn parse_variable(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}

#[derive(Default)]
struct NodeProcess {
    child: Option<Child>,
    /// The recorded faults that end when the node next runs.
    open_faults: Vec<FaultId>,
}

/// Dropping the cluster kills its processes and deletes its directory.
pub struct LocalCluster {
    binary: PathBuf,
    pub(crate) options: ClusterOptions,
    pub(crate) recorder: Recorder,
    processes: Vec<Mutex<NodeProcess>>,
    layout: ClusterLayout,
    pub hosts: Arc<Hosts>,
    /// They are unmounted before `directory` is deleted.
    _disks: Vec<Disk>,
    directory: TempDir,
}

impl LocalCluster {
    /// Reserves addresses and creates the cluster key. No node is started.
    pub fn create(binary: &Path, options: ClusterOptions, recorder: Recorder) -> Result<Self> {
        Self::create_with_clients(binary, options, recorder, &[])
    }

    /// Also creates a client's host in the region of each of `entry_nodes`.
    pub fn create_with_clients(
        binary: &Path,
        options: ClusterOptions,
        recorder: Recorder,
        entry_nodes: &[usize],
    ) -> Result<Self> {
        let &ClusterOptions { node_count, region_count, .. } = &options;
        ensure!(
            (1..=MAX_NODE_COUNT).contains(&node_count),
            "--nodes must be 1 to {MAX_NODE_COUNT}, got {node_count}"
        );
        ensure!(region_count > 0, "--regions must be at least 1");
        let parent = options.scratch_directory.clone().unwrap_or_else(std::env::temp_dir);
        let directory = TempDir::with_prefix_in("mergemesh-harness-", &parent)
            .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
        let processes = (0..node_count).map(|node| {
            let fault = recorder.start_fault(FaultKind::Down(node, DownCause::DiskLost));
            Mutex::new(NodeProcess { child: None, open_faults: vec![fault] })
        });
        let processes = processes.collect();
        let mut layout =
            ClusterLayout::new(directory.path().to_owned(), node_count, region_count, &[])?;
        if !options.has_even_regions {
            layout.use_uneven_regions();
        }
        let host_nodes = (0..node_count).chain(entry_nodes.iter().copied());
        let regions = host_nodes.map(|node| layout.get_region_index(node)).collect();
        let hosts = Arc::new(Hosts::create(&options, regions)?);
        if let Some(network) = &hosts.network {
            let addresses = (0..node_count).map(|node| {
                let [listen, http_listen] =
                    [7400, 7480].map(|port| (network.get_address(node), port).into());
                NodeAddresses { listen, http_listen }
            });
            layout.set_addresses(addresses.collect());
        }
        let (disk_size, free_size) = (options.disk_size, options.disk_free_size);
        ensure!(disk_size.is_some() || free_size.is_none(), "--disk-free-size needs --disk-size");
        let create_disk =
            |node| Some(Disk::create(layout.get_data_directory(node), disk_size?, free_size));
        let disks = (0..node_count).filter_map(create_disk).collect::<Result<_>>()?;
        let cluster = Self {
            binary: binary.to_owned(),
            options,
            recorder,
            processes,
            layout,
            hosts,
            _disks: disks,
            directory,
        };
        product::generate_cluster_key(binary, &cluster.get_key_path())?;
        Ok(cluster)
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_key_path(&self) -> PathBuf {
        self.layout.get_key_path()
    }

    pub fn get_data_directory(&self, node: usize) -> PathBuf {
        self.layout.get_data_directory(node)
    }

    pub fn get_log_path(&self, node: usize) -> PathBuf {
        self.layout.get_log_path(node)
    }

    /// Returns the address for traffic between nodes. Each node has its own IP address, from
    /// which it also sends, so firewall rules can partition nodes.
    pub fn get_peer_address(&self, node: usize) -> SocketAddr {
        self.layout.get_addresses()[node].listen
    }

    pub fn get_http_address(&self, node: usize) -> SocketAddr {
        self.layout.get_addresses()[node].http_listen
    }

    pub fn list_nodes(&self) -> Vec<NodeAddress> {
        let describe = |node| NodeAddress {
            url: self.layout.get_url(node),
            region: self.layout.get_region(node),
        };
        (0..self.processes.len()).map(describe).collect()
    }

    pub fn get_pid(&self, node: usize) -> Option<u32> {
        self.processes[node].lock().child.as_ref().map(Child::id)
    }

    /// Returns true if the node was started and is neither killed nor paused.
    pub fn is_up(&self, node: usize) -> bool {
        self.processes[node].lock().open_faults.is_empty()
    }

    /// Returns the command that [`Self::start_node`] runs.
    pub fn build_node_command(&self, node: usize) -> Command {
        let mut command = product::build_command(&self.binary);
        command
            .args(self.layout.list_node_arguments(node))
            .env("MERGEMESH_EARLY_DIAGNOSTICS", "true")
            .envs([self.layout.get_memory_variable()]);
        // A release without --memory-limit derives its limits from --merge-memory.
        let ClusterOptions { memory_limit, merge_memory, .. } = self.options;
        let merge_memory = merge_memory.or(memory_limit.map(|size| size / 3));
        command.envs(memory_limit.map(|size| ("MERGEMESH_MEMORY_LIMIT", size.to_string())));
        command.envs(merge_memory.map(|size| ("MERGEMESH_MERGE_MEMORY", size.to_string())));
        command.envs(self.options.link_rate.map(|_| ("MERGEMESH_ALLOW_PLAINTEXT_HTTP", "true")));
        self.hosts.assign_node_command(node, &mut command);
        command.args(&self.options.node_arguments).envs(self.options.node_environment.clone());
        command
    }

    /// Starts a node that is not running, on its existing data directory if it has one.
    pub fn start_node(&self, node: usize) -> Result<()> {
        self.start_node_with(node, self.build_node_command(node))
    }

    /// Starts a node with a modified result of [`Self::build_node_command`].
    pub fn start_node_with(&self, node: usize, mut command: Command) -> Result<()> {
        let mut process = self.processes[node].lock();
        ensure!(process.child.is_none(), "node {node} is already running");
        if !self.get_log_path(node).exists() {
            // Only the first start, so that every restart runs with the defaults.
            command.env("MERGEMESH_WHOLE_FLEET_START", "true");
        }
        let log = self.layout.open_log(node)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        process.child =
            Some(spawn_child(command).with_context(|| format!("cannot start node {node}"))?);
        process.open_faults.drain(..).for_each(|fault| self.recorder.end_fault(fault));
        Ok(())
    }

    /// Sends SIGKILL and waits for the process to exit.
    pub fn kill_node(&self, node: usize) -> Result<()> {
        self.record_unexpected_exit(node);
        let mut process = self.processes[node].lock();
        process
            .open_faults
            .push(self.recorder.start_fault(FaultKind::Down(node, DownCause::Killed)));
        if let Some(mut child) = process.child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Sends SIGTERM and waits up to `timeout` for the process to exit.
    pub async fn terminate_node(&self, node: usize, timeout: Duration) -> Result<ExitStatus> {
        let child = self.processes[node].lock().child.take();
        let mut child = child.with_context(|| format!("node {node} is not running"))?;
        // Until it exits, the node may still act as a replica.
        let shutdown = self.recorder.start_fault(FaultKind::Degraded(node, Degradation::Network));
        process::kill_process(Pid::from_child(&child), Signal::TERM)?;
        let get_status = || ready(child.try_wait().ok().flatten().context("it still runs"));
        let status = wait_until(timeout, get_status).await;
        child.kill().and_then(|()| child.wait())?;
        self.kill_node(node)?;
        self.recorder.end_fault(shutdown);
        status.with_context(|| format!("SIGTERM did not end node {node}"))
    }

    /// Kills the node and calls `change` with its data directory, to wipe, damage or replace it.
    pub fn change_disk(&self, node: usize, change: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        self.kill_node(node)?;
        let fault = self.recorder.start_fault(FaultKind::Down(node, DownCause::DiskLost));
        self.processes[node].lock().open_faults.push(fault);
        change(&self.get_data_directory(node))
    }

    pub fn pause_node(&self, node: usize) -> Result<()> {
        let mut process = self.processes[node].lock();
        let child =
            process.child.as_ref().with_context(|| format!("node {node} is not running"))?;
        let pid = Pid::from_child(child);
        process
            .open_faults
            .push(self.recorder.start_fault(FaultKind::Down(node, DownCause::Paused)));
        process::kill_process(pid, Signal::STOP)?;
        // On a busy machine, other threads still answer peers until one has handled the signal. A
        // thread in a disk operation can delay the stop for longer, but the others have stopped by then.
        let options = WaitIdOptions::STOPPED
            | WaitIdOptions::EXITED
            | WaitIdOptions::NOWAIT
            | WaitIdOptions::NOHANG;
        let deadline = std::time::Instant::now() + Duration::from_millis(500);
        while process::waitid(WaitId::Pid(pid), options)?.is_none()
            && std::time::Instant::now() < deadline
        {
            std::thread::sleep(Duration::from_micros(200));
        }
        Ok(())
    }

    pub fn resume_node(&self, node: usize) -> Result<()> {
        let mut process = self.processes[node].lock();
        let child =
            process.child.as_ref().with_context(|| format!("node {node} is not running"))?;
        process::kill_process(Pid::from_child(child), Signal::CONT)?;
        process.open_faults.drain(..).for_each(|fault| self.recorder.end_fault(fault));
        Ok(())
    }

    /// If the node's process has exited by itself, records that and returns its status and the
    /// end of its log.
    pub fn record_unexpected_exit(&self, node: usize) -> Option<String> {
        let mut process = self.processes[node].lock();
        let status = process.child.as_mut()?.try_wait().ok()??;
        process.child = None;
        let log = fs::read(self.get_log_path(node)).unwrap_or_default();
        let log_end = String::from_utf8_lossy(&log[log.len().saturating_sub(1000)..]);
        let description = format!("{status}; its log ends with: {log_end}");
        self.recorder.append(Record::UnexpectedExit(node, description.clone()));
        Some(description)
    }

    /// Kills every node without recording a fault.
    pub fn shut_down(&self) {
        let children = self.processes.iter().filter_map(|process| process.lock().child.take());
        let mut children: Vec<Child> = children.collect();
        // An error means that the process has already exited.
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.shut_down();
    }
}

/// Starts a process that the kernel kills when the harness exits, even by SIGKILL.
pub fn spawn_child(mut command: Command) -> std::io::Result<Child> {
    type Request = (Command, mpsc::Sender<std::io::Result<Child>>);
    // The parent-death signal is sent when the spawning thread exits, so that thread never does.
    static SPAWNER: LazyLock<mpsc::Sender<Request>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::channel::<Request>();
        std::thread::spawn(|| {
            requests.into_iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn())));
        });
        sender
    });
    // SAFETY: the closure makes one system call and neither allocates nor locks.
    unsafe {
        command.pre_exec(|| Ok(process::set_parent_process_death_signal(Some(Signal::KILL))?));
    }
    // In its own process group, a node does not receive the terminal's SIGINT.
    command.process_group(0);
    let (reply, result) = mpsc::channel();
    SPAWNER.send((command, reply)).expect("the spawner thread never exits");
    result.recv().expect("the spawner thread never exits")
}
