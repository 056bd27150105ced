//! The encoded files that this node holds by a binding alone. It decodes one before it is its replica.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::{BlobFile, Hash, PayloadId, StoredBlob};

use super::{Blobs, HeldBlob};
use crate::{Effect, context::Context};

/// By payload and stored hash, the start of the running decoding. An entry outlasts a repair of its file.
#[derive(Default)]
pub(super) struct UndecodedBlobs(BTreeMap<(PayloadId, Hash), Option<Duration>>);

/// The state of [`Blobs::repeat_decoding`], which runs at most once for a held file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RepeatedDecoding {
    NotStarted,
    Running,
    Finished,
}

fn get_key(blob: &StoredBlob) -> (PayloadId, Hash) {
    (blob.get_payload_id(), blob.hash)
}

impl UndecodedBlobs {
    pub fn remove_payload(&mut self, payload_id: PayloadId) {
        let range = (payload_id, Hash([0; 32]))..=(payload_id, Hash([u8::MAX; 32]));
        self.0.extract_if(range, |_, _| true).for_each(drop);
    }
}

impl Blobs {
    /// Returns the held file that this node must decode before it counts as the payload's replica: the
    /// payload's own, or an unverified rebase at the start of its chain.
    pub fn get_undecoded_file(&self, payload_id: &PayloadId) -> Option<BlobFile> {
        let mut file = self.get_file(payload_id)?;
        if self.undecoded.0.contains_key(&get_key(&file.blob)) {
            return Some(file);
        }
        while let Some(reference_id) = file.blob.get_reference_id() {
            file = self.get_file(&reference_id)?;
        }
        self.scrub.is_unverified_rebase(&file).then_some(file)
    }

    /// Returns when the running decoding of [`Self::get_undecoded_file`] started.
    pub fn get_decoding_start(&self, payload_id: &PayloadId) -> Option<Duration> {
        *self.undecoded.0.get(&get_key(&self.get_undecoded_file(payload_id)?.blob))?
    }

    pub fn is_decoding_held_file(&self) -> bool {
        self.undecoded.0.values().any(Option::is_some)
    }

    /// `decoding_start` is that of a running decoding.
    pub fn mark_undecoded(&mut self, blob: &StoredBlob, decoding_start: Option<Duration>) {
        self.undecoded.0.insert(get_key(blob), decoding_start);
    }

    /// Decodes the held `file` although it has been decoded, since an earlier release may have erred. Leases
    /// don't wait for that, but the deletion of an alternate copy does.
    pub fn repeat_decoding(&mut self, context: &mut Context, file: BlobFile) {
        if !file.blob.is_canonical()
            && self.get_undecoded_file(&file.get_payload_id()) != Some(file)
            && let Some(held) = self.get_held(file)
            && held.repeated_decoding == RepeatedDecoding::NotStarted
        {
            held.repeated_decoding = RepeatedDecoding::Running;
            context.emit_effect(Effect::DecodeFile(file));
        }
    }

    /// Returns whether a decoding of the payload's held file is due or running.
    pub fn awaits_decoding(&self, payload_id: &PayloadId) -> bool {
        let is_running = |held: &HeldBlob| held.repeated_decoding == RepeatedDecoding::Running;
        self.get_undecoded_file(payload_id).is_some()
            || self.held.get(payload_id).is_some_and(is_running)
    }

    /// Accepts this node's binding of `blob`. That verifies no rebase, since 3e43869e may have stored it.
    pub fn mark_decoded(&mut self, blob: &StoredBlob) {
        self.undecoded.0.remove(&get_key(blob));
    }

    pub fn mark_all_decoded(&mut self) {
        self.undecoded.0.clear();
    }

    /// Notes that a decoding of the blob has ended.
    pub fn finish_decoding(&mut self, blob: &StoredBlob, is_success: bool) {
        if let Some(held) = self.held.get_mut(&blob.get_payload_id())
            && held.file.blob == *blob
            && held.repeated_decoding == RepeatedDecoding::Running
        {
            held.repeated_decoding = RepeatedDecoding::Finished;
        }
        if is_success {
            self.mark_decoded(blob);
            // The decoding of an upload in another form says nothing about the held file.
            if self.get_file(&blob.get_payload_id()).is_none_or(|held| held.blob == *blob) {
                self.scrub.remove_unverified_rebase(&blob.get_payload_id());
            }
        } else {
            self.undecoded.0.entry(get_key(blob)).and_modify(|start| *start = None);
        }
    }
}
