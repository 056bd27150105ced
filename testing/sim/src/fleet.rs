//! Measures the distribution of payloads in a fleet, also with slow nodes or a fault. The oracle still runs.

use std::{fmt, sync::Arc, time::Duration};

use mergemesh_protocol::{Member, WriteRequest};
use mergemesh_statistics::get_percentile;
use mergemesh_types::{BlobRef, Hash, Weight};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};

use crate::{
    Check, Scenario, Trace, Violation,
    network::Traffic,
    workload::Push,
    world::{START_UNIX_MS, World, draw_poisson_gap},
};

const TIMEOUT: Duration = Duration::from_secs(600);
/// Lets duplicate and temporary links close before the measurement.
const SETTLING_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, clap::Args)]
pub struct FleetSettings {
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(3..))]
    pub nodes: u32,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=4))]
    pub regions: u32,
    /// Give the regions 40%, 30%, 20% and 10% of the nodes
    #[arg(long)]
    pub uneven_regions: bool,
    #[arg(long, default_value = "10MB", value_parser = parse_size)]
    pub delta_size: u64,
    /// Draw each delta's size log-uniformly from here up to `--delta-size`
    #[arg(long, value_parser = parse_size)]
    pub min_delta_size: Option<u64>,
    /// The number of deltas, which are pushed and then retracted
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    pub pushes: u32,
    /// The number of earlier pushes, one at a time, which are not measured
    #[arg(long, default_value_t = 0)]
    pub warmup_pushes: u32,
    /// The mean gap between writes, which arrive as a Poisson process
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    pub gap: Duration,
    /// Each node's upload and download rates are drawn log-uniformly from here, per second
    #[arg(long, default_value = "35MB", value_parser = parse_size)]
    pub min_rate: u64,
    /// The upper end of the rates
    #[arg(long, default_value = "120MB", value_parser = parse_size)]
    pub max_rate: u64,
    /// The number of nodes that have `--slow-rate` instead, and get no client requests
    #[arg(long, default_value_t = 0)]
    pub slow_nodes: usize,
    #[arg(long, default_value = "20MB", value_parser = parse_size)]
    pub slow_rate: u64,
    /// Sending and receiving share one rate, as on a machine whose CPU limits its traffic
    #[arg(long)]
    pub half_duplex: bool,
    /// Make each link a first-in, first-out queue of up to this length, in which messages wait too
    #[arg(long, value_parser = humantime::parse_duration)]
    pub queue_limit: Option<Duration>,
    /// The number of nodes that are killed just before the pushes
    #[arg(long, default_value_t = 0)]
    pub killed_nodes: usize,
    /// Partition the regions for this long from 10 s before the pushes, and measure the heal
    #[arg(long, value_parser = humantime::parse_duration)]
    pub partition_time: Option<Duration>,
    /// Flows share a link in turns of this size; smaller is more exact and slower
    #[arg(long, default_value = "64KiB", value_parser = parse_size)]
    pub segment_size: u64,
    #[arg(long, default_value = "20ms", value_parser = humantime::parse_duration)]
    pub merge_time: Duration,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

fn parse_size(text: &str) -> Result<u64, String> {
    let size = parse_size::parse_size(text).map_err(|error| error.to_string())?;
    if size == 0 { Err("the size must be positive".to_owned()) } else { Ok(size) }
}

fn get_pushed_size(request: &WriteRequest) -> f64 {
    match request {
        WriteRequest::Push { payload, .. } => payload.size as f64,
        _ => 0.0,
    }
}

/// Times are sorted. Byte counts cover the pushes, and are in units of the bytes pushed.
#[derive(Clone, Debug)]
pub struct FleetReport {
    pub push_ack_times: Vec<Duration>,
    pub push_fleet_times: Vec<Duration>,
    /// The part of each time to fleet that exceeds the time of a first-in, first-out link at `--min-rate`.
    /// The slow nodes do not count.
    pub push_excess_times: Vec<Duration>,
    pub retraction_fleet_times: Vec<Duration>,
    /// The time of one delta through the slowest downlink, without latency or queueing.
    pub transfer_floor: Duration,
    pub mean_received: f64,
    pub max_received: f64,
    pub max_sent: f64,
    /// For each region, relative to the bytes pushed through other regions.
    pub region_ingress: Vec<f64>,
    pub control_bytes_per_node_and_push: u64,
    pub max_link_count: usize,
    pub backup_import_count: u64,
    pub hedged_chunk_count: u64,
    /// From the end of the partition until the fleet serves every push.
    pub heal_time: Option<Duration>,
}

pub fn measure_fleet(
    settings: &FleetSettings,
    trace: Option<Trace>,
) -> Result<FleetReport, Violation> {
    let scenario = Scenario {
        region_count: settings.regions.min(settings.nodes) as usize,
        has_uneven_regions: settings.uneven_regions,
        link_rates: settings.min_rate as f64..settings.max_rate as f64,
        segment_size: settings.segment_size,
        is_decoding: false,
        disk_stall_probability: 0.0,
        merge_time: settings.merge_time,
        ..Scenario::create_scale_test(settings.seed, settings.nodes as usize)
    };
    World::new(scenario, trace).catch_panic(|world| world.measure_writes(settings))
}

