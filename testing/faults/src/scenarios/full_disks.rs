//! What takes the last space of a disk must not stop retractions.

use std::{fs, process::Output};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use reqwest::{Method, header::CONNECTION};

use super::Setup;
use crate::{
    api::{
        Entropy, Reply, encode_random_tensors, encode_tensors, get_reply, read_reply, send_request,
    },
    context::{Context, sleep_seconds},
};

const MIB: u64 = 1 << 20;
/// Exceeds a connection's socket buffers, and the records' share of the reserve.
const MODEL_MIB: u64 = 16;
const ELEMENT_COUNT: usize = (MODEL_MIB * MIB) as usize / size_of::<f32>();
const POOL_PATH: &str = "/v1/pools/large";

pub fn configure_three_nodes(setup: &mut Setup) {
    (setup.cluster.node_count, setup.cluster.region_count) = (3, 1);
    setup.has_simulated_disks = true;
    setup.options.workload.delta_size = 64_000;
}

pub fn configure_four_nodes(setup: &mut Setup) {
    configure_three_nodes(setup);
    setup.cluster.node_count = 4;
}

/// As a delta, it takes `MODEL_MIB` on every disk.
fn encode_large_tensors(seed: usize) -> Bytes {
    encode_random_tensors(seed as u64, Entropy::High, &[("weight", ELEMENT_COUNT), ("bias", 1)])
}

/// A node stores it in about 6 MiB.
fn encode_compressible_tensor(seed: u64) -> Bytes {
    encode_random_tensors(seed, Entropy::Low, &[("weight", ELEMENT_COUNT)])
}

fn encode_small_tensor(value: usize) -> Bytes {
    encode_tensors(value as f32, &[("bias", 1)])
}

async fn send_push(context: &Context, node: usize, delta: Bytes) -> Result<Reply> {
    let (fleet, path) = (&context.get_client().fleet, format!("{POOL_PATH}/contributions"));
    send_request(fleet, node, Method::POST, &path, delta).await
}

async fn wait_for_count(context: &Context, nodes: &[usize], count: usize) -> Result<()> {
    let is_expected = |reply: &Reply| reply.body["contribution_count"] == count;
    context.wait_for_replies(nodes, &format!("{POOL_PATH}/version"), is_expected).await.map(drop)
}

/// Stops the load, and returns the paths of the new pool's contributions once they are published.
async fn create_large_pool(
    context: &Context,
    delta_count: usize,
    encode_delta: fn(usize) -> Bytes,
) -> Result<Vec<String>> {
    context.stop_load().await?;
    let path = format!("{POOL_PATH}?strategy=task_arithmetic");
    context.save_request(0, Method::PUT, &path, encode_large_tensors(0)).await?;
    let (path, mut paths) = (format!("{POOL_PATH}/contributions"), Vec::new());
    for value in 1..=delta_count {
        let reply = context.save_request(0, Method::POST, &path, encode_delta(value)).await?;
        paths.push(format!("{path}/{}", reply.get_string("contribution_id")?));
    }
    wait_for_count(context, &context.list_nodes(), delta_count).await.map(|()| paths)
}

/// Restarts `node`, which deletes its cached models, and leaves `free_size` bytes beside its reserve.
async fn limit_disk(context: &Context, node: usize, free_size: u64) -> Result<()> {
    context.kill_nodes(&[node])?;
    context.start_nodes(&[node])?;
    context.wait_for_replies(&[node], "/readyz", Reply::is_success).await?;
    // An upload completes the reserve. This one is invalid at its end, and leaves nothing.
    send_push(context, node, encode_large_tensors(0).slice(..1000)).await?;
    // The kernel releases that file in the background, which would add its size to the free space.
    sleep_seconds(1.0).await;
    context.limit_free_size(node, Some(free_size));
    Ok(())
}

async fn wait_until_unready(context: &Context, node: usize, cause: &str) -> Result<()> {
    let has_cause = |reply: &Reply| reply.status == 503 && reply.body.to_string().contains(cause);
    context.wait_for_replies(&[node], "/readyz", has_cause).await.map(drop)
}

