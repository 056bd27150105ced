//! Streams a request body into a payload file, validating and hashing it on the way.

use std::{io, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_protocol::{REPLICA_COUNT, WriteError};
use mergemesh_store::{TemporaryPath, Upload, is_disk_full};
use mergemesh_tensor::{Ingest, IngestError, PayloadWriter, TemporarySpill};
use mergemesh_types::BlobFile;

use super::convert_write_error;
use crate::{
    Node,
    driver::{Driver, run_and_wait},
};

/// The body is processed in batches of this size, one while the next arrives.
const BATCH_SIZE: usize = 512 * 1024;
/// An upload is refused after this many consecutive checks without enough replicas.
const REPLICA_CHECK_COUNT: u32 = 4;
const REPLICA_CHECK_INTERVAL: Duration = Duration::from_secs(1);

type Writer = PayloadWriter<Upload, TemporarySpill>;

/// A complete upload that the state machine does not know yet. Dropping it removes the file.
pub(super) struct UploadedFile {
    pub file: BlobFile,
    pub path: TemporaryPath,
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
    driver: &Driver,
    mut writer: Writer,
    batch: Vec<Bytes>,
) -> Result<Writer, IngestError> {
    for piece in batch {
        writer.feed(&piece, |layout| driver.disk.blobs.create_upload(layout.get_size()))?;
    }
    Ok(writer)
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

async fn write_body(
    driver: &Arc<Driver>,
    ingest: Ingest,
    body: impl Stream<Item = Result<Bytes, ApiError>>,
) -> Result<UploadedFile, ApiError> {
    let mut body = pin!(body);
    let mut writer =
        PayloadWriter::new(ingest, TemporarySpill::new(driver.disk.directory.get_path("models")));
    let (mut batch, mut is_last) = read_batch(&mut body).await?;
    while !is_last {
        let driver = driver.clone();
        let write =
            run_and_wait(move || write_batch(&driver, writer, batch).map_err(convert_ingest_error));
        (writer, (batch, is_last)) = tokio::try_join!(write, read_batch(&mut body))?;
    }
    let driver = driver.clone();
    let finish = move || {
        let stored = write_batch(&driver, writer, batch)?.finish()?;
        let (file, path) = stored.sink.finish(stored.blob)?;
        Ok(UploadedFile { file, path })
    };
    run_and_wait(finish).await.map_err(convert_ingest_error)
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
        let mut failed_check_count = 0;
        loop {
            tokio::time::sleep(REPLICA_CHECK_INTERVAL).await;
            let available_count = self.0.lock_state().core.count_available_replicas();
            failed_check_count =
                if available_count < REPLICA_COUNT { failed_check_count + 1 } else { 0 };
            if failed_check_count == REPLICA_CHECK_COUNT {
                return WriteError::Refused { available_count };
            }
        }
    }
}
