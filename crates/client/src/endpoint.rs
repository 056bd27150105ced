//! One attempt of a request, at one node.

use std::{path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use mergemesh_api::{
    ApiError, BODY_HASH_HEADER, ErrorCode, ErrorResponse, NodeStatus, quote_text,
    validate_write_message,
};
use parking_lot::Mutex;
use reqwest::{
    Body, Method, RequestBuilder, Response, StatusCode,
    header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, HeaderValue},
};
use serde::de::DeserializeOwned;
use tokio::{
    fs::File,
    io::AsyncReadExt,
    sync::Notify,
    time::{Instant, timeout},
};
use tokio_util::io::ReaderStream;
use url::{Host, Url};

use crate::{
    ClientConfig, ClientError, ProgressCallback,
    file_watch::FileWatch,
    health::HealthProbe,
    http_client::{HttpClient, HttpOptions},
    output::hash_file,
};

pub(crate) const UPLOAD_BUFFER_SIZE: usize = 512 * 1024;

/// After the last byte of an upload, a node may still be replicating it. The timeout for the
/// response grows with the upload's size at this rate, in bytes per second.
const MIN_REPLICATION_RATE: u64 = 5_000_000;

/// The next bytes of a request's body.
pub(crate) struct BodyPiece {
    pub bytes: Bytes,
    /// The size of the body up to the end of `bytes`.
    pub position: u64,
    pub estimated_size: u64,
}

#[derive(Clone)]
pub(crate) struct Endpoint {
    pub url: Url,
    http_client: HttpClient,
    authorization: HeaderValue,
    write_message: Option<Arc<str>>,
    idle_timeout: Duration,
    progress_callback: Option<ProgressCallback>,
    probe: HealthProbe,
    /// The nodes in whose favor a request is abandoned if this node stops answering.
    alternatives: Arc<[HealthProbe]>,
}

fn parse_url(text: &str) -> Result<Url, ClientError> {
    Url::parse(text.trim()).ok().filter(|url| matches!(url.scheme(), "http" | "https")).ok_or_else(
        || {
            let text = quote_text(text);
            ClientError::Configuration(format!("expected a URL like http://HOST:PORT, got {text}"))
        },
    )
}

fn build_url(base_url: &Url, segments: &[&str]) -> Url {
    let mut url = base_url.clone();
    url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(segments);
    url
}

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    }
}

impl Endpoint {
    pub fn create_all(config: &ClientConfig) -> Result<Vec<Self>, ClientError> {
        let urls = config.urls.iter().map(|url| parse_url(url)).collect::<Result<Vec<_>, _>>()?;
        if urls.is_empty() {
            return Err(ClientError::Configuration("at least one URL is required".to_owned()));
        }
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", config.token.trim()))
            .map_err(|_| ClientError::Configuration("the token has control characters".into()))?;
        authorization.set_sensitive(true);
        config.write_message.as_deref().map(validate_write_message).transpose()?;

        let uses_tls = urls.iter().any(|url| url.scheme() == "https");
        let build = |uses_proxy| {
            let ca_file = config.ca_file.clone();
            HttpClient::new(HttpOptions { ca_file, uses_tls, uses_proxy, reuses_connections: true })
        };
        let (direct_client, proxy_client) = (build(false)?, build(true)?);
        let create_endpoint = |url| {
            let http_client = if is_loopback(&url) { &direct_client } else { &proxy_client };
            Self {
                http_client: http_client.clone(),
                probe: HealthProbe::new(build_url(&url, &["healthz"]), http_client.clone()),
                url,
                authorization: authorization.clone(),
                write_message: config.write_message.as_deref().map(Arc::from),
                idle_timeout: config.idle_timeout,
                progress_callback: config.progress_callback.clone(),
                alternatives: Arc::default(),
            }
        };
        Ok(urls.into_iter().map(create_endpoint).collect())
    }

    pub fn create_unpooled(&self) -> Result<Self, ClientError> {
        Ok(Self { http_client: self.http_client.create_unpooled()?, ..self.clone() })
    }

    /// Returns `endpoints`, each with all others as its alternatives.
    pub fn link_alternatives(endpoints: &[Self]) -> Vec<Self> {
        let probes: Arc<[_]> = endpoints.iter().map(|endpoint| endpoint.probe.clone()).collect();
        let link = |endpoint: &Self| Self { alternatives: probes.clone(), ..endpoint.clone() };
        endpoints.iter().map(link).collect()
    }

    async fn wait_until_unresponsive(&self) -> ClientError {
        self.probe.wait_until_silent(&self.alternatives).await;
        self.create_transport_error("no answer to a health check")
    }