/// Other nodes accept more records than the full one can store.
pub async fn exhaust_reserve_with_records(context: &Context) -> Result<()> {
    let (paths, fleet) =
        (create_large_pool(context, 2, encode_large_tensors).await?, &context.get_client().fleet);
    let pool_path = "/v1/pools/small?strategy=average";
    context.save_request(1, Method::PUT, pool_path, encode_small_tensor(0)).await?;
    context.wait_for_replies(&[0], "/v1/pools/small/version", Reply::is_success).await?;
    let push_path = &format!("/v1/pools/small/contributions?label={}", "x".repeat(1000));
    for (round, path) in paths.iter().enumerate() {
        limit_disk(context, 0, 0).await?;
        let push_delta = |index: usize| async move {
            let delta = encode_small_tensor(1 + index);
            send_request(fleet, 1 + index % 3, Method::POST, push_path, delta).await.map(drop)
        };
        // 5.5 MB of records.
        let pushes = stream::iter(5000 * round..5000 * (round + 1)).map(push_delta);
        pushes.buffer_unordered(48).try_collect::<()>().await?;
        wait_until_unready(context, 0, "the disk is full").await?;
        // In the second round, the node must find the retraction by anti-entropy, before its catch-up.
        let stopped_nodes = &[0][..round];
        context.kill_nodes(stopped_nodes)?;
        context.delete_resource(1, path).await?;
        context.start_nodes(stopped_nodes)?;
        // The freed space suffices for the records and the models, whose causes would precede this one.
        let lacks_only_payloads = |reply: &Reply| {
            reply.is_success() || reply.body.to_string().contains("omit a live contribution")
        };
        context.wait_for_replies(&[0], "/readyz", lacks_only_payloads).await?;
        wait_for_count(context, &[0], 1 - round).await?;
        context.limit_free_size(0, None);
        let is_complete = |reply: &Reply| reply.body["contribution_count"] == 5000 * (round + 1);
        context.wait_for_replies(&[0], "/v1/pools/small/version", is_complete).await?;
        context.wait_for_replies(&[0], "/readyz", Reply::is_success).await?;
    }
    context.wait_until_recovered().await
}

/// A stalled download, a new pool, and the loss of the reserve each take the next model's space.
/// The retracted deltas are small, so they free none.
pub async fn exhaust_reserve_with_models(context: &Context) -> Result<()> {
    let paths = create_large_pool(context, 8, encode_small_tensor).await?;
    let retract_delta = async |index: usize| {
        context.delete_resource(1, &paths[index]).await?;
        wait_for_count(context, &[0, 1], paths.len() - index - 1).await
    };
    limit_disk(context, 0, 0).await?;
    let fleet = &context.get_client().fleet;
    let model_path = format!("{POOL_PATH}/model");
    let start_download = async |node| {
        let request = fleet.build_request(Method::GET, node, &model_path, None);
        // A download grows its connection's receive buffer, up to more than the model's size. A
        // later one on that connection would not stall.
        request.header(CONNECTION, "close").send().await?.error_for_status()
    };
    let (download, expected) = (start_download(0).await?, start_download(1).await?.bytes().await?);
    retract_delta(0).await?;
    ensure!(download.bytes().await? == expected, "the stalled download has other bytes");

    // Downloads hold both model files, so the older one must end, and only that one.
    for index in [1, 3] {
        let (older_download, older_bytes) =
            (start_download(0).await?, start_download(1).await?.bytes().await?);
        retract_delta(index).await?;
        let (newer_download, expected) =
            (start_download(0).await?, start_download(1).await?.bytes().await?);
        retract_delta(index + 1).await?;
        if let Ok(bytes) = older_download.bytes().await {
            // With reflinks, these models share nearly all their blocks.
            ensure!(!context.xfs_disks.is_empty(), "precondition: the download kept its model");
            ensure!(bytes == older_bytes, "the older download has other bytes");
        }
        ensure!(newer_download.bytes().await? == expected, "the newer download has other bytes");
    }

    // The disk has room for the new pool's base only.
    limit_disk(context, 0, (MODEL_MIB + 1) * MIB).await?;
    let path = "/v1/pools/new?strategy=average";
    let reply = send_request(fleet, 0, Method::PUT, path, encode_large_tensors(100)).await?;
    context.require(reply.has_error_code("disk_full"), || {
        format!("a pool without room got {reply:?}")
    });
    context.save_request(1, Method::PUT, path, encode_large_tensors(100)).await?;
    wait_until_unready(context, 0, "the disk is full").await?;
    retract_delta(5).await?;
    context.limit_free_size(0, None);
    context.wait_for_replies(&[0], "/readyz", Reply::is_success).await?;
    context.wait_for_replies(&[0], "/v1/pools/new/version", Reply::is_success).await?;

    // The disk has room for the records' share and for one model of each pool.
    context.change_disk(0, |directory| {
        fs::remove_dir_all(directory.join("models"))?;
        Ok(fs::remove_file(directory.join("reserve"))?)
    })?;
    context.limit_free_size(0, Some((2 * MODEL_MIB + 7) * MIB));
    context.start_nodes(&[0])?;
    wait_for_count(context, &[0], 2).await?;
    retract_delta(6).await?;
    retract_delta(7).await?;
    wait_for_count(context, &[1], 0).await?;
    let expected = start_download(1).await?.bytes().await?;
    ensure!(start_download(0).await?.bytes().await? == expected, "the overwritten model is wrong");
    context.limit_free_size(0, None);
    context.wait_until_recovered().await
}

