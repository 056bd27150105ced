//! Computes the stripes that the members of the cell ask for, this node included.
//!
//! Each pool has one thread. It answers from the cache first, and passes over the sessions whose
//! payloads the node does not hold yet. A second thread encodes the patches, so that the next stripe
//! is computed meanwhile. Only the cell's current set updates the sums; `derivation` computes the others.

use std::{
    collections::VecDeque,
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, OnceLock, Weak, mpsc},
    thread,
    time::{Duration, Instant},
};

use mergemesh_codec::compute_patch_checksum;
use mergemesh_merge::{Engine, MergeError};
use mergemesh_protocol::{
    BUSY_INTERVAL, MergeFailure, OwnerSchedule, StripeLayout, StripePatch, StripeQuery,
    StripeReply, StripeRequest, StripeTask, WaitingSession,
};
use mergemesh_tensor::{ChunkSink, chunk::hash_chunk};
use mergemesh_types::{Contribution, Hash, PayloadId, defects::Defect};
use parking_lot::{Condvar, Mutex};

use super::{
    cache::{ComputedStripe, STRIPE_LIFETIME},
    patches::{Reference, encode_patch, hash_stripe},
};
use crate::{
    merger::{Merger, PoolMerger, describe_failure},
    storage::PayloadHold,
    threads::spawn_thread,
    transport::{ReplyHandler, StripeSession},
};

/// How often a waiting thread checks whether a payload has arrived.
const PAYLOAD_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// By then the requester has asked others. A payload may never arrive, if every copy is lost.
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// A stripe without sums takes every core for up to seconds, so a warm-up waits until the requests of
/// the cell have ended for this long.
const WARM_UP_DELAY: Duration = Duration::from_secs(1);

/// The stripes that wait for the encoder. The cache may have evicted them.
const MAX_ENCODER_BACKLOG: usize = 8;
/// Encoding a stripe takes a third of the time of computing it.
const ENCODER_THREAD_DIVISOR: usize = 3;

pub(super) type StripeHandler = Box<dyn Fn(Arc<ComputedStripe>) + Send + Sync>;

/// The requests of one pool.
#[derive(Default)]
pub(in crate::merger) struct StripeQueue {
    pub(super) state: Mutex<QueueState>,
    pub(super) change: Condvar,
    /// Signals that [`QueueState::is_updating`] has become false.
    pub(super) update_end: Condvar,
}

#[derive(Default)]
pub(super) struct QueueState {
    /// One entry for each session, the oldest first. A closed session's queries are skipped.
    requests: VecDeque<(Weak<Session>, VecDeque<StripeQuery>)>,
    /// Stripes whose sums are built while there is no request, and the session with their set.
    warm_up: Option<(Arc<Session>, Vec<u32>)>,
    /// When the queue last had a request.
    request_time: Option<Instant>,
    /// This node's own session, once its requests pass the others.
    priority_session: Weak<Session>,
    pub schedule: OwnerSchedule,
    /// When the waiting sessions were last told that the owner is busy, or the thread started.
    report_time: Option<Instant>,
    has_thread: bool,
    /// Whether the thread is computing a stripe of the current set.
    pub is_updating: bool,
    pub is_deriving: bool,
}

impl StripeQueue {
    /// Call it before a job, whose sums a warm-up would take back to an earlier set.
    pub fn cancel_warm_up(&self) {
        self.state.lock().warm_up = None;
    }

    pub fn record_job(&self, is_local: bool) {
        self.state.lock().schedule.record_job(is_local);
    }
}

impl PoolMerger {
    /// Call it before each stripe. A requester would otherwise replace this owner, which in an overloaded
    /// cell adds to the load.
    pub(super) fn report_busy(&self) {
        let mut state = self.stripe_queue.state.lock();
        if state.report_time.is_some_and(|time| time.elapsed() <= BUSY_INTERVAL) {
            return;
        }
        state.report_time = Some(Instant::now());
        let sessions = Vec::from_iter(state.requests.iter().filter_map(|it| it.0.upgrade()));
        drop(state);
        self.stripe_sums.lock().close_payloads();
        for session in sessions.iter().filter(|session| session.missing_payloads.lock().is_empty())
        {
            (session.handler)(StripeReply::Busy);
        }
    }
}

