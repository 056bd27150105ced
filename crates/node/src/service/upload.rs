//! Streams a request body into a payload file, validating and hashing it on the way.

use std::{
    io,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_protocol::{Event, WriteError};
use mergemesh_store::{TemporaryPath, Upload, is_disk_full};
use mergemesh_tensor::{Ingest, IngestError, MAX_HEADER_SIZE, PayloadWriter, TemporarySpill};
use mergemesh_types::{BlobFile, Hash};
use tokio::sync::SemaphorePermit;

use super::convert_write_error;
use crate::{
    Node,
    driver::{Driver, run_and_wait},
    storage,
};

/// The body is processed in batches of this size, one while the next arrives.
const BATCH_SIZE: usize = 512 * 1024;
const REPLICA_CHECK_INTERVAL: Duration = Duration::from_millis(250);

type Writer = PayloadWriter<Upload, TemporarySpill>;

/// A complete upload that the state machine does not know yet. Dropping it removes the file.
pub(super) struct UploadedFile {
    pub file: BlobFile,
    pub path: TemporaryPath,
    pub progress: Progress,
}

/// Reports an upload's chunks, so that they spread before it ends. Dropping it reports an abort.
pub(super) struct Progress {
    driver: Arc<Driver>,
    upload_key: Option<Hash>,
    pub start_time: Instant,
}

impl Progress {
    fn report_chunks(&mut self, upload: &Upload) {
        let chunks = upload.take_written_chunks();
        let Some((_, first_hash)) = chunks.first() else { return };
        let upload_key = *self.upload_key.get_or_insert_with(|| {
            let key = Hash(rand::random());
            self.driver.handle_event(Event::UploadStarted {
                file: upload.get_file(key),
                fingerprint: first_hash.get_prefix(),
            });
            key
        });
        if chunks.iter().any(|(index, _)| storage::is_writeback_due(*index)) {
            storage::start_writeback(&self.driver, upload.get_file(upload_key));
        }
        let indexes = chunks.iter().map(|(index, _)| *index).collect();
        self.driver.handle_event(Event::UploadProgress { upload_key, indexes });
    }

    /// Returns the upload's key, if it was reported, and reports no abort.
    pub fn finish(&mut self) -> Option<Hash> {
        self.upload_key.take()
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if let Some(upload_key) = self.upload_key {
            self.driver.handle_event(Event::UploadAborted { upload_key });
        }
    }
}

pub(super) fn convert_disk_error(error: io::Error) -> ApiError {
    let code = if is_disk_full(&error) { ErrorCode::DiskFull } else { ErrorCode::Refused };
    ApiError::new(code, format!("this node cannot store the payload: {error}; nothing was changed"))
}

fn convert_ingest_error(error: IngestError) -> ApiError {
    match error {
        IngestError::Payload(error) if error.is_too_large() => {
            ApiError::new(ErrorCode::TooLarge, error)
        }
        IngestError::Payload(error) => ApiError::new(ErrorCode::InvalidPayload, error),
        IngestError::Io(error) => convert_disk_error(error),
    }
}

fn write_batch(
    progress: &mut Progress,
    writer: &mut Writer,
    batch: Vec<Bytes>,
    is_last: bool,
) -> Result<(), IngestError> {
    for piece in batch {
        writer
            .feed(&piece, |layout| progress.driver.disk.blobs.create_upload(layout.get_size()))?;
    }
    // An upload of one batch is offered under its hash.
    if let Some(upload) = writer.get_sink().filter(|_| !is_last || progress.upload_key.is_some()) {
        progress.report_chunks(upload);
    }
    Ok(())
}

/// Returns the next pieces, and whether they are the last.
async fn read_batch(
    body: &mut (impl Stream<Item = Result<Bytes, ApiError>> + Unpin),
) -> Result<(Vec<Bytes>, bool), ApiError> {
    let (mut batch, mut size) = (Vec::new(), 0);
    while size < BATCH_SIZE {
        let Some(piece) = body.next().await.transpose()? else { return Ok((batch, true)) };
        // The overhead bounds the number of tiny pieces.
        size += piece.len() + 256;
        batch.push(piece);
    }
    Ok((batch, false))
}

/// A header stays in memory until it is complete, so those larger than a batch share a budget.
fn reserve_header_memory<'a>(
    driver: &'a Driver,
    first_batch: &[Bytes],
) -> Result<Option<SemaphorePermit<'a>>, ApiError> {
    let prefix: Vec<u8> = first_batch.iter().flatten().take(8).copied().collect();
    let size = prefix.try_into().map_or(0, u64::from_le_bytes);
    // The parser refuses a header past its limit.
    if !(BATCH_SIZE as u64..=MAX_HEADER_SIZE).contains(&size) {
        return Ok(None);
    }
    driver.header_budget.try_acquire_many(size as u32).map(Some).map_err(|_| {
        let message = format!(
            "other uploads hold the memory for a safetensors header of {size} bytes; retry later"
        );
        ApiError::new(ErrorCode::Overloaded, message)
    })
}

async fn write_body(
    driver: &Arc<Driver>,
    ingest: Ingest,
    body: impl Stream<Item = Result<Bytes, ApiError>>,
) -> Result<UploadedFile, ApiError> {
    let mut body = pin!(body);
    let mut progress =
        Progress { driver: driver.clone(), upload_key: None, start_time: Instant::now() };
    let mut writer =
        PayloadWriter::new(ingest, TemporarySpill::new(driver.disk.directory.get_path("models")));
    let (mut batch, mut is_last) = read_batch(&mut body).await?;
    let mut header_permit = reserve_header_memory(driver, &batch)?;
    while !is_last {
        let write = run_and_wait(move || {
            write_batch(&mut progress, &mut writer, batch, false).map_err(convert_ingest_error)?;
            Ok((progress, writer))
        });
        ((progress, writer), (batch, is_last)) = tokio::try_join!(write, read_batch(&mut body))?;
        header_permit.take_if(|_| writer.get_layout().is_some());
    }
    // Such an upload stays in memory, and takes less time than a thread switch.
    let is_packed = writer.get_sink().is_none()
        && driver.disk.blobs.can_pack(batch.iter().map(|piece| piece.len() as u64).sum());
    let finish = move || {
        write_batch(&mut progress, &mut writer, batch, true)?;
        let stored = writer.finish()?;
        let (file, path) = stored.sink.finish(stored.blob);
        Ok(UploadedFile { file, path, progress })
    };
    if is_packed { finish() } else { run_and_wait(finish).await }.map_err(convert_ingest_error)
}

impl Node {
    pub(super) async fn receive_upload(
        &self,
        ingest: Ingest,
        body: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<UploadedFile, ApiError> {
        tokio::select! {
            result = write_body(&self.0, ingest, body) => result,
            error = self.wait_for_replica_shortage() => Err(convert_write_error(error)),
        }
    }

    /// Lets a long upload be refused without waiting for its end.
    async fn wait_for_replica_shortage(&self) -> WriteError {
        let start_time = Instant::now();
        loop {
            tokio::time::sleep(REPLICA_CHECK_INTERVAL).await;
            if let Err(error) = self.0.lock_state().core.check_upload(start_time.elapsed()) {
                return error;
            }
        }
    }
}
