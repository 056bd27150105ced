//! Streams a request body into a payload file, validating and hashing it on the way.

mod canonical;
mod encoded;
mod growing;
mod loans;
mod plain;
mod references;
mod sample;

use std::{
    io,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_codec::{DeltaLimits, Header, is_encoded};
use mergemesh_merge::Density;
use mergemesh_protocol::{Event, WriteError};
use mergemesh_quota::Permit;
use mergemesh_store::{TemporaryPath, is_disk_full};
use mergemesh_tensor::{
    Ingest, IngestError, IngestLimits, Layout, MAX_HEADER_SIZE, TemporarySpill,
};
use mergemesh_types::{BlobFile, BlobRef, Hash, MemoryShare, Norm, UploadKey, Weight};
use tokio::sync::mpsc;

use self::{canonical::CanonicalWriter, encoded::EncodedWriter, plain::PlainWriter};
pub(super) use self::{references::convert_reference_problem, sample::SampledUpload};
use super::{
    convert_write_error,
    limits::{MAX_UPLOAD_MEMORY, check_memory_share},
};
use crate::{
    Node,
    blob::{find_damaged_link, is_caused_by_base},
    events::EventSink,
    space::SpaceLoan,
    storage,
    threads::run_and_wait,
};

/// The body is processed in batches of at least this size.
const BATCH_SIZE: usize = 512 * 1024;
/// Bounds an upload's memory: one batch arrives, one waits, and one is processed.
const BATCH_COUNT: usize = 3;
/// An upload waits for memory before it is refused, since a refused body still occupies the link.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(10);
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(50);
const REPLICA_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A complete upload that the state machine does not know yet. Dropping it removes the file.
pub(super) struct UploadedFile {
    pub file: BlobFile,
    /// `None` if the upload was only validated, because it fits only after an eviction.
    pub path: Option<TemporaryPath>,
    /// Stands in for the file if there is none.
    pub sample: Option<Arc<SampledUpload>>,
    pub progress: Progress,
    /// The L2 norm of a delta, once it is verified.
    pub norm: Option<Norm>,
}

/// Reports an upload's chunks, so that they spread before it ends. Dropping it reports an abort.
pub(super) struct Progress {
    node: Node,
    upload_key: Option<UploadKey>,
    /// Deletes the summary of an upload that the state machine never gets.
    summary_path: Option<TemporaryPath>,
    pub start_time: Instant,
    loan: SpaceLoan,
    /// Keeps the reference of a chained upload, if that is retained, until the upload's file does.
    reference_hold: Option<storage::PayloadHold>,
}

impl Progress {
    fn new(node: &Node) -> Self {
        Self {
            node: node.clone(),
            upload_key: None,
            summary_path: None,
            start_time: Instant::now(),
            loan: node.0.components.storage.create_loan(),
            reference_hold: None,
        }
    }

    /// Returns what the upload has borrowed of the reserve.
    pub fn take_loan(&mut self) -> SpaceLoan {
        std::mem::replace(&mut self.loan, self.node.0.components.storage.create_loan())
    }

    fn create_spill(&self) -> TemporarySpill {
        TemporarySpill::new(self.node.0.components.disk.directory.get_path("models"))
    }

    /// Takes the index and the hash of each new chunk. `get_file` describes the file under a key.
    fn report_chunks(&mut self, chunks: &[(u32, Hash)], get_file: impl Fn(UploadKey) -> BlobFile) {
        let Some((_, first_hash)) = chunks.first() else { return };
        let upload_key = *self.upload_key.get_or_insert_with(|| {
            let key = UploadKey(Hash(rand::random()));
            let (file, fingerprint) = (get_file(key), first_hash.get_prefix());
            let team_id = self.node.compute_team_id();
            self.node.0.driver.send_event(Event::UploadStarted { file, fingerprint, team_id });
            key
        });
        if chunks.iter().any(|(index, _)| storage::is_writeback_due(*index)) {
            self.node.0.components.storage.start_writeback(get_file(upload_key));
        }
        let indexes = chunks.iter().map(|(index, _)| *index).collect();
        self.node.0.driver.send_event(Event::UploadProgress { upload_key, indexes });
    }

    /// Returns the upload's key, if it was reported, and reports no abort.
    pub fn finish(&mut self) -> Option<UploadKey> {
        self.summary_path.take().into_iter().for_each(TemporaryPath::keep_file);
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
        IngestError::Io(error) if find_damaged_link(&error).is_some() => ApiError::new(
            ErrorCode::ReferenceUnavailable,
            format!(
                "this node cannot decode the payload: {error}; send the encoding against the base"
            ),
        ),
        IngestError::Io(error) if is_caused_by_base(&error) => ApiError::new(
            ErrorCode::CatchingUp,
            format!("this node cannot decode the payload: {error}"),
        ),
        IngestError::Io(error) => error.downcast().unwrap_or_else(convert_disk_error),
    }
}

/// Validates, hashes and writes the batches of one upload. Its methods block.
trait BatchWriter: Send + 'static {
    /// With `should_spread`, the fleet is told of the new chunks at once.
    fn write_batch(&mut self, batch: &[u8], should_spread: bool) -> Result<(), IngestError>;
    /// Returns the canonical size of the payload, if [`Self::finish`] will decode it.
    fn get_decoded_size(&self) -> Option<u64>;
    fn finish(self) -> Result<UploadedFile, IngestError>;
}