    /// Starts a request for `/v1/` followed by `segments`, each of which is percent-encoded.
    pub fn build_request(&self, method: Method, segments: &[&str]) -> RequestBuilder {
        let mut url = build_url(&self.url, &[&["v1"], segments].concat());
        if let Some(message) = self.write_message.as_ref().filter(|_| !method.is_safe()) {
            url.query_pairs_mut().append_pair("message", message);
        }
        self.http_client
            .get_client()
            .request(method, url)
            .header(AUTHORIZATION, self.authorization.clone())
    }

    pub fn report_progress(&self, position: u64, size: u64) {
        self.progress_callback.iter().for_each(|callback| callback(position, size));
    }

    pub fn create_transport_error(&self, cause: impl ToString) -> ClientError {
        ClientError::Transport { url: self.url.to_string(), cause: cause.to_string() }
    }

    fn create_timeout_error(&self, duration: Duration) -> ClientError {
        self.create_transport_error(format!("timeout after {duration:.0?} without progress"))
    }

    fn convert_error(&self, error: reqwest::Error) -> ClientError {
        let is_connect = error.is_connect();
        let mut cause = anyhow::Error::from(error).root_cause().to_string();
        if is_connect {
            // The certificate authority may have been rotated.
            if cause.contains("certificate")
                && let Err(error) = self.http_client.reload_roots()
            {
                cause += &format!("; {error}");
            }
            ClientError::Connect { url: self.url.to_string(), cause }
        } else {
            self.create_transport_error(cause)
        }
    }

    /// Sends a request without a body, and returns the response if its status is a success.
    pub async fn send_request(&self, request: RequestBuilder) -> Result<Response, ClientError> {
        self.wait_for_response(request, self.idle_timeout, &Notify::new()).await
    }

    /// Returns whether the node reports a write that waits for its replicas. A node ends such a write
    /// itself once they make no progress.
    async fn has_running_write(&self) -> bool {
        let request = self.build_request(Method::GET, &["status"]).timeout(self.idle_timeout);
        let Ok(response) = request.send().await else { return false };
        self.read_json::<NodeStatus>(response)
            .await
            .is_ok_and(|status| status.running_write_count > 0)
    }

    /// Fails after `stall_timeout` without a notification of `progress`, or if the node is silent. A
    /// write gets that time again while the node has a running one.
    async fn wait_for_response(
        &self,
        request: RequestBuilder,
        stall_timeout: Duration,
        progress: &Notify,
    ) -> Result<Response, ClientError> {
        let (http_client, request) = request.build_split();
        let request = request.map_err(|error| self.convert_error(error))?;
        let is_write = !request.method().is_safe();
        let progress_time = Mutex::new(Instant::now());
        let wait_for_stall = async {
            loop {
                if timeout(stall_timeout, progress.notified()).await.is_ok() {
                    *progress_time.lock() = Instant::now();
                } else if !is_write || !self.has_running_write().await {
                    break;
                }
            }
        };
        // A node that takes more of the body is not silent, however long a check waits behind it.
        let wait_for_silence = async {
            loop {
                let error = self.wait_until_unresponsive().await;
                if progress_time.lock().elapsed() >= self.probe.get_silence_timeout() {
                    return error;
                }
            }
        };
        tokio::select! {
            result = http_client.execute(request) => self.check_status(result).await,
            () = wait_for_stall => Err(self.create_timeout_error(stall_timeout)),
            error = wait_for_silence => Err(error),
        }
    }

    /// Like `send_request`, with the file at `path` streamed as the body.
    pub async fn send_file(
        &self,
        request: RequestBuilder,
        path: &Path,
    ) -> Result<Response, ClientError> {
        let create_error = |error| ClientError::ReadFile(path.into(), error);
        let (file, size) = open_file(path).await.map_err(create_error)?;
        let watch = Arc::new(FileWatch::new(&file).await.map_err(create_error)?);
        let file_hash = hash_file(path).await.map(|blob| blob.hash);
        let file_hash =
            file_hash.ok_or_else(|| create_error(std::io::Error::other("cannot hash the file")))?;
        let request = request.header(BODY_HASH_HEADER, file_hash.to_string());
        let (mut position, body_watch) = (0, watch.clone());
        let body =
            ReaderStream::with_capacity(file.take(size), UPLOAD_BUFFER_SIZE).map(move |bytes| {
                let bytes = bytes?;
                body_watch.check_version()?;
                position += bytes.len() as u64;
                Ok(BodyPiece { bytes, position, estimated_size: size })
            });
        let request =
            request.header(CONTENT_TYPE, "application/octet-stream").header(CONTENT_LENGTH, size);
        let result = self.send_stream(request, body, size).await;
        result.map_err(|error| watch.get_error().map_or(error, create_error))
    }

