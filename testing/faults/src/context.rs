//! What a scenario works with: the cluster, the background load, seeded choices and assertions.

use std::{
    fmt::Display,
    ops::Range,
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

use anyhow::Result;
use mergemesh_harness::{
    client::Client,
    clock::{get_time, to_seconds},
    cluster::LocalCluster,
    deltas::DeltaKey,
    faults::FaultKind,
    load::PreparedLoad,
    recorder::{FaultId, Recorder},
    run::Run,
    schedule::build_schedule,
};
use parking_lot::Mutex;
use rand::{
    RngExt, SeedableRng,
    distr::uniform::{SampleRange, SampleUniform},
    rngs::Xoshiro256PlusPlus,
    seq::SliceRandom,
};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::{
    disk::{SimulatedDisk, XfsDisk},
    scenarios::Setup,
};

/// Above every delta index of the background load.
const FIRST_DELTA_INDEX: u32 = 1 << 30;

pub struct Context {
    pub run: Run,
    /// One for each node, or none if the scenario uses the real file system.
    pub disks: Vec<SimulatedDisk>,
    /// With `--xfs`, these replace `disks`.
    pub xfs_disks: Vec<XfsDisk>,
    pub setup: Setup,
    rng: Mutex<Xoshiro256PlusPlus>,
    next_delta_index: AtomicU32,
    load: Mutex<Option<(CancellationToken, JoinHandle<Result<()>>)>>,
    failures: Mutex<Vec<String>>,
}

/// A fault in the history, which ends when this is dropped.
pub struct RecordedFault<'a>(&'a Recorder, Option<FaultId>);

impl Drop for RecordedFault<'_> {
    fn drop(&mut self) {
        self.1.take().into_iter().for_each(|id| self.0.end_fault(id));
    }
}

impl Context {
    pub fn new(run: Run, setup: Setup, uses_xfs: bool) -> Result<Self> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(setup.options.workload.seed);
        let disk_count = if setup.has_simulated_disks { setup.cluster.node_count } else { 0 };
        let (disk_count, xfs_count) = if uses_xfs { (0, disk_count) } else { (disk_count, 0) };
        let create_xfs_disk = |node| XfsDisk::create(run.get_cluster().get_data_directory(node));
        let create_disk = |node| {
            let path = run.get_cluster().get_data_directory(node);
            SimulatedDisk::create(path, Xoshiro256PlusPlus::from_rng(&mut rng))
        };
        Ok(Self {
            disks: (0..disk_count).map(create_disk).collect::<Result<_>>()?,
            xfs_disks: (0..xfs_count).map(create_xfs_disk).collect::<Result<_>>()?,
            run,
            setup,
            rng: rng.into(),
            next_delta_index: FIRST_DELTA_INDEX.into(),
            load: None.into(),
            failures: Mutex::default(),
        })
    }

    pub fn get_cluster(&self) -> &LocalCluster {
        self.run.get_cluster()
    }

    pub fn get_client(&self) -> &Client {
        &self.run.client
    }

    pub fn log_step(&self, step: impl Display) {
        println!("{:.3} {step}", to_seconds(get_time()));
    }

    /// Fails the scenario unless `is_satisfied`, but lets it continue.
    pub fn require(&self, is_satisfied: bool, describe: impl FnOnce() -> String) {
        if !is_satisfied {
            let failure = describe();
            self.log_step(format!("FAILURE: {failure}"));
            self.failures.lock().push(failure);
        }
    }

    pub fn take_failures(&self) -> Vec<String> {
        std::mem::take(&mut self.failures.lock())
    }

    pub fn record_fault(&self, kind: FaultKind) -> RecordedFault<'_> {
        let recorder = &self.get_client().recorder;
        RecordedFault(recorder, Some(recorder.start_fault(kind)))
    }

    /// Returns `quick` in the quick suite, and otherwise `full`.
    pub fn select_by_suite<T>(&self, quick: T, full: T) -> T {
        if self.setup.is_quick { quick } else { full }
    }

    pub fn start_load(&self) {
        let (client, stop) = (self.run.client.clone(), CancellationToken::new());
        let load = PreparedLoad::new(build_schedule(&client.workload, client.fleet.nodes.len()));
        let task_stop = stop.clone();
        let task = async move { load.play_until(&client, get_time(), &task_stop).await };
        *self.load.lock() = Some((stop, tokio::spawn(task)));
    }

    /// Stops the background load, and waits for its requests in flight.
    pub async fn stop_load(&self) -> Result<()> {
        let Some((stop, task)) = self.load.lock().take() else { return Ok(()) };
        self.require(!task.is_finished(), || "precondition: the load ended early".into());
        self.log_step("stop the load");
        stop.cancel();
        task.await?
    }

    pub fn create_delta_key(&self, variant: fn(u32) -> DeltaKey) -> DeltaKey {
        variant(self.allocate_index())
    }

    /// Returns an index of a delta or a slot that neither the load nor the scenario has used.
    pub fn allocate_index(&self) -> u32 {
        self.next_delta_index.fetch_add(1, Ordering::Relaxed)
    }

    pub fn list_nodes(&self) -> Vec<usize> {
        (0..self.setup.cluster.node_count).collect()
    }

    /// Returns all nodes in a random order.
    pub fn shuffle_nodes(&self) -> Vec<usize> {
        let mut nodes = self.list_nodes();
        nodes.shuffle(&mut self.rng.lock());
        nodes
    }

    pub fn list_other_nodes(&self, excluded: &[usize]) -> Vec<usize> {
        self.list_nodes().into_iter().filter(|node| !excluded.contains(node)).collect()
    }

    pub fn draw_value<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.rng.lock().random_range(range)
    }

    /// Returns a generator whose use, which may depend on timing, does not shift later choices.
    pub fn fork_rng(&self) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::from_rng(&mut *self.rng.lock())
    }

    pub async fn sleep_randomly(&self, seconds: Range<f64>) {
        sleep_seconds(self.draw_value(seconds)).await;
    }
}

pub async fn sleep_seconds(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
}
