//! The forms in which clients upload a payload, and their decoding.

use std::time::Duration;

use mergemesh_protocol::{DecodeFailure, Event, SlotPush, WriteRequest, is_bindable};
use mergemesh_types::{BlobFile, BlobRef, Hash, PayloadId, StoredBlob, StoredForm};
use rand::seq::IndexedRandom;

use crate::{Defect, clients::Attempt, disk::MAX_PACKED_SIZE, world::World};

/// Each encoding's name, its share of the canonical size, and whether it needs the pool's base. The
/// first is the only one of a base.
const ENCODINGS: [(&str, f64, bool); 4] = [
    ("byte planes", 0.85, false),
    ("an adapter's factors", 0.02, false),
    ("a checkpoint's difference", 0.3, true),
    ("the same difference under another codec", 0.45, true),
];
/// A team has several slots, so a reference is one of its last payloads. With a share of 1 it is the last.
const REFERENCE_WINDOW: usize = 20;
const DECODED_BYTES_PER_SECOND: f64 = 1e9;

/// The name of an encoding determines its stored hash, together with its dependencies.
fn describe_encoding(
    payload: BlobRef,
    base: Option<BlobRef>,
    reference: Option<BlobRef>,
    (name, size_share): (&str, f64),
) -> StoredBlob {
    let base_hash = base.map(|base| base.hash).unwrap_or_default();
    let reference_bytes = reference.as_ref().map_or(&[][..], |reference| &reference.hash.0);
    StoredBlob {
        hash: Hash::hash_parts(&[&payload.hash.0, &base_hash.0, reference_bytes, name.as_bytes()]),
        size: (payload.size as f64 * size_share) as u64,
        form: StoredForm::for_encoding(payload, base, reference),
    }
}

pub(super) fn describe_rebased_blob(payload: BlobRef, base: BlobRef) -> StoredBlob {
    describe_encoding(payload, Some(base), None, ("a rebased difference", 0.28))
}

impl World {
    /// Chains a push to its team's latest payload that the node accepts, or sometimes to any. That of a
    /// repeated push may be its own successor.
    fn draw_chained_blob(&mut self, attempt: &Attempt, payload: BlobRef) -> Option<StoredBlob> {
        let (WriteRequest::Push { pool_id, requester, .. }
        | WriteRequest::SlotPush(SlotPush { pool_id, requester, .. })) = &attempt.request
        else {
            return None;
        };
        let share = self.scenario.chained_upload_share;
        (payload.size > MAX_PACKED_SIZE && share > 0.0).then_some(())?;
        let window = if share < 1.0 { REFERENCE_WINDOW } else { 1 };
        let process = self.hosts[attempt.node].process.as_ref()?;
        let base = process.observation.ledger.get_base(pool_id).filter(|base| *base != payload)?;
        let earlier = self.workload.iter_team_payloads(*pool_id, &requester.team);
        let references = (earlier.filter(|it| *it != payload).take(window))
            .filter(|it| process.core.check_reference(pool_id, &requester.team, Some(*it)).is_ok());
        let references = Vec::from_iter(references);
        let latest = references.first().copied().filter(|_| self.draw_bool(share))?;
        let reference =
            if self.draw_bool(0.1) { *references.choose(&mut self.rng)? } else { latest };
        self.check_chained_upload(attempt.node);
        Some(describe_encoding(
            payload,
            Some(base),
            Some(reference),
            ("a chained difference", 0.12),
        ))
    }

