//! The load of the benchmark `train-local`: writes arrive on a schedule, whatever the fleet is doing.

use std::{fmt, time::Duration};

use mergemesh_statistics::get_percentile;
use mergemesh_types::derive_contribution_id;
use rand::{RngExt, seq::IndexedRandom};

use super::{GroupReport, TIMEOUT, Write, Writer};
use crate::{Check, Scenario, Sharing, SharingReport, Trace, Violation, world::World};

const MEAN_WRITE_GAP: Duration = Duration::from_secs(5);
const BURST_TIME: Duration = Duration::from_secs(3);
/// With 4 writes in a mean burst, half of all writes are in bursts.
const BURST_SHARE: f64 = 0.2;
const RETRACTION_SHARE: f64 = 0.1;
/// Sizes are uniform in their logarithm, which gives a mean of 18 MB.
const PAYLOAD_SIZES: [f64; 2] = [1e6, 80e6];
const LINK_RATE: f64 = 30e6;
const MAX_CORE_COUNT: u32 = 8;
const PAUSE_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ProposerFault {
    Kill,
    PowerLoss,
    /// For 30 s
    Pause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum SlowResource {
    Link,
    Processor,
    /// The process is paused. It needs `--slow-seconds`
    Process,
}

#[derive(Clone, Debug, clap::Args)]
pub struct TrainingSettings {
    /// The number of nodes, of which four regions have 40%, 30%, 20% and 10%
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(4..))]
    pub nodes: u32,
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..=200))]
    pub writes: u32,
    /// Multiplies the model and its patches, and up to 8 times the cores and the link rate
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=32))]
    pub model_factor: u32,
    /// Multiplies the time of computing stripes and applying patches
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub cost_factor: u32,
    /// Each member selects its sets alone
    #[arg(long)]
    pub without_cuts: bool,
    /// Strikes a cell's proposer in the middle of the load
    #[arg(long)]
    pub proposer_fault: Option<ProposerFault>,
    /// Reduces this resource of the last nodes, which are timed separately
    #[arg(long, conflicts_with = "proposer_fault")]
    pub slow_resource: Option<SlowResource>,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=3))]
    pub slow_node_count: u32,
    /// Divides the slow resource
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    pub slow_factor: u32,
    /// The nodes alternate between this many normal and slow seconds [default: they stay slow]
    #[arg(long, required_if_eq("slow_resource", "process"), value_parser = clap::value_parser!(u64).range(1..))]
    pub slow_seconds: Option<u64>,
    /// Nodes delete a replaced payload at once, as on a full disk
    #[arg(long)]
    pub without_retention: bool,
    /// It selects the same writes for any number of nodes
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

pub struct TrainingReport {
    /// Its times are those of the pushes.
    pub group: GroupReport,
    pub max_retraction_time: Duration,
    /// From each push until the last faulty node serves it. They are sorted.
    pub faulty_times: Vec<Duration>,
}

pub fn measure_training(
    settings: &TrainingSettings,
    trace: Option<Trace>,
) -> Result<TrainingReport, Violation> {
    // A BF16 model of 0.5 GB with 40 slots, on one core.
    let core_count = settings.model_factor.min(MAX_CORE_COUNT);
    let scale_time =
        |time: Duration| time * settings.cost_factor * settings.model_factor / core_count;
    let link_rate = LINK_RATE * f64::from(core_count);
    let sharing = Sharing {
        model_size: 500_000_000 * u64::from(settings.model_factor),
        patch_size: 25_000_000 * u64::from(settings.model_factor),
        warm_time: scale_time(Duration::from_secs(1)),
        apply_time: scale_time(Duration::from_millis(200)),
        verification_time: Duration::from_millis(100),
        local_probability: 0.0,
        has_cuts: !settings.without_cuts,
    };
    let mut scenario = Scenario {
        has_uneven_regions: true,
        link_rates: link_rate..link_rate + 1.0,
        segment_size: (128 << 10) * u64::from(core_count),
        is_decoding: false,
        disk_stall_probability: 0.0,
        merge_time: sharing.warm_time * 13,
        sharing: Some(sharing),
        ..Scenario::create_scale_test(settings.seed, settings.nodes as usize)
    };
    if settings.without_retention {
        scenario.retention.replaced_period = Duration::ZERO;
    }
    World::new(scenario, trace).catch_panic(|world| world.run_training(settings))
}

impl Writer {
    /// Returns each write with its delay, and with whether it is a retraction.
    fn create_schedule(&mut self, write_count: usize) -> Vec<(Duration, Write, bool)> {
        let (mut schedule, mut group_time) = (Vec::new(), Duration::ZERO);
        let mean_group_gap = MEAN_WRITE_GAP.mul_f64(1.0 + 3.0 * BURST_SHARE);
        while schedule.len() < write_count {
            group_time += mean_group_gap.mul_f64(-(1.0 - self.rng.random::<f64>()).ln());
            let is_burst = self.rng.random_bool(BURST_SHARE);
            for _ in 0..if is_burst { self.rng.random_range(3..=5) } else { 1 } {
                let delay = group_time + BURST_TIME.mul_f64(self.rng.random());
                // The next slot has the oldest push, which every node serves.
                let is_retraction = self.rng.random_bool(RETRACTION_SHARE);
                let write =
                    match is_retraction.then(|| self.slots.remove(&self.next_slot)).flatten() {
                        Some(push) => {
                            let id = derive_contribution_id(&push.payload.hash, 0);
                            (delay, (push.create_retraction(), id), true)
                        }
                        None => {
                            let [min, max] = PAYLOAD_SIZES.map(f64::ln);
                            let size = self.rng.random_range(min..max).exp() as u64;
                            (delay, self.create_replacement(size), false)
                        }
                    };
                schedule.push(write);
            }
        }
        schedule
    }
}

