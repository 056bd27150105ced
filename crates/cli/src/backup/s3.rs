//! The client for a location in S3, whose requests time out only without progress.

use std::{env, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use object_store::{
    ClientConfigKey, ClientOptions, ObjectStore, ObjectStoreExt,
    aws::AmazonS3Builder,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
    path::Path,
    prefix::PrefixStore,
};

/// The default of `AWS_TIMEOUT`.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Only the kernel sees the progress of a request's body, and it closes a connection that has had
/// none for 30 s (`TCP_USER_TIMEOUT`, which `reqwest` sets). This rate, in bytes a second, bounds the
/// wait for a server that has taken the body and never answers.
const MIN_UPLOAD_RATE: u32 = 1024;

/// Replaces the library's timeout, which covers a whole request.
#[derive(Debug)]
struct IdleTimeoutConnector;

#[derive(Debug)]
struct IdleTimeoutService {
    client: HttpClient,
    idle_timeout: Duration,
}

impl HttpConnector for IdleTimeoutConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let configured = options.get_config_value(&ClientConfigKey::Timeout);
        let idle_timeout = configured
            .map_or(Ok(IDLE_TIMEOUT), |text| humantime::parse_duration(&text))
            .map_err(|error| object_store::Error::Generic {
                store: "S3",
                source: format!("AWS_TIMEOUT is no duration: {error}").into(),
            })?;
        let options = options.clone().with_timeout_disabled().with_connect_timeout(idle_timeout);
        let client = ReqwestConnector::default().connect(&options)?;
        Ok(HttpClient::new(IdleTimeoutService { client, idle_timeout }))
    }
}

async fn apply_timeout<T>(
    timeout: Duration,
    step: impl Future<Output = Result<T, HttpError>>,
) -> Result<T, HttpError> {
    let result = tokio::time::timeout(timeout, step).await;
    result.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
}

#[async_trait::async_trait]
impl HttpService for IdleTimeoutService {
    /// It buffers the response, since every caller reads at most one part or one list of records.
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let upload_time = Duration::from_secs(request.body().content_length() as u64);
        let timeout = self.idle_timeout + upload_time / MIN_UPLOAD_RATE;
        let (parts, body) =
            apply_timeout(timeout, self.client.execute(request)).await?.into_parts();
        let (mut stream, mut content) = (body.bytes_stream(), Vec::new());
        while let Some(bytes) = apply_timeout(self.idle_timeout, stream.try_next()).await? {
            content.extend_from_slice(&bytes);
        }
        Ok(HttpResponse::from_parts(parts, content.into()))
    }
}

/// Opens `s3://BUCKET/PREFIX`, of which `address` is the part after the scheme. An existing backup has
/// an object with `manifest_name`.
pub async fn open_bucket(address: &str, manifest_name: &str) -> Result<Arc<dyn ObjectStore>> {
    // Without them, the library would ask the instance metadata service.
    for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
        ensure!(env::var(name).is_ok(), "s3://{address} needs the environment variable {name}");
    }
    let (bucket, prefix) = address.split_once('/').unwrap_or((address, ""));
    ensure!(!bucket.is_empty(), "s3://{address} names no bucket; use s3://BUCKET/PREFIX");
    let builder = AmazonS3Builder::from_env().with_http_connector(IdleTimeoutConnector);
    let store = builder.with_bucket_name(bucket).build()?;
    // Release 3e43869e has percent-encoded `~`, `*` and non-ASCII characters in the prefix.
    let encoded_prefix = Path::from(prefix);
    let prefix = match Path::parse(prefix) {
        Ok(literal_prefix) if literal_prefix != encoded_prefix => {
            match store.head(&encoded_prefix.clone().join(manifest_name)).await {
                Ok(_) => encoded_prefix,
                // A policy may allow only the literal prefix.
                Err(
                    object_store::Error::NotFound { .. }
                    | object_store::Error::PermissionDenied { .. },
                ) => literal_prefix,
                Err(error) => return Err(error.into()),
            }
        }
        _ => encoded_prefix,
    };
    Ok(Arc::new(PrefixStore::new(store, prefix)))
}

#[cfg(test)]
mod tests {
    use object_store::RetryConfig;
    use tokio::{
        io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
        net::TcpListener,
        time::sleep,
    };

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);
    const PIECE_COUNT: usize = 30;
    const PIECE_SIZE: usize = 4096;
    /// The pieces together take longer than [`TIMEOUT`].
    const PIECE_INTERVAL: Duration = Duration::from_millis(100);

    /// Serves one request, and transfers only `piece_count` pieces of its body or the response's.
    async fn start_slow_server(piece_count: usize) -> impl ObjectStore {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            let (mut head, mut piece) = (String::new(), [0; PIECE_SIZE]);
            while stream.read_line(&mut head).await.unwrap() > 2 {}
            let [upload_count, download_count] =
                if head.starts_with("PUT") { [piece_count, 0] } else { [0, piece_count] };
            for _ in 0..upload_count {
                sleep(PIECE_INTERVAL).await;
                stream.read_exact(&mut piece).await.unwrap();
            }
            let size = download_count.min(1) * PIECE_COUNT * PIECE_SIZE;
            let head = format!(
                "HTTP/1.1 200 OK\r\netag: \"a\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 \
                 GMT\r\ncontent-length: {size}\r\n\r\n"
            );
            stream.write_all(head.as_bytes()).await.unwrap();
            for _ in 0..download_count {
                sleep(PIECE_INTERVAL).await;
                stream.write_all(&piece).await.unwrap();
            }
            std::future::pending::<()>().await;
        });
        AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_bucket_name("backups")
            .with_access_key_id("test-id")
            .with_secret_access_key("test-secret")
            .with_client_options(ClientOptions::new().with_allow_http(true).with_timeout(TIMEOUT))
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_http_connector(IdleTimeoutConnector)
            .build()
            .unwrap()
    }

    #[tokio::test]
    async fn a_request_times_out_only_without_progress() {
        let (path, content) = (&Path::from("object"), vec![0; PIECE_COUNT * PIECE_SIZE]);
        let download =
            async |piece_count| start_slow_server(piece_count).await.get(path).await?.bytes().await;
        let upload = async { start_slow_server(PIECE_COUNT).await.put(path, content.into()).await };
        let (uploaded, downloaded, stalled) =
            tokio::join!(upload, download(PIECE_COUNT), download(1));
        uploaded.unwrap();
        assert_eq!(downloaded.unwrap().len(), PIECE_COUNT * PIECE_SIZE);
        assert!(stalled.unwrap_err().to_string().contains("deadline has elapsed"));
    }
}