/// Six clients compete for the room of four deltas.
pub async fn compete_for_space(context: &Context) -> Result<()> {
    const DELTA_COUNT: usize = 4;
    const ATTEMPT_COUNT: usize = 8;
    let nodes = context.list_nodes();
    create_large_pool(context, 0, encode_small_tensor).await?;
    for &node in &nodes {
        limit_disk(context, node, (DELTA_COUNT as u64 * MODEL_MIB + 4) * MIB).await?;
    }
    let push_repeatedly = |client_index: usize| async move {
        // Concurrent uploads of one team would exceed its share of the disk, and get `overloaded`.
        let (fleet, team) = (&context.get_client().fleet, Some(client_index));
        let path = format!("{POOL_PATH}/contributions");
        for attempt in 0..ATTEMPT_COUNT {
            let delta = encode_large_tensors(1 + client_index * ATTEMPT_COUNT + attempt);
            let request = fleet.build_request(Method::POST, client_index % 3, &path, team);
            let reply = read_reply(request.body(delta)).await?;
            context.log_step(format!("client {client_index}: {} {}", reply.status, reply.body));
            if reply.is_success() {
                return Ok(1);
            }
            ensure!(reply.has_error_code("disk_full"), "a push without room got {reply:?}");
            sleep_seconds(0.3).await;
        }
        Ok(0)
    };
    let saved_count: usize = try_join_all((0..6).map(push_repeatedly)).await?.into_iter().sum();
    ensure!(
        saved_count == DELTA_COUNT,
        "{saved_count} pushes were saved, with room for {DELTA_COUNT}"
    );
    wait_for_count(context, &nodes, DELTA_COUNT).await?;

    // Only the replicas lack space.
    context.limit_free_size(0, None);
    let reply = send_push(context, 0, encode_large_tensors(1000)).await?;
    ensure!(reply.has_error_code("disk_full"), "a push without replicas got {reply:?}");
    context.limit_all_free_sizes(None);
    context.wait_until_recovered().await
}

/// A run pushes three times as many checkpoints as the disks have room for.
pub async fn replace_on_full_disks(context: &Context) -> Result<()> {
    const FREE_DELTA_COUNT: u64 = 4;
    let nodes = context.list_nodes();
    create_large_pool(context, 0, encode_small_tensor).await?;
    let pinned_digest = push_checkpoint(context, 1).await?;
    context.save_request(0, Method::PUT, &format!("{POOL_PATH}/pins/first"), Bytes::new()).await?;
    let evicted_digest = push_checkpoint(context, 2).await?;
    for &node in &nodes {
        limit_disk(context, node, (FREE_DELTA_COUNT * MODEL_MIB + 4) * MIB).await?;
    }
    for value in 3..3 + 3 * FREE_DELTA_COUNT as usize {
        push_checkpoint(context, value).await?;
    }
    let reply = send_rollback(context, &evicted_digest).await?;
    ensure!(reply.has_error_code("version_gone"), "a rollback to an evicted version got {reply:?}");
    let digest = wait_for_write(context, send_rollback(context, &pinned_digest).await?).await?;
    ensure!(digest == pinned_digest, "the rollback to the pin gave version {digest}");
    context.limit_all_free_sizes(None);
    context.wait_until_recovered().await
}

