//! Routes a blob between its transfer, its held file, the collector and those that wait for it.

use mergemesh_crdt::BlobUse;
use mergemesh_types::{BlobFile, BlobRef, PayloadId, UploadKey};

use super::{BLOB_MAINTENANCE_INTERVAL, Core, views::is_leased};
use crate::{
    ChunkSet, Effect, EvictionScope,
    blobs::{ScanOutcome, SyncOutcome},
    transfer::{TransferOutput, has_every_chunk},
    wire::ReplicaStatus,
};

impl Core {
    /// Must be called after the pools have started their transfers.
    pub(super) fn start_recovery(&mut self) {
        // Retractions and deletions that were stored until now have released nothing.
        self.release_all_blobs();
        let pools = self.records.get_pools();
        self.transfers.fetch_kept_blobs(&self.context, transfer_view!(self), pools);
        self.blobs.start_recovery(
            self.context.now,
            self.records.get_pools(),
            self.transfers.iter_payload_ids(),
        );
        let view = collector_view!(self);
        self.collector.handle_catch_up(&mut self.context, view);
    }

    pub(super) fn route_transfer_output(&mut self, output: Option<TransferOutput>) {
        match output {
            Some(TransferOutput::Complete(file)) => self.hold_file(file, false),
            Some(TransferOutput::NeedsDecoding(file)) => self.advance_decoding(file),
            Some(TransferOutput::Suspended(payload_id)) => {
                for key in self.leases.list_with_blob(&payload_id) {
                    self.end_lease(key, ReplicaStatus::Failed);
                }
            }
            None => {}
        }
    }

    pub(super) fn hold_file(&mut self, file: BlobFile, is_durable: bool) {
        let payload_id = file.get_payload_id();
        let list_dependents = || {
            crate::blobs::collect_reachable_ids(payload_id, |id| {
                self.transfers.iter_dependents(&id)
            })
        };
        self.collector.classify_fetch(collector_view!(self), payload_id, list_dependents);
        let context = &mut self.context;
        if let Some(replaced) = self.blobs.hold_file(context, file, is_durable) {
            self.transfers.add_alternate_copy(context.now, replaced);
        }
        self.collector.observe_new_file(context.now, self.records.get_pools(), payload_id);
        self.replication.observe_new_file(context.now, payload_id);
        self.transfers.finish_transfer(context, transfer_view!(self), file);
        self.update_held_binding(&file.blob);
        self.publishers.update_blob(self.context.now, publish_view!(self), payload_id);
        let (pools, is_held) =
            (self.records.get_pools(), |payload_id: &PayloadId| self.blobs.is_held(payload_id));
        self.channels.handle_blob_held(&mut self.context, pools, &payload_id, is_held);
        self.advance_blob_leases(&payload_id);
        self.advance_dependents(&payload_id);
        self.update_pins();
        if self.collector.is_prefetching(&payload_id) {
            self.start_prefetches();
        }
    }

    /// Starts reading the manifests that have become pinned or held.
    pub(super) fn update_pins(&mut self) {
        if self.catch_up.is_complete() {
            let view = collector_view!(self);
            self.collector.update_pins(&mut self.context, view);
        }
    }

    /// Turns `file` back into a transfer, if it is held, and likewise the files that depend on it.
    pub(super) fn demote_file(&mut self, file: BlobFile) {
        if self.blobs.demote_file(file) {
            self.transfers.start_repair(self.context.now, file);
            self.publishers.update_blob(
                self.context.now,
                publish_view!(self),
                file.get_payload_id(),
            );
            self.channels.handle_blob_lost(&file.get_payload_id());
            self.release_blobs([file.get_payload_id()]);
            self.suspend_dependents(&file.get_payload_id());
        }
    }

    pub(super) fn handle_file_uploaded(
        &mut self,
        file: BlobFile,
        is_durable: bool,
        upload_key: Option<UploadKey>,
    ) {
        let held_file = self.blobs.get_file(&file.get_payload_id());
        if let Some(key) = upload_key {
            if held_file.is_none_or(|held| held.blob == file.blob) {
                let view = transfer_view!(self);
                self.transfers.seal_own_offer(&mut self.context, view, key, file.blob);
            } else {
                // Peers can fetch only the held form. The file of the cancelled transfer is `file`.
                self.transfers.cancel_transfer(&key.get_provisional_id());
                self.finish_own_offers(key.get_provisional_id(), true);
            }
        }
        match held_file {
            None => self.hold_file(file, is_durable),
            // The upload replaces the held file only if that fails its read-back or its decoding.
            Some(held) => {
                if is_durable {
                    self.context.confirmed_files.insert_file(file);
                }
                if held.blob != file.blob {
                    self.blobs.repeat_decoding(&mut self.context, held);
                }
                self.transfers.add_alternate_copy(self.context.now, file);
            }
        }
        self.release_blobs([file.get_payload_id()]);
    }