pub(super) struct Session {
    pub task: StripeTask,
    pub set_digest: Hash,
    pub layout: StripeLayout,
    /// Since [`Merger::start`].
    open_time: Duration,
    handler: ReplyHandler,
    /// In this node's own session, it takes the stripe that a peer would get as a patch.
    stripe_handler: Option<StripeHandler>,
    /// The contributions whose payloads were not held at the last check.
    missing_payloads: Mutex<Vec<Contribution>>,
    /// Why the session was refused, if computing failed.
    failure: OnceLock<MergeFailure>,
}

/// The owner's end of a session.
pub(crate) struct OwnerSession {
    merger: Arc<Merger>,
    /// See [`Session::stripe_handler`].
    pub(super) stripe_handler: Option<StripeHandler>,
    /// Until the session is open.
    handler: Option<ReplyHandler>,
    open: Option<(Arc<PoolMerger>, Arc<Session>)>,
    /// Keeps the set of a peer, which may be behind this node, from eviction while its requests wait.
    /// It is not in [`Session`], which may be dropped under the lock of the queue.
    payload_hold: Option<PayloadHold>,
}

impl OwnerSession {
    pub(super) fn get_failure(&self) -> Option<MergeFailure> {
        self.open.as_ref()?.1.failure.get().copied()
    }

    /// Lets the session's requests pass those of the other sessions.
    pub(super) fn raise_priority(&self) {
        if let Some((pool, session)) = &self.open {
            pool.stripe_queue.state.lock().priority_session = Arc::downgrade(session);
        }
    }

    /// Builds the sums of `stripe_indexes` for the session's set, while no member needs the thread.
    pub(super) fn start_warm_up(self, stripe_indexes: Vec<u32>) {
        let Some((pool, session)) = self.open else { return };
        let Session { set_digest, open_time, task, .. } = &*session;
        let is_behind =
            pool.stripe_queue.state.lock().schedule.is_superseded(set_digest, *open_time);
        if !is_behind {
            self.merger.start_warm_up(&pool, task.clone(), stripe_indexes);
        }
    }

    fn open_session(&mut self, task: StripeTask, handler: ReplyHandler) {
        // The publisher holds the set of this node's own job.
        if self.stripe_handler.is_none() {
            let payload_ids = task.contributions.iter().map(Contribution::get_payload_id);
            self.payload_hold = Some(self.merger.storage.hold_payloads(payload_ids));
        }
        let pool = self.merger.pools.lock().get(&task.pool_id).cloned();
        let (now, is_own) = (self.merger.start.elapsed(), self.stripe_handler.is_some());
        let pool = pool.filter(|pool| is_own || !pool.sharing.lock().abstention.is_active(now));
        // A node without an engine has just started, and would have to read every delta.
        let Some((engine, pool)) = pool.and_then(|pool| Some((pool.get_engine()?, pool))) else {
            return handler(StripeReply::Refused);
        };
        handler(StripeReply::Accepted);
        let session = Session::new(now, &engine, task, handler, self.stripe_handler.take());
        self.open = Some((pool, session));
    }
}

impl Session {
    fn new(
        open_time: Duration,
        engine: &Engine,
        task: StripeTask,
        handler: ReplyHandler,
        stripe_handler: Option<StripeHandler>,
    ) -> Arc<Self> {
        Arc::new(Self {
            set_digest: engine.compute_set_digest(&task.contributions),
            layout: StripeLayout::new(engine.get_model_size()),
            open_time,
            handler,
            stripe_handler,
            missing_payloads: Mutex::new(task.contributions.to_vec()),
            failure: OnceLock::new(),
            task,
        })
    }

    fn refuse_requests(&self, failure: MergeFailure) {
        if self.failure.set(failure).is_ok() {
            (self.handler)(StripeReply::Refused);
        }
    }
}

