//! The roles of split mode. Each is started by its own command line and writes its own file.

use std::{path::PathBuf, process::ExitCode, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use mergemesh_harness::{
    client::{Client, ClientOptions},
    clock::{FOREVER, convert_seconds_to_micros, get_time, sleep_until, to_seconds},
    cluster::raise_open_file_limit,
    config::{Workload, format_pool_name},
    fleet::{Fleet, read_node_list},
    load::{PreloadOptions, PreparedLoad, preload_pool, wait_until},
    observer::{Observer, ObserverOptions},
    run::{create_client, wait_until_ready},
    schedule::{Action, build_schedule, find_largest_burst, rank_entry_nodes},
};

use super::{OutputArguments, ProductArguments, listen_for_termination};

#[derive(Args)]
struct FleetArguments {
    /// A file with one `URL REGION` line for each node. Every role needs the same list.
    #[arg(long)]
    node_list: PathBuf,
    #[command(flatten)]
    product: ProductArguments,
}

impl FleetArguments {
    fn create_fleet(&self, seed: u64) -> Result<Fleet> {
        raise_open_file_limit();
        Fleet::new(
            read_node_list(&self.node_list)?,
            format_pool_name(seed),
            self.product.get_tokens(0)?,
        )
    }
}

#[derive(Args)]
struct WriterArguments {
    #[command(flatten)]
    fleet: FleetArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    workload: Workload,
    #[command(flatten)]
    client: ClientOptions,
}

impl WriterArguments {
    fn create_client(mut self, role: &str) -> Result<Arc<Client>> {
        raise_open_file_limit();
        ensure!(!self.workload.has_mixed_writes, "--mixed-writes needs the subcommand `run`");
        eprintln!("seed {}", self.workload.seed);
        let nodes = read_node_list(&self.fleet.node_list)?;
        let tokens = self.fleet.product.get_tokens(self.workload.team_count)?;
        self.client.binary = self.fleet.product.get_binary()?;
        create_client(nodes, tokens, self.workload, self.client, self.output.create_recorder(role)?)
    }
}

#[derive(Args)]
pub struct SetupArguments {
    #[command(flatten)]
    writer: WriterArguments,
    #[command(flatten)]
    preload: PreloadOptions,
}

pub async fn set_up_pool(arguments: SetupArguments) -> Result<ExitCode> {
    let client = arguments.writer.create_client("setup")?;
    wait_until_ready(&client.fleet, arguments.preload.get_node_limit(client.fleet.nodes.len())?)
        .await?;
    preload_pool(&client, &arguments.preload).await?;
    client.recorder.finish().map(|_| ExitCode::SUCCESS)
}

#[derive(Args)]
pub struct WaitArguments {
    #[command(flatten)]
    fleet: FleetArguments,
    #[arg(long)]
    seed: u64,
    #[arg(long, default_value = "9m", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub async fn wait_for_fleet(arguments: WaitArguments) -> Result<ExitCode> {
    let fleet = &arguments.fleet.create_fleet(arguments.seed)?;
    let digest = wait_until(arguments.timeout, || fleet.find_complete_version());
    println!("{} nodes serve {}", fleet.nodes.len(), digest.await?);
    Ok(ExitCode::SUCCESS)
}

#[derive(Args)]
pub struct ObserveArguments {
    #[command(flatten)]
    fleet: FleetArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[arg(long)]
    seed: u64,
    /// The node's line in --node-list, from 0.
    #[arg(long)]
    node_index: usize,
    /// A file with the node's process id, for CPU and memory figures. It is read at each sample.
    #[arg(long)]
    pid_file: Option<PathBuf>,
    /// When to download the final model and exit, in Unix seconds [default: on SIGTERM or SIGINT].
    #[arg(long)]
    until: Option<f64>,
    #[command(flatten)]
    observer: ObserverOptions,
}

pub async fn observe_node(arguments: ObserveArguments) -> Result<ExitCode> {
    let termination = listen_for_termination()?;
    let (fleet, node) = (arguments.fleet.create_fleet(arguments.seed)?, arguments.node_index);
    ensure!(
        node < fleet.nodes.len(),
        "--node-index {node} is not among {} nodes",
        fleet.nodes.len()
    );
    let recorder = arguments.output.create_recorder(&format!("observe-{node}"))?;
    let pid_file = arguments.pid_file;
    let get_pid =
        Box::new(move || std::fs::read_to_string(pid_file.as_ref()?).ok()?.trim().parse().ok());
    let observer = Observer::new(fleet.into(), recorder.clone(), node, arguments.observer, get_pid);
    tokio::select! {
        () = observer.observe_node() => {}
        () = sleep_until(arguments.until.map_or(FOREVER, convert_seconds_to_micros)) => {}
        () = termination => {}
    }
    observer.record_sample().await.context("cannot read the final status")?;
    observer.record_final_download().await.context("cannot download the final model")?;
    recorder.finish().map(|_| ExitCode::SUCCESS)
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum OperationKind {
    Writes,
    Reads,
}

#[derive(Args)]
#[command(mut_arg("seed", |seed| seed.required(true).default_value(None).help("The seed of `setup`")))]
pub struct DriveArguments {
    #[command(flatten)]
    writer: WriterArguments,
    /// Play the operations whose entry node is in this region.
    #[arg(long)]
    region: String,
    /// The start of the schedule in Unix seconds, the same for every driver [default: when this
    /// driver is ready].
    #[arg(long)]
    start_time: Option<f64>,
    /// Play one kind of operation, so that downloads can use another machine's link.
    #[arg(long)]
    only: Option<OperationKind>,
    /// Drivers that share this region's operations, so that a burst uses several links.
    #[arg(long, default_value_t = 1)]
    shard_count: usize,
    #[arg(long, default_value_t = 0)]
    shard_index: usize,
}

pub async fn drive_region(arguments: DriveArguments) -> Result<ExitCode> {
    let DriveArguments { writer, region, start_time, only, shard_count, shard_index } = arguments;
    ensure!(
        shard_index < shard_count,
        "--shard-index {shard_index} must be below --shard-count {shard_count}"
    );
    let client = writer.create_client(&format!("drive-{shard_index}"))?;
    let nodes = &client.fleet.nodes;
    let own_nodes: Vec<_> = (0..nodes.len()).filter(|&node| nodes[node].region == region).collect();
    ensure!(!own_nodes.is_empty(), "no node has --region {region:?}");
    let mut schedule = build_schedule(&client.workload, nodes.len());
    if client.workload.serial_write_count > 0 {
        // One driver sends all of them.
        schedule.iter_mut().for_each(|o| o.node = own_nodes[o.node % own_nodes.len()]);
    }
    client.cache_base(own_nodes[0]).await?;
    let share = schedule.into_iter().filter(|operation| {
        let is_read = operation.action.is_read();
        nodes[operation.node].region == region
            && only.is_none_or(|kind| (kind == OperationKind::Reads) == is_read)
    });
    let share = share.skip(shard_index).step_by(shard_count).collect();
    let (load, ()) =
        tokio::join!(PreparedLoad::prepare(&client, share), client.discover_node_ids(nodes.len()));
    let now = get_time();
    let start = start_time.map_or(now, convert_seconds_to_micros);
    let delay = to_seconds(now - start);
    ensure!(delay <= 0.0, "the driver was ready {delay:.1} s after --start-time");
    load?.send_operations(&client, start).await?;
    client.recorder.finish().map(|_| ExitCode::SUCCESS)
}

#[derive(Args)]
pub struct ScheduleArguments {
    #[arg(long = "nodes")]
    node_count: usize,
    #[command(flatten)]
    workload: Workload,
}

pub fn print_schedule(ScheduleArguments { node_count, workload }: &ScheduleArguments) -> ExitCode {
    let busiest: Vec<_> = rank_entry_nodes(workload, *node_count).into_iter().take(10).collect();
    println!("seed {}, busiest nodes {busiest:?}", workload.seed);
    let schedule = build_schedule(workload, *node_count);
    if let burst @ [first, ..] = find_largest_burst(&schedule) {
        let nodes: Vec<_> = burst.iter().map(|operation| operation.node).collect();
        println!("largest burst at {:.3}, through nodes {nodes:?}", to_seconds(first.offset));
    }
    for operation in schedule {
        let kind = match operation.action {
            Action::Push(_) => "push",
            Action::Retract(_) => "retract",
            Action::Slot(step) if !step.is_read() => {
                &format!("{:?}", step.command).replace(' ', "")
            }
            Action::Download | Action::Slot(_) => continue,
        };
        println!("{:.3} {kind} {}", to_seconds(operation.offset), operation.node);
    }
    ExitCode::SUCCESS
}
