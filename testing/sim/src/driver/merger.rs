//! Merges and served versions. A merge takes time and reads files, but computes only hashes.

use std::{sync::Arc, time::Duration};

use mergemesh_merge::hash_set;
use mergemesh_protocol::{Event, MergeFailure, MergeJob, MergeOutput};
use mergemesh_types::{Contribution, Hash, PayloadId, VersionSlots};
use rand::RngExt;

use super::sharing::SharingState;
use crate::{Defect, workload::is_recipe_supported, world::World};

#[derive(Default)]
pub(crate) struct PoolState {
    /// The result of the last merge, until it is published.
    candidate: Option<Version>,
    /// The set of the last successful merge, which an incremental merge starts from.
    pub cached_set: Option<Arc<[Contribution]>>,
    /// The number of the last job whose set has become the snapshot.
    pub snapshot_job: u64,
    /// Whether that job failed, so that the snapshot is given up although it is still on the disk.
    pub is_snapshot_abandoned: bool,
    /// Differs after a restore, so that no merge from before the deletion is reported.
    pub(super) instance_id: u64,
    /// The number of the job that has neither finished nor been cancelled.
    pub running_job: Option<u64>,
    /// The set of that job, until the state machine asks for its cancellation.
    pub uncancelled_set: Option<Vec<Contribution>>,
    /// The set of that job afterwards. If the job finishes anyway, a later retraction may discard its result.
    cancelled_set: Vec<Contribution>,
    pub latest: Option<Version>,
    pub is_withdrawn: bool,
    pub has_computed_wrong_model: bool,
    pub is_model_corrupt: bool,
    pub version_count: u64,
    /// How many merges in a row have found the disk full.
    pub full_disk_count: u32,
    pub sharing: SharingState,
}

/// Identifies a job within a process.
#[derive(Clone, Copy)]
pub(super) struct JobKey {
    pub pool_id: Hash,
    instance_id: u64,
    number: u64,
}

#[derive(Clone)]
pub(crate) struct Version {
    pub output: MergeOutput,
    pub contributions: Arc<[Contribution]>,
    pub slots: VersionSlots,
    /// Whether a fault made the model wrong.
    pub is_faulty: bool,
    /// The error of each stripe, or one for the whole model. Correct bytes have the error 0.
    pub errors: Arc<[usize]>,
}

impl Version {
    pub(super) fn new(job: &MergeJob, mut errors: Vec<usize>, is_copy: bool) -> Self {
        if errors.iter().all(|error| *error == errors[0]) {
            errors.truncate(1);
        }
        let set_digest = hash_set(&job.definition.compute_recipe_hash(), &job.contributions);
        let error_bytes = Vec::from_iter(errors.iter().flat_map(|error| error.to_le_bytes()));
        let model_hash = Hash::hash_parts(&[&set_digest.0, &error_bytes]);
        Self {
            output: MergeOutput {
                set_digest,
                model_hash,
                is_copy,
                local_time: None,
                shared_model_size: None,
            },
            contributions: job.contributions.to_vec().into(),
            slots: job.slots.clone(),
            is_faulty: false,
            errors: errors.into(),
        }
    }

    pub(super) fn get_error(&self, stripe_index: u32) -> usize {
        self.errors[stripe_index as usize % self.errors.len()]
    }
}

impl PoolState {
    fn take_job_set(&mut self) -> Vec<Contribution> {
        let cancelled_set = std::mem::take(&mut self.cancelled_set);
        self.uncancelled_set.take().unwrap_or(cancelled_set)
    }

    pub fn get_served(&self) -> Option<&Version> {
        self.latest.as_ref().filter(|_| !self.is_withdrawn && !self.is_model_corrupt)
    }
}

impl World {
    pub(super) fn get_pool(&mut self, node: usize, pool_id: &Hash) -> Option<&mut PoolState> {
        self.get_process(node)?.pools.get_mut(pool_id)
    }

    pub(super) fn get_instance(
        &mut self,
        node: usize,
        pool_id: &Hash,
        id: u64,
    ) -> Option<&mut PoolState> {
        self.get_pool(node, pool_id).filter(|pool| pool.instance_id == id)
    }

    pub(super) fn remove_pool(&mut self, node: usize, pool_id: Hash) {
        self.end_shared_merge(node, &pool_id);
        self.get_process(node).map(|process| process.pools.remove(&pool_id));
        self.hosts[node].disk.snapshots.remove(&pool_id);
        self.observe_pool_removal(node, pool_id);
    }

    /// A pool that was deleted before the catch-up has no `RemovePool` effect.
    pub fn delete_orphan_snapshots(&mut self, node: usize) {
        let host = &mut self.hosts[node];
        let Some(process) = &host.process else { return };
        let pools = process.core.get_pools();
        host.disk.snapshots.retain(|pool_id, _| pools.iter_existing().any(|it| it.0 == pool_id));
    }

