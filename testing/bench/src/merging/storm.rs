//! `storm`: each strategy has a pool on the same three nodes, and the pools' writes are interleaved.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Args;
use futures::future::try_join_all;
use mergemesh_harness::config::RecipeOptions;
use mergemesh_types::Contribution;
use rayon::prelude::*;

use super::{
    Dataset, RecipeArguments,
    nodes::{NODE_COUNT, Nodes},
    preload::preload_pools,
    rates::MergeRates,
    write_floor::WriteFloor,
};
use crate::local::{ProductArguments, Samples, parse_size};

const WRITE_INTERVAL: Duration = Duration::from_millis(1200);
/// Shorter than the default, so that a short run has snapshots beside its writes.
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Args)]
pub struct StormArguments {
    #[command(flatten)]
    product: ProductArguments,
    #[command(flatten)]
    recipes: RecipeArguments,
    #[arg(long, default_value = "256KB", value_parser = parse_size)]
    delta_size: u64,
    /// In ascending order. The disk and this process hold the largest count of deltas once
    #[arg(long, value_delimiter = ',', default_value = "100,1000,25000")]
    live_counts: Vec<usize>,
    /// Timed writes into each pool at each live count, 50 a minute, of which half are retractions
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(2..))]
    write_count: u32,
    #[arg(long, default_value = "1")]
    merge_threads: String,
}

struct Pool<'a> {
    name: String,
    options: RecipeOptions,
    nodes: &'a Nodes,
    dataset: &'a Dataset,
    /// The contributions that only this pool receives, so that no timed push finds its payload stored.
    pushes: &'a [Contribution],
}

/// Milliseconds of retractions and of pushes.
#[derive(Default)]
struct Timings {
    publications: [Samples; 2],
    merges: [Samples; 2],
}

impl Pool<'_> {
    /// Alternates between pushes and retractions, for the indexes in `pair_indexes`.
    async fn play_writes(&self, pair_indexes: Range<usize>, delay: Duration) -> Result<Timings> {
        let subscription = self.nodes.subscribe_to_pool(&self.name).await?;
        let first_time = tokio::time::Instant::now() + WRITE_INTERVAL + delay;
        let get_merges = || self.nodes.get_metrics(0, ["merges_total", "merge_seconds_total"]);
        let send_write = async |number: u32| {
            let is_push = number.is_multiple_of(2);
            let index = pair_indexes.start + number as usize / 2;
            let Contribution { contribution_id, payload_hash, weight } =
                if is_push { self.pushes[index] } else { self.dataset.contributions[index] };
            let delta = Bytes::copy_from_slice(&self.dataset.payloads[&payload_hash]);
            tokio::time::sleep_until(first_time + WRITE_INTERVAL * number).await;
            let (before, start, node) = (get_merges().await?, Instant::now(), index % NODE_COUNT);
            if is_push {
                self.nodes.push_delta(&self.name, node, weight, delta).await?;
            } else {
                self.nodes.retract_contribution(&self.name, node, contribution_id).await?;
            }
            let end = subscription.wait_for_change(contribution_id, is_push).await?;
            let after = get_merges().await?;
            let merge_seconds = (after[0] - before[0] == 1.0).then_some(after[1] - before[1]);
            anyhow::Ok((usize::from(is_push), (end - start).as_secs_f64(), merge_seconds))
        };
        let mut timings = Timings::default();
        for (kind, seconds, merge_seconds) in
            try_join_all((0..2 * pair_indexes.len() as u32).map(send_write)).await?
        {
            timings.publications[kind].add(seconds * 1e3);
            merge_seconds.inspect(|seconds| timings.merges[kind].add(seconds * 1e3));
        }
        Ok(timings)
    }
}

