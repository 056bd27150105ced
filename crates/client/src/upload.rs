//! Pushes a payload that is encoded while it uploads.

use std::{
    io::{self, Write},
    mem,
    pin::pin,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use futures::{
    FutureExt, Stream, StreamExt,
    channel::oneshot,
    executor::block_on,
    stream::{self, BoxStream},
};
use mergemesh_api::{
    DuplicateParameters, DuplicateResponse, ErrorCode, HeadParameters, PLAIN_UPLOAD_HINT,
    PoolAddress, PushParameters, PushResponse,
};
use mergemesh_codec::{
    CONTENT_TYPE, EncodeOptions, PayloadSource, compute_payload_hash, compute_sample_hash,
    encode_payload, encode_with_progress, find_damaged_reference,
};
use mergemesh_tensor::PayloadError;
use mergemesh_types::{Hash, count_chunks};
use reqwest::{Method, RequestBuilder, Response, header};
use tokio::sync::{OnceCell, mpsc};

use crate::{
    Client, ClientError, SlotCache,
    endpoint::{BodyPiece, Endpoint, UPLOAD_BUFFER_SIZE},
    requests::select_push_operation,
    slots::{add_request_id, select_missing_head},
};

/// The pieces between the encoder and the socket.
const QUEUE_CAPACITY: usize = 4;

/// The bytes of a small step would take most of its encoding to fill a piece.
const MAX_PIECE_INTERVAL: Duration = Duration::from_millis(20);

/// A payload up to this size is hashed in less time than a request about its sample takes.
const MAX_HASHED_SIZE: u64 = 4 << 20;

/// A delta, and how to encode it. Each attempt of a push reads it again.
#[derive(Clone)]
pub struct Upload {
    source: Arc<dyn PayloadSource>,
    options: EncodeOptions,
    /// It may block. No node can accept the upload until it has succeeded, so a slow check of the
    /// input can overlap with the transfer.
    pub precondition: Arc<dyn Fn() -> io::Result<()> + Send + Sync>,
    payload_hash: Arc<OnceCell<Hash>>,
    /// Whether the body is the canonical form instead of the encoding.
    is_plain: bool,
    slot_cache: Option<Arc<SlotCache>>,
}

#[derive(Default)]
struct UploadState {
    /// The part of the canonical form that the sent bytes stand for.
    canonical_position: u64,
    sent_size: u64,
    /// Why the source could not be read. The HTTP client reports only that the body failed.
    error: Option<io::Error>,
}

/// Passes what a thread writes to the body of a request.
struct BodyWriter {
    sender: mpsc::Sender<io::Result<BodyPiece>>,
    state: Arc<Mutex<UploadState>>,
    canonical_size: u64,
    buffer: Vec<u8>,
    /// From this time on, a write is sent even if `buffer` is not full.
    flush_time: Instant,
}

impl Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= UPLOAD_BUFFER_SIZE || Instant::now() >= self.flush_time {
            self.flush()?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let bytes = mem::take(&mut self.buffer);
        self.buffer.reserve(bytes.len());
        let mut state = self.state.lock().unwrap();
        state.sent_size += bytes.len() as u64;
        let ratio = self.canonical_size as f64 / state.canonical_position.max(1) as f64;
        let (position, estimated_size) = (state.sent_size, (state.sent_size as f64 * ratio) as u64);
        drop(state);
        let piece = BodyPiece { bytes: bytes.into(), position, estimated_size };
        self.sender.blocking_send(Ok(piece)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        self.flush_time = Instant::now() + MAX_PIECE_INTERVAL;
        Ok(())
    }
}

/// Discards its input, and counts the bytes.
struct SizeCounter(u64);

impl Write for SizeCounter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Upload {
    pub fn new(source: Arc<dyn PayloadSource>, options: EncodeOptions) -> Self {
        Self {
            source,
            options,
            precondition: Arc::new(|| Ok(())),
            payload_hash: Arc::default(),
            is_plain: false,
            slot_cache: None,
        }
    }

    /// Encodes against the last payload in `slot_cache`, and makes this one the last once it is saved.
    pub fn set_slot_cache(&mut self, slot_cache: SlotCache) {
        self.options.reference = slot_cache.get_reference();
        self.slot_cache = Some(Arc::new(slot_cache));
    }

    /// Returns the upload in the encoding that every node accepts, if `error` may be due to another.
    fn create_fallback(&self, error: &ClientError) -> Option<Self> {
        let is_chained = self.options.reference.is_some();
        let needs_fallback = match error {
            ClientError::Api(error) if error.code == ErrorCode::ReferenceUnavailable => true,
            // The cache is damaged, or the node runs the previous release.
            ClientError::Api(error) => {
                error.message.contains(&PayloadError::MalformedEncoding(String::new()).to_string())
            }
            ClientError::ReadPayload(error) => find_damaged_reference(error).is_some(),
            _ => false,
        };
        let options =
            EncodeOptions { reference: None, is_fleet_finalized: false, ..self.options.clone() };
        (needs_fallback && (is_chained || self.options.is_fleet_finalized))
            .then(|| Self { options, ..self.clone() })
    }

    /// Returns an upload that no node can accept before the sender has sent its approval.
    pub fn require_approval(&self) -> (Self, oneshot::Sender<()>) {
        let (sender, receiver) = oneshot::channel();
        let (approval, precondition) = (receiver.shared(), self.precondition.clone());
        let precondition = Arc::new(move || {
            precondition()?;
            block_on(approval.clone()).map_err(io::Error::other)
        });
        (Self { precondition, ..self.clone() }, sender)
    }

    pub fn get_source(&self) -> &Arc<dyn PayloadSource> {
        &self.source
    }

    async fn read_source<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ClientError> {
        let upload = self.clone();
        let result = tokio::task::spawn_blocking(move || read(&upload)).await;
        result.unwrap_or_else(|error| Err(error.into())).map_err(ClientError::ReadPayload)
    }

    /// Returns the payload hash. The first call takes a pass over the canonical form.
    pub async fn compute_hash(&self) -> Result<Hash, ClientError> {
        let compute_hash = |upload: &Self| {
            let hash = compute_payload_hash(&*upload.source, upload.options.thread_count)?;
            (upload.precondition)().map(|()| hash)
        };
        self.payload_hash.get_or_try_init(|| self.read_source(compute_hash)).await.copied()
    }

    async fn compute_encoded_size(&self) -> Result<u64, ClientError> {
        self.read_source(|Self { source, options, .. }| {
            let mut counter = SizeCounter(0);
            encode_payload(&**source, None, options, &mut counter).map(|()| counter.0)
        })
        .await
    }

    /// Returns whether the payload hash is so cheap that a push offers it first in any case.
    fn starts_with_hash(&self) -> bool {
        self.source.get_size() <= MAX_HASHED_SIZE || self.payload_hash.initialized()
    }

    /// Asks whether the node may hold the payload, so that its hash is worth computing, and whether it
    /// holds the reference payload.
    async fn query_payloads(
        &self,
        endpoint: &Endpoint,
        pool: &str,
    ) -> Result<DuplicateResponse, ClientError> {
        if self.starts_with_hash() {
            return Ok(DuplicateResponse { may_exist: true, reference_unavailable: false });
        }
        let reference = self.options.reference.as_ref().map(|reference| reference.get_payload());
        let query = DuplicateParameters {
            size: self.source.get_size(),
            sample_hash: self.read_source(|upload| compute_sample_hash(&*upload.source)).await?,
            reference_hash: reference.map(|payload| payload.hash),
            reference_size: reference.map(|payload| payload.size),
        };
        let request = endpoint.build_request(Method::GET, &["pools", pool, "duplicates"]);
        endpoint.read_json(endpoint.send_request(request.query(&query)).await?).await
    }

    /// A node evicts only for an upload whose size it knows. Finding that size takes a pass of its
    /// own, so the first attempt goes without it.
    async fn send_encoded_body(
        &self,
        endpoint: &Endpoint,
        build_request: impl Fn() -> RequestBuilder,
    ) -> Result<(Response, u64), ClientError> {
        let (size, build_request) =
            (self.source.get_size(), || build_request().header(header::CONTENT_TYPE, CONTENT_TYPE));
        let send_whole =
            |request| self.send_body(move |body| endpoint.send_stream(request, body, size));
        let send_striped = |body| endpoint.send_striped_stream(build_request(), body, size);
        let result = match self.send_body(send_striped).await {
            Ok((Some(response), sent_size)) => Ok((response, sent_size)),
            Ok((None, _)) => send_whole(build_request()).await,
            Err(error) => Err(error),
        };
        match result {
            Err(error) if error.get_code() == Some(ErrorCode::DiskFull) => {
                let size = self.compute_encoded_size().await?;
                send_whole(build_request().header(header::CONTENT_LENGTH, size)).await
            }
            result => result,
        }
    }

    /// Sends the canonical form, which a full node can validate without storing it.
    async fn send_plain_body(
        &self,
        endpoint: &Endpoint,
        request: RequestBuilder,
    ) -> Result<(Response, u64), ClientError> {
        let (size, upload) = (self.source.get_size(), Self { is_plain: true, ..self.clone() });
        let request = request.header(header::CONTENT_LENGTH, size);
        upload.send_body(|body| endpoint.send_stream(request, body, size)).await
    }

    fn write_plain_body(&self, mut writer: BodyWriter) -> io::Result<()> {
        let mut buffer = Vec::new();
        for index in 0..count_chunks(writer.canonical_size) {
            let chunk = self.source.read_chunk(index, &mut buffer)?;
            writer.state.lock().unwrap().canonical_position += chunk.len() as u64;
            // A node cannot accept the upload without its last chunk.
            if index + 1 == count_chunks(writer.canonical_size) {
                (self.precondition)()?;
            }
            writer.write_all(chunk)?;
        }
        writer.flush()
    }

    fn write_body(&self, mut writer: BodyWriter) -> io::Result<()> {
        if self.is_plain {
            return self.write_plain_body(writer);
        }
        let state = writer.state.clone();
        let report_position = |position| state.lock().unwrap().canonical_position = position;
        let confirm_payload = || (self.precondition)().map(|()| self.payload_hash.get().copied());
        let Self { source, options, .. } = self;
        let encode = |output: &mut dyn Write| {
            encode_with_progress(&**source, confirm_payload, options, output, report_position)
        };
        match &self.slot_cache {
            Some(cache) => cache.record_container(source, options, &mut writer, encode),
            None => encode(&mut writer),
        }
    }

    /// Starts a thread that writes the body, and that ends once the stream is dropped.
    fn start_body(
        &self,
        state: Arc<Mutex<UploadState>>,
    ) -> impl Stream<Item = io::Result<BodyPiece>> + use<> {
        let ((sender, mut receiver), upload) = (mpsc::channel(QUEUE_CAPACITY), self.clone());
        let writer = BodyWriter {
            sender: sender.clone(),
            state: state.clone(),
            canonical_size: self.source.get_size(),
            buffer: Vec::new(),
            flush_time: Instant::now(),
        };
        std::thread::spawn(move || {
            if let Err(error) = upload.write_body(writer)
                && !sender.is_closed()
            {
                let kind = error.kind();
                state.lock().unwrap().error = Some(error);
                let _ = sender.blocking_send(Err(kind.into()));
            }
        });
        stream::poll_fn(move |context| receiver.poll_recv(context))
    }

    /// Passes a new body to `send`, and returns its result and the size of the body.
    async fn send_body<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        send: impl FnOnce(BoxStream<'static, io::Result<BodyPiece>>) -> F,
    ) -> Result<(T, u64), ClientError> {
        let state = Arc::new(Mutex::default());
        let result = send(self.start_body(state.clone()).boxed()).await;
        let mut state = state.lock().unwrap();
        match state.error.take() {
            Some(error) => Err(ClientError::ReadPayload(error)),
            None => Ok((result?, state.sent_size)),
        }
    }
}

impl Client {
    /// Like [`Self::push_contribution`], but it encodes the delta, and sends none to a node that
    /// holds it. It also returns the size of the last attempt's body.
    pub async fn push_upload(
        &self,
        pool: &PoolAddress,
        parameters: &PushParameters,
        upload: &Upload,
    ) -> Result<(PushResponse, u64), ClientError> {
        parameters.validate()?;
        let (response, size) = self.push_with_head(pool, parameters, upload).await?;
        if let Some(cache) = upload.slot_cache.clone() {
            let payload_hash = response.payload_hash;
            let commit_payload =
                move |it: &Upload| cache.commit_payload(&it.source, &it.options, payload_hash);
            // Without the cache, the next push is only larger.
            let _ = upload.read_source(commit_payload).await;
        }
        Ok((response, size))
    }

    async fn push_with_head(
        &self,
        pool: &PoolAddress,
        parameters: &PushParameters,
        upload: &Upload,
    ) -> Result<(PushResponse, u64), ClientError> {
        // An upload that starts with its hash gains nothing. The node checks a parent only before
        // the upload, for which it needs the newest records.
        if upload.starts_with_hash() || parameters.parent.is_some() {
            return self
                .push_guarded(pool, &self.guard_push(pool, parameters).await?, upload)
                .await;
        }
        let (early_upload, approval) = upload.require_approval();
        let Some(query) = select_missing_head(parameters) else {
            let approve_upload = async {
                self.wait_for_confirmation().await;
                let _ = approval.send(());
                Ok(())
            };
            let parameters = add_request_id(parameters);
            let push = self.push_guarded(pool, &parameters, &early_upload);
            return Ok(tokio::try_join!(approve_upload, push)?.1);
        };
        // The node asks other regions for the head. Meanwhile the upload starts with the head that
        // the node knows, and it is repeated if that was stale.
        let guessed_head = OnceCell::new();
        let mut early_push = Box::pin(async {
            let head = self.get_head(pool, HeadParameters { local: true, ..query }).await?;
            let _ = guessed_head.set(head);
            self.push_guarded(pool, &PushParameters { head, ..parameters.clone() }, &early_upload)
                .await
        });
        let mut guard = pin!(self.guard_push(pool, parameters));
        let guarded = tokio::select! {
            guarded = &mut guard => {
                let guarded = guarded?;
                if guessed_head.get() == Some(&guarded.head) && approval.send(()).is_ok() {
                    return early_push.await;
                }
                guarded
            }
            // Without its approval it can only fail, possibly for a record that the node lacked.
            _ = &mut early_push => guard.await?,
        };
        drop(early_push);
        self.push_guarded(pool, &guarded, upload).await
    }

    async fn push_guarded(
        &self,
        pool: &PoolAddress,
        parameters: &PushParameters,
        upload: &Upload,
    ) -> Result<(PushResponse, u64), ClientError> {
        let pool = &pool.to_string();
        self.run_with_failover(select_push_operation(parameters), |endpoint| async move {
            let segments = ["pools", pool, "contributions"];
            let build_request =
                || endpoint.build_request(Method::POST, &segments).query(parameters);
            let DuplicateResponse { may_exist, reference_unavailable } =
                upload.query_payloads(endpoint, pool).await?;
            let mut upload = upload.clone();
            upload.options.reference.take_if(|_| reference_unavailable);
            if may_exist {
                let request =
                    build_request().query(&[("duplicate_of", upload.compute_hash().await?)]);
                // The hash may have been computed before the precondition was extended.
                upload.read_source(|upload| (upload.precondition)()).await?;
                match endpoint.send_duplicate(request, upload.source.get_size()).await {
                    Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {}
                    result => return Ok((endpoint.read_json(result?).await?, 0)),
                }
            }
            let mut result = upload.send_encoded_body(endpoint, build_request).await;
            if let Some(fallback) = result.as_ref().err().and_then(|it| upload.create_fallback(it))
            {
                result = fallback.send_encoded_body(endpoint, build_request).await;
            }
            let (response, size) = match result {
                Err(ClientError::Api(error)) if error.message.ends_with(PLAIN_UPLOAD_HINT) => {
                    upload.send_plain_body(endpoint, build_request()).await?
                }
                result => result?,
            };
            Ok((endpoint.read_json(response).await?, size))
        })
        .await
    }
}
