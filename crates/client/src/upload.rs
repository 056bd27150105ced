//! Pushes a payload that is encoded while it uploads.

use std::{
    io::{self, BufWriter, Write},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use futures::{Stream, stream};
use mergemesh_api::{ErrorCode, PoolAddress, PushParameters, PushResponse};
use mergemesh_codec::{CONTENT_TYPE, EncodeOptions, PayloadSource, encode_with_progress};
use mergemesh_tensor::chunk::visit_ranges;
use mergemesh_types::Hash;
use reqwest::{Method, RequestBuilder, Response, header};
use tokio::sync::mpsc;

use crate::{
    Client, ClientError,
    endpoint::{BodyPiece, Endpoint, UPLOAD_BUFFER_SIZE},
    requests::select_push_operation,
};

/// The pieces between the encoder and the socket.
const QUEUE_CAPACITY: usize = 4;

/// A delta, and how to encode it. Each attempt of a push reads it again.
#[derive(Clone)]
pub struct Upload {
    pub source: Arc<dyn PayloadSource>,
    /// Of `source`. It lets a node recognize a duplicate before the upload.
    pub payload_hash: Hash,
    pub options: EncodeOptions,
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
}

impl Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut state = self.state.lock().unwrap();
        state.sent_size += bytes.len() as u64;
        let ratio = self.canonical_size as f64 / state.canonical_position.max(1) as f64;
        let (position, estimated_size) = (state.sent_size, (state.sent_size as f64 * ratio) as u64);
        drop(state);
        let piece = BodyPiece { bytes: Bytes::copy_from_slice(bytes), position, estimated_size };
        self.sender.blocking_send(Ok(piece)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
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
    async fn compute_encoded_size(&self) -> Result<u64, ClientError> {
        let Self { source, payload_hash, options } = self.clone();
        let count_bytes = move || {
            let mut counter = SizeCounter(0);
            encode_with_progress(
                &*source,
                || Ok(Some(payload_hash)),
                &options,
                &mut counter,
                drop,
            )?;
            Ok(counter.0)
        };
        let result = tokio::task::spawn_blocking(count_bytes).await;
        result.unwrap_or_else(|error| Err(error.into())).map_err(ClientError::ReadPayload)
    }

    /// A node evicts only for an upload whose size it knows. Finding that size takes a pass of its
    /// own, so the first attempt goes without it.
    async fn send_encoded_body(
        &self,
        endpoint: &Endpoint,
        build_request: impl Fn() -> RequestBuilder,
    ) -> Result<(Response, u64), ClientError> {
        match self.send_body(endpoint, build_request(), true).await {
            Err(error) if error.get_code() == Some(ErrorCode::DiskFull) => {
                let size = self.compute_encoded_size().await?;
                let request = build_request().header(header::CONTENT_LENGTH, size);
                self.send_body(endpoint, request, true).await
            }
            result => result,
        }
    }

    fn write_body(&self, is_encoded: bool, writer: BodyWriter) -> io::Result<()> {
        let (state, size) = (writer.state.clone(), writer.canonical_size);
        let report_position = |position| state.lock().unwrap().canonical_position = position;
        let mut output = BufWriter::with_capacity(UPLOAD_BUFFER_SIZE, writer);
        if is_encoded {
            let Self { source, payload_hash, options } = self;
            return encode_with_progress(
                &**source,
                || Ok(Some(*payload_hash)),
                options,
                output,
                report_position,
            );
        }
        visit_ranges(&*self.source, [((), 0..size)], &mut Vec::new(), |(), offset, bytes| {
            report_position(offset + bytes.len() as u64);
            output.write_all(bytes)
        })?;
        output.flush()
    }

    /// Starts a thread that writes the body, and that ends once the stream is dropped.
    fn start_body(
        &self,
        is_encoded: bool,
        state: Arc<Mutex<UploadState>>,
    ) -> impl Stream<Item = io::Result<BodyPiece>> + use<> {
        let ((sender, mut receiver), upload) = (mpsc::channel(QUEUE_CAPACITY), self.clone());
        let canonical_size = self.source.get_size();
        let writer = BodyWriter { sender: sender.clone(), state: state.clone(), canonical_size };
        std::thread::spawn(move || {
            if let Err(error) = upload.write_body(is_encoded, writer)
                && !sender.is_closed()
            {
                let kind = error.kind();
                state.lock().unwrap().error = Some(error);
                let _ = sender.blocking_send(Err(kind.into()));
            }
        });
        stream::poll_fn(move |context| receiver.poll_recv(context))
    }

    /// Returns the response, and the size of the body.
    async fn send_body(
        &self,
        endpoint: &Endpoint,
        request: RequestBuilder,
        is_encoded: bool,
    ) -> Result<(Response, u64), ClientError> {
        let (state, size) = (Arc::new(Mutex::default()), self.source.get_size());
        let request = match is_encoded {
            true => request.header(header::CONTENT_TYPE, CONTENT_TYPE),
            false => request.header(header::CONTENT_LENGTH, size),
        };
        let body = self.start_body(is_encoded, state.clone());
        let result = endpoint.send_stream(request, body, size).await;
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
        let parameters = &self.guard_push(pool, parameters).await?;
        let segments = ["pools", &pool.to_string(), "contributions"];
        self.run_with_failover(select_push_operation(parameters), |endpoint| async move {
            let build_request =
                || endpoint.build_request(Method::POST, &segments).query(parameters);
            let duplicate = build_request().query(&[("duplicate_of", upload.payload_hash)]);
            let (response, size) =
                match endpoint.send_duplicate(duplicate, upload.source.get_size()).await {
                    Err(error) => match error.get_code() {
                        Some(ErrorCode::NotFound) => {
                            upload.send_encoded_body(endpoint, build_request).await?
                        }
                        // A node that is not upgraded yet knows neither the parameter nor the encoding.
                        Some(ErrorCode::InvalidParameter) => {
                            upload.send_body(endpoint, build_request(), false).await?
                        }
                        _ => return Err(error),
                    },
                    Ok(response) => (response, 0),
                };
            Ok((endpoint.read_json(response).await?, size))
        })
        .await
    }
}
