//! Flipped bits. Data is located by its content, so the scenarios do not depend on file names.

use std::{fs, path::PathBuf};

use anyhow::{Result, ensure};
use mergemesh_harness::{
    client::PreparedWrite,
    faults::{Degradation, FaultKind},
    load::wait_until,
};
use mergemesh_types::Hash;

use super::Setup;
use crate::{
    context::{Context, sleep_seconds},
    requests::PROGRESS_TIMEOUT,
    storage::{find_bytes, flip_bit, list_files},
};

pub const DAMAGED_PATHS: [&str; 4] = ["payloads", "records.log", "models", "pools"];

pub fn configure_setup(setup: &mut Setup) {
    // A set this small has no snapshot with the `auto` mask of the other strategies.
    let workload = &mut setup.options.workload;
    workload.recipe.strategy = ["average", "ties"][workload.seed as usize % 2].into();
    setup.use_large_set();
    setup.scrub_often();
}

async fn wait_for_snapshot(context: &Context, node: usize) -> Result<()> {
    let path = context.get_cluster().get_data_directory(node).join("pools");
    wait_until(PROGRESS_TIMEOUT, || async {
        ensure!(!list_files(&path).is_empty(), "precondition: {path:?} has no files");
        Ok(())
    })
    .await
}

/// Bytes that must be stored below `path`.
struct Target {
    path: PathBuf,
    needle: Vec<u8>,
}

impl Target {
    fn new(context: &Context, node: usize, relative_path: &str, needle: &[u8]) -> Self {
        let path = context.get_cluster().get_data_directory(node).join(relative_path);
        Self { path, needle: needle.to_vec() }
    }

    /// Takes the needle from the last tensor of `file`, which is the largest.
    fn for_tensor_data(context: &Context, node: usize, relative_path: &str, file: &[u8]) -> Self {
        Self::new(context, node, relative_path, &file[file.len() - 64..][..32])
    }

    /// An encoded file lacks the bytes of `push`, so its needle comes from a frame in its middle. The
    /// file is the one whose trailer has the payload hash.
    fn for_payload(context: &Context, node: usize, push: &PreparedWrite) -> Self {
        let target = Self::for_tensor_data(context, node, "payloads", &push.body);
        let files = find_bytes(&target.path, &push.payload_hash.0);
        let mut contents = files.iter().filter_map(|(path, _)| fs::read(path).ok());
        match contents.find(|bytes| bytes.starts_with(b"\x89MMESH")) {
            Some(bytes) => Self { needle: bytes[bytes.len() / 2..][..32].to_vec(), ..target },
            None => target,
        }
    }

    fn flip_bit_in_each_copy(&self, context: &Context) -> Result<()> {
        let locations = find_bytes(&self.path, &self.needle);
        ensure!(!locations.is_empty(), "precondition: {:?} lacks the bytes to damage", self.path);
        let (shift, bit_index) = (context.draw_value(0..32), context.draw_value(0..8));
        context.log_step(format!("flip a bit in {locations:?}"));
        for (path, offset) in locations {
            flip_bit(&path, offset + shift, bit_index)?;
        }
        Ok(())
    }

    async fn wait_until_repaired(&self) -> Result<()> {
        wait_until(PROGRESS_TIMEOUT, || async {
            let is_repaired = !find_bytes(&self.path, &self.needle).is_empty();
            ensure!(is_repaired, "the flipped bit in {:?} is not repaired", self.path);
            Ok(())
        })
        .await
    }
}

fn list_stored_targets(context: &Context, node: usize, push: &PreparedWrite) -> [Target; 2] {
    [
        Target::for_payload(context, node, push),
        Target::new(context, node, "records.log", &push.payload_hash.0),
    ]
}

async fn create_model_target(context: &Context, node: usize) -> Result<Target> {
    let path = context.get_client().fleet.format_pool_path("/model");
    let model = context.send_read(node, &path).await?.error_for_status()?.bytes().await?;
    Ok(Target::for_tensor_data(context, node, "models", &model))
}

/// A download may fail, but one that completes must be intact. The checker judges the model.
pub async fn require_intact_downloads(context: &Context, node: usize, push: &PreparedWrite) {
    context.get_client().download_model(node).await;
    let download = async {
        let path = format!("/v1/payloads/{}", push.payload_hash);
        anyhow::Ok(context.send_read(node, &path).await?.error_for_status()?.bytes().await?)
    };
    let is_corrupt = download.await.is_ok_and(|body| Hash::hash_bytes(&body) != push.payload_hash);
    context.require(!is_corrupt, || format!("node {node} served a corrupt payload"));
}