/// What a pushed delta must fit.
#[derive(Clone)]
pub(super) struct DeltaRules {
    pub pool_id: Hash,
    pub team: String,
    pub base: BlobRef,
    pub base_layout: Arc<Layout>,
    pub max_weight: Weight,
    pub trim_density: Option<Density>,
}

impl DeltaRules {
    fn get_limits(&self) -> DeltaLimits {
        (self.base_layout.clone(), self.max_weight)
    }

    pub fn create_ingest(&self) -> Ingest {
        Ingest::for_delta(self.base_layout.clone(), self.max_weight, IngestLimits::default())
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

async fn read_first_batch(
    body: &mut (impl Stream<Item = Result<Bytes, ApiError>> + Unpin),
) -> Result<FirstBatch, ApiError> {
    let mut bytes = Vec::new();
    let is_complete_body = read_batch(body, &mut bytes).await?;
    Ok(FirstBatch { bytes, is_complete_body })
}

/// A header stays in memory during its upload, first as text and then as a layout of several times that
/// size. So those larger than a batch share a budget.
fn reserve_header_memory(node: &Node, first_batch: &[u8]) -> Result<Option<Permit>, ApiError> {
    // The parsers refuse a header past its limit.
    let size = if is_encoded(first_batch) {
        Header::parse_size(first_batch).ok().flatten()
    } else {
        let size = first_batch.first_chunk().copied().map(u64::from_le_bytes);
        size.filter(|size| *size <= MAX_HEADER_SIZE).map(|size| size as usize)
    };
    let acquire_memory = |size| {
        check_memory_share(MemoryShare::HEADERS, size, "the safetensors header")?;
        node.0.limits.header_memory.acquire_amount(node.get_account(), size)
    };
    size.filter(|size| *size >= BATCH_SIZE).map(acquire_memory).transpose()
}

/// An upload holds its space for as long as its client takes.
fn reserve_disk_space(node: &Node, size: u64) -> Result<Permit, ApiError> {
    let free_size = node.get_disk_space().map_or(u64::MAX, |(free_size, _)| free_size);
    node.0.limits.upload_space.acquire_space(node.get_account(), size, free_size)
}

/// Receives the rest of `body` while another thread writes it, starting with `first_batch`.
async fn write_batches<W: BatchWriter>(
    mut output: W,
    first_batch: Vec<u8>,
    mut body: impl Stream<Item = Result<Bytes, ApiError>> + Unpin,
) -> Result<W, ApiError> {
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
            // The thread is released when no batch waits, so a slow client holds none.
            let write_waiting_batches = move || {
                let mut next = Some(first);
                while let Some(batch) = next {
                    output.write_batch(&batch, true).map_err(convert_ingest_error)?;
                    let _ = buffer_sender.send(batch);
                    next = batches.try_recv().ok();
                }
                Ok::<_, ApiError>((output, batches, buffer_sender))
            };
            (output, batches, buffer_sender) = run_and_wait(write_waiting_batches).await?;
        }
        Ok(output)
    };
    Ok(tokio::try_join!(write, receive)?.0)
}

/// The start of a request's body.
struct FirstBatch {
    bytes: Vec<u8>,
    is_complete_body: bool,
}

