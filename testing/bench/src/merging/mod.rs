//! Benchmarks of the merge. `docs/benchmarks.md` has results.

mod cold;
mod large;
mod nodes;
mod preload;
mod rates;
mod replace;
mod storm;
mod update;
mod write_floor;

use std::{collections::BTreeMap, io, sync::Arc, time::Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use mergemesh_harness::{
    config::{RecipeOptions, Workload},
    deltas::{DeltaGenerator, DeltaKey},
    oracle::build_recipe,
};
use mergemesh_merge::{
    Engine, EngineOptions, PayloadReader, Recipe, Tuning, list_simd_levels, reference::fold_set,
};
use mergemesh_tensor::{ChunkSource, Ingest, IngestLimits, MemorySink, canonicalize};
use mergemesh_types::{Contribution, Hash, derive_contribution_id};
use rayon::prelude::*;

#[derive(Subcommand)]
pub enum MergingCommand {
    /// A cold merge of many deltas, by the engine and by the command line, beside mergekit
    Merge(cold::MergeArguments),
    /// Time to publish one write on three nodes, against the live count, and after a restart
    Storm(storm::StormArguments),
    /// Deltas of several GB on three nodes with limited memory
    Large(large::LargeArguments),
    /// The engine's time for one addition or retraction, against the live count
    Update(update::UpdateArguments),
    /// The engine's time to replace an encoded adapter or checkpoint of a 1 GB model
    Replace(replace::ReplaceArguments),
}

pub fn run_command(command: MergingCommand) -> Result<()> {
    mergemesh_harness::cluster::raise_open_file_limit();
    let runtime = tokio::runtime::Runtime::new()?;
    match command {
        MergingCommand::Merge(arguments) => cold::run_benchmark(&arguments),
        MergingCommand::Storm(arguments) => runtime.block_on(storm::run_benchmark(&arguments)),
        MergingCommand::Large(arguments) => runtime.block_on(large::run_benchmark(&arguments)),
        MergingCommand::Update(arguments) => update::run_benchmark(&arguments),
        MergingCommand::Replace(arguments) => replace::run_benchmark(&arguments),
    }
}

#[derive(Args)]
struct RecipeArguments {
    /// Each is a strategy, optionally followed by `:` and a mask mode
    #[arg(long, value_delimiter = ',')]
    #[arg(default_value = "average,task_arithmetic,ties,dare_linear,dare_ties")]
    strategies: Vec<String>,
    #[arg(long, default_value = "0.2")]
    density: String,
    /// The merge spec version of the engine, and the one that the product's binary uses by default
    #[arg(long, default_value_t = mergemesh_merge::SPEC_VERSION)]
    spec_version: u32,
    /// Larger sets are checked against a direct merge, since the reference fold takes minutes
    #[arg(long, default_value = "300MB", value_parser = crate::local::parse_size)]
    max_reference_size: u64,
}

impl RecipeArguments {
    fn list_options(&self) -> impl Iterator<Item = (&str, RecipeOptions)> {
        self.strategies.iter().map(|name| {
            let mut parts = name.split(':').map(str::to_owned);
            let (strategy, mask) = (parts.next().unwrap_or_default(), parts.next());
            let density = self.density.clone();
            (&**name, RecipeOptions { strategy, density, mask, lambda: None, normalize: None })
        })
    }
}

#[derive(Args)]
struct TuningArguments {
    /// 0 is the widest level of this CPU, and each next one is narrower. Hashes always use the widest
    #[arg(long, default_value_t = 0)]
    simd_level: usize,
    #[arg(long, value_parser = crate::local::parse_size)]
    tile_size: Option<u64>,
}

impl TuningArguments {
    fn build_tuning(&self) -> Result<Tuning> {
        let simd_level =
            *list_simd_levels().get(self.simd_level).context("no such --simd-level")?;
        let tile_size = self.tile_size.map(|size| size as usize);
        Ok(Tuning { simd_level, tile_size, ..Tuning::default() })
    }
}

/// A base and deltas from a new seed, in canonical form.
struct Dataset {
    base_hash: Hash,
    contributions: Vec<Contribution>,
    payloads: BTreeMap<Hash, Arc<Vec<u8>>>,
}

impl Dataset {
    fn generate(delta_size: u64, delta_count: usize) -> Result<Self> {
        let generator = DeltaGenerator::new(&Workload { delta_size, ..Workload::default() })?;
        let convert_file = |file: &[u8]| {
            let payload = canonicalize(Ingest::for_base(IngestLimits::default()), file)?;
            anyhow::Ok((Hash::hash_bytes(&payload), Arc::new(payload)))
        };
        let generate_delta = |index| {
            let key = DeltaKey::Full(index as u32);
            let (payload_hash, payload) = convert_file(&generator.generate_delta(key))?;
            let contribution_id = derive_contribution_id(&payload_hash, 0);
            let contribution =
                Contribution { contribution_id, payload_hash, weight: key.get_weight() };
            Ok((contribution, (payload_hash, payload)))
        };
        let deltas: Vec<_> =
            (0..delta_count).into_par_iter().map(generate_delta).collect::<Result<_>>()?;
        let (contributions, mut payloads): (Vec<_>, BTreeMap<_, _>) = deltas.into_iter().unzip();
        let (base_hash, base) = convert_file(&generator.generate_base())?;
        payloads.insert(base_hash, base);
        Ok(Self { base_hash, contributions, payloads })
    }

    fn get_base(&self) -> &Vec<u8> {
        &self.payloads[&self.base_hash]
    }

    fn build_recipe(&self, arguments: &RecipeArguments, options: &RecipeOptions) -> Result<Recipe> {
        build_recipe(self.get_base(), options, arguments.spec_version)
    }

    fn get_payload(&self, hash: &Hash) -> io::Result<Arc<Vec<u8>>> {
        Ok(self.payloads.get(hash).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    /// Checks against the reference fold, or for a large set against an engine without accumulators.
    fn check_model(
        &self,
        arguments: &RecipeArguments,
        recipe: &Recipe,
        contributions: &[Contribution],
        model_hashes: &[Hash],
    ) -> Result<()> {
        let set_size = (contributions.len() * self.get_base().len()) as u64;
        let expected = if set_size <= arguments.max_reference_size {
            let open_payload = |hash: &Hash| Ok(self.get_payload(hash)? as Arc<dyn ChunkSource>);
            Hash::hash_bytes(&fold_set(recipe, self.get_base(), contributions, &open_payload)?)
        } else {
            let open_payload = |hash: &Hash| Ok(self.get_payload(hash)? as Arc<dyn PayloadReader>);
            let engine = Engine::open(recipe, &open_payload, EngineOptions::default())?;
            engine.merge_set(contributions, &open_payload, &MemorySink::default())?.model.hash
        };
        let is_right = model_hashes.iter().all(|hash| *hash == expected);
        ensure!(is_right, "{recipe:?} gave {model_hashes:?}, expected {expected}");
        Ok(())
    }
}

fn measure_seconds<T>(work: impl FnOnce() -> Result<T>) -> Result<(f64, T)> {
    let start = Instant::now();
    work().map(|result| (start.elapsed().as_secs_f64(), result))
}
