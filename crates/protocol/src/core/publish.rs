//! Routes the changes of pools to their publishers and blobs, and the results of merges.

use std::time::Duration;

use mergemesh_crdt::{BlobUse, Change, ContributionChange};
use mergemesh_types::{Hash, PayloadId, VersionSlots};

use super::Core;
use crate::{LinkId, MergeFailure, MergeOutput, Message, publish::PublishOutput, wire::LagReport};

impl Core {
    /// Returns the slots of the last version that this process has published.
    pub fn get_published_slots(&self, pool_id: &Hash) -> Option<VersionSlots> {
        self.publishers.get_published_slots(pool_id)
    }

    /// Sets how far this node may lag behind most of its peers and still be ready.
    pub fn set_max_lag(&mut self, max_lag: Duration) {
        self.publishers.peer_lags.max_lag = max_lag;
    }

    /// A pool with a problem is left out. It has its own alarm, and a restart of the peers resets their lag.
    pub(super) fn compare_lags(&mut self) {
        let min_lag = self.publishers.peer_lags.get_recovery_lag();
        let lags = self.publishers.iter_lags(self.context.now).filter(|(lag, pool_id)| {
            *lag > min_lag
                && self.publishers.list_pool_problems(publish_view!(self), pool_id).is_empty()
        });
        let (lags, is_ready, links) = (lags.collect(), self.is_ready(), self.peers.get_links());
        self.publishers.peer_lags.compare_lags(&mut self.context, links, lags, is_ready);
    }

    pub(super) fn handle_lag_request(&mut self, link: LinkId, pool_ids: &[Hash]) {
        if self.has_published_initial_pools() {
            let lags = (self.publishers.iter_lags(self.context.now))
                .filter(|(_, pool_id)| pool_ids.contains(pool_id))
                .map(|(lag, pool_id)| (pool_id, lag.as_millis() as u64));
            let report = LagReport {
                is_ready: self.is_ready()
                    && !self.is_stopping()
                    && !self.publishers.peer_lags.is_near_limit,
                lags: lags.collect(),
            };
            self.peers.get_links().send_message(
                &mut self.context,
                link,
                Message::LagReport(report),
            );
        }
    }

    pub(super) fn start_existing_pools(&mut self) {
        let pools = self.records.get_pools().iter_existing();
        for pool_id in pools.map(|(pool_id, ..)| *pool_id).collect::<Vec<_>>() {
            if self.start_publisher(pool_id, true) {
                self.start_pool(pool_id);
            }
        }
    }

    pub(super) fn start_new_pools(&mut self) {
        let (now, links) = (self.context.now, self.peers.get_links());
        for pool_id in self.new_pools.take_synced_pools(now, links, &self.anti_entropy) {
            let pools = self.records.get_pools();
            if pools.get_pool(&pool_id).is_some_and(|pool| !pool.is_deleted()) {
                self.start_publisher(pool_id, false);
            }
        }
    }

    fn start_publisher(&mut self, pool_id: Hash, is_catch_up: bool) -> bool {
        let view = publish_view!(self);
        self.publishers.start_publisher(&mut self.context, view, pool_id, is_catch_up)
    }

    fn start_pool(&mut self, pool_id: Hash) {
        let Some(pool) = self.records.get_pools().get_pool(&pool_id) else { return };
        if pool.get_definition().is_some() {
            pool.iter_blobs().for_each(|blob| self.collector.end_retention(&blob.get_payload_id()));
            self.transfers.fetch_pool_blobs(&self.context, transfer_view!(self), pool);
            self.update_channels(pool_id);
        }
    }

    fn update_channels(&mut self, pool_id: Hash) {
        let Some(pool) = self.records.get_pools().get_pool(&pool_id) else { return };
        let is_held = |payload_id: &PayloadId| self.blobs.is_held(payload_id);
        let (pinned, unpinned) =
            self.channels.update_pool(&mut self.context, pool_id, pool, is_held);
        for blob in pinned {
            self.collector.end_retention(&blob.get_payload_id());
            self.transfers.fetch_blob(&self.context, transfer_view!(self), blob);
        }
        self.release_blobs(unpinned);
    }

