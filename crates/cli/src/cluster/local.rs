//! A cluster of child processes on this machine.

use std::{
    fs::{self, File, TryLockError},
    io::{self, PipeReader, PipeWriter},
    path::{Path, PathBuf},
    process::ExitStatus,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use mergemesh_api::{Principal, Role};
use mergemesh_auth::{ClusterKey, KeyError, TokenAuthority};
use mergemesh_client::{Client, ClientConfig};
use mergemesh_launcher::{ClusterLayout, NodeAddresses};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tokio::{
    process::{Child, Command},
    time::{Instant, sleep, timeout_at},
};

use crate::{output::write_json_file, process::get_core_count};

/// A write needs 3 nodes.
const MIN_NODE_COUNT: usize = 3;
const MAX_NODE_COUNT: usize = 5000;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// For the nodes of a previous run that are still exiting.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// For each node, counted from when the previous one became ready.
const READY_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize)]
pub struct LocalNode {
    pub name: String,
    pub region: String,
    pub url: String,
    pub listen: String,
    pub pid: u32,
    pub data_dir: PathBuf,
    pub log_file: PathBuf,
    #[serde(skip)]
    child: Child,
}

pub struct LocalCluster {
    pub nodes: Vec<LocalNode>,
    pub cluster_key_file: PathBuf,
    authority: TokenAuthority,
    /// The other end is every node's standard input. The kernel closes this end however this
    /// process dies, and the nodes then exit.
    _parent_pipe: PipeWriter,
    /// Keeps the addresses reserved.
    _layout: ClusterLayout,
}

impl LocalCluster {
    /// Spawns the nodes, reusing the key, addresses and data of a previous run in `directory`.
    pub async fn spawn_nodes(
        directory: &Path,
        node_count: usize,
        region_count: usize,
    ) -> Result<Self> {
        ensure!(
            (MIN_NODE_COUNT..=MAX_NODE_COUNT).contains(&node_count),
            "--nodes must be {MIN_NODE_COUNT} to {MAX_NODE_COUNT}, because a write needs \
             {MIN_NODE_COUNT} nodes; got {node_count}"
        );
        ensure!(
            (1..=node_count).contains(&region_count),
            "--regions must be 1 to --nodes ({node_count}), got {region_count}"
        );
        let directory = &std::path::absolute(directory)?;
        let lock = lock_directory(directory).await?;
        let layout = update_layout(directory, node_count, region_count)?;
        let cluster_key_file = layout.get_key_path();
        match ClusterKey::generate().write_file(&cluster_key_file) {
            Ok(()) | Err(KeyError::AlreadyExists(_)) => {}
            Err(error) => return Err(error.into()),
        }
        let authority = TokenAuthority::new(&ClusterKey::read_file(&cluster_key_file)?);
        let (child_pipe, parent_pipe) = io::pipe()?;
        let spawner = NodeSpawner { layout: &layout, child_pipe, lock };
        let nodes = (0..node_count)
            .map(|index| spawner.spawn_node(index).context(format!("cannot start node-{index}")))
            .collect::<Result<_>>()?;
        Ok(Self { nodes, cluster_key_file, authority, _parent_pipe: parent_pipe, _layout: layout })
    }

    pub fn create_token(&self, team: &str, role: Role) -> Result<String> {
        Ok(self
            .authority
            .create_token(&Principal { team: team.to_owned(), role, subject: None }, None)?)
    }

    /// Returns a client that calls only the node at `node_index`.
    pub fn create_client(&self, node_index: usize, team: &str, role: Role) -> Result<Client> {
        let urls = vec![self.nodes[node_index].url.clone()];
        Ok(Client::new(&ClientConfig::new(urls, self.create_token(team, role)?))?)
    }

