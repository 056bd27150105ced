//! `large`: two pushes, a retraction and a download, for deltas that exceed a node's memory.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Args;
use mergemesh_harness::{
    config::{Dtype, RecipeOptions, Workload},
    deltas::{DeltaGenerator, DeltaKey},
};
use mergemesh_types::Weight;
use procfs::process::Process;
use rayon::prelude::*;

use super::nodes::{NODE_COUNT, Nodes};
use crate::local::{ProductArguments, parse_size, rates::measure_durable_copies};

const POOL: &str = "large";

#[derive(Args)]
pub struct LargeArguments {
    #[command(flatten)]
    product: ProductArguments,
    #[command(flatten)]
    recipe: RecipeOptions,
    /// Sizes of the F32 deltas. The base is BF16. The run needs 12 times the size in disk space
    #[arg(long, value_delimiter = ',', default_value = "1GB,2GB,4GB", value_parser = parse_size)]
    delta_sizes: Vec<u64>,
    /// The limit on each node's address space, which includes mapped files
    #[arg(long, default_value = "1GB", value_parser = parse_size)]
    memory_limit: u64,
    #[arg(long, default_value = "8")]
    merge_threads: String,
}

fn list_processes(nodes: &Nodes) -> Result<Vec<Process>> {
    let open_process =
        |node| Ok(Process::new(nodes.cluster.get_pid(node).context("a node has exited")? as i32)?);
    (0..NODE_COUNT).map(open_process).collect()
}

/// Returns the CPU seconds in user mode and in the kernel. Only the latter depend on the page cache.
fn read_cpu_times(processes: &[Process]) -> Result<[f64; 2]> {
    let (mut user_ticks, mut kernel_ticks) = (0, 0);
    for process in processes {
        let stat = process.stat()?;
        user_ticks += stat.utime;
        kernel_ticks += stat.stime;
    }
    Ok([user_ticks, kernel_ticks].map(|ticks| ticks as f64 / procfs::ticks_per_second() as f64))
}

async fn run_size(arguments: &LargeArguments, delta_size: u64) -> Result<()> {
    let workload = Workload { delta_size, ..Workload::default() };
    let base_workload =
        Workload { delta_size: delta_size / 2, dtype: Dtype::Bf16, ..workload.clone() };
    let generators = [DeltaGenerator::new(&base_workload)?, DeltaGenerator::new(&workload)?];
    let generate_file = |index| match index {
        0 => generators[0].generate_base(),
        _ => generators[1].generate_delta(DeltaKey::Full(index)),
    };
    let files: Vec<_> = (0..3).into_par_iter().map(generate_file).collect();
    let floor =
        measure_durable_copies(&arguments.product.scratch_directory, &files[1], NODE_COUNT)?;
    // A node's default under `memory_limit`. The harness would pass a share of the whole machine.
    let merge_memory_mib = ((arguments.memory_limit / 3) >> 20).to_string();
    let environment = [
        ("MERGEMESH_MERGE_THREADS", &*arguments.merge_threads),
        ("MERGEMESH_MERGE_MEMORY", &merge_memory_mib),
        // glibc reserves 64 MiB of address space for each arena, without using it.
        ("MALLOC_ARENA_MAX", "4"),
    ];
    let nodes =
        Nodes::start(&arguments.product, &environment, Some(arguments.memory_limit)).await?;
    nodes.create_pool(POOL, &arguments.recipe, files[0].clone()).await?;

    let processes = list_processes(&nodes)?;
    let start_times = read_cpu_times(&processes)?;
    let (mut seconds, mut versions) = (Vec::new(), Vec::new());
    for (node, delta) in files[1..].iter().enumerate() {
        let start = Instant::now();
        let id = nodes.push_delta(POOL, node, Weight::ONE, delta.clone()).await?;
        let acknowledgement_seconds = start.elapsed().as_secs_f64();
        versions.push((id, nodes.wait_for_count(POOL, node + 1).await?));
        seconds.push(format!(
            "{:.2} (saved {acknowledgement_seconds:.2})",
            start.elapsed().as_secs_f64()
        ));
    }
    let (end_times, gigabytes) = (read_cpu_times(&processes)?, 2.0 * delta_size as f64 / 1e9);
    let [user_cost, kernel_cost] =
        [0, 1].map(|index| (end_times[index] - start_times[index]) / gigabytes);
    let start = Instant::now();
    nodes.retract_contribution(POOL, 2, versions[1].0).await?;
    let model_hash = nodes.wait_for_count(POOL, 1).await?;
    let retraction_seconds = start.elapsed().as_secs_f64();
    ensure!(
        model_hash == versions[0].1 && model_hash != versions[1].1,
        "the retraction gave {model_hash}"
    );
    ensure!(nodes.hash_model(POOL, 2).await? == model_hash, "the download has another hash");

    let (mut resident_size, mut mapped_size) = (0, 0);
    for process in &processes {
        let status = process.status()?;
        resident_size =
            resident_size.max(status.vmhwm.context("VmHWM is missing")? * 1024 / 1_000_000);
        mapped_size =
            mapped_size.max(status.vmpeak.context("VmPeak is missing")? * 1024 / 1_000_000);
    }
    println!(
        "{} MB: pushes {} s, disk floor {floor:.2}; CPU s per pushed GB, all nodes: user \
         {user_cost:.2}, kernel {kernel_cost:.2}; retraction {retraction_seconds:.2} s; \
         peak MB resident {resident_size}, mapped {mapped_size}",
        delta_size / 1_000_000,
        seconds.join(", ")
    );
    Ok(())
}

pub async fn run_benchmark(arguments: &LargeArguments) -> Result<()> {
    for &delta_size in &arguments.delta_sizes {
        run_size(arguments, delta_size).await?;
    }
    Ok(())
}
