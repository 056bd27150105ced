//! Slow and excess clients. Each kind floods one node, with more connections than that node may
//! have file descriptors, and keeps them open until the node closes them.

use std::{cell::Cell, net::SocketAddr, os::unix::process::CommandExt, time::Duration};

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use mergemesh_harness::{
    faults::{Degradation, FaultKind},
    load::wait_until,
};
use rand::Rng;
use reqwest::{Method, header::AUTHORIZATION};
use rustix::process::{Resource, Rlimit, setrlimit};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpSocket, TcpStream},
    task::JoinSet,
};

use super::Setup;
use crate::context::{Context, sleep_seconds};

const CONNECTION_COUNT: usize = 1200;
const FILE_LIMIT: u64 = 1024;
/// With this limit, the documented 1,024 event streams leave room for other connections.
const EVENT_STREAM_FILE_LIMIT: u64 = 8192;
const MAX_PRIVATE_MEMORY: u64 = 512 << 20;
/// The documented limit on concurrent writes, and on downloads, each of which may hold a file.
const MAX_HELD_FILE_COUNT: u64 = 128;
/// The documented 60 s for a slow body and 60 s of discarded input, with a margin.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(150);
const REFERENCE_NODE: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flood {
    IdleConnections,
    SlowHeaders,
    SlowUploads,
    LargeTensorHeaders,
    StalledDownloads,
    StalledEventStreams,
    PeerPortJunk,
}

/// Node i gets flood i.
const FLOODS: [Flood; 7] = [
    Flood::IdleConnections,
    Flood::SlowHeaders,
    Flood::SlowUploads,
    Flood::LargeTensorHeaders,
    Flood::StalledDownloads,
    Flood::StalledEventStreams,
    Flood::PeerPortJunk,
];

pub fn configure_setup(setup: &mut Setup) {
    setup.use_simulated_disks();
    // A model must not fit into the socket buffers.
    (setup.options.workload.delta_size, setup.options.workload.live_count) = (8_000_000, 3);
}

impl Flood {
    fn get_file_limit(self) -> u64 {
        if self == Self::StalledEventStreams { EVENT_STREAM_FILE_LIMIT } else { FILE_LIMIT }
    }

    /// Returns the alternatives for what a connection sends at once, and whether it then sends a
    /// byte every 5 seconds.
    async fn build_prefixes(self, context: &Context, node: usize) -> Result<(Vec<Bytes>, bool)> {
        let fleet = &context.get_client().fleet;
        let request = fleet.build_request(Method::GET, node, "/", None).build()?;
        let token = request.headers()[AUTHORIZATION].to_str()?;
        let format_head = |method: &str, suffix: &str, body_size: usize| {
            let path = fleet.format_pool_path(suffix);
            let headers = format!("Authorization: {token}\r\nContent-Length: {body_size}");
            format!("{method} {path} HTTP/1.1\r\nHost: node\r\n{headers}\r\n\r\n").into_bytes()
        };
        let (prefixes, is_dripping) = match self {
            Self::IdleConnections => (vec![Vec::new()], false),
            Self::SlowHeaders => (vec![b"GET /healthz HTTP/1.1\r\nX-Slow: ".to_vec()], true),
            Self::SlowUploads => {
                let body = context.prepare_push().await?.body;
                let head = format_head("POST", "/contributions", body.len());
                (vec![[&head, &body[..100_000]].concat()], true)
            }
            Self::LargeTensorHeaders => {
                let header_size = 12_000_000_u64;
                let mut prefix = format_head("POST", "/contributions", header_size as usize + 8);
                prefix
                    .extend(header_size.to_le_bytes().iter().chain(b"{\"__metadata__\":{\"a\":\""));
                prefix.resize(prefix.len() + header_size as usize - 1000, b'a');
                // Most connections are refused, and would only spend time on sending.
                let short_prefix = prefix[..2000].to_vec();
                (vec![prefix, short_prefix], true)
            }
            Self::StalledDownloads => (vec![format_head("GET", "/model", 0)], false),
            Self::StalledEventStreams => (vec![format_head("GET", "/events", 0)], false),
            Self::PeerPortJunk => {
                let mut random_bytes = vec![0; 100_000];
                context.fork_rng().fill_bytes(&mut random_bytes);
                // The start of a TLS record of 16 KiB, which never ends.
                let tls_start = vec![0x16, 0x03, 0x01, 0x40, 0x00, 0x01];
                (vec![Vec::new(), tls_start, random_bytes, format_head("GET", "", 0)], false)
            }
        };
        Ok((prefixes.into_iter().map(Bytes::from).collect(), is_dripping))
    }

