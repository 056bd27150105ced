//! One publisher per pool: it merges the ready set, publishes the result, and repeats.
//!
//! The ready set is the live contributions whose payloads are held. Changes that arrive during a
//! merge are coalesced into the next one, so timing selects which sets are published, never their
//! bytes.
//!
//! A job whose set has a contribution that has since been retracted is cancelled. If retractions
//! arrived faster than merges finish, nothing would ever be published. So once cancelled jobs have
//! wasted enough time, retractions that would invalidate the next merge are stored only after it.
//!
//! A published payload that the node loses, or one that it lacks after a start, is awaited: merges
//! pause until it arrives or is unavailable. A pool that cannot be merged at all is stopped. It is
//! served until its version has a retracted contribution, and never affects another pool.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{Change, LiveContribution, Record};
use mergemesh_types::{
    Contribution, ContributionSet, Hash, defects::Defect, derive_contribution_id,
};

use crate::{
    Core, Effect, MergeFailure, MergeJob, MergeOutput, PoolProblem, divergence::Divergence,
    gossip::decode_removal, lag::UnpublishedWrites,
};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Fewer consecutive failures are usually a shortage of space that deletions are about to end.
const MAX_FAILURE_COUNT: u32 = 3;
/// A retraction waits this long for a neighbor to offer an awaited payload: a few round trips.
const RETRACTION_FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// A version with a retracted contribution is withdrawn once merges have been blocked this long,
/// which exceeds the repair of a few chunks.
const MAX_BLOCKED_RETRACTION_TIME: Duration = Duration::from_secs(5);
/// A pool is withdrawn once one of its removals has not been stored for this long. That allows a
/// retry after a single failed fsync, which then ends no event stream.
const MAX_UNSTORED_REMOVAL_TIME: Duration = Duration::from_millis(750);
/// Retractions are deferred once cancelled jobs have taken as long as a merge, or this long. Until
/// then, a burst of retractions is acknowledged at once and shares one merge.
const MAX_WASTED_TIME: Duration = Duration::from_secs(1);
/// After a start, retracted payloads are kept at most this long for a snapshot that may need them.
const SNAPSHOT_LOAD_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Publisher {
    /// The set of the last job.
    merged: ContributionSet,
    /// How the ready set differs from `merged`, by contribution id.
    changes: BTreeMap<Hash, Option<Contribution>>,
    published: Option<ContributionSet>,
    /// The base, while the node lacks it.
    missing_base: Option<Hash>,
    /// Missing payloads that were published, or may have been before the start.
    awaited_blobs: BTreeSet<Hash>,
    /// When the first retraction was stored that the published version does not reflect.
    retraction_time: Option<Duration>,
    /// The last failure of a job, and how many jobs have failed in a row.
    failure: Option<(MergeFailure, u32)>,
    requires_upgrade: bool,
    /// Since when the backlog has had a record that removes something from the pool.
    unstored_removal_time: Option<Duration>,
    is_withdrawn: bool,
    /// Payloads that match their hash but not the base. Every node leaves out the same ones.
    invalid_payloads: BTreeSet<Hash>,
    /// Payloads that left the set, with the first job that does not include them.
    retired_payloads: BTreeMap<Hash, u64>,
    has_snapshot: bool,
    /// Whether the node is not ready until this pool is published.
    delays_readiness: bool,
    job_number: u64,
    running_job: Option<RunningJob>,
    /// The duration of the last job that succeeded.
    merge_time: Duration,
    /// The duration of the jobs that were discarded since the last publication.
    wasted_time: Duration,
    /// Whether retractions are deferred while a job runs.
    is_protected: bool,
    /// Whether a job is due even if the set is unchanged.
    pub must_merge: bool,
    pub must_rebuild: bool,
    next_attempt: Duration,
    pub divergence: Divergence,
    unpublished: UnpublishedWrites,
}

