//! How a large push uses its requests, against a node that only records them.

use std::{collections::HashMap, fs, sync::Arc};

use axum::{
    Json, Router,
    body::{Body, to_bytes},
    extract::{Query, State},
    http::StatusCode,
    routing::{get, post, put},
};
use mergemesh_api::{ApiError, ErrorCode, ErrorResponse, PushParameters, PushResponse};
use mergemesh_client::{Client, ClientConfig, Upload};
use mergemesh_codec::Container;
use mergemesh_tensor::{CheckpointReader, Dtype, Layout, TensorSpec};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tokio::{net::TcpListener, sync::Notify};

const CURRENT_HEAD: Hash = Hash([1; 32]);
const STALE_HEAD: Hash = Hash([2; 32]);

/// It has no striped uploads, like a node whose load balancer sends the other bodies elsewhere.
struct MockNode {
    local_head: Hash,
    push_start: Notify,
    /// The parameters of each push that had a complete container.
    complete_pushes: Mutex<Vec<PushParameters>>,
}

async fn get_head(
    State(node): State<Arc<MockNode>>,
    Query(query): Query<HashMap<String, String>>,
) -> Json<Value> {
    if query.contains_key("local") {
        return Json(json!({ "head": node.local_head }));
    }
    node.push_start.notified().await;
    Json(json!({ "head": CURRENT_HEAD }))
}

async fn receive_push(
    State(node): State<Arc<MockNode>>,
    Query(parameters): Query<PushParameters>,
    body: Body,
) -> Json<PushResponse> {
    node.push_start.notify_one();
    let bytes = to_bytes(body, usize::MAX).await.unwrap_or_default();
    if Container::read(&bytes.to_vec()).is_err() {
        return std::future::pending().await;
    }
    node.complete_pushes.lock().push(parameters);
    let (contribution_id, payload_hash, revision, outcome, duplicate, replicas, replica_regions) =
        Default::default();
    Json(PushResponse {
        contribution_id,
        payload_hash,
        revision,
        outcome,
        duplicate,
        replicas,
        replica_regions,
    })
}

/// Pushes `element_count` incompressible elements to a slot, and returns the complete pushes.
async fn push_to_slot(local_head: Hash, element_count: usize) -> Vec<PushParameters> {
    let (push_start, complete_pushes) = Default::default();
    let node = Arc::new(MockNode { local_head, push_start, complete_pushes });
    let refuse_body = async || {
        let error = ApiError::new(ErrorCode::NotFound, "no push expects this body");
        (StatusCode::NOT_FOUND, Json(ErrorResponse { error }))
    };
    let router = Router::new()
        .route("/v1/pools/chat/head", get(get_head))
        .route("/v1/pools/chat/duplicates", get(async || Json(json!({ "may_exist": false }))))
        .route("/v1/pools/chat/contributions", post(receive_push))
        .route("/v1/uploads/{upload_id}/{index}", put(refuse_body));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router.with_state(node.clone())).into_future());

    let spec = TensorSpec { name: "w".into(), dtype: Dtype::F32, shape: vec![2 << 20] };
    let mut elements = vec![0; 8 << 20];
    StdRng::seed_from_u64(1).fill_bytes(&mut elements[..4 * element_count]);
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, [Layout::new(vec![spec]).unwrap().get_header(), &elements].concat()).unwrap();
    let source = Arc::new(CheckpointReader::open(&[&file]).unwrap());
    let client = Client::new(&ClientConfig::new(vec![url], "token".into())).unwrap();
    let parameters = PushParameters { slot: Some("run".into()), ..Default::default() };
    let upload = Upload::new(source, Default::default());
    client.push_upload(&"chat".parse().unwrap(), &parameters, &upload).await.unwrap();
    node.complete_pushes.lock().clone()
}

#[tokio::test]
async fn an_upload_starts_before_its_head_is_confirmed_and_never_completes_with_a_stale_one() {
    for local_head in [CURRENT_HEAD, STALE_HEAD] {
        let pushes = push_to_slot(local_head, 400_000).await;
        assert_eq!(pushes.iter().map(|push| push.head).collect::<Vec<_>>(), [Some(CURRENT_HEAD)]);
    }
}

#[tokio::test]
async fn an_upload_uses_one_connection_if_the_node_does_not_get_the_others() {
    let pushes = push_to_slot(CURRENT_HEAD, 2 << 20).await;
    assert_eq!(pushes.iter().map(|push| push.upload_id).collect::<Vec<_>>(), [None]);
}
