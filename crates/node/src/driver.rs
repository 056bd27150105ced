//! Runs the state machine. Any task or thread locks it to deliver an event, and dispatches the
//! resulting effects before it unlocks. Dispatching never blocks: it only queues, spawns or
//! changes memory.

use std::{
    collections::HashMap,
    hint::spin_loop,
    io,
    mem::take,
    ops::{Deref, DerefMut},
    sync::{Arc, LazyLock, Mutex, MutexGuard, atomic::AtomicBool, mpsc},
    task::Waker,
    time::{Duration, Instant, SystemTime},
};

use mergemesh_crdt::Record;
use mergemesh_protocol::{
    Config, Core, Effect, Event, Identity, LinkId, Now, QueryResult, RequestId, RestoredState,
    RetentionConfig, WriteAck, WriteError,
};
use mergemesh_store::RecordLog;
use mergemesh_types::Hash;
use tokio::{
    runtime::Handle,
    sync::{Notify, oneshot, watch},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    Disk, NodeConfig,
    archive::{self, Archive},
    merger::{self, Merger},
    service::ServiceLimits,
    space::{self, Space},
    storage,
    transport::{self, LinkHandle, OutgoingChunk, Transport},
    versions::PoolVersions,
};

/// Attempts to lock the state before a thread sleeps, since most events take less time than a sleep
/// and a wakeup. On one core, the lock's holder cannot run meanwhile.
static LOCK_ATTEMPT_COUNT: LazyLock<usize> = LazyLock::new(|| {
    if std::thread::available_parallelism().is_ok_and(|count| count.get() > 1) { 100 } else { 0 }
});

pub(crate) struct Driver {
    pub identity: Identity,
    pub disk: Disk,
    pub transport: Transport,
    pub merger: Merger,
    pub archive: Archive,
    pub space: Space,
    pub pack_queue: storage::PackQueue,
    pub is_writing_back: AtomicBool,
    pub runtime: Handle,
    pub limits: ServiceLimits,
    state: Mutex<State>,
    start: Instant,
    timer_change: Notify,
    record_queue: mpsc::Sender<Vec<Record>>,
    tasks: TaskTracker,
    pub shutdown: CancellationToken,
}

pub(crate) struct State {
    pub core: Core,
    pub links: HashMap<LinkId, LinkHandle>,
    pub pools: HashMap<Hash, PoolVersions>,
    pub write_waiters: HashMap<RequestId, oneshot::Sender<Result<WriteAck, WriteError>>>,
    pub refresh_waiters: HashMap<RequestId, oneshot::Sender<()>>,
    /// Wakes the requests in progress when a revocation has been stored.
    pub revocation_count: watch::Sender<usize>,
    pub query_waiters: HashMap<RequestId, oneshot::Sender<QueryResult>>,
    /// Numbers links and requests.
    last_id: u64,
    timer_deadline: Duration,
    /// The tasks of the connections whose outbox was filled under this lock.
    message_wakers: Vec<Waker>,
    chunk_wakers: Vec<Waker>,
}

/// Wakes the connections' tasks after it unlocks. A thread that is woken earlier preempts this one,
/// sends only the first message, and blocks on the lock.
pub(crate) struct StateGuard<'a> {
    /// `None` only during the drop.
    state: Option<MutexGuard<'a, State>>,
    driver: &'a Driver,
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
        let (message_wakers, chunk_wakers) =
            (take(&mut self.message_wakers), take(&mut self.chunk_wakers));
        self.state = None;
        if message_wakers.len() > 1 && transport::is_bulk_thread() {
            // One task wakes the others on their own runtime, which costs one thread switch in all.
            self.driver.runtime.spawn(async { message_wakers.into_iter().for_each(Waker::wake) });
        } else {
            message_wakers.into_iter().for_each(Waker::wake);
        }
        chunk_wakers.into_iter().for_each(Waker::wake);
    }
}