impl World {
    /// Starts every node with the complete member list, which costs no quadratic flood of joins.
    pub fn start_joined_fleet(&mut self) -> Result<(), Violation> {
        let create_member = |identity| Arc::new(Member::new(identity, START_UNIX_MS));
        let members: Arc<[_]> =
            self.hosts.iter().map(|host| create_member(host.get_identity())).collect();
        for node in self.list_nodes() {
            self.hosts[node].disk.members = members.clone();
            self.start_process(node);
        }
        self.run_for(SETTLING_TIME)?;
        self.wait_until(Check::Convergence, TIMEOUT, Self::check_readiness).map(drop)
    }

    /// Sends `requests` through random ones of `entry_nodes`, and waits until the fleet serves them all.
    fn send_requests(
        &mut self,
        requests: Vec<WriteRequest>,
        entry_nodes: &[usize],
        mean_gap: Duration,
        rng: &mut Xoshiro256PlusPlus,
    ) -> Result<(), Violation> {
        self.workload.acks.clear();
        let request_count = requests.len();
        for request in requests {
            let node = entry_nodes[rng.random_range(0..entry_nodes.len())];
            let gap = draw_poisson_gap(rng, mean_gap);
            self.run_for(gap)?;
            self.send_request(node, request, 0);
        }
        self.wait_until(Check::Convergence, TIMEOUT, |world| match world.workload.acks.len() {
            ack_count if ack_count == request_count => world.check_convergence(),
            ack_count => Err(format!("{ack_count} of {request_count} writes are acknowledged")),
        })?;
        Ok(())
    }

    /// Returns the sorted times from each acknowledged write's first byte until `get_end`.
    fn list_times(&self, get_end: impl Fn(&Hash, Duration) -> Duration) -> Vec<Duration> {
        let acks = self.workload.acks.iter();
        let mut times: Vec<_> = acks
            .map(|ack| get_end(&ack.subject_id, ack.time) - ack.attempt.first_byte_time)
            .collect();
        times.sort_unstable();
        times
    }

    fn measure_writes(&mut self, settings: &FleetSettings) -> Result<FleetReport, Violation> {
        let impaired_count = settings.slow_nodes + settings.killed_nodes;
        let impaired_nodes = self.list_nodes().sample(&mut self.rng, impaired_count);
        let (slow_nodes, killed_nodes) = impaired_nodes.split_at(settings.slow_nodes);
        let entry_nodes =
            Vec::from_iter(self.list_nodes().filter(|node| !impaired_nodes.contains(node)));
        for (node, interface) in self.network.interfaces.iter_mut().enumerate() {
            interface.is_half_duplex = settings.half_duplex;
            if slow_nodes.contains(&node) {
                (interface.upload_rate, interface.download_rate) =
                    (settings.slow_rate as f64, settings.slow_rate as f64);
            } else if settings.half_duplex {
                interface.upload_rate = interface.download_rate;
            }
        }
        self.oracle.versions.slow_nodes = slow_nodes.to_vec();
        self.network.queue_limit = settings.queue_limit;
        self.start_joined_fleet()?;
        let pool_id = self.create_pool_everywhere("measured")?;
        // A change of the protocol must not change the load.
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(settings.seed);
        let create_push = |_| {
            let size = settings.min_delta_size.map_or(settings.delta_size, |min_size| {
                let ratio = settings.delta_size as f64 / min_size as f64;
                (min_size as f64 * ratio.powf(rng.random())) as u64
            });
            let payload = BlobRef { hash: Hash(rng.random()), size };
            Push { pool_id, payload, revision: 0, weight: Weight::ONE, team: 0 }
        };
        let mut pushes =
            Vec::from_iter((0..settings.pushes + settings.warmup_pushes).map(create_push));
        for push in pushes.split_off(settings.pushes as usize) {
            self.send_requests(
                vec![push.create_request(Some(0))],
                &entry_nodes,
                settings.gap,
                rng,
            )?;
        }
        for &node in killed_nodes {
            self.observe_disturbance();
            self.stop_process(node, false);
        }
        let partition_end = settings.partition_time.map(|duration| self.now + duration);
        if let Some(duration) = settings.partition_time {
            self.partition_regions(self.scenario.region_count, duration);
            self.run_for(2 * SETTLING_TIME)?;
        }
        self.network.region_ingress.fill(0);
        self.network
            .interfaces
            .iter_mut()
            .for_each(|interface| interface.traffic = Traffic::default());
        self.send_requests(
            pushes.iter().map(|push| push.create_request(Some(0))).collect(),
            &entry_nodes,
            settings.gap,
            rng,
        )?;
        let mut report = self.summarize_pushes(settings);
        let last_addition = self.oracle.versions.last_addition.values().max().copied();
        report.heal_time =
            last_addition.zip(partition_end).map(|(last, end)| last.saturating_sub(end));
        self.send_requests(
            pushes.iter().map(Push::create_retraction).collect(),
            &entry_nodes,
            settings.gap,
            rng,
        )?;
        report.retraction_fleet_times =
            self.list_times(|id, _| self.oracle.versions.last_removal[id]);
        Ok(report)
    }

