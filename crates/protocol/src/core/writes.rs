//! Routes what the coordinator and the leases need from other components.

use std::collections::BTreeSet;

use mergemesh_crdt::Record;
use mergemesh_types::{BlobRef, PayloadId};

use super::Core;
use crate::{
    Effect, LinkId, RequestId,
    context::Context,
    records::RefreshPurpose,
    wire::{Guard, LeasedBlob, ReplicaStatus, ReservationMessage},
    write::{CommitOutcome, FinishedWrite, LeaseKey, WriteOutput, select_intended_replicas},
};

impl Core {
    pub(super) fn route_write_output(&mut self, write_id: RequestId, output: Option<WriteOutput>) {
        match output {
            Some(WriteOutput::NeedsRefresh) => self.start_refresh(write_id, RefreshPurpose::Write),
            Some(WriteOutput::Planned { uploads, team_id }) => {
                uploads.into_iter().for_each(|blob| self.offer_upload(blob, team_id));
                self.advance_write(write_id);
            }
            Some(WriteOutput::Running { dial }) => {
                if let Some(filter) = dial {
                    self.peers.dial_random_member(&mut self.context, &filter);
                }
                self.coordinator.poll_replicas(&mut self.context, write_view!(self), write_id);
            }
            Some(WriteOutput::Finished(FinishedWrite { result, uploads, is_refused })) => {
                for blob in uploads {
                    self.finish_own_offers(blob.get_payload_id(), is_refused);
                    self.release_blobs([blob.get_payload_id()]);
                }
                self.context.emit_effect(Effect::WriteFinished { request_id: write_id, result });
            }
            None => {}
        }
    }

    pub(super) fn resume_write(&mut self, write_id: RequestId, available_count: usize) {
        let output = self.coordinator.resume_write(
            &mut self.context,
            write_view!(self),
            write_id,
            available_count,
        );
        self.route_write_output(write_id, output);
    }

    fn advance_write(&mut self, write_id: RequestId) {
        let output = self.coordinator.advance_write(&mut self.context, write_view!(self), write_id);
        self.route_write_output(write_id, output);
    }

    pub(super) fn receive_unobserved_records(
        &mut self,
        link: LinkId,
        write_id: RequestId,
        records: Vec<Record>,
    ) {
        if !records.is_empty() {
            self.coordinator.add_reported_records(write_id, &records);
            self.receive_broadcast(link, records);
        }
    }

    pub(super) fn handle_replica_status(
        &mut self,
        link: LinkId,
        write_id: RequestId,
        poll_ms: u64,
        status: ReplicaStatus,
    ) {
        if self.coordinator.record_status(self.context.now, link, write_id, poll_ms, status) {
            self.advance_write(write_id);
        }
    }

    pub(super) fn handle_reservation_message(&mut self, link: LinkId, message: ReservationMessage) {
        match message {
            ReservationMessage::Request { write_id, keys, poll_ms, guard } => {
                let (view, request) = (write_view!(self), (keys, poll_ms, guard));
                self.arbiter.handle_request(&mut self.context, view, (link, write_id), request);
            }
            ReservationMessage::Status { write_id, status, unobserved_records } => {
                self.receive_unobserved_records(link, write_id, unobserved_records);
                self.coordinator.record_reservation_status(
                    self.context.now,
                    link,
                    write_id,
                    status,
                );
                self.advance_write(write_id);
            }
            ReservationMessage::Release { write_id, poll_ms, records } => {
                if !records.is_empty() {
                    self.receive_broadcast(link, records);
                }
                self.arbiter.release_request(
                    &mut self.context,
                    write_view!(self),
                    (link, write_id),
                    poll_ms,
                );
            }
        }
    }

    /// A blob that has a record spreads without an offer.
    fn offer_upload(&mut self, blob: BlobRef, team_id: u64) {
        if !self.records.get_pools().is_referenced(&blob.get_payload_id()) {
            let view = transfer_view!(self);
            let loads = self.transfers.count_peer_verifications(view.links);
            let select_replicas =
                |context: &mut Context| select_intended_replicas(context, view.links, &loads);
            let payload_id = blob.get_payload_id();
            self.transfers.offer_blob(
                &mut self.context,
                view,
                payload_id,
                team_id,
                select_replicas,
            );
        }
    }

    pub(super) fn finish_own_offers(&mut self, payload_id: PayloadId, is_refused: bool) {
        for key in self.transfers.finish_own_offers(payload_id).into_iter().filter(|_| is_refused) {
            let released =
                self.transfers.withdraw_own_offer(&mut self.context, transfer_view!(self), key);
            self.release_blobs(released);
        }
    }

