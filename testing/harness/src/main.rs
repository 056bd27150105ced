//! The `mergemesh-harness` command. It exits with 1 if a check fails and with 2 on an error.

mod cli;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use cli::{evaluate, probes, roles, single};
use mergemesh_harness::{benchmarks::add_benchmark_defaults, isolation::enter_namespaces};

/// Black-box load generator, history checker and benchmark for mergemesh.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start or attach to a cluster, play the workload, check the history and report.
    Run(Box<single::RunArguments>),
    /// Split mode: create the pool and preload it.
    Setup(roles::SetupArguments),
    /// Split mode: wait until every node serves the same complete version.
    Wait(roles::WaitArguments),
    /// Split mode: push and retract one more delta, so that the load meets no cold node.
    WarmUp(roles::WriterArguments),
    /// Split mode: record one node, from its own machine, until SIGTERM or --until.
    Observe(roles::ObserveArguments),
    /// Split mode: play one region's share of the schedule.
    Drive(roles::DriveArguments),
    /// Split mode: after the load, time a reader's pulls, a promotion or the rejoin of a node.
    Measure(roles::MeasureArguments),
    /// Print the busiest entry nodes and every write's time, to plan faults at peak traffic.
    Schedule(roles::ScheduleArguments),
    /// Split mode: answer link and clock probes.
    ProbeServer(probes::ServerArguments),
    /// Split mode: measure clock offsets, round trips, link rates and this machine's rates.
    Probe(probes::ProbeArguments),
    /// Check recorded history files against the promises.
    Check(evaluate::HistoryArguments),
    /// Check recorded history files, and report time to fleet beside its floor.
    Report(evaluate::HistoryArguments),
}

fn main() -> ExitCode {
    let command = Arguments::command().mut_subcommands(|c| c.mut_args(add_benchmark_defaults));
    let arguments = Arguments::from_arg_matches(&command.get_matches());
    run_command(arguments.unwrap_or_else(|error| error.exit()).command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn run_command(command: Command) -> Result<ExitCode> {
    if matches!(&command, Command::Run(arguments) if arguments.needs_namespaces()) {
        enter_namespaces()?;
    }
    tokio::runtime::Runtime::new()?.block_on(dispatch_command(command))
}

async fn dispatch_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Run(arguments) => single::run_workload(*arguments).await,
        Command::Setup(arguments) => roles::set_up_pool(arguments).await,
        Command::Wait(arguments) => roles::wait_for_fleet(arguments).await,
        Command::WarmUp(arguments) => roles::warm_up_fleet(arguments).await,
        Command::Observe(arguments) => roles::observe_node(arguments).await,
        Command::Drive(arguments) => roles::drive_region(arguments).await,
        Command::Measure(arguments) => roles::measure_operations(arguments).await,
        Command::Schedule(arguments) => Ok(roles::print_schedule(&arguments)),
        Command::ProbeServer(arguments) => probes::run_server(arguments),
        Command::Probe(arguments) => probes::run_probes(arguments),
        Command::Check(arguments) => evaluate::check_files(&arguments),
        Command::Report(arguments) => evaluate::report_files(&arguments),
    }
}