struct RunningJob {
    start_time: Duration,
    is_rebuild: bool,
    /// Whether a contribution of its set has left the ready set.
    is_obsolete: bool,
    is_cancelled: bool,
}

impl Publisher {
    fn is_blocked(&self) -> bool {
        self.requires_upgrade
            || self.unstored_removal_time.is_some()
            || self.missing_base.is_some()
            || !self.awaited_blobs.is_empty()
    }

    fn get_persistent_failure(&self) -> Option<MergeFailure> {
        self.failure.filter(|(_, count)| *count >= MAX_FAILURE_COUNT).map(|(failure, _)| failure)
    }

    fn record_write(&mut self, id: Hash, is_live: bool, now: Duration) {
        let is_published = self.published.as_ref().is_some_and(|set| set.contains_id(&id));
        self.unpublished.record_write(id, is_live, is_published, now);
        if is_published && !is_live {
            self.retraction_time.get_or_insert(now);
        }
    }

    fn is_ready(&self, id: &Hash) -> bool {
        self.changes.get(id).map_or_else(|| self.merged.contains_id(id), Option::is_some)
    }

    fn set_ready(&mut self, id: Hash, contribution: Option<Contribution>) {
        let contribution =
            contribution.filter(|entry| !self.invalid_payloads.contains(&entry.payload_hash));
        if self.merged.find_contribution(&id) == contribution.as_ref() {
            self.changes.remove(&id);
        } else {
            self.changes.insert(id, contribution);
            if let Some(job) = &mut self.running_job {
                job.is_obsolete |= contribution.is_none();
            }
        }
    }

    /// Makes `merged` the ready set, for the next job.
    fn apply_changes(&mut self) {
        let changes = std::mem::take(&mut self.changes);
        for previous in changes.keys().filter_map(|id| self.merged.find_contribution(id)) {
            self.retired_payloads.insert(previous.payload_hash, self.job_number);
        }
        self.merged.apply_changes(changes.keys().copied(), changes.values().flatten().copied());
    }
}

impl Core {
    /// Returns why the node cannot publish the pool, if waiting is unlikely to change that.
    pub fn get_stop_cause(&self, pool_id: &Hash) -> Option<PoolProblem> {
        let publisher = self.publishers.get(pool_id)?;
        if publisher.requires_upgrade {
            return Some(PoolProblem::UpgradeRequired);
        } else if publisher.is_withdrawn && publisher.unstored_removal_time.is_some() {
            return Some(PoolProblem::RemovalNotStored);
        } else if let Some(hash) = publisher.missing_base {
            let lacks_space = self.lacks_space_for_blob(&hash);
            let cause = if lacks_space {
                PoolProblem::DiskFull
            } else {
                PoolProblem::BaseUnavailable(hash)
            };
            return self.blobs.is_unavailable(&hash).then_some(cause);
        }
        publisher.get_persistent_failure().map(|failure| match failure {
            MergeFailure::DiskFull => PoolProblem::DiskFull,
            _ => PoolProblem::MergeFailing,
        })
    }

    /// Returns whether this node has caught up, and has published or stopped each pool that it knew then.
    pub fn has_published_initial_pools(&self) -> bool {
        self.is_caught_up() && self.publishers.values().all(|publisher| !publisher.delays_readiness)
    }

    /// Returns the age of the oldest stored write that the pool's served version does not reflect.
    pub fn get_publish_lag(&self, pool_id: &Hash) -> Duration {
        let publisher = self.publishers.get(pool_id);
        publisher.map_or(Duration::ZERO, |publisher| publisher.unpublished.get_lag(self.now))
    }

    pub(crate) fn start_publishers(&mut self) {
        let pool_ids: Vec<_> = self.pools.iter_existing().map(|(pool_id, ..)| *pool_id).collect();
        for pool_id in pool_ids {
            self.start_publisher(pool_id, true);
        }
    }

