//! One publisher per pool: it merges the ready set, publishes the result, and repeats.
//!
//! The ready set is the live contributions whose payloads are held. Changes that arrive during a
//! merge are coalesced into the next one, so timing selects which sets are published, never their
//! bytes.
//!
//! A result that contains a contribution whose retraction is stored by then is discarded. If
//! retractions arrived faster than merges finish, nothing would ever be published. So after a
//! discard, retractions that would invalidate the next merge are stored only when it has finished.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{Change, LiveContribution, Record};
use mergemesh_types::{Contribution, ContributionSet, Hash, derive_contribution_id};

use crate::{
    Core, Effect, MergeFailure, MergeJob, MergeOutput, divergence::Divergence,
    gossip::decode_removal, lag::UnpublishedWrites,
};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// After a start, retracted payloads are kept at most this long for a checkpoint that may need them.
const CHECKPOINT_LOAD_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Publisher {
    /// The set of the last job.
    merged: ContributionSet,
    /// How the ready set differs from `merged`, by contribution id.
    changes: BTreeMap<Hash, Option<Contribution>>,
    published: Option<ContributionSet>,
    /// Blobs without which nothing is merged: the base, and published payloads that became corrupt.
    required_blobs: BTreeSet<Hash>,
    /// Payloads that were live at the catch-up, which the first version waits for unless they stall.
    awaited_blobs: BTreeSet<Hash>,
    /// Payloads that match their hash but not the base. Every node leaves out the same ones.
    invalid_payloads: BTreeSet<Hash>,
    /// Payloads that left the set, with the first job that does not include them.
    retired_payloads: BTreeMap<Hash, u64>,
    has_checkpoint: bool,
    /// Whether the node is not ready until this pool is published.
    delays_readiness: bool,
    job_number: u64,
    /// While a job runs, whether it is a rebuild.
    running_job: Option<bool>,
    /// Whether retractions are deferred while a job runs.
    is_protected: bool,
    /// Whether a job is due even if the set is unchanged.
    pub must_merge: bool,
    pub must_rebuild: bool,
    next_attempt: Duration,
    pub divergence: Divergence,
    unpublished: UnpublishedWrites,
}