    /// A merge or an owner of stripes stops at its first bad file. Without a scrub, the timeouts of
    /// several lost payloads would add up.
    pub(super) fn handle_read_failure(&mut self, file: BlobFile) {
        if self.blobs.get_file(&file.get_payload_id()) == Some(file) {
            self.blobs.start_scrub_pass(self.context.now);
        }
        self.handle_file_unreadable(file);
    }

    pub(super) fn handle_file_unreadable(&mut self, file: BlobFile) {
        let file = self.transfers.resolve_file(file);
        self.demote_file(file);
        self.transfers.handle_file_unreadable(&mut self.context, file);
    }

    pub(super) fn handle_file_scanned(
        &mut self,
        file: BlobFile,
        valid_chunks: Option<ChunkSet>,
        has_io_error: bool,
    ) {
        // A scan under an upload key compared the bytes with the wrong hash.
        let resolved = self.transfers.resolve_file(file);
        if resolved != file {
            return self.context.emit_effect(Effect::ScanFile(resolved));
        }
        let is_intact = has_every_chunk(&file.blob, valid_chunks.as_ref());
        match self.blobs.handle_file_scanned(&self.context, file, is_intact) {
            ScanOutcome::Verified => self.advance_blob_leases(&file.get_payload_id()),
            ScanOutcome::Corrupt => {
                // The scan may be for a peer or a write, and cancel the merge that would find the others.
                self.blobs.start_scrub_pass(self.context.now);
                self.demote_file(file);
            }
            ScanOutcome::NotHeld => {}
        }
        let output =
            self.transfers.handle_file_scanned(&mut self.context, file, valid_chunks, has_io_error);
        self.route_transfer_output(output);
        if has_io_error && self.transfers.is_unreadable(&file.get_payload_id()) {
            self.blobs.keep_unreadable_file(file);
        }
        self.advance_scrub();
    }

    pub(super) fn handle_file_synced(&mut self, file: BlobFile, is_durable: bool) {
        match self.blobs.handle_file_synced(&mut self.context, file, is_durable) {
            SyncOutcome::Durable => self.advance_blob_leases(&file.get_payload_id()),
            SyncOutcome::Failed => {
                self.demote_file(file);
                let output = self.transfers.handle_failed_sync(&mut self.context, file);
                self.route_transfer_output(output);
            }
            SyncOutcome::Outdated => {}
        }
        self.start_background_syncs();
    }

    pub(super) fn handle_no_space_for_file(&mut self, file: BlobFile) {
        let has_evicted = self.get_eviction_scope(file) >= EvictionScope::Retained;
        let payload_id =
            self.transfers.handle_no_space_for_file(&mut self.context, file, has_evicted);
        let Some(payload_id) =
            payload_id.filter(|payload_id| self.leases.includes_blob(payload_id))
        else {
            return;
        };
        let other_payload_ids =
            self.collector.iter_candidates().chain(self.leases.iter_payload_ids());
        let timeout = self.transfers.get_space_timeout(
            &self.blobs,
            self.records.get_pools(),
            &payload_id,
            other_payload_ids,
            |payload_id| self.is_leased(payload_id),
        );
        for key in self.leases.list_timed_out(self.context.now, &payload_id, timeout) {
            self.end_lease(key, ReplicaStatus::DiskFull);
        }
    }

    pub(super) fn is_leased(&self, payload_id: &PayloadId) -> bool {
        is_leased(&self.coordinator, &self.leases, payload_id)
    }

    /// Notes that one use of each blob has ended.
    pub(super) fn release_blobs(&mut self, payload_ids: impl IntoIterator<Item = PayloadId>) {
        for payload_id in payload_ids {
            // A lease or an offer may have outlasted the removal of a dependency.
            if self.blobs.iter_dependents(&payload_id).next().is_some() {
                self.collector.schedule_rebase_review();
            }
            if self.collector.release_blob(collector_view!(self), payload_id) {
                self.delete_blobs([payload_id]);
            }
        }
    }

    fn release_all_blobs(&mut self) {
        let garbage = self
            .collector
            .release_all_blobs(collector_view!(self), self.transfers.iter_payload_ids());
        self.delete_blobs(garbage);
    }

    /// No other node of the region is importing these blobs, so they are fetched like leased ones.
    pub(super) fn fetch_retained_blobs(&mut self, blobs: Vec<BlobRef>) {
        for blob in blobs {
            self.collector.request_blob(self.context.now, blob.get_payload_id());
            self.transfers.fetch_leased_blob(&self.context, transfer_view!(self), blob);
            self.transfers.record_read(self.context.now, &blob.get_payload_id());
        }
    }

