//! Runs one shared merge: sends the requests of a [`SharedMerge`], and applies the patches.

use std::{
    collections::HashMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use mergemesh_merge::{BaseModel, CancellationFlag, Engine};
use mergemesh_protocol::{
    Cell, Event, MergeFailure, MergeJob, MergeOutput, ShareOutcome, SharedMerge, StripeLayout,
    StripeReply, StripeRequest, StripeTask,
};
use mergemesh_tensor::chunk::combine_chunk_hashes;
use mergemesh_types::Hash;
use parking_lot::Mutex;

use super::{
    SharingPlan,
    cache::ComputedStripe,
    owner::OwnerSession,
    patches::{ApplyError, Reference, StripeSource, StripeWriter, WrittenStripe},
};
use crate::{
    blob::ModelWriter,
    merger::{Merger, PoolMerger, describe_disk_failure, job::count_writes},
    transport::{ReplyHandler, StripeSession},
    versions::PublishedVersion,
};

/// Bounds the delay of a timeout and of a cancellation.
const TICK: Duration = Duration::from_millis(20);

enum Input {
    Reply(usize, StripeReply),
    /// This node's answer to its own query for a patch.
    OwnStripe(Arc<ComputedStripe>),
    /// A stripe's index, and its hashes unless the patch did not apply.
    Applied(u32, Result<Option<WrittenStripe>, MergeFailure>),
}

/// The sessions of one job.
struct Sessions<'a> {
    merger: &'a Arc<Merger>,
    cell: &'a Cell,
    task: StripeTask,
    inputs: mpsc::Sender<Input>,
    own: OwnerSession,
    remote: HashMap<usize, Box<dyn StripeSession>>,
}

fn create_handler(inputs: &mpsc::Sender<Input>, member: usize) -> ReplyHandler {
    let inputs = inputs.clone();
    Box::new(move |reply| drop(inputs.send(Input::Reply(member, reply))))
}

impl<'a> Sessions<'a> {
    fn new(
        merger: &'a Arc<Merger>,
        cell: &'a Cell,
        task: StripeTask,
        inputs: mpsc::Sender<Input>,
    ) -> Self {
        let mut own = merger.accept_stripe_session(create_handler(&inputs, cell.get_own_index()));
        let sender = inputs.clone();
        own.stripe_handler = Some(Box::new(move |it| drop(sender.send(Input::OwnStripe(it)))));
        own.send_request(StripeRequest::Open(task.clone()));
        Self { merger, cell, task, inputs, own, remote: HashMap::new() }
    }

    fn send_request(&mut self, member: usize, request: StripeRequest) {
        if member == self.cell.get_own_index() {
            return self.own.send_request(request);
        }
        let open_session = || {
            let (address, handler) =
                (&self.cell.get_members()[member].address, create_handler(&self.inputs, member));
            let mut session = self.merger.transport.open_stripe_session(address, handler);
            session.send_request(StripeRequest::Open(self.task.clone()));
            session
        };
        self.remote.entry(member).or_insert_with(open_session).send_request(request);
    }
}

/// What the threads that apply patches share.
struct PatchTarget<'a> {
    merger: &'a Merger,
    layout: StripeLayout,
    file: &'a ModelWriter<'a>,
    base: BaseModel<'a>,
    reference: Option<&'a PublishedVersion>,
}

impl PatchTarget<'_> {
    fn apply_patch(
        &self,
        writer: &mut StripeWriter,
        stripe_index: u32,
        source: &StripeSource,
    ) -> Result<Option<WrittenStripe>, MergeFailure> {
        let is_against_base = matches!(source, StripeSource::Patch(patch) if patch.is_against_base);
        let model = self.reference.filter(|_| !is_against_base).map(|version| &version.model);
        let reader = model.and_then(|model| model.get_model());
        let reference = reader.map_or(Reference::Base(&self.base), Reference::Model);
        let chunks = self.layout.get_chunks(stripe_index);
        let error = match writer.write_stripe(source, &reference, chunks.clone(), self.file) {
            Ok(stripe) => return Ok(Some(stripe)),
            Err(ApplyError::Write(error)) => return Err(describe_disk_failure(error)),
            Err(ApplyError::Mismatch(error)) => error,
        };
        tracing::warn!(%error, stripe_index, "a stripe's patch does not apply");
        // If this node's reference is the cause, no other patch can apply either.
        let (mut buffer, mut chunks) = (Vec::new(), chunks);
        chunks.try_for_each(|index| match model {
            Some(model) => (model.get_reader().read_chunk(index, &mut buffer).map(drop))
                .inspect_err(|error| model.report_read_error(&*self.merger.host, error))
                .map_err(describe_disk_failure),
            None => (self.base.read_chunk(index, &mut buffer))
                .map_err(|error| self.merger.convert_error(self.base.get_recipe(), error)),
        })?;
        Ok(None)
    }
}

