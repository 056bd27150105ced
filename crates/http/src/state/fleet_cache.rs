//! The cached status of the fleet.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use mergemesh_api::ApiError;
use mergemesh_node::Node;
use tokio::sync::Mutex;

/// A query involves every node, so a larger fleet is queried less often.
const CACHE_TIME_PER_NODE: Duration = Duration::from_millis(10);

const MIN_CACHE_TIME: Duration = Duration::from_secs(2);

/// The last query's JSON or error, with its expiry. Concurrent requests share one query.
#[derive(Default)]
pub(crate) struct FleetCache(Arc<Mutex<Option<CacheEntry>>>);

type CacheEntry = (Result<Bytes, ApiError>, Instant);

impl FleetCache {
    pub async fn get_json(&self, node: Node) -> Result<Bytes, ApiError> {
        let mut entry = self.0.clone().lock_owned().await;
        if let Some((result, _)) = entry.as_ref().filter(|(_, expiry)| Instant::now() < *expiry) {
            return result.clone();
        }
        // In its own task, the query fills the cache even if this client disconnects.
        let query = tokio::spawn(async move {
            let status = node.create_fleet_status().await;
            let node_count = status.as_ref().map_or(0, |status| status.nodes.len() as u32);
            let expiry = Instant::now() + MIN_CACHE_TIME.max(CACHE_TIME_PER_NODE * node_count);
            let encode_json = |status| serde_json::to_vec(&status).expect("API types serialize");
            entry.insert((status.map(encode_json).map(Bytes::from), expiry)).0.clone()
        });
        query.await.expect("the fleet query panicked")
    }
}