/// The spare model file shares most blocks with the served one, if the file system has reflinks.
/// The retraction changes every chunk, and frees no space.
pub async fn overwrite_spare_model(context: &Context) -> Result<()> {
    let encode_delta = |value| match value {
        1 => encode_tensors(1.0, &[("weight", ELEMENT_COUNT)]),
        _ => encode_small_tensor(value),
    };
    let paths = create_large_pool(context, 1, encode_delta).await?;
    for value in 2..=5 {
        ensure!(send_push(context, 1, encode_delta(value)).await?.is_success(), "a push failed");
        wait_for_count(context, &[0], value).await?;
    }
    context.limit_free_size(0, Some(0));
    context.delete_resource(1, &paths[0]).await?;
    wait_for_count(context, &[0], 4).await?;
    context.limit_free_size(0, None);
    context.wait_until_recovered().await
}

/// Pushes a checkpoint to one slot, and returns the digest once every node serves it.
async fn push_checkpoint(context: &Context, value: usize) -> Result<String> {
    let (fleet, path) =
        (&context.get_client().fleet, format!("{POOL_PATH}/contributions?slot=run"));
    let reply = send_request(fleet, value % 3, Method::POST, &path, encode_large_tensors(value));
    wait_for_write(context, reply.await?).await
}

async fn wait_for_write(context: &Context, reply: Reply) -> Result<String> {
    ensure!(reply.is_success(), "a write that fits after an eviction got {reply:?}");
    let path = format!("{POOL_PATH}/wait?scope=fleet&write={}", reply.get_string("write_id")?);
    context.wait_for_replies(&[0], &path, |reply| reply.body["complete"] == true).await?;
    let fleet = &context.get_client().fleet;
    get_reply(fleet, 0, &format!("{POOL_PATH}/version")).await?.get_string("set_digest")
}

async fn send_rollback(context: &Context, digest: &str) -> Result<Reply> {
    let path = format!("{POOL_PATH}/rollback?version={digest}");
    context.complete_request(0, Method::POST, &path, Bytes::new()).await
}

/// Runs `mergemesh push` through node 0, which encodes the delta and so knows no size at first.
async fn run_push_command(context: &Context, delta: Bytes) -> Result<Output> {
    let (fleet, directory) = (&context.get_client().fleet, context.get_cluster().get_directory());
    fs::write(directory.join("delta.safetensors"), delta)?;
    let mut command =
        context.build_product_command(&["push", "large", "delta.safetensors", "--force"]);
    command.args(["--retry-timeout", "0s"]);
    command.current_dir(directory).env("MERGEMESH_CACHE_DIR", directory.join("cache"));
    command
        .env("MERGEMESH_URL", &fleet.nodes[0].url)
        .env("MERGEMESH_TOKEN", context.create_token()?.0);
    Ok(tokio::task::spawn_blocking(move || command.output()).await??)
}

