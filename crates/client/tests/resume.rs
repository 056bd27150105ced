//! Resumed downloads, against a server on loopback that cuts its responses short.

use std::{
    fs, io,
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Json, Router,
    body::Body,
    http::{HeaderMap, StatusCode, Uri},
    response::IntoResponse,
};
use futures::{StreamExt, stream};
use mergemesh_api::{ApiError, ErrorCode, ErrorResponse};
use mergemesh_client::{Client, ClientConfig, ClientError};
use mergemesh_types::Hash;
use tokio::net::TcpListener;

const OLD: &[u8] = b"the old model's bytes";
const NEW: &[u8] = b"the newer model's bytes";

struct Server {
    url: String,
    /// The offset at which each response started.
    offsets: Arc<Mutex<Vec<usize>>>,
}

/// Serves `versions`, of which the last is `latest`. A connection breaks after `byte_limit` bytes.
async fn start_server(versions: &'static [&'static [u8]], byte_limit: usize) -> Server {
    let offsets = Arc::new(Mutex::new(Vec::new()));
    let recorded_offsets = offsets.clone();
    let router = Router::new().route("/healthz", axum::routing::get(())).fallback(
        move |uri: Uri, headers: HeaderMap| async move {
            let create_error =
                |status, code| (status, Json(ErrorResponse { error: ApiError::new(code, "") }));
            let query = uri.query().unwrap_or_default().trim_start_matches("version=");
            let mut hashes =
                versions.iter().map(|model| (*model, Hash::hash_bytes(model).to_string()));
            let Some((model, hash)) = hashes.rfind(|(_, hash)| hash.starts_with(query)) else {
                return create_error(StatusCode::NOT_FOUND, ErrorCode::VersionNotFound)
                    .into_response();
            };
            let (mut status, mut offset) = (StatusCode::OK, 0);
            if headers.get("if-range").is_some_and(|tag| *tag == format!("\"{hash}\"")) {
                let range = headers["range"].to_str().unwrap();
                status = StatusCode::PARTIAL_CONTENT;
                offset = range.trim_start_matches("bytes=").trim_end_matches('-').parse().unwrap();
            }
            if offset >= model.len() {
                let code = ErrorCode::RangeNotSatisfiable;
                return create_error(StatusCode::RANGE_NOT_SATISFIABLE, code).into_response();
            }
            recorded_offsets.lock().unwrap().push(offset);
            let rest = &model[offset..];
            let failure = stream::once(async {
                // Lets the server flush the chunk first.
                tokio::time::sleep(Duration::from_millis(50)).await;
                Err(io::Error::other("scripted"))
            });
            let chunks = stream::iter([Ok(&rest[..rest.len().min(byte_limit)])]).chain(failure);
            let headers = [
                ("content-length", rest.len().to_string()),
                ("x-set-digest", hash.clone()),
                ("x-model-hash", hash),
            ];
            (status, headers, Body::from_stream(chunks)).into_response()
        },
    );
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    Server { url, offsets }
}

impl Server {
    fn get_offsets(&self) -> Vec<usize> {
        self.offsets.lock().unwrap().clone()
    }
}

/// Returns the downloaded bytes, and checks that the download left no other file.
async fn download_model(
    servers: &[&Server],
    retry_timeout: Duration,
    directory: &Path,
) -> Result<Vec<u8>, ClientError> {
    let urls = servers.iter().map(|server| server.url.clone()).collect();
    let config = ClientConfig { retry_timeout, ..ClientConfig::new(urls, "token".to_owned()) };
    let (client, path) = (Client::new(&config)?, directory.join("model.safetensors"));
    let model = client.download_model(&"chat".parse().unwrap(), &Default::default(), &path).await?;
    let bytes = fs::read(path).unwrap();
    assert_eq!((model.model_hash, model.size), (Hash::hash_bytes(&bytes), bytes.len() as u64));
    assert_eq!(fs::read_dir(directory).unwrap().count(), 1);
    Ok(bytes)
}

#[tokio::test]
async fn resumes_past_the_retry_timeout_while_it_makes_progress() {
    let (server, directory) = (start_server(&[OLD], 8).await, tempfile::tempdir().unwrap());
    let model = download_model(&[&server], Duration::from_nanos(1), directory.path()).await;
    assert_eq!((&model.unwrap()[..], server.get_offsets()), (OLD, vec![0, 7, 14]));
}

#[tokio::test]
async fn continues_its_version_at_another_node_or_else_restarts_with_the_latest() {
    for (versions, expected, offset) in [(&[OLD, NEW][..], OLD, 7), (&[NEW][..], NEW, 0)] {
        let (first, second) = (start_server(&[OLD], 8).await, start_server(versions, 99).await);
        let directory = tempfile::tempdir().unwrap();
        let model = download_model(&[&first, &second], Duration::ZERO, directory.path()).await;
        assert_eq!((&model.unwrap()[..], second.get_offsets()), (expected, vec![offset]));
    }
}

#[tokio::test]
async fn uses_an_earlier_commands_bytes_only_if_they_are_correct_and_still_the_latest() {
    let cases: [(_, &[_], &[_]); 5] = [
        (&OLD[..8], &[OLD], &[7]),
        (OLD, &[OLD], &[20]),
        (b"corrupt!", &[OLD], &[7, 0]),
        (b"longer than the whole of the model", &[OLD], &[0]),
        (&OLD[..8], &[OLD, NEW], &[0]),
    ];
    for (partial_bytes, versions, expected_offsets) in cases {
        let (first, second) = (start_server(&[OLD], 8).await, start_server(versions, 99).await);
        let directory = tempfile::tempdir().unwrap();
        download_model(&[&first], Duration::ZERO, directory.path()).await.unwrap_err();
        let partial_path = fs::read_dir(&directory).unwrap().next().unwrap().unwrap().path();
        assert_eq!(fs::read(&partial_path).unwrap(), OLD[..8]);
        fs::write(partial_path, partial_bytes).unwrap();

        let model = download_model(&[&second], Duration::from_secs(60), directory.path()).await;
        assert_eq!(model.unwrap(), *versions.last().unwrap());
        assert_eq!(second.get_offsets(), expected_offsets);
    }
}

#[tokio::test]
async fn leaves_the_partial_file_of_a_running_download_alone() {
    let (first, second) = (start_server(&[OLD], 8).await, start_server(&[OLD], 99).await);
    let directory = tempfile::tempdir().unwrap();
    download_model(&[&first], Duration::ZERO, directory.path()).await.unwrap_err();
    let partial_path = fs::read_dir(&directory).unwrap().next().unwrap().unwrap().path();
    let running_download = fs::File::open(&partial_path).unwrap();
    running_download.lock().unwrap();

    let client = Client::new(&ClientConfig::new(vec![second.url.clone()], "token".into())).unwrap();
    let path = directory.path().join("model.safetensors");
    client.download_model(&"chat".parse().unwrap(), &Default::default(), &path).await.unwrap();
    assert_eq!(fs::read(partial_path).unwrap(), OLD[..8]);
    assert_eq!(second.get_offsets(), [0]);
}