    fn start_publisher(&mut self, pool_id: Hash, is_catch_up: bool) {
        let Some(pool) = self.pools.get_pool(&pool_id) else { return };
        let Some(base) = pool.get_definition().map(|definition| definition.base) else { return };
        let mut publisher = Publisher {
            must_merge: true,
            has_snapshot: !is_catch_up,
            delays_readiness: is_catch_up,
            ..Publisher::default()
        };
        let mut missing_blobs = Vec::new();
        if !self.blobs.is_held(&base.hash) {
            publisher.missing_base = Some(base.hash);
            missing_blobs.push(base);
        }
        for live in pool.contributions.iter_live() {
            if self.blobs.is_held(&live.contribution.payload_hash) {
                publisher.set_ready(live.contribution.contribution_id, Some(live.contribution));
            } else {
                publisher.record_write(live.contribution.contribution_id, true, self.now);
                missing_blobs.push(live.get_payload());
            }
        }
        if is_catch_up {
            let payloads = missing_blobs.iter().skip(usize::from(publisher.missing_base.is_some()));
            publisher.awaited_blobs = payloads.map(|blob| blob.hash).collect();
        }
        let (requires_upgrade, blobs) =
            (pool.requires_upgrade(), Vec::from_iter(pool.iter_blobs()));
        blobs.iter().for_each(|blob| self.end_retention(&blob.hash));
        self.publishers.insert(pool_id, publisher);
        if requires_upgrade {
            self.stop_pool_for_upgrade(pool_id);
        }
        self.fetch_pool_files(&pool_id);
        missing_blobs.into_iter().for_each(|blob| self.fetch_blob(blob, false));
        self.fetch_pinned_blobs(&pool_id);
    }

    pub(crate) fn apply_change(&mut self, change: Change) {
        match change {
            // The publishers start from the state at the catch-up.
            _ if !self.is_caught_up() => {}
            Change::PoolCreated(pool_id) => self.start_publisher(pool_id, false),
            Change::Files(pool_id) => self.fetch_pool_files(&pool_id),
            Change::PoolPurged(_) | Change::BlobUse(_) => self.review_deleted_pools(),
            Change::UpgradeRequired(pool_id) => self.stop_pool_for_upgrade(pool_id),
            Change::PoolDeleted(pool_id) => {
                self.publishers.remove(&pool_id);
                self.emit(Effect::RemovePool { pool_id });
                self.review_deleted_pools();
            }
            Change::Pin { before, after } => self.update_pinned_blobs(before, after),
            Change::Element { pool_id, before, after } => {
                self.update_element(pool_id, before, after)
            }
        }
    }

    fn update_element(
        &mut self,
        pool_id: Hash,
        before: Option<LiveContribution>,
        after: Option<LiveContribution>,
    ) {
        let Some(publisher) = self.publishers.get_mut(&pool_id) else { return };
        let get_id =
            |live: Option<LiveContribution>| live.map(|live| live.contribution.contribution_id);
        if let Some(LiveContribution { contribution, .. }) =
            before.filter(|_| get_id(before) != get_id(after))
        {
            publisher.record_write(contribution.contribution_id, false, self.now);
            publisher.set_ready(contribution.contribution_id, None);
            publisher.awaited_blobs.remove(&contribution.payload_hash);
        }
        if let Some(live) = after {
            let Contribution { contribution_id, payload_hash, .. } = live.contribution;
            publisher.record_write(contribution_id, true, self.now);
            if self.blobs.is_held(&payload_hash)
                || publisher.is_ready(&contribution_id)
                || Defect::PublishUnverified.is_active()
            {
                publisher.set_ready(contribution_id, Some(live.contribution));
            }
            self.end_offer_protection(&payload_hash);
            self.end_retention(&payload_hash);
            self.fetch_blob(live.get_payload(), false);
        } else if let Some(live) = before {
            self.release_blob(live.contribution.payload_hash);
        }
    }

