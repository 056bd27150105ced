//! An encoded file counts as its payload only once this node or the verifiers of a binding have
//! decoded it and matched the payload's hash.

use std::time::Duration;

use mergemesh_types::{BlobFile, PayloadId, StoredBlob};

use super::{
    TransferOutput, Transfers,
    state::{FileOrigin, Phase, Transfer},
    tuning::{DECODING_TIMEOUT, SLOW_DECODING_BYTES_PER_SECOND},
};
use crate::{DecodeFailure, Effect, LinkId, blobs::Blobs, context::Context, wire::Availability};

/// What an intact, encoded file with a held base waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verification {
    /// A binding may spare its decoding.
    Deferred { start_time: Duration },
    /// It is in the decode queue.
    Decoding { start_time: Duration },
}

impl Transfer {
    pub(super) fn is_awaiting_binding(&self) -> bool {
        self.phase == Phase::Verifying
            && matches!(self.verification, Some(Verification::Deferred { .. }))
    }

    /// Continues after `file`, the transfer's own, has matched its stored hash.
    pub(super) fn accept_intact_file(&mut self, file: BlobFile) -> TransferOutput {
        if file.blob.is_canonical() {
            return TransferOutput::Complete(file);
        }
        self.wait_for_decoding();
        TransferOutput::NeedsDecoding(file)
    }
}