    /// Draws the form of one upload, so the attempts and duplicates of a write differ in theirs.
    pub fn draw_stored_blob(&mut self, attempt: &Attempt, payload: BlobRef) -> StoredBlob {
        if let Some(blob) = self.draw_chained_blob(attempt, payload) {
            self.report.chained_upload_count += 1;
            return blob;
        }
        let (pool_id, encodings) = match &attempt.request {
            WriteRequest::Push { pool_id, .. }
            | WriteRequest::SlotPush(SlotPush { pool_id, .. }) => (Some(pool_id), &ENCODINGS[..]),
            WriteRequest::CreatePool { .. } => (None, &ENCODINGS[..1]),
            _ => (None, &[][..]),
        };
        let share = self.scenario.encoded_upload_share;
        let is_encoded = payload.size > MAX_PACKED_SIZE && share > 0.0 && self.draw_bool(share);
        let selected = encodings.iter().find(|it| Some(it.0) == self.workload.encoding_name);
        let Some(&(name, size_share, needs_base)) =
            selected.or_else(|| is_encoded.then(|| encodings.choose(&mut self.rng)).flatten())
        else {
            return StoredBlob::for_payload(payload);
        };
        let process = self.hosts[attempt.node].process.as_ref();
        let base = process.zip(pool_id).and_then(|(it, id)| it.observation.ledger.get_base(id));
        let base = base.filter(|base| needs_base && *base != payload);
        describe_encoding(payload, base, None, (name, size_share))
    }

    /// Returns the payload whose file keeps the node from reading `file`: its own, a base or a link.
    pub fn find_unreadable_payload(&self, node: usize, file: BlobFile) -> Option<PayloadId> {
        let state = self.hosts[node].disk.files.get(&file.file_id);
        if !state.is_some_and(|state| state.content == Some(file.blob) && state.is_intact()) {
            return Some(file.get_payload_id());
        }
        file.blob.iter_dependency_ids().find_map(|id| self.find_unreadable_blob(node, id))
    }

    /// Like [`Self::find_unreadable_payload`], for the file that the node holds of `payload_id`.
    pub fn find_unreadable_blob(&self, node: usize, payload_id: PayloadId) -> Option<PayloadId> {
        let process = self.hosts[node].process.as_ref();
        match process.and_then(|process| process.core.get_file(&payload_id)) {
            Some(file) => self.find_unreadable_payload(node, file),
            None => Some(payload_id),
        }
    }

    /// Reports the reference in the header of `blob`, which is arriving.
    pub fn open_reference(&mut self, node: usize, blob: StoredBlob) {
        if let Some(reference_id) = blob.get_reference_id() {
            self.deliver_event(node, Event::ReferenceOpened { reference_id });
        }
    }

    /// Decodes `file`, and passes `report` the payload whose file it could not read, if any.
    pub fn verify_encoding(
        &mut self,
        node: usize,
        file: BlobFile,
        report: impl FnOnce(&mut Self, Option<PayloadId>) + 'static,
    ) {
        let decode = move |world: &mut Self| {
            let unreadable_id = match world.draw_io_error(node) {
                true => Some(file.get_payload_id()),
                false => world.find_unreadable_payload(node, file),
            };
            if unreadable_id.is_none() && world.scenario.defect != Some(Defect::SkipDecoding) {
                world.hosts[node].disk.decoded_hashes.insert(file.blob.hash);
            }
            unreadable_id
        };
        let seconds = file.blob.get_payload().size as f64 / DECODED_BYTES_PER_SECOND;
        let duration = self.draw_access_time(node, file.blob.size)
            + Duration::from_secs_f64(seconds)
            + self.faults.get_condition(node).decoding_delay;
        self.run_disk_work(node, duration, decode, move |world, unreadable_id| {
            if unreadable_id.is_none() {
                world.report_summary(node, file.blob);
            }
            report(world, unreadable_id)
        });
    }

    pub(super) fn decode_file(&mut self, node: usize, file: BlobFile) {
        self.report.decoding_count += 1;
        self.report.large_decoding_count += u64::from(is_bindable(&file.blob));
        self.verify_encoding(node, file, move |world, unreadable_id| {
            let result = unreadable_id.map(DecodeFailure::UnreadableBlob).map_or(Ok(()), Err);
            world.deliver_event(node, Event::FileDecoded { file, result });
        });
    }
}
