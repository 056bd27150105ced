//! Routes encoded files through their decoding, and ties them to their dependencies.
//!
//! An encoded file is held only while its base and its reference are. Without them it waits as a
//! transfer that has every chunk, so it is neither blamed nor fetched again.

use mergemesh_types::{BlobFile, PayloadId};

use super::Core;
use crate::{DecodeFailure, blobs::collect_reachable_ids};

impl Core {
    /// A final name proves that a file was verified, so a start repeats that only for partial files.
    pub(super) fn restore_files(&mut self, mut durable: Vec<BlobFile>, partial: Vec<BlobFile>) {
        // Dependencies come before their dependents, and so the form with the shortest chain first.
        loop {
            let ready: Vec<_> = durable
                .extract_if(.., |file| self.blobs.check_dependencies(&file.blob).is_ok())
                .collect();
            if ready.is_empty() {
                break;
            }
            ready.into_iter().for_each(|file| self.restore_file(file, true));
        }
        for file in durable {
            self.restore_file(file, true);
            self.suspend_file(file);
        }
        partial.into_iter().for_each(|file| self.restore_file(file, false));
    }

    pub(super) fn restore_file(&mut self, file: BlobFile, is_durable: bool) {
        let payload_id = file.get_payload_id();
        // A repair gives a durable file its partial name again.
        self.context.confirmed_files.insert_file(file);
        if self.blobs.is_held(&payload_id) || self.transfers.get_blob(&payload_id).is_some() {
            return self.transfers.add_alternate_copy(self.context.now, file);
        } else if is_durable {
            self.blobs.restore_file(file);
        } else {
            self.transfers.restore_file(&mut self.context, file);
        }
        self.collector.add_restored_blob(payload_id, self.context.now);
    }

    /// Takes the next step of an intact, encoded file: fetches its dependencies, decodes it or holds it.
    pub(super) fn advance_decoding(&mut self, file: BlobFile) {
        if self.blobs.check_dependencies(&file.blob).is_err() {
            return self.fetch_dependencies(file);
        }
        let output = self.transfers.start_verification(self.context.now, file);
        self.route_transfer_output(output);
        if self.transfers.get_verification(&file.blob).is_some() {
            self.search_binding(file);
            self.advance_verification(&file.blob);
        }
    }

    fn fetch_dependencies(&mut self, file: BlobFile) {
        let list_dependents = |id| self.transfers.iter_dependents(&id);
        let dependent_ids = collect_reachable_ids(file.get_payload_id(), list_dependents);
        let is_leased = dependent_ids.iter().any(|id| self.is_leased(id));
        for dependency in self.transfers.list_next_dependencies(&file.get_payload_id()) {
            let (dependency_id, view) = (dependency.get_payload_id(), transfer_view!(self));
            if self.blobs.is_held(&dependency_id) || self.blobs.is_withheld(&dependency_id) {
                continue;
            } else if is_leased && file.blob.get_base() != Some(dependency) {
                self.transfers.fetch_leased_blob(&self.context, view, dependency);
            } else {
                self.transfers.fetch_blob(&self.context, view, dependency);
            }
            self.release_unreferenced_dependency(&dependency_id);
        }
    }

    pub(super) fn handle_file_decoded(
        &mut self,
        file: BlobFile,
        result: Result<(), DecodeFailure>,
    ) {
        self.blobs.finish_decoding(&file.blob, result.is_ok());
        if result == Err(DecodeFailure::Malformed) {
            self.bindings.refute_blob(&mut self.context, &file.blob);
            self.suspend_malformed_file(file);
        }
        let output = self.transfers.handle_file_decoded(&mut self.context, file, result);
        self.route_transfer_output(output);
        match result {
            Ok(()) => self.advance_decoding_leases(&file.get_payload_id()),
            Err(DecodeFailure::UnreadableBlob(payload_id))
                if payload_id == file.get_payload_id() =>
            {
                self.handle_file_unreadable(file)
            }
            Err(DecodeFailure::UnreadableBlob(dependency_id)) => {
                self.blobs.get_file(&dependency_id).inspect(|it| self.handle_file_unreadable(*it));
            }
            _ => {}
        }
        self.advance_scrub();
    }

    /// Stops holding a file whose binding was wrong. Its transfer then handles the failed decoding.
    fn suspend_malformed_file(&mut self, file: BlobFile) {
        if self.blobs.get_file(&file.get_payload_id()) == Some(file) {
            self.demote_file(file);
            self.transfers.resume_decoding(file);
        }
    }

    /// Continues the files that have waited for `dependency_id`, which is now held.
    pub(super) fn advance_dependents(&mut self, dependency_id: &PayloadId) {
        let dependents = self.transfers.iter_dependents(dependency_id);
        let files: Vec<_> =
            dependents.filter_map(|id| self.transfers.get_waiting_file(&id)).collect();
        for file in files {
            self.advance_decoding(file);
            // Its last scan may be long ago, and a write must not count on that.
            self.blobs.require_scan(file);
        }
        // No record may name a payload that was fetched for its dependents.
        self.release_unreferenced_dependency(dependency_id);
    }

    fn release_unreferenced_dependency(&mut self, dependency_id: &PayloadId) {
        if self
            .blobs
            .iter_dependents(dependency_id)
            .chain(self.transfers.iter_dependents(dependency_id))
            .next()
            .is_some()
        {
            self.release_blobs([*dependency_id]);
        }
    }

    /// Stops holding the files that depend on `dependency_id`, which is no longer held.
    pub(super) fn suspend_dependents(&mut self, dependency_id: &PayloadId) {
        let dependents = self.blobs.iter_dependents(dependency_id);
        for file in dependents.filter_map(|id| self.blobs.get_file(&id)).collect::<Vec<_>>() {
            self.suspend_file(file);
        }
    }

    fn suspend_file(&mut self, file: BlobFile) {
        if self.blobs.get_file(&file.get_payload_id()) == Some(file) {
            self.demote_file(file);
            self.transfers.wait_for_dependency(file);
        }
    }

    pub(super) fn maintain_encodings(&mut self) {
        for file in self.transfers.list_waiting_files() {
            self.advance_decoding(file);
            file.blob
                .iter_dependency_ids()
                .for_each(|id| self.release_unreferenced_dependency(&id));
        }
        let view = transfer_view!(self);
        for (payload_id, times) in self.transfers.maintain_alternate_copies(&mut self.context, view)
        {
            self.blobs.verify_and_sync_blob(&mut self.context, &payload_id, times);
            self.decode_next_held_file(&[payload_id]);
        }
    }
}
