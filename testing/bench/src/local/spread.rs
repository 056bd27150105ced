//! `spread`. The nodes' merge threads run on other cores, and their CPU time is left out.

use std::{
    collections::HashMap,
    path::PathBuf,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Args;
use mergemesh_harness::{command::run_command, deltas::DeltaKey};
use mergemesh_types::{CHUNK_SIZE, Hash};
use procfs::process::Schedstat;
use serde::Deserialize;

use super::{
    CONVERGENCE_TIMEOUT, Cluster, ProductArguments, Samples, create_run_options, parse_size,
    process::{CoreSplit, is_merge_thread, list_threads},
    rates::ByteCosts,
};

const PEER_SCRIPT: &str = include_str!("../../../../python/benchmarks/libtorrent_spread.py");

#[derive(Args)]
pub struct SpreadArguments {
    #[command(flatten)]
    product: ProductArguments,
    #[arg(long, default_value_t = 32)]
    nodes: usize,
    #[arg(long, default_value_t = 4)]
    regions: usize,
    #[arg(long, default_value = "50MB", value_parser = parse_size)]
    size: u64,
    #[arg(long, default_value_t = 8)]
    cores: usize,
    /// Restrict each node to one of the cores, as on a one-core machine
    #[arg(long)]
    pin_nodes: bool,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    samples: u32,
    /// A Python interpreter that has the package libtorrent. Without it, the peer is not run
    #[arg(long)]
    libtorrent_python: Option<PathBuf>,
}

#[derive(Deserialize)]
struct PeerResult {
    seconds: f64,
    cpu_seconds: f64,
}

/// Returns the scheduler's statistics of each thread that does not merge. Those threads exit only
/// after idling for longer than a sample.
fn read_transfer_statistics(pids: &[u32]) -> Result<HashMap<i32, Schedstat>> {
    let mut statistics = HashMap::new();
    for &pid in pids {
        let threads = list_threads(pid)?.into_iter().filter(|thread| !is_merge_thread(thread));
        statistics
            .extend(threads.filter_map(|thread| Some((thread.tid, thread.schedstat().ok()?))));
    }
    Ok(statistics)
}

/// Moves merge threads off the measured cores as they start, until `should_stop`.
fn move_merge_threads(pids: &[u32], cores: &CoreSplit, should_stop: &AtomicBool) -> Result<()> {
    let known_threads = read_transfer_statistics(pids)?;
    while !should_stop.load(Ordering::Relaxed) {
        for &pid in pids {
            let new_threads = list_threads(pid)?
                .into_iter()
                .filter(|thread| !known_threads.contains_key(&thread.tid));
            for thread in new_threads.filter(is_merge_thread) {
                cores.assign_thread(&thread, false)?;
            }
        }
    }
    Ok(())
}

async fn sum_received_bytes(cluster: &Cluster) -> Result<u64> {
    let (fleet, mut byte_count) = (&cluster.run.client.fleet, 0);
    for node in 0..fleet.nodes.len() {
        byte_count += fleet.get_status(node).await?.bytes_received.payload;
    }
    Ok(byte_count)
}

/// Returns the kernel's count of received bytes for each connection between regions, by the
/// receiver's region and the two addresses.
fn read_import_counters(cluster: &Cluster) -> Result<HashMap<(String, String), u64>> {
    let nodes = cluster.run.client.fleet.nodes.iter().enumerate();
    let get_ip = |node| cluster.run.get_cluster().get_peer_address(node).ip().to_string();
    let regions: HashMap<_, _> = nodes.map(|(index, node)| (get_ip(index), &node.region)).collect();
    let get_region = |address: &str| regions.get(address.split_once(':')?.0);
    // Other local clusters use the same IP addresses, with other ports.
    let format_address = |node| cluster.run.get_cluster().get_peer_address(node).to_string();
    let listen_addresses: Vec<_> = (0..regions.len()).map(format_address).collect();
    let parse_line = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let (local, remote) = (fields.get(3)?, fields.get(4)?);
        listen_addresses.iter().find(|address| address == local || address == remote)?;
        let region = get_region(local)
            .filter(|region| get_region(remote).is_some_and(|other| other != *region))?;
        let count = fields.iter().find_map(|field| field.strip_prefix("bytes_received:"))?;
        Some(((region.to_string(), format!("{local} {remote}")), count.parse().ok()?))
    };
    Ok(run_command(Command::new("ss").arg("-tinHO"))?.lines().filter_map(parse_line).collect())
}