impl State {
    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

fn read_clocks(start: Instant) -> Now {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { elapsed: start.elapsed(), unix_ms: unix_time.as_millis() as u64 }
}

impl Driver {
    pub fn start(
        config: NodeConfig,
        identity: Identity,
        disk: Disk,
        record_log: RecordLog,
        restored: RestoredState,
    ) -> io::Result<Arc<Self>> {
        let start = Instant::now();
        let core_config = Config {
            identity: identity.clone(),
            seeds: config.seeds.iter().map(|seed| seed.as_str().into()).collect(),
            random_seed: rand::random(),
            scrub_interval: config.scrub_interval,
            retention: RetentionConfig {
                deleted_pool_period: config.deleted_pool_retention,
                max_size: disk.get_space()?.1 / 100 * u64::from(config.retention_percent),
            },
        };
        let mut core = Core::new(core_config, restored, read_clocks(start));
        if config.is_whole_fleet_start {
            core.declare_whole_fleet_start();
        }
        let state = State {
            core,
            links: HashMap::new(),
            pools: HashMap::new(),
            write_waiters: HashMap::new(),
            refresh_waiters: HashMap::new(),
            revocation_count: watch::Sender::new(0),
            query_waiters: HashMap::new(),
            last_id: 0,
            timer_deadline: Duration::ZERO,
            message_wakers: Vec::new(),
            chunk_wakers: Vec::new(),
        };
        let (record_queue, record_batches) = mpsc::channel();
        let driver = Arc::new(Self {
            identity,
            archive: Archive::new(&disk, config.version_cache_size, config.merge_threads),
            disk,
            transport: Transport::new(&config)?,
            space: Space::default(),
            is_writing_back: AtomicBool::new(false),
            pack_queue: storage::PackQueue::default(),
            merger: Merger::new(&config),
            runtime: Handle::current(),
            limits: ServiceLimits::default(),
            state: Mutex::new(state),
            start,
            timer_change: Notify::new(),
            record_queue,
            tasks: TaskTracker::new(),
            shutdown: CancellationToken::new(),
        });
        let (log_driver, scrub_interval) = (driver.clone(), config.scrub_interval);
        std::thread::Builder::new().name("record-log".to_owned()).spawn(move || {
            storage::run_record_log(&log_driver, record_log, &record_batches, scrub_interval);
        })?;
        driver.spawn(driver.clone().run_timer());
        driver.spawn(space::maintain_reserve(driver.clone()));
        driver.spawn(storage::scrub_models(driver.clone(), scrub_interval));
        driver.spawn(archive::remove_deleted_histories(driver.clone()));
        driver.spawn(merger::maintain_snapshots(driver.clone(), scrub_interval));
        Ok(driver)
    }

    pub fn lock_state(&self) -> StateGuard<'_> {
        let try_lock =
            |_| self.state.try_lock().inspect_err(|_| (0..8).for_each(|_| spin_loop())).ok();
        let state = (0..*LOCK_ATTEMPT_COUNT).find_map(try_lock);
        // A panic may have left the state inconsistent, and a restart recovers from the disk.
        let state =
            state.or_else(|| self.state.lock().ok()).unwrap_or_else(|| std::process::abort());
        StateGuard { state: Some(state), driver: self }
    }

    pub fn handle_event(self: &Arc<Self>, event: Event) {
        self.handle_locked_event(&mut self.lock_state(), event);
    }

    pub fn handle_locked_event(self: &Arc<Self>, state: &mut State, event: Event) {
        self.handle_locked_events(state, [event]);
    }

    pub fn handle_locked_events(
        self: &Arc<Self>,
        state: &mut State,
        events: impl IntoIterator<Item = Event>,
    ) {
        if self.shutdown.is_cancelled() {
            return;
        }
        state.core.handle_events(read_clocks(self.start), events);
        while let Some(effect) = state.core.poll_effect() {
            self.dispatch_effect(state, effect);
        }
        let count = state.core.get_revocations().get_count();
        state.revocation_count.send_if_modified(|known| std::mem::replace(known, count) != count);
        if state.core.poll_timeout() < state.timer_deadline {
            state.timer_deadline = Duration::ZERO;
            self.timer_change.notify_one();
        }
    }

