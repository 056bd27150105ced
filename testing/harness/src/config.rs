//! Parameters of a run. Every role of one run must receive the same [`Workload`].

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, FromArgMatches, ValueEnum, builder::PossibleValuesParser};
use mergemesh_types::Weight;
use serde::{Deserialize, Serialize};

use crate::{
    benchmarks::list_benchmark_names,
    deltas::DeltaKey,
    llama::ModelShape,
    training::{TrainingOptions, draw_sample_count},
};

/// Returns the command-line defaults of `T`, so that they are defined once.
pub(crate) fn parse_defaults<T: Args + FromArgMatches>() -> T {
    let matches = T::augment_args(clap::Command::new("defaults")).get_matches_from(["defaults"]);
    T::from_arg_matches(&matches).expect("every argument has a default")
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Dtype {
    F32,
    F16,
    Bf16,
}

/// The pool's recipe, as the text that is sent to the product.
#[derive(Args, Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecipeOptions {
    #[arg(long, default_value = "ties")]
    pub strategy: String,
    /// Sent only for `ties`, `dare_linear` and `dare_ties`.
    #[arg(long, default_value = "0.2")]
    pub density: String,
    #[arg(long)]
    pub lambda: Option<String>,
    #[arg(long)]
    pub mask: Option<String>,
    #[arg(long)]
    pub normalize: Option<bool>,
}

impl RecipeOptions {
    pub fn get_density(&self) -> Option<&str> {
        (self.strategy == "ties" || self.strategy.starts_with("dare")).then_some(&self.density)
    }

    pub fn build_query(&self) -> Vec<(&'static str, String)> {
        let parameters = [
            ("strategy", Some(self.strategy.clone())),
            ("density", self.get_density().map(str::to_owned)),
            ("lambda", self.lambda.clone()),
            ("mask", self.mask.clone()),
            ("normalize", self.normalize.map(|value| value.to_string())),
        ];
        parameters.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
    }
}

/// Determines every byte that a run sends and the time at which it is sent.
#[derive(Args, Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    /// Seed of the tensors and the schedule [default: random]. The pool is named `harness-SEED`.
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// Seed of the schedule alone [default: --seed], to play new loads on copies of one preload.
    #[arg(long)]
    pub schedule_seed: Option<u64>,
    /// Sets the defaults of the other arguments to those of a benchmark.
    #[arg(long, value_parser = PossibleValuesParser::new(list_benchmark_names()))]
    pub benchmark: Option<String>,
    /// Push LoRA adapters and checkpoints of a Llama-shaped BF16 model with `mergemesh push`,
    /// instead of deltas. HIDDENxLAYERS: 1280x22 has 1 GB.
    #[arg(long)]
    pub model_shape: Option<ModelShape>,
    /// With --model-shape, the share of pushes, or of slots, that are checkpoints.
    #[arg(long, default_value_t = 0.4)]
    pub checkpoint_fraction: f64,
    /// Instead of a timed load, send this many writes, each once the fleet serves the previous one.
    #[arg(long, default_value_t = 0)]
    pub serial_write_count: u32,
    #[command(flatten)]
    pub recipe: RecipeOptions,
    /// Size of the tensor data in the base and in each delta, such as 10MB or 256KiB.
    #[arg(long, default_value = "10MB", value_parser = |text: &str| parse_size::parse_size(text))]
    pub delta_size: u64,
    /// Give each delta a random subset of the tensors, with a size from this up to --delta-size.
    #[arg(long, value_parser = |text: &str| parse_size::parse_size(text))]
    pub min_delta_size: Option<u64>,
    #[arg(long, default_value_t = 200)]
    pub tensor_count: usize,
    #[arg(long, default_value = "f32")]
    pub dtype: Dtype,
    /// Clear the low 16 bits of F32 elements, so that nodes store the deltas encoded.
    #[arg(long = "compressible")]
    #[serde(default)]
    pub is_compressible: bool,
    #[arg(long, default_value_t = 40)]
    pub team_count: u32,
    /// Length of the timed load, such as 2m.
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// New pushes and retractions. Repeated requests are sent in addition.
    #[arg(long, default_value_t = 50.0)]
    pub writes_per_minute: f64,
    /// Each whole interval of this length has a sweep: 15 to 25 more pushes within 3 to 5 s. With
    /// 0s there is none.
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    pub sweep_interval: Duration,
    /// Pushes that are sent within one second, 30 s after the last other write, as the peak for a
    /// failure. The load then starts with its first write and ends with this burst.
    #[arg(long, default_value_t = 0)]
    pub final_burst_size: u32,
    /// Model downloads, each hashed by the harness.
    #[arg(long, default_value_t = 30.0)]
    pub reads_per_minute: f64,
    /// Share of pushes that are sent again through another node; a fifth of it for retractions.
    #[arg(long, default_value_t = 0.3)]
    pub repeat_fraction: f64,
    /// Contributions pushed before the timed load, and the count that the load stays near.
    #[arg(long, default_value_t = 80)]
    pub live_count: u32,
    /// Records written before the timed load, as small pushes and their retractions.
    #[arg(long, default_value_t = 0)]
    pub history_records: u32,
    /// Least time from a push to its retraction.
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    pub min_lifetime: Duration,
    /// Slots that are preloaded instead of --live-count, and whose contributions the writes replace.
    #[arg(long, default_value_t = 0)]
    pub slot_count: u32,
    /// With slots, the share of writes that are rollbacks.
    #[arg(long, default_value_t = 0.05)]
    pub rollback_fraction: f64,
    /// With slots, the share of writes that are retractions.
    #[arg(long, default_value_t = 0.05)]
    pub retraction_fraction: f64,
    /// With slots, also stage, activate, deactivate, promote and pull earlier versions. Writes to a
    /// slot then overlap, and some are delayed or name no head.
    #[arg(long = "mixed-writes")]
    pub has_mixed_writes: bool,
    /// With slots, how long nodes retain a replaced contribution. `run` passes it to its own nodes.
    #[arg(long, default_value = "24h", value_parser = humantime::parse_duration)]
    pub replaced_retention: Duration,
    #[command(flatten)]
    pub training: TrainingOptions,
}

