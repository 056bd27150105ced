//! Stores each held file's binding beside its summary. Like that, it is a cache without an fsync.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use mergemesh_merge::ScanSummary;
use mergemesh_protocol::{
    Binding, BindingRequest, Event, LinkId, StoredBinding, SummaryBytes, is_bindable,
};
use mergemesh_store::TemporaryPath;
use mergemesh_types::{BlobFile, Hash, StoredBlob};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Storage, summaries::ScanFile};
use crate::disk::Disk;

/// The content of a binding's file.
#[derive(Serialize, Deserialize)]
struct BindingFile {
    summary_hash: Hash,
    verifier_ids: Vec<Hash>,
    is_decoded: bool,
}

/// The bindings that are not written yet. A merge may start at once, and finds its summary here.
#[derive(Default)]
pub(crate) struct PendingBindings {
    by_file_id: Mutex<HashMap<u64, StoredBinding>>,
    /// Orders the writes, so that the last binding of a file is the one on the disk.
    writer: Mutex<()>,
}

impl PendingBindings {
    pub fn get_binding(&self, file: BlobFile) -> Option<StoredBinding> {
        self.by_file_id.lock().get(&file.file_id).cloned()
    }
}

impl Disk {
    fn read_binding_file(&self, file: BlobFile) -> Option<BindingFile> {
        postcard::from_bytes(&self.read_scan_file(file, ScanFile::Binding)?).ok()
    }

    /// Returns the ids of those of `files` that this node is known to have decoded. It blocks.
    pub fn list_decoded_files(&self, files: &[BlobFile]) -> BTreeSet<u64> {
        let is_decoded = |file: &&BlobFile| {
            is_bindable(&file.blob)
                && self.read_binding_file(**file).is_some_and(|it| it.is_decoded)
        };
        files.iter().filter(is_decoded).map(|file| file.file_id).collect()
    }

    /// A merge with another density replaces the summary, and the binding then has only its hash.
    fn read_binding(&self, file: BlobFile) -> Option<StoredBinding> {
        let BindingFile { summary_hash, verifier_ids, is_decoded } =
            self.read_binding_file(file)?;
        let summary = self.read_scan_file(file, ScanFile::Summary).map(SummaryBytes);
        let summary = summary.filter(|it| it.compute_hash() == summary_hash).map(Arc::new);
        let binding = Binding { blob: file.blob, summary_hash, verifier_ids, summary };
        Some(StoredBinding { binding, is_decoded })
    }

    fn write_pending_binding(&self, file: BlobFile) -> Option<()> {
        let _writer = self.pending_bindings.writer.lock();
        let stored = self.pending_bindings.get_binding(file)?;
        let StoredBinding { binding, is_decoded } = stored.clone();
        let Binding { summary_hash, verifier_ids, summary, .. } = binding;
        let content = postcard::to_stdvec(&BindingFile { summary_hash, verifier_ids, is_decoded });
        for (kind, bytes) in [
            (ScanFile::Summary, summary.as_ref().map(|summary| &summary.0)),
            (ScanFile::Binding, content.as_ref().ok()),
        ] {
            let changed =
                bytes.filter(|bytes| self.read_scan_file(file, kind).as_ref() != Some(bytes));
            let path = changed.and_then(|bytes| self.write_scan_file(file, kind, bytes));
            path.into_iter().for_each(TemporaryPath::keep_file);
        }
        let mut pending = self.pending_bindings.by_file_id.lock();
        (pending.get(&file.file_id) == Some(&stored)).then(|| _ = pending.remove(&file.file_id))
    }
}

impl Storage {
    pub fn save_binding(self: &Arc<Self>, file: BlobFile, stored: StoredBinding) {
        self.received_files.take_arrival(file);
        self.disk.pending_bindings.by_file_id.lock().insert(file.file_id, stored);
        self.metadata_queue.run_blocking(self, move |storage| {
            storage.disk.write_pending_binding(file);
            // The team's next push then finds it cached.
            storage.load_sample_hash(file);
        });
    }

    pub fn load_binding(
        self: &Arc<Self>,
        file: BlobFile,
        requester: Option<(LinkId, BindingRequest)>,
    ) {
        self.metadata_queue.run_blocking(self, move |storage| {
            let disk = &storage.disk;
            if let Some(stored) =
                disk.pending_bindings.get_binding(file).or_else(|| disk.read_binding(file))
            {
                storage.host.send_event(Event::BindingLoaded { stored, requester });
            }
        });
    }

    /// Reports that this node has decoded `blob`, and matched the hash of its payload.
    pub fn report_summary(&self, blob: StoredBlob, summary: &ScanSummary) {
        if let Ok(summary) = postcard::to_stdvec(summary).map(SummaryBytes) {
            self.host.send_event(Event::SummaryComputed { blob, summary });
        }
    }
}