impl StripeSession for OwnerSession {
    fn send_request(&mut self, request: StripeRequest) {
        match (request, &self.open) {
            (StripeRequest::Open(task), _) => {
                if let Some(handler) = self.handler.take() {
                    self.open_session(task, handler);
                }
            }
            (StripeRequest::Compute(mut queries), Some((pool, session))) => {
                queries.retain(|query| query.stripe_index < session.layout.count_stripes());
                let session = Arc::downgrade(session);
                self.merger.change_queue(pool, |QueueState { requests, .. }| {
                    match requests.iter_mut().find(|(other, _)| other.ptr_eq(&session)) {
                        Some((_, earlier)) => earlier.extend(queries),
                        None => requests.push_back((session, queries.into())),
                    }
                });
            }
            _ => (self.open, self.payload_hold) = (None, None),
        }
    }
}

/// Collects the chunks of one stripe.
struct StripeSink {
    first_index: u32,
    /// The bytes and the checksum of each.
    chunks: Vec<Mutex<(Vec<u8>, u64)>>,
}

impl ChunkSink for StripeSink {
    fn write_chunk(&self, index: u32, bytes: &[u8], _: &Hash) -> io::Result<()> {
        let (buffer, checksum) = &mut *self.chunks[(index - self.first_index) as usize].lock();
        bytes.clone_into(buffer);
        *checksum = compute_patch_checksum(bytes);
        Ok(())
    }
}

struct DiscardingSink;

impl ChunkSink for DiscardingSink {
    fn write_chunk(&self, _: u32, _: &[u8], _: &Hash) -> io::Result<()> {
        Ok(())
    }
}

enum Work {
    Compute(Arc<Session>, StripeQuery),
    /// All queries for one cached stripe.
    Answer(Arc<ComputedStripe>, Vec<(Arc<Session>, StripeQuery)>),
    WarmUp(Arc<Session>, u32),
}

/// A stripe, and the peers' sessions that need its patch.
pub(super) type PatchTask = (Arc<ComputedStripe>, Vec<Weak<Session>>);

impl QueueState {
    pub fn has_query(&self, set_digest: &Hash, stripe_index: u32) -> bool {
        self.requests.iter().any(|(session, queries)| {
            session.upgrade().is_some_and(|session| session.set_digest == *set_digest)
                && queries.iter().any(|query| query.stripe_index == stripe_index)
        })
    }

    /// Removes the queries for `stripe` from all sessions.
    pub fn take_queries(&mut self, stripe: &ComputedStripe) -> Vec<(Arc<Session>, StripeQuery)> {
        let mut taken = Vec::new();
        for (session, queries) in &mut self.requests {
            let session = session.upgrade().filter(|it| it.set_digest == stripe.set_digest);
            let Some(session) = session else { continue };
            queries.retain(|query| {
                let is_match = query.stripe_index == stripe.stripe_index;
                taken.extend(is_match.then(|| (session.clone(), *query)));
                !is_match
            });
        }
        taken
    }
}

impl Merger {
    /// Returns a session whose replies go to `handler`. Its first request must be `Open`.
    pub fn accept_stripe_session(self: &Arc<Self>, handler: ReplyHandler) -> OwnerSession {
        OwnerSession {
            merger: self.clone(),
            stripe_handler: None,
            handler: Some(handler),
            open: None,
            payload_hold: None,
        }
    }

    fn change_queue(
        self: &Arc<Self>,
        pool: &Arc<PoolMerger>,
        change: impl FnOnce(&mut QueueState),
    ) {
        let mut state = pool.stripe_queue.state.lock();
        change(&mut state);
        pool.stripe_queue.change.notify_one();
        if !std::mem::replace(&mut state.has_thread, true) {
            state.report_time = Some(Instant::now());
            let (merger, pool) = (self.clone(), pool.clone());
            // The whole cell waits for this thread, so it has the normal priority.
            spawn_thread(&self.tasks.runtime, "stripes", 0, move || merger.run_queue(&pool));
        }
    }

