//! An owner: one queue for each pool, with sums and a cache for the stripes that it has computed.

use std::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    time::Duration,
};

use mergemesh_protocol::{
    BUSY_INTERVAL, Event, MergeFailure, MergeJob, OwnerSchedule, StripeDemand, StripeQuery,
    StripeReply, StripeRequest, WaitingSession,
};
use mergemesh_types::{ContributionSet, Hash, PayloadId};
use rand::RngExt;

use super::{
    Patch, StripeBytes,
    session::{Frame, Session},
};
use crate::{Defect, driver::merger::PoolState, world::World};

// These constants have the values of `mergemesh-node`, except for the longer interval.
const PAYLOAD_POLL_INTERVAL: Duration = Duration::from_millis(25);
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const STRIPE_LIFETIME: Duration = Duration::from_secs(30);

/// A derivation can pause before each chunk. More steps than these would make a run slow.
const MAX_DERIVATION_STEP_COUNT: usize = 4;

/// A patch against the base is this many times as large as one against the previous version.
const BASE_PATCH_FACTOR: f64 = 3.0;

#[derive(Default)]
pub(super) struct Owner {
    /// Whether the node has a job's engine, without which it refuses sessions.
    has_engine: bool,
    requests: VecDeque<(Rc<Session>, VecDeque<StripeQuery>)>,
    /// Stripes whose sums are built while there is no request.
    warm_up: Option<(Rc<MergeJob>, Vec<u32>)>,
    pub is_running: bool,
    /// Identifies its current wait for a payload, which a new request ends.
    wait_id: Option<u64>,
    /// When the waiting sessions were last told that the owner is busy.
    report_time: Duration,
    /// By stripe, the set of its sums. Other stripes have those of the last local merge, if any.
    pub sums: BTreeMap<u32, ContributionSet>,
    /// By set digest and stripe.
    cache: BTreeMap<(Hash, u32), CachedStripe>,
    schedule: OwnerSchedule,
    demand: StripeDemand,
    /// Whether it is computing a stripe of the current set.
    is_updating: bool,
    is_deriving: bool,
}

/// The computation of a stripe from copies of the sums.
struct Derivation {
    session: Rc<Session>,
    stripe_index: u32,
    instance_id: u64,
    result: Result<(), MergeFailure>,
    step_time: Duration,
    remaining_step_count: u32,
}

struct CachedStripe {
    time: Duration,
    bytes: StripeBytes,
    /// By the set digest of their reference, which is `None` for the base.
    patches: BTreeMap<Option<Hash>, Patch>,
}

impl Owner {
    pub fn start_job(&mut self, must_rebuild: bool, is_local: bool) {
        self.schedule.record_job(is_local);
        if must_rebuild {
            self.discard_engine();
        }
        (self.has_engine, self.warm_up) = (true, None);
    }

    pub fn discard_engine(&mut self) {
        (self.has_engine, self.warm_up) = (false, None);
        self.sums.clear();
        self.cache.clear();
    }

    /// Keeps the sums of `own_stripes`, and of a few others that members ask for.
    pub fn retain_sums(&mut self, now: Duration, cell_size: usize, own_stripes: &[u32]) {
        self.schedule.set_cell_size(cell_size);
        let kept = self.demand.select_kept_stripes(now, own_stripes);
        self.sums.retain(|index, _| kept.contains(index));
    }
}

/// Returns the set of a stripe's sums, which is empty if it has none.
fn get_summed_set(pool: &PoolState, stripe_index: u32) -> ContributionSet {
    let sums = pool.sharing.owner.sums.get(&stripe_index).cloned();
    sums.or_else(|| Some(pool.cached_set.as_ref()?.iter().copied().collect())).unwrap_or_default()
}

impl World {
    fn get_owner(&mut self, node: usize, pool_id: &Hash) -> Option<&mut Owner> {
        Some(&mut self.get_sharing_state(node, pool_id)?.owner)
    }

    fn refuse_session(&mut self, session: &Rc<Session>) {
        session.is_open.set(false);
        self.send_stripe_frame(session, Frame::Reply(StripeReply::Refused));
    }

