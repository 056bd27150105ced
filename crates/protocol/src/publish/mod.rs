//! One publisher per pool: it merges the ready set, publishes the result, and repeats.
//!
//! The ready set has the contribution that `selection` chooses for each slot. Changes that arrive
//! during a merge are coalesced into the next one, so timing selects which sets are published, never
//! their bytes. A replacement or a deactivation is no retraction: it cancels no job.
//!
//! A job whose set has a contribution that has since been retracted is cancelled, and its result is
//! discarded even if the retraction is not stored yet. If the disk is slow, the next job does not wait for
//! that store (`late_retractions`). While retractions arrive faster than merges finish, nothing is published.
//! The node then asks the fleet to pause them, and if that fails, withdraws a version with a retracted contribution.
//!
//! A job may defer ready writes, in the groups of `write_groups`. It does so to publish a retraction
//! before a burst, or to merge the same set as the other members of its cell (`cuts`).
//!
//! Merges pause while a slot permits no version, or a record lacks a prerequisite. A pool that cannot be merged at all is stopped. In
//! both cases it is served until its version has a retracted contribution, and never affects another
//! pool.

mod assignments;
mod channels;
mod cuts;
mod divergence;
mod jobs;
mod lag;
mod late_retractions;
mod peer_lags;
mod prerequisites;
mod publisher;
mod ready_set;
mod selection;
mod slots;
#[cfg(test)]
mod tests;
mod tuning;
mod write_groups;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use mergemesh_crdt::{AppliedWrite, ContributionChange, OrSet, Pool, Pools, Record, SlotKey};
use mergemesh_types::{BlobRef, ContributionSet, Hash, PayloadId, VersionSlots};

pub(crate) use self::channels::ServedChannels;
use self::{
    cuts::{CellCache, CellView},
    late_retractions::{LateRetractions, find_retracted_id},
    peer_lags::PeerLags,
    publisher::Publisher,
    slots::PoolView,
    tuning::POOLS_PER_SUMMARY,
};

use crate::{
    CutMessage, Effect, MergeFailure, MergeOutput, PoolProblem, VersionReport,
    blobs::Blobs,
    context::Context,
    peers::{HEARTBEAT_INTERVAL, Peers},
    records::Gossip,
    transfer::{SlotBacklog, Transfers},
};

#[derive(Default)]
pub(crate) struct Publishers {
    /// By pool id: one for each existing pool, from the catch-up on.
    publishers: BTreeMap<Hash, Publisher>,
    /// The last published sets of the pools that have no publisher.
    last_versions: BTreeMap<Hash, ContributionSet>,
    /// By pool id, for the pools that have any.
    late_retractions: BTreeMap<Hash, LateRetractions>,
    last_job_number: u64,
    cell: CellCache,

    pub peer_lags: PeerLags,
    /// See [`PoolView::sync_time`].
    sync_time: Duration,
}

/// What publishers read.
#[derive(Clone, Copy)]
pub(crate) struct PublishView<'a> {
    pub pools: &'a Pools,
    pub blobs: &'a Blobs,
    pub transfers: &'a Transfers,
}

/// What the end of a merge means for other components.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum PublishOutput {
    BlobUnreadable(PayloadId),
}

/// Returns `None` for the base, which stops the pool, and for a blob that the pool does not need.
fn classify_unavailable_blob(pool: &Pool, payload_id: PayloadId) -> Option<PoolProblem> {
    if pool.contributions.is_required(&payload_id) {
        Some(PoolProblem::PayloadUnavailable(payload_id))
    } else if pool.is_pinned_as_current(&payload_id) {
        Some(PoolProblem::PinnedFileUnavailable(payload_id))
    } else if pool.is_pinned(&payload_id) {
        Some(PoolProblem::PreviousFileUnavailable(payload_id))
    } else {
        let mut bundles = pool.iter_files().map(|(_, files)| files.bundle.get_payload_id());
        bundles.find(|bundle_id| *bundle_id == payload_id).map(PoolProblem::BundleUnavailable)
    }
}

/// What other components may read.
impl Publishers {
    /// Returns whether each pool that existed at the catch-up is published or stopped.
    pub fn has_published_initial_pools(&self) -> bool {
        !self.publishers.values().any(Publisher::delays_readiness)
    }

    pub fn is_published(&self, pool_id: &Hash, contribution_id: &Hash) -> bool {
        self.publishers
            .get(pool_id)
            .is_some_and(|publisher| publisher.is_published(contribution_id))
    }

    /// Returns whether jobs omit the contribution for a retraction that is not stored yet.
    pub fn has_late_retraction(&self, pool_id: &Hash, contribution_id: &Hash) -> bool {
        self.late_retractions.get(pool_id).is_some_and(|it| it.contains_id(contribution_id))
    }

