//! Computes the stripes that the members of the cell ask for, this node included.
//!
//! Each pool has one thread that works in the order of the requests. It answers from the cache
//! first, and passes over the sessions whose payloads the node does not hold yet.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, OnceLock, Weak},
    time::{Duration, Instant},
};

use mergemesh_codec::compute_patch_checksum;
use mergemesh_merge::{Engine, MergeError};
use mergemesh_protocol::{
    BUSY_INTERVAL, MergeFailure, StripeLayout, StripePatch, StripeReply, StripeRequest, StripeTask,
};
use mergemesh_tensor::{ChunkSink, chunk::hash_chunk};
use mergemesh_types::{Contribution, Hash, defects::Defect};
use parking_lot::{Condvar, Mutex};

use super::{
    cache::{ComputedStripe, STRIPE_LIFETIME},
    patches::{Reference, encode_patch, hash_stripe},
};
use crate::{
    merger::{Merger, PoolMerger, describe_failure},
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

/// The requests of one pool.
#[derive(Default)]
pub(in crate::merger) struct StripeQueue {
    state: Mutex<QueueState>,
    change: Condvar,
}

#[derive(Default)]
struct QueueState {
    /// The oldest first. A closed session's requests are skipped.
    requests: VecDeque<(Weak<Session>, VecDeque<u32>)>,
    /// Stripes whose sums are built while there is no request, and the session with their set.
    warm_up: Option<(Arc<Session>, Vec<u32>)>,
    /// When the queue last had a request.
    request_time: Option<Instant>,
    /// This node's own session, once its requests pass the others.
    priority_session: Weak<Session>,
    has_thread: bool,
}

impl StripeQueue {
    /// Call it before a job, whose sums a warm-up would take back to an earlier set.
    pub fn cancel_warm_up(&self) {
        self.state.lock().warm_up = None;
    }

    /// A requester would otherwise replace this owner, which in an overloaded cell adds to the load.
    fn report_busy(&self) {
        let sessions: Vec<_> = self
            .state
            .lock()
            .requests
            .iter()
            .filter_map(|(session, _)| session.upgrade())
            .collect();
        for session in sessions.iter().filter(|session| session.missing_payloads.lock().is_empty())
        {
            (session.handler)(StripeReply::Busy);
        }
    }
}

struct Session {
    task: StripeTask,
    set_digest: Hash,
    layout: StripeLayout,
    open_time: Instant,
    must_update_sums: bool,
    handler: ReplyHandler,
    /// The contributions whose payloads were not held at the last check.
    missing_payloads: Mutex<Vec<Contribution>>,
    /// Those of the reported stripes. Only the cache keeps them, so that its limit bounds all sessions.
    patches: Mutex<HashMap<u32, Weak<StripePatch>>>,
    /// The stripes that are computed again, because their patch was fetched after its eviction.
    waiting_fetches: Mutex<HashSet<u32>>,
    /// Why the session was refused, if computing failed.
    failure: OnceLock<MergeFailure>,
}

/// The owner's end of a session.
pub(crate) struct OwnerSession {
    merger: Arc<Merger>,
    /// Whether the sums must reach the set even if its stripes are cached. That is so for this node's
    /// own retraction, whose payload is deleted after the job and can then not be subtracted.
    pub(super) must_update_sums: bool,
    /// Until the session is open.
    handler: Option<ReplyHandler>,
    open: Option<(Arc<PoolMerger>, Arc<Session>)>,
}

impl OwnerSession {
    pub(super) fn get_failure(&self) -> Option<MergeFailure> {
        self.open.as_ref()?.1.failure.get().copied()
    }

    pub(super) fn get_stripe(&self, stripe_index: u32) -> Option<Arc<ComputedStripe>> {
        self.merger.stripe_cache.get_stripe(&self.open.as_ref()?.1.set_digest, stripe_index)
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
        let warm_up = (Arc::new(Session::for_warm_up(&session)), stripe_indexes);
        self.merger.change_queue(&pool, |state| state.warm_up = Some(warm_up));
    }

    fn open_session(&mut self, task: StripeTask, handler: ReplyHandler) {
        let pool = self.merger.pools.lock().get(&task.pool_id).cloned();
        // A node without an engine has just started, and would have to read every delta.
        let Some((engine, pool)) = pool.and_then(|pool| Some((pool.get_engine()?, pool))) else {
            return handler(StripeReply::Refused);
        };
        handler(StripeReply::Accepted);
        let session = Session {
            set_digest: engine.compute_set_digest(&task.contributions),
            layout: StripeLayout::new(engine.get_model_size()),
            open_time: Instant::now(),
            must_update_sums: self.must_update_sums,
            handler,
            missing_payloads: Mutex::new(task.contributions.to_vec()),
            patches: Mutex::default(),
            waiting_fetches: Mutex::default(),
            failure: OnceLock::new(),
            task,
        };
        self.open = Some((pool, Arc::new(session)));
    }
}

impl Session {
    fn refuse_requests(&self, failure: MergeFailure) {
        if self.failure.set(failure).is_ok() {
            (self.handler)(StripeReply::Refused);
        }
    }

    fn for_warm_up(other: &Self) -> Self {
        let (missing_payloads, patches, waiting_fetches, failure) = Default::default();
        let (task, handler) = (other.task.clone(), Box::new(drop));
        Self { task, handler, missing_payloads, patches, waiting_fetches, failure, ..*other }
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
            (StripeRequest::Compute { mut stripe_indexes }, Some((pool, session))) => {
                stripe_indexes.retain(|&index| index < session.layout.count_stripes());
                let request = (Arc::downgrade(session), stripe_indexes.into());
                self.merger.change_queue(pool, |state| state.requests.push_back(request));
            }
            (StripeRequest::Fetch { stripe_index }, Some((pool, session))) => {
                let patch = session.patches.lock().get(&stripe_index).map(Weak::upgrade);
                match patch {
                    None => (session.handler)(StripeReply::Refused),
                    Some(Some(patch)) => {
                        (session.handler)(StripeReply::Patch { stripe_index, patch })
                    }
                    Some(None) if session.waiting_fetches.lock().insert(stripe_index) => {
                        let request = (Arc::downgrade(session), [stripe_index].into());
                        self.merger.change_queue(pool, |state| state.requests.push_front(request));
                    }
                    Some(None) => {}
                }
            }
            _ => self.open = None,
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
    Request(Arc<Session>, u32),
    WarmUp(Arc<Session>, u32),
}

impl Merger {
    /// Returns a session whose replies go to `handler`. Its first request must be `Open`.
    pub fn accept_stripe_session(self: &Arc<Self>, handler: ReplyHandler) -> OwnerSession {
        OwnerSession {
            merger: self.clone(),
            must_update_sums: false,
            handler: Some(handler),
            open: None,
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
            let (merger, pool) = (self.clone(), pool.clone());
            // The whole cell waits for this thread, so it has the normal priority.
            spawn_thread(&self.tasks.runtime, "stripes", 0, move || merger.run_queue(&pool));
        }
    }

    fn run_queue(self: &Arc<Self>, pool: &PoolMerger) {
        let mut report_time = Instant::now();
        while let Some(work) = self.wait_for_work(&pool.stripe_queue) {
            if report_time.elapsed() > BUSY_INTERVAL {
                report_time = Instant::now();
                pool.stripe_queue.report_busy();
            }
            let (Work::Request(session, stripe_index) | Work::WarmUp(session, stripe_index)) =
                &work;
            let run_work = || {
                let engine = pool.get_engine().ok_or(MergeFailure::Other)?;
                if let Work::Request(..) = work {
                    return self.answer_request(pool, &engine, session, *stripe_index);
                }
                self.merge_stripe(pool, &engine, session, *stripe_index, &DiscardingSink).map(drop)
            };
            let result =
                catch_unwind(AssertUnwindSafe(run_work)).unwrap_or(Err(MergeFailure::Other));
            if let Err(failure) = result {
                session.refuse_requests(failure);
                // A requester's own job starts the repair too, but a peer's does not.
                if let MergeFailure::UnreadableBlob(payload_id) = failure {
                    self.storage.report_unreadable_blob(&payload_id);
                }
            }
        }
        let merger = self.clone();
        self.tasks.spawn_task(async move {
            tokio::time::sleep(STRIPE_LIFETIME).await;
            merger.stripe_cache.evict_expired_stripes();
        });
    }

    /// Returns `None` once the queue is empty, which ends its thread.
    fn wait_for_work(&self, queue: &StripeQueue) -> Option<Work> {
        loop {
            let sessions: Vec<_> = queue
                .state
                .lock()
                .requests
                .iter()
                .filter_map(|(session, stripes)| Some((session.upgrade()?, *stripes.front()?)))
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
            if state.requests.is_empty() && state.warm_up.is_none() || self.tasks.is_shut_down() {
                state.has_thread = false;
                return None;
            }
            if let Some(work) = self.take_work(&mut state) {
                return Some(work);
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
        if is_obsolete || session.open_time.elapsed() > PAYLOAD_TIMEOUT {
            session.refuse_requests(MergeFailure::Other);
        }
    }

    fn take_work(&self, state: &mut QueueState) -> Option<Work> {
        let is_cached = |session: &Session, index| {
            self.stripe_cache.get_stripe(&session.set_digest, index).is_some()
        };
        let requests = state.requests.make_contiguous();
        requests.sort_by_key(|(session, _)| !session.ptr_eq(&state.priority_session));
        let is_ready = |session: &Session, _| session.missing_payloads.lock().is_empty();
        for is_selected in [&is_cached as &dyn Fn(&Session, u32) -> bool, &is_ready] {
            for (session, stripes) in &mut state.requests {
                let Some(session) = session.upgrade() else { continue };
                let position = stripes.iter().position(|&index| is_selected(&session, index));
                if let Some(index) = position.and_then(|position| stripes.remove(position)) {
                    return Some(Work::Request(session, index));
                }
            }
        }
        let is_idle = state.request_time.is_none_or(|time| time.elapsed() > WARM_UP_DELAY);
        let (session, stripes) = state.warm_up.as_mut().filter(|_| is_idle)?;
        Some(Work::WarmUp(session.clone(), stripes.pop()?))
    }

    fn answer_request(
        &self,
        pool: &PoolMerger,
        engine: &Engine,
        session: &Session,
        stripe_index: u32,
    ) -> Result<(), MergeFailure> {
        pool.sharing.lock().requested_stripes.insert(stripe_index);
        let stripe = match self.stripe_cache.get_stripe(&session.set_digest, stripe_index) {
            Some(stripe) => {
                let summed_digest = pool.sharing.lock().summed_digests.get(&stripe_index).copied();
                if session.must_update_sums && summed_digest != Some(session.set_digest) {
                    self.merge_stripe(pool, engine, session, stripe_index, &DiscardingSink)?;
                }
                stripe
            }
            None => self.compute_stripe(pool, engine, session, stripe_index)?,
        };
        let patch = self.load_patch(engine, session, &stripe)?;
        let patch_size = patch.compute_size();
        session.patches.lock().insert(stripe_index, Arc::downgrade(&patch));
        let is_fetched = session.waiting_fetches.lock().remove(&stripe_index);
        (session.handler)(match is_fetched {
            true => StripeReply::Patch { stripe_index, patch },
            false => StripeReply::Computed { stripe_index, hash: stripe.hash, patch_size },
        });
        Ok(())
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
        let open_payload = |hash: &Hash| self.open_payload(hash);
        let merged =
            (engine.merge_chunks(&session.task.contributions, chunks, &open_payload, sink))
                .map_err(|error| self.convert_error(engine.get_recipe(), error))?;
        let (work, duration) = (merged.work, start.elapsed());
        tracing::debug!(stripe_index, work, ?duration, "computed a stripe");
        let mut sharing = pool.sharing.lock();
        sharing.costs.record_work(work, duration);
        sharing.summed_digests.insert(stripe_index, session.set_digest);
        Ok(merged.chunk_hashes)
    }

    fn compute_stripe(
        &self,
        pool: &PoolMerger,
        engine: &Engine,
        session: &Session,
        stripe_index: u32,
    ) -> Result<Arc<ComputedStripe>, MergeFailure> {
        let indexes = session.layout.get_chunks(stripe_index);
        let buffers = self.stripe_cache.take_buffers(indexes.len());
        let chunks = buffers.into_iter().map(|buffer| Mutex::new((buffer, 0))).collect();
        let sink = StripeSink { first_index: indexes.start, chunks };
        let mut chunk_hashes = self.merge_stripe(pool, engine, session, stripe_index, &sink)?;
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
            encode_patch(engine, stripe, chunks.clone(), reference, self.thread_count)
        };
        let encode_from_model = |digest: Hash| {
            if let Some(old) = self.stripe_cache.get_stripe(&digest, stripe.stripe_index) {
                return encode(&Reference::Stripe(&old)).ok();
            }
            let served = self.host.get_served_version(&session.task.pool_id)?;
            let model = Some(&served.model)
                .filter(|model| served.set_digest == digest && !model.is_corrupt())?;
            encode(&Reference::Model(model.get_model_reader()?)).ok()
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
