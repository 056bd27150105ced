//! `update`: the engine alone, on payload files as a node stores them.

use std::{collections::BTreeMap, hint::black_box, path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use clap::Args;
use mergemesh_merge::{Engine, EngineOptions, MemoryBudget, PayloadReader};
use mergemesh_store::BlobWriter;
use mergemesh_tensor::{ChunkSink, ChunkSource, chunk::hash_chunk};
use mergemesh_types::{CHUNK_SIZE, Hash, Weight};
use tempfile::TempDir;

use super::{Dataset, RecipeArguments, TuningArguments, measure_seconds, rates::MergeRates};
use crate::local::{Samples, parse_size};

/// Writing this much empties the CPU's caches, as a node's other work does between two merges.
const EVICTION_SIZE: usize = 128 << 20;

#[derive(Args)]
pub struct UpdateArguments {
    #[command(flatten)]
    recipes: RecipeArguments,
    #[arg(long, default_value = "10MB", value_parser = parse_size)]
    delta_size: u64,
    #[arg(long, value_delimiter = ',', default_value = "79,81")]
    live_counts: Vec<usize>,
    /// The deltas take these weights in turn
    #[arg(long, value_delimiter = ',', default_value = "1")]
    weights: Vec<Weight>,
    /// Each is one addition and one retraction
    #[arg(long, default_value_t = 15)]
    rounds: usize,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    #[command(flatten)]
    tuning: TuningArguments,
    /// Before the rounds, add this many of the live deltas one by one, and print each time
    #[arg(long, default_value_t = 0)]
    growth_steps: usize,
    /// Write each model to a new file instead of overwriting the last
    #[arg(long)]
    new_files: bool,
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    scratch_directory: PathBuf,
}

pub fn run_benchmark(arguments: &UpdateArguments) -> Result<()> {
    let directory = TempDir::with_prefix_in("mergemesh-bench-", &arguments.scratch_directory)?;
    let max_live_count = arguments.live_counts.iter().max().context("--live-counts is empty")?;
    let mut dataset = Dataset::generate(arguments.delta_size, max_live_count + arguments.rounds)?;
    for (entry, &weight) in dataset.contributions.iter_mut().zip(arguments.weights.iter().cycle()) {
        entry.weight = weight;
    }
    let mut readers = BTreeMap::<Hash, Arc<dyn PayloadReader>>::new();
    for (hash, payload) in &dataset.payloads {
        let size = payload.get_size();
        let (writer, _path) = BlobWriter::create(&directory.path().join("payload"), size)?;
        for (index, chunk) in (0..).zip(payload.chunks(CHUNK_SIZE)) {
            writer.write_chunk(index, chunk, &hash_chunk(size, index, chunk))?;
        }
        readers.insert(*hash, Arc::new(writer.into_reader(*hash)?));
    }
    let open_payload = |hash: &Hash| Ok(readers[hash].clone());
    let rates = MergeRates::measure(directory.path())?;
    let (tuning, mut eviction_buffer) =
        (arguments.tuning.build_tuning()?, vec![0u8; EVICTION_SIZE]);
    println!("{rates}; ms to add | retract | build; floors");

    for (name, options) in arguments.recipes.list_options() {
        for &live_count in &arguments.live_counts {
            let recipe = dataset.build_recipe(&arguments.recipes, &options)?;
            let engine_options = EngineOptions {
                thread_count: arguments.threads,
                memory_budget: MemoryBudget::new(usize::MAX),
                snapshot_path: None,
                tuning,
            };
            let engine = Engine::open(&recipe, &open_payload, engine_options)?;
            let create_model =
                || BlobWriter::create(&directory.path().join("model"), engine.get_model_size());
            let reused_model = create_model()?.0;
            let mut merge_range = |start: usize, end: usize| {
                black_box(&mut eviction_buffer).iter_mut().for_each(|byte| *byte ^= 1);
                measure_seconds(|| {
                    let new_model = arguments.new_files.then(create_model).transpose()?;
                    let sink = new_model.as_ref().map_or(&reused_model, |(writer, _)| writer);
                    sink.allocate()?;
                    Ok((
                        engine.merge_set(
                            &dataset.contributions[start..end],
                            &open_payload,
                            sink,
                        )?,
                        new_model,
                    ))
                })
                .map(|(seconds, (merged, _))| (seconds * 1e3, merged.model.hash))
            };
            let first_count = live_count.saturating_sub(arguments.growth_steps);
            let (build_time, mut model_hash) = merge_range(0, first_count)?;
            for count in first_count + 1..=live_count {
                let time;
                (time, model_hash) = merge_range(0, count)?;
                println!("{name} grows to {count}: {time:.0}");
            }
            let (mut additions, mut retractions) = (Samples::default(), Samples::default());
            for round in 0..arguments.rounds {
                additions.add(merge_range(round, live_count + round + 1)?.0);
                let (time, hash) = merge_range(round + 1, live_count + round + 1)?;
                retractions.add(time);
                model_hash = hash;
            }
            let live = &dataset.contributions[arguments.rounds..][..live_count];
            dataset.check_model(&arguments.recipes, &recipe, live, &[model_hash])?;
            let [addition_floor, retraction_floor] = [true, false].map(|is_addition| {
                rates.compute_floor(&options, dataset.get_base().len(), is_addition) * 1e3
            });
            println!(
                "{name} {live_count}: {additions:.2} | {retractions:.2} | {build_time:.0}; \
                 {addition_floor:.2} | {retraction_floor:.2}"
            );
        }
    }
    Ok(())
}
