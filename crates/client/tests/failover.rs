//! The retry policy and download verification, against scripted servers on loopback.

use std::{
    fs,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Json, Router,
    body::Bytes,
    http::{StatusCode, Uri},
    response::{IntoResponse, Response},
};
use mergemesh_api::{
    ApiError, ErrorCode, ErrorResponse, FOREIGN_TOKEN_MESSAGE, Manifest, PoolAddress,
    PushParameters, PushResponse, Revision, TeamAction, TeamPlan, VersionEvent,
};
use mergemesh_client::{
    Client, ClientConfig, ClientError, ModelRequest, Upload, VersionSubscriber,
};
use mergemesh_codec::{Container, Decoder};
use mergemesh_tensor::{CheckpointReader, Dtype, Layout, TensorSpec};
use mergemesh_types::Hash;
use tokio::net::{TcpListener, TcpSocket};

struct ScriptedServer {
    url: String,
    requests: Arc<Mutex<Vec<(Uri, Bytes)>>>,
}

/// Answers with `responses` in order, and then never answers.
async fn start_server(responses: impl IntoIterator<Item = Response>) -> ScriptedServer {
    let responses = Arc::new(Mutex::new(Vec::from_iter(responses).into_iter()));
    let requests = Arc::new(Mutex::new(Vec::new()));
    let recorded_requests = requests.clone();
    let router = Router::new().route("/healthz", axum::routing::get(())).fallback(
        move |uri: Uri, body: Bytes| async move {
            recorded_requests.lock().unwrap().push((uri, body));
            let response = responses.lock().unwrap().next();
            match response {
                Some(response) => response,
                None => std::future::pending().await,
            }
        },
    );
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    ScriptedServer { url, requests }
}

/// Returns a URL that refuses connections, and the socket that reserves its port.
fn reserve_closed_port() -> (String, TcpSocket) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    (format!("http://{}", socket.local_addr().unwrap()), socket)
}

fn create_error_response(code: ErrorCode) -> Response {
    let status = StatusCode::from_u16(code.get_http_status()).unwrap();
    (status, Json(ErrorResponse { error: ApiError::new(code, "scripted") })).into_response()
}

fn create_push_response() -> Response {
    let (contribution_id, payload_hash) = Default::default();
    let replicas = Vec::new();
    Json(PushResponse {
        contribution_id,
        payload_hash,
        revision: 0,
        outcome: Default::default(),
        duplicate: false,
        replicas,
        replica_regions: Vec::new(),
    })
    .into_response()
}

fn create_model_response(advertised_bytes: &[u8], body: &'static [u8]) -> Response {
    let hash = Hash::hash_bytes(advertised_bytes).to_string();
    ([("x-set-digest", hash.clone()), ("x-model-hash", hash)], body).into_response()
}

fn create_client(urls: &[&String], retry_timeout: Duration) -> Client {
    let urls = urls.iter().map(|url| url.to_string()).collect();
    let idle_timeout = Duration::from_secs(2);
    let defaults = ClientConfig::new(urls, "token".to_owned());
    Client::new(&ClientConfig { retry_timeout, idle_timeout, ..defaults }).unwrap()
}

fn get_pool() -> PoolAddress {
    "chat".parse().unwrap()
}

async fn push_delta(client: &Client, revision: Option<Revision>) -> Result<(), ClientError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, b"delta").unwrap();
    let parameters = PushParameters { revision, label: Some("a&b=c".into()), ..Default::default() };
    client.push_contribution(&get_pool(), &parameters, file.path()).await.map(drop)
}

/// Returns an upload of 1 MB, with its file and its canonical bytes.
fn create_upload() -> (Upload, tempfile::NamedTempFile, Vec<u8>) {
    let spec = TensorSpec { name: "w".into(), dtype: Dtype::F32, shape: vec![250_000] };
    let bytes = [Layout::new(vec![spec]).unwrap().get_header(), &[60; 1_000_000]].concat();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, &bytes).unwrap();
    let source = Arc::new(CheckpointReader::open(&[&file]).unwrap());
    (Upload::new(source, Default::default()), file, bytes)
}