    /// Returns the sorted times by which the pushes were later than over a link of `rate` bytes a second.
    fn list_excess_times(&self, rate: u64) -> Vec<Duration> {
        let mut acks = Vec::from_iter(&self.workload.acks);
        acks.sort_by_key(|ack| ack.attempt.first_byte_time);
        let mut link_end = Duration::ZERO;
        let mut times = Vec::from_iter(acks.into_iter().map(|ack| {
            link_end = link_end.max(ack.attempt.first_byte_time)
                + Duration::from_secs_f64(get_pushed_size(&ack.attempt.request) / rate as f64);
            self.oracle.versions.last_fast_addition[&ack.subject_id].saturating_sub(link_end)
        }));
        times.sort_unstable();
        times
    }

    fn summarize_pushes(&self, settings: &FleetSettings) -> FleetReport {
        let (interfaces, delta_size) = (&self.network.interfaces, settings.delta_size as f64);
        let sum_sizes = |excluded_region: Option<usize>| -> f64 {
            let attempts = self.workload.acks.iter().map(|ack| &ack.attempt);
            let attempts =
                attempts.filter(|it| Some(self.network.get_region(it.node)) != excluded_region);
            attempts.map(|attempt| get_pushed_size(&attempt.request)).sum()
        };
        let pushed_size = sum_sizes(None);
        let list_counts = |select: fn(&Traffic) -> u64| {
            interfaces.iter().map(move |interface| select(&interface.traffic))
        };
        let get_maximum = |select| list_counts(select).max().unwrap_or(0) as f64 / pushed_size;
        let total_received: u64 = list_counts(|traffic| traffic.payload_received).sum();
        let total_control: u64 = list_counts(|traffic| traffic.control_sent).sum();
        let slowest_rate =
            interfaces.iter().map(|interface| interface.download_rate).fold(f64::MAX, f64::min);
        let get_ingress = |(region, size): (usize, &u64)| {
            let remote_size = sum_sizes(Some(region));
            *size as f64 / if remote_size > 0.0 { remote_size } else { delta_size }
        };
        let iter_counters =
            || self.iter_processes().map(|(_, process)| process.core.get_counters());
        FleetReport {
            push_ack_times: self.list_times(|_, ack_time| ack_time),
            push_fleet_times: self.list_times(|id, _| self.oracle.versions.last_addition[id]),
            push_excess_times: self.list_excess_times(settings.min_rate),
            retraction_fleet_times: Vec::new(),
            transfer_floor: Duration::from_secs_f64(delta_size / slowest_rate),
            mean_received: total_received as f64 / pushed_size / f64::from(settings.nodes - 1),
            max_received: get_maximum(|traffic| traffic.payload_received),
            max_sent: get_maximum(|traffic| traffic.payload_sent),
            region_ingress: self
                .network
                .region_ingress
                .iter()
                .enumerate()
                .map(get_ingress)
                .collect(),
            control_bytes_per_node_and_push: total_control
                / u64::from(settings.nodes)
                / u64::from(settings.pushes),
            max_link_count: self.report.max_link_count,
            backup_import_count: iter_counters().map(|counters| counters.backup_imports).sum(),
            hedged_chunk_count: iter_counters().map(|counters| counters.hedged_chunks).sum(),
            heal_time: None,
        }
    }
}

impl fmt::Display for FleetReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = [
            ("push acknowledgement", &self.push_ack_times),
            ("push time to fleet", &self.push_fleet_times),
            ("  beyond a FIFO link", &self.push_excess_times),
            ("retraction time to fleet", &self.retraction_fleet_times),
        ];
        for (name, times) in rows {
            let [p50, p99, max] = [50, 99, 100].map(|percent| {
                get_percentile(times, percent).expect("the run had writes").as_secs_f64()
            });
            let count = times.len();
            writeln!(
                formatter,
                "{name:<26}p50 {p50:.3} s, p99 {p99:.3} s, max {max:.3} s, count {count}"
            )?;
        }
        let Self { mean_received, max_received, max_sent, region_ingress, .. } = self;
        let floor = self.transfer_floor.as_secs_f64();
        writeln!(formatter, "delta on slowest downlink {floor:.3} s")?;
        writeln!(
            formatter,
            "payload received per node mean {mean_received:.3}x, max {max_received:.3}x"
        )?;
        writeln!(formatter, "payload sent per node     max {max_sent:.3}x")?;
        writeln!(formatter, "payload into each region  {region_ingress:.2?}x")?;
        writeln!(
            formatter,
            "control bytes per node    {} per push",
            self.control_bytes_per_node_and_push
        )?;
        let Self { backup_import_count, hedged_chunk_count, .. } = self;
        writeln!(
            formatter,
            "backup imports            {backup_import_count}, hedged chunks {hedged_chunk_count}"
        )?;
        if let Some(time) = self.heal_time {
            writeln!(formatter, "heal                      {:.3} s", time.as_secs_f64())?;
        }
        write!(formatter, "links per node            max {}", self.max_link_count)
    }
}