    /// Runs `work` for `session`, and refuses the session if that fails.
    pub(super) fn run_for_session<T>(
        &self,
        pool: &PoolMerger,
        session: &Session,
        work: impl FnOnce(&Engine) -> Result<T, MergeFailure>,
    ) -> Option<T> {
        let run_work = || work(&*pool.get_engine().ok_or(MergeFailure::Other)?);
        let result = catch_unwind(AssertUnwindSafe(run_work)).unwrap_or(Err(MergeFailure::Other));
        if let Err(failure) = result {
            session.refuse_requests(failure);
            // A requester's own job starts the repair too, but a peer's does not.
            if let MergeFailure::UnreadableBlob(payload_id) = failure {
                self.storage.report_unreadable_blob(&payload_id);
            }
        }
        result.ok()
    }

    fn run_work(&self, pool: &PoolMerger, work: Work) -> Option<PatchTask> {
        let (stripe, queries) = match work {
            Work::Answer(stripe, queries) => (stripe, queries),
            Work::Compute(session, query) => {
                let stripe = self.run_for_session(pool, &session, |engine| {
                    let index = query.stripe_index;
                    self.compute_stripe(pool, engine, &session, index, |sink| {
                        self.merge_stripe(pool, engine, &session, index, sink)
                    })
                })?;
                let mut queries = pool.stripe_queue.state.lock().take_queries(&stripe);
                queries.push((session, query));
                (stripe, queries)
            }
            Work::WarmUp(session, index) => {
                self.run_for_session(pool, &session, |engine| {
                    self.merge_stripe(pool, engine, &session, index, &DiscardingSink)
                });
                return None;
            }
        };
        let now = self.start.elapsed();
        pool.sharing.lock().demand.record_queries(now, stripe.stripe_index, queries.len());
        self.answer_queries(stripe, queries)
    }

    /// Returns the patches that remain to be sent.
    pub(super) fn answer_queries(
        &self,
        stripe: Arc<ComputedStripe>,
        queries: Vec<(Arc<Session>, StripeQuery)>,
    ) -> Option<PatchTask> {
        let (stripe_index, hash, mut sessions) = (stripe.stripe_index, stripe.hash, Vec::new());
        for (session, StripeQuery { needs_patch, .. }) in queries {
            match &session.stripe_handler {
                _ if !needs_patch => {
                    (session.handler)(StripeReply::Computed { stripe_index, hash })
                }
                Some(stripe_handler) => stripe_handler(stripe.clone()),
                None => sessions.push(Arc::downgrade(&session)),
            }
        }
        (!sessions.is_empty()).then_some((stripe, sessions))
    }

    pub(super) fn send_patches(&self, pool: &PoolMerger, (stripe, sessions): PatchTask) {
        let ComputedStripe { stripe_index, hash, .. } = *stripe;
        for session in sessions.iter().filter_map(Weak::upgrade) {
            self.run_for_session(pool, &session, |engine| {
                let patch = self.load_patch(engine, &session, &stripe)?;
                (session.handler)(StripeReply::Patch { stripe_index, hash, patch });
                Ok(())
            });
        }
    }

    fn run_queue(self: &Arc<Self>, pool: &Arc<PoolMerger>) {
        thread::scope(|scope| {
            let (sender, tasks) = mpsc::sync_channel(MAX_ENCODER_BACKLOG);
            let encode_all = || tasks.into_iter().for_each(|task| self.send_patches(pool, task));
            // With one core, a patch would only leave later. Without the thread, sending a task fails.
            let encoder = Some(encode_all).filter(|_| self.thread_count > 1);
            let _ = encoder.map(|encoder| thread::Builder::new().spawn_scoped(scope, encoder));
            while let Some(work) = self.wait_for_work(pool) {
                pool.report_busy();
                let result = self.run_work(pool, work).map(|task| sender.send(task));
                if let Some(Err(mpsc::SendError(task))) = result {
                    self.send_patches(pool, task);
                }
            }
        });
        let (merger, pool) = (self.clone(), Arc::downgrade(pool));
        self.tasks.spawn_task(async move {
            tokio::time::sleep(STRIPE_LIFETIME).await;
            let Some(pool) = pool.upgrade() else { return };
            merger.tasks.run_blocking(&merger, move |merger| merger.clean_up_stripes(&pool));
        });
    }