#[tokio::test]
async fn each_attempt_offers_the_hash_of_a_small_upload_before_its_bytes() {
    use ErrorCode::*;
    let errors = [NotFound, Refused, NotFound, OutcomeUnknown].map(create_error_response);
    let server = start_server(errors.into_iter().chain([create_push_response()])).await;
    let (client, (upload, _file, bytes)) =
        (create_client(&[&server.url], Duration::from_secs(30)), create_upload());
    let (_, size) = client.push_upload(&get_pool(), &Default::default(), &upload).await.unwrap();

    let (requests, payload_hash) = (server.requests.lock().unwrap(), Hash::hash_bytes(&bytes));
    let query = format!("duplicate_of={payload_hash}");
    for (index, (uri, body)) in requests.iter().enumerate() {
        let is_offer = index % 2 == 0;
        assert_eq!((uri.to_string().contains(&query), body.is_empty()), (is_offer, is_offer));
    }
    assert_eq!((size, requests.len()), (0, 5));
    assert!(requests[3].1 == requests[1].1);
    let encoded = Arc::new(requests[1].1.to_vec());
    let container = Container::read(&*encoded).unwrap();
    assert!(encoded.len() < 10_000 && container.get_claimed_hash() == Some(payload_hash));
    Decoder::new(encoded, container, None).unwrap().verify_payload(None, 1).unwrap();
}

#[tokio::test]
async fn reports_an_input_that_fails_during_its_upload() {
    let server = start_server([create_error_response(ErrorCode::NotFound)]).await;
    let (client, (upload, file, _)) =
        (create_client(&[&server.url], Duration::from_secs(30)), create_upload());
    upload.compute_hash().await.unwrap();
    file.as_file().set_len(500_000).unwrap();
    let result = client.push_upload(&get_pool(), &Default::default(), &upload).await;
    assert!(matches!(result, Err(ClientError::ReadPayload(_))), "{result:?}");
}

#[tokio::test]
async fn offers_no_hash_without_the_approval_of_the_upload() {
    let server = start_server([create_push_response()]).await;
    let (client, (upload, _file, _)) =
        (create_client(&[&server.url], Duration::from_secs(30)), create_upload());
    upload.compute_hash().await.unwrap();
    let (upload, _) = upload.require_approval();
    let result = client.push_upload(&get_pool(), &Default::default(), &upload).await;
    assert!(result.is_err() && server.requests.lock().unwrap().is_empty(), "{result:?}");
}

#[tokio::test]
async fn retries_transient_errors_with_the_whole_body() {
    use ErrorCode::*;
    let (closed_url, _socket) = reserve_closed_port();
    let errors = [Refused, OutcomeUnknown, CatchingUp, Overloaded].map(create_error_response);
    let server = start_server(errors.into_iter().chain([create_push_response()])).await;
    let client = create_client(&[&closed_url, &server.url], Duration::from_secs(60));
    push_delta(&client, None).await.unwrap();
    let expected =
        ("/v1/pools/chat/contributions?label=a%26b%3Dc".parse().unwrap(), "delta".into());
    assert_eq!(*server.requests.lock().unwrap(), vec![expected; 5]);
}

#[tokio::test]
async fn a_throttled_push_outlasts_the_retry_timeout_unless_its_retry_time_is_too_far() {
    for (retry_after_seconds, expected_request_count) in [(1.1, 3), (3600.0, 1)] {
        let create_refusal = |_| {
            let retry_after = Duration::from_secs_f64(retry_after_seconds);
            let error = ApiError::for_throttled_push("scripted".into(), retry_after);
            (StatusCode::TOO_MANY_REQUESTS, Json(ErrorResponse { error })).into_response()
        };
        let server = start_server((0..2).map(create_refusal).chain([create_push_response()])).await;
        let start_time = std::time::Instant::now();
        let result = push_delta(&create_client(&[&server.url], Duration::from_secs(1)), None).await;
        assert_eq!(server.requests.lock().unwrap().len(), expected_request_count);
        match result {
            Ok(()) => assert!(start_time.elapsed().as_secs_f64() >= 2.0 * retry_after_seconds),
            Err(error) => assert_eq!(error.get_code(), Some(ErrorCode::Overloaded)),
        }
    }
}

