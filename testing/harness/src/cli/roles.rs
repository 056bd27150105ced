//! The roles of split mode. Each is started by its own command line and writes its own file.

use std::{
    path::PathBuf,
    process::{Command, ExitCode},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use mergemesh_harness::{
    activity::ActivitySource,
    client::{Client, ClientOptions},
    clock::{FOREVER, convert_seconds_to_micros, get_time, sleep_until, to_seconds},
    cluster::raise_open_file_limit,
    command::run_command,
    config::{Workload, format_pool_name},
    faults::{DownCause, FaultKind},
    fleet::{Fleet, count_nodes_per_machine, read_node_list},
    follower::Follower,
    hosts::Hosts,
    load::{PreloadOptions, PreparedLoad, preload_pool, wait_until},
    observer::{Observer, ObserverOptions},
    post_load::{self, NodeAction, PostLoadOptions},
    run::{create_client, record_run_info, wait_until_ready},
    schedule::{Action, build_schedule, plan_peak_failure, rank_entry_nodes},
    training::select_entry_node,
};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, BufReader};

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

fn check_node_index(fleet: &Fleet, node: usize) -> Result<()> {
    let node_count = fleet.nodes.len();
    ensure!(node < node_count, "--node-index {node} is not among {node_count} nodes");
    Ok(())
}

#[derive(Args)]
pub struct WriterArguments {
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
        let recorder = self.output.create_recorder(role)?;
        let client = create_client(nodes, tokens, self.workload, self.client, recorder)?;
        // The process of another role may have sent one.
        client.may_have_retraction.store(true, std::sync::atomic::Ordering::Relaxed);
        Ok(client)
    }
}

#[derive(Args)]
pub struct SetupArguments {
    #[command(flatten)]
    writer: WriterArguments,
    #[command(flatten)]
    preload: PreloadOptions,
    /// Write only this region's share, through its nodes. Each region then needs one `setup`.
    #[arg(long)]
    region: Option<String>,
    #[command(flatten)]
    shard: ShardArguments,
}

#[derive(Args, Clone, Copy)]
struct ShardArguments {
    /// Drivers that share this region's operations, so that a burst uses several links. They share
    /// the preload only with --training, where each keeps the same runs.
    #[arg(long, default_value_t = 1)]
    shard_count: usize,
    #[arg(long, default_value_t = 0)]
    shard_index: usize,
}

impl ShardArguments {
    fn select_share<T>(self, items: impl Iterator<Item = T>) -> Result<Vec<T>> {
        let Self { shard_count, shard_index } = self;
        ensure!(
            shard_index < shard_count,
            "--shard-index {shard_index} must be below --shard-count {shard_count}"
        );
        Ok(items.skip(shard_index).step_by(shard_count).collect())
    }

    /// Returns this driver's share of the training runs whose entry nodes are in `region`.
    fn select_runs(self, client: &Client, region: Option<&str>) -> Result<Vec<u32>> {
        let (workload, nodes) = (&client.workload, &client.fleet.nodes);
        let get_region = |slot| &nodes[select_entry_node(workload, slot, nodes.len())].region;
        let is_in_region = |&slot: &u32| region.is_none_or(|region| get_region(slot) == region);
        self.select_share((0..workload.slot_count).filter(is_in_region))
    }
}

pub async fn set_up_pool(arguments: SetupArguments) -> Result<ExitCode> {
    let client = arguments.writer.create_client("setup")?;
    let node_count = arguments.preload.get_node_limit(client.fleet.nodes.len())?;
    // In a large fleet, some machines are always down or slow.
    let ready_count = node_count - node_count / 10;
    let ready_nodes = wait_until_ready(&client.fleet, node_count, ready_count).await?;
    let (region, shard) = (arguments.region.as_deref(), arguments.shard);
    if shard.shard_index == 0 {
        preload_pool(&client, &arguments.preload, &ready_nodes, region).await?;
    }
    if client.workload.training.is_enabled {
        // The runs' entry nodes may start only now, after the history.
        println!("history written");
        let node_count = client.fleet.nodes.len();
        let ready_nodes =
            wait_until_ready(&client.fleet, node_count, node_count - node_count / 10).await?;
        for &node in &ready_nodes {
            client.fleet.wait_for_pool(&[node]).await?;
        }
        client.cache_base(&ready_nodes).await?;
        client.discover_node_ids(node_count).await;
        client.preload_runs(shard.select_runs(&client, region)?.into_iter()).await?;
    }
    client.record_node_ids();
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
    /// Wait only for this node to serve all its live contributions. Repeatable.
    #[arg(long)]
    node_index: Vec<usize>,
}

