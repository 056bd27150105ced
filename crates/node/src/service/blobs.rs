//! Streams payloads and models to clients, verifying each chunk before it is sent.

use std::{
    io,
    ops::Range,
    sync::{
        Arc, Mutex, PoisonError, Weak,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::OptionFuture, stream};
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_protocol::Event;
use mergemesh_store::{BlobReader, BlobStore};
use mergemesh_tensor::ChunkSource;
use mergemesh_types::{BlobFile, BlobRef, CHUNK_SIZE, Hash, get_chunk_range};

use super::shared_memory::{SEGMENT_SIZE, SegmentCache, SegmentRef};
use crate::{
    Node,
    driver::{Driver, run_and_wait},
    merger::ModelFile,
};

/// A payload or model file. It stays readable while any clone exists, unless it is revoked.
#[derive(Clone)]
pub struct OpenBlob(Arc<OpenFile>);

pub(crate) struct WeakBlob(Weak<OpenFile>);

impl WeakBlob {
    pub fn is_open(&self) -> bool {
        self.0.strong_count() > 0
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
    reader: BlobReader,
    origin: Origin,
    is_corrupt: AtomicBool,
    segment_cache: Mutex<Weak<SegmentCache>>,
}

enum Origin {
    Payload(BlobFile),
    Model { pool_id: Hash, file: ModelFile },
}

impl OpenBlob {
    fn new(reader: BlobReader, origin: Origin) -> Self {
        Self(Arc::new(OpenFile {
            reader,
            origin,
            is_corrupt: AtomicBool::new(false),
            segment_cache: Mutex::default(),
        }))
    }

    pub(crate) fn for_model(reader: BlobReader, pool_id: Hash, file: ModelFile) -> Self {
        Self::new(reader, Origin::Model { pool_id, file })
    }

    pub fn get_blob(&self) -> BlobRef {
        self.0.reader.get_blob()
    }

    pub(crate) fn get_reader(&self) -> &BlobReader {
        &self.0.reader
    }

    pub(crate) fn is_corrupt(&self) -> bool {
        self.0.is_corrupt.load(Ordering::Relaxed)
    }

    /// Returns whether another clone exists.
    pub(crate) fn has_readers(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub(crate) fn downgrade(&self) -> WeakBlob {
        WeakBlob(Arc::downgrade(&self.0))
    }

    /// Gives up a model's file. The model then counts as corrupt, but no read starts a repair.
    pub(crate) fn revoke_model(&self) -> Option<&ModelFile> {
        let Origin::Model { file, .. } = &self.0.origin else { return None };
        self.0.is_corrupt.store(true, Ordering::Relaxed);
        Some(file)
    }

    /// Starts the repair of the file.
    pub(crate) fn report_read_error(&self, driver: &Arc<Driver>, error: &io::Error) {
        if !self.0.is_corrupt.swap(true, Ordering::Relaxed) {
            tracing::warn!(%error, "a stored file failed verification; repairing it");
            driver.handle_event(match self.0.origin {
                Origin::Payload(file) => Event::FileUnreadable(file),
                Origin::Model { pool_id, .. } => Event::ModelCorrupt { pool_id },
            });
        }
    }

    /// Returns the cache of the blob's running downloads.
    fn join_downloads(&self) -> Arc<SegmentCache> {
        let mut current = self.0.segment_cache.lock().unwrap_or_else(PoisonError::into_inner);
        let cache = current.upgrade().unwrap_or_default();
        *current = Arc::downgrade(&cache);
        cache
    }

    /// Returns the part of chunk `index` that lies in `range`.
    fn read_part(&self, index: u32, range: &Range<u64>) -> io::Result<Bytes> {
        let mut buffer = Vec::new();
        self.0.reader.read_chunk(index, &mut buffer)?;
        let chunk = get_chunk_range(self.get_blob().size, index);
        let (start, end) = (range.start.max(chunk.start), range.end.min(chunk.end));
        Ok(Bytes::from(buffer).slice((start - chunk.start) as usize..(end - chunk.start) as usize))
    }
}

impl Driver {
    /// Opens the file of a held blob, and follows a duplicate upload that replaces it meanwhile.
    pub fn open_held_file(
        &self,
        hash: &Hash,
        open: fn(&BlobStore, BlobFile) -> io::Result<BlobReader>,
    ) -> Option<(BlobFile, io::Result<BlobReader>)> {
        loop {
            let file = self.lock_state().core.get_file(hash)?;
            let reader = open(&self.disk.blobs, file);
            if reader.is_ok() || self.lock_state().core.get_file(hash) == Some(file) {
                return Some((file, reader));
            }
        }
    }
}

impl Node {
    /// Opens a base or payload that this node holds and has verified.
    pub async fn open_payload(&self, payload_hash: Hash) -> Result<OpenBlob, ApiError> {
        let describe_absence = || {
            ApiError::new(
                ErrorCode::NotFound,
                format!("this node holds no verified payload {payload_hash}"),
            )
        };
        let driver = self.0.clone();
        let opened =
            run_and_wait(move || driver.open_held_file(&payload_hash, BlobStore::open_reader))
                .await;
        let (file, reader) = opened.ok_or_else(describe_absence)?;
        let reader = reader.map_err(|_| {
            self.0.handle_event(Event::FileUnreadable(file));
            describe_absence()
        })?;
        Ok(OpenBlob::new(reader, Origin::Payload(file)))
    }

    /// Streams `range` of the blob, which must lie within it. A corrupt chunk yields an error.
    pub fn read_blob(
        &self,
        blob: OpenBlob,
        range: Range<u64>,
    ) -> impl Stream<Item = io::Result<BlobPart>> + Send + use<> {
        let (node, cache) = (self.clone(), blob.join_downloads());
        let segment_indexes = range.start / SEGMENT_SIZE..range.end.div_ceil(SEGMENT_SIZE);
        let read_segment = move |index| {
            let start = index * SEGMENT_SIZE;
            let whole = start..blob.get_blob().size.min(start + SEGMENT_SIZE);
            let part = range.start.max(whole.start)..range.end.min(whole.end);
            // For a single download or a short range, a copy costs more than it saves.
            let should_load = Arc::strong_count(&cache) > 1 && part == whole;
            let segment =
                cache.get_segment(&blob, index as u32, should_load, &node.0.limits.segments);
            let chunks = node.read_chunks(blob.clone(), part.clone());
            async move {
                let Some(segment) = OptionFuture::from(segment).await.flatten() else {
                    return chunks.map_ok(|bytes| BlobPart { bytes, segment: None }).left_stream();
                };
                let range = (part.start - start) as usize..(part.end - start) as usize;
                stream::iter([Ok(segment.create_part(range))]).right_stream()
            }
        };
        stream::iter(segment_indexes).map(read_segment).buffered(2).flatten()
    }

    fn read_chunks(
        &self,
        blob: OpenBlob,
        range: Range<u64>,
    ) -> impl Stream<Item = io::Result<Bytes>> + Send + use<> {
        let driver = self.0.clone();
        let indexes =
            (range.start / CHUNK_SIZE as u64) as u32..range.end.div_ceil(CHUNK_SIZE as u64) as u32;
        let read_part = move |index| {
            let (driver, blob, range) = (driver.clone(), blob.clone(), range.clone());
            run_and_wait(move || {
                blob.read_part(index, &range)
                    .inspect_err(|error| blob.report_read_error(&driver, error))
            })
        };
        stream::iter(indexes).map(read_part).buffered(2)
    }
}
