//! Runs the state machine. Any task or thread locks it to deliver an event, and dispatches the
//! resulting effects before it unlocks. Dispatching never blocks: it only queues, spawns or
//! changes memory. The driver alone locks the state: components reach it through `hosts`, and the
//! service layer through `requests` and `conditions`.

mod conditions;
mod effects;
mod hosts;
mod old_records;
mod requests;
mod waiters;

use std::{
    collections::HashMap,
    hint::spin_loop,
    io,
    mem::take,
    ops::{Deref, DerefMut},
    sync::{Arc, LazyLock, Mutex, MutexGuard, OnceLock, PoisonError, TryLockError, Weak, mpsc},
    task::Waker,
    time::{Duration, Instant, SystemTime},
};

use mergemesh_crdt::{Record, SharedArchive, is_read_interrupted, is_read_interruptible};
use mergemesh_protocol::{
    Config, Core, Event, Identity, LatencyHistogram, LinkId, Now, QueryId, QueryResult,
    ReplayedRecords, RequestId, RestoredState, RetentionConfig, WriteAck, WriteError,
};
use mergemesh_types::Hash;
use tokio::{
    net::TcpListener,
    runtime::Handle,
    sync::{Notify, oneshot, watch},
};

pub(crate) use self::{
    conditions::StateCondition,
    requests::{WriteGuard, WriteResult},
};
use self::{
    hosts::DriverHandle,
    waiters::{Signal, Waiters},
};
use crate::{
    archive::Archive,
    config::NodeConfig,
    disk::Disk,
    memory,
    merger::Merger,
    prefault::prefault_while_idle,
    retention_limit::RetentionLimit,
    space::Space,
    storage::Storage,
    threads::{DeferredWakeups, Tasks, run_wakeup},
    transport::{self, LinkHandle, Transport},
    versions::PoolVersions,
};

/// Attempts to lock the state before a thread sleeps, since most events take less time than a sleep
/// and a wakeup. On one core, the lock's holder cannot run meanwhile.
static LOCK_ATTEMPT_COUNT: LazyLock<usize> = LazyLock::new(|| {
    if std::thread::available_parallelism().is_ok_and(|count| count.get() > 1) { 100 } else { 0 }
});

/// A shorter hold of the lock has derived too few entries from old records to be worth a check.
const LONG_HOLD_TIME: Duration = Duration::from_micros(500);

/// Starts to compute the answer to a question of the fleet. It is called with the state locked.
type QueryHandler = Box<dyn Fn(QueryId, Vec<u8>) + Send + Sync>;

#[derive(Clone)]
pub(crate) struct Components {
    pub disk: Arc<Disk>,
    pub tasks: Tasks,
    pub transport: Arc<Transport>,
    space: Arc<Space>,
    pub storage: Arc<Storage>,
    pub merger: Arc<Merger>,
    pub archive: Arc<Archive>,
}

pub(crate) struct Driver {
    retention_limit: RetentionLimit,
    components: Components,
    query_handler: OnceLock<QueryHandler>,
    state: Mutex<State>,
    record_archive: SharedArchive,
    start: Instant,
    timer_change: Arc<Notify>,
    publication: Arc<Notify>,
}

pub(crate) struct State {
    pub core: Core,
    pub pools: HashMap<Hash, PoolVersions>,
    pub lock_hold_times: LatencyHistogram,
    /// Whether a holder of the lock has panicked. The mutex's own flag also counts an interrupted read.
    is_poisoned: bool,
    links: HashMap<LinkId, LinkHandle>,
    write_waiters: HashMap<RequestId, oneshot::Sender<Result<WriteAck, WriteError>>>,
    refresh_waiters: HashMap<RequestId, oneshot::Sender<()>>,
    query_waiters: HashMap<RequestId, oneshot::Sender<QueryResult>>,
    waiters: Waiters<StateCondition>,
    /// Of the conditions that were met under this lock.
    met_signals: Vec<Arc<Signal>>,
    /// Wakes the requests in progress when a revocation has been stored.
    revocation_count: watch::Sender<usize>,
    /// The results of effects that needed no I/O, until all pending effects are dispatched.
    immediate_events: Vec<Event>,
    /// Numbers links and requests.
    last_id: u64,
    timer_deadline: Duration,
    /// The tasks of the connections whose outbox was filled under this lock.
    message_wakers: Vec<Waker>,
    chunk_wakers: Vec<Waker>,
}

/// Wakes tasks and threads after it unlocks. A thread that is woken earlier preempts this one and
/// blocks on the lock, and a connection's task sends only the first message.
struct StateGuard<'a> {
    /// `None` only during the drop.
    state: Option<MutexGuard<'a, State>>,
    driver: &'a Driver,
    lock_time: Instant,
    was_panicking: bool,
    _wakeups: DeferredWakeups,
}

impl Deref for StateGuard<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        self.state.as_ref().expect("only the drop unlocks")
    }
}

impl DerefMut for StateGuard<'_> {
    fn deref_mut(&mut self) -> &mut State {
        self.state.as_mut().expect("only the drop unlocks")
    }
}