impl Merger {
    /// Writes the model of `job` to `writer`, from patches against `reference`.
    pub(in crate::merger) fn merge_shared(
        self: &Arc<Self>,
        job: &MergeJob,
        (pool, engine): (&PoolMerger, &Engine),
        SharingPlan { cell, is_once }: SharingPlan,
        writer: &ModelWriter,
        reference: Option<&PublishedVersion>,
    ) -> Result<MergeOutput, MergeFailure> {
        let (layout, start) = (StripeLayout::new(engine.get_model_size()), self.start.elapsed());
        tracing::debug!(pool_id = %job.pool_id, is_once, "starting a shared merge");
        self.stripe_cache.evict_expired_stripes(&pool.pool_id, reference.map(|it| &it.set_digest));
        let local_version = reference.filter(|_| !pool.sharing.lock().was_shared);
        let local_set = local_version.map(|it| (it.set_digest, it.contributions.clone()));
        let reference = reference.filter(|_| !pool.sharing.lock().is_reference_suspect);
        let own_stripes = cell.list_own_stripes(layout.count_stripes());
        let (merge, local_time, kept_stripes) = {
            let mut sharing = pool.sharing.lock();
            let work = engine.estimate_work(job.contributions.len()).rebuild;
            let local_time = sharing.costs.estimate_local_time(work, self.thread_count);
            sharing.suspects.record_cell(&cell);
            let merge = SharedMerge::new(&cell, layout, sharing.suspects.get_addresses(), start)
                .limit_wait(local_time, job.discarded_time)
                .set_abstention(sharing.abstention.is_active(start));
            (merge, local_time, sharing.start_shared_merge(start, &own_stripes, is_once))
        };
        let open_payload = |hash: &Hash| self.open_payload(hash);
        (pool.stripe_sums.lock()).start_shared_job(
            &job.contributions,
            kept_stripes,
            local_set,
            &open_payload,
        );
        // Only a local merge keeps a snapshot independent of retracted payloads.
        engine.delete_snapshot();
        let base = (engine.open_base_model(&open_payload))
            .map_err(|error| self.convert_error(engine.get_recipe(), error))?;
        let target = PatchTarget { merger: self, layout, file: writer, base, reference };
        let task = StripeTask {
            pool_id: job.pool_id,
            contributions: job.contributions.clone(),
            reference_digest: reference.map(|version| version.set_digest),
        };
        let (sender, inputs) = mpsc::channel();
        let mut sessions = Sessions::new(self, &cell, task, sender);
        let cancellation = pool.progress.lock().cancellation.clone();
        let result = self.collect_stripes(merge, &mut sessions, &inputs, &target, &cancellation);
        if let Ok(_) | Err(MergeFailure::Other) = result {
            pool.sharing.lock().is_reference_suspect = result.is_err();
        }
        let (outcome, chunk_hashes) = result?;

        let set_digest = engine.compute_set_digest(&job.contributions);
        let is_abstaining = {
            let (abstention, now) = (&mut pool.sharing.lock().abstention, self.start.elapsed());
            abstention.record_outcome(now, &outcome, &self.transport.get_identity().address);
            abstention.is_active(now)
        };
        if is_once {
            sessions.own.start_warm_up((0..layout.count_stripes()).collect());
        } else if !is_abstaining {
            // Others were faster, or a stripe was derived or cached. The next merge needs the sums.
            let mut stale_stripes = own_stripes;
            stale_stripes.retain(|&it| pool.stripe_sums.lock().get_digest(it) != Some(&set_digest));
            sessions.own.start_warm_up(stale_stripes);
        }
        let is_copy = outcome.received_size > 0;
        if reference.is_some() {
            let now = self.start.elapsed();
            let work = engine.estimate_work(job.contributions.len());
            let work = work.rebuild.min(work.update * count_writes(job, reference));
            let costs = &mut pool.sharing.lock().costs;
            costs.record_shared_merge(now, now - start);
            costs.record_load(now, costs.estimate_local_time(work, self.thread_count));
        }
        self.record_outcome(pool, outcome);
        let model_hash = combine_chunk_hashes(&chunk_hashes);
        let local_time = Some(local_time);
        let shared_model_size = (!is_once).then_some(engine.get_model_size());
        Ok(MergeOutput { set_digest, model_hash, is_copy, local_time, shared_model_size })
    }

