//! Which held files depend on which bases. A base may be encoded too, but no chain is a cycle.

use std::collections::BTreeSet;

use mergemesh_types::{BlobFile, Hash, PayloadId, StoredBlob};

use super::{Blobs, HeldBlob};

/// Why a node cannot hold an encoded blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BaseProblem {
    NotHeld,
    /// The base is the blob's own payload, or needs it. So the node holds that payload already.
    Cycle,
}

/// Iterates over the payloads that `pairs` lists after `base_id`.
pub(crate) fn select_dependents(
    pairs: &BTreeSet<(PayloadId, PayloadId)>,
    base_id: PayloadId,
) -> impl Iterator<Item = PayloadId> {
    let later = pairs.range((base_id, PayloadId(Hash::default()))..);
    later.take_while(move |pair| pair.0 == base_id).map(|pair| pair.1)
}

impl Blobs {
    /// Iterates over the held payloads whose files have the base `base_id`.
    pub fn iter_dependents(
        &self,
        base_id: &PayloadId,
    ) -> impl Iterator<Item = PayloadId> + use<'_> {
        select_dependents(&self.dependents, *base_id)
    }

    /// Returns the base of the payload's held file.
    pub(super) fn get_base_id(&self, payload_id: &PayloadId) -> Option<PayloadId> {
        self.get_file(payload_id)?.blob.get_base_id()
    }

    pub fn check_base(&self, blob: &StoredBlob) -> Result<(), BaseProblem> {
        for base_id in std::iter::successors(blob.get_base_id(), |id| self.get_base_id(id)) {
            if !self.is_held(&base_id) {
                return Err(BaseProblem::NotHeld);
            } else if base_id == blob.get_payload_id() {
                return Err(BaseProblem::Cycle);
            }
        }
        Ok(())
    }

    /// Returns the file that it replaces.
    pub(super) fn insert_held(&mut self, held: HeldBlob) -> Option<BlobFile> {
        let payload_id = held.file.get_payload_id();
        let replaced = self.remove_held(&payload_id);
        self.dependents.extend(held.file.blob.get_base_id().map(|base_id| (base_id, payload_id)));
        self.held_size += held.file.blob.size;
        self.held.insert(payload_id, held);
        replaced
    }

    pub(super) fn remove_held(&mut self, payload_id: &PayloadId) -> Option<BlobFile> {
        let file = self.held.remove(payload_id)?.file;
        self.held_size -= file.blob.size;
        file.blob
            .get_base_id()
            .inspect(|base_id| _ = self.dependents.remove(&(*base_id, *payload_id)));
        Some(file)
    }
}