#[tokio::test]
async fn reports_refused_only_if_no_attempt_can_have_taken_effect() {
    use ErrorCode::*;
    let bad_gateway = (StatusCode::BAD_GATEWAY, "<html>").into_response();
    for (first_response, second_code, expected) in [
        (Some(create_error_response(Refused)), Refused, Refused),
        (Some(create_error_response(OutcomeUnknown)), Refused, OutcomeUnknown),
        (Some(create_error_response(OutcomeUnknown)), PoolNotFound, OutcomeUnknown),
        (Some(create_error_response(OutcomeUnknown)), Retracted, OutcomeUnknown),
        (Some(create_error_response(Refused)), Retracted, Retracted),
        (Some(create_error_response(OutcomeUnknown)), InvalidPayload, OutcomeUnknown),
        (Some(bad_gateway), Refused, OutcomeUnknown),
        (None, Refused, OutcomeUnknown),
    ] {
        let first = start_server(first_response).await;
        let second = start_server([create_error_response(second_code)]).await;
        let (closed_url, _socket) = reserve_closed_port();
        let client = create_client(&[&first.url, &second.url, &closed_url], Duration::ZERO);
        let error = push_delta(&client, None).await.unwrap_err();
        assert_eq!(error.get_code(), Some(expected), "{error}");
    }
}

#[tokio::test]
async fn does_not_retry_the_next_revision_after_an_unknown_outcome() {
    let errors = [ErrorCode::Refused, ErrorCode::OutcomeUnknown].map(create_error_response);
    let server = start_server(errors.into_iter().chain([create_push_response()])).await;
    let client = create_client(&[&server.url], Duration::from_secs(60));
    let error = push_delta(&client, Some(Revision::Next)).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::OutcomeUnknown));
    assert_eq!(server.requests.lock().unwrap().len(), 2);
}

#[tokio::test]
async fn does_not_retry_when_no_node_accepts_a_connection() {
    let (closed_url, _socket) = reserve_closed_port();
    let error = create_client(&[&closed_url], Duration::MAX).get_status().await.unwrap_err();
    assert!(matches!(error, ClientError::Connect { .. }), "{error}");
}

#[tokio::test]
async fn replaces_the_output_file_only_with_verified_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model.safetensors");
    fs::write(&path, b"previous").unwrap();
    let corrupt = start_server([(); 2].map(|()| create_model_response(b"model", b"mode1"))).await;
    let healthy = start_server([create_model_response(b"model", b"model")]).await;

    let client = create_client(&[&corrupt.url], Duration::ZERO);
    let error = client.download_model(&get_pool(), &Default::default(), &path).await.unwrap_err();
    assert!(matches!(error, ClientError::HashMismatch { .. }), "{error}");
    assert_eq!(fs::read(&path).unwrap(), b"previous");

    let client = create_client(&[&corrupt.url, &healthy.url], Duration::ZERO);
    let model = client.download_model(&get_pool(), &Default::default(), &path).await.unwrap();
    assert_eq!((model.model_hash, model.size), (Hash::hash_bytes(b"model"), 5));
    assert_eq!(fs::read(&path).unwrap(), b"model");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[tokio::test]
async fn returns_the_manifest_of_the_downloaded_version() {
    let create_manifest_response = |bytes| {
        let (hash, recipe) = (Hash::hash_bytes(bytes), serde_json::json!({}));
        Json(Manifest {
            set_digest: hash,
            model_hash: hash,
            recipe,
            contributions: Vec::new(),
            retracted: Vec::new(),
        })
        .into_response()
    };
    let server = start_server([
        create_manifest_response(b"old"),
        create_error_response(ErrorCode::VersionNotFound),
        create_manifest_response(b"new"),
        create_model_response(b"new", b"new"),
    ])
    .await;
    let directory = tempfile::tempdir().unwrap();
    let request = ModelRequest {
        pool: &get_pool(),
        parameters: &Default::default(),
        old_ids: Some(&Default::default()),
        known_file: None,
    };
    let client = create_client(&[&server.url], Duration::ZERO);
    let staged = client.stage_model(request, &directory.path().join("model")).await.unwrap();
    let (model, manifest) = (staged.model, staged.version.unwrap().manifest);
    assert_eq!(manifest.model_hash, model.model_hash);
    let last_uri = server.requests.lock().unwrap()[3].0.clone();
    assert_eq!(last_uri.query().unwrap(), format!("version={}", manifest.set_digest));
}

