//! Streams payloads and models to clients, verifying each chunk before it is sent.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::OptionFuture, stream};
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_store::BlobStore;
use mergemesh_types::{CHUNK_SIZE, Hash, PayloadId};

use crate::{
    Node,
    blob::{BlobPart, OpenBlob, SEGMENT_SIZE},
    threads::run_and_wait,
};

fn describe_absence(payload_hash: Hash) -> ApiError {
    ApiError::new(
        ErrorCode::NotFound,
        format!("this node holds no verified payload {payload_hash}"),
    )
}

impl Node {
    /// Fails for a retracted or purged payload, whose file may remain for a chain or a merge.
    pub fn check_payload_download(&self, payload_hash: Hash) -> Result<(), ApiError> {
        let is_removed = self.read_state().core.is_payload_removed(&PayloadId(payload_hash));
        if is_removed { Err(describe_absence(payload_hash)) } else { Ok(()) }
    }

    /// Opens a base or payload that this node holds and has verified.
    pub async fn open_payload(&self, payload_hash: Hash) -> Result<OpenBlob, ApiError> {
        let storage = self.0.components.storage.clone();
        let open_payload = move || {
            let payload_id = PayloadId(payload_hash);
            let payload = storage.open_held_payload(&payload_id, BlobStore::open_reader)?;
            payload.inspect_err(|error| storage.report_read_error(payload_id, error)).ok()
        };
        run_and_wait(open_payload)
            .await
            .map(OpenBlob::for_payload)
            .ok_or_else(|| describe_absence(payload_hash))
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
        let driver = self.0.driver.clone();
        let indexes =
            (range.start / CHUNK_SIZE as u64) as u32..range.end.div_ceil(CHUNK_SIZE as u64) as u32;
        let read_part = move |index| {
            let (driver, blob, range) = (driver.clone(), blob.clone(), range.clone());
            run_and_wait(move || {
                blob.read_part(index, &range)
                    .inspect_err(|error| blob.report_read_error(&*driver, error))
            })
        };
        stream::iter(indexes).map(read_part).buffered(2)
    }
}