impl World {
    fn set_link_rate(&mut self, node: usize, rate: f64) {
        let interface = &mut self.network.interfaces[node];
        (interface.upload_rate, interface.download_rate) = (rate, rate);
    }

    /// Divides `resource` of the faulty nodes by `factor`. A factor of 1 restores it.
    fn set_slow_factor(&mut self, resource: SlowResource, factor: u32) {
        for node in self.oracle.versions.faulty_nodes.clone() {
            match resource {
                SlowResource::Link => {
                    self.set_link_rate(node, self.scenario.link_rates.start / f64::from(factor))
                }
                SlowResource::Processor => _ = self.meter.slow_processors.insert(node, factor),
                SlowResource::Process if factor > 1 => self.pause_process(node),
                SlowResource::Process => self.resume_process(node),
            }
            self.observe_slowdown(node, TIMEOUT);
        }
    }

    fn run_with_slow_nodes(
        &mut self,
        settings: &TrainingSettings,
        resource: SlowResource,
        duration: Duration,
    ) -> Result<(), Violation> {
        let (end_time, interval) =
            (self.now + duration, settings.slow_seconds.map(Duration::from_secs));
        while self.now < end_time {
            self.run_for(interval.unwrap_or_default())?;
            self.set_slow_factor(resource, settings.slow_factor);
            self.run_for(interval.unwrap_or(duration))?;
            self.set_slow_factor(resource, 1);
        }
        Ok(())
    }

    fn run_training(&mut self, settings: &TrainingSettings) -> Result<TrainingReport, Violation> {
        self.report.has_long_merges = true;
        self.start_joined_fleet()?;
        let writer = &mut self.fill_slots(settings.seed, self.list_nodes().collect())?;
        let proposer = settings.proposer_fault.and(self.meter.last_proposer);
        let slow_count = settings.slow_resource.map_or(0, |_| settings.slow_node_count as usize);
        let faulty_nodes =
            Vec::from_iter((self.hosts.len() - slow_count..self.hosts.len()).chain(proposer));
        writer.entry_nodes.retain(|node| !faulty_nodes.contains(node));
        self.report.sharing = SharingReport::default();
        self.workload.acks.clear();

        let (schedule, mut starts) = (writer.create_schedule(settings.writes as usize), Vec::new());
        if let Some((node, fault)) = proposer.zip(settings.proposer_fault) {
            let delay = schedule[schedule.len() / 2].0;
            self.schedule_task(delay, move |world| match fault {
                ProposerFault::Kill => world.stop_process(node, false),
                ProposerFault::PowerLoss => world.stop_process(node, true),
                ProposerFault::Pause => {
                    world.pause_process(node);
                    world.observe_slowdown(node, PAUSE_TIME);
                    world.schedule_task(PAUSE_TIME, move |world| world.resume_process(node));
                }
            });
        }
        self.oracle.versions.faulty_nodes = faulty_nodes;
        let load_time = schedule.iter().map(|(delay, ..)| *delay).max().unwrap_or_default();
        for (delay, (request, contribution_id), is_retraction) in schedule {
            let node = *writer.entry_nodes.choose(&mut writer.rng).expect("most nodes run");
            starts.push((contribution_id, self.now + delay, is_retraction));
            self.schedule_task(delay, move |world| world.send_request(node, request, 0));
        }
        match settings.slow_resource {
            Some(resource) => {
                self.run_with_slow_nodes(settings, resource, load_time + PAUSE_TIME)?
            }
            None => self.run_for(load_time)?,
        }
        self.wait_until(Check::Convergence, TIMEOUT, |world| world.check_writes(starts.len()))?;

        let (mut group, mut max_retraction_time) = (GroupReport::default(), Duration::ZERO);
        let mut faulty_times = Vec::new();
        for (id, start_time, is_retraction) in starts {
            let versions = &self.oracle.versions;
            if is_retraction {
                // In a burst, the slot's next push may have replaced it before its retraction began.
                let time = versions.last_removal[&id].saturating_sub(start_time);
                max_retraction_time = max_retraction_time.max(time);
            } else {
                group.fleet_times.push(versions.last_addition[&id] - start_time);
                faulty_times
                    .extend(versions.last_faulty_addition.get(&id).map(|it| *it - start_time));
            }
        }
        group.fleet_times.sort_unstable();
        faulty_times.sort_unstable();
        group.set_counts = self.take_set_counts();
        group.set_counts.sort_unstable();
        group.node_group_count = settings.nodes;
        group.sharing = self.report.sharing.clone();
        Ok(TrainingReport { group, max_retraction_time, faulty_times })
    }
}

impl fmt::Display for TrainingReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { group, max_retraction_time, faulty_times } = self;
        write!(
            formatter,
            "{group}; retractions max {:.1} s; cut messages per node {}",
            max_retraction_time.as_secs_f64(),
            group.sharing.cut_message_count / u64::from(group.node_group_count),
        )?;
        let percentiles = [50, 90, 100].map(|percent| get_percentile(faulty_times, percent));
        let [Some(p50), Some(p90), Some(max)] =
            percentiles.map(|it| it.map(|time| time.as_secs_f64()))
        else {
            return Ok(());
        };
        write!(formatter, "; faulty nodes p50 {p50:.1} s, p90 {p90:.1} s, max {max:.1} s")
    }
}
