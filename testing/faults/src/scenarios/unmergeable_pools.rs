//! Pools that this release cannot interpret. Their records are appended to a stopped node's log.

use std::{fs::File, io::Write};

use anyhow::Result;
use mergemesh_crdt::{Operation, PoolDefinition, Record};
use mergemesh_types::{BlobRef, Hash};

use crate::{
    api::{Reply, encode_constant_tensor},
    context::Context,
};

/// Restarts node 0 with `record` in its log, from where it spreads to the others.
fn inject_record(context: &Context, record: &Record) -> Result<()> {
    let bytes = record.as_bytes();
    let size = (bytes.len() as u32).to_le_bytes();
    let frame = [b"\xFFREC", &size[..], &record.get_id().0[..8], bytes].concat();
    context.kill_nodes(&[0])?;
    let path = context.get_cluster().get_data_directory(0).join("records.log");
    File::options().append(true).open(path)?.write_all(&frame)?;
    context.start_nodes(&[0])
}

/// Every node says that `pool` needs an upgrade, and is ready, also after a restart.
async fn require_only_pool_stops(context: &Context, pool: &str) -> Result<()> {
    let nodes = context.list_nodes();
    let path = format!("/v1/pools/{pool}/model");
    let says_upgrade = |reply: &Reply| reply.body["error"].to_string().contains("upgrade");
    context.wait_for_replies(&nodes, &path, says_upgrade).await?;
    context.wait_for_replies(&nodes, "/readyz", Reply::is_success).await?;
    context.publish_push(&nodes).await.map(drop)
}

pub async fn stop_pools_of_newer_release(context: &Context) -> Result<()> {
    let recipe_hash = context.create_sum_pool(0, "sum", 0.0).await?.get_string("recipe_hash")?;
    let path = "/v1/pools/sum/contributions";
    let push = context.save_request(0, reqwest::Method::POST, path, encode_constant_tensor(1.0));
    let hash: Hash = push.await?.get_string("payload_hash")?.parse()?;
    let response = context.send_read(0, &format!("/v1/payloads/{hash}")).await?;
    let base = BlobRef { hash, size: response.bytes().await?.len() as u64 };
    let recipe = [&b"mergemesh recipe"[..], &u32::MAX.to_le_bytes()].concat();
    let definition = PoolDefinition { name: "newer".into(), recipe, base, generation: 0 };
    inject_record(context, &Record::new(0, &Operation::CreatePool(definition)))?;
    require_only_pool_stops(context, "newer").await?;
    context.wait_for_model(&context.list_nodes(), "sum", 1.0).await?;

    let recipe_hash: Hash = recipe_hash.parse()?;
    let pool_id = Hash::hash_parts(&[b"mergemesh pool v1\0", &recipe_hash.0, &[0; 4], b"sum"]);
    // Timestamp 0, kind 127 and the pool id.
    inject_record(context, &Record::from_bytes(&[&[0, 127], &pool_id.0[..]].concat()))?;
    require_only_pool_stops(context, "sum").await?;
    context.wait_until_recovered().await
}
