//! Streams a request body into a payload file, validating and hashing it on the way.

use std::{
    io,
    pin::pin,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_protocol::{Event, WriteError};
use mergemesh_quota::Permit;
use mergemesh_store::{TemporaryPath, Upload, is_disk_full};
use mergemesh_tensor::{Ingest, IngestError, MAX_HEADER_SIZE, PayloadWriter, TemporarySpill};
use mergemesh_types::{BlobFile, Hash, StoredBlob, UploadKey};
use tokio::sync::mpsc;

use super::convert_write_error;
use crate::{Node, events::EventSink, storage, threads::run_and_wait};

/// The body is processed in batches of at least this size.
const BATCH_SIZE: usize = 512 * 1024;
/// Bounds an upload's memory: one batch arrives, one waits, and one is processed.
const BATCH_COUNT: usize = 3;
const REPLICA_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A complete upload that the state machine does not know yet. Dropping it removes the file.
pub(super) struct UploadedFile {
    pub file: BlobFile,
    pub path: TemporaryPath,
    pub progress: Progress,
}

/// Reports an upload's chunks, so that they spread before it ends. Dropping it reports an abort.
pub(super) struct Progress {
    node: Node,
    upload_key: Option<UploadKey>,
    pub start_time: Instant,
}

impl Progress {
    fn report_chunks(&mut self, upload: &Upload) {
        let chunks = upload.take_written_chunks();
        let Some((_, first_hash)) = chunks.first() else { return };
        let upload_key = *self.upload_key.get_or_insert_with(|| {
            let key = UploadKey(Hash(rand::random()));
            self.node.0.driver.send_event(Event::UploadStarted {
                file: upload.get_file(key),
                fingerprint: first_hash.get_prefix(),
            });
            key
        });
        if chunks.iter().any(|(index, _)| storage::is_writeback_due(*index)) {
            self.node.0.components.storage.start_writeback(upload.get_file(upload_key));
        }
        let indexes = chunks.iter().map(|(index, _)| *index).collect();
        self.node.0.driver.send_event(Event::UploadProgress { upload_key, indexes });
    }

    /// Returns the upload's key, if it was reported, and reports no abort.
    pub fn finish(&mut self) -> Option<UploadKey> {
        self.upload_key.take()
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if let Some(upload_key) = self.upload_key {
            self.node.0.driver.send_event(Event::UploadAborted { upload_key });
        }
    }
}

pub(super) fn convert_disk_error(error: io::Error) -> ApiError {
    let code = if is_disk_full(&error) { ErrorCode::DiskFull } else { ErrorCode::Refused };
    ApiError::new(code, format!("this node cannot store the payload: {error}; nothing was changed"))
}

pub(super) fn convert_ingest_error(error: IngestError) -> ApiError {
    match error {
        IngestError::Payload(error) if error.is_too_large() => {
            ApiError::new(ErrorCode::TooLarge, error)
        }
        IngestError::Payload(error) => ApiError::new(ErrorCode::InvalidPayload, error),
        IngestError::Io(error) => error.downcast().unwrap_or_else(convert_disk_error),
    }
}

/// Validates, hashes and writes the batches of one upload. Its methods block.
struct BatchWriter {
    node: Node,
    space_permit: Option<Permit>,
    progress: Progress,
    writer: PayloadWriter<Upload, TemporarySpill>,
}

impl BatchWriter {
    fn write_batch(&mut self, batch: &[u8]) -> Result<(), IngestError> {
        self.writer.feed(batch, |layout| {
            let size = layout.get_size();
            if size > BATCH_SIZE as u64 {
                let permit = reserve_disk_space(&self.node, size);
                self.space_permit = Some(permit.map_err(io::Error::other)?);
            }
            self.node.0.components.storage.create_upload(size)
        })
    }

    fn report_chunks(&mut self) {
        self.writer.get_sink().into_iter().for_each(|upload| self.progress.report_chunks(upload));
    }

    fn finish(self) -> Result<UploadedFile, IngestError> {
        let stored = self.writer.finish()?;
        let (file, path) = stored.sink.finish(StoredBlob::for_payload(stored.blob))?;
        Ok(UploadedFile { file, path, progress: self.progress })
    }
}

/// Refills `batch`, and returns whether the body has ended. The copy lets the HTTP server reuse its
/// buffer; a new one for each piece costs more in page faults.
async fn read_batch(
    body: &mut (impl Stream<Item = Result<Bytes, ApiError>> + Unpin),
    batch: &mut Vec<u8>,
) -> Result<bool, ApiError> {
    batch.clear();
    while batch.len() < BATCH_SIZE {
        let Some(piece) = body.next().await.transpose()? else { return Ok(true) };
        batch.extend_from_slice(&piece);
    }
    Ok(false)
}

/// A header stays in memory until it is complete, so those larger than a batch share a budget.
fn reserve_header_memory(node: &Node, first_batch: &[u8]) -> Result<Option<Permit>, ApiError> {
    let size = first_batch.first_chunk().copied().map_or(0, u64::from_le_bytes);
    // The parser refuses a header past its limit.
    if !(BATCH_SIZE as u64..=MAX_HEADER_SIZE).contains(&size) {
        return Ok(None);
    }
    node.0.limits.header_memory.acquire_amount(node.get_account(), size as usize).map(Some)
}

/// An upload allocates its whole file at its start, and holds it for as long as its client takes.
fn reserve_disk_space(node: &Node, size: u64) -> Result<Permit, ApiError> {
    let free_size = node.get_disk_space().map_or(u64::MAX, |(free_size, _)| free_size);
    node.0.limits.upload_space.acquire_space(node.get_account(), size, free_size)
}

/// Receives the rest of `body` while another thread writes it, starting with `first_batch`.
async fn write_batches(
    node: &Node,
    mut output: BatchWriter,
    first_batch: Vec<u8>,
    mut body: impl Stream<Item = Result<Bytes, ApiError>> + Unpin,
) -> Result<BatchWriter, ApiError> {
    let mut header_permit = reserve_header_memory(node, &first_batch)?;
    let (batch_sender, mut batches) = mpsc::unbounded_channel();
    let (mut buffer_sender, mut buffers) = mpsc::unbounded_channel();
    let _ = batch_sender.send(first_batch);
    (1..BATCH_COUNT).for_each(|_| drop(buffer_sender.send(Vec::new())));
    let receive = async move {
        while let Some(mut batch) = buffers.recv().await {
            let is_last = read_batch(&mut body, &mut batch).await?;
            if batch_sender.send(batch).is_err() || is_last {
                break;
            }
        }
        Ok(())
    };
    let write = async move {
        while let Some(first) = batches.recv().await {
            let has_header_permit = header_permit.is_some();
            // The thread is released when no batch waits, so a slow client holds none.
            let write_waiting_batches = move || {
                let mut next = Some(first);
                while let Some(batch) = next {
                    output.write_batch(&batch).map_err(convert_ingest_error)?;
                    output.report_chunks();
                    let _ = buffer_sender.send(batch);
                    next = if has_header_permit { None } else { batches.try_recv().ok() };
                }
                Ok::<_, ApiError>((output, batches, buffer_sender))
            };
            (output, batches, buffer_sender) = run_and_wait(write_waiting_batches).await?;
            header_permit.take_if(|_| output.writer.get_layout().is_some());
        }
        Ok(output)
    };
    Ok(tokio::try_join!(write, receive)?.0)
}

async fn write_body(
    node: &Node,
    ingest: Ingest,
    body: impl Stream<Item = Result<Bytes, ApiError>>,
) -> Result<UploadedFile, ApiError> {
    let (disk, mut body, mut batch) = (&node.0.components.disk, pin!(body), Vec::new());
    let spill = TemporarySpill::new(disk.directory.get_path("models"));
    let mut output = BatchWriter {
        node: node.clone(),
        space_permit: None,
        progress: Progress { node: node.clone(), upload_key: None, start_time: Instant::now() },
        writer: PayloadWriter::new(ingest, spill),
    };
    let result = if read_batch(&mut body, &mut batch).await? {
        // A packed upload stays in memory, and takes less time than a thread switch.
        let is_packed = disk.blobs.can_pack(batch.len() as u64);
        // An upload of one batch reports no chunks, and is offered under its hash.
        let finish = move || output.write_batch(&batch).and_then(|()| output.finish());
        if is_packed { finish() } else { run_and_wait(finish).await }
    } else {
        let output = write_batches(node, output, batch, body).await?;
        run_and_wait(|| output.finish()).await
    };
    result.map_err(convert_ingest_error)
}

impl Node {
    /// Fails unless the model of a new pool with a base of `size` bytes, and its successor, fit.
    pub(super) async fn admit_new_pool(&self, name: &str, size: u64) -> Result<(), ApiError> {
        if self.read_state().core.get_pools().iter_existing().any(|pool| pool.1.name == name) {
            return Ok(());
        }
        let storage = self.0.components.storage.clone();
        run_and_wait(move || storage.admit_size(2 * size)).await.map_err(|error| {
            let error = io::Error::new(
                error.kind(),
                format!("a pool needs room for two models, and {error}"),
            );
            convert_disk_error(error)
        })
    }

    pub(super) async fn receive_upload(
        &self,
        ingest: Ingest,
        body: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<UploadedFile, ApiError> {
        tokio::select! {
            result = write_body(self, ingest, body) => result,
            error = self.wait_for_replica_shortage() => Err(convert_write_error(error)),
        }
    }

    /// Lets a long upload be refused without waiting for its end.
    async fn wait_for_replica_shortage(&self) -> WriteError {
        let start_time = Instant::now();
        loop {
            tokio::time::sleep(REPLICA_CHECK_INTERVAL).await;
            if let Err(error) = self.read_state().core.check_upload(start_time.elapsed()) {
                return error;
            }
        }
    }
}
