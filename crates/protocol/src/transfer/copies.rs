//! Files of other stored forms than a payload's current one. Each may be a replica's copy, so it is
//! kept until the current form is durable.

use std::collections::BTreeMap;

use mergemesh_types::{BlobFile, PayloadId, StoredBlob};

use super::state::{FileOrigin, Transfer};
use crate::{Effect, context::Context};

impl Transfer {
    pub(super) fn may_be_replica(&self) -> bool {
        let origins = [FileOrigin::Held, FileOrigin::Restored, FileOrigin::Alternate];
        origins.into_iter().any(|origin| self.has_origin(origin))
    }
}

#[derive(Default)]
pub(super) struct AlternateCopies {
    files: BTreeMap<PayloadId, Vec<BlobFile>>,
}

impl AlternateCopies {
    pub fn iter_files(&self) -> impl Iterator<Item = &BlobFile> {
        self.files.values().flatten()
    }

    pub fn iter_dependents(&self, dependency_id: PayloadId) -> impl Iterator<Item = PayloadId> {
        self.iter_files()
            .filter(move |file| file.blob.iter_dependency_ids().any(|id| id == dependency_id))
            .map(BlobFile::get_payload_id)
    }

    /// Lists the oldest copy of each payload.
    pub fn list_first_files(&self) -> Vec<BlobFile> {
        self.files.values().filter_map(|files| files.first().copied()).collect()
    }

    pub fn add_file(&mut self, file: BlobFile) {
        self.files.entry(file.get_payload_id()).or_default().push(file);
    }

    /// Deletes the file of a transfer that another form replaces, unless it may be a replica's copy.
    pub fn retire_file(&mut self, context: &mut Context, transfer: &Transfer) {
        let Some(file) = transfer.get_file() else { return };
        if transfer.may_be_replica() {
            self.add_file(file);
        } else {
            context.emit_effect(Effect::DeleteFile(file));
        }
    }

    pub fn take_file(&mut self, blob: StoredBlob) -> Option<BlobFile> {
        let files = self.files.get_mut(&blob.get_payload_id())?;
        let file = files.remove(files.iter().position(|file| file.blob == blob)?);
        if files.is_empty() {
            self.files.remove(&blob.get_payload_id());
        }
        Some(file)
    }

    pub fn delete_files(&mut self, context: &mut Context, payload_id: &PayloadId) {
        let files = self.files.remove(payload_id).into_iter().flatten();
        context.emit_effects(files.map(Effect::DeleteFile));
    }
}