    pub(super) fn start_merge(&mut self, node: usize, mut job: MergeJob) {
        self.corrupt_job(node, &mut job);
        self.observe_merge(node, &job);
        let instance_id = self.allocate_id();
        let snapshot = self.hosts[node].disk.snapshots.get(&job.pool_id).cloned();
        let Some(process) = self.get_process(node) else { return };
        process.has_corrupt_cache &= !job.must_rebuild;
        let restore_pool =
            || PoolState { instance_id, cached_set: snapshot, ..PoolState::default() };
        let pool = process.pools.entry(job.pool_id).or_insert_with(restore_pool);
        pool.uncancelled_set = Some(job.contributions.to_vec());
        (pool.candidate, pool.running_job) = (None, Some(job.number));
        pool.cached_set.take_if(|_| job.must_rebuild);
        let key =
            JobKey { pool_id: job.pool_id, instance_id: pool.instance_id, number: job.number };
        if self.plan_sharing(node, &job) {
            return self.start_shared_merge(node, key, job);
        }
        let speedup = if self.scenario.has_unpaused_retractions && node == 0 { 100 } else { 1 };
        let typical =
            self.scenario.merge_time / speedup + self.faults.get_condition(node).merge_delay;
        let duration = typical.mul_f64(self.rng.random_range(0.5..1.5));
        let merge = move |world: &mut Self| world.compute_version(node, &job);
        self.run_disk_work(node, duration, merge, move |world, result| {
            world.finish_merge(node, key, result);
        });
    }

    pub(super) fn finish_merge(
        &mut self,
        node: usize,
        JobKey { pool_id, instance_id, number: job_number }: JobKey,
        result: Result<Version, MergeFailure>,
    ) {
        let Some(pool) = self.get_instance(node, &pool_id, instance_id) else { return };
        if pool.running_job.take_if(|number| *number == job_number).is_none() {
            return;
        }
        let is_shared = self.end_shared_merge(node, &pool_id);
        if is_shared && result.is_ok() {
            self.write_published_blobs(node);
        }
        let Some(pool) = self.get_pool(node, &pool_id) else { return };
        let set = pool.take_job_set();
        let is_disk_full = matches!(result, Err(MergeFailure::DiskFull));
        pool.full_disk_count = if is_disk_full { pool.full_disk_count + 1 } else { 0 };
        let result = result.map(|version: Version| {
            pool.has_computed_wrong_model |= version.is_faulty;
            pool.cached_set = (!is_shared).then(|| version.contributions.clone());
            if !is_shared {
                pool.sharing.adopt_local_sums();
            }
            pool.candidate.insert(version).output
        });
        let has_failed = result.is_err();
        let snapshot = pool.cached_set.clone();
        self.observe_job_end(node, pool_id, &set);
        self.deliver_event(node, Event::MergeFinished { pool_id, result });
        // A node that shares has no snapshot, so it needs no payload that has left the set.
        let max_delay = if is_shared { Duration::ZERO } else { self.scenario.snapshot_delay };
        let delay = max_delay.mul_f64(self.rng.random());
        self.schedule_work(node, delay, move |world| {
            let pool = world.get_instance(node, &pool_id, instance_id);
            let Some(pool) = pool.filter(|pool| pool.snapshot_job < job_number) else { return };
            (pool.snapshot_job, pool.is_snapshot_abandoned) = (job_number, has_failed);
            let snapshots = &mut world.hosts[node].disk.snapshots;
            snapshots.retain(|other_id, _| !is_shared || *other_id != pool_id);
            snapshots.extend(snapshot.map(|set| (pool_id, set)));
            world.deliver_event(node, Event::SnapshotUpdated { pool_id, job_number });
        });
    }

    /// The job may finish before it notices the cancellation.
    pub(super) fn cancel_merge(&mut self, node: usize, pool_id: Hash) {
        let is_ignored = self.scenario.defect == Some(Defect::IgnoreCancellation);
        let Some(pool) = self.get_pool(node, &pool_id).filter(|_| !is_ignored) else { return };
        let (job_number, instance_id) = (pool.running_job, pool.instance_id);
        let set = pool.take_job_set();
        pool.cancelled_set.clone_from(&set);
        self.observe_job_end(node, pool_id, &set);
        let delay = self.scenario.merge_time.mul_f64(self.rng.random_range(0.0..0.2));
        self.schedule_work(node, delay, move |world| {
            let Some(pool) = world.get_instance(node, &pool_id, instance_id) else { return };
            if pool.running_job.take_if(|number| Some(*number) == job_number).is_some() {
                let is_shared = world.end_shared_merge(node, &pool_id);
                world.report.sharing.cancellation_count += u64::from(is_shared);
                let result = Err(MergeFailure::Cancelled);
                world.deliver_event(node, Event::MergeFinished { pool_id, result });
            }
        });
    }