    /// Like `send_request`, with a `body` that is a payload of `payload_size` bytes.
    pub async fn send_stream(
        &self,
        request: RequestBuilder,
        body: impl Stream<Item = std::io::Result<BodyPiece>> + Send + 'static,
        payload_size: u64,
    ) -> Result<Response, ClientError> {
        // reqwest's read timeout would cover the whole upload, so progress is tracked here.
        let progress = Arc::new(Notify::new());
        let body = body.map_ok({
            let (endpoint, progress) = (self.clone(), progress.clone());
            move |BodyPiece { bytes, position, estimated_size }| {
                endpoint.report_progress(position, estimated_size);
                progress.notify_one();
                bytes
            }
        });
        let stall_timeout = self.compute_write_timeout(payload_size);
        self.wait_for_response(request.body(Body::wrap_stream(body)), stall_timeout, &progress)
            .await
    }

    /// Like `send_request`, for a write that may replicate a stored payload of `payload_size` bytes.
    pub async fn send_duplicate(
        &self,
        request: RequestBuilder,
        payload_size: u64,
    ) -> Result<Response, ClientError> {
        let stall_timeout = self.compute_write_timeout(payload_size);
        self.wait_for_response(request.header(CONTENT_LENGTH, 0), stall_timeout, &Notify::new())
            .await
    }

    fn compute_write_timeout(&self, payload_size: u64) -> Duration {
        self.idle_timeout + Duration::from_secs(payload_size / MIN_REPLICATION_RATE)
    }

    pub async fn check_status(
        &self,
        result: reqwest::Result<Response>,
    ) -> Result<Response, ClientError> {
        let response = result.map_err(|error| self.convert_error(error))?;
        if response.status().is_success() || response.status() == StatusCode::NOT_MODIFIED {
            return Ok(response);
        }
        // The HTTP server or a proxy answers these without an error body, before any route runs.
        if let status @ (StatusCode::URI_TOO_LONG | StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE) =
            response.status()
        {
            let message = format!(
                "{} answered {status}, so the request's URL or headers exceed its limit; nothing was changed",
                self.url
            );
            return Err(ApiError::new(ErrorCode::TooLarge, message).into());
        }
        let mut error = self.read_json::<ErrorResponse>(response).await?.error;
        // A node of this release knows every route and parameter that this client uses.
        if error.message.starts_with("no route matches")
            || error.message.contains("unknown field `")
        {
            error.message += &format!(
                "; unless the URL is wrong, the node at {} runs an older release than this client, so upgrade the nodes",
                self.url
            );
        }
        Err(error.into())
    }

    /// Returns the body's chunks, with the idle timeout and health checks applied to each.
    pub fn stream_body(
        &self,
        response: Response,
    ) -> impl Stream<Item = Result<Bytes, ClientError>> + use<> {
        stream::try_unfold((self.clone(), response), async |(endpoint, mut response)| {
            let result = tokio::select! {
                biased;
                result = timeout(endpoint.idle_timeout, response.chunk()) => result,
                error = endpoint.wait_until_unresponsive() => return Err(error),
            };
            let chunk = result
                .map_err(|_| endpoint.create_timeout_error(endpoint.idle_timeout))?
                .map_err(|error| endpoint.convert_error(error))?;
            Ok(chunk.map(|chunk| (chunk, (endpoint, response))))
        })
    }

    pub async fn read_json<T: DeserializeOwned>(
        &self,
        response: Response,
    ) -> Result<T, ClientError> {
        let status = response.status();
        let body = self.stream_body(response).try_collect::<Vec<_>>().await?.concat();
        serde_json::from_slice(&body).map_err(|error| {
            if status.is_success() && error.to_string().starts_with("missing field") {
                let cause = format!("its response has a {error}");
                return ClientError::OlderNode { url: self.url.to_string(), cause };
            }
            let body = quote_text(&String::from_utf8_lossy(&body));
            self.create_transport_error(format!("unexpected response {status}, {body}: {error}"))
        })
    }
}

async fn open_file(path: &Path) -> std::io::Result<(File, u64)> {
    // A retry reads the file again, which a pipe does not allow.
    if !tokio::fs::metadata(path).await?.is_file() {
        return Err(std::io::Error::other("not a regular file"));
    }
    let file = File::open(path).await?;
    let size = file.metadata().await?.len();
    Ok((file, size))
}