    fn dispatch_effect(self: &Arc<Self>, state: &mut State, effect: Effect) {
        match effect {
            Effect::Dial { address } => self.spawn(transport::dial_link(self.clone(), address)),
            Effect::CloseLink { link } => drop(state.links.remove(&link)),
            Effect::Send { link, message } => {
                if let Some(handle) = state.links.get(&link) {
                    handle.send_message(message, &mut state.message_wakers);
                }
            }
            Effect::SendChunk { link, file, index, requested_hash } => {
                if let Some(handle) = state.links.get(&link) {
                    handle.send_chunk(
                        OutgoingChunk { file, index, requested_hash },
                        &mut state.chunk_wakers,
                    );
                }
            }
            Effect::StoreRecords(records) => drop(self.record_queue.send(records)),
            Effect::SaveMembers(members) => {
                self.run_blocking(move |driver| storage::save_members(driver, &members))
            }
            Effect::CreateFile(file) if self.disk.blobs.try_create_packed(file) => {
                state.core.handle_event(read_clocks(self.start), Event::FileCreated(file));
            }
            Effect::CheckFile(file) if self.disk.blobs.is_staged(file) => {
                let event = Event::FileChecked { file, is_valid: true };
                state.core.handle_event(read_clocks(self.start), event);
            }
            Effect::SyncFile(file) if self.disk.blobs.is_packed(file) => {
                storage::queue_pack_commit(self, Some(file));
            }
            Effect::DeleteFile(file) if self.disk.blobs.try_delete_packed(file) => {
                storage::queue_pack_commit(self, None);
            }
            Effect::CreateFile(file) => {
                self.run_blocking(move |driver| storage::create_file(driver, file))
            }
            Effect::CheckFile(file) => {
                self.run_blocking(move |driver| storage::check_file(driver, file))
            }
            Effect::ScrubFile(file) => {
                self.run_blocking(move |driver| storage::scrub_file(driver, file))
            }
            Effect::ScanFile(file) => {
                self.run_blocking(move |driver| storage::scan_file(driver, file))
            }
            Effect::SyncFile(file) => {
                self.run_blocking(move |driver| storage::sync_file(driver, file))
            }
            Effect::DeleteFile(file) => {
                self.run_deletion(move |driver| storage::delete_file(driver, file))
            }
            Effect::Merge(job) => self.start_merge(state, job),
            Effect::CancelMerge { pool_id } => {
                let merger = state.pools.get(&pool_id).and_then(|pool| pool.merger.as_ref());
                merger.inspect(|merger| self.cancel_merge(merger));
            }
            Effect::Publish { pool_id } => {
                if let Some(replaced) =
                    state.pools.get_mut(&pool_id).and_then(PoolVersions::publish)
                {
                    // Dropping a version deletes its file.
                    self.run_deletion(move |driver| storage::drop_version(driver, replaced));
                }
                if let Some(version) = state.pools.get(&pool_id).and_then(PoolVersions::get_served)
                {
                    self.record_publication(pool_id, version);
                }
            }
            Effect::Withdraw { pool_id } => {
                state.pools.get_mut(&pool_id).into_iter().for_each(PoolVersions::withdraw);
                self.evict_pool(pool_id);
            }
            Effect::RemovePool { pool_id } => {
                let removed = state.pools.remove(&pool_id);
                let merger = removed.as_ref().and_then(|pool| pool.merger.as_ref());
                merger.inspect(|merger| self.cancel_merge(merger));
                // A restore brings back the versions in the history.
                let is_purged = state.core.get_pools().is_purged(&pool_id);
                self.run_blocking(move |driver| {
                    removed.and_then(|pool| pool.merger).inspect(|pool| driver.drop_engine(pool));
                    if is_purged {
                        driver.archive.history.remove_pool(pool_id);
                    }
                });
                self.evict_pool(pool_id);
            }
            Effect::AnswerQuery { query_id, question } => self.start_answer(query_id, question),
            Effect::QueryFinished { request_id, result } => {
                if let Some(waiter) = state.query_waiters.remove(&request_id) {
                    let _ = waiter.send(result);
                }
            }
            Effect::WriteFinished { request_id, result } => {
                if let Some(waiter) = state.write_waiters.remove(&request_id) {
                    let _ = waiter.send(result);
                }
            }
            Effect::RefreshFinished { request_id } => {
                drop(state.refresh_waiters.remove(&request_id))
            }
        }
    }

    async fn run_timer(self: Arc<Self>) {
        loop {
            let deadline = {
                let mut state = self.lock_state();
                if self.start.elapsed() >= state.core.poll_timeout() {
                    self.handle_locked_event(&mut state, Event::Timeout);
                }
                state.timer_deadline = state.core.poll_timeout();
                self.start + state.timer_deadline
            };
            let _ = tokio::time::timeout_at(deadline.into(), self.timer_change.notified()).await;
        }
    }

    /// Spawns a task that ends at shutdown.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_on(&self.runtime, task);
    }

    pub fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn_on(self.shutdown.clone().run_until_cancelled_owned(task), runtime);
    }

    pub fn run_blocking(self: &Arc<Self>, work: impl FnOnce(&Arc<Self>) + Send + 'static) {
        let driver = self.clone();
        crate::threads::spawn_blocking(&self.runtime, move || work(&driver));
    }

    pub async fn shutdown(self: &Arc<Self>) {
        self.shutdown.cancel();
        self.tasks.close();
        self.tasks.wait().await;
        let driver = self.clone();
        run_and_wait(move || driver.archive.history.append_queued_versions()).await;
        let mut state = self.lock_state();
        state.pools.clear();
        state.write_waiters.clear();
        state.refresh_waiters.clear();
        // An empty batch wakes the log's thread, which then sees the shutdown.
        let _ = self.record_queue.send(Vec::new());
    }
}

/// Runs blocking work off the runtime's threads, and returns its result.
pub(crate) async fn run_and_wait<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task.
        Err(Err(_)) => std::future::pending().await,
    }
}