    /// Checks the recipe, and creates the model's file.
    pub(super) fn open_job(&mut self, node: usize, job: &MergeJob) -> Result<(), MergeFailure> {
        if !is_recipe_supported(&job.definition) {
            Err(MergeFailure::UnsupportedRecipe)
        } else if self.faults.get_condition(node).lacks_model_space {
            Err(MergeFailure::DiskFull)
        } else if self.draw_bool(self.faults.get_condition(node).merge_error_probability) {
            Err(MergeFailure::Other)
        } else {
            Ok(())
        }
    }

    fn read_payload(&mut self, node: usize, hash: Hash) -> Result<(), MergeFailure> {
        let unreadable_id = (self.find_unreadable_blob(node, PayloadId(hash)))
            .or_else(|| self.draw_io_error(node).then_some(PayloadId(hash)));
        unreadable_id.map(MergeFailure::UnreadableBlob).map_or(Ok(()), Err)
    }

    pub(super) fn read_base(&mut self, node: usize, job: &MergeJob) -> Result<(), MergeFailure> {
        self.read_payload(node, job.definition.base.hash)
    }

    /// Reads what takes the sums of `summed_set` to the job's set. Returns the count of deltas.
    pub(super) fn read_inputs(
        &mut self,
        node: usize,
        job: &MergeJob,
        summed_set: &[Contribution],
    ) -> Result<usize, MergeFailure> {
        let removed =
            summed_set.iter().filter(|it| !job.contributions.contains_id(&it.contribution_id));
        // Without a payload to subtract, the sums are rebuilt.
        let is_reusable = (removed.clone())
            .all(|entry| self.find_unreadable_blob(node, entry.get_payload_id()).is_none());
        let mut delta_count = if is_reusable { removed.count() } else { 0 };
        for entry in job.contributions.iter().filter(|it| !is_reusable || !summed_set.contains(it))
        {
            self.read_payload(node, entry.payload_hash)?;
            delta_count += 1;
        }
        self.read_base(node, job).map(|()| delta_count)
    }

    /// A kill must not lose a payload of the version that is published next.
    fn write_published_blobs(&mut self, node: usize) {
        if self.scenario.defect != Some(Defect::SkipPackWrite) {
            self.hosts[node].disk.write_staged_blobs();
        }
    }

    /// Returns the error of the bytes that the node computes now, which is 0 unless it is faulty.
    pub(super) fn get_merge_error(&mut self, node: usize) -> usize {
        let is_faulty = self.faults.is_wrong_forever && self.faults.wrong_node == Some(node)
            || self.get_process(node).is_some_and(|process| process.has_corrupt_cache);
        if is_faulty { node + 1 } else { 0 }
    }

    fn compute_version(&mut self, node: usize, job: &MergeJob) -> Result<Version, MergeFailure> {
        self.open_job(node, job)?;
        let is_incremental = self.scenario.is_merge_incremental;
        let pool = self.get_pool(node, &job.pool_id).filter(|_| is_incremental);
        let cached_set = pool.and_then(|pool| pool.cached_set.clone()).unwrap_or_default();
        self.read_inputs(node, job, &cached_set)?;
        self.write_published_blobs(node);
        let is_faulty = self.get_merge_error(node) != 0;
        let is_wrong = is_faulty || self.scenario.defect == Some(Defect::NondeterministicMerge);
        let errors = vec![if is_wrong { node + 1 } else { 0 }];
        Ok(Version { is_faulty, ..Version::new(job, errors, false) })
    }

    pub(super) fn publish_candidate(&mut self, node: usize, pool_id: Hash) {
        let is_defective = self.scenario.defect == Some(Defect::StopPublishing);
        let stays_withdrawn = self.scenario.defect == Some(Defect::StayWithdrawn);
        let is_blocked = self.is_blocked_by_rollback(node, pool_id);
        let Some(pool) = self.get_pool(node, &pool_id).filter(|_| !is_blocked) else { return };
        if stays_withdrawn && pool.is_withdrawn {
            return;
        }
        let candidate = pool.candidate.take().filter(|_| !is_defective || pool.version_count < 3);
        let Some(version) = candidate else { return };
        let previous = pool.latest.replace(version.clone());
        (pool.is_withdrawn, pool.is_model_corrupt) = (false, false);
        pool.version_count += 1;
        self.check_version(node, pool_id, &version, previous.as_ref());
        let set = version.contributions.iter().copied().collect();
        self.hosts[node].disk.last_versions.insert(pool_id, set);
    }

    pub(super) fn withdraw_pool(&mut self, node: usize, pool_id: Hash) {
        let is_ignored = self.scenario.defect == Some(Defect::IgnoreWithdrawal);
        if let Some(pool) = self.get_pool(node, &pool_id).filter(|_| !is_ignored) {
            pool.is_withdrawn = true;
        }
        self.check_withdrawal(node, pool_id);
    }
}