pub async fn run_benchmark(arguments: &StormArguments) -> Result<()> {
    let StormArguments { product, live_counts, merge_threads, .. } = arguments;
    ensure!(live_counts.is_sorted(), "--live-counts must be in ascending order");
    let max_count = *live_counts.last().context("--live-counts is empty")?;
    let pair_count = arguments.write_count as usize / 2;
    let push_count = pair_count * live_counts.len();
    ensure!(
        push_count <= live_counts[0],
        "--write-count would retract {push_count} contributions, more than the first of --live-counts"
    );
    let delta_count = max_count + push_count * arguments.recipes.strategies.len();
    let dataset = Dataset::generate(arguments.delta_size, delta_count)?;
    let (shared, pushes) = dataset.contributions.split_at(max_count);
    let (rates, size) =
        (MergeRates::measure(&product.scratch_directory)?, dataset.get_base().len());
    let write_floor = WriteFloor::measure(&product.scratch_directory, dataset.get_base())?;
    let interval = SNAPSHOT_INTERVAL.as_secs().to_string();
    let environment = [
        ("MERGEMESH_MERGE_THREADS", &**merge_threads),
        ("MERGEMESH_CHECKPOINT_INTERVAL", &interval),
    ];
    let nodes = Nodes::start(product, &environment, None).await?;
    let mut pools = Vec::new();
    for ((name, options), pushes) in arguments.recipes.list_options().zip(pushes.chunks(push_count))
    {
        let name = name.replace(':', "-");
        nodes.create_pool(&name, &options, Bytes::copy_from_slice(dataset.get_base())).await?;
        pools.push(Pool { name, options, nodes: &nodes, dataset: &dataset, pushes });
    }

    println!(
        "{rates}\n{write_floor}\nmedian/max/floor ms: push, its merge | retraction, its merge"
    );
    let (mut preloaded_count, mut served) = (0, Vec::new());
    for (round, &live_count) in live_counts.iter().enumerate() {
        let pair_indexes = round * pair_count..(round + 1) * pair_count;
        let start = Instant::now();
        preload_pools(&nodes, &dataset, &shared[preloaded_count..live_count])?;
        preloaded_count = live_count;
        let preload_time = start.elapsed();
        try_join_all(pools.iter().map(|pool| nodes.wait_for_count(&pool.name, live_count))).await?;
        println!(
            "{live_count} live: preloaded in {preload_time:.1?}, merged in {:.1?}; hashing the manifest takes {:.3} ms",
            start.elapsed() - preload_time,
            rates.compute_manifest_hash_time(live_count) * 1e3,
        );
        rustix::fs::syncfs(std::fs::File::open(nodes.cluster.get_directory())?)?;
        let play_writes = |(number, pool): (u32, _)| {
            let delay = WRITE_INTERVAL * number / pools.len() as u32;
            Pool::play_writes(pool, pair_indexes.clone(), delay)
        };
        let all_timings = try_join_all((0..).zip(&pools).map(play_writes)).await?;
        for (pool, Timings { publications, merges }) in pools.iter().zip(all_timings) {
            let [retraction, push] = [0, 1].map(|kind| {
                let floor = 1e3
                    * (rates.compute_floor(&pool.options, size, kind == 1)
                        + rates.compute_manifest_hash_time(live_count));
                let whole = publications[kind]
                    .format_with_floor(floor + write_floor.get_seconds(kind == 1) * 1e3);
                format!("{whole} {}", merges[kind].format_with_floor(floor))
            });
            println!("{live_count} {}: {push} | {retraction}", pool.name);
            let model_hash = nodes.wait_for_count(&pool.name, live_count).await?;
            let live =
                [&shared[pair_indexes.end..live_count], &pool.pushes[..pair_indexes.end]].concat();
            served.push((
                dataset.build_recipe(&arguments.recipes, &pool.options)?,
                live,
                model_hash,
            ));
        }
    }

    tokio::time::sleep(SNAPSHOT_INTERVAL).await;
    nodes.cluster.kill_node(0)?;
    let start = Instant::now();
    nodes.cluster.start_node(0)?;
    try_join_all(pools.iter().map(|pool| nodes.wait_for_count(&pool.name, max_count))).await?;
    let (time, [delta_count]) =
        (start.elapsed(), nodes.get_metrics(0, ["merged_deltas_total"]).await?);
    println!(
        "restart after a kill: {time:.2?} until all pools are served, {delta_count} deltas read"
    );
    drop(nodes);

    served.par_iter().try_for_each(|(recipe, live, model_hash)| {
        dataset.check_model(&arguments.recipes, recipe, live, &[*model_hash])
    })
}
