//! Further files of a payload, beside its held file or that of its transfer. Each may be a replica's
//! copy, or the only intact one, so it is kept until the held file is durable and has been read back.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::{BlobFile, PayloadId, StoredBlob};

use super::state::{FileOrigin, Transfer};
use crate::{
    blobs::{Blobs, DeletionEvidence, VerificationTimes},
    context::Context,
};

impl Transfer {
    pub(super) fn may_be_replica(&self) -> bool {
        let origins = [FileOrigin::Held, FileOrigin::Restored, FileOrigin::Alternate];
        origins.into_iter().any(|origin| self.has_origin(origin))
    }
}

#[derive(Default)]
pub(super) struct AlternateCopies {
    /// The oldest first, each with the time from which a read-back of the held file supersedes it.
    files: BTreeMap<PayloadId, Vec<(BlobFile, Duration)>>,
}

/// The verification of a file that arrives at `now` is no read-back.
fn compute_read_back_time(now: Duration) -> Duration {
    now + Duration::from_nanos(1)
}

impl AlternateCopies {
    pub fn iter_files(&self) -> impl Iterator<Item = &BlobFile> {
        self.files.values().flatten().map(|(file, _)| file)
    }

    pub fn iter_payload_files(&self, payload_id: &PayloadId) -> impl Iterator<Item = &BlobFile> {
        self.files.get(payload_id).into_iter().flatten().map(|(file, _)| file)
    }

    pub fn iter_dependents(&self, dependency_id: PayloadId) -> impl Iterator<Item = PayloadId> {
        self.iter_files()
            .filter(move |file| file.blob.iter_dependency_ids().any(|id| id == dependency_id))
            .map(BlobFile::get_payload_id)
    }

    pub fn list_payload_ids(&self) -> Vec<PayloadId> {
        self.files.keys().copied().collect()
    }

    /// Returns the time from which a read-back of the held file supersedes all copies of the payload.
    pub fn get_read_back_time(&self, payload_id: &PayloadId) -> Option<Duration> {
        Some(self.files.get(payload_id)?.last()?.1)
    }

    /// Must be called when the payload gets a held file.
    pub fn require_read_back(&mut self, now: Duration, payload_id: &PayloadId) {
        let copies = self.files.get_mut(payload_id).into_iter().flatten();
        copies.for_each(|(_, time)| *time = compute_read_back_time(now));
    }

    pub fn add_file(&mut self, now: Duration, file: BlobFile) {
        let copy = (file, compute_read_back_time(now));
        self.files.entry(file.get_payload_id()).or_default().push(copy);
    }

    /// Deletes the file of a transfer that another file replaces, unless it may be a replica's copy.
    pub fn retire_file(&mut self, context: &mut Context, transfer: &Transfer) {
        let Some(file) = transfer.get_file() else { return };
        if transfer.may_be_replica() {
            self.add_file(context.now, file);
        } else {
            context.delete_file(file, DeletionEvidence::Unconfirmed);
        }
    }

    pub fn take_file(&mut self, blob: StoredBlob) -> Option<BlobFile> {
        let files = self.files.get_mut(&blob.get_payload_id())?;
        let (file, _) = files.remove(files.iter().position(|(file, _)| file.blob == blob)?);
        if files.is_empty() {
            self.files.remove(&blob.get_payload_id());
        }
        Some(file)
    }

    pub fn delete_unneeded_files(&mut self, context: &mut Context, payload_id: &PayloadId) {
        let files = self.files.remove(payload_id).into_iter().flatten();
        files.for_each(|(file, _)| context.delete_file(file, DeletionEvidence::Unneeded));
    }

    /// Deletes each copy since whose arrival the held file, its base and its links have been read back.
    pub fn delete_superseded_files(
        &mut self,
        context: &mut Context,
        blobs: &Blobs,
        payload_id: &PayloadId,
    ) {
        let Some(files) = self.files.get_mut(payload_id) else { return };
        let is_superseded = |(_, time): &mut (BlobFile, Duration)| {
            blobs.is_verified_and_durable(payload_id, VerificationTimes::for_all_files(*time))
                && !blobs.awaits_decoding(payload_id)
        };
        for (file, _) in files.extract_if(.., is_superseded) {
            context.delete_file(file, DeletionEvidence::Superseded);
        }
        if files.is_empty() {
            self.files.remove(payload_id);
        }
    }
}
