//! The clock, the task queue and the hosts.

use std::{
    cmp::Ordering, collections::BinaryHeap, fmt, io::Write, ops::Range, sync::Arc, time::Duration,
};

use mergemesh_protocol::Identity;
use mergemesh_types::Hash;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::{
    Check, Report, Scenario, Violation,
    disk::Disk,
    driver::{Process, Upgrade},
    faults::Faults,
    meter::Meter,
    network::Network,
    oracle::Oracle,
    workload::Workload,
};

/// The wall clock at the start of a run.
pub(crate) const START_UNIX_MS: u64 = 1_800_000_000_000;
/// More tasks per node than this within one simulated second are a livelock.
const MAX_TASKS_PER_NODE_SECOND: u64 = 200_000;

pub(crate) type Task = Box<dyn FnOnce(&mut World)>;

/// Receives a line for every event, effect, fault and client request.
pub type Trace = Box<dyn Write>;

struct ScheduledTask {
    /// The time in nanoseconds, then the order of scheduling.
    key: (u64, u64),
    /// The node and start count of the process that runs the task, if one does.
    owner: Option<(usize, u32)>,
    task: Task,
}

impl Ord for ScheduledTask {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl PartialOrd for ScheduledTask {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ScheduledTask {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for ScheduledTask {}

pub(crate) struct Host {
    pub address: Arc<str>,
    pub region: Arc<str>,
    pub seed_nodes: Range<usize>,
    pub disk: Disk,
    pub process: Option<Box<Process>>,
    pub start_count: u32,
    /// The node ids that have run here since the last new node, that one included.
    pub started_ids: Vec<Hash>,
    /// A host without power neither refuses nor resets connections.
    pub is_powered: bool,
    /// A destroyed host never starts again.
    pub is_destroyed: bool,
    pub clock_offset_ms: i64,
}

impl Host {
    pub fn get_identity(&self) -> Identity {
        let (address, region) = (self.address.clone(), self.region.clone());
        Identity { node_id: self.disk.node_id, address, region }
    }
}

pub(crate) struct World {
    pub scenario: Scenario,
    pub rng: Xoshiro256PlusPlus,
    pub now: Duration,
    pub hosts: Vec<Host>,
    pub network: Network,
    pub faults: Faults,
    pub workload: Workload,
    pub upgrade: Upgrade,
    pub oracle: Oracle,
    pub report: Report,
    pub meter: Meter,
    /// The first violation, which ends the run.
    pub violation: Option<Violation>,
    trace: Option<Trace>,
    queue: BinaryHeap<ScheduledTask>,
    last_id: u64,
}

impl World {
    pub fn new(scenario: Scenario, trace: Option<Trace>) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(!scenario.seed);
        let network = Network::new(&scenario, &mut rng);
        let regions: Vec<Arc<str>> =
            (0..scenario.region_count).map(|region| format!("region{region}").into()).collect();
        let create_host = |node| Host {
            address: format!("node{node}").into(),
            region: regions[network.get_region(node)].clone(),
            seed_nodes: 0..scenario.seed_count,
            disk: Disk::new(scenario.create_node_id(node, Hash(rng.random()))),
            process: None,
            start_count: 0,
            started_ids: Vec::new(),
            is_powered: true,
            is_destroyed: false,
            clock_offset_ms: 0,
        };
        Self {
            hosts: (0..scenario.node_count).map(create_host).collect(),
            scenario,
            rng,
            now: Duration::ZERO,
            network,
            faults: Faults::default(),
            workload: Workload::default(),
            upgrade: Upgrade::default(),
            oracle: Oracle::default(),
            report: Report::default(),
            meter: Meter::default(),
            violation: None,
            trace,
            queue: BinaryHeap::new(),
            last_id: 0,
        }
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn list_nodes(&self) -> Range<usize> {
        0..self.hosts.len()
    }

    pub fn list_persistent_nodes(&self) -> Range<usize> {
        0..self.scenario.count_persistent_nodes()
    }

    pub fn is_ephemeral(&self, node: usize) -> bool {
        !self.list_persistent_nodes().contains(&node)
    }