    /// Once the queue is idle, it brings sums that keep a payload open to the served set.
    fn clean_up_stripes(self: &Arc<Self>, pool: &Arc<PoolMerger>) {
        let is_busy = |state: &QueueState| {
            state.has_thread || state.request_time.is_some_and(|it| it.elapsed() < STRIPE_LIFETIME)
        };
        if is_busy(&pool.stripe_queue.state.lock()) {
            return;
        }
        let (pool_id, served) = (pool.pool_id, self.host.get_served_version(&pool.pool_id));
        self.stripe_cache.evict_expired_stripes(&pool_id, served.as_ref().map(|it| &it.set_digest));
        self.stripe_cache.drop_spare_buffers();
        let Some(served) = served else { return pool.stripe_sums.lock().clear_sums() };
        pool.stripe_sums.lock().close_payloads();
        let stale_stripes = pool.stripe_sums.lock().list_stale_stripes(&served.set_digest);
        let contributions = served.contributions.clone();
        let task = StripeTask { pool_id, contributions, reference_digest: None };
        self.start_warm_up(pool, task, stale_stripes);
    }

    fn start_warm_up(
        self: &Arc<Self>,
        pool: &Arc<PoolMerger>,
        task: StripeTask,
        stripe_indexes: Vec<u32>,
    ) {
        let Some(engine) = pool.get_engine().filter(|_| !stripe_indexes.is_empty()) else { return };
        let session = Session::new(self.start.elapsed(), &engine, task, Box::new(drop), None);
        self.change_queue(pool, |state| state.warm_up = Some((session, stripe_indexes)));
    }

    /// Returns `None` once the queue is empty, which ends its thread.
    fn wait_for_work(self: &Arc<Self>, pool: &Arc<PoolMerger>) -> Option<Work> {
        let queue = &pool.stripe_queue;
        loop {
            let sessions: Vec<_> = queue
                .state
                .lock()
                .requests
                .iter()
                .filter_map(|(session, stripes)| {
                    Some((session.upgrade()?, stripes.front()?.stripe_index))
                })
                .collect();
            // This takes the driver's lock, so the queue must not be locked.
            sessions
                .iter()
                .for_each(|(session, index)| self.update_missing_payloads(session, *index));

            let mut state = queue.state.lock();
            if !state.requests.is_empty() {
                state.request_time = Some(Instant::now());
            }
            let is_open = |session: Arc<Session>| session.failure.get().is_none();
            state.requests.retain(|(session, stripes)| {
                !stripes.is_empty() && session.upgrade().is_some_and(is_open)
            });
            state
                .warm_up
                .take_if(|(session, stripes)| stripes.is_empty() || !is_open(session.clone()));
            let is_finished =
                state.requests.is_empty() && state.warm_up.is_none() || self.tasks.is_shut_down();
            let work = if is_finished { None } else { self.take_work(pool, &mut state) };
            state.is_updating = matches!(work, Some(Work::Compute(..) | Work::Answer(..)));
            if !state.is_updating {
                queue.update_end.notify_all();
            }
            if is_finished || work.is_some() {
                state.has_thread = !is_finished;
                return work;
            }
            queue.change.wait_for(&mut state, PAYLOAD_POLL_INTERVAL);
        }
    }

    /// Refuses the session if `next_stripe` needs a payload that will not arrive. Its requester may
    /// be finishing a job before it stores a retraction that this node has already applied.
    fn update_missing_payloads(&self, session: &Session, next_stripe: u32) {
        let mut missing = session.missing_payloads.lock();
        while missing.pop_if(|entry| self.storage.is_blob_held(&entry.get_payload_id())).is_some() {
        }
        let Some(entry) = missing.last() else { return };
        let is_obsolete = self.stripe_cache.get_stripe(&session.set_digest, next_stripe).is_none()
            && self.host.is_contribution_obsolete(&session.task.pool_id, &entry.contribution_id);
        if is_obsolete || self.start.elapsed() > session.open_time + PAYLOAD_TIMEOUT {
            session.refuse_requests(MergeFailure::Other);
        }
    }

