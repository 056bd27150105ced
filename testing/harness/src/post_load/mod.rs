//! Measurements that follow the load: a reader's pulls, a promotion, the rejoin of a node, and a
//! comparison with libtorrent. The warm-up before the load is here too, since it also waits for the
//! fleet after each write.

mod follow;
mod libtorrent;
mod promotion;

use std::{
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
pub use follow::FollowMeasurement;
pub use libtorrent::TorrentComparison;
pub use promotion::PromotionMeasurement;
use rand::Rng;
use tokio::process::Command;

use crate::{
    client::Client,
    clock::{Micros, get_time},
    deltas::DeltaKey,
    fleet::ServedVersion,
    load::{send_operation, wait_until},
    record::Record,
    run::SETUP_TIMEOUT,
    schedule::Action,
};

/// The pushes that a reader follows, and those that a node misses before it rejoins.
const PUSH_COUNT: u32 = 5;
/// Above every delta index of a load.
const FIRST_DELTA_INDEX: u32 = 1 << 24;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Measurement {
    /// `mergemesh pull` of each of 5 new versions, into the output of the previous one.
    Follow,
    /// `mergemesh promote` of the served version, until every node serves the channel.
    Promote,
    /// The restart of a node that was down for 5 pushes, and then one with an empty disk.
    Rejoin,
    /// The next checkpoints of 8 training runs, beside libtorrent on the links of --link-rate.
    Libtorrent,
}

#[derive(Args, Clone, Debug, Default)]
pub struct PostLoadOptions {
    /// What to measure after the load, comma-separated.
    #[arg(long = "measure", value_delimiter = ',')]
    pub measurements: Vec<Measurement>,
    /// Where pulls write, and the time to write a model is probed [default: the system's temporary
    /// directory].
    #[arg(long)]
    pub pull_directory: Option<PathBuf>,
    /// A Python interpreter that has the package libtorrent [default: python3].
    #[arg(long)]
    pub libtorrent_python: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug)]
pub enum NodeAction {
    Kill,
    /// Deletes the data directory of the killed node.
    Wipe,
    Start,
}

/// Requests go to another node in the region of `node`. For a rejoin, `control_node` applies an
/// action to `node`, and records it as a fault.
pub async fn measure_operations(
    client: &Client,
    options: &PostLoadOptions,
    node: usize,
    control_node: impl Fn(NodeAction) -> Result<()>,
) -> Result<()> {
    if options.measurements.is_empty() {
        return Ok(());
    }
    let target = Target::connect(client, node).await?;
    client.recorder.append(Record::LoadEnd);
    let directory = options.pull_directory.clone().unwrap_or_else(std::env::temp_dir);
    for measurement in &options.measurements {
        match measurement {
            Measurement::Follow => target.measure_pulls(&directory).await?,
            Measurement::Promote => target.measure_promotion(&directory).await?,
            Measurement::Rejoin => target.rejoin_node(node, &control_node).await?,
            Measurement::Libtorrent => {
                let python = options.libtorrent_python.as_deref().unwrap_or(Path::new("python3"));
                target.compare_with_libtorrent(python, &directory).await?
            }
        }
    }
    Ok(())
}

/// Pushes and retracts one more delta, which leaves the preloaded set. A node's first update after a
/// cold merge builds state that later ones reuse, so it is not part of a steady load.
pub async fn warm_up_fleet(client: &Client) -> Result<()> {
    let (target, workload) = (Target::connect(client, 0).await?, &client.workload);
    let push = match workload.slot_count {
        0 => Action::Push(DeltaKey::Full(FIRST_DELTA_INDEX - 1)),
        slot_count => Action::create_slot_push(slot_count, 0),
    };
    target.publish_write(push).await?;
    let delta = push.get_upload().expect("the action is a push");
    target.publish_write(Action::Retract(delta)).await.map(drop)
}

/// The running nodes that are measured.
struct Target<'a> {
    client: &'a Client,
    nodes: Vec<usize>,
    entry_node: usize,
}