    pub(super) fn handle_stripe_request(&mut self, session: Rc<Session>, request: StripeRequest) {
        let (node, pool_id) = (session.owner.node, session.job.pool_id);
        let now = self.now;
        let is_abstaining = session.requester.node != node
            && self
                .get_sharing_state(node, &pool_id)
                .is_some_and(|it| it.abstention.is_active(now));
        let owner = self.get_owner(node, &pool_id).filter(|owner| owner.has_engine);
        match (request, owner) {
            (StripeRequest::Cut { .. }, _) => unreachable!("a cut message has no session"),
            (StripeRequest::Close, _) => session.is_open.set(false),
            (StripeRequest::Open(_), Some(_)) if !is_abstaining => {
                session.is_open.set(true);
                self.send_stripe_frame(&session, Frame::Reply(StripeReply::Accepted));
            }
            (StripeRequest::Open(_), _) => self.refuse_session(&session),
            _ if !session.is_open.get() => {}
            (StripeRequest::Compute(queries), Some(owner)) => {
                match owner.requests.iter_mut().find(|(other, _)| Rc::ptr_eq(other, &session)) {
                    Some((_, earlier)) => earlier.extend(queries),
                    None => owner.requests.push_back((session, queries.into())),
                }
                self.wake_owner(node, pool_id);
            }
            (StripeRequest::Compute(_), None) => self.refuse_session(&session),
        }
    }

    /// Updates the sums of `stripes` to the set of `job`, which has `set_digest` and began at `start_time`.
    pub(super) fn start_warm_up(
        &mut self,
        node: usize,
        job: Rc<MergeJob>,
        (set_digest, start_time): (Hash, Duration),
        mut stripes: Vec<u32>,
    ) {
        let pool_id = job.pool_id;
        let Some(owner) = self.get_owner(node, &pool_id) else { return };
        stripes.retain(|index| owner.sums.get(index) != Some(&job.contributions));
        if !stripes.is_empty() && !owner.schedule.is_superseded(&set_digest, start_time) {
            owner.warm_up = Some((job, stripes));
            self.wake_owner(node, pool_id);
        }
    }

    fn wake_owner(&mut self, node: usize, pool_id: Hash) {
        let Some(pool) = self.get_pool(node, &pool_id) else { return };
        let owner = &mut pool.sharing.owner;
        if !std::mem::replace(&mut owner.is_running, true) | owner.wait_id.take().is_some() {
            let instance_id = pool.instance_id;
            self.run_owner(node, pool_id, instance_id);
        }
    }

    /// Removes the next request from the queue: a cached stripe, or one whose payloads are held.
    /// Also starts the next derivation.
    fn take_request(&mut self, node: usize, pool_id: &Hash) -> Option<(Rc<Session>, StripeQuery)> {
        let mut requests = std::mem::take(&mut self.get_owner(node, pool_id)?.requests);
        let keeps_closed = self.scenario.defect == Some(Defect::KeepClosedSessions);
        requests.retain(|(session, stripes)| {
            let is_open = session.is_open.get() && self.is_endpoint_running(&session.requester);
            !stripes.is_empty() && (is_open || keeps_closed)
        });
        let process = self.hosts[node].process.as_ref()?;
        let cache = &process.pools[pool_id].sharing.owner.cache;
        // Most sessions have one set, so its missing payload and cached stripes are found once.
        let mut sets = BTreeMap::new();
        for (session, _) in &requests {
            let (digest, mut entries) = (session.set_digest, session.job.contributions.iter());
            sets.entry(digest).or_insert_with(|| {
                let missing = entries.find(|entry| process.get_file(entry.payload_hash).is_none());
                let cached = cache.range((digest, 0)..=(digest, u32::MAX)).map(|(key, _)| key.1);
                (missing.copied(), Vec::from_iter(cached))
            });
        }
        let find_missing = |session: &Session| sets[&session.set_digest].0;
        let is_futile = |(session, stripes): &&(Rc<Session>, VecDeque<StripeQuery>)| {
            let is_cached = || cache.contains_key(&(session.set_digest, stripes[0].stripe_index));
            let is_obsolete = |id| process.core.is_contribution_obsolete(pool_id, &id);
            let is_expired = self.now > session.open_time + PAYLOAD_TIMEOUT;
            session.is_open.get()
                && find_missing(session)
                    .is_some_and(|it| is_expired || !is_cached() && is_obsolete(it.contribution_id))
        };
        let futile_sessions =
            Vec::from_iter(requests.iter().filter(is_futile).map(|it| it.0.clone()));
        let cached = requests.iter_mut().find_map(|(session, stripes)| {
            let (_, indexes) = &sets[&session.set_digest];
            let is_cached =
                |query: &StripeQuery| indexes.binary_search(&query.stripe_index).is_ok();
            Some((session.clone(), stripes.remove(stripes.iter().position(is_cached)?)?))
        });
        let now = self.now;
        let owner = self.get_owner(node, pool_id)?;
        let mut derivation = None;
        let request = cached.or_else(|| {
            let mut ready =
                Vec::from_iter(requests.iter_mut().filter(|it| find_missing(&it.0).is_none()));
            let waiting = Vec::from_iter(ready.iter().map(|(session, _)| WaitingSession {
                set_digest: session.set_digest,
                open_time: session.open_time,
                is_own: session.requester.node == node,
                has_priority: session.has_priority.get(),
            }));
            if !owner.is_deriving
                && let Some(index) = owner.schedule.start_derivation(now, &waiting)
            {
                derivation = Some((ready[index].0.clone(), ready[index].1[0].stripe_index));
                owner.is_deriving = true;
            }
            let (session, stripes) = ready.swap_remove(owner.schedule.start_update(now, &waiting)?);
            owner.warm_up.take_if(|(job, _)| job.contributions != session.job.contributions);
            Some((session.clone(), stripes.pop_front()?))
        });
        owner.is_updating = request.is_some();
        let is_report_due =
            (request.is_some() || derivation.is_some()) && now > owner.report_time + BUSY_INTERVAL;
        let waiting = requests.iter().filter(|it| is_report_due && find_missing(&it.0).is_none());
        let waiting_sessions = Vec::from_iter(waiting.map(|it| it.0.clone()));
        owner.requests = requests;
        if is_report_due {
            owner.report_time = now;
        }
        for session in &waiting_sessions {
            self.send_stripe_frame(session, Frame::Reply(StripeReply::Busy));
        }
        futile_sessions.iter().for_each(|session| self.refuse_session(session));
        if let Some((session, stripe_index)) = derivation {
            self.start_derivation(session, stripe_index);
        }
        request
    }

