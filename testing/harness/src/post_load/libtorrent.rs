//! Times a run's next checkpoint until the fleet serves it, and then libtorrent's delivery of its XOR
//! with the previous one, on the same links and cores. `libtorrent_peer.py` describes a peer's lines.

use std::{fs, path::Path, process::Stdio, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{Child, ChildStdout, Command},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::Target;
use crate::{
    clock::{Micros, get_time},
    deltas::DeltaKey,
    llama::LlamaModel,
    load::{prepare_operation, send_prepared},
    record::Record,
    run::SETUP_TIMEOUT,
    schedule::{Action, Operation},
    training::{RunKind, TrainingRun, select_entry_node},
};

const PEER_SCRIPT_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/benchmarks/libtorrent_peer.py");
const RUN_COUNT: usize = 8;
/// zstd's default.
const COMPRESSION_LEVEL: i32 = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TorrentDelivery {
    pub size: u64,
    /// From the seed's first connection until the last peer has verified every piece.
    pub duration: Micros,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TorrentComparison {
    pub slot: u32,
    /// From the start of `mergemesh push` until the last node serves the checkpoint.
    pub fleet_duration: Micros,
    pub xor: TorrentDelivery,
    /// Only for the first run, since all checkpoints have one size.
    pub whole_file: Option<TorrentDelivery>,
}

struct Peer {
    process: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Peer {
    async fn start(mut command: Command) -> Result<Self> {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut process = command.spawn().context("cannot run --libtorrent-python")?;
        let lines = BufReader::new(process.stdout.take().expect("it is a pipe")).lines();
        let mut peer = Self { process, lines };
        peer.expect_line("listening").await.map(|()| peer)
    }

    async fn expect_line(&mut self, expected: &str) -> Result<()> {
        let line = self.lines.next_line().await?;
        ensure!(line.as_deref() == Some(expected), "a peer printed {line:?}, not {expected:?}");
        Ok(())
    }

    async fn connect_peers(&mut self, addresses: &[String]) -> Result<()> {
        let input = self.process.stdin.as_mut().expect("it is a pipe");
        input.write_all(format!("{}\n", addresses.join(" ")).as_bytes()).await?;
        self.expect_line("connected").await
    }
}

/// Returns the file of checkpoint `index` of a run, and its compressed XOR with the previous one.
fn generate_files(
    model: &LlamaModel,
    (slot, index): (u32, u32),
    directory: &Path,
) -> Result<[Vec<u8>; 2]> {
    let directory = tempfile::tempdir_in(directory)?;
    let generate_file = |index| {
        model.generate_input(DeltaKey::Slot(slot, index), Some(directory.path()))?;
        anyhow::Ok(fs::read(directory.path().join("model.safetensors"))?)
    };
    let (mut xor, file) = (generate_file(index - 1)?, generate_file(index)?);
    xor.iter_mut().zip(&file).for_each(|(previous, byte)| *previous ^= byte);
    let mut compressed = Vec::with_capacity(zstd_safe::compress_bound(xor.len()));
    zstd_safe::compress(&mut compressed, &xor, COMPRESSION_LEVEL)
        .map_err(|code| anyhow!(zstd_safe::get_error_name(code)))?;
    Ok([file, compressed])
}

impl Target<'_> {
    /// Returns the first other set digest than `previous` that `node` serves.
    async fn wait_for_next_digest(&self, node: usize, previous: Hash) -> Result<Hash> {
        loop {
            match self.client.fleet.get_version(node).await?.set_digest {
                digest if digest == previous => sleep(POLL_INTERVAL).await,
                digest => return Ok(digest),
            }
        }
    }

    async fn time_push(&self, (slot, index): (u32, u32)) -> Result<Micros> {
        let client = self.client;
        let node = select_entry_node(&client.workload, slot, client.fleet.nodes.len());
        let action = Action::create_slot_push(slot, index);
        let write = prepare_operation(client, Operation { offset: 0, node, action }).await?;
        let previous = self.wait_for_version().await?.set_digest;
        let (start, stop) = (get_time(), CancellationToken::new());
        let wait_for_fleet = async {
            let waits = self.nodes.iter().map(|&node| self.wait_for_next_digest(node, previous));
            let digests = timeout(SETUP_TIMEOUT, try_join_all(waits)).await??;
            Ok((digests, get_time() - start))
        };
        let push = send_prepared(client, write, client.build_delivery(node), &stop);
        let ((), (digests, duration)) = tokio::try_join!(push, wait_for_fleet)?;
        let expected = self.wait_for_version().await?.set_digest;
        ensure!(digests.iter().all(|it| *it == expected), "{digests:?} are not all {expected}");
        Ok(duration)
    }

    /// The seed runs on the client host of `slot`, and a peer on each node's host.
    async fn deliver_file(
        &self,
        python: &Path,
        slot: u32,
        bytes: &[u8],
        directory: &Path,
    ) -> Result<TorrentDelivery> {
        let (hosts, directory) = (&self.client.hosts, tempfile::tempdir_in(directory)?);
        let (network, seed_host) = (hosts.find_client_host(slot as usize))
            .context("--measure libtorrent needs a local cluster with --link-rate")?;
        let build_command = |host| {
            let mut command = Command::new(python);
            command.arg(PEER_SCRIPT_PATH).arg(network.get_address(host).to_string());
            command.arg(directory.path()).arg(format!("--peer-count={}", self.nodes.len()));
            command
        };
        fs::write(directory.path().join("payload"), bytes)?;
        let mut command = build_command(seed_host);
        let _cores = hosts.assign_client_command(slot as usize, command.arg("--seed").as_std_mut());
        let mut seed = Peer::start(command).await?;
        let start_peer = |&node: &usize| {
            let mut command = build_command(node);
            hosts.assign_node_command(node, command.as_std_mut());
            Peer::start(command)
        };
        let mut peers = try_join_all(self.nodes.iter().map(start_peer)).await?;
        let addresses =
            Vec::from_iter(self.nodes.iter().map(|&n| network.get_address(n).to_string()));
        let peer_indexes = peers.iter_mut().enumerate();
        try_join_all(peer_indexes.map(|(index, it)| it.connect_peers(&addresses[..index]))).await?;
        let start = get_time();
        seed.connect_peers(&addresses).await?;
        try_join_all(peers.iter_mut().map(|peer| peer.expect_line("complete"))).await?;
        let duration = get_time() - start;
        try_join_all(peers.iter_mut().chain([&mut seed]).map(|it| it.process.kill())).await?;
        Ok(TorrentDelivery { size: bytes.len() as u64, duration })
    }

    pub(super) async fn compare_with_libtorrent(
        &self,
        python: &Path,
        directory: &Path,
    ) -> Result<()> {
        let workload = &self.client.workload;
        let inputs = self.client.inputs.as_ref().filter(|_| workload.training.is_enabled);
        let inputs = inputs.context("--measure libtorrent needs --training")?;
        let has_successors = |&slot: &u32| {
            matches!(TrainingRun::new(workload, slot).kind, RunKind::Full | RunKind::Partial { .. })
        };
        let slots = (0..workload.slot_count).filter(has_successors).take(RUN_COUNT);
        for (ordinal, slot) in slots.enumerate() {
            let input = (slot, inputs.find_last_index(slot) + 1);
            let [file, xor] =
                tokio::task::block_in_place(|| generate_files(&inputs.model, input, directory))?;
            let fleet_duration = self.time_push(input).await?;
            let xor = self.deliver_file(python, slot, &xor, directory).await?;
            let whole_file = match ordinal {
                0 => Some(self.deliver_file(python, slot, &file, directory).await?),
                _ => None,
            };
            let comparison = TorrentComparison { slot, fleet_duration, xor, whole_file };
            self.client.recorder.append(Record::TorrentComparison(comparison));
        }
        Ok(())
    }
}
