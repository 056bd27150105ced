use std::{
    collections::BTreeMap,
    io::{BufWriter, stdout},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use mergemesh_sim::{
    ControlPlaneSettings, Defect, Fault, FleetSettings, Report, Scenario, SharedFleetSettings,
    Sharing, Trace, TrainingSettings, fuzz_messages, measure_control_plane, measure_fleet,
    measure_shared_fleet, measure_training, run_scenario,
};
use mergemesh_statistics::get_percentile;
use rayon::prelude::*;

/// Simulates a mergemesh fleet with the production state machine, and checks its promises
#[derive(Parser)]
enum Command {
    /// Run a range of seeds, each with its own cluster, workload and faults
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        /// The number of threads [default: one per core]
        #[arg(long)]
        threads: Option<usize>,
        #[command(flatten)]
        overrides: Overrides,
    },
    /// Run one seed again, and print its scenario
    Replay {
        seed: u64,
        /// Print every event, effect, fault and request
        #[arg(long)]
        trace: bool,
        #[command(flatten)]
        overrides: Overrides,
    },
    /// Replay an input of the `messages` fuzz target
    Fuzz {
        input: PathBuf,
        /// Print every event and effect
        #[arg(long)]
        trace: bool,
    },
    /// Measure time to fleet and traffic
    Fleet {
        #[command(flatten)]
        settings: FleetSettings,
        /// Print every event, effect and request
        #[arg(long)]
        trace: bool,
    },
    /// Measure shared merges of a 1 GB model on two-core nodes, under bursts of replacements
    SharedFleet {
        #[command(flatten)]
        settings: SharedFleetSettings,
        /// Print every event, effect and request
        #[arg(long)]
        trace: bool,
    },
    /// Measure shared merges under the load of the benchmark `train-local`
    Training {
        #[command(flatten)]
        settings: TrainingSettings,
        /// Print every event, effect and request
        #[arg(long)]
        trace: bool,
    },
    /// Measure membership and anti-entropy: a mass join, CPU starvation, a partition and its heal
    ControlPlane(ControlPlaneSettings),
}

#[derive(Args)]
struct Overrides {
    /// Run the scale test with this many nodes: a mass join, a regional partition and 5% killed
    #[arg(long, value_parser = clap::value_parser!(u32).range(3..))]
    scale: Option<u32>,
    /// Use these faults instead of the seed's own mix
    #[arg(long, value_delimiter = ',')]
    faults: Option<Vec<Fault>>,
    /// Share the merges, whether or not the seed does
    #[arg(long)]
    sharing: bool,
    /// Chain most pushes, with payloads that are large enough for that
    #[arg(long)]
    chains: bool,
    /// Make some nodes ephemeral, whether or not the seed does
    #[arg(long)]
    ephemeral: bool,
    /// Add a deliberate bug, which the oracle must report
    #[arg(long)]
    defect: Option<Defect>,
}

impl Overrides {
    fn create_scenario(&self, seed: u64) -> Scenario {
        let scenario = match self.scale {
            Some(node_count) => Scenario::create_scale_test(seed, node_count as usize),
            None => Scenario::generate_from_seed(seed),
        };
        let scenario = if self.chains { scenario.with_chains() } else { scenario };
        let scenario = if self.ephemeral { scenario.with_ephemeral_nodes() } else { scenario };
        let faults = self.faults.clone().unwrap_or(scenario.faults);
        let sharing = self.sharing.then(|| Sharing::generate_from_seed(seed, scenario.merge_time));
        Scenario { faults, sharing: sharing.or(scenario.sharing), defect: self.defect, ..scenario }
    }
}

fn create_trace(is_enabled: bool) -> Option<Trace> {
    is_enabled.then(|| Box::new(BufWriter::new(stdout())) as Trace)
}

