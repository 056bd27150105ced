//! The commands that concern the whole fleet.

mod finalize;
mod status;

use anyhow::Result;
use clap::Subcommand;
use mergemesh_client::Client;

pub use self::status::show_fleet_status;
use crate::output::Output;

#[derive(Subcommand)]
pub enum FleetCommand {
    /// End an upgrade: enable this release's formats, after which no node can go back (admin)
    Finalize(finalize::FinalizeArguments),
}

pub async fn run_command(client: &Client, command: FleetCommand, output: Output) -> Result<()> {
    match command {
        FleetCommand::Finalize(arguments) => {
            finalize::finalize_fleet(client, arguments, output).await
        }
    }
}