    pub(crate) fn handle_blob_held(&mut self, hash: Hash) {
        for (pool_id, _, pool) in self.pools.iter_existing() {
            let Some(publisher) = self.publishers.get_mut(pool_id) else { continue };
            publisher.missing_base.take_if(|base| *base == hash);
            publisher.awaited_blobs.remove(&hash);
            if let Some(LiveContribution { contribution, .. }) = pool.contributions.get_live(&hash)
            {
                publisher.set_ready(contribution.contribution_id, Some(contribution));
            }
        }
    }

    pub(crate) fn handle_blob_lost(&mut self, hash: Hash) {
        for (pool_id, definition, pool) in self.pools.iter_existing() {
            let Some(publisher) = self.publishers.get_mut(pool_id) else { continue };
            if definition.base.hash == hash {
                publisher.missing_base = Some(hash);
            }
            let Some(live) = pool.contributions.get_live(&hash) else { continue };
            let id = live.contribution.contribution_id;
            if publisher.published.as_ref().is_none_or(|published| published.contains_id(&id)) {
                publisher.awaited_blobs.insert(hash);
            }
            publisher.set_ready(id, None);
        }
    }

    /// Ends the waits for payloads, and withdraws the versions that a retraction cannot replace.
    pub(crate) fn tick_publishers(&mut self) {
        for pool_id in self.publishers.keys().copied().collect::<Vec<_>>() {
            let publisher = &self.publishers[&pool_id];
            let is_given_up = |hash: &&Hash| {
                self.blobs.is_unavailable(hash)
                    || publisher.retraction_time.is_some()
                        && self.is_transfer_idle(hash, RETRACTION_FETCH_TIMEOUT)
                        && !self.has_holder(hash)
            };
            let omitted: Vec<_> =
                publisher.awaited_blobs.iter().filter(is_given_up).copied().collect();
            let stop_cause = self.get_stop_cause(&pool_id);
            let Some(publisher) = self.publishers.get_mut(&pool_id) else { continue };
            for hash in omitted {
                tracing::error!(%pool_id, payload_hash = %hash, "publishing without a payload");
                publisher.awaited_blobs.remove(&hash);
            }
            publisher.delays_readiness &= stop_cause.is_none();
            // Intermittent read errors fail every merge, although each file then passes its scan.
            let is_blocked = publisher.is_blocked() || self.now < publisher.next_attempt;
            let is_retraction_blocked = publisher.retraction_time.is_some_and(|time| {
                stop_cause.is_some() || is_blocked && self.now > time + MAX_BLOCKED_RETRACTION_TIME
            });
            if is_retraction_blocked {
                self.withdraw_pool(pool_id);
            }
        }
    }

    pub(crate) fn is_published(&self, pool_id: &Hash, contribution_id: &Hash) -> bool {
        let set = self.publishers.get(pool_id).and_then(|publisher| publisher.published.as_ref());
        set.is_some_and(|set| set.contains_id(contribution_id))
    }

    pub(crate) fn set_pools_with_unstored_removals(&mut self, pool_ids: &BTreeSet<Hash>) {
        for (pool_id, publisher) in &mut self.publishers {
            if !pool_ids.contains(pool_id) && publisher.unstored_removal_time.take().is_some() {
                publisher.must_merge |= publisher.is_withdrawn;
            }
        }
        for pool_id in pool_ids {
            let Some(publisher) = self.publishers.get_mut(pool_id) else { continue };
            let time = *publisher.unstored_removal_time.get_or_insert(self.now);
            if self.now >= time + MAX_UNSTORED_REMOVAL_TIME {
                self.withdraw_pool(*pool_id);
            }
        }
    }

    fn withdraw_pool(&mut self, pool_id: Hash) {
        if let Some(publisher) = self.publishers.get_mut(&pool_id)
            && publisher.published.is_some()
            && !std::mem::replace(&mut publisher.is_withdrawn, true)
        {
            tracing::error!(%pool_id, "not serving a pool whose version cannot be updated");
            self.emit(Effect::Withdraw { pool_id });
        }
    }