    pub fn is_slot_write_published(
        &self,
        pools: &Pools,
        pool_id: &Hash,
        write: &AppliedWrite,
    ) -> bool {
        (self.publishers.get(pool_id).zip(pools.get_pool(pool_id))).is_some_and(
            |(publisher, pool)| publisher.is_slot_write_published(&pool.contributions, write),
        )
    }

    pub fn get_published_write<'a>(
        &self,
        pools: &'a Pools,
        pool_id: &Hash,
        slot: &SlotKey,
    ) -> Option<&'a AppliedWrite> {
        let set = &pools.get_pool(pool_id)?.contributions;
        self.publishers.get(pool_id)?.get_slots().get_published_write(set, slot)
    }

    pub fn list_unsettled_slots(&self, pool_id: &Hash) -> Vec<SlotKey> {
        self.publishers
            .get(pool_id)
            .map(|it| it.get_slots().list_unsettled_keys())
            .unwrap_or_default()
    }

    pub fn get_published_slots(&self, pool_id: &Hash) -> Option<VersionSlots> {
        self.publishers.get(pool_id)?.get_published_slots()
    }

    pub fn count_unpublished_contributions(&self, pool_id: &Hash) -> usize {
        self.publishers.get(pool_id).map_or(0, Publisher::count_unpublished_contributions)
    }

    fn iter_with_sets<'a>(
        &'a self,
        pools: &'a Pools,
    ) -> impl Iterator<Item = (&'a Publisher, &'a OrSet)> {
        (self.publishers.iter()).filter_map(|(pool_id, publisher)| {
            Some((publisher, &pools.get_pool(pool_id)?.contributions))
        })
    }

    /// Returns whether a payload must be fetched even if it has been replaced.
    pub fn is_waiting_for_payload(&self, pools: &Pools, payload_id: &PayloadId) -> bool {
        self.iter_with_sets(pools)
            .any(|(publisher, set)| publisher.is_waiting_for_payload(set, payload_id))
    }

    /// Lists the payloads that slots wait for although they are not their winners', each with whether it
    /// is needed only because a winner is unavailable.
    pub fn list_replaced_payloads(&self, pools: &Pools) -> Vec<(BlobRef, bool)> {
        let publishers = self.iter_with_sets(pools);
        publishers.flat_map(|(publisher, set)| publisher.iter_replaced_payloads(set)).collect()
    }

    pub fn list_backlogs(&self) -> Vec<SlotBacklog> {
        self.publishers.values().flat_map(Publisher::iter_backlogs).collect()
    }

    /// Returns whether a published version, or the next one, has the payload.
    pub fn is_in_version(&self, pools: &Pools, payload_id: &PayloadId) -> bool {
        self.iter_with_sets(pools).any(|(publisher, set)| publisher.is_in_version(set, payload_id))
    }

    pub fn get_lag(&self, now: Duration, pool_id: &Hash) -> Duration {
        self.publishers.get(pool_id).map_or(Duration::ZERO, |publisher| publisher.get_lag(now))
    }

    /// Iterates over the lag and the id of each pool that has a publisher.
    pub fn iter_lags(&self, now: Duration) -> impl Iterator<Item = (Duration, Hash)> {
        self.publishers.iter().map(move |(pool_id, publisher)| (publisher.get_lag(now), *pool_id))
    }

    pub fn get_stop_cause(&self, view: PublishView, pool_id: &Hash) -> Option<PoolProblem> {
        self.publishers.get(pool_id)?.get_stop_cause(view)
    }

    pub fn lacks_space(&self, view: PublishView) -> bool {
        let mut causes =
            self.publishers.values().flat_map(|publisher| publisher.iter_stop_causes(view));
        causes.any(|cause| cause == PoolProblem::DiskFull)
    }

    /// Lists what stops or pauses the pool's publication, and then its other blobs that no node supplies.
    pub fn list_pool_problems(&self, view: PublishView, pool_id: &Hash) -> Vec<PoolProblem> {
        let Some(pool) = view.pools.get_pool(pool_id) else { return Vec::new() };
        let blob_problems = (view.transfers.iter_unavailable())
            .filter(|payload_id| !view.transfers.is_disk_the_cause(payload_id))
            .filter_map(|payload_id| classify_unavailable_blob(pool, payload_id));
        let pause_cause = self.publishers.get(pool_id).and_then(Publisher::get_pause_cause);
        self.get_stop_cause(view, pool_id)
            .or(pause_cause)
            .into_iter()
            .chain(blob_problems)
            .collect()
    }

    /// Returns the pools that this node does not serve because its peers contradict its model.
    pub fn list_outvoted_pools(&self) -> Vec<Hash> {
        let outvoted = self
            .publishers
            .iter()
            .filter(|(_, publisher)| publisher.get_divergence().is_withdrawn());
        outvoted.map(|(pool_id, _)| *pool_id).collect()
    }

    /// Returns the latest versions of a few pools. The selection rotates over time.
    pub fn list_version_reports(&self, now: Duration) -> Vec<VersionReport> {
        let round = (now.as_secs() / HEARTBEAT_INTERVAL.as_secs()) as usize;
        let pool_count = self.publishers.len();
        let rotated =
            self.publishers.values().cycle().skip(round * POOLS_PER_SUMMARY % pool_count.max(1));
        let selected = rotated.take(POOLS_PER_SUMMARY.min(pool_count));
        selected.filter_map(|publisher| publisher.get_divergence().get_latest_version()).collect()
    }

    /// Returns whether a merge may still read a blob that no record references.
    pub fn is_needed_by_merge(
        &self,
        now: Duration,
        pools: &Pools,
        has_refused_records: bool,
        payload_id: &PayloadId,
    ) -> bool {
        self.iter_with_sets(pools).any(|(publisher, set)| {
            set.get_payload_status(payload_id).is_some()
                && publisher.is_needed_by_merge(now, has_refused_records, payload_id)
        })
    }

    pub fn is_merging(&self) -> bool {
        self.publishers.values().any(Publisher::is_merging)
    }

    /// Returns whether a cut or the answer to a report is awaited, or a pause of retractions is renewed.
    pub fn is_busy(&self, now: Duration) -> bool {
        self.publishers.values().any(|it| it.has_cut_timeout() || it.needs_retraction_pause(now))
    }

    /// Iterates over the pools whose retractions must pause so that this node can publish.
    pub fn iter_starved_pools(&self, now: Duration) -> impl Iterator<Item = Hash> {
        let starved = self.publishers.iter().filter(move |(_, it)| it.needs_retraction_pause(now));
        starved.map(|(pool_id, _)| *pool_id)
    }

    /// Returns whether a pool is withdrawn because retractions keep invalidating its merges.
    pub fn is_outpaced(&self) -> bool {
        self.publishers.values().any(Publisher::is_outpaced)
    }
}

