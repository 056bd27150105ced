//! Benchmarks of the network and disk paths on one machine. `docs/benchmarks.md` has results.

mod fleet;
pub mod process;
mod pull;
pub mod rates;
mod spread;
mod sync;
mod write;

use std::{
    fmt,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use mergemesh_harness::{
    check::check_history,
    client::{Delivery, PreparedWrite},
    cluster::ClusterOptions,
    isolation::enter_namespaces,
    record::Response,
    report::{Report, build_report},
    run::{Run, RunOptions},
};
use mergemesh_statistics::get_median;
use tempfile::TempDir;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Subcommand)]
pub enum LocalCommand {
    /// Time and CPU until every node holds one payload, beside libtorrent
    Spread(spread::SpreadArguments),
    /// Acknowledgement latency of a large push, and the rate of small writes
    Write(write::WriteArguments),
    /// Concurrent model downloads from one node, beside nginx
    Pull(pull::PullArguments),
    /// Bytes, round trips and CPU of one anti-entropy session
    Sync(sync::SyncArguments),
    /// Idle cost, time to fleet and heal time of many processes. Needs `ip` and `nft`
    FleetLocal(fleet::FleetArguments),
}

pub fn run_command(command: LocalCommand) -> Result<()> {
    if matches!(command, LocalCommand::FleetLocal(_)) {
        // Threads inherit the namespace, so this precedes the runtime.
        enter_namespaces()?;
    }
    tokio::runtime::Runtime::new()?.block_on(async {
        match command {
            LocalCommand::Spread(arguments) => spread::run_benchmark(arguments).await,
            LocalCommand::Write(arguments) => write::run_benchmark(arguments).await,
            LocalCommand::Pull(arguments) => pull::run_benchmark(arguments).await,
            LocalCommand::Sync(arguments) => sync::run_benchmark(arguments).await,
            LocalCommand::FleetLocal(arguments) => fleet::run_benchmark(arguments).await,
        }
    })
}

#[derive(Args)]
pub struct ProductArguments {
    /// The product [default: `mergemesh` beside this program]
    #[arg(long, env = "MERGEMESH_BINARY")]
    binary: Option<PathBuf>,
    /// Parent of the nodes' data directories, on the disk to measure
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    pub scratch_directory: PathBuf,
}

impl ProductArguments {
    pub fn find_binary(&self) -> Result<PathBuf> {
        let default_binary = std::env::current_exe()?.with_file_name("mergemesh");
        Ok(self.binary.clone().unwrap_or(default_binary))
    }
}

pub fn parse_size(text: &str) -> Result<u64> {
    Ok(parse_size::parse_size(text)?)
}

/// Returns options for an empty `average` pool with a base of `size` bytes.
fn create_run_options(size: u64) -> RunOptions {
    let mut options = RunOptions::default();
    options.workload.delta_size = size;
    options.workload.live_count = 0;
    options.workload.recipe.strategy = "average".to_owned();
    options
}

/// A run of local nodes, whose history is checked at its end.
struct Cluster {
    run: Run,
    output_directory: TempDir,
}

impl Cluster {
    /// `thread_count` sets each node's I/O and merge threads; `None` keeps the product's defaults.
    fn create(
        product: &ProductArguments,
        (node_count, region_count): (usize, usize),
        thread_count: Option<usize>,
        options: RunOptions,
    ) -> Result<Self> {
        let format_flags =
            |count| [format!("--io-threads={count}"), format!("--merge-threads={count}")];
        let cluster_options = ClusterOptions {
            node_count,
            region_count,
            scratch_directory: Some(product.scratch_directory.clone()),
            node_arguments: thread_count.into_iter().flat_map(format_flags).collect(),
            ..ClusterOptions::default()
        };
        let output_directory = TempDir::with_prefix_in("history-", &product.scratch_directory)?;
        let binary = &product.find_binary()?;
        let run = Run::create_local(binary, cluster_options, options, output_directory.path())?;
        Ok(Self { run, output_directory })
    }

    fn list_pids(&self) -> Result<Vec<u32>> {
        let get_pid = |node| self.run.get_cluster().get_pid(node).context("a node has exited");
        (0..self.run.client.fleet.nodes.len()).map(get_pid).collect()
    }

    /// Returns the seconds until the acknowledgement.
    async fn send_write(&self, write: &PreparedWrite, node: usize) -> Result<f64> {
        let client = &self.run.client;
        let delivery = Delivery { should_probe: false, ..client.build_delivery(node) };
        let start = Instant::now();
        let response = client.send_write(write, delivery).await;
        ensure!(matches!(response, Response::Acknowledged { .. }), "write failed: {response:?}");
        Ok(start.elapsed().as_secs_f64())
    }

    /// Waits for the merges and the disk writes of earlier samples.
    async fn wait_until_idle(&self) -> Result<()> {
        self.run.wait_until_converged(CONVERGENCE_TIMEOUT).await?;
        Ok(rustix::fs::syncfs(std::fs::File::open(self.output_directory.path())?)?)
    }

    /// Fails if the history violates a promise, and then keeps the history and the logs.
    async fn finish(self) -> Result<Report> {
        let history = self.run.finish().await?;
        let report = build_report(&history, check_history(&history)?);
        ensure!(
            report.checks.count_violations() == 0,
            "{}the history is in {:?}",
            report.checks,
            self.output_directory.keep()
        );
        Ok(report)
    }
}

/// Measurements of one quantity, displayed as `MEDIAN (MINIMUM to MAXIMUM)`.
#[derive(Default)]
pub struct Samples(Vec<f64>);

impl Samples {
    pub fn add(&mut self, value: f64) {
        self.0.insert(self.0.partition_point(|other| *other < value), value);
    }

    /// Returns `MEDIAN/MAXIMUM/FLOOR`.
    pub fn format_with_floor(&self, floor: f64) -> String {
        let format_figures = |maximum| format!("{:.2}/{maximum:.1}/{floor:.2}", self.get_median());
        self.0.last().map_or_else(|| "-".to_owned(), format_figures)
    }

    pub fn get_median(&self) -> f64 {
        get_median(&self.0).expect("there is a sample")
    }
}

impl FromIterator<f64> for Samples {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut samples = Self::default();
        values.into_iter().for_each(|value| samples.add(value));
        samples
    }
}

impl fmt::Display for Samples {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = formatter.precision().unwrap_or(3);
        let [minimum, .., maximum] = self.0[..] else {
            return write!(formatter, "{:.digits$?}", self.0);
        };
        write!(
            formatter,
            "{:.digits$} ({minimum:.digits$} to {maximum:.digits$})",
            self.get_median()
        )
    }
}