#[tokio::test]
async fn skips_keep_alives_in_the_event_stream() {
    let (set_digest, model_hash, added, removed, retracted) = Default::default();
    let event = VersionEvent { set_digest, model_hash, sequence: 7, added, removed, retracted };
    let body = format!(":\n\ndata: {}\n\n:\n\n", serde_json::to_string(&event).unwrap());
    let server = start_server([body.into_response()]).await;
    let client = create_client(&[&server.url], Duration::ZERO);
    let mut subscriber = VersionSubscriber::new(&client, &get_pool(), Default::default());
    subscriber.open_stream().await.unwrap();
    assert_eq!(subscriber.receive_event().await.unwrap(), Some(event));
    assert_eq!(subscriber.receive_event().await.unwrap(), None);
}

#[tokio::test]
async fn leaves_a_paused_node_without_waiting_for_the_idle_timeout() {
    // The kernel accepts connections for a paused process.
    let paused_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let paused_url = format!("http://{}", paused_listener.local_addr().unwrap());
    let server = start_server([create_push_response()]).await;
    let defaults = ClientConfig::new(vec![paused_url, server.url], "token".to_owned());
    let config = ClientConfig { idle_timeout: Duration::from_secs(3600), ..defaults };
    let client = Client::new(&config).unwrap();
    let push = tokio::time::timeout(Duration::from_secs(60), push_delta(&client, None));
    push.await.expect("the client did not fail over").unwrap();
}

#[tokio::test]
async fn waits_for_a_slow_node_that_answers_health_checks() {
    let (slow_server, other_server) = (start_server([]).await, start_server([]).await);
    let defaults = ClientConfig::new(vec![slow_server.url, other_server.url], "token".to_owned());
    let client = Client::new(&defaults).unwrap();
    tokio::time::timeout(Duration::from_secs(2), push_delta(&client, None)).await.unwrap_err();
    assert_eq!(other_server.requests.lock().unwrap().len(), 0);
}

#[tokio::test]
async fn says_what_to_upgrade_if_a_response_lacks_a_field() {
    let summary = serde_json::json!({"pool": "chat", "recipe_hash": Hash::default()});
    let server = start_server([Json(summary).into_response()]).await;
    let client = create_client(&[&server.url], Duration::from_secs(30));
    let message = client.get_pool(&get_pool()).await.unwrap_err().to_string();
    assert!(
        message.contains("older release") && message.contains("upgrade the nodes"),
        "{message}"
    );
    assert_eq!(server.requests.lock().unwrap().len(), 1);
}

#[tokio::test]
async fn says_what_to_upgrade_if_a_node_lacks_a_route() {
    let error = ApiError::new(ErrorCode::NotFound, "no route matches \"/v1/pools/chat/policy\"");
    let server =
        start_server([(StatusCode::NOT_FOUND, Json(ErrorResponse { error })).into_response()])
            .await;
    let client = create_client(&[&server.url], Duration::from_secs(30));
    let message = client.get_policy(&get_pool()).await.unwrap_err().to_string();
    assert!(message.contains("upgrade the nodes"), "{message}");
}

#[tokio::test]
async fn says_what_to_upgrade_if_a_node_lacks_a_parameter() {
    let error = ApiError::new(ErrorCode::InvalidParameter, "invalid query: unknown field `head`");
    let response = (StatusCode::BAD_REQUEST, Json(ErrorResponse { error })).into_response();
    let server = start_server([response]).await;
    let client = create_client(&[&server.url], Duration::from_secs(30));
    let message = client.get_policy(&get_pool()).await.unwrap_err().to_string();
    assert!(message.contains("upgrade the nodes"), "{message}");
    assert_eq!(server.requests.lock().unwrap().len(), 1);
}

