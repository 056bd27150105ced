//! Open payload and model files.

mod folded;
mod model;
mod model_file;
mod payload;
mod shared_memory;

use std::{
    io,
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use mergemesh_protocol::Event;
use mergemesh_tensor::ChunkSource;
use mergemesh_types::{BlobFile, BlobRef, Hash, get_chunk_range};
use parking_lot::Mutex;

pub use self::shared_memory::SegmentRef;
pub(crate) use self::{
    folded::FoldedModel,
    model::{MemoryClaim, Model, ModelMemory, ModelTarget, ModelWriter},
    model_file::{CreatedFile, ModelFile, SpareModel, UnservedModels, share_revoked_file},
    payload::{
        OpenPayload, PayloadContent, UnreadableBase, UnreadableLink, find_damaged_link,
        find_damaged_payload, is_caused_by_base,
    },
    shared_memory::{SEGMENT_SIZE, SegmentCache},
};
use crate::events::EventSink;

/// A payload or model file. It stays readable while any clone exists, unless it is revoked.
#[derive(Clone)]
pub struct OpenBlob(Arc<OpenFile>);

#[derive(Clone, Default)]
pub(crate) struct WeakBlob(Weak<OpenFile>);

impl WeakBlob {
    pub fn is_open(&self) -> bool {
        self.0.strong_count() > 0
    }

    pub fn is_same_blob(&self, blob: &OpenBlob) -> bool {
        std::ptr::eq(self.0.as_ptr(), Arc::as_ptr(&blob.0))
    }

    pub fn upgrade(&self) -> Option<OpenBlob> {
        self.0.upgrade().map(OpenBlob)
    }
}

/// Verified bytes of a download.
pub struct BlobPart {
    pub bytes: Bytes,
    /// The shared memory in which `bytes` lie, if any.
    pub segment: Option<SegmentRef>,
}

struct OpenFile {
    blob: BlobRef,
    source: Arc<dyn ChunkSource>,
    origin: Origin,
    is_corrupt: AtomicBool,
    is_revoked: AtomicBool,
    segment_cache: Mutex<Weak<SegmentCache>>,
    /// Each clone keeps a full disk from taking the file of a model.
    eviction_guard: Arc<()>,
}

enum Origin {
    Payload { file: BlobFile, dependency_files: Vec<BlobFile> },
    Model { pool_id: Hash, model: Arc<Model>, file: ModelFile },
}

impl OpenBlob {
    fn new(blob: BlobRef, source: Arc<dyn ChunkSource>, origin: Origin) -> Self {
        Self(Arc::new(OpenFile {
            blob,
            source,
            origin,
            is_corrupt: AtomicBool::new(false),
            is_revoked: AtomicBool::new(false),
            segment_cache: Mutex::default(),
            eviction_guard: Arc::default(),
        }))
    }

    pub(crate) fn for_payload(
        OpenPayload { file, dependency_files, content }: OpenPayload,
    ) -> Self {
        Self::new(
            file.blob.get_payload(),
            content.into_source(),
            Origin::Payload { file, dependency_files },
        )
    }

    pub(crate) fn for_model(model: Model, pool_id: Hash, file: ModelFile) -> Self {
        let model = Arc::new(model);
        Self::new(model.get_blob(), model.clone(), Origin::Model { pool_id, model, file })
    }

    /// Returns the content that a download gets.
    pub fn get_blob(&self) -> BlobRef {
        self.0.blob
    }

    pub(crate) fn get_reader(&self) -> &dyn ChunkSource {
        &*self.0.source
    }

    /// Returns `None` for a payload.
    pub(crate) fn get_model(&self) -> Option<&Model> {
        if let Origin::Model { model, .. } = &self.0.origin { Some(model) } else { None }
    }

    /// Returns `None` for a payload.
    pub(crate) fn get_pool_id(&self) -> Option<Hash> {
        if let Origin::Model { pool_id, .. } = self.0.origin { Some(pool_id) } else { None }
    }

    pub(crate) fn is_corrupt(&self) -> bool {
        self.0.is_corrupt.load(Ordering::Relaxed)
    }

    /// Until the result is dropped, no eviction takes the file. A write that copies a model would
    /// otherwise evict its own source.
    pub(crate) fn forbid_eviction(&self) -> Arc<()> {
        self.0.eviction_guard.clone()
    }

    fn is_eviction_forbidden(&self) -> bool {
        Arc::strong_count(&self.0.eviction_guard) > 1
    }

    pub(crate) fn downgrade(&self) -> WeakBlob {
        WeakBlob(Arc::downgrade(&self.0))
    }

    /// Gives up a model's file. The model then counts as corrupt, but no read starts a repair.
    pub(crate) fn revoke_model(&self) -> Option<&ModelFile> {
        let Origin::Model { file, .. } = &self.0.origin else { return None };
        self.0.is_revoked.store(true, Ordering::Relaxed);
        self.0.is_corrupt.store(true, Ordering::Relaxed);
        Some(file)
    }

    /// Starts the repair of the file.
    pub(crate) fn report_read_error(&self, events: &dyn EventSink, error: &io::Error) {
        if !self.0.is_corrupt.swap(true, Ordering::Relaxed) {
            if let Origin::Model { file, .. } = &self.0.origin {
                file.forbid_reuse();
            }
            tracing::warn!(%error, "a stored file failed verification; repairing it");
            events.send_event(match self.0.origin {
                Origin::Payload { file, ref dependency_files } => {
                    let damaged_id = find_damaged_payload(file, error);
                    let damaged =
                        dependency_files.iter().find(|it| it.get_payload_id() == damaged_id);
                    Event::FileUnreadable(*damaged.unwrap_or(&file))
                }
                Origin::Model { pool_id, .. } => Event::ModelCorrupt { pool_id },
            });
        }
    }

    /// Returns the cache of the blob's running downloads.
    pub(crate) fn join_downloads(&self) -> Arc<SegmentCache> {
        let mut current = self.0.segment_cache.lock();
        let cache = current.upgrade().unwrap_or_default();
        *current = Arc::downgrade(&cache);
        cache
    }

    /// Returns the part of chunk `index` that lies in `range`. A failed read of a revoked model
    /// has the kind [`io::ErrorKind::StaleNetworkFileHandle`].
    pub(crate) fn read_part(&self, index: u32, range: &Range<u64>) -> io::Result<Bytes> {
        let mut buffer = Vec::new();
        self.0.source.read_chunk(index, &mut buffer).map_err(|error| {
            if !self.0.is_revoked.load(Ordering::Relaxed) {
                return error;
            }
            let message = "the model was evicted to free disk space or memory";
            io::Error::new(io::ErrorKind::StaleNetworkFileHandle, message)
        })?;
        let chunk = get_chunk_range(self.get_blob().size, index);
        let (start, end) = (range.start.max(chunk.start), range.end.min(chunk.end));
        Ok(Bytes::from(buffer).slice((start - chunk.start) as usize..(end - chunk.start) as usize))
    }
}