impl Transfers {
    /// Iterates over the payloads whose transfer or alternate copy has `id` as its base or reference.
    pub fn iter_dependents(&self, id: &PayloadId) -> impl Iterator<Item = PayloadId> + use<'_> {
        self.table.iter_dependents(*id).chain(self.alternate_copies.iter_dependents(*id))
    }

    /// Returns whether the payload's encoded file has every chunk, and is being checked or decoded.
    /// A file that lacks a dependency is scanned from time to time, but cannot be decoded.
    fn is_decoding(&self, payload_id: &PayloadId) -> bool {
        self.table.get(payload_id).is_some_and(|transfer| {
            transfer.phase == Phase::Verifying
                && !transfer.blob.is_canonical()
                && transfer.has_all_chunks()
                && transfer.blob.iter_dependency_ids().all(|id| self.table.get(&id).is_none())
        })
    }

    /// Returns whether the payload is being decoded, and the decode queue is not hung: a decoding has
    /// ended within the time that the largest queued payload may take.
    pub fn is_decoding_advancing(
        &self,
        blobs: &Blobs,
        now: Duration,
        payload_id: &PayloadId,
    ) -> bool {
        let transfer = self.table.get(payload_id).filter(|_| self.is_decoding(payload_id));
        let start_time = transfer.map(|transfer| match transfer.verification {
            Some(Verification::Decoding { start_time }) => {
                start_time.max(transfer.supply.last_progress)
            }
            _ => transfer.selected_at.max(transfer.supply.last_progress),
        });
        start_time.or(blobs.get_decoding_start(payload_id)).is_some_and(|start_time| {
            let queued =
                self.table.iter_monitored().filter(|other| other.phase == Phase::Verifying);
            let queued =
                queued.map(|it| it.blob).chain(blobs.get_file(payload_id).map(|it| it.blob));
            let size = queued.map(|blob| blob.get_payload().size).max().unwrap_or(0);
            let duration = Duration::from_secs_f64(size as f64 / SLOW_DECODING_BYTES_PER_SECOND);
            now < start_time.max(self.last_decoding_end) + DECODING_TIMEOUT + duration
        })
    }

    /// Returns the intact file of `blob`, if it waits for a binding or for its decoding.
    pub fn get_verification(&self, blob: &StoredBlob) -> Option<(BlobFile, Verification)> {
        let transfer = self.table.get(&blob.get_payload_id())?;
        let is_pending = transfer.blob == *blob && transfer.phase == Phase::Verifying;
        transfer.get_file().zip(transfer.verification).filter(|_| is_pending)
    }

    pub fn list_deferred_blobs(&self) -> Vec<StoredBlob> {
        self.table
            .iter_monitored()
            .filter(|it| it.is_awaiting_binding())
            .map(|it| it.blob)
            .collect()
    }

    /// Lists the peers that have announced that they hold the payload of `blob`.
    pub fn list_complete_holders(&self, blob: &StoredBlob) -> Vec<LinkId> {
        let holders = self.table.get(&blob.get_payload_id()).into_iter().flat_map(|it| &it.holders);
        holders.filter(|(_, it)| **it == Availability::Complete).map(|(link, _)| *link).collect()
    }

    /// Returns whether the file of the payload's transfer may have been held before.
    pub fn has_earlier_file(&self, payload_id: &PayloadId) -> bool {
        self.table.get(payload_id).is_some_and(|it| !it.has_origin(FileOrigin::Allocated))
    }

    pub fn get_waiting_file(&self, payload_id: &PayloadId) -> Option<BlobFile> {
        self.table.get(payload_id).filter(|transfer| transfer.phase == Phase::Waiting)?.get_file()
    }

    pub fn list_waiting_files(&self) -> Vec<BlobFile> {
        let waiting =
            self.table.iter_monitored().filter(|transfer| transfer.phase == Phase::Waiting);
        waiting.filter_map(Transfer::get_file).collect()
    }

    /// Notes that `file` has stopped being held only because a dependency has.
    pub fn wait_for_dependency(&mut self, file: BlobFile) {
        if let Some(transfer) = self.table.find_by_file(file) {
            (transfer.phase, transfer.is_decoded) = (Phase::Waiting, true);
        }
    }

    /// Defers the decoding of `file` until the caller has chosen between that and a binding. Its base
    /// must be held.
    pub fn start_verification(&mut self, now: Duration, file: BlobFile) -> Option<TransferOutput> {
        let transfer =
            self.table.find_by_file(file).filter(|transfer| transfer.phase == Phase::Waiting)?;
        if transfer.is_decoded {
            return Some(TransferOutput::Complete(file));
        } else if now >= transfer.suspension.end {
            transfer.phase = Phase::Verifying;
            transfer.verification = Some(Verification::Deferred { start_time: now });
        }
        None
    }

    /// Restarts the time for which `file` has waited for its binding.
    pub fn extend_deferral(&mut self, file: BlobFile, now: Duration) {
        if let Some(transfer) = self.table.find_by_file(file).filter(|it| it.is_awaiting_binding())
        {
            transfer.verification = Some(Verification::Deferred { start_time: now });
        }
    }

    pub fn start_decoding(&mut self, context: &mut Context, file: BlobFile) {
        if let Some(transfer) = self.table.find_by_file(file).filter(|it| it.is_awaiting_binding())
        {
            transfer.verification = Some(Verification::Decoding { start_time: context.now });
            context.emit_effect(Effect::DecodeFile(file));
        }
    }

    /// Takes over the decoding of `file`, which was held until now.
    pub fn resume_decoding(&mut self, file: BlobFile) {
        self.table.find_by_file(file).into_iter().for_each(|it| it.phase = Phase::Verifying);
    }

    /// Continues with `file`, of which [`Self::get_verification`] has a state, as if it had been decoded.
    pub fn accept_binding(&mut self, file: BlobFile) -> Option<TransferOutput> {
        let transfer = self.table.find_by_file(file)?;
        (transfer.phase, transfer.is_decoded) = (Phase::Waiting, true);
        // The base may have been lost meanwhile.
        Some(TransferOutput::NeedsDecoding(file))
    }

    pub fn handle_file_decoded(
        &mut self,
        context: &mut Context,
        file: BlobFile,
        result: Result<(), DecodeFailure>,
    ) -> Option<TransferOutput> {
        self.last_decoding_end = context.now;
        let (payload_id, transfer) = (file.get_payload_id(), self.table.find_by_file(file)?);
        transfer.is_decoded |= result.is_ok();
        // A failed fsync or scan may have found damage meanwhile.
        if transfer.phase != Phase::Verifying || !transfer.has_all_chunks() {
            return None;
        }
        transfer.phase = Phase::Waiting;
        match result {
            // The base may have been lost meanwhile.
            Ok(()) => return Some(TransferOutput::NeedsDecoding(file)),
            Err(DecodeFailure::UnreadableBlob(_)) => {}
            Err(DecodeFailure::Malformed) => {
                tracing::error!(payload_hash = %payload_id, "a peer's encoding does not decode to its payload");
                transfer.malformed_forms.record_failed_decoding(&file.blob);
                self.select_form(context, StoredBlob::for_payload(file.blob.get_payload()), None);
            }
        }
        self.table.get_mut(&payload_id)?.suspend_briefly(context.now);
        None
    }
}