/// Writes that cannot fit evict nothing, and an upload of unknown size that can fit is saved.
pub async fn refuse_without_eviction(context: &Context) -> Result<()> {
    let (nodes, fleet) = (context.list_nodes(), &context.get_client().fleet);
    create_large_pool(context, 0, encode_small_tensor).await?;
    let (path, mut payload_paths) = (format!("{POOL_PATH}/contributions?slot=run"), Vec::new());
    // The replaced payloads take 6 MiB and a few bytes.
    for delta in [encode_compressible_tensor(1), encode_small_tensor(1), encode_small_tensor(2)] {
        let reply = context.save_request(0, Method::POST, &path, delta).await?;
        payload_paths.push(format!("/v1/payloads/{}", reply.get_string("payload_hash")?));
        wait_for_write(context, reply).await?;
    }
    for &node in &nodes {
        limit_disk(context, node, 4 * MIB).await?;
    }
    let output = run_push_command(context, encode_large_tensors(2)).await?;
    let is_refused = String::from_utf8_lossy(&output.stdout).contains("disk_full");
    ensure!(is_refused, "a push without room gave {output:?}");
    // The base alone would fit after an eviction.
    let base = encode_random_tensors(3, Entropy::High, &[("weight", ELEMENT_COUNT / 2)]);
    let reply = send_request(fleet, 0, Method::PUT, "/v1/pools/new?strategy=average", base).await?;
    ensure!(reply.has_error_code("disk_full"), "a pool without room got {reply:?}");
    for &node in &nodes {
        let reply = get_reply(fleet, node, &payload_paths[0]).await?;
        ensure!(reply.is_success(), "node {node} has evicted a payload for a refused write");
    }
    let output = run_push_command(context, encode_compressible_tensor(4)).await?;
    ensure!(output.status.success(), "a push that fits after an eviction gave {output:?}");
    let reply = get_reply(fleet, 0, &payload_paths[0]).await?;
    ensure!(!reply.is_success(), "precondition: the push needed no eviction");
    context.limit_all_free_sizes(None);
    context.wait_until_recovered().await
}

/// Stalled downloads of each version fill the disks. They end before any payload is evicted.
pub async fn stall_downloads_of_each_version(context: &Context) -> Result<()> {
    /// Four times the base and the live payload.
    const MAX_HEADROOM_MODEL_COUNT: u64 = 8;
    /// The payloads fit beside the headroom. The downloads exceed the remaining space by 5 models.
    const PUSH_COUNT: u64 = 6 + MAX_HEADROOM_MODEL_COUNT;
    const FREE_MODEL_COUNT: u64 = PUSH_COUNT + 1 + MAX_HEADROOM_MODEL_COUNT;
    let (nodes, fleet) = (context.list_nodes(), &context.get_client().fleet);
    create_large_pool(context, 0, encode_small_tensor).await?;
    let first_digest = push_checkpoint(context, 1).await?;
    for &node in &nodes {
        limit_disk(context, node, (FREE_MODEL_COUNT * MODEL_MIB + 4) * MIB).await?;
    }
    let mut downloads = Vec::new();
    for value in 2..2 + PUSH_COUNT as usize {
        for &node in &nodes {
            let request =
                fleet.build_request(Method::GET, node, &format!("{POOL_PATH}/model"), None);
            downloads.push(request.send().await?.error_for_status()?);
        }
        push_checkpoint(context, value).await?;
    }
    let digest = wait_for_write(context, send_rollback(context, &first_digest).await?).await?;
    ensure!(digest == first_digest, "the rollback gave version {digest}");
    let oldest = downloads.swap_remove(0);
    ensure!(oldest.bytes().await.is_err(), "precondition: the oldest download kept its model");
    context.limit_all_free_sizes(None);
    context.wait_until_recovered().await
}

/// A node that cannot store a retraction stops serving its pool, and only that pool.
pub async fn fail_to_store_retraction(context: &Context) -> Result<()> {
    let paths = create_large_pool(context, 1, encode_small_tensor).await?;
    let fault = context.fail_syncs(0, 1.0);
    context.delete_resource(1, &paths[0]).await?;
    wait_until_unready(context, 0, "writing the record log fails").await?;
    let is_withdrawn = |reply: &Reply| reply.body.to_string().contains("cannot store a retraction");
    context.wait_for_replies(&[0], &format!("{POOL_PATH}/model"), is_withdrawn).await?;
    let status = context.get_pool_status_code(0, "/version").await?;
    context.require(status == 200, || format!("another pool's version has status {status}"));
    drop(fault);
    wait_for_count(context, &[0], 0).await?;
    context.wait_for_replies(&[0], "/readyz", Reply::is_success).await?;
    context.wait_until_recovered().await
}
