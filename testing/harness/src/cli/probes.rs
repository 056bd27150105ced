//! `probe-server` and `probe`.

use std::{net::SocketAddr, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Context, Result};
use clap::Args;
use mergemesh_harness::{
    probe::{Location, bind_probe_listener, measure_link, measure_machine, serve_probes},
    record::Record,
    recorder::get_hostname,
};

use super::OutputArguments;

#[derive(Args)]
pub struct ServerArguments {
    /// The server has no authentication. It returns its clock and discards data.
    #[arg(long)]
    listen: SocketAddr,
    #[arg(long)]
    region: String,
    /// A name that is unique to this machine's clock.
    #[arg(long, default_value_t = get_hostname())]
    machine: String,
}

#[derive(Args)]
pub struct ProbeArguments {
    #[command(flatten)]
    output: OutputArguments,
    /// This machine's region.
    #[arg(long)]
    region: String,
    /// A probe server, as HOST:PORT, to measure the clock offset and round trip to. Repeatable.
    #[arg(long)]
    clock: Vec<String>,
    /// Like --clock, and also measures the link rate. Only one probe at a time may use a
    /// machine's link. Repeatable.
    #[arg(long)]
    link: Vec<String>,
    /// Connections that a --link probe sends on.
    #[arg(long, default_value_t = 8)]
    connection_count: usize,
    /// How long a --link probe sends.
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    link_duration: Duration,
    /// Measure hash and memory rates, and the disk that holds this directory.
    #[arg(long)]
    disk_directory: Option<PathBuf>,
}

pub fn run_server(arguments: ServerArguments) -> Result<ExitCode> {
    let ServerArguments { listen, region, machine } = arguments;
    let listener =
        bind_probe_listener(listen).with_context(|| format!("cannot listen on {listen}"))?;
    println!("{}", listener.local_addr()?);
    serve_probes(&listener, &Location { machine, region }, usize::MAX);
    Ok(ExitCode::SUCCESS)
}

pub fn run_probes(arguments: ProbeArguments) -> Result<ExitCode> {
    let recorder = arguments.output.create_recorder("probe")?;
    let clocks = arguments.clock.iter().map(|address| (address, 0));
    let links = arguments.link.iter().map(|address| (address, arguments.connection_count));
    for (address, connection_count) in clocks.chain(links) {
        let link =
            measure_link(address, &arguments.region, connection_count, arguments.link_duration)?;
        println!("{}", serde_json::to_string(&link)?);
        recorder.append(Record::Link(link));
    }
    if let Some(directory) = &arguments.disk_directory {
        let rates = measure_machine(directory, Duration::from_millis(400))?;
        println!("{}", serde_json::to_string(&rates)?);
        recorder.append(Record::Rates(rates));
    }
    recorder.finish().map(|_| ExitCode::SUCCESS)
}
