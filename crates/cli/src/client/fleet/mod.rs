//! The commands that concern the whole fleet.

mod finalize;
mod remove;
mod status;
mod unite;

use anyhow::Result;
use clap::Subcommand;
use mergemesh_client::Client;

pub use self::{finalize::describe_outdated_peers, status::show_fleet_status};
use crate::output::Output;

#[derive(Subcommand)]
pub enum FleetCommand {
    /// End an upgrade: enable this release's formats, after which no node can go back (admin)
    Finalize(finalize::FinalizeArguments),
    /// Make this fleet and another with its cluster key a single fleet (admin)
    ///
    /// Use it for a region that was wiped and cut off, and then accepted a write. Each fleet gets every
    /// pool, push, retraction and purge of the other, which cannot be undone.
    Unite(unite::UniteArguments),
    /// Remove members that have stopped, so that waits and starts no longer count them (admin)
    Remove(remove::RemoveArguments),
}

pub async fn run_command(client: &Client, command: FleetCommand, output: Output) -> Result<()> {
    match command {
        FleetCommand::Unite(arguments) => unite::unite_fleets(client, arguments, output).await,
        FleetCommand::Remove(arguments) => remove::remove_members(client, arguments, output).await,
        FleetCommand::Finalize(arguments) => {
            finalize::finalize_fleet(client, arguments, output).await
        }
    }
}
