//! `demo`: the main job on a temporary local cluster.

mod synthetic;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_api::{ErrorCode, PoolAddress, PushParameters, PushResponse, RecipeParameters, Role};
use mergemesh_client::{Client, DownloadedModel};
use mergemesh_types::Hash;
use rand::seq::{SliceRandom, index::sample};
use serde::Serialize;
use serde_json::json;
use synthetic::write_random_checkpoint;
use tokio::time::{sleep, timeout};

use crate::{cluster::LocalCluster, output::Output, process::run_until_terminated};

const POOL_NAME: &str = "demo";
const DELTA_COUNT: usize = 6;
const PUSHES_PER_DELTA: usize = 2;
const CONCURRENT_PUSH_COUNT: usize = 3;
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Args)]
pub struct DemoArguments {
    /// The number of nodes, at least 3
    #[arg(long, value_name = "N", default_value_t = 6)]
    nodes: usize,
    /// The number of regions over which the nodes are spread
    #[arg(long, value_name = "R", default_value_t = 3)]
    regions: usize,
}

#[derive(Serialize)]
struct NodeResult {
    name: String,
    region: String,
    #[serde(flatten)]
    model: DownloadedModel,
}

struct Demo<'a> {
    cluster: &'a LocalCluster,
    directory: &'a Path,
    pool: PoolAddress,
    output: Output,
}

pub async fn run_demo(arguments: DemoArguments, output: Output) -> Result<()> {
    let DemoArguments { nodes, regions } = arguments;
    let temporary_directory = tempfile::Builder::new().prefix("mergemesh-demo-").tempdir()?;
    let directory = temporary_directory.path();
    let mut cluster = LocalCluster::spawn_nodes(directory, nodes, regions).await?;
    let result = run_until_terminated(async {
        output.print_progress(&format!("Starting {nodes} node processes in {regions} regions"))?;
        cluster.wait_until_ready().await?;
        Demo { cluster: &cluster, directory, pool: POOL_NAME.parse()?, output }.run_steps().await
    })
    .await;
    result.and(cluster.stop_nodes().await)
}

