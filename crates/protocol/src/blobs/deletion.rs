//! The only place that deletes a payload file, and the evidence that it requires.

use std::collections::BTreeSet;

use mergemesh_types::BlobFile;

use crate::{Effect, context::Context};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DeletionEvidence {
    /// The file is not among the [`ConfirmedFiles`], so no acknowledgement counts on it.
    Unconfirmed,
    /// Its payload has no hold.
    Unneeded,
    /// Another file of its payload is durable and decoded, and has been read back with its base and
    /// its links since both files exist.
    Superseded,
}

/// The files that were durable at some time, or that an earlier process left. A read error or a failed
/// fsync removes none of them.
#[derive(Default)]
pub(crate) struct ConfirmedFiles {
    file_ids: BTreeSet<u64>,
}

impl ConfirmedFiles {
    pub fn contains_file(&self, file: BlobFile) -> bool {
        self.file_ids.contains(&file.file_id)
    }

    pub fn insert_file(&mut self, file: BlobFile) {
        self.file_ids.insert(file.file_id);
    }

    /// Requires a scan without a read error, which has found no valid chunk in `file`.
    pub fn remove_empty_file(&mut self, file: BlobFile) {
        self.file_ids.remove(&file.file_id);
    }
}

impl Context {
    pub fn delete_file(&mut self, file: BlobFile, evidence: DeletionEvidence) {
        let is_valid =
            evidence != DeletionEvidence::Unconfirmed || !self.confirmed_files.contains_file(file);
        debug_assert!(is_valid, "{file:?} is confirmed, and so needs other evidence");
        if is_valid {
            self.confirmed_files.file_ids.remove(&file.file_id);
            self.emit_effect(Effect::DeleteFile(file));
        }
    }
}