    pub async fn wait_until_ready(&mut self) -> Result<()> {
        for index in 0..self.nodes.len() {
            let client = self.create_client(index, "local", Role::Read)?;
            let deadline = Instant::now() + READY_TIMEOUT;
            while !client.get_status().await.is_ok_and(|status| status.ready) {
                // Any node's failure can be what keeps this one from catching up.
                for node in &mut self.nodes {
                    if let Some(status) = node.child.try_wait()? {
                        bail!("{}", node.describe_exit(status));
                    }
                }
                let LocalNode { name, log_file, .. } = &self.nodes[index];
                ensure!(
                    Instant::now() < deadline,
                    "{name} is not ready after {READY_TIMEOUT:?}; its log is {log_file:?}"
                );
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Reports each node that exits on standard error, and returns when none is left.
    pub async fn report_exits(&mut self) -> Result<()> {
        let wait_for_exit = async |node: &mut LocalNode| {
            node.child.wait().await.map(|status| node.describe_exit(status))
        };
        let mut exits: FuturesUnordered<_> = self.nodes.iter_mut().map(wait_for_exit).collect();
        while let Some(description) = exits.next().await {
            crate::output::print_warning(&description?);
        }
        Ok(())
    }

    /// Sends SIGTERM to every node, and SIGKILL to those that exceed the timeout.
    pub async fn stop_nodes(mut self) -> Result<()> {
        // `id` is `None` for a reaped child, whose process id may have been reused.
        for pid in self.nodes.iter().filter_map(|node| Pid::from_raw(node.child.id()? as i32)) {
            kill_process(pid, Signal::TERM)?;
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        for node in &mut self.nodes {
            if timeout_at(deadline, node.child.wait()).await.is_err() {
                node.child.kill().await?;
            }
        }
        Ok(())
    }
}

impl LocalNode {
    fn describe_exit(&self, status: ExitStatus) -> String {
        let log = fs::read_to_string(&self.log_file).unwrap_or_default();
        let (name, log_file, last_line) = (&self.name, &self.log_file, log.lines().last());
        format!("{name} ended with {status}; {log_file:?} ends with: {}", last_line.unwrap_or(""))
    }
}

struct NodeSpawner<'a> {
    layout: &'a ClusterLayout,
    child_pipe: PipeReader,
    lock: File,
}

impl NodeSpawner<'_> {
    fn spawn_node(&self, index: usize) -> Result<LocalNode> {
        let layout = self.layout;
        let thread_count = (get_core_count() / layout.get_addresses().len()).max(1).to_string();

        let mut command = Command::new(std::env::current_exe()?);
        command.args(layout.list_node_arguments(index));
        command.args(["--exit-with-stdin", "--whole-fleet-start"]);
        command.args(["--merge-threads", &thread_count, "--io-threads", &thread_count]);
        // These variables may configure another cluster's node.
        for (variable, _) in std::env::vars_os() {
            let bytes = variable.as_encoded_bytes();
            let is_inherited = bytes.starts_with(b"MERGEMESH_LOG_")
                || bytes.ends_with(b"_RETENTION")
                || matches!(
                    bytes,
                    b"MERGEMESH_ACCEPT_DIRECTORY_COPY"
                        | b"MERGEMESH_HUB_FILE_LIMIT"
                        | b"MERGEMESH_MAX_BANDWIDTH"
                        | b"MERGEMESH_MEMORY_LIMIT"
                        | b"MERGEMESH_MERGE_MEMORY"
                        | b"MERGEMESH_RETENTION_PERCENT"
                        | b"MERGEMESH_VERSION_CACHE_MIB"
                );
            if bytes.starts_with(b"MERGEMESH_") && !is_inherited {
                command.env_remove(variable);
            }
        }
        let memory_variables = ["MERGEMESH_MEMORY_LIMIT", "MERGEMESH_MERGE_MEMORY"];
        if memory_variables.iter().all(|name| std::env::var_os(name).is_none()) {
            command.envs([layout.get_memory_variable()]);
        }
        // A node prints nothing to standard output. Passing the lock there keeps the directory
        // locked until the last node has exited.
        command.stdin(self.child_pipe.try_clone()?).stdout(self.lock.try_clone()?);
        command.stderr(layout.open_log(index)?);
        // In their own process groups, the nodes get a terminal's SIGINT only through `stop_nodes`.
        let child = command.process_group(0).kill_on_drop(true).spawn()?;
        let pid = child.id().expect("the child has not been reaped");
        Ok(LocalNode {
            name: layout.get_name(index),
            region: layout.get_region(index),
            url: layout.get_url(index),
            listen: layout.get_addresses()[index].listen.to_string(),
            pid,
            data_dir: layout.get_data_directory(index),
            log_file: layout.get_log_path(index),
            child,
        })
    }
}

async fn lock_directory(directory: &Path) -> Result<File> {
    let lock = fs::create_dir_all(directory)
        .and_then(|()| File::create(directory.join("cluster.lock")))
        .with_context(|| format!("cannot write to the directory {directory:?}"))?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match lock.try_lock() {
            Ok(()) => return Ok(lock),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await
            }
            Err(TryLockError::WouldBlock) => bail!("a cluster is already running in {directory:?}"),
            Err(TryLockError::Error(error)) => bail!("cannot lock {directory:?}: {error}"),
        }
    }
}

/// Reuses the addresses in `directory`, and stores the new ones there.
fn update_layout(
    directory: &Path,
    node_count: usize,
    region_count: usize,
) -> Result<ClusterLayout> {
    let path = &directory.join("addresses.json");
    let read = || -> Result<Vec<NodeAddresses>> {
        Ok(if path.exists() { serde_json::from_slice(&fs::read(path)?)? } else { Vec::new() })
    };
    let previous = read().with_context(|| format!("cannot read {path:?}"))?;
    ensure!(
        node_count >= previous.len(),
        "--nodes is {node_count}, but {path:?} lists {} nodes, and the omitted ones may hold the \
         only copies of a write",
        previous.len()
    );
    let layout = ClusterLayout::new(directory.to_owned(), node_count, region_count, &previous)?;
    write_json_file(path, &layout.get_addresses())?;
    Ok(layout)
}
