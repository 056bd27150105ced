//! `cluster up`.

mod local;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::Subcommand;
pub use local::LocalCluster;
use mergemesh_api::Role;
use mergemesh_client::replace_file;
use serde::Serialize;

use crate::{
    output::{Output, join_values},
    process::listen_for_termination,
};

/// The number of URLs in the printed `MERGEMESH_URL`.
const FAILOVER_URL_COUNT: usize = 3;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Run one process per node on loopback, until interrupted
    Up {
        /// The number of nodes, at least 3
        #[arg(long, value_name = "N")]
        nodes: usize,
        /// The number of regions over which the nodes are spread
        #[arg(long, value_name = "R", default_value_t = 1)]
        regions: usize,
        /// Gets each node's data and log, cluster.key, and cluster.env with the URLs and an admin token.
        /// A cluster that is already there is restarted, and may grow
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
    },
}

#[derive(Serialize)]
struct ClusterDescription<'a> {
    url: &'a str,
    token: &'a str,
    cluster_key_file: &'a Path,
    nodes: &'a [local::LocalNode],
}

pub async fn run_command(command: ClusterCommand, output: Output) -> Result<()> {
    let ClusterCommand::Up { nodes, regions, data_dir } = command;
    let termination = listen_for_termination()?;
    let mut cluster = LocalCluster::spawn_nodes(&data_dir, nodes, regions).await?;
    let result = tokio::select! {
        result = supervise_cluster(&mut cluster, &data_dir, output) => result,
        () = termination => Ok(()),
    };
    result.and(cluster.stop_nodes().await)
}

async fn supervise_cluster(
    cluster: &mut LocalCluster,
    directory: &Path,
    output: Output,
) -> Result<()> {
    cluster.wait_until_ready().await?;
    let urls: Vec<_> =
        cluster.nodes.iter().take(FAILOVER_URL_COUNT).map(|node| &node.url).collect();
    let (url, token) = (&join_values(&urls, ","), &cluster.create_token("admin", Role::Admin)?);
    let exports = format!("export MERGEMESH_URL={url}\nexport MERGEMESH_TOKEN={token}\n");
    let environment_file = directory.join("cluster.env");
    replace_file(&environment_file, exports.as_bytes(), 0o600)
        .with_context(|| format!("cannot write {environment_file:?}"))?;

    let LocalCluster { nodes, cluster_key_file, .. } = &*cluster;
    let mut rows = vec![["NODE", "REGION", "URL", "PID"].map(String::from).to_vec()];
    rows.extend(nodes.iter().map(|node| {
        vec![node.name.clone(), node.region.clone(), node.url.clone(), node.pid.to_string()]
    }));
    output.print_result(&ClusterDescription { url, token, cluster_key_file, nodes }, rows)?;
    output.print_progress(&format!(
        "\nThe cluster is ready. In another shell, source {environment_file:?} or run:\n\n\
         {exports}\nPress Ctrl-C to stop it."
    ))?;
    cluster.report_exits().await?;
    bail!("every node has exited")
}