    pub fn find_node(&self, address: &str) -> Option<usize> {
        address.strip_prefix("node")?.parse().ok().filter(|node| *node < self.hosts.len())
    }

    pub fn get_process(&mut self, node: usize) -> Option<&mut Process> {
        self.hosts[node].process.as_deref_mut()
    }

    pub fn iter_processes(&self) -> impl Iterator<Item = (usize, &Process)> {
        let hosts = self.hosts.iter().enumerate();
        hosts.filter_map(|(node, host)| Some((node, host.process.as_deref()?)))
    }

    fn enqueue_task(&mut self, delay: Duration, owner: Option<(usize, u32)>, task: Task) {
        let key = ((self.now + delay).as_nanos() as u64, self.allocate_id());
        self.queue.push(ScheduledTask { key, owner, task });
    }

    pub fn schedule_task(&mut self, delay: Duration, task: impl FnOnce(&mut Self) + 'static) {
        self.enqueue_task(delay, None, Box::new(task));
    }

    /// Schedules work of the node's current process. It waits during a pause, and a crash drops it.
    pub fn schedule_work(
        &mut self,
        node: usize,
        delay: Duration,
        task: impl FnOnce(&mut Self) + 'static,
    ) {
        self.enqueue_task(delay, Some((node, self.hosts[node].start_count)), Box::new(task));
    }

    pub fn advance_time(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.now + duration;
        let task_limit = self.report.task_count
            + MAX_TASKS_PER_NODE_SECOND * self.hosts.len() as u64 * (duration.as_secs() + 1);
        while self.violation.is_none()
            && self.queue.peek().is_some_and(|next| u128::from(next.key.0) <= end.as_nanos())
            && let Some(ScheduledTask { key, owner, task }) = self.queue.pop()
        {
            self.now = Duration::from_nanos(key.0);
            self.report.task_count += 1;
            if self.report.task_count > task_limit {
                self.report_violation(Check::NoStall, "the task count exceeds its limit".into());
            }
            if let Some((node, start_count)) = owner {
                let host = &mut self.hosts[node];
                let process = host.process.as_mut().filter(|_| host.start_count == start_count);
                let Some(process) = process else { continue };
                if let Some(paused_tasks) = &mut process.paused_tasks {
                    paused_tasks.push(task);
                    continue;
                }
            }
            task(self);
        }
        self.violation.clone().map_or(Ok(()), Err).inspect(|()| self.now = end)
    }

    pub fn report_violation(&mut self, check: Check, message: String) {
        if self.oracle.captured_messages.is_some() && check != Check::NoStall {
            return;
        }
        self.write_trace(None, format_args!("violation of {check:?}: {message}"));
        self.violation.get_or_insert(Violation { check, time: self.now, message });
    }

    pub fn write_trace(&mut self, node: Option<usize>, line: fmt::Arguments) {
        let Some(trace) = &mut self.trace else { return };
        let source = node.map_or("world", |node| &self.hosts[node].address);
        if writeln!(trace, "{:.6} {source} {line}", self.now.as_secs_f64()).is_err() {
            self.trace = None;
        }
    }

    /// Draws a value whose logarithm is uniform, so that every order of magnitude occurs.
    pub fn draw_log_uniform(&mut self, range: Range<f64>) -> f64 {
        range.start * (range.end / range.start).powf(self.rng.random())
    }

    pub fn draw_duration(&mut self, seconds: Range<f64>) -> Duration {
        Duration::from_secs_f64(self.draw_log_uniform(seconds))
    }

    /// Draws the gap between two arrivals of a Poisson process.
    pub fn draw_gap(&mut self, mean: Duration) -> Duration {
        draw_poisson_gap(&mut self.rng, mean)
    }

    pub fn draw_node(&mut self) -> usize {
        self.rng.random_range(self.list_nodes())
    }

    /// Returns true with `probability`. A probability of 0 consumes no random number.
    pub fn draw_bool(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.rng.random_bool(probability)
    }
}

pub(crate) fn draw_poisson_gap(rng: &mut Xoshiro256PlusPlus, mean: Duration) -> Duration {
    mean.mul_f64(-(1.0 - rng.random::<f64>()).ln())
}