async fn write_body(
    node: &Node,
    mut output: impl BatchWriter,
    FirstBatch { bytes, is_complete_body }: FirstBatch,
    body: impl Stream<Item = Result<Bytes, ApiError>> + Unpin,
) -> Result<UploadedFile, ApiError> {
    let _header_permit = reserve_header_memory(node, &bytes)?;
    // A packed upload stays in memory, and takes less time than a thread switch.
    let is_packed = is_complete_body
        && !is_encoded(&bytes)
        && node.0.components.disk.blobs.can_pack(bytes.len() as u64);
    // An upload of one batch reports no chunks, and is offered under its hash.
    let output = if is_packed {
        output.write_batch(&bytes, false).map_err(convert_ingest_error)?;
        output
    } else if is_complete_body {
        let write_batch = move || output.write_batch(&bytes, false).map(|()| output);
        run_and_wait(write_batch).await.map_err(convert_ingest_error)?
    } else {
        write_batches(output, bytes, body).await?
    };
    let result = match output.get_decoded_size() {
        Some(size) => node.run_decoding(size, || output.finish()).await,
        None if is_packed => output.finish(),
        None => run_and_wait(|| output.finish()).await,
    };
    result.map_err(convert_ingest_error)
}

impl Node {
    /// A request holds the permit from before it reads its body, so that a waiting one allocates nothing.
    pub(super) async fn reserve_upload_memory(
        &self,
        body_size: Option<u64>,
    ) -> Result<Permit, ApiError> {
        let size = body_size.unwrap_or(u64::MAX).saturating_mul(BATCH_COUNT as u64);
        let size = size.min(MAX_UPLOAD_MEMORY as u64) as usize;
        let deadline = Instant::now() + MEMORY_TIMEOUT;
        loop {
            match self.0.limits.upload_memory.acquire_amount(self.get_account(), size) {
                Err(_) if Instant::now() < deadline => {
                    tokio::time::sleep(MEMORY_POLL_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// Stores a safetensors file in its canonical form. With `is_new_base`, the pool's first two
    /// models must fit too.
    pub(super) async fn receive_upload(
        &self,
        ingest: Ingest,
        is_new_base: bool,
        body: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<UploadedFile, ApiError> {
        let (progress, mut body) = (Progress::new(self), pin!(body));
        self.require_replicas(async {
            let first = read_first_batch(&mut body).await?;
            let mut writer = CanonicalWriter::new(progress, ingest);
            writer.is_new_base = is_new_base;
            write_body(self, writer, first, body).await
        })
        .await
    }

    /// Stores a delta, which is a safetensors file or encoded.
    pub(super) async fn receive_delta(
        &self,
        rules: DeltaRules,
        body_size: Option<u64>,
        body: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<UploadedFile, ApiError> {
        let (progress, mut body) = (Progress::new(self), pin!(body));
        self.require_replicas(async {
            let first = read_first_batch(&mut body).await?;
            if is_encoded(&first.bytes) {
                let writer = EncodedWriter::new(progress, rules, body_size);
                return match (write_body(self, writer, first, body).await, body_size) {
                    (Err(error), Some(size)) => Err(self.suggest_plain_upload(error, size).await),
                    (result, _) => result,
                };
            }
            if first.is_complete_body {
                let writer = CanonicalWriter::new(progress, rules.create_ingest());
                return write_body(self, writer, first, body).await;
            }
            write_body(self, PlainWriter::new(progress, rules), first, body).await
        })
        .await
    }

    /// Returns the payload of a valid safetensors delta, without storing it.
    pub(super) async fn hash_plain_delta(
        &self,
        rules: &DeltaRules,
        mut body: impl Stream<Item = Result<Bytes, ApiError>> + Unpin,
    ) -> Option<BlobRef> {
        let first = read_first_batch(&mut body).await.ok().filter(|it| !is_encoded(&it.bytes))?;
        let mut writer = CanonicalWriter::new(Progress::new(self), rules.create_ingest());
        writer.is_discarding = true;
        Some(write_body(self, writer, first, body).await.ok()?.file.blob.get_payload())
    }

    async fn require_replicas(
        &self,
        upload: impl Future<Output = Result<UploadedFile, ApiError>>,
    ) -> Result<UploadedFile, ApiError> {
        tokio::select! {
            result = upload => result,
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
