//! `fleet-local`: an idle period, a load, and a partition with writes on both sides.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use mergemesh_harness::{
    deltas::DeltaKey,
    faults::FaultKind,
    firewall::{DropRule, FirewallTable},
    report::{Summary, TimedKind},
    run::RunOptions,
};
use procfs::process::Process;

use super::{Cluster, ProductArguments, Samples, parse_size, process::read_cpu_seconds};

const REGION_COUNT: usize = 4;
/// Links that only the join needed are closed within this time, and nodes release their free memory.
const SETTLING_TIME: Duration = Duration::from_secs(15);
const PARTITION_WRITE_INTERVAL: Duration = Duration::from_millis(1200);

#[derive(Args)]
pub struct FleetArguments {
    #[command(flatten)]
    product: ProductArguments,
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(12..))]
    nodes: u16,
    #[arg(long, default_value = "256KB", value_parser = parse_size)]
    delta_size: u64,
    #[arg(long, default_value_t = 50_000)]
    history_records: u32,
    #[arg(long, default_value_t = 40)]
    live_count: u32,
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    idle_duration: Duration,
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    load_duration: Duration,
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    partition_duration: Duration,
}

/// Returns for each node the time of the reading, and its sent bytes.
async fn read_sent_sizes(cluster: &Cluster) -> Result<Vec<(Instant, f64)>> {
    let mut sizes = Vec::new();
    for node in 0..cluster.run.client.fleet.nodes.len() {
        let sent = cluster.run.client.fleet.get_status(node).await?.bytes_sent;
        sizes.push((Instant::now(), (sent.control + sent.payload) as f64));
    }
    Ok(sizes)
}

/// Returns for each node the time of the reading, and its CPU seconds.
fn read_cpu_times(cluster: &Cluster) -> Result<Vec<(Instant, f64)>> {
    let read_time = |pid| Ok((Instant::now(), read_cpu_seconds(pid)?));
    cluster.list_pids()?.into_iter().map(read_time).collect()
}

fn compute_rates(start: &[(Instant, f64)], end: &[(Instant, f64)], scale: f64) -> Vec<f64> {
    let compute_rate = |(start, end): (&(Instant, f64), &(Instant, f64))| {
        (end.1 - start.1) * scale / (end.0 - start.0).as_secs_f64()
    };
    start.iter().zip(end).map(compute_rate).collect()
}

async fn measure_idle_nodes(cluster: &Cluster, duration: Duration) -> Result<String> {
    // The status requests lie outside the interval of the CPU times.
    let (start_sizes, start_times) = (read_sent_sizes(cluster).await?, read_cpu_times(cluster)?);
    tokio::time::sleep(duration).await;
    let cpu = compute_rates(&start_times, &read_cpu_times(cluster)?, 100.0);
    let traffic = compute_rates(&start_sizes, &read_sent_sizes(cluster).await?, 1e-3);
    let busiest =
        (0..cpu.len()).max_by(|&left, &right| cpu[left].total_cmp(&cpu[right])).unwrap_or(0);
    let busiest = format!("node {busiest}, which sent {:.3} KB/s", traffic[busiest]);
    let [cpu, traffic] = [cpu, traffic].map(Samples::from_iter);
    let [mut memory, mut threads, mut descriptors] = std::array::from_fn(|_| Samples::default());
    for pid in cluster.list_pids()? {
        let process = Process::new(pid as i32)?;
        let status = process.status()?;
        memory.add(status.rssanon.context("RssAnon is missing")? as f64 * 1024.0 / 1e6);
        threads.add(status.threads as f64);
        descriptors.add(process.fd_count()? as f64);
    }
    Ok(format!(
        "idle private MB: {memory}\nidle % of a core: {cpu}, the most on {busiest}\nidle KB/s sent: {traffic}\n\
         threads: {threads}; file descriptors: {descriptors}"
    ))
}

/// Separates the even from the odd regions, and pushes to both sides in turn.
async fn run_partition(cluster: &Cluster, duration: Duration) -> Result<()> {
    let client = &cluster.run.client;
    let node_count = client.fleet.nodes.len();
    let sides = [0, 1].map(|side| (side..node_count).step_by(2).collect::<Vec<_>>());
    let fault = client.recorder.start_fault(FaultKind::Partition(sides.to_vec()));
    let table =
        FirewallTable::create(&DropRule::match_partition(cluster.run.get_cluster(), &sides))?;
    let start = tokio::time::Instant::now();
    for index in 0..duration.div_duration_f64(PARTITION_WRITE_INTERVAL) as u32 {
        let push = client.prepare_push(DeltaKey::Full(u32::MAX - index)).await?;
        cluster.send_write(&push, index as usize * 37 % node_count).await?;
        tokio::time::sleep_until(start + PARTITION_WRITE_INTERVAL * (index + 1)).await;
    }
    drop(table);
    client.recorder.end_fault(fault);
    Ok(())
}

pub async fn run_benchmark(arguments: FleetArguments) -> Result<()> {
    let mut options = RunOptions::default();
    options.workload.delta_size = arguments.delta_size;
    options.workload.history_records = arguments.history_records;
    options.workload.live_count = arguments.live_count;
    options.workload.duration = arguments.load_duration;
    options.preload.preload_nodes = Some(REGION_COUNT);
    let shape = (arguments.nodes.into(), REGION_COUNT);
    let mut cluster = Cluster::create(&arguments.product, shape, Some(1), options)?;
    cluster.run.measure_rates(Duration::from_millis(400))?;
    let start = Instant::now();
    cluster.run.set_up().await?;
    let setup_time = start.elapsed();
    eprintln!("set up in {setup_time:.1?}");
    tokio::time::sleep(SETTLING_TIME).await;
    let idle_figures = measure_idle_nodes(&cluster, arguments.idle_duration).await?;
    eprintln!("measured the idle nodes; playing the load");
    cluster.run.play_load().await?;
    cluster.run.wait_until_converged(super::CONVERGENCE_TIMEOUT).await?;
    run_partition(&cluster, arguments.partition_duration).await?;
    let report = cluster.finish().await?;

    println!("{} nodes, preloaded and joined in {setup_time:.1?}", arguments.nodes);
    println!("{idle_figures}");
    // The partition's writes start at least a second after the load.
    let load_end = arguments.load_duration.as_secs_f64() + 1.0;
    let writes = || report.writes.iter().filter(|write| write.start_seconds < load_end);
    for kind in [TimedKind::Push, TimedKind::Retraction] {
        let writes = || writes().filter(|write| write.kind == kind);
        let times: Summary = writes().map(|write| write.slowest.seconds).collect();
        let floors: Summary = writes().filter_map(|write| write.floor_seconds).collect();
        println!("{kind:?} time to fleet s: {times}; floor: {floors}");
    }
    let heal_floor = report.heal_floor_seconds.context("the partition had no write")?;
    println!("heal s: {:.3}; floor: {heal_floor:.3}", report.convergence_seconds);
    Ok(())
}
