//! Which encodings a slot's second push sends, against nodes that only record them.

use std::{fs, path::Path, sync::Arc};

use axum::{
    Json, Router,
    body::{Body, to_bytes},
    http::StatusCode,
    response::IntoResponse,
    routing::{get, post},
};
use mergemesh_api::{ApiError, ErrorCode, ErrorResponse, PushParameters, SlotOutcome};
use mergemesh_client::{Client, ClientConfig, SlotCache, Upload};
use mergemesh_codec::{Base, Container, EncodeOptions};
use mergemesh_tensor::{CheckpointReader, Dtype, Layout, PayloadError, TensorSpec};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use serde_json::json;
use tokio::net::TcpListener;

/// A payload of this many elements is too large to start with its hash.
const ELEMENT_COUNT: u32 = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Encoding {
    Container2,
    Container3,
    Chained,
}

#[derive(Clone, Default)]
struct MockNode {
    reference_unavailable: bool,
    /// The answer to a complete chained body.
    refusal: Option<ApiError>,
}

async fn start_node(node: MockNode, encodings: Arc<Mutex<Vec<Encoding>>>) -> String {
    let duplicates =
        json!({ "may_exist": false, "reference_unavailable": node.reference_unavailable });
    let receive_push = async move |body: Body| {
        let bytes = to_bytes(body, usize::MAX).await.unwrap().to_vec();
        let container = Container::read(&bytes).unwrap();
        let encoding = match container.get_reference() {
            Some(_) => Encoding::Chained,
            None if container.get_header().needs_finalized_fleet() => Encoding::Container3,
            None => Encoding::Container2,
        };
        encodings.lock().push(encoding);
        if let Some(error) = node.refusal.filter(|_| encoding == Encoding::Chained) {
            return (StatusCode::CONFLICT, Json(ErrorResponse { error })).into_response();
        }
        let (mut response, hash) = (json!(SlotOutcome::default()), json!(Hash::hash_bytes(&bytes)));
        let fields = [("contribution_id", hash.clone()), ("payload_hash", hash)];
        let others = [("revision", json!(0)), ("duplicate", json!(false)), ("replicas", json!([]))];
        fields.into_iter().chain(others).for_each(|(name, value)| response[name] = value);
        Json(response).into_response()
    };
    let router = Router::new()
        .route("/v1/pools/chat/duplicates", get(async || Json(duplicates)))
        .route("/v1/pools/chat/contributions", post(receive_push));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

fn write_model(path: &Path, get_value: impl Fn(u32) -> f32) -> Arc<CheckpointReader> {
    let spec =
        TensorSpec { name: "w".into(), dtype: Dtype::F32, shape: vec![ELEMENT_COUNT.into()] };
    let mut bytes = Layout::new(vec![spec]).unwrap().get_header().to_vec();
    bytes.extend((0..ELEMENT_COUNT).flat_map(|index| get_value(index).to_le_bytes()));
    fs::write(path, bytes).unwrap();
    Arc::new(CheckpointReader::open(&[path]).unwrap())
}

/// Pushes two successive deltas to `nodes`, and returns the encodings that they got of the second.
async fn push_successor(nodes: &[MockNode]) -> Vec<Encoding> {
    let (directory, encodings) = (tempfile::tempdir().unwrap(), Arc::<Mutex<Vec<_>>>::default());
    let mut urls = Vec::new();
    for node in nodes {
        urls.push(start_node(node.clone(), encodings.clone()).await);
    }
    let client = Client::new(&ClientConfig::new(urls, "token".into())).unwrap();
    let base = write_model(&directory.path().join("base"), |_| 1.0);
    let base = Base::open(Hash([1; 32]), base).unwrap();
    for step in 0..2 {
        let get_delta = |index| (index % 100 + step * u32::from(index == 0)) as f32 / 128.0;
        let delta = write_model(&directory.path().join("delta"), get_delta);
        let options = EncodeOptions {
            base: Some(base.clone()),
            is_fleet_finalized: true,
            ..Default::default()
        };
        let mut upload = Upload::new(delta, options);
        upload.set_slot_cache(SlotCache::open(directory.path().join("slots/run"), &base));
        encodings.lock().clear();
        let pool = "chat".parse().unwrap();
        client.push_upload(&pool, &PushParameters::default(), &upload).await.unwrap();
    }
    encodings.lock().clone()
}

fn create_refusing_node(code: ErrorCode, message: &str) -> MockNode {
    MockNode { refusal: Some(ApiError::new(code, message)), ..Default::default() }
}

#[tokio::test]
async fn a_node_without_the_reference_gets_no_chained_byte() {
    let node = MockNode { reference_unavailable: true, ..Default::default() };
    assert_eq!(push_successor(&[node]).await, [Encoding::Container3]);
}

#[tokio::test]
async fn a_refused_encoding_is_repeated_against_the_base() {
    let malformed = PayloadError::MalformedEncoding("its checksum does not match".into());
    for node in [
        create_refusing_node(ErrorCode::ReferenceUnavailable, "it was retracted"),
        create_refusing_node(ErrorCode::InvalidPayload, &malformed.to_string()),
    ] {
        assert_eq!(push_successor(&[node]).await, [Encoding::Chained, Encoding::Container2]);
    }
}

#[tokio::test]
async fn a_failover_stays_chained() {
    let nodes = [create_refusing_node(ErrorCode::Refused, "no replica"), MockNode::default()];
    assert_eq!(push_successor(&nodes).await, [Encoding::Chained; 2]);
}