    /// Also starts the next derivation.
    fn take_work(self: &Arc<Self>, pool: &Arc<PoolMerger>, state: &mut QueueState) -> Option<Work> {
        let cached = state.requests.iter().find_map(|(session, queries)| {
            let indexes = queries.iter().map(|query| query.stripe_index);
            self.stripe_cache.find_stripe(&session.upgrade()?.set_digest, indexes)
        });
        if let Some(stripe) = cached {
            let queries = state.take_queries(&stripe);
            return Some(Work::Answer(stripe, queries));
        }
        let mut ready = Vec::new();
        for (weak_session, queries) in &mut state.requests {
            let Some(session) = weak_session.upgrade() else { continue };
            if session.missing_payloads.lock().is_empty() {
                let waiting = WaitingSession {
                    set_digest: session.set_digest,
                    open_time: session.open_time,
                    is_own: session.stripe_handler.is_some(),
                    has_priority: weak_session.ptr_eq(&state.priority_session),
                };
                ready.push((waiting, session, queries));
            }
        }
        let (now, waiting) = (self.start.elapsed(), Vec::from_iter(ready.iter().map(|it| it.0)));
        if !state.is_deriving
            && let Some(index) = state.schedule.start_derivation(now, &waiting)
        {
            let (_, session, queries) = &ready[index];
            self.spawn_derivation(pool, session.clone(), queries[0].stripe_index);
            state.is_deriving = true;
        }
        if let Some(index) = state.schedule.start_update(now, &waiting) {
            let (_, session, queries) = ready.swap_remove(index);
            // It would take the sums back to an earlier set.
            state.warm_up.take_if(|(earlier, _)| earlier.set_digest != session.set_digest);
            return Some(Work::Compute(session, queries.pop_front()?));
        }
        let is_idle = state.request_time.is_none_or(|time| time.elapsed() > WARM_UP_DELAY);
        let (session, stripes) = state.warm_up.as_mut().filter(|_| is_idle)?;
        Some(Work::WarmUp(session.clone(), stripes.pop()?))
    }

    /// Only this node's own job keeps retracted payloads. The set of a peer or of a warm-up may have lost
    /// one since its session was checked, which is no fault.
    pub(super) fn convert_stripe_error(
        &self,
        engine: &Engine,
        session: &Session,
        error: MergeError,
    ) -> MergeFailure {
        if let MergeError::UnreadablePayload { payload_hash, .. } = &error
            && session.stripe_handler.is_none()
            && !self.storage.is_blob_held(&PayloadId(*payload_hash))
        {
            tracing::debug!(%payload_hash, "refusing a stripe of a set whose payload is no longer held");
            return MergeFailure::Other;
        }
        self.convert_error(engine.get_recipe(), error)
    }

    /// Returns the hashes of the stripe's chunks.
    fn merge_stripe(
        &self,
        pool: &PoolMerger,
        engine: &Engine,
        session: &Session,
        stripe_index: u32,
        sink: &dyn ChunkSink,
    ) -> Result<Vec<Hash>, MergeFailure> {
        let (chunks, start) = (session.layout.get_chunks(stripe_index), Instant::now());
        if let Some(kept) = { pool.stripe_sums.lock().take_kept_stripes() } {
            engine.retain_sums(kept.into_iter().flat_map(|it| session.layout.get_chunks(it)));
        }
        let target = (session.set_digest, session.task.contributions.clone());
        pool.stripe_sums.lock().start_update(target, &|hash| self.open_payload(hash));
        let open_payload = |hash: &Hash| self.open_summed_payload(pool, hash);
        let merged = engine.merge_chunks(&session.task.contributions, chunks, &open_payload, sink);
        pool.stripe_sums.lock().finish_update(merged.is_ok().then_some(stripe_index));
        let merged = merged.map_err(|error| self.convert_stripe_error(engine, session, error))?;
        let (work, duration) = (merged.work, start.elapsed());
        tracing::debug!(stripe_index, work, ?duration, "computed a stripe");
        pool.sharing.lock().costs.record_work(work, duration);
        Ok(merged.chunk_hashes)
    }