    pub(super) fn handle_prepare(
        &mut self,
        key: LeaseKey,
        poll_ms: u64,
        blobs: &[LeasedBlob],
        guard: Guard,
    ) {
        if let Err(status) = self.leases.check_prepare(write_view!(self), blobs) {
            return self.end_lease(key, status);
        } else if self.replication.declines_lease(self.get_identity(), key.0) {
            return self.end_lease(key, ReplicaStatus::Failed);
        }
        self.leases.handle_prepare(
            &mut self.context,
            self.records.get_pools(),
            &self.transfers,
            key,
            poll_ms,
            blobs,
        );
        self.leases.set_guard(key, guard);
        // A renewal names more blobs if the write was planned again. Nothing would release those.
        for blob in blobs.iter().map(|leased| leased.blob) {
            if self.leases.is_in_lease(key, &blob.get_payload_id()) {
                self.transfers.fetch_leased_blob(&self.context, transfer_view!(self), blob);
                if let Some(stored_blob) = self.transfers.get_blob(&blob.get_payload_id()) {
                    self.advance_verification(&stored_blob);
                }
            }
        }
        self.advance_lease(key, true);
    }

    pub(super) fn handle_commit(&mut self, key: LeaseKey, poll_ms: u64, records: Vec<Record>) {
        match self.leases.handle_commit(&mut self.context, key, poll_ms, &records) {
            CommitOutcome::Started => {
                self.replication.observe_commit();
                let unsynced = self.records.list_unsynced(&records);
                self.receive_broadcast(key.0, records);
                self.store_records(unsynced);
                self.advance_lease(key, false);
            }
            CommitOutcome::Repeated => self.advance_lease(key, true),
            CommitOutcome::NotPrepared => self.end_lease(key, ReplicaStatus::Failed),
        }
    }

    fn advance_lease(&mut self, key: LeaseKey, is_polled: bool) {
        for (payload_id, times) in self.leases.iter_required_blobs(key) {
            self.blobs.verify_and_sync_blob(&mut self.context, payload_id, times);
        }
        let required_ids = Vec::from_iter(self.leases.iter_required_blobs(key).map(|(id, _)| *id));
        self.decode_next_held_file(&required_ids);
        let released =
            self.leases.report_status(&mut self.context, write_view!(self), key, is_polled);
        self.release_blobs(released.into_payload_ids());
    }

    /// Tells the leases of a blob and of its dependents that it has become held, verified or durable.
    pub(super) fn advance_blob_leases(&mut self, payload_id: &PayloadId) {
        self.advance_own_leases(payload_id);
        if self.blobs.iter_dependents(payload_id).next().is_some() {
            let leased_ids = BTreeSet::from_iter(self.leases.iter_payload_ids());
            for leased_id in leased_ids.iter().filter(|id| *id != payload_id) {
                if self.blobs.list_needed_ids(leased_id).contains(payload_id) {
                    self.advance_own_leases(leased_id);
                }
            }
        }
    }

    fn advance_own_leases(&mut self, payload_id: &PayloadId) {
        for key in self.leases.list_with_blob(payload_id) {
            if let Some(times) = self.leases.get_verification_times(key, payload_id) {
                self.blobs.verify_and_sync_blob(&mut self.context, payload_id, times);
            }
            if self.leases.update_blob(&self.blobs, key, payload_id) {
                self.advance_lease(key, false);
            }
        }
    }

    /// Tells the leases of a blob and of its dependents that this node has decoded it.
    pub(super) fn advance_decoding_leases(&mut self, payload_id: &PayloadId) {
        let ids =
            crate::blobs::collect_reachable_ids(*payload_id, |id| self.blobs.iter_dependents(&id));
        for key in BTreeSet::from_iter(ids.iter().flat_map(|id| self.leases.list_with_blob(id))) {
            self.advance_lease(key, false);
        }
    }

    pub(super) fn advance_committing_leases(&mut self) {
        for key in self.leases.list_committing() {
            self.advance_lease(key, false);
        }
    }

    pub(super) fn end_lease(&mut self, key: LeaseKey, status: ReplicaStatus) {
        let released =
            self.leases.end_lease(&mut self.context, self.peers.get_links(), key, status);
        self.release_blobs(released.into_payload_ids());
    }

    pub(super) fn remove_lease(&mut self, key: LeaseKey) {
        let released = self.leases.remove_lease(key);
        self.release_blobs(released.into_payload_ids());
    }

    pub(super) fn remove_link_from_writes(&mut self, link: LinkId) {
        for key in self.leases.list_preparing(link) {
            self.remove_lease(key);
        }
        for write_id in self.coordinator.list_write_ids() {
            self.handle_replica_status(link, write_id, 0, ReplicaStatus::Failed);
        }
    }

    pub(super) fn tick_writes(&mut self) {
        self.arbiter.remove_expired_requests(self.context.now);
        for write_id in self.coordinator.list_write_ids() {
            self.advance_write(write_id);
        }
        for key in self.leases.list_expired(self.context.now) {
            self.remove_lease(key);
        }
    }
}