fn print_summary(reports: &[Report]) {
    let sum = |select: fn(&Report) -> u64| reports.iter().map(select).sum::<u64>();
    let get_maximum = |select: fn(&Report) -> u64| reports.iter().map(select).max().unwrap_or(0);
    let mut fault_counts = BTreeMap::<Fault, u64>::new();
    for (fault, count) in reports.iter().flat_map(|report| &report.fault_counts) {
        *fault_counts.entry(*fault).or_default() += count;
    }
    println!("simulated seconds: {}", sum(|report| report.simulated_time.as_secs()));
    println!("events: {}", sum(|report| report.event_count));
    println!("acknowledged writes: {}", sum(|report| report.ack_count));
    println!("refused writes: {}", sum(|report| report.refusal_count));
    println!("refused after more than 5 s: {}", sum(|report| report.late_refusal_count));
    println!("unknown outcomes: {}", sum(|report| report.unknown_outcome_count));
    println!("published versions: {}", sum(|report| report.version_count));
    println!("withdrawals: {}", sum(|report| report.withdrawal_count));
    println!(
        "shared merges: {}, with a fallback: {}, cancelled: {}, failed: {}, outvoted owners: {}",
        sum(|report| report.sharing.merge_count),
        sum(|report| report.sharing.fallback_count),
        sum(|report| report.sharing.cancellation_count),
        sum(|report| report.sharing.failure_count),
        sum(|report| report.sharing.outvoted_count),
    );
    let owner_fault_count = sum(|report| report.sharing.owner_fault_counts.values().sum());
    println!("faults of an owner during a version: {owner_fault_count}");
    println!("decodings: {}", sum(|report| report.decoding_count));
    println!("bindings: {}", sum(|report| report.binding_count));
    println!("bindings of chained files: {}", sum(|report| report.chained_binding_count));
    println!("chained uploads: {}", sum(|report| report.chained_upload_count));
    println!("rebases: {}", sum(|report| report.rebase_count));
    println!("finalizations: {}", sum(|report| report.finalization_count));
    println!("evictions: {}", sum(|report| report.eviction_count));
    println!("shortages of headroom: {}", sum(|report| report.headroom_shortage_count));
    println!("shutdowns: {}", sum(|report| report.shutdown_count));
    println!("faults: {} {fault_counts:?}", fault_counts.values().sum::<u64>());
    println!("most links of a node: {}", get_maximum(|report| report.max_link_count as u64));
    println!("most idle B/s per node: {}", get_maximum(|report| report.idle_bytes_per_second));
    let join_time = reports.iter().map(|report| report.join_time).max();
    if let Some(time) = join_time.filter(|time| !time.is_zero()) {
        println!("longest join: {time:?}");
    }
    let long_merges = reports.iter().filter(|report| report.has_long_merges);
    if let Some(time) = long_merges.map(|report| report.convergence_time).max() {
        println!("longest convergence with long merges: {time:?}");
    }
    let reports = reports.iter().filter(|report| !report.has_long_merges);
    let mut times: Vec<_> = reports.map(|report| (report.convergence_time, report.seed)).collect();
    times.sort_unstable();
    let percentiles = [50, 99, 100].map(|percent| get_percentile(&times, percent));
    if let [Some((p50, _)), Some((p99, _)), Some((max, seed))] = percentiles {
        println!("convergence: p50 {p50:?}, p99 {p99:?}, max {max:?} (seed {seed})");
    }
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Run { first_seed, seeds, threads, overrides } => {
            rayon::ThreadPoolBuilder::new().num_threads(threads.unwrap_or(0)).build_global()?;
            let run_seed = |seed| {
                let result = run_scenario(overrides.create_scenario(seed), None);
                result.inspect_err(|violation| println!("seed {seed}: {violation}")).ok()
            };
            let seed_range = first_seed..first_seed.saturating_add(seeds);
            let reports: Vec<_> = seed_range.par_bridge().filter_map(run_seed).collect();
            print_summary(&reports);
            println!("{} of {seeds} seeds passed", reports.len());
            ensure!(reports.len() as u64 == seeds, "inspect a failure with `replay SEED --trace`");
        }
        Command::Replay { seed, trace, overrides } => {
            let scenario = overrides.create_scenario(seed);
            println!("{scenario:?}");
            print_summary(&[run_scenario(scenario, create_trace(trace))?]);
        }
        Command::Fuzz { input, trace } => {
            let bytes = std::fs::read(&input)
                .with_context(|| format!("cannot read {}", input.display()))?;
            println!("{} messages delivered", fuzz_messages(&bytes, create_trace(trace))?);
        }
        Command::SharedFleet { settings, trace } => {
            let print_report = |group, report| println!("{group:?}: {report}");
            measure_shared_fleet(&settings, create_trace(trace), print_report)?;
        }
        Command::Training { settings, trace } => {
            println!("{}", measure_training(&settings, create_trace(trace))?);
        }
        Command::ControlPlane(settings) => {
            measure_control_plane(&settings, |phase, report| println!("{phase:?}: {report}"))?;
        }
        Command::Fleet { settings, trace } => {
            ensure!(settings.min_rate <= settings.max_rate, "--min-rate exceeds --max-rate");
            println!("{}", measure_fleet(&settings, create_trace(trace))?);
        }
    }
    Ok(())
}