    /// `merge_chunks` writes the stripe's chunks to its sink, and returns their hashes.
    pub(super) fn compute_stripe(
        &self,
        pool: &PoolMerger,
        engine: &Engine,
        session: &Session,
        stripe_index: u32,
        merge_chunks: impl FnOnce(&dyn ChunkSink) -> Result<Vec<Hash>, MergeFailure>,
    ) -> Result<Arc<ComputedStripe>, MergeFailure> {
        let indexes = session.layout.get_chunks(stripe_index);
        let buffers = self.stripe_cache.take_buffers(indexes.len());
        let chunks = buffers.into_iter().map(|buffer| Mutex::new((buffer, 0))).collect();
        let sink = StripeSink { first_index: indexes.start, chunks };
        let mut chunk_hashes = merge_chunks(&sink)?;
        let (mut chunks, mut checksums): (Vec<_>, Vec<_>) =
            sink.chunks.into_iter().map(Mutex::into_inner).unzip();
        if Defect::WrongStripes.is_active() {
            // The lowest bit of the last element, whether that has 2 or 4 bytes.
            let offset = chunks[0].len() - size_of::<f32>();
            chunks[0][offset] ^= 1;
            chunk_hashes[0] = hash_chunk(engine.get_model_size(), indexes.start, &chunks[0]);
            checksums[0] = compute_patch_checksum(&chunks[0]);
        }
        let (set_digest, hash) = (session.set_digest, hash_stripe(&chunk_hashes, &checksums));
        let patches = Mutex::default();
        let stripe = Arc::new(ComputedStripe {
            set_digest,
            stripe_index,
            hash,
            chunks,
            chunk_hashes,
            patches,
        });
        self.stripe_cache.insert_stripe(pool.pool_id, stripe.clone());
        Ok(stripe)
    }

    /// Returns the patch from the requester's model, or from the base if this node lacks that.
    fn load_patch(
        &self,
        engine: &Engine,
        session: &Session,
        stripe: &ComputedStripe,
    ) -> Result<Arc<StripePatch>, MergeFailure> {
        let chunks = session.layout.get_chunks(stripe.stripe_index);
        let encode = |reference: &Reference<'_>| {
            let thread_count = match reference {
                Reference::Base(_) => self.thread_count,
                _ => self.thread_count.div_ceil(ENCODER_THREAD_DIVISOR),
            };
            encode_patch(engine, stripe, chunks.clone(), reference, thread_count)
        };
        let encode_from_model = |digest: Hash| {
            if let Some(old) = self.stripe_cache.get_stripe(&digest, stripe.stripe_index) {
                return encode(&Reference::Stripe(&old)).ok();
            }
            let served = self.host.get_served_version(&session.task.pool_id)?;
            let model = Some(&served.model)
                .filter(|model| served.set_digest == digest && !model.is_corrupt())?;
            encode(&Reference::Model(model.get_model()?)).ok()
        };
        let find_patch = |digest| stripe.patches.lock().get(&digest).cloned();
        let store_patch = |digest, patch| self.stripe_cache.insert_patch(stripe, digest, patch);

        let digest = session.task.reference_digest;
        let patch = find_patch(digest)
            .or_else(|| Some(store_patch(digest, encode_from_model(digest?)?)))
            .or_else(|| find_patch(None));
        if let Some(patch) = patch {
            return Ok(patch);
        }
        let convert_error = |error| self.convert_error(engine.get_recipe(), error);
        let base =
            engine.open_base_model(&|hash| self.open_payload(hash)).map_err(convert_error)?;
        let patch = encode(&Reference::Base(&base)).map_err(|error| {
            error.downcast::<MergeError>().map_or_else(describe_failure, convert_error)
        })?;
        Ok(store_patch(None, patch))
    }
}