#[tokio::test]
async fn a_write_outlasts_the_idle_timeout_while_the_node_reports_a_running_write() {
    for running_write_count in [0, 1] {
        let status = serde_json::json!({
            "node_id": Hash::default(), "region": "a", "ready": true, "member_count": 3,
            "record_count": 0, "record_root": Hash::default(), "running_write_count": running_write_count,
            "bytes_sent": {"control": 0, "payload": 0}, "bytes_received": {"control": 0, "payload": 0},
        });
        let poll_counter = Arc::new(tokio::sync::Semaphore::new(0));
        let (poll_sender, poll_receiver) = (poll_counter.clone(), poll_counter);
        let get_status = async move || {
            poll_sender.add_permits(1);
            Json(status)
        };
        let router = Router::new().route("/v1/status", axum::routing::get(get_status)).fallback(
            async move |_: Bytes| {
                drop(poll_receiver.acquire_many(2).await);
                create_push_response()
            },
        );
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        let result =
            push_delta(&create_client(&[&url], Duration::ZERO), Some(Revision::Next)).await;
        assert_eq!(result.is_ok(), running_write_count > 0, "{result:?}");
    }
}

#[tokio::test]
async fn another_cluster_key_is_final_only_if_every_url_has_one() {
    let create_refusal = || {
        let error = ApiError::new(ErrorCode::Unauthenticated, FOREIGN_TOKEN_MESSAGE);
        (StatusCode::UNAUTHORIZED, Json(ErrorResponse { error })).into_response()
    };
    let foreign = start_server(std::iter::repeat_with(create_refusal).take(6)).await;
    let responses = [create_error_response(ErrorCode::Refused), create_push_response()];
    let revocation = create_error_response(ErrorCode::Unauthenticated);
    let server = start_server(responses.into_iter().chain([revocation])).await;
    let (closed_url, _socket) = reserve_closed_port();
    let push_to = async |urls: [&String; 2]| {
        push_delta(&create_client(&urls, Duration::from_secs(30)), None).await
    };

    push_to([&foreign.url, &server.url]).await.unwrap();
    assert!(push_to([&foreign.url, &foreign.url]).await.unwrap_err().is_foreign_token());
    let error = push_to([&foreign.url, &closed_url]).await.unwrap_err();
    assert!(matches!(error, ClientError::Connect { .. }), "{error}");
    assert!(error.to_string().ends_with(FOREIGN_TOKEN_MESSAGE), "{error}");
    let error = push_to([&server.url, &foreign.url]).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Unauthenticated));
    assert_eq!(foreign.requests.lock().unwrap().len(), 5);
}

#[tokio::test]
async fn a_team_write_sends_every_plan_or_fails() {
    let create_plan = |number: u8, omitted_count| TeamPlan {
        contribution_ids: vec![Hash([number; 32])],
        omitted_count,
        ..TeamPlan::default()
    };
    let create_response = |number: u8, omitted_count: u64, write_number: u8| {
        let body = serde_json::json!({
            "team": "a", "contribution_ids": [Hash([number; 32])], "kept_ids": [], "live_in": [],
            "omitted_count": omitted_count, "live_count": 0, "duplicate": false, "replicas": [],
            "write_id": Hash([write_number; 32]),
        });
        Json(body).into_response()
    };
    let write_team = async |second_response| {
        let whole_plan = TeamPlan { next_plans: vec![create_plan(2, 0)], ..create_plan(1, 1) };
        let plans = [create_plan(1, 1), whole_plan].map(|plan| Json(plan).into_response());
        let writes = [create_response(1, 1, 7), second_response, create_response(1, 1, 9)];
        let server = start_server(plans.into_iter().chain(writes)).await;
        let client = create_client(&[&server.url], Duration::ZERO);
        client.write_team(&get_pool(), "a", TeamAction::Retract).await
    };
    let (response, next_write_ids) = write_team(create_response(2, 0, 8)).await.unwrap();
    assert_eq!(next_write_ids, [Hash([8; 32])]);
    assert_eq!(response.contribution_ids, [Hash([1; 32]), Hash([2; 32])]);
    assert_eq!((response.omitted_count, response.write_id), (0, Some(Hash([9; 32]))));
    let error = write_team(create_error_response(ErrorCode::Refused)).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::OutcomeUnknown));
}