impl<'a> Target<'a> {
    /// Selects another node in the region of `node` as the entry node, and waits until the fleet is idle.
    async fn connect(client: &'a Client, node: usize) -> Result<Self> {
        let (nodes, addresses) = (client.fleet.list_running_nodes().await, &client.fleet.nodes);
        let is_remote = |&other: &usize| addresses[other].region != addresses[node].region;
        let entry_node = nodes.iter().copied().filter(|&other| other != node).min_by_key(is_remote);
        let entry_node =
            entry_node.with_context(|| format!("no node other than {node} is running"))?;
        let target = Self { client, nodes, entry_node };
        let entry_nodes = [entry_node];
        tokio::try_join!(target.wait_for_version(), client.cache_base(&entry_nodes))?;
        Ok(target)
    }

    async fn wait_for_version(&self) -> Result<ServedVersion> {
        wait_until(SETUP_TIMEOUT, || self.client.fleet.find_complete_version(&self.nodes)).await
    }

    /// Pushes a new delta, and returns it with the version that all nodes then serve. The kinds of
    /// consecutive values of `index` follow the workload's `checkpoint_fraction`.
    async fn publish_push(&self, index: u32) -> Result<(DeltaKey, ServedVersion)> {
        let action = match index.checked_rem(self.client.workload.slot_count) {
            Some(slot) => Action::create_slot_push(slot, FIRST_DELTA_INDEX + index),
            None => Action::Push(DeltaKey::Full(FIRST_DELTA_INDEX + index)),
        };
        Ok((action.get_upload().expect("the action is a push"), self.publish_write(action).await?))
    }

    async fn publish_write(&self, action: Action) -> Result<ServedVersion> {
        let previous = self.client.fleet.get_version(self.entry_node).await?;
        send_operation(self.client, action, self.entry_node).await?;
        let version = self.wait_for_version().await?;
        ensure!(version.set_digest != previous.set_digest, "{action:?} gave no new version");
        Ok(version)
    }

    /// The report takes the times from the node's events and the recorded faults.
    async fn rejoin_node(
        &self,
        node: usize,
        control_node: impl Fn(NodeAction) -> Result<()>,
    ) -> Result<()> {
        let nodes = self.nodes.iter().copied().filter(|&other| other != node).collect();
        let others = Target { nodes, ..*self };
        control_node(NodeAction::Kill)?;
        for index in PUSH_COUNT..2 * PUSH_COUNT {
            others.publish_push(index).await?;
        }
        control_node(NodeAction::Start)?;
        self.wait_for_version().await?;
        // The observer must record that version before the node is killed again.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        [NodeAction::Kill, NodeAction::Wipe, NodeAction::Start]
            .into_iter()
            .try_for_each(control_node)?;
        self.wait_for_version().await.map(drop)
    }
}

/// Runs a command of the product that must succeed, and returns its duration.
async fn time_command(command: &mut Command) -> Result<Micros> {
    let start = get_time();
    let output = command.output().await?;
    let (duration, message) = (get_time() - start, String::from_utf8_lossy(&output.stderr));
    let arguments = command.as_std().get_args();
    ensure!(output.status.success(), "{arguments:?} failed with {}: {message}", output.status);
    Ok(duration)
}

/// Returns the shorter of two times to write a new file of `size` bytes in `directory`, and to fsync
/// it. The second file reuses the first one's pages, whose first use is slow on a virtual machine.
async fn time_synced_write(directory: &Path, size: u64) -> Result<Micros> {
    Ok(time_one_write(directory, size).await?.min(time_one_write(directory, size).await?))
}

async fn time_one_write(directory: &Path, size: u64) -> Result<Micros> {
    let mut file = tempfile::tempfile_in(directory)?;
    let write_file = move || {
        let mut block = vec![0; 8 << 20];
        rand::rng().fill_bytes(&mut block);
        let start = get_time();
        for offset in (0..size as usize).step_by(block.len()) {
            file.write_all(&block[..block.len().min(size as usize - offset)])?;
        }
        file.sync_all()?;
        Ok(get_time() - start)
    };
    tokio::task::spawn_blocking(write_file).await?
}
