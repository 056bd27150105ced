//! The `mergemesh` binary.

mod backup;
mod byte_rate;
mod client;
mod cluster;
#[cfg(test)]
mod command_reference;
mod credentials;
mod defects;
mod demo;
mod locked_inputs;
mod log_queue;
mod merge;
mod module_files;
mod node;
mod output;
mod prepare;
mod process;
mod recipe;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::{
    client::{ClientCommand, ClientOptions},
    output::Output,
    process::run_async,
};

/// Pools model deltas across a fleet, so that every node serves the byte-identical merged model.
#[derive(Parser)]
#[command(name = "mergemesh", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print the result as JSON
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(flatten)]
    client_options: ClientOptions,
}

#[derive(Subcommand)]
enum Command {
    /// Start a local cluster, push and retract deltas, and compare every node's model
    Demo(demo::DemoArguments),
    /// Run a local cluster
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Create a cluster key, or a token signing key
    Keygen(credentials::KeygenArguments),
    /// Manage team tokens
    #[command(subcommand)]
    Token(credentials::TokenCommand),
    /// Run a node
    ///
    /// A flag overrides its variable, which overrides the file of --config.
    Node(node::NodeArguments),
    /// Back up a node's data directory, or restore one
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    #[command(flatten)]
    Client(ClientCommand),
    /// Merge deltas offline, to the same bytes as a node
    Merge(merge::MergeArguments),
}

fn main() -> ExitCode {
    mergemesh_node::limit_arenas_by_address_space();
    let Arguments { command, json, client_options } = Arguments::parse();
    let output = Output { is_json: json };
    let result = match command {
        Command::Demo(arguments) => run_async(demo::run_demo(arguments, output)),
        Command::Cluster(command) => run_async(cluster::run_command(command, output)),
        Command::Keygen(arguments) => credentials::generate_key(arguments, output),
        Command::Token(command) => {
            run_async(credentials::run_token_command(command, client_options, output))
        }
        Command::Node(arguments) => node::run_node(arguments),
        Command::Backup(command) => backup::run_command(command, output),
        Command::Client(command) => run_async(client::run_command(command, client_options, output)),
        Command::Merge(arguments) => merge::run_merge(arguments, output),
    };
    result.map_or_else(|error| output.report_error(&error), |()| ExitCode::SUCCESS)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn defines_consistent_arguments() {
        Arguments::command().debug_assert();
    }
}