impl Drop for StateGuard<'_> {
    fn drop(&mut self) {
        self.is_poisoned |=
            !self.was_panicking && std::thread::panicking() && !is_read_interrupted();
        let (message_wakers, chunk_wakers) =
            (take(&mut self.message_wakers), take(&mut self.chunk_wakers));
        let met_signals = take(&mut self.met_signals);
        let mut hold_time = self.lock_time.elapsed();
        if hold_time > LONG_HOLD_TIME {
            self.core.limit_history_cache();
            hold_time = self.lock_time.elapsed();
        }
        self.lock_hold_times.add_sample(hold_time);
        self.state = None;
        if message_wakers.len() > 1 && transport::is_bulk_thread() {
            // One task wakes the others on their own runtime, which costs one thread switch in all.
            let runtime = &self.driver.components.tasks.runtime;
            runtime.spawn(async { message_wakers.into_iter().for_each(Waker::wake) });
        } else {
            message_wakers.into_iter().for_each(Waker::wake);
        }
        chunk_wakers.into_iter().for_each(Waker::wake);
        met_signals.into_iter().for_each(|signal| signal.notify_waiters(true));
    }
}

impl StateGuard<'_> {
    fn handle_event(&mut self, event: Event) {
        self.handle_events([event]);
    }

    /// Delivers `events` and dispatches their effects, until no result is left to deliver.
    fn handle_events(&mut self, events: impl IntoIterator<Item = Event>) {
        assert!(!is_read_interruptible(), "an interruptible read must not deliver an event");
        let (driver, state) = (self.driver, &mut **self);
        if driver.components.tasks.is_shut_down() {
            return;
        }
        state.core.handle_events(read_clocks(driver.start), events);
        loop {
            while let Some(effect) = state.core.poll_effect() {
                driver.dispatch_effect(state, effect);
            }
            if state.immediate_events.is_empty() {
                break;
            }
            state.core.handle_events(read_clocks(driver.start), state.immediate_events.drain(..));
        }
        let is_met = |condition: &StateCondition| condition.is_met(&state.core, &state.pools);
        state.met_signals.extend(state.waiters.take_signals(is_met));
        let count = state.core.get_revocations().get_count();
        state.revocation_count.send_if_modified(|known| std::mem::replace(known, count) != count);
        if state.core.poll_timeout() < state.timer_deadline {
            state.timer_deadline = Duration::ZERO;
            let timer_change = driver.timer_change.clone();
            run_wakeup(move || timer_change.notify_one());
        }
    }
}

impl State {
    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

fn read_clocks(start: Instant) -> Now {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { elapsed: start.elapsed(), unix_ms: unix_time.as_millis() as u64 }
}

impl Driver {
    /// Also returns the queue for [`Storage::start_record_log`].
    pub fn new(
        config: &NodeConfig,
        identity: &Identity,
        disk: Disk,
        records: ReplayedRecords,
        restored: RestoredState,
    ) -> io::Result<(Arc<Self>, mpsc::Receiver<Vec<Record>>)> {
        let start = Instant::now();
        let retention_limit = RetentionLimit::new(&disk, config.retention_percent.into())?;
        let core_config = Config {
            identity: identity.clone(),
            seeds: config.seeds.iter().map(|seed| seed.as_str().into()).collect(),
            random_seed: rand::random(),
            scrub_interval: config.scrub_interval,
            retention: RetentionConfig {
                deleted_pool_period: config.deleted_pool_retention,
                replaced_period: config.replaced_retention,
                max_size: retention_limit.get_max_size(),
            },
        };
        let mut core = Core::with_records(core_config, records, restored, read_clocks(start));
        if let Some(max_lag) = config.max_lag {
            core.set_max_lag(max_lag);
        }
        if config.is_whole_fleet_start {
            core.declare_whole_fleet_start();
        }
        let record_archive = core.get_records().get_archive().clone();
        let state = State {
            core,
            is_poisoned: false,
            links: HashMap::new(),
            pools: HashMap::new(),
            lock_hold_times: LatencyHistogram::default(),
            write_waiters: HashMap::new(),
            refresh_waiters: HashMap::new(),
            revocation_count: watch::Sender::new(0),
            query_waiters: HashMap::new(),
            waiters: Waiters::default(),
            met_signals: Vec::new(),
            immediate_events: Vec::new(),
            last_id: 0,
            timer_deadline: Duration::ZERO,
            message_wakers: Vec::new(),
            chunk_wakers: Vec::new(),
        };
        let (record_queue, record_batches) = mpsc::channel();
        let (disk, tasks) = (Arc::new(disk), Tasks::new(Handle::current()));
        let bulk_runtime = transport::create_bulk_runtime(config.io_threads)?;
        let driver = Arc::new_cyclic(|driver: &Weak<Self>| {
            let create_host = || Box::new(DriverHandle(driver.clone()));
            let transport = Transport::new(
                config,
                identity,
                bulk_runtime,
                disk.clone(),
                tasks.clone(),
                create_host(),
            );
            let space = Space::new(disk.reserve.clone(), tasks.clone(), create_host());
            let storage = Storage::new(
                disk.clone(),
                space.clone(),
                tasks.clone(),
                config.merge_threads,
                record_queue,
                create_host(),
            );
            let merger = Merger::new(
                config,
                disk.clone(),
                space.clone(),
                storage.clone(),
                transport.clone(),
                tasks.clone(),
                create_host(),
            );
            let archive = Archive::new(
                config,
                disk.clone(),
                space.clone(),
                storage.clone(),
                merger.clone(),
                tasks.clone(),
            );
            Self {
                retention_limit,
                components: Components { disk, tasks, transport, space, storage, merger, archive },
                query_handler: OnceLock::new(),
                state: Mutex::new(state),
                record_archive,
                start,
                timer_change: Arc::default(),
                publication: Arc::default(),
            }
        });
        Ok((driver, record_batches))
    }

