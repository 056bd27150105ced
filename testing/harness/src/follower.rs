//! Runs `mergemesh pull --follow` beside a node, as an inference server does, and records its updates.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    process::{Child, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use serde::Deserialize;
use tempfile::TempDir;

use crate::{
    cluster::spawn_child,
    fleet::Fleet,
    hosts::Hosts,
    load::wait_until,
    product::build_command,
    record::{Download, Record},
    recorder::Recorder,
    run::SETUP_TIMEOUT,
};

const FINAL_UPDATE_TIMEOUT: Duration = Duration::from_secs(60);

/// A line of the command's output.
#[derive(Clone, Copy, Deserialize)]
struct Update {
    set_digest: Hash,
    model_hash: Hash,
}

/// Dropping it kills the command and deletes its output.
pub struct Follower {
    fleet: Arc<Fleet>,
    recorder: Recorder,
    node: usize,
    child: Mutex<Child>,
    last_update: Arc<Mutex<Option<Update>>>,
    directory: TempDir,
}

impl Follower {
    /// Starts the command on the host of `node`, and waits for its first pull.
    pub async fn start(
        binary: &std::path::Path,
        fleet: Arc<Fleet>,
        recorder: Recorder,
        hosts: &Hosts,
        node: usize,
    ) -> Result<Self> {
        let directory = TempDir::with_prefix("mergemesh-follower-")?;
        let mut command = build_command(binary);
        command.args(["pull", "--follow", "--json", "--url", &fleet.nodes[node].url, &fleet.pool]);
        command.arg("--output").arg(directory.path().join("model.safetensors"));
        command.env("MERGEMESH_TOKEN", fleet.get_token(None));
        command.stdout(Stdio::piped()).stderr(File::create(directory.path().join("log"))?);
        hosts.assign_node_command(node, &mut command);
        let mut child = spawn_child(command).context("cannot start a follower")?;
        let lines = BufReader::new(child.stdout.take().expect("the output is a pipe")).lines();
        let (child, last_update) = (Mutex::new(child), Arc::default());
        let follower = Self { fleet, recorder, node, child, last_update, directory };
        let (recorder, last_update) = (follower.recorder.clone(), follower.last_update.clone());
        std::thread::spawn(move || {
            let updates =
                lines.map_while(Result::ok).flat_map(|l| serde_json::from_str::<Update>(&l));
            for update in updates {
                recorder.append(Record::FollowerUpdate(node, update.set_digest.into()));
                *last_update.lock() = Some(update);
            }
        });
        follower.wait_for_served_version(SETUP_TIMEOUT).await?;
        Ok(follower)
    }

    async fn wait_for_served_version(&self, timeout: Duration) -> Result<Update> {
        let update = wait_until(timeout, || async {
            if self.child.lock().try_wait()?.is_some() {
                return Ok(None);
            }
            let set_digest = self.fleet.get_version(self.node).await?.set_digest;
            let update = self.last_update.lock().filter(|update| update.set_digest == set_digest);
            ensure!(update.is_some(), "the follower of node {} lacks {set_digest}", self.node);
            Ok(update)
        });
        update.await?.with_context(|| {
            let log =
                std::fs::read_to_string(self.directory.path().join("log")).unwrap_or_default();
            format!(
                "the follower of node {} exited: {}",
                self.node,
                log.lines().last().unwrap_or_default()
            )
        })
    }

    /// Records the output as a download, so that the checker verifies its hash. A follower that has
    /// exited, or does not reach its node's version, fails the check `no-crash`.
    pub async fn record_final_output(self) -> Result<()> {
        let node = self.node;
        let record = match self.wait_for_served_version(FINAL_UPDATE_TIMEOUT).await {
            Ok(Update { set_digest, model_hash: announced_hash }) => {
                let file = File::open(self.directory.path().join("model.safetensors"))?;
                let hash_file =
                    move || blake3::Hasher::new().update_reader(file).map(|h| h.finalize());
                let computed_hash = tokio::task::spawn_blocking(hash_file).await??.into();
                Record::Download(Download {
                    node,
                    duration: 0,
                    set_digest,
                    announced_hash,
                    computed_hash,
                })
            }
            Err(error) => Record::UnexpectedExit(node, format!("a failed follower: {error:#}")),
        };
        self.recorder.append(record);
        Ok(())
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        let child = self.child.get_mut();
        // An error means that the process has already exited.
        let _ = child.kill().and_then(|()| child.wait());
    }
}
