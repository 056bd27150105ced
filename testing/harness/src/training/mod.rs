//! The training load: each slot is one training run, which pushes successive points of a random walk.

pub mod entropy;
pub(crate) mod inputs;
pub mod load;
pub mod schedule;
pub mod walk;

use clap::Args;
use mergemesh_types::Weight;
use rand::{RngExt, seq::SliceRandom};
use serde::{Deserialize, Serialize};

use crate::{
    config::Workload,
    deltas::{DeltaKey, create_rng},
};

/// The range of the standard deviation of a checkpoint run's first update.
const UPDATE_SCALES: (f64, f64) = (1e-5, 3e-4);
/// The runs that share `--small-step-fraction`.
const SMALL_STEP_RUN_COUNT: usize = 3;
/// The standard deviation of their steps, as a share of the first update's.
const SMALL_STEP_RATIO: f32 = 0.03;

#[derive(Args, Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrainingOptions {
    /// Make each slot a training run with its own client. It needs --model-shape and --slot-count.
    #[arg(long = "training")]
    pub is_enabled: bool,
    /// With --training, adapters have the powers of two up to this as their ranks.
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub max_rank: u32,
    /// With --training, the runs that save their checkpoints as F32.
    #[arg(long, default_value_t = 0)]
    pub f32_run_count: usize,
    /// With --training, each run's weight is a sample count from 1,000 to 1,000,000.
    #[arg(long = "sample-count-weights")]
    pub has_sample_count_weights: bool,
    /// With --training, the share of the writes that are small steps of three checkpoint runs.
    #[arg(long, default_value_t = 0.0)]
    pub small_step_fraction: f64,
    /// With --training, multiplies the constants of the limit on time to fleet, which are 3 s and 4 s.
    #[arg(long, default_value_t = 1.0)]
    pub limit_factor: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RunKind {
    Adapter {
        rank: usize,
    },
    Full,
    /// Trains only this share of the layers, the last ones.
    Partial {
        layer_fraction: f64,
    },
    /// Each checkpoint is an independent first update.
    Unrelated,
}

/// The constants of one training run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TrainingRun {
    pub kind: RunKind,
    /// The standard deviation of a checkpoint run's first update.
    pub update_scale: f32,
    /// A step's standard deviation, as a share of the first update's.
    pub step_ratio: f32,
    pub is_f32: bool,
    pub has_small_steps: bool,
    /// How often it writes, relative to the other runs.
    pub write_rate: u32,
}

/// Maps `position` in [0, 1) to the range on a logarithmic scale. It uses only square roots, whose
/// results are equal on every machine.
fn interpolate_logarithmically((low, high): (f64, f64), position: f64) -> f64 {
    let (mut value, mut factor) = (low, high / low);
    for bit in (0..16).rev() {
        factor = factor.sqrt();
        if (position * 65536.0) as u32 & (1 << bit) != 0 {
            value *= factor;
        }
    }
    value
}

impl TrainingRun {
    /// Scales and ranks are stratified over the runs, so that pools of different seeds have similar sizes.
    pub fn new(workload: &Workload, slot: u32) -> Self {
        let options = &workload.training;
        let has_checkpoints = |slot| workload.is_checkpoint(DeltaKey::Slot(slot, 0));
        let is_checkpoint = has_checkpoints(slot);
        let count_peers = |end| (0..end).filter(|&s| has_checkpoints(s) == is_checkpoint).count();
        let ordinal = count_peers(slot);
        let mut strata = Vec::from_iter(0..count_peers(workload.slot_count).max(1));
        strata.shuffle(&mut create_rng(workload.seed, "strata", is_checkpoint.into()));
        let mut rng = create_rng(workload.seed, "training run", slot);
        let position =
            (strata[ordinal % strata.len()] as f64 + rng.random::<f64>()) / strata.len() as f64;
        let kind = match ordinal % 8 {
            _ if !is_checkpoint => {
                let rank_count = options.max_rank.ilog2() + 1;
                RunKind::Adapter { rank: 1 << (position * f64::from(rank_count)) as u32 }
            }
            3 | 5 | 7 => RunKind::Partial { layer_fraction: rng.random_range(0.1..0.5) },
            6 => RunKind::Unrelated,
            _ => RunKind::Full,
        };
        let has_small_steps =
            is_checkpoint && options.small_step_fraction > 0.0 && ordinal < SMALL_STEP_RUN_COUNT;
        Self {
            kind,
            update_scale: interpolate_logarithmically(UPDATE_SCALES, position) as f32,
            step_ratio: if has_small_steps { SMALL_STEP_RATIO } else { rng.random_range(0.1..0.3) },
            is_f32: is_checkpoint && ordinal < options.f32_run_count,
            has_small_steps,
            write_rate: if ordinal % 3 == 1 && kind != RunKind::Unrelated { 3 } else { 1 },
        }
    }
}

pub fn draw_sample_count(workload: &Workload, slot: u32) -> Weight {
    let position = create_rng(workload.seed, "sample count", slot).random();
    let count = interpolate_logarithmically((1e3, 1e6), position).round();
    Weight::try_from(count as f32).expect("the sample counts are in the range of weights")
}

/// Returns the node to which the run of `slot` sends its writes. Its client is in that node's region.
pub fn select_entry_node(workload: &Workload, slot: u32, node_count: usize) -> usize {
    create_rng(workload.seed, "entry node", slot).random_range(0..node_count)
}

#[cfg(test)]
mod tests;