    fn start_derivation(&mut self, session: Rc<Session>, stripe_index: u32) {
        let node = session.owner.node;
        let Some(pool) = self.get_pool(node, &session.job.pool_id) else { return };
        let instance_id = pool.instance_id;
        let (result, duration) = self.read_stripe_inputs(node, &session.job, stripe_index);
        let chunk_count = self.get_sharing().get_layout().get_chunks(stripe_index).len();
        let remaining_step_count = chunk_count.min(MAX_DERIVATION_STEP_COUNT) as u32;
        let step_time = duration / remaining_step_count;
        let derivation = Derivation {
            session,
            stripe_index,
            instance_id,
            result,
            step_time,
            remaining_step_count,
        };
        self.schedule_work(node, Duration::ZERO, move |world| world.run_derivation(derivation));
    }

    /// Runs the next step or pause, and calls itself until the stripe is cached or no query needs it.
    fn run_derivation(&mut self, mut derivation: Derivation) {
        let Derivation { ref session, stripe_index, instance_id, step_time, .. } = derivation;
        let (node, pool_id, now) = (session.owner.node, session.job.pool_id, self.now);
        let Some(pool) = self.get_instance(node, &pool_id, instance_id) else { return };
        let owner = &mut pool.sharing.owner;
        let is_needed = owner.requests.iter().any(|(other, queries)| {
            other.set_digest == session.set_digest
                && queries.iter().any(|query| query.stripe_index == stripe_index)
        });
        if !is_needed || derivation.remaining_step_count == 0 {
            owner.is_deriving = false;
            if is_needed {
                let result = self.check_stripe_result(node, &pool_id, derivation.result);
                self.store_stripe(session, stripe_index, result);
            }
            return self.wake_owner(node, pool_id);
        }
        let pause = owner.schedule.compute_derivation_pause(now, owner.is_updating);
        derivation.remaining_step_count -= u32::from(pause.is_zero());
        let proceed = move |world: &mut Self| world.run_derivation(derivation);
        match pause {
            Duration::ZERO => self.run_on_processor(node, pool_id, step_time, proceed),
            _ => self.schedule_work(node, pause.min(PAYLOAD_POLL_INTERVAL), proceed),
        }
    }