    pub fn get_components(&self) -> &Components {
        &self.components
    }

    /// Call it once, before [`Self::start_tasks`].
    pub fn set_query_handler(&self, handler: QueryHandler) {
        let _ = self.query_handler.set(handler);
    }

    pub fn start_tasks(self: &Arc<Self>, listener: TcpListener, config: &NodeConfig) {
        let (scrub_interval, merge_memory) = (config.scrub_interval, config.merge_memory as u64);
        let Components { disk, tasks, transport, space, merger, .. } = &self.components;
        tasks.spawn_task(self.clone().run_timer());
        tasks.spawn_task(space.clone().maintain_reserve());
        tasks.spawn_task(crate::steal_time::report_steal_time(self.clone()));
        tasks.spawn_task(disk.clone().maintain_subdirectories());
        tasks.spawn_task(merger.clone().scrub_models(scrub_interval));
        tasks.spawn_task(self.clone().maintain_pool_files(scrub_interval));
        tasks.spawn_task(transport::accept_links(transport.clone(), listener));
        tasks.spawn_task(prefault_while_idle(disk.clone(), transport.clone(), merge_memory));
        tasks.spawn_task(memory::release_memory_after_bursts(transport.clone()));
    }

    /// Deletes the files of pools that were deleted while this node was down, and then verifies
    /// the other snapshots every `scrub_interval`.
    async fn maintain_pool_files(self: Arc<Self>, scrub_interval: Duration) {
        if !self.wait_until(StateCondition::CaughtUp).await {
            return;
        }
        self.components.tasks.run_blocking(&self, |driver| {
            driver.components.merger.delete_orphan_snapshots(|pool_id| {
                driver.lock_state().core.get_pools().iter_existing().any(|pool| pool.0 == pool_id)
            });
        });
        self.components.merger.scrub_snapshots(scrub_interval).await;
    }

    fn lock_state(&self) -> StateGuard<'_> {
        let try_lock = |_| match self.state.try_lock() {
            Ok(state) => Some(state),
            Err(TryLockError::Poisoned(error)) => Some(error.into_inner()),
            Err(TryLockError::WouldBlock) => {
                (0..8).for_each(|_| spin_loop());
                None
            }
        };
        let state = (0..*LOCK_ATTEMPT_COUNT).find_map(try_lock);
        let state =
            state.unwrap_or_else(|| self.state.lock().unwrap_or_else(PoisonError::into_inner));
        // A panic may have left the state inconsistent, and a restart recovers from the disk.
        if state.is_poisoned {
            std::process::abort();
        }
        StateGuard {
            state: Some(state),
            driver: self,
            lock_time: Instant::now(),
            was_panicking: std::thread::panicking(),
            _wakeups: DeferredWakeups::start(),
        }
    }

    async fn run_timer(self: Arc<Self>) {
        loop {
            let deadline = {
                let mut state = self.lock_state();
                if self.start.elapsed() >= state.core.poll_timeout() {
                    state.handle_event(Event::Timeout);
                }
                state.timer_deadline = state.core.poll_timeout();
                self.start + state.timer_deadline
            };
            let _ = tokio::time::timeout_at(deadline.into(), self.timer_change.notified()).await;
        }
    }

    pub async fn shut_down(&self) {
        let Components { tasks, storage, merger, disk, .. } = &self.components;
        tasks.shut_down().await;
        // The process may exit before a background save has run.
        if let Err(error) = disk.member_writer.write_members(&disk.directory, &disk.reserve) {
            tracing::warn!(%error, "cannot save the member list");
        }
        if let Err(error) = disk.directory.preserve_models() {
            tracing::warn!(%error, "cannot keep the model files for the next start");
        }
        let mut state = self.lock_state();
        merger.clear_pools();
        state.pools.clear();
        state.write_waiters.clear();
        state.refresh_waiters.clear();
        state.waiters.take_signals(|_| true).for_each(|signal| signal.notify_waiters(false));
        // An empty batch wakes the log's thread, which then sees the shutdown.
        storage.store_records(Vec::new());
    }
}
