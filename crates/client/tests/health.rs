//! Silent and distant nodes, against scripted servers on loopback.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use axum::{
    Json, Router,
    body::{Body, Bytes},
    http::{StatusCode, Uri},
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use mergemesh_api::{ApiError, ErrorCode, ErrorResponse};
use mergemesh_client::{Client, ClientConfig};
use mergemesh_types::Hash;
use tokio::{
    net::TcpListener,
    time::{sleep, timeout},
};

const MODEL: &[u8] = b"the model";

async fn start_server<F: Future<Output = Response> + Send + 'static>(
    respond: impl Fn(Uri) -> F + Clone + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(respond)).into_future());
    url
}

fn create_model_response(body: Body) -> Response {
    let hash = Hash::hash_bytes(MODEL).to_string();
    ([("x-set-digest", hash.clone()), ("x-model-hash", hash)], body).into_response()
}

async fn start_healthy_server() -> String {
    start_server(async |_| create_model_response(MODEL.into())).await
}

/// Only health checks can end an attempt, since the idle timeout is longer than the test's.
async fn assert_download_succeeds(urls: Vec<String>) {
    let defaults = ClientConfig::new(urls, "token".to_owned());
    let config = ClientConfig { idle_timeout: Duration::from_secs(3600), ..defaults };
    let (client, directory) = (Client::new(&config).unwrap(), tempfile::tempdir().unwrap());
    let (pool, parameters) = ("chat".parse().unwrap(), Default::default());
    let path = directory.path().join("model");
    let download = client.download_model(&pool, &parameters, &path);
    timeout(Duration::from_secs(60), download).await.expect("no failover").unwrap();
}

#[tokio::test]
async fn leaves_a_silent_node_although_the_next_ones_are_silent_too() {
    let silent_url = start_server(|_| std::future::pending()).await;
    let mut urls = vec![silent_url; 4];
    urls.push(start_healthy_server().await);
    assert_download_succeeds(urls).await;
}

#[tokio::test]
async fn leaves_a_node_that_becomes_silent_during_a_body() {
    let is_silent = Arc::new(AtomicBool::new(false));
    let respond = move |uri: Uri| {
        let is_silent = is_silent.fetch_or(uri.path().ends_with("/model"), Ordering::Relaxed);
        async move {
            if is_silent {
                return std::future::pending().await;
            }
            let start = stream::iter([std::io::Result::Ok(Bytes::from_static(&MODEL[..3]))]);
            create_model_response(Body::from_stream(start.chain(stream::pending())))
        }
    };
    assert_download_succeeds(vec![start_server(respond).await, start_healthy_server().await]).await;
}

#[tokio::test]
async fn waits_for_a_distant_node_while_a_near_one_refuses() {
    let refuse = async |_| {
        let error = ApiError::new(ErrorCode::CatchingUp, "scripted");
        (StatusCode::SERVICE_UNAVAILABLE, Json(ErrorResponse { error })).into_response()
    };
    let respond_late = async |uri: Uri| {
        sleep(Duration::from_secs(if uri.path() == "/healthz" { 1 } else { 3 })).await;
        create_model_response(MODEL.into())
    };
    assert_download_succeeds(vec![start_server(refuse).await, start_server(respond_late).await])
        .await;
}