/// Nothing else reads the damaged files, so only the scrub can find them.
async fn require_scrub_repairs(context: &Context, node: usize, push: &PreparedWrite) -> Result<()> {
    let get_corrupt_count = || context.get_metric(node, "corrupt_files_total");
    let previous_count = get_corrupt_count().await?;
    let model_target = create_model_target(context, node).await?;
    for target in list_stored_targets(context, node, push).into_iter().chain([model_target]) {
        target.flip_bit_in_each_copy(context)?;
        target.wait_until_repaired().await?;
    }
    let count = get_corrupt_count().await?;
    context.require(count > previous_count, || format!("node {node} counted no corrupt file"));

    // The content of pools/ is not specified, so a repair shows as a change of the files.
    let pools_path = context.get_cluster().get_data_directory(node).join("pools");
    // Longer than the snapshot interval, so that no pending snapshot replaces the damaged one.
    sleep_seconds(4.0).await;
    let hash_files = || {
        let hash_file = |(path, _)| Hash::hash_bytes(&fs::read(path).unwrap_or_default());
        list_files(&pools_path).into_iter().map(hash_file).collect::<Vec<_>>()
    };
    ensure!(context.flip_bits(node, "pools", 16)? > 0, "precondition: pools/ has no files");
    let damaged_hashes = hash_files();
    wait_until(PROGRESS_TIMEOUT, || async {
        let is_found = hash_files() != damaged_hashes || get_corrupt_count().await? > count;
        ensure!(is_found, "the scrub of node {node} did not find the flipped bits in pools/");
        Ok(())
    })
    .await
}

pub async fn flip_bits_while_running(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let victims = &nodes[..2];
    let degrade = |node| context.record_fault(FaultKind::Degraded(node, Degradation::DiskErrors));
    let _faults = [degrade(victims[0]), degrade(victims[1])];

    // Under load, merges, peers and clients read the damaged files.
    for &node in victims.iter().cycle().take(context.select_by_suite(1, 6)) {
        wait_for_snapshot(context, node).await?;
        let push = context.publish_push(&nodes).await?;
        for relative_path in DAMAGED_PATHS {
            context.flip_bits(node, relative_path, 3)?;
        }
        require_intact_downloads(context, node, &push).await;
        context.publish_write(&push.to_retraction(), &nodes).await?;
        context.wait_until_recovered().await?;
        sleep_seconds(2.0).await;
    }

    context.stop_load().await?;
    let push = context.publish_push(&nodes).await?;
    context.run.wait_until_converged(PROGRESS_TIMEOUT).await?;
    require_scrub_repairs(context, victims[0], &push).await?;

    let [payload_target, _] = list_stored_targets(context, victims[1], &push);
    let targets = [payload_target, create_model_target(context, victims[1]).await?];
    targets.iter().try_for_each(|target| target.flip_bit_in_each_copy(context))?;
    require_intact_downloads(context, victims[1], &push).await;
    for target in targets {
        target.wait_until_repaired().await?;
    }
    context.publish_write(&push.to_retraction(), &nodes).await?;
    context.publish_push(&nodes).await.map(drop)
}

pub async fn flip_bits_while_stopped(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let degrade = |node| context.record_fault(FaultKind::Degraded(node, Degradation::DiskErrors));
    let _faults = [degrade(nodes[0]), degrade(nodes[1]), degrade(nodes[2]), degrade(nodes[3])];
    for (round, &node) in nodes[..4].iter().enumerate() {
        context.sleep_randomly(2.0..4.0).await;
        wait_for_snapshot(context, node).await?;
        let push = context.publish_push(&nodes).await?;
        let retracted_push = context.publish_push(&nodes).await?;
        context.publish_write(&retracted_push.to_retraction(), &nodes).await?;
        let targets = list_stored_targets(context, node, &push);
        context.change_disk(node, |_| {
            targets.iter().try_for_each(|target| target.flip_bit_in_each_copy(context))?;
            Target::new(context, node, "records.log", &retracted_push.payload_hash.0)
                .flip_bit_in_each_copy(context)?;
            let other_paths = [&["pools"][..], &DAMAGED_PATHS, &["members"], &["node-id"]][round];
            other_paths.iter().try_for_each(|path| context.flip_bits(node, path, 3).map(drop))
        })?;
        context.start_nodes(&[node])?;
        context.wait_until_recovered().await?;
        require_intact_downloads(context, node, &push).await;
        for target in targets {
            target.wait_until_repaired().await?;
        }
    }
    Ok(())
}