impl Publishers {
    pub fn new(last_versions: BTreeMap<Hash, ContributionSet>) -> Self {
        Self { last_versions, ..Self::default() }
    }

    /// Returns whether the pool exists. `is_catch_up` is whether it existed at the catch-up.
    pub fn start_publisher(
        &mut self,
        context: &mut Context,
        view: PublishView,
        pool_id: Hash,
        is_catch_up: bool,
    ) -> bool {
        let last_version = self.last_versions.remove(&pool_id);
        let publisher = Publisher::new(context, view, pool_id, last_version, is_catch_up);
        publisher.map(|publisher| self.publishers.insert(pool_id, publisher)).is_some()
    }

    pub fn remove_publisher(&mut self, context: &mut Context, pools: &Pools, pool_id: Hash) {
        let last_version = self.publishers.remove(&pool_id).and_then(Publisher::into_last_version);
        self.last_versions.extend(last_version.map(|set| (pool_id, set)));
        self.late_retractions.remove(&pool_id);
        self.last_versions.retain(|pool_id, _| !pools.is_purged(pool_id));
        context.emit_effect(Effect::RemovePool { pool_id });
    }

    /// Must be called after the transfers of the change's payloads have started.
    pub fn apply_change(
        &mut self,
        now: Duration,
        view: PublishView,
        pool_id: &Hash,
        change: ContributionChange,
    ) {
        if let Some((publisher, view)) = self.get_with_view(now, view, pool_id) {
            publisher.apply_change(view, change);
        }
    }

    /// Notes that the node has gained or lost the blob.
    pub fn update_blob(&mut self, now: Duration, view: PublishView, payload_id: PayloadId) {
        self.iter_with_views(now, view)
            .for_each(|(publisher, view, pool)| publisher.update_blob(view, pool, payload_id));
    }

