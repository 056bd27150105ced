//! One merge job, from its set to a version that can be published.

use std::{sync::Arc, time::Instant};

use mergemesh_merge::{Engine, MergeError, Recipe};
use mergemesh_protocol::{MergeFailure, MergeJob, MergeOutput};
use mergemesh_store::{EntrySlots, is_disk_full};
use mergemesh_types::{Hash, PayloadId};

use super::{Merger, PoolMerger, defects, describe_disk_failure, describe_failure};
use crate::{
    blob::{ModelWriter, OpenBlob},
    versions::{PublishedVersion, UnpublishedVersion},
};

/// Returns how many writes `job` adds to `reference`, or 0 without one.
pub(super) fn count_writes(job: &MergeJob, reference: Option<&PublishedVersion>) -> u64 {
    let difference = reference.map(|it| it.contributions.compute_difference(&job.contributions));
    difference.map_or(0, |it| it.added.len().max(it.removed.len()) as u64)
}

impl Merger {
    pub(super) fn run_merge(
        self: &Arc<Self>,
        job: &MergeJob,
        pool: &PoolMerger,
        previous: Option<Arc<PublishedVersion>>,
    ) -> Result<UnpublishedVersion, MergeFailure> {
        let recipe = Recipe::from_bytes(&job.definition.recipe).map_err(|error| {
            describe_failure(error);
            MergeFailure::UnsupportedRecipe
        })?;
        (self.disk.late_records.append_records(&job.late_retractions, &self.disk.reserve))
            .map_err(describe_disk_failure)?;
        pool.stripe_queue.cancel_warm_up();
        if job.must_rebuild {
            self.discard_computed_state(pool);
            self.host.record_rebuild(job.pool_id);
        }
        let engine =
            self.open_engine(pool, &recipe).map_err(|error| self.convert_error(&recipe, error))?;
        self.claim_model_memory(pool, engine.get_model_size());
        pool.drop_obsolete_alternates();
        let served_digest = previous.as_ref().map(|previous| &previous.set_digest);
        let sharing = self.plan_sharing(job, pool, &engine, served_digest);
        pool.stripe_queue.record_job(sharing.is_none());
        if sharing.is_some() {
            // A cut bounds the additions that a retraction subtracts, and the cell would wait for a copy.
            engine.drop_alternate_sums();
        } else {
            engine.keep_alternate_sums();
            pool.start_local_merge(job);
            self.replace_unusable_snapshot(pool);
        }
        let write_model = |writer: ModelWriter, reference: Option<&PublishedVersion>| {
            let output = match sharing.clone() {
                Some(plan) => self.merge_shared(job, (pool, &engine), plan, &writer, reference)?,
                None => self.merge_locally(job, (pool, &engine), &writer, reference)?,
            };
            let wrong_hash =
                defects::corrupt_model(&writer, job, &|hash| Ok(self.open_blob(hash)?.content));
            let model = writer.finish_model(wrong_hash.unwrap_or(output.model_hash));
            Ok((output, model.map_err(describe_failure)?))
        };
        let layout = engine.get_model_layout();
        let (output @ MergeOutput { set_digest, model_hash, .. }, (model, model_file)) =
            self.use_model_writer(job, (pool, layout), previous.as_deref(), write_model)?;
        self.disk.blobs.write_staged_blobs().map_err(describe_disk_failure)?;

        let is_repair =
            previous.as_ref().is_some_and(|previous| previous.get_model_hash() == model_hash);
        let last_sequence = match &previous {
            Some(previous) => previous.sequence,
            None => self.host.read_last_sequence(job.pool_id).map_err(describe_disk_failure)?,
        };
        let version = PublishedVersion {
            set_digest,
            sequence: last_sequence + u64::from(!is_repair),
            recipe,
            contributions: job.contributions.clone(),
            model: OpenBlob::for_model(model, job.pool_id, model_file),
        };
        if !is_repair {
            let slots =
                EntrySlots { previous: job.published_slots.clone(), current: job.slots.clone() };
            let paths = self.host.write_merged_version(job.pool_id, &version, slots);
            self.sync_history(job, pool, paths.map_err(describe_disk_failure)?)?;
        }
        let previous_set =
            previous.map(|previous| previous.contributions.clone()).unwrap_or_default();
        let event = (!is_repair).then(|| version.create_event(&previous_set));
        let output = MergeOutput { model_hash: version.get_model_hash(), ..output };
        Ok(UnpublishedVersion { version: Arc::new(version), event, output })
    }

    /// Computes the whole model, except for the chunks that `reference` shares with it.
    fn merge_locally(
        &self,
        job: &MergeJob,
        (pool, engine): (&PoolMerger, &Engine),
        writer: &ModelWriter,
        reference: Option<&PublishedVersion>,
    ) -> Result<MergeOutput, MergeFailure> {
        let (cancellation, start) = (pool.progress.lock().cancellation.clone(), Instant::now());
        let reuse_chunk = |index: u32, chunk_hash: &Hash| {
            reference.is_some() && writer.reuse_chunk(index, chunk_hash).is_ok()
        };
        let open_payload = |hash: &Hash| self.open_summed_payload(pool, hash);
        let merged = engine
            .advance_to_set(&job.contributions, &open_payload, writer, &reuse_chunk, &cancellation)
            .map_err(|error| self.convert_error(engine.get_recipe(), error))?;
        let write_count = count_writes(job, reference);
        if write_count > 0 {
            pool.sharing.lock().costs.record_load(self.start.elapsed(), start.elapsed());
        }
        if write_count == 1 {
            // The estimate, and not the work that was done, so that the rate has its error.
            let work = engine.estimate_work(job.contributions.len()).update;
            pool.sharing.lock().costs.record_work(work, start.elapsed());
        }
        pool.spare_model.record_merge(merged.reused_chunk_count, merged.model.size);
        let is_snapshot_unusable = merged.has_lost_payload && engine.has_snapshot();
        if is_snapshot_unusable {
            engine.delete_snapshot();
        }
        {
            let mut progress = pool.progress.lock();
            progress.is_snapshot_unusable |= is_snapshot_unusable;
            progress.repeated_delta_count =
                Some(if merged.is_repeated { merged.delta_count } else { 0 });
        }
        let mut counters = self.counters.lock();
        counters.merged_deltas += merged.delta_count as u64;
        counters.snapshot_reads += u64::from(merged.is_restored);
        counters.computed_size += merged.model.size;
        Ok(MergeOutput {
            set_digest: merged.set_digest,
            model_hash: merged.model.hash,
            is_copy: false,
            local_time: None,
            shared_model_size: None,
        })
    }

    /// Logs an error of the engine of `recipe`, and returns what it means for the job.
    pub(super) fn convert_error(&self, recipe: &Recipe, error: MergeError) -> MergeFailure {
        let failure = match &error {
            MergeError::Cancelled => return MergeFailure::Cancelled,
            MergeError::UnreadablePayload { payload_hash, cause } => MergeFailure::UnreadableBlob(
                self.storage.find_damaged_payload(PayloadId(*payload_hash), cause),
            ),
            MergeError::InvalidPayload { payload_hash, .. }
                if *payload_hash != recipe.get_base_payload_hash() =>
            {
                MergeFailure::InvalidPayload(PayloadId(*payload_hash))
            }
            MergeError::Sink(cause) if is_disk_full(cause) => MergeFailure::DiskFull,
            _ => MergeFailure::Other,
        };
        describe_failure(error);
        failure
    }
}