impl Default for Workload {
    fn default() -> Self {
        parse_defaults()
    }
}

impl Workload {
    pub fn get_pool_name(&self) -> String {
        format_pool_name(self.seed)
    }

    /// Returns the size of the base's tensor data in bytes.
    pub fn compute_model_size(&self) -> u64 {
        self.model_shape.map_or(self.delta_size, ModelShape::compute_size)
    }

    /// Spreads `checkpoint_fraction` evenly over the pushes, or over the slots.
    pub fn is_checkpoint(&self, key: DeltaKey) -> bool {
        let (DeltaKey::Full(index) | DeltaKey::Small(index) | DeltaKey::Slot(index, _)) = key;
        is_selected(index, self.checkpoint_fraction)
    }

    /// Returns the slot of `key`, if that is a training run.
    pub fn find_training_slot(&self, key: DeltaKey) -> Option<u32> {
        let DeltaKey::Slot(slot, _) = key else { return None };
        self.training.is_enabled.then_some(slot)
    }

    pub fn get_weight(&self, key: DeltaKey) -> Weight {
        match self.find_training_slot(key) {
            Some(slot) if self.training.has_sample_count_weights => draw_sample_count(self, slot),
            _ => key.get_weight(),
        }
    }

    pub fn get_schedule_seed(&self) -> u64 {
        self.schedule_seed.unwrap_or(self.seed)
    }

    pub fn validate(&self) -> Result<()> {
        ensure!(self.team_count > 0, "--team-count must be at least 1");
        ensure!(self.tensor_count > 0, "--tensor-count must be at least 1");
        ensure!(
            self.min_delta_size.is_none_or(|size| size <= self.delta_size),
            "--min-delta-size must be at most --delta-size {}",
            self.delta_size
        );
        for (name, rate) in [("writes", self.writes_per_minute), ("reads", self.reads_per_minute)] {
            ensure!(
                (0.0..=1e6).contains(&rate),
                "--{name}-per-minute must be 0 to 1e6, got {rate}"
            );
        }
        for (name, fraction) in [
            ("checkpoint", self.checkpoint_fraction),
            ("repeat", self.repeat_fraction),
            ("rollback", self.rollback_fraction),
            ("retraction", self.retraction_fraction),
            ("small-step", self.training.small_step_fraction),
        ] {
            ensure!(
                (0.0..=1.0).contains(&fraction),
                "--{name}-fraction must be 0 to 1, got {fraction}"
            );
        }
        ensure!(self.slot_count > 0 || !self.has_mixed_writes, "--mixed-writes needs --slot-count");
        ensure!(
            self.model_shape.is_none() || self.repeat_fraction == 0.0 && !self.has_mixed_writes,
            "--model-shape needs --repeat-fraction 0, and excludes --mixed-writes"
        );
        ensure!(
            !self.training.is_enabled
                || self.model_shape.is_some()
                    && self.slot_count > 0
                    && self.serial_write_count == 0,
            "--training needs --model-shape and --slot-count, and excludes --serial-write-count"
        );
        Ok(())
    }
}

pub fn format_pool_name(seed: u64) -> String {
    format!("harness-{seed}")
}

/// Returns true for `fraction` of the indexes, which are spread evenly.
pub(crate) fn is_selected(index: u32, fraction: f64) -> bool {
    let count_selected = |end: u32| (f64::from(end) * fraction) as u32;
    count_selected(index + 1) > count_selected(index)
}