    pub(super) fn route_change(&mut self, change: Change) {
        let (context, view) = (&mut self.context, transfer_view!(self));
        match change {
            Change::PoolCreated(pool_id) => {
                self.new_pools.add_pool(pool_id, context.now);
                self.start_pool(pool_id);
            }
            Change::PoolDeleted(pool_id) | Change::PoolPurged(pool_id) => {
                self.publishers.remove_publisher(context, self.records.get_pools(), pool_id);
                self.channels.remove_pool(&pool_id);
                self.collector.schedule_review();
            }
            Change::BlobUse(_) => self.collector.schedule_review(),
            Change::UpgradeRequired(pool_id) => {
                self.publishers.stop_for_upgrade(context, &pool_id);
                self.collector.schedule_review();
            }
            Change::Files(pool_id) => {
                if let Some(pool) = self.records.get_pools().get_pool(&pool_id) {
                    self.transfers.fetch_pool_files(context, view, pool);
                }
            }
            Change::Channel(pool_id) => self.update_channels(pool_id),
            Change::Pin { before, after } => {
                for blob in after.into_iter().flatten() {
                    self.transfers.fetch_blob(context, view, blob);
                }
                self.release_blobs(before.into_iter().flatten().map(|blob| blob.get_payload_id()));
            }
            Change::Contributions(pool_id, change) => {
                self.route_contribution_change(pool_id, change)
            }
        }
    }

    /// The size of a blob that is no longer retained must not cause the eviction of another.
    pub(super) fn end_stale_retentions(&mut self) {
        let pools = self.records.get_pools();
        for payload_id in self.blobs.iter_payload_ids().chain(self.transfers.iter_payload_ids()) {
            if !matches!(pools.get_blob_use(&payload_id), BlobUse::Retained { .. }) {
                self.collector.end_retention(&payload_id);
            }
        }
    }

    fn route_contribution_change(&mut self, pool_id: Hash, change: ContributionChange) {
        let Some(pool) = self.records.get_pools().get_pool(&pool_id) else { return };
        let (set, mut released) = (&pool.contributions, Vec::new());
        for tag in change.contribution_ids.iter().filter_map(|id| set.get_tag(id)) {
            let payload_id = PayloadId(tag.payload_hash);
            if let Some(saved) = set.get_saved(&payload_id).filter(|_| set.is_required(&payload_id))
            {
                self.collector.end_retention(&payload_id);
                self.transfers.end_offer_protection(self.context.now, &payload_id);
                self.transfers.fetch_blob(&self.context, transfer_view!(self), saved.get_payload());
            } else {
                if self.records.get_pools().get_blob_use(&payload_id) == BlobUse::Unused {
                    self.collector.end_retention(&payload_id);
                }
                if set.has_spared_push(&payload_id) {
                    self.collector.schedule_review();
                }
                released.push(payload_id);
            }
        }
        self.publishers.apply_change(self.context.now, publish_view!(self), &pool_id, change);
        self.release_blobs(released);
    }

    pub(super) fn request_retraction_pauses(&mut self) {
        for pool_id in self.publishers.iter_starved_pools(self.context.now) {
            let pauses = &mut self.coordinator.retraction_pauses;
            pauses.request_pause(&mut self.context, self.peers.get_links(), pool_id);
        }
    }

    pub(super) fn schedule_merges(&mut self) {
        let (gossip, peers) =
            (self.records.get_gossip(), self.is_finalized(6).then_some(&self.peers));
        self.publishers.schedule_merges(&mut self.context, publish_view!(self), gossip, peers);
    }

    pub(super) fn handle_merge_finished(
        &mut self,
        pool_id: Hash,
        result: Result<MergeOutput, MergeFailure>,
    ) {
        if !self.records.get_backlog().is_empty() {
            self.block_pools_with_unstored_removals();
        }
        let output = self.publishers.handle_merge_finished(
            &mut self.context,
            publish_view!(self),
            &pool_id,
            result,
            self.records.get_gossip(),
        );
        if let Some(PublishOutput::BlobUnreadable(payload_id)) = output
            && let Some(file) = self.blobs.get_file(&payload_id)
        {
            self.handle_read_failure(file);
        }
    }
}