pub async fn wait_for_fleet(arguments: WaitArguments) -> Result<ExitCode> {
    let fleet = &arguments.fleet.create_fleet(arguments.seed)?;
    arguments.node_index.iter().try_for_each(|&node| check_node_index(fleet, node))?;
    let nodes =
        if arguments.node_index.is_empty() { fleet.list_nodes() } else { arguments.node_index };
    let version = wait_until(arguments.timeout, || fleet.find_complete_version(&nodes)).await?;
    println!("{} nodes serve {}", nodes.len(), version.set_digest);
    Ok(ExitCode::SUCCESS)
}

pub async fn warm_up_fleet(arguments: WriterArguments) -> Result<ExitCode> {
    let client = arguments.create_client("warm-up")?;
    post_load::warm_up_fleet(&client).await?;
    client.recorder.finish().map(|_| ExitCode::SUCCESS)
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
    check_node_index(&fleet, node)?;
    let recorder = arguments.output.create_recorder(&format!("observe-{node}"))?;
    let pid_file = arguments.pid_file;
    let get_pid =
        Box::new(move || std::fs::read_to_string(pid_file.as_ref()?).ok()?.trim().parse().ok());
    let (fleet, mut follower) = (Arc::new(fleet), None);
    if node < arguments.observer.follower_count {
        let (binary, hosts) = (arguments.fleet.product.get_binary()?, Hosts::default());
        follower =
            Some(Follower::start(&binary, fleet.clone(), recorder.clone(), &hosts, node).await?);
    }
    let source = match count_nodes_per_machine(&fleet.nodes) {
        1 => ActivitySource::Machine,
        _ => ActivitySource::Process(get_pid.clone()),
    };
    let is_traced = arguments.observer.trace_interval.is_some();
    let observer = Observer::new(fleet, recorder.clone(), node, arguments.observer, get_pid);
    println!("ready");
    tokio::select! {
        () = observer.observe_node() => {}
        () = source.record_activity(recorder.clone(), node), if is_traced => {}
        () = sleep_until(arguments.until.map_or(FOREVER, convert_seconds_to_micros)) => {}
        () = termination => {}
    }
    if let Some(follower) = follower {
        follower.record_final_output().await?;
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
    /// Print `ready` once the first writes are generated, and read the start time from standard input.
    #[arg(long, conflicts_with = "start_time")]
    read_start_time: bool,
    /// Play one kind of operation, so that downloads can use another machine's link.
    #[arg(long)]
    only: Option<OperationKind>,
    #[command(flatten)]
    shard: ShardArguments,
}

pub async fn drive_region(arguments: DriveArguments) -> Result<ExitCode> {
    let DriveArguments { writer, region, mut start_time, read_start_time, only, shard } = arguments;
    let client = writer.create_client(&format!("drive-{}", shard.shard_index))?;
    record_run_info(&client);
    let nodes = &client.fleet.nodes;
    let own_nodes: Vec<_> = (0..nodes.len()).filter(|&node| nodes[node].region == region).collect();
    ensure!(!own_nodes.is_empty(), "no node has --region {region:?}");
    let mut schedule = build_schedule(&client.workload, nodes.len());
    if client.workload.serial_write_count > 0 {
        // One driver sends all of them.
        schedule.iter_mut().for_each(|o| o.node = own_nodes[o.node % own_nodes.len()]);
    }
    let share = schedule.into_iter().filter(|operation| {
        let is_read = operation.action.is_read();
        nodes[operation.node].region == region
            && only.is_none_or(|kind| (kind == OperationKind::Reads) == is_read)
    });
    let share = if client.workload.training.is_enabled {
        let slots = shard.select_runs(&client, Some(&region))?;
        let find_slot = |action: Action| client.workload.find_training_slot(action.get_delta()?);
        share.filter(|o| find_slot(o.action).is_some_and(|slot| slots.contains(&slot))).collect()
    } else {
        shard.select_share(share)?
    };
    let (load, ()) =
        tokio::try_join!(PreparedLoad::prepare(&client, share), client.cache_base(&own_nodes))?;
    client.discover_node_ids(nodes.len()).await;
    client.record_node_ids();
    if read_start_time {
        println!("ready");
        let line = BufReader::new(tokio::io::stdin()).lines().next_line().await?;
        let line = line.context("standard input has no start time")?;
        start_time = Some(line.parse().with_context(|| format!("{line:?} is no start time"))?);
    }
    let now = get_time();
    let start = start_time.map_or(now, convert_seconds_to_micros);
    let delay = to_seconds(now - start);
    ensure!(delay <= 0.0, "the driver was ready {delay:.1} s after --start-time");
    load.send_operations(&client, start).await?;
    client.recorder.finish().map(|_| ExitCode::SUCCESS)
}

#[derive(Args)]
#[command(mut_arg("seed", |seed| seed.required(true).default_value(None).help("The seed of `setup`")))]
pub struct MeasureArguments {
    #[command(flatten)]
    writer: WriterArguments,
    #[command(flatten)]
    options: PostLoadOptions,
    /// The node that rejoins. Requests go to another node of its region.
    #[arg(long)]
    node_index: usize,
    /// For a rejoin, a program that gets the argument `kill`, `wipe` or `start`, and does that to the node.
    #[arg(long, required_if_eq("measurements", "rejoin"))]
    control_program: Option<PathBuf>,
}

pub async fn measure_operations(arguments: MeasureArguments) -> Result<ExitCode> {
    let (client, node) = (arguments.writer.create_client("measure")?, arguments.node_index);
    check_node_index(&client.fleet, node)?;
    client.discover_node_ids(client.fleet.nodes.len()).await;
    let open_faults = Mutex::new(Vec::new());
    let control_node = |action| {
        let (name, cause) = match action {
            NodeAction::Kill => ("kill", Some(DownCause::Killed)),
            NodeAction::Wipe => ("wipe", Some(DownCause::DiskLost)),
            NodeAction::Start => ("start", None),
        };
        let (recorder, mut faults) = (&client.recorder, open_faults.lock());
        match cause {
            Some(cause) => faults.push(recorder.start_fault(FaultKind::Down(node, cause))),
            None => faults.drain(..).for_each(|fault| recorder.end_fault(fault)),
        }
        let program = arguments.control_program.as_ref().context("--control-program is missing")?;
        run_command(Command::new(program).arg(name)).map(drop)
    };
    post_load::measure_operations(&client, &arguments.options, node, control_node).await?;
    client.recorder.finish().map(|_| ExitCode::SUCCESS)
}

#[derive(Args)]
pub struct ScheduleArguments {
    /// Also print the time and the nodes of `run --kill-at-burst` with this count.
    #[arg(long, default_value_t = 0)]
    kill_at_burst: usize,
    #[arg(long = "nodes")]
    node_count: usize,
    #[command(flatten)]
    workload: Workload,
}

pub fn print_schedule(arguments: &ScheduleArguments) -> ExitCode {
    let ScheduleArguments { kill_at_burst, node_count, workload } = arguments;
    let busiest: Vec<_> = rank_entry_nodes(workload, *node_count).into_iter().take(10).collect();
    println!("seed {}, busiest nodes {busiest:?}", workload.seed);
    if let Some((offset, nodes)) = plan_peak_failure(workload, *node_count, *kill_at_burst) {
        println!("burst at {:.3}, nodes to kill {nodes:?}", to_seconds(offset));
    }
    for operation in build_schedule(workload, *node_count) {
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
