//! `merge`: a whole set at once, from files in the page cache.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
};

use anyhow::Result;
use clap::Args;
use mergemesh_harness::{command::run_command, config::RecipeOptions};
use mergemesh_merge::{Engine, EngineOptions, PayloadReader, Recipe, Tuning};
use mergemesh_tensor::{CheckpointReader, FileSink};
use mergemesh_types::{Hash, Weight};
use rayon::prelude::*;
use tempfile::TempDir;

use super::{
    Dataset, RecipeArguments, TuningArguments, measure_seconds, rates::measure_memory_rate,
};
use crate::local::{ProductArguments, Samples, parse_size};

const PEER_SCRIPT: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/benchmarks/time_mergekit.py");

#[derive(Args)]
pub struct MergeArguments {
    #[command(flatten)]
    product: ProductArguments,
    #[command(flatten)]
    recipes: RecipeArguments,
    #[command(flatten)]
    tuning: TuningArguments,
    #[arg(long, default_value = "50MB", value_parser = parse_size)]
    delta_size: u64,
    #[arg(long, default_value_t = 32)]
    delta_count: usize,
    #[arg(long, value_delimiter = ',', default_value = "1,8")]
    threads: Vec<usize>,
    #[arg(long, default_value_t = 3)]
    repeats: usize,
    /// Time only the command line, since the engine here is this build's and not that of --binary
    #[arg(long)]
    command_only: bool,
    /// A Python with python/benchmarks/requirements.txt installed, to time mergekit
    #[arg(long)]
    peer_python: Option<PathBuf>,
}

struct Files {
    dataset: Dataset,
    directory: TempDir,
}

impl Files {
    fn get_path(&self, hash: &Hash) -> PathBuf {
        self.directory.path().join(format!("{hash}.safetensors"))
    }

    fn list_paths(&self) -> impl Iterator<Item = PathBuf> {
        let deltas = self.dataset.contributions.iter().map(|entry| &entry.payload_hash);
        [&self.dataset.base_hash].into_iter().chain(deltas).map(|hash| self.get_path(hash))
    }

    /// Returns the seconds of a new engine's first merge, which indexes and trims every payload but
    /// computes no payload hash, and of its second, which has those indexes.
    fn time_engine(
        &self,
        recipe: &Recipe,
        thread_count: usize,
        tuning: Tuning,
    ) -> Result<[(f64, Hash); 2]> {
        let open_reader = |hash: &Hash| {
            let reader: Arc<dyn PayloadReader> =
                Arc::new(CheckpointReader::open(&[self.get_path(hash)])?);
            anyhow::Ok((*hash, reader))
        };
        let readers: BTreeMap<_, _> =
            self.dataset.payloads.keys().map(open_reader).collect::<Result<_>>()?;
        let open_payload = |hash: &Hash| Ok(readers[hash].clone());
        let output = tempfile::tempfile_in(self.directory.path())?;
        let merge_set = |engine: &Engine| {
            Ok(engine
                .merge_set(&self.dataset.contributions, &open_payload, &FileSink(&output))?
                .model
                .hash)
        };
        let mut engine = None;
        let first = measure_seconds(|| {
            let options = EngineOptions { thread_count, tuning, ..EngineOptions::default() };
            merge_set(engine.insert(Engine::open(recipe, &open_payload, options)?))
        })?;
        Ok([first, measure_seconds(|| merge_set(engine.as_ref().expect("it was just opened")))?])
    }

    fn time_command(
        &self,
        binary: &Path,
        options: &RecipeOptions,
        thread_count: usize,
    ) -> Result<(f64, Hash)> {
        let output_path = self.directory.path().join("model.safetensors");
        let mut command = Command::new(binary);
        command
            .args(["merge", "--threads", &thread_count.to_string(), "--output"])
            .arg(&output_path);
        command.args(options.build_query().iter().map(|(name, value)| format!("--{name}={value}")));
        command.arg("--base").args(self.list_paths());
        let (seconds, _) = measure_seconds(|| run_command(&mut command))?;
        let model = fs::read(&output_path)?;
        fs::remove_file(output_path)?;
        Ok((seconds, Hash::hash_bytes(&model)))
    }
}

pub fn run_benchmark(arguments: &MergeArguments) -> Result<()> {
    let mut dataset = Dataset::generate(arguments.delta_size, arguments.delta_count)?;
    // The command gets no `--weights`, which earlier releases lack.
    dataset.contributions.iter_mut().for_each(|entry| entry.weight = Weight::ONE);
    let directory =
        TempDir::with_prefix_in("mergemesh-bench-", &arguments.product.scratch_directory)?;
    let files = Files { dataset, directory };
    for (hash, payload) in &files.dataset.payloads {
        fs::write(files.get_path(hash), &**payload)?;
    }
    rustix::fs::syncfs(fs::File::open(files.directory.path())?)?;
    let gigabytes = (files.dataset.get_base().len() * arguments.delta_count) as f64 / 1e9;
    let (binary, mut results) = (arguments.product.find_binary()?, Vec::new());

    println!("{gigabytes:.3} GB of deltas; GB/s of the command | first merge | indexed merge");
    for &thread_count in &arguments.threads {
        println!(
            "{thread_count} threads read memory at {:.1}",
            measure_memory_rate(thread_count)? / 1e9
        );
        for (name, options) in arguments.recipes.list_options() {
            let recipe = files.dataset.build_recipe(&arguments.recipes, &options)?;
            let mut rates: [Samples; 3] = Default::default();
            for _ in 0..arguments.repeats {
                let mut runs = vec![files.time_command(&binary, &options, thread_count)?];
                if !arguments.command_only {
                    runs.extend(files.time_engine(
                        &recipe,
                        thread_count,
                        arguments.tuning.build_tuning()?,
                    )?);
                }
                for (rates, (seconds, model_hash)) in rates.iter_mut().zip(runs) {
                    rates.add(gigabytes / seconds);
                    results.push((recipe.clone(), model_hash));
                }
            }
            println!("{name}: {:.2} | {:.2} | {:.2}", rates[0], rates[1], rates[2]);
            if let Some(python) = &arguments.peer_python {
                let mut command = Command::new(python);
                command.args([
                    PEER_SCRIPT,
                    "--strategy",
                    &options.strategy,
                    "--density",
                    &options.density,
                ]);
                command.args(["--threads", &thread_count.to_string()]).args(files.list_paths());
                println!("{}", run_command(&mut command)?);
            }
        }
    }
    let all_options: Vec<_> = arguments.recipes.list_options().collect();
    all_options.par_iter().try_for_each(|(_, options)| {
        let recipe = files.dataset.build_recipe(&arguments.recipes, options)?;
        let own_results = results.iter().filter(|(other, _)| *other == recipe);
        let hashes: Vec<Hash> = own_results.map(|(_, hash)| *hash).collect();
        files.dataset.check_model(
            &arguments.recipes,
            &recipe,
            &files.dataset.contributions,
            &hashes,
        )
    })
}