    /// What this release cannot interpret may be a retraction, so the served version is withdrawn.
    fn stop_pool_for_upgrade(&mut self, pool_id: Hash) {
        if let Some(publisher) = self.publishers.get_mut(&pool_id) {
            tracing::error!(%pool_id, "{}", PoolProblem::UpgradeRequired);
            (publisher.requires_upgrade, publisher.delays_readiness) = (true, false);
            self.withdraw_pool(pool_id);
        }
    }

    pub(crate) fn schedule_merges(&mut self) {
        let is_storing_released_records = self.gossip.is_storing_released_records();
        for (pool_id, publisher) in &mut self.publishers {
            if let Some(job) = &mut publisher.running_job
                && job.is_obsolete
                && !std::mem::replace(&mut job.is_cancelled, true)
            {
                self.effects.push_back(Effect::CancelMerge { pool_id: *pool_id });
            }
            let is_due = publisher.running_job.is_none()
                && (publisher.must_merge
                    || publisher.must_rebuild
                    || !publisher.changes.is_empty())
                && !publisher.is_blocked()
                && self.now >= publisher.next_attempt
                && !(publisher.is_protected && is_storing_released_records);
            if !is_due {
                continue;
            }
            let definition = self.pools.get_pool(pool_id).and_then(|pool| pool.get_definition());
            let Some(definition) = definition.cloned() else { continue };
            let must_rebuild = std::mem::take(&mut publisher.must_rebuild);
            publisher.must_merge = false;
            publisher.running_job = Some(RunningJob {
                start_time: self.now,
                is_rebuild: must_rebuild,
                is_obsolete: false,
                is_cancelled: false,
            });
            self.last_job_number += 1;
            publisher.job_number = self.last_job_number;
            let has_removal = publisher.changes.values().any(Option::is_none);
            publisher.apply_changes();
            self.effects.push_back(Effect::Merge(MergeJob {
                pool_id: *pool_id,
                number: publisher.job_number,
                definition,
                contributions: publisher.merged.clone(),
                must_rebuild,
                has_removal,
            }));
        }
    }

    /// Returns whether storing `record` now would invalidate a protected merge.
    pub(crate) fn must_defer(&self, record: &Record) -> bool {
        let is_protected =
            |publisher: &Publisher| publisher.is_protected && publisher.running_job.is_some();
        if !self.publishers.values().any(is_protected) {
            return false;
        }
        let Some((pool_id, payload_hash, revision)) = decode_removal(record) else { return false };
        let publisher = self.publishers.get(&pool_id).filter(|publisher| is_protected(publisher));
        let pool = self.pools.get_pool(&pool_id);
        publisher.zip(pool).is_some_and(|(publisher, pool)| {
            let live_revision = pool.contributions.get_open_revision(&payload_hash);
            let live_id = derive_contribution_id(&payload_hash, live_revision);
            revision >= live_revision && publisher.merged.contains_id(&live_id)
        })
    }

