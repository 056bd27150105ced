//! `write`.

use std::time::Instant;

use anyhow::{Context, Result};
use clap::Args;
use mergemesh_harness::{deltas::DeltaKey, probe::count_cores};
use mergemesh_protocol::REPLICA_COUNT;

use super::{
    Cluster, ProductArguments, Samples, create_run_options, parse_size,
    process::sum_cpu_seconds,
    rates::{ByteCosts, measure_durable_copies, measure_sync_latency},
};

const NODE_COUNT: usize = 4;

#[derive(Args)]
pub struct WriteArguments {
    #[command(flatten)]
    product: ProductArguments,
    #[arg(long, default_value = "200MB", value_parser = parse_size)]
    size: u64,
    /// Large pushes; 0 skips them
    #[arg(long, default_value_t = 5)]
    samples: u32,
    /// Small pushes and their retractions, together; 0 skips them
    #[arg(long, default_value_t = 50_000)]
    small_writes: u32,
    #[arg(long, default_value_t = 64)]
    clients: usize,
    /// I/O and merge threads of each node during the small writes. The default is that of `cluster up`
    #[arg(long, default_value_t = (count_cores() / NODE_COUNT).max(1))]
    threads: usize,
}

pub async fn run_benchmark(arguments: WriteArguments) -> Result<()> {
    let sync_latency = measure_sync_latency(&arguments.product.scratch_directory)?;
    println!("fdatasync ms: {:.3}", sync_latency * 1e3);
    if arguments.samples > 0 {
        measure_large_pushes(&arguments, sync_latency).await?;
    }
    if arguments.small_writes > 0 {
        measure_small_writes(&arguments, sync_latency).await?;
    }
    Ok(())
}

async fn measure_large_pushes(arguments: &WriteArguments, sync_latency: f64) -> Result<()> {
    let WriteArguments { product, size, .. } = arguments;
    let costs = ByteCosts::measure(&product.scratch_directory)?;
    // Every stage may run on its own core, and a connection uses two.
    let stage_cost = (costs.tcp / 2.0).max(costs.hash).max(costs.page_cache_write);
    let mut cluster = Cluster::create(product, (NODE_COUNT, 1), None, create_run_options(*size))?;
    cluster.run.set_up().await?;
    let (mut latency, mut floor) = (Samples::default(), Samples::default());
    for index in 0..arguments.samples {
        let push = cluster.run.client.prepare_push(DeltaKey::Full(index)).await?;
        cluster.wait_until_idle().await?;
        // On a virtual machine, the first probe may also wait for the host to provide its pages.
        let measure_disk =
            || measure_durable_copies(&product.scratch_directory, &push.body, REPLICA_COUNT);
        let disk_time = measure_disk()?.min(measure_disk()?).min(measure_disk()?);
        floor.add(disk_time.max(stage_cost * *size as f64 / 1e9) + sync_latency);
        cluster.wait_until_idle().await?;
        latency.add(cluster.send_write(&push, index as usize % NODE_COUNT).await?);
        cluster.send_write(&push.to_retraction(), 0).await?;
    }
    cluster.finish().await?;
    println!("acknowledgement of {size} bytes, s: {latency}; floor s: {floor}");
    Ok(())
}

async fn measure_small_writes(arguments: &WriteArguments, sync_latency: f64) -> Result<()> {
    let mut options = create_run_options(256_000);
    options.workload.history_records = arguments.small_writes;
    options.preload.preload_clients = arguments.clients;
    let thread_count = Some(arguments.threads);
    let mut cluster = Cluster::create(&arguments.product, (NODE_COUNT, 1), thread_count, options)?;
    let start = Instant::now();
    cluster.run.set_up().await?;
    let cpu_seconds = sum_cpu_seconds(&cluster.list_pids()?)?;
    eprintln!(
        "{} writes and their convergence took {:.1?}",
        arguments.small_writes,
        start.elapsed()
    );
    let rate = cluster.finish().await?.history_writes_per_second;
    let rate = rate.context("--small-writes must be at least 2")?;
    // A push waits for two fsyncs in sequence, and a retraction for one.
    let limit = arguments.clients as f64 / (1.5 * sync_latency);
    let cpu_microseconds = cpu_seconds * 1e6 / f64::from(arguments.small_writes);
    println!(
        "small writes/s: {rate:.0}; fsync limit: {limit:.0}; CPU us per write, all nodes: \
         {cpu_microseconds:.0}"
    );
    Ok(())
}