    /// Does the next work of the queue, and calls itself until there is none.
    fn run_owner(&mut self, node: usize, pool_id: Hash, instance_id: u64) {
        if self.get_instance(node, &pool_id, instance_id).is_none() {
            return;
        }
        let proceed = move |world: &mut Self| world.run_owner(node, pool_id, instance_id);
        let (request, now) = (self.take_request(node, &pool_id), self.now);
        let Some(owner) = self.get_owner(node, &pool_id) else { return };
        owner.warm_up.take_if(|(_, stripes)| stripes.is_empty());
        if let Some((session, query @ StripeQuery { stripe_index, .. })) = request {
            owner.demand.record_queries(now, stripe_index, 1);
            if owner.cache.contains_key(&(session.set_digest, stripe_index)) {
                self.report_stripe(&session, query);
                return self.schedule_work(node, Duration::ZERO, proceed);
            }
            self.compute_stripe(node, session.job.clone(), stripe_index, move |world, result| {
                if world.store_stripe(&session, stripe_index, result) {
                    world.report_stripe(&session, query);
                }
                proceed(world);
            });
        } else if let Some((job, stripes)) = owner.warm_up.as_mut().filter(|_| !owner.is_deriving) {
            let (job, stripe_index) = (job.clone(), stripes.pop().expect("it is not empty"));
            self.compute_stripe(node, job, stripe_index, move |world, _| proceed(world));
        } else if owner.requests.is_empty() && !owner.is_deriving {
            owner.is_running = false;
            self.evict_expired_stripes(node, &pool_id);
        } else {
            self.wait_for_payload(node, pool_id, proceed);
        }
    }

    /// The stripes of the served version expire only after it is replaced.
    pub(super) fn evict_expired_stripes(&mut self, node: usize, pool_id: &Hash) {
        let now = self.now;
        let Some(pool) = self.get_pool(node, pool_id) else { return };
        let served_digest = pool.get_served().map(|version| version.output.set_digest);
        pool.sharing.owner.cache.retain(|(set_digest, _), stripe| {
            if served_digest == Some(*set_digest) {
                stripe.time = now;
            }
            now < stripe.time + STRIPE_LIFETIME
        });
    }

    fn wait_for_payload(
        &mut self,
        node: usize,
        pool_id: Hash,
        proceed: impl FnOnce(&mut Self) + 'static,
    ) {
        let wait_id = self.allocate_id();
        self.get_owner(node, &pool_id).map(|owner| owner.wait_id.replace(wait_id));
        self.schedule_work(node, PAYLOAD_POLL_INTERVAL, move |world| {
            let owner = world.get_owner(node, &pool_id);
            if owner.and_then(|owner| owner.wait_id.take_if(|id| *id == wait_id)).is_some() {
                proceed(world);
            }
        });
    }

    /// Advances a stripe's sums to the set of `job`.
    fn compute_stripe(
        &mut self,
        node: usize,
        job: Rc<MergeJob>,
        stripe_index: u32,
        finish: impl FnOnce(&mut Self, Result<(), MergeFailure>) + 'static,
    ) {
        let (result, duration) = self.read_stripe_inputs(node, &job, stripe_index);
        self.run_on_processor(node, job.pool_id, duration, move |world| {
            let result = world.check_stripe_result(node, &job.pool_id, result);
            if let Some(owner) = world.get_owner(node, &job.pool_id).filter(|_| result.is_ok()) {
                owner.sums.insert(stripe_index, job.contributions.clone());
            }
            finish(world, result);
        });
    }

    /// Returns whether the stripe can be computed for the set of `job`, and how long that takes.
    fn read_stripe_inputs(
        &mut self,
        node: usize,
        job: &MergeJob,
        stripe_index: u32,
    ) -> (Result<(), MergeFailure>, Duration) {
        let (sharing, is_incremental) = (self.get_sharing(), self.scenario.is_merge_incremental);
        let pool = self.get_pool(node, &job.pool_id).filter(|_| is_incremental);
        let summed_set = pool.map(|pool| get_summed_set(pool, stripe_index)).unwrap_or_default();
        // The sums keep their payloads open, so a deleted one can still be subtracted.
        let process = self.hosts[node].process.as_ref();
        let (deleted, summed): (Vec<_>, Vec<_>) = summed_set.iter().copied().partition(|entry| {
            !job.contributions.contains(entry)
                && process.is_some_and(|it| it.get_file(entry.payload_hash).is_none())
        });
        let result = self.read_inputs(node, job, &summed).map(|count| count + deleted.len());
        let (delta_count, set_size) = (result.unwrap_or(0), job.contributions.len());
        // A replacement reads two deltas, and a merge without sums reads all.
        let cold_share = delta_count.saturating_sub(2) as f64 / (set_size.max(3) - 2) as f64;
        let extra_time = self.scenario.merge_time.saturating_sub(sharing.warm_time);
        let model_time = sharing.warm_time
            + extra_time.mul_f64(cold_share.min(1.0))
            + self.faults.get_condition(node).merge_delay;
        let share = sharing.get_stripe_share(stripe_index) * self.rng.random_range(0.8..1.2);
        self.report.sharing.stripe_count += 1;
        self.report.sharing.cold_stripe_count += u64::from(cold_share >= 1.0);
        (result.map(drop), model_time.mul_f64(share))
    }

