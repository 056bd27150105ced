//! `run`: every role in one process.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use clap::Args;
use mergemesh_harness::{
    check::run_checks,
    cluster::ClusterOptions,
    fleet::read_node_list,
    history::History,
    post_load::warm_up_fleet,
    run::{Run, RunOptions},
};
use tempfile::TempDir;

use super::{ProductArguments, evaluate::report_history, listen_for_termination};

#[derive(Args)]
pub struct RunArguments {
    #[command(flatten)]
    product: ProductArguments,
    /// Attach to the running nodes in this file, one `URL REGION` line each.
    #[arg(long, conflicts_with = "ClusterOptions")]
    node_list: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    options: RunOptions,
    /// Where the history and the nodes' logs are written [default: a temporary directory, which
    /// is kept only if the run fails].
    #[arg(long)]
    output_directory: Option<PathBuf>,
    /// Also write the report, with every write's and node's figures, to this file as JSON.
    #[arg(long)]
    json: Option<PathBuf>,
    /// Leave out the check `reference-fold`.
    #[arg(long)]
    skip_reference_fold: bool,
}

impl RunArguments {
    pub fn needs_namespaces(&self) -> bool {
        self.node_list.is_none() && self.cluster.link_rate.or(self.cluster.disk_size).is_some()
    }
}

pub async fn run_workload(arguments: RunArguments) -> Result<ExitCode> {
    eprintln!("seed {}", arguments.options.workload.seed);
    let temporary_directory = TempDir::with_prefix("mergemesh-history-")?;
    let directory = arguments.output_directory.as_deref().unwrap_or(temporary_directory.path());
    let termination = listen_for_termination()?;
    let history = tokio::select! {
        history = record_history(&arguments, directory) => history,
        () = termination => Err(anyhow!("interrupted by a signal")),
    };
    let result = history.and_then(|history| {
        eprintln!("checking the history");
        let verdict = run_checks(&history, !arguments.skip_reference_fold)?;
        report_history(&history, verdict, arguments.json.as_deref())
    });
    if !matches!(result, Ok(ExitCode::SUCCESS)) && arguments.output_directory.is_none() {
        eprintln!("the history and the logs are in {}", temporary_directory.keep().display());
    }
    result
}

async fn record_history(arguments: &RunArguments, directory: &Path) -> Result<History> {
    let (product, mut options) = (&arguments.product, arguments.options.clone());
    options.client.binary = product.get_binary()?;
    let mut run = match &arguments.node_list {
        Some(path) => {
            let tokens = product.get_tokens(options.workload.team_count)?;
            Run::attach(read_node_list(path)?, tokens, options, directory)?
        }
        None => Run::create_local(
            &product.get_binary()?,
            arguments.cluster.clone(),
            options,
            directory,
        )?,
    };
    run.measure_rates(Duration::from_millis(400))?;
    let start = Instant::now();
    run.set_up().await?;
    if run.client.workload.benchmark.is_some() {
        warm_up_fleet(&run.client).await?;
    }
    eprintln!("set up in {:.1?}; playing the load", start.elapsed());
    run.play_load().await?;
    run.measure_operations().await?;
    run.finish().await
}