    pub(super) fn evict_retained_blobs(&mut self, size: u64, is_for_manifest: bool) {
        let view = collector_view!(self);
        let evicted =
            self.collector.evict_for_space(&mut self.context, view, size, is_for_manifest);
        self.delete_blobs(evicted);
    }

    fn collect_garbage(&mut self) {
        if self.collector.poll_review() {
            self.end_stale_retentions();
            self.release_all_blobs();
            self.transfers.fetch_kept_blobs(
                &self.context,
                transfer_view!(self),
                self.records.get_pools(),
            );
        }
        let view = collector_view!(self);
        let garbage = self.collector.collect_garbage(&mut self.context, view);
        self.delete_blobs(garbage);
        self.advance_prefetches();
    }

    pub(super) fn delete_blobs(&mut self, payload_ids: impl IntoIterator<Item = PayloadId>) {
        for payload_id in payload_ids {
            debug_assert!(
                !self.records.get_pools().is_referenced(&payload_id),
                "the records need {payload_id:?}"
            );
            let reference_id =
                self.transfers.get_blob(&payload_id).and_then(|it| it.get_reference_id());
            let partial_file = self.transfers.cancel_transfer(&payload_id);
            self.transfers.delete_alternate_copies(&mut self.context, &payload_id);
            self.blobs.delete_blob(&mut self.context, &payload_id, partial_file);
            // The transfers of its links end at once, before they request anything.
            self.release_blobs(reference_id.filter(|id| self.transfers.get_blob(id).is_some()));
        }
    }

    pub(super) fn start_background_syncs(&mut self) {
        // Once the first versions are published, only these fsyncs delay the node's readiness.
        let is_urgent = self.is_recovering() && self.has_published_initial_pools();
        self.blobs.start_background_syncs(&mut self.context, is_urgent, self.transfers.is_busy());
    }

    pub(super) fn advance_scrub(&mut self) {
        let has_published_initial_pools = self.has_published_initial_pools();
        self.blobs.advance_scrub(&mut self.context, has_published_initial_pools);
        if self.is_finalized(7) {
            self.blobs.mark_verified_rebases(&mut self.context);
        }
    }

    pub(super) fn schedule_transfers(&mut self) {
        let (pools, may_evict) = (self.records.get_pools(), !self.transfers.has_eviction_failed());
        // The failure of an offer or a read says nothing about a blob that may evict more.
        let ignores_shortage = |id: &PayloadId| {
            is_leased(&self.coordinator, &self.leases, id)
                || may_evict
                    && (pools.get_blob_use(id) >= BlobUse::Kept
                        || self.collector.is_pinned(pools, id))
        };
        let view = transfer_view!(self);
        self.transfers.schedule_transfers(&mut self.context, view, ignores_shortage);
    }

    pub(super) fn tick_blobs(&mut self) {
        self.transfers.update_saturation(
            self.context.now,
            transfer_view!(self),
            self.records.get_pools(),
            &self.publishers.list_backlogs(),
            |payload_id| is_leased(&self.coordinator, &self.leases, payload_id),
        );
        self.transfers.handle_tick(&mut self.context, transfer_view!(self));
        self.start_background_syncs();
        self.advance_backfill();
        if self.context.now >= self.next_blob_maintenance {
            self.next_blob_maintenance = self.context.now + BLOB_MAINTENANCE_INTERVAL;
            self.maintain_blobs();
        }
    }

    fn maintain_blobs(&mut self) {
        self.transfers.rotate_monitored_transfers(self.context.now);
        let released =
            self.transfers.renew_and_expire_offers(&mut self.context, transfer_view!(self));
        self.release_blobs(released);
        self.maintain_chains();
        self.maintain_encodings();
        self.maintain_bindings();
        let (pools, is_caught_up) = (self.records.get_pools(), self.catch_up.is_complete());
        if is_caught_up {
            self.transfers.report_unavailable_blobs(self.context.now, &self.blobs, pools);
            self.transfers.update_slot_shortages(self.context.now, pools);
            self.transfers.send_queue_reports(&mut self.context, transfer_view!(self));
        }
        self.blobs.prune_recovery(pools, |blobs, payload_id| {
            self.transfers.is_unavailable(blobs, payload_id)
                || !pools.is_referenced(payload_id) && self.transfers.has_fetch_failed(payload_id)
        });
        if let Some(filter) = self.transfers.retry_idle_transfers(&mut self.context) {
            self.peers.dial_random_member(&mut self.context, &filter);
        }
        if is_caught_up {
            self.collect_garbage();
        }
        self.advance_scrub();
    }
}