    /// Reports an unreadable file, and fails a stripe whose engine was discarded meanwhile.
    fn check_stripe_result(
        &mut self,
        node: usize,
        pool_id: &Hash,
        result: Result<(), MergeFailure>,
    ) -> Result<(), MergeFailure> {
        if let Err(MergeFailure::UnreadableBlob(PayloadId(hash))) = result
            && let Some(file) = self.get_process(node).and_then(|it| it.get_file(hash))
        {
            self.schedule_work(node, Duration::ZERO, move |world| {
                world.deliver_event(node, Event::FileUnreadable(file));
            });
        }
        let has_engine = self.get_owner(node, pool_id).is_some_and(|owner| owner.has_engine);
        result.and(has_engine.then_some(()).ok_or(MergeFailure::Other))
    }

    /// Caches the stripe and returns true, or refuses the session if `result` is a failure.
    fn store_stripe(
        &mut self,
        session: &Rc<Session>,
        stripe_index: u32,
        result: Result<(), MergeFailure>,
    ) -> bool {
        let (node, set_digest) = (session.owner.node, session.set_digest);
        if let Err(failure) = result {
            self.record_own_failure(session, failure);
            self.refuse_session(session);
            return false;
        }
        let bytes = StripeBytes { set_digest, error: self.get_merge_error(node) };
        let stripe = CachedStripe { time: self.now, bytes, patches: BTreeMap::new() };
        let Some(pool) = self.get_pool(node, &session.job.pool_id) else { return false };
        pool.has_computed_wrong_model |= bytes.error != 0;
        pool.sharing.owner.cache.insert((set_digest, stripe_index), stripe);
        self.meter.computed_sets.entry(node).or_default().insert(set_digest);
        true
    }

    /// Answers `query` from a cached stripe.
    fn report_stripe(&mut self, session: &Rc<Session>, query: StripeQuery) {
        let StripeQuery { stripe_index, needs_patch } = query;
        let (node, sharing) = (session.owner.node, self.get_sharing());
        // The owner does not verify its model's file when it encodes a patch.
        let is_read_damaged = self.draw_io_error(node);
        let Some(pool) = self.get_pool(node, &session.job.pool_id) else { return };
        let reference = session.reference_digest.and_then(|set_digest| {
            let cached = pool.sharing.owner.cache.get(&(set_digest, stripe_index));
            let served = pool.get_served().filter(|it| it.output.set_digest == set_digest);
            let error = served.map(|version| version.get_error(stripe_index));
            let error = error.map(|error| if is_read_damaged { usize::MAX } else { error });
            cached.map(|it| it.bytes).or(error.map(|error| StripeBytes { set_digest, error }))
        });
        let cache = &mut pool.sharing.owner.cache;
        let Some(stripe) = cache.get_mut(&(session.set_digest, stripe_index)) else { return };
        let factor = if reference.is_some() { 1.0 } else { BASE_PATCH_FACTOR };
        let size = sharing.patch_size as f64 * factor * sharing.get_stripe_share(stripe_index);
        let patch = stripe.patches.get(&session.reference_digest).copied().unwrap_or_else(|| {
            let patch = Patch { reference, target: stripe.bytes, size: size as u64 };
            if !needs_patch || node == session.requester.node {
                return patch;
            }
            *stripe.patches.entry(reference.map(|bytes| bytes.set_digest)).or_insert(patch)
        });
        session.patches.borrow_mut().insert(stripe_index, patch);
        let hash = patch.target.compute_hash();
        let reply = match needs_patch {
            true => StripeReply::Patch { stripe_index, hash, patch: Default::default() },
            false => StripeReply::Computed { stripe_index, hash },
        };
        self.send_stripe_frame(session, Frame::Reply(reply));
        if node != session.requester.node {
            self.inject_fault_at_owner(node);
        }
    }
}