    pub(crate) fn handle_merge_finished(
        &mut self,
        pool_id: Hash,
        result: Result<MergeOutput, MergeFailure>,
    ) {
        if !self.backlog.is_empty() {
            self.block_pools_with_unstored_removals();
        }
        let Some(publisher) = self.publishers.get_mut(&pool_id) else { return };
        let Some(job) = publisher.running_job.take() else { return };
        let duration = self.now - job.start_time;
        match result {
            Ok(output) => {
                publisher.divergence.record_version(output, job.is_rebuild);
                (publisher.merge_time, publisher.failure) = (duration, None);
            }
            Err(failure) => {
                publisher.must_merge = true;
                publisher.must_rebuild |= job.is_rebuild;
                if failure != MergeFailure::Cancelled {
                    return self.handle_merge_failure(pool_id, failure);
                }
            }
        }
        let is_valid = !publisher.changes.values().any(Option::is_none) && !publisher.is_blocked();
        let Some(output) = result.ok().filter(|_| is_valid) else {
            self.counters.discarded_merges += 1;
            publisher.must_merge = true;
            publisher.wasted_time += duration;
            publisher.is_protected |=
                publisher.wasted_time >= publisher.merge_time.min(MAX_WASTED_TIME);
            return;
        };
        publisher.wasted_time = Duration::ZERO;
        publisher.is_protected &= self.gossip.has_deferred_records();
        if !publisher.divergence.is_withdrawn() {
            publisher.published = Some(publisher.merged.clone());
            (publisher.delays_readiness, publisher.is_withdrawn) = (false, false);
            publisher.retraction_time = None;
            let is_published = |id: &Hash| publisher.merged.contains_id(id);
            let histogram = &mut self.counters.publish_latency;
            publisher.unpublished.record_publication(is_published, self.now, histogram);
            self.counters.published_versions += 1;
            let MergeOutput { set_digest, model_hash } = output;
            tracing::info!(%pool_id, %set_digest, %model_hash, "published a version");
            self.emit(Effect::Publish { pool_id });
        }
        self.store_deferred_records();
    }

    fn handle_merge_failure(&mut self, pool_id: Hash, failure: MergeFailure) {
        let Some(publisher) = self.publishers.get_mut(&pool_id) else { return };
        if let MergeFailure::InvalidPayload(hash) = failure
            && publisher.invalid_payloads.insert(hash)
        {
            tracing::error!(pool = %pool_id, payload = %hash, "leaving out a payload that does not match the base");
            let invalid = publisher.merged.iter().find(|entry| entry.payload_hash == hash);
            if let Some(id) = invalid.map(|entry| entry.contribution_id) {
                publisher.set_ready(id, None);
            }
            return;
        }
        if failure == MergeFailure::UnsupportedRecipe {
            return self.stop_pool_for_upgrade(pool_id);
        }
        // An unreadable blob is repaired or omitted, so it does not stop the pool.
        if !matches!(failure, MergeFailure::UnreadableBlob(_)) {
            let count = publisher.failure.map_or(0, |(_, count)| count);
            publisher.failure = Some((failure, count.saturating_add(1)));
        }
        publisher.next_attempt = self.now + RETRY_DELAY;
        if let MergeFailure::UnreadableBlob(hash) = failure
            && let Some(file) = self.get_file(&hash)
        {
            self.handle_file_unreadable(file);
            // A merge stops at its first bad file, so the waits for several would add up.
            self.start_scrub_pass();
        }
    }

    pub(crate) fn handle_snapshot_updated(&mut self, pool_id: Hash, job_number: u64) {
        if let Some(publisher) = self.publishers.get_mut(&pool_id) {
            publisher.has_snapshot = true;
            publisher.retired_payloads.retain(|_, first_job| *first_job > job_number);
        }
    }

    pub(crate) fn handle_model_corrupt(&mut self, pool_id: Hash) {
        if let Some(publisher) = self.publishers.get_mut(&pool_id) {
            self.counters.corrupt_files += 1;
            publisher.must_merge = true;
        }
    }

    /// Returns whether a merge may still read a blob that no record references.
    pub(crate) fn is_needed_by_merge(&self, hash: &Hash) -> bool {
        self.publishers.values().any(|publisher| {
            let mut leaving =
                publisher.changes.keys().filter_map(|id| publisher.merged.find_contribution(id));
            // A blocked publisher may be waiting for the disk space that this blob occupies.
            let is_blocked = publisher.running_job.is_none()
                && (publisher.published.is_some() && publisher.is_blocked()
                    || publisher.requires_upgrade
                    || publisher.missing_base.is_some()
                    || publisher.get_persistent_failure().is_some());
            !is_blocked
                && (publisher.retired_payloads.contains_key(hash)
                    || leaving.any(|entry| entry.payload_hash == *hash)
                    || !publisher.has_snapshot && self.now < SNAPSHOT_LOAD_TIMEOUT)
        })
    }
}