/// Polls one node at a time, which adds little load.
async fn wait_until_held(cluster: &Cluster, payload_hash: Hash) -> Result<f64> {
    let (fleet, start) = (&cluster.run.client.fleet, Instant::now());
    for node in 0..fleet.nodes.len() {
        while !fleet.has_payload(node, payload_hash).await? {
            ensure!(start.elapsed() < CONVERGENCE_TIMEOUT, "node {node} lacks the payload");
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }
    Ok(start.elapsed().as_secs_f64())
}

pub async fn run_benchmark(arguments: SpreadArguments) -> Result<()> {
    let SpreadArguments { product, nodes, regions, size, cores, .. } = &arguments;
    let core_split = CoreSplit::new(*cores)?;
    let costs =
        core_split.run_on_measured_cores(|| ByteCosts::measure(&product.scratch_directory))?;
    let options = create_run_options(*size);
    let mut cluster = Cluster::create(product, (*nodes, *regions), Some(1), options)?;
    cluster.run.set_up().await?;
    let pids = cluster.list_pids()?;
    let delivered_size = (*size * (*nodes as u64 - 1)) as f64;
    let [mut time, mut cpu, mut switches, mut received, mut imported, mut peer_time, mut peer_cpu] =
        std::array::from_fn(|_| Samples::default());
    for index in 0..arguments.samples {
        let push = cluster.run.client.prepare_push(DeltaKey::Full(index)).await?;
        cluster.wait_until_idle().await?;
        core_split.assign_threads(std::process::id(), |_| false)?;
        for (node, &pid) in pids.iter().enumerate() {
            let node_cores =
                if arguments.pin_nodes { &core_split.select_core(node) } else { &core_split };
            node_cores.assign_threads(pid, |thread| !is_merge_thread(thread))?;
        }
        let start_bytes = sum_received_bytes(&cluster).await?;
        let start_imports = read_import_counters(&cluster)?;
        let should_stop = Arc::new(AtomicBool::new(false));
        let mover = std::thread::spawn({
            let (pids, cores, should_stop) =
                (pids.clone(), core_split.clone(), should_stop.clone());
            move || move_merge_threads(&pids, &cores, &should_stop)
        });
        let start_statistics = read_transfer_statistics(&pids)?;
        let wait_for_nodes = async {
            time.add(wait_until_held(&cluster, push.payload_hash).await?);
            let statistics = read_transfer_statistics(&pids)?;
            let sum_increases = |get_counter: fn(&Schedstat) -> u64| {
                let increases = statistics.iter().map(|(tid, end)| {
                    get_counter(end) - start_statistics.get(tid).map_or(0, get_counter)
                });
                increases.sum::<u64>() as f64 / delivered_size
            };
            cpu.add(sum_increases(|thread| thread.sum_exec_runtime));
            switches.add(sum_increases(|thread| thread.pcount) * CHUNK_SIZE as f64);
            Ok(())
        };
        let entry_node = index as usize % nodes;
        tokio::try_join!(cluster.send_write(&push, entry_node), wait_for_nodes)?;
        should_stop.store(true, Ordering::Relaxed);
        mover.join().expect("it does not panic")?;
        cluster.wait_until_idle().await?;
        received.add((sum_received_bytes(&cluster).await? - start_bytes) as f64 / delivered_size);
        let mut imports: HashMap<String, u64> = HashMap::new();
        for (key, count) in read_import_counters(&cluster)? {
            let increase = count.saturating_sub(*start_imports.get(&key).unwrap_or(&0));
            *imports.entry(key.0).or_default() += increase;
        }
        imported.add(imports.into_values().max().unwrap_or(0) as f64 / *size as f64);
        cluster.send_write(&push.to_retraction(), entry_node).await?;

        if let Some(python) = &arguments.libtorrent_python {
            cluster.wait_until_idle().await?;
            let mut command = Command::new(python);
            command.args([
                "-c",
                PEER_SCRIPT,
                &format!("--peers={nodes}"),
                &format!("--size={size}"),
            ]);
            command.arg("--scratch-directory").arg(&product.scratch_directory);
            let output = core_split.run_on_measured_cores(|| run_command(&mut command))?;
            let result: PeerResult = serde_json::from_str(&output)?;
            peer_time.add(result.seconds);
            peer_cpu.add(result.cpu_seconds / delivered_size * 1e9);
        }
    }
    cluster.finish().await?;
    println!("spread of {size} bytes to {nodes} nodes in {regions} regions on {cores} cores");
    println!("floor CPU s/GB: {costs}");
    println!("floor s: {:.3}", costs.get_total() * delivered_size / 1e9 / *cores as f64);
    if arguments.libtorrent_python.is_some() {
        println!("libtorrent s: {peer_time}; CPU s/GB: {peer_cpu}");
    }
    println!("received / minimum: {received}; into the busiest region / size: {imported}");
    println!("context switches per delivered chunk: {switches:.2}");
    println!("mergemesh s: {time}; CPU s/GB: {cpu}");
    Ok(())
}