    fn get_with_view<'a>(
        &'a mut self,
        now: Duration,
        node: PublishView<'a>,
        pool_id: &Hash,
    ) -> Option<(&'a mut Publisher, PoolView<'a>)> {
        let set = &node.pools.get_pool(pool_id)?.contributions;
        let late_retractions =
            self.late_retractions.get(pool_id).unwrap_or(LateRetractions::get_empty());
        Some((
            self.publishers.get_mut(pool_id)?,
            PoolView { now, sync_time: self.sync_time, node, set, late_retractions },
        ))
    }

    fn iter_with_views<'a>(
        &'a mut self,
        now: Duration,
        node: PublishView<'a>,
    ) -> impl Iterator<Item = (&'a mut Publisher, PoolView<'a>, &'a Pool)> {
        let (sync_time, late_retractions) = (self.sync_time, &self.late_retractions);
        self.publishers.iter_mut().filter_map(move |(pool_id, publisher)| {
            let pool =
                node.pools.get_pool(pool_id).filter(|pool| pool.get_definition().is_some())?;
            let late_retractions =
                late_retractions.get(pool_id).unwrap_or(LateRetractions::get_empty());
            let set = &pool.contributions;
            Some((publisher, PoolView { now, sync_time, node, set, late_retractions }, pool))
        })
    }

    /// Leaves the contributions that `records` retract out of every later job, although they are not stored.
    pub fn apply_late_retractions<'a>(
        &mut self,
        now: Duration,
        view: PublishView,
        records: impl Iterator<Item = (Hash, &'a Record)>,
    ) {
        for (pool_id, record) in records {
            let pool =
                view.pools.get_pool(&pool_id).filter(|_| self.publishers.contains_key(&pool_id));
            if let Some(id) = pool.and_then(|pool| find_retracted_id(&pool.contributions, record))
                && self
                    .late_retractions
                    .entry(pool_id)
                    .or_default()
                    .insert_retraction(id, record, now)
                && let Some((publisher, view)) = self.get_with_view(now, view, &pool_id)
            {
                publisher.update_contribution(view, &id);
            }
        }
    }

    /// `removals` has the pool id and the record id of each unstored record that removes something.
    pub fn set_unstored_removals(&mut self, context: &mut Context, removals: &[(Hash, Hash)]) {
        for (pool_id, publisher) in &mut self.publishers {
            let own_removals = removals.iter().filter(|(id, _)| id == pool_id);
            publisher.set_unstored_removals(context, own_removals.map(|(_, record_id)| *record_id));
        }
    }

    pub fn stop_for_upgrade(&mut self, context: &mut Context, pool_id: &Hash) {
        if let Some(publisher) = self.publishers.get_mut(pool_id) {
            publisher.stop_for_upgrade(context);
        }
    }

    /// `peers` is `None` while a member may run a release without cuts.
    pub fn schedule_merges(
        &mut self,
        context: &mut Context,
        view: PublishView,
        gossip: &Gossip,
        peers: Option<&Peers>,
    ) {
        let (mut job_number, mut cache) = (self.last_job_number, std::mem::take(&mut self.cell));
        let mut cell = peers.map(|peers| CellView { peers, cache: &mut cache });
        for (publisher, view, _) in self.iter_with_views(context.now, view) {
            if publisher.schedule_merge(context, view, job_number + 1, gossip, cell.as_mut()) {
                job_number += 1;
            }
        }
        (self.last_job_number, self.cell) = (job_number, cache);
    }

    pub fn handle_cut_message(
        &mut self,
        context: &mut Context,
        sender: Arc<str>,
        pool_id: &Hash,
        message: CutMessage,
    ) {
        if let Some(publisher) = self.publishers.get_mut(pool_id) {
            publisher.handle_cut_message(context, sender, message);
        }
    }

    pub fn handle_merge_finished(
        &mut self,
        context: &mut Context,
        view: PublishView,
        pool_id: &Hash,
        result: Result<MergeOutput, MergeFailure>,
        gossip: &Gossip,
    ) -> Option<PublishOutput> {
        let (publisher, view) = self.get_with_view(context.now, view, pool_id)?;
        publisher.handle_merge_finished(context, view, result, gossip)
    }

    pub fn handle_snapshot_updated(&mut self, pool_id: &Hash, job_number: u64) {
        if let Some(publisher) = self.publishers.get_mut(pool_id) {
            publisher.handle_snapshot_updated(job_number);
        }
    }

    pub fn handle_merge_refused(&mut self, pool_id: &Hash) {
        self.publishers.get_mut(pool_id).into_iter().for_each(Publisher::handle_merge_refused);
    }

    pub fn handle_model_corrupt(&mut self, context: &mut Context, pool_id: &Hash) {
        if let Some(publisher) = self.publishers.get_mut(pool_id) {
            publisher.handle_model_corrupt(context);
        }
    }

    /// Compares a peer's `reports` with this node's versions.
    pub fn compare_versions(
        &mut self,
        context: &mut Context,
        peer_address: &Arc<str>,
        reports: &[VersionReport],
    ) {
        for publisher in self.publishers.values_mut() {
            publisher.compare_versions(context, peer_address, reports);
        }
    }

    /// `sync_time` is the latest time at which no peer had a record that this node lacks, if it knows one.
    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        view: PublishView,
        sync_time: Option<Duration>,
    ) {
        self.sync_time = self.sync_time.max(sync_time.unwrap_or_default());
        self.late_retractions.retain(|pool_id, retractions| {
            view.pools
                .get_pool(pool_id)
                .is_some_and(|it| retractions.remove_stored(&it.contributions))
        });
        self.iter_with_views(context.now, view)
            .for_each(|(publisher, view, _)| publisher.check_timeouts(context, view));
        self.publishers.values_mut().for_each(|publisher| publisher.tick_divergence(context));
    }
}