    /// Opens the connections. Dropping the result closes them.
    async fn open_connections(self, context: &Context, node: usize) -> Result<JoinSet<()>> {
        let address: SocketAddr = match self {
            Self::PeerPortJunk => context.get_cluster().get_peer_address(node),
            _ => context.get_cluster().get_http_address(node),
        };
        let (prefixes, is_dripping) = self.build_prefixes(context, node).await?;
        let mut tasks = JoinSet::new();
        for index in 0..CONNECTION_COUNT {
            let socket = TcpSocket::new_v4().context("the scenario needs 10,000 open files")?;
            socket.set_recv_buffer_size(4096)?;
            let stream = socket.connect(address).await;
            let stream =
                stream.with_context(|| format!("precondition: {self:?} cannot connect"))?;
            let prefix_index = match self {
                Self::LargeTensorHeaders => usize::from(index as u64 >= MAX_HELD_FILE_COUNT),
                _ => index % prefixes.len(),
            };
            tasks.spawn(hold_connection(stream, prefixes[prefix_index].clone(), is_dripping));
            // Spreads the first downloads over many versions, each of which they keep on disk.
            if self == Self::StalledDownloads && index < 20 {
                sleep_seconds(0.5).await;
            }
        }
        Ok(tasks)
    }
}

/// Never reads. An error means that the node has closed the connection.
async fn hold_connection(mut stream: TcpStream, prefix: Bytes, is_dripping: bool) {
    let mut result = stream.write_all(&prefix).await;
    while is_dripping && result.is_ok() {
        sleep_seconds(5.0).await;
        result = stream.write_all(b"a").await;
    }
    std::future::pending().await
}

#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    file_count: u64,
    private_memory: u64,
    /// Beyond that of the node without a flood.
    extra_disk_size: u64,
}

fn measure_usage(context: &Context, node: usize) -> Result<Usage> {
    let pid = context.get_cluster().get_pid(node).context("the node does not run")?;
    let process = procfs::process::Process::new(pid as i32)?;
    let reference_size = context.disks[REFERENCE_NODE].get_used_size();
    Ok(Usage {
        file_count: process.fd_count()? as u64,
        private_memory: process.status()?.rssanon.context("the node has exited")? * 1024,
        extra_disk_size: context.disks[node].get_used_size().saturating_sub(reference_size),
    })
}

async fn flood_node(context: &Context, node: usize, flood: Flood) -> Result<()> {
    let _fault = context.record_fault(FaultKind::Degraded(node, Degradation::Network));
    let (before, peak) = (measure_usage(context, node)?, Cell::new(Usage::default()));
    let file_size = context.setup.options.workload.delta_size * 11 / 10;
    let track_peak = async {
        loop {
            let (usage, old) = (measure_usage(context, node)?, peak.get());
            peak.set(Usage {
                file_count: usage.file_count.max(old.file_count),
                private_memory: usage.private_memory.max(old.private_memory),
                extra_disk_size: usage.extra_disk_size.max(old.extra_disk_size),
            });
            sleep_seconds(0.05).await;
        }
    };
    let hold_flood = async {
        let connections = flood.open_connections(context, node).await?;
        // The observer connected before the flood.
        let version = context.run.get_served_version(node);
        context.publish_push(&[REFERENCE_NODE]).await?;
        sleep_seconds(15.0).await;
        let new_version = context.run.get_served_version(node);
        context.require(new_version.is_some() && new_version != version, || {
            format!("node {node} published nothing during {flood:?}")
        });
        if flood == Flood::StalledEventStreams {
            // These streams are within the limits, and stay until their clients leave.
            context.publish_push(&[node]).await?;
            drop(connections);
        }
        wait_until(RELEASE_TIMEOUT, || async {
            let usage = measure_usage(context, node)?;
            let is_released =
                usage.file_count < before.file_count + 32 && usage.extra_disk_size < 8 * file_size;
            ensure!(is_released, "after {flood:?}, node {node} still uses {usage:?}");
            Ok(())
        })
        .await?;
        context.publish_push(&[node]).await?;
        context.get_client().fleet.download_model(node, RELEASE_TIMEOUT).await.map(drop)
    };
    tokio::select! { result = hold_flood => result, result = track_peak => result }?;

    let peak = peak.get();
    context.log_step(format!("{flood:?}: before {before:?}, peak {peak:?}"));
    let is_loaded = peak.file_count >= before.file_count + 32;
    ensure!(is_loaded, "precondition: node {node} accepted few connections of {flood:?}");
    let is_bounded = peak.file_count < flood.get_file_limit()
        && peak.private_memory <= MAX_PRIVATE_MEMORY
        && peak.extra_disk_size <= MAX_HELD_FILE_COUNT * file_size
        && !context.read_log(node)?.contains("Too many open files");
    context.require(is_bounded, || format!("{flood:?} exhausted node {node}: {peak:?}"));
    Ok(())
}

pub async fn flood_nodes(context: &Context) -> Result<()> {
    for (node, flood) in FLOODS.into_iter().enumerate() {
        let limit = Some(flood.get_file_limit());
        let mut command = context.get_cluster().build_node_command(node);
        let limit = Rlimit { current: limit, maximum: limit };
        // SAFETY: the closure makes one system call and neither allocates nor locks.
        unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
        context.kill_nodes(&[node])?;
        context.get_cluster().start_node_with(node, command)?;
        context.wait_until_recovered().await?;
    }
    let floods = FLOODS.into_iter().enumerate();
    try_join_all(floods.map(|(node, flood)| flood_node(context, node, flood))).await?;
    context.wait_until_recovered().await
}