impl Demo<'_> {
    async fn run_steps(&self) -> Result<()> {
        self.create_pool().await?;
        let mut contribution_ids = self.push_deltas().await?;
        let retracted_id = contribution_ids.pop_first().context("no delta was pushed")?;
        self.retract_contribution(&retracted_id).await?;

        self.output.print_progress("Downloading and hashing every node's model\n")?;
        let mut results = Vec::new();
        for (index, node) in self.cluster.nodes.iter().enumerate() {
            let model = self.download_final_model(index, &contribution_ids).await;
            let model = model.with_context(|| node.name.clone())?;
            results.push(NodeResult {
                name: node.name.clone(),
                region: node.region.clone(),
                model,
            });
        }
        let mut rows =
            vec![["NODE", "REGION", "SET DIGEST", "MODEL HASH"].map(String::from).into()];
        rows.extend(results.iter().map(|NodeResult { name, region, model }| {
            let hashes = [model.set_digest, model.model_hash].map(|hash| hash.to_string());
            [name.clone(), region.clone()].into_iter().chain(hashes).collect()
        }));
        self.output.print_result(&json!({"nodes": results}), rows)?;
        check_agreement(&results)?;
        self.output.print_progress(&format!(
            "\nOK: all {} nodes serve the byte-identical merge of {} contributions.",
            results.len(),
            contribution_ids.len()
        ))
    }

    async fn create_pool(&self) -> Result<()> {
        self.output.print_progress("Creating a pool: TIES at density 0.2 on a 10 MB base")?;
        let base_path = self.directory.join("base.safetensors");
        write_random_checkpoint(&base_path, 1.0)?;
        let (strategy, density) = (Some("ties".to_owned()), Some("0.2".to_owned()));
        let parameters = RecipeParameters { strategy, density, ..Default::default() };
        let client = self.cluster.create_client(0, "admin", Role::Admin)?;
        client.create_pool(POOL_NAME, &parameters, &base_path, None).await?;
        for index in 0..self.cluster.nodes.len() {
            let client = self.cluster.create_client(index, "reader", Role::Read)?;
            self.wait_for_set(&client, &BTreeSet::new()).await?;
        }
        Ok(())
    }

    fn get_delta_path(&self, delta_index: usize) -> PathBuf {
        self.directory.join(format!("delta-{delta_index}.safetensors"))
    }

    /// Returns the ids of the contributions.
    async fn push_deltas(&self) -> Result<BTreeSet<Hash>> {
        self.output.print_progress(&format!(
            "Pushing {DELTA_COUNT} deltas of 10 MB in random order, each through \
             {PUSHES_PER_DELTA} different nodes"
        ))?;
        let mut pushes = Vec::new();
        for delta_index in 0..DELTA_COUNT {
            write_random_checkpoint(&self.get_delta_path(delta_index), 0.01)?;
            let node_indexes = sample(&mut rand::rng(), self.cluster.nodes.len(), PUSHES_PER_DELTA);
            pushes.extend(node_indexes.iter().map(|node_index| (delta_index, node_index)));
        }
        pushes.shuffle(&mut rand::rng());
        let contribution_ids: BTreeSet<_> = stream::iter(pushes)
            .map(|(delta_index, node_index)| self.push_delta(delta_index, node_index))
            .buffer_unordered(CONCURRENT_PUSH_COUNT)
            .try_collect()
            .await?;
        let id_count = contribution_ids.len();
        ensure!(id_count == DELTA_COUNT, "{DELTA_COUNT} deltas got {id_count} contribution ids");
        Ok(contribution_ids)
    }

    async fn push_delta(&self, delta_index: usize, node_index: usize) -> Result<Hash> {
        let team = format!("team-{delta_index}");
        let client = self.cluster.create_client(node_index, &team, Role::Write)?;
        let (parameters, path) = (PushParameters::default(), self.get_delta_path(delta_index));
        let PushResponse { contribution_id, duplicate, replicas, .. } =
            client.push_contribution(&self.pool, &parameters, &path).await?;
        self.output.print_progress(&format!(
            "  delta-{delta_index} through node-{node_index}: contribution {contribution_id:.12}, \
             durable on {} nodes{}",
            replicas.len(),
            if duplicate { " (duplicate)" } else { "" }
        ))?;
        Ok(contribution_id)
    }

    async fn retract_contribution(&self, contribution_id: &Hash) -> Result<()> {
        let node_index = rand::random_range(0..self.cluster.nodes.len());
        let line =
            format!("Retracting contribution {contribution_id:.12} through node-{node_index}");
        self.output.print_progress(&line)?;
        let client = self.cluster.create_client(node_index, "admin", Role::Admin)?;
        client.retract_contribution(&self.pool, contribution_id, None).await?;
        Ok(())
    }

    async fn download_final_model(
        &self,
        node_index: usize,
        expected_ids: &BTreeSet<Hash>,
    ) -> Result<DownloadedModel> {
        let client = self.cluster.create_client(node_index, "reader", Role::Read)?;
        self.wait_for_set(&client, expected_ids).await?;
        Ok(client
            .download_model(
                &self.pool,
                &Default::default(),
                // A download is skipped if its output already has the version.
                &self.directory.join(format!("model-{node_index}.safetensors")),
            )
            .await?)
    }

    /// Waits until the client's node serves exactly `expected_ids`.
    async fn wait_for_set(&self, client: &Client, expected_ids: &BTreeSet<Hash>) -> Result<()> {
        let poll_manifest = async {
            loop {
                match client.get_manifest(&self.pool, &Default::default()).await {
                    Ok(manifest) => {
                        let ids = manifest.contributions.iter().map(|entry| &entry.contribution_id);
                        if ids.eq(expected_ids) {
                            return Ok(());
                        }
                    }
                    Err(error) if error.get_code() == Some(ErrorCode::PoolNotFound) => {}
                    Err(error) => bail!(error),
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(CONVERGENCE_TIMEOUT, poll_manifest).await.with_context(|| {
            format!("the set {expected_ids:?} is not served after {CONVERGENCE_TIMEOUT:?}")
        })?
    }
}

fn check_agreement(results: &[NodeResult]) -> Result<()> {
    for [first, second] in results.array_windows() {
        let (first_name, second_name) = (&first.name, &second.name);
        ensure!(
            first.model == second.model,
            "{first_name} and {second_name} serve different models"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fails_if_a_digest_or_a_model_hash_differs() {
        let check_last_node = |digest: u8, hash: u8| {
            check_agreement(&[(0, 0), (0, 0), (digest, hash)].map(|(digest, hash)| {
                let (set_digest, model_hash) = (Hash([digest; 32]), Hash([hash; 32]));
                let model =
                    DownloadedModel { set_digest, model_hash, size: 1, ..Default::default() };
                NodeResult { name: String::new(), region: String::new(), model }
            }))
        };
        assert!(check_last_node(0, 0).is_ok());
        assert!(check_last_node(1, 0).is_err());
        assert!(check_last_node(0, 1).is_err());
    }
}
