//! An encoded file counts as its payload only once it has been decoded and matched the payload's hash.

use std::time::Duration;

use mergemesh_types::{BlobFile, PayloadId, StoredBlob};

use super::{
    TransferOutput, Transfers,
    state::{Phase, Transfer},
    tuning::{DECODING_TIMEOUT, SLOW_DECODING_BYTES_PER_SECOND},
};
use crate::{DecodeFailure, Effect, context::Context};

impl Transfer {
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
    /// Iterates over the payloads whose transfer or alternate copy has the base `base_id`.
    pub fn iter_dependents(
        &self,
        base_id: &PayloadId,
    ) -> impl Iterator<Item = PayloadId> + use<'_> {
        self.table.iter_dependents(*base_id).chain(self.alternate_copies.iter_dependents(*base_id))
    }

    /// Returns whether the payload's encoded file has every chunk, and is being checked or decoded.
    /// A file that lacks its base is scanned from time to time, but cannot be decoded.
    fn is_decoding(&self, payload_id: &PayloadId) -> bool {
        self.table.get(payload_id).is_some_and(|transfer| {
            transfer.phase == Phase::Verifying
                && !transfer.blob.is_canonical()
                && transfer.has_all_chunks()
                && transfer.blob.get_base_id().is_none_or(|id| self.table.get(&id).is_none())
        })
    }

    /// Returns whether the payload is being decoded, and the decode queue is not hung: a decoding has
    /// ended within the time that the largest queued payload may take.
    pub fn is_decoding_advancing(&self, now: Duration, payload_id: &PayloadId) -> bool {
        let transfer = self.table.get(payload_id).filter(|_| self.is_decoding(payload_id));
        transfer.is_some_and(|transfer| {
            let queued = self.table.iter().filter(|other| other.phase == Phase::Verifying);
            let size = queued.map(|other| other.blob.get_payload().size).max().unwrap_or(0);
            let duration = Duration::from_secs_f64(size as f64 / SLOW_DECODING_BYTES_PER_SECOND);
            let start_time = transfer.decoding_start.max(transfer.supply.last_progress);
            now < start_time.max(self.last_decoding_end) + DECODING_TIMEOUT + duration
        })
    }

    pub fn get_waiting_file(&self, payload_id: &PayloadId) -> Option<BlobFile> {
        self.table.get(payload_id).filter(|transfer| transfer.phase == Phase::Waiting)?.get_file()
    }

    pub fn list_waiting_files(&self) -> Vec<BlobFile> {
        let waiting = self.table.iter().filter(|transfer| transfer.phase == Phase::Waiting);
        waiting.filter_map(Transfer::get_file).collect()
    }

    /// Notes that `file` has stopped being held only because its base has.
    pub fn wait_for_base(&mut self, file: BlobFile) {
        if let Some(transfer) = self.table.find_by_file(file) {
            (transfer.phase, transfer.is_decoded) = (Phase::Waiting, true);
        }
    }

    /// The base of `file` must be held.
    pub fn start_decoding(
        &mut self,
        context: &mut Context,
        file: BlobFile,
    ) -> Option<TransferOutput> {
        let transfer =
            self.table.find_by_file(file).filter(|transfer| transfer.phase == Phase::Waiting)?;
        if transfer.is_decoded {
            return Some(TransferOutput::Complete(file));
        } else if context.now >= transfer.suspension.end {
            (transfer.phase, transfer.decoding_start) = (Phase::Verifying, context.now);
            context.emit_effect(Effect::DecodeFile(file));
        }
        None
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
                self.select_form(context, StoredBlob::for_payload(file.blob.get_payload()), None);
            }
        }
        self.table.get_mut(&payload_id)?.suspend_briefly(context.now);
        None
    }
}