    /// Returns the hashes of the model's chunks.
    fn collect_stripes(
        &self,
        mut merge: SharedMerge,
        sessions: &mut Sessions<'_>,
        inputs: &mpsc::Receiver<Input>,
        target: &PatchTarget<'_>,
        cancellation: &CancellationFlag,
    ) -> Result<(ShareOutcome, Vec<Hash>), MergeFailure> {
        let (patch_sender, patches) = mpsc::channel::<(u32, StripeSource)>();
        let (patches, results) = (Mutex::new(patches), sessions.inputs.clone());
        let apply_patches = || {
            let mut writer = StripeWriter::default();
            while let Ok((index, patch)) = { patches.lock().recv() }
                && !cancellation.is_cancelled()
            {
                let result = catch_unwind(AssertUnwindSafe(|| {
                    target.apply_patch(&mut writer, index, &patch)
                }));
                let _ =
                    results.send(Input::Applied(index, result.unwrap_or(Err(MergeFailure::Other))));
            }
        };
        thread::scope(|scope| {
            // Leaving the scope drops the sender, which ends the threads.
            let patch_sender = patch_sender;
            let start_thread = |_| thread::Builder::new().spawn_scoped(scope, apply_patches).ok();
            if (0..self.thread_count).map_while(start_thread).count() == 0 {
                tracing::warn!("cannot start a thread for the patches of a shared merge");
                return Err(MergeFailure::Other);
            }
            let mut stripe_hashes = vec![Vec::new(); target.layout.count_stripes() as usize];
            loop {
                let now = self.start.elapsed();
                if merge.needs_priority(now) {
                    sessions.own.raise_priority();
                }
                for (member, request) in merge.poll_requests(now) {
                    sessions.send_request(member, request);
                }
                if merge.poll_refusal(now) {
                    tracing::debug!(pool_id = %sessions.task.pool_id, "the owners have refused a shared merge");
                    self.host.send_event(Event::MergeRefused { pool_id: sessions.task.pool_id });
                }
                if cancellation.is_cancelled() || self.tasks.is_shut_down() {
                    return Err(MergeFailure::Cancelled);
                } else if let Some(outcome) = merge.get_outcome(now) {
                    return Ok((outcome, stripe_hashes.concat()));
                } else if merge.has_failed(now) {
                    return Err(sessions.own.get_failure().unwrap_or(MergeFailure::Other));
                }
                for input in inputs.recv_timeout(TICK).into_iter().chain(inputs.try_iter()) {
                    match input {
                        Input::Reply(member, reply) => {
                            let is_needed =
                                merge.handle_reply(self.start.elapsed(), member, &reply);
                            if let (StripeReply::Patch { stripe_index, patch, .. }, true) =
                                (reply, is_needed)
                            {
                                let _ =
                                    patch_sender.send((stripe_index, StripeSource::Patch(patch)));
                            }
                        }
                        Input::OwnStripe(stripe) => {
                            let ComputedStripe { stripe_index, hash, .. } = *stripe;
                            let reply =
                                StripeReply::Patch { stripe_index, hash, patch: Arc::default() };
                            if merge.handle_reply(
                                self.start.elapsed(),
                                sessions.cell.get_own_index(),
                                &reply,
                            ) {
                                let _ =
                                    patch_sender.send((stripe_index, StripeSource::Own(stripe)));
                            }
                        }
                        Input::Applied(index, result) => {
                            let stripe = result?;
                            merge.handle_applied_patch(index, stripe.as_ref().map(|it| it.hash));
                            stripe_hashes[index as usize] =
                                stripe.map(|it| it.chunk_hashes).unwrap_or_default();
                        }
                    }
                }
            }
        })
    }

    fn record_outcome(&self, pool: &PoolMerger, outcome: ShareOutcome) {
        pool.sharing.lock().suspects.record_outcome(self.start.elapsed(), &outcome);
        let ShareOutcome { computed_size, received_size, fallback_size, .. } = outcome;
        let ShareOutcome { outvoted, late, suspects, .. } = outcome;
        tracing::debug!(pool_id = %pool.pool_id, computed_size, received_size, fallback_size, ?suspects, "finished a shared merge");
        for address in &outvoted {
            tracing::error!(pool_id = %pool.pool_id, %address, "two nodes contradict this member's stripe");
        }
        if outvoted.contains(&self.transport.get_identity().address) {
            self.discard_computed_state(pool);
        }
        let mut counters = self.counters.lock();
        counters.computed_size += computed_size;
        counters.received_size += received_size;
        counters.fallback_size += fallback_size;
        counters.late_members += late.len() as u64;
        counters.outvoted_members += outvoted.len() as u64;
    }
}