impl Publisher {
    fn record_write(&mut self, id: Hash, is_live: bool, now: Duration) {
        let is_published = self.published.as_ref().is_some_and(|set| set.contains_id(&id));
        self.unpublished.record_write(id, is_live, is_published, now);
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
    /// Returns whether this node also holds durably what it had to fetch after its catch-up.
    pub fn is_ready(&self) -> bool {
        self.has_published_initial_pools() && !self.is_recovering()
    }

    /// Returns whether this node has caught up, and serves every pool that it knew at that time.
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
            has_checkpoint: !is_catch_up,
            delays_readiness: is_catch_up,
            ..Publisher::default()
        };
        let mut missing_blobs = Vec::new();
        if !self.blobs.is_held(&base.hash) {
            publisher.required_blobs.insert(base.hash);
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
            publisher.awaited_blobs = missing_blobs.iter().map(|blob| blob.hash).collect();
        }
        self.publishers.insert(pool_id, publisher);
        self.fetch_pool_files(&pool_id);
        missing_blobs.into_iter().for_each(|blob| self.fetch_blob(blob, false));
        self.fetch_pinned_blobs(&pool_id);
    }

    pub(crate) fn apply_change(&mut self, change: Change) {
        match change {
            // The publishers start from the state at the catch-up.
            _ if !self.is_caught_up() => {}
            Change::PoolCreated(pool_id) => self.start_publisher(pool_id, false),
            Change::Files { pool_id, replaced_bundle } => {
                self.fetch_pool_files(&pool_id);
                replaced_bundle.into_iter().for_each(|hash| self.release_blob(hash));
            }
            Change::PoolDeleted(pool_id) => {
                self.publishers.remove(&pool_id);
                self.emit(Effect::RemovePool { pool_id });
                self.release_all_blobs();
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
        let base_hash = self.get_base_hash(&pool_id);
        let Some(publisher) = self.publishers.get_mut(&pool_id) else { return };
        let get_id =
            |live: Option<LiveContribution>| live.map(|live| live.contribution.contribution_id);
        if let Some(LiveContribution { contribution, .. }) =
            before.filter(|_| get_id(before) != get_id(after))
        {
            publisher.record_write(contribution.contribution_id, false, self.now);
            publisher.set_ready(contribution.contribution_id, None);
            if base_hash != Some(contribution.payload_hash) {
                publisher.required_blobs.remove(&contribution.payload_hash);
                publisher.awaited_blobs.remove(&contribution.payload_hash);
            }
        }
        if let Some(live) = after {
            let Contribution { contribution_id, payload_hash, .. } = live.contribution;
            publisher.record_write(contribution_id, true, self.now);
            if self.blobs.is_held(&payload_hash) || publisher.is_ready(&contribution_id) {
                publisher.set_ready(contribution_id, Some(live.contribution));
            }
            self.end_offer_protection(&payload_hash);
            self.fetch_blob(live.get_payload(), false);
        } else if let Some(live) = before {
            self.release_blob(live.contribution.payload_hash);
        }
    }

    fn get_base_hash(&self, pool_id: &Hash) -> Option<Hash> {
        Some(self.pools.get_pool(pool_id)?.get_definition()?.base.hash)
    }

    pub(crate) fn handle_blob_held(&mut self, hash: Hash) {
        for (pool_id, _, pool) in self.pools.iter_existing() {
            let Some(publisher) = self.publishers.get_mut(pool_id) else { continue };
            publisher.required_blobs.remove(&hash);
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
                publisher.required_blobs.insert(hash);
            }
            let Some(live) = pool.contributions.get_live(&hash) else { continue };
            let id = live.contribution.contribution_id;
            match &publisher.published {
                // A published contribution leaves only by retraction.
                Some(published) if published.contains_id(&id) => {
                    publisher.required_blobs.insert(hash);
                    continue;
                }
                Some(_) => {}
                None => drop(publisher.awaited_blobs.insert(hash)),
            }
            publisher.set_ready(id, None);
        }
    }

    pub(crate) fn drop_stalled_awaited_blobs(&mut self) {
        let mut publishers = std::mem::take(&mut self.publishers);
        let is_stalled = |hash: &Hash| self.has_stalled_since_catch_up(hash);
        for publisher in publishers.values_mut() {
            publisher.awaited_blobs.retain(|hash| !is_stalled(hash));
            if publisher.awaited_blobs.is_empty() && !publisher.required_blobs.is_empty() {
                // A pool without its base cannot be served, but the other pools can.
                publisher.delays_readiness &= !publisher.required_blobs.iter().any(is_stalled);
            }
        }
        self.publishers = publishers;
    }

    pub(crate) fn schedule_merges(&mut self) {
        let is_storing_released_records = self.gossip.is_storing_released_records();
        for (pool_id, publisher) in &mut self.publishers {
            let is_due = publisher.running_job.is_none()
                && (publisher.must_merge
                    || publisher.must_rebuild
                    || !publisher.changes.is_empty())
                && publisher.required_blobs.is_empty()
                && publisher.awaited_blobs.is_empty()
                && self.now >= publisher.next_attempt
                && !(publisher.is_protected && is_storing_released_records);
            if !is_due {
                continue;
            }
            let definition = self.pools.get_pool(pool_id).and_then(|pool| pool.get_definition());
            let Some(definition) = definition.cloned() else { continue };
            let must_rebuild = std::mem::take(&mut publisher.must_rebuild);
            publisher.must_merge = false;
            publisher.running_job = Some(must_rebuild);
            publisher.job_number += 1;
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
        let Some(publisher) = self.publishers.get_mut(&pool_id) else { return };
        let Some(was_rebuild) = publisher.running_job.take() else { return };
        let output = match result {
            Ok(output) => output,
            Err(failure) => {
                publisher.must_merge = true;
                publisher.must_rebuild |= was_rebuild;
                return self.handle_merge_failure(pool_id, failure);
            }
        };
        publisher.divergence.record_version(output, was_rebuild);
        if publisher.changes.values().any(Option::is_none) || !publisher.required_blobs.is_empty() {
            self.counters.discarded_merges += 1;
            publisher.must_merge = true;
            publisher.is_protected = true;
            return;
        }
        publisher.is_protected &= self.gossip.has_deferred_records();
        if !publisher.divergence.is_withdrawn() {
            publisher.published = Some(publisher.merged.clone());
            publisher.delays_readiness = false;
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
        publisher.next_attempt = self.now + RETRY_DELAY;
        if let MergeFailure::UnreadableBlob(hash) = failure
            && let Some(file) = self.get_file(&hash)
        {
            self.handle_file_unreadable(file);
        }
    }

    pub(crate) fn handle_merge_checkpointed(&mut self, pool_id: Hash, job_number: u64) {
        if let Some(publisher) = self.publishers.get_mut(&pool_id) {
            publisher.has_checkpoint = true;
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
            let is_blocked =
                publisher.running_job.is_none() && !publisher.required_blobs.is_empty();
            !is_blocked
                && (publisher.retired_payloads.contains_key(hash)
                    || leaving.any(|entry| entry.payload_hash == *hash)
                    || !publisher.has_checkpoint && self.now < CHECKPOINT_LOAD_TIMEOUT)
        })
    }
}
