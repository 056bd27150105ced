//! The commands that call a node's HTTP API.

mod adapted_model;
mod annotations;
mod audit;
mod base_checksum;
mod base_copy;
mod blame;
mod channel_updates;
mod channels;
mod contributions;
mod fleet;
mod followed_pool;
mod freshness;
mod listing;
pub mod lockfile;
mod norm;
pub mod parent;
mod pool;
mod prefix;
mod progress;
pub mod pull;
mod resubmission;
mod shell;
mod slots;
mod start_model;
mod teams;
mod time;
mod upload;
mod variant;
pub mod version_mark;
mod versions;
mod wait;
mod watch;

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::{Args, Subcommand};
use mergemesh_api::{ApiError, ByteCounts, ErrorCode, EventParameters, TeamAction};
use mergemesh_auth::read_unverified_claims;
use mergemesh_client::{Client, ClientConfig};

use self::teams::Target;
use crate::output::{Output, format_fields};

#[derive(Args)]
#[command(next_help_heading = "Options of the commands that call a node")]
pub struct ClientOptions {
    /// The URLs of nodes, comma-separated and tried in order
    #[arg(long, env = "MERGEMESH_URL", global = true, value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:7480", hide_env_values = true)]
    url: Vec<String>,
    /// A team's token, from `token create`
    #[arg(long, env = "MERGEMESH_TOKEN", global = true, hide_env_values = true)]
    token: Option<String>,
    /// PEM certificates to trust instead of the system's roots
    #[arg(long, env = "MERGEMESH_CA_FILE", global = true, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// How long to retry after a transient failure
    #[arg(long, env = "MERGEMESH_RETRY_TIMEOUT", global = true, value_name = "DURATION")]
    #[arg(default_value = "30s", value_parser = humantime::parse_duration)]
    retry_timeout: Duration,
    /// The reason for a write, as one line that `audit` shows
    #[arg(long, short, global = true, value_name = "TEXT", allow_hyphen_values = true)]
    message: Option<String>,
}

#[derive(Subcommand)]
pub enum ClientCommand {
    /// Manage pools
    #[command(subcommand)]
    Pool(pool::PoolCommand),
    /// Add a delta, a fine-tuned checkpoint or a LoRA adapter to a pool
    Push(contributions::PushArguments),
    /// Print the path of a local copy of the model that a push subtracts
    #[command(hide = true)]
    FetchStart(start_model::StartArguments),
    /// Remove a contribution, or all of a team, from a pool for good
    Retract {
        /// The pool's name or address
        pool: String,
        #[command(flatten)]
        target: teams::TargetArguments,
        /// Also delete the payload of the concurrent pushes for which an earlier `retract` printed this id
        #[arg(long, value_name = "ID", conflicts_with = "team")]
        conflict_id: Option<mergemesh_types::Hash>,
        /// Also move each channel whose version has the contribution to that version without it
        #[arg(long)]
        update_channels: bool,
        #[command(flatten)]
        wait: wait::WaitArguments,
    },
    #[command(flatten)]
    Slot(slots::SlotCommand),
    /// Download and verify a pool's merged model
    ///
    /// --strategy and the other recipe flags derive the same set under another recipe. A flag such as
    /// --lambda alone keeps the pool's other parameters.
    Pull(pull::PullArguments),
    /// Rank a version's contributions or teams by the score of the model without each
    Blame(blame::BlameArguments),
    /// Keep the tensors of the parent process at latest or at a channel
    #[command(hide = true)]
    FollowTensors(pull::tensors::TensorArguments),
    /// Print each version that is published, until interrupted
    Watch {
        /// The pool's name or address
        pool: String,
        /// Print the versions of this channel instead
        #[arg(long, value_name = "NAME")]
        channel: Option<String>,
        /// A shell command to run for each event. MERGEMESH_EVENT is version, promotion or retraction
        #[arg(long, value_name = "COMMAND")]
        exec: Option<String>,
    },
    /// Create a channel, or move it to another version in one step
    Promote(channels::PromoteArguments),
    /// Attach results to a version, or show them
    Annotate(annotations::AnnotateArguments),
    /// List a pool's writes with their times, actors and messages, latest first
    Audit(audit::AuditArguments),
    /// List a pool's channels
    Channels {
        /// The pool's name or address
        pool: String,
    },
    /// List a pool's contributions
    List(listing::ListArguments),
    #[command(flatten)]
    Version(versions::VersionCommand),
    /// Manage the fleet
    #[command(subcommand)]
    Fleet(fleet::FleetCommand),
    /// Show a node's status
    Status {
        /// Show every region, the served versions and the nodes that are behind
        #[arg(long)]
        fleet: bool,
    },
}

pub async fn run_command(
    command: ClientCommand,
    options: ClientOptions,
    output: Output,
) -> Result<()> {
    let claims = options.token.as_deref().and_then(|it| read_unverified_claims(it.trim()).ok());
    let client = &create_client(options)?.with_freshness(freshness::select_freshness(&command));
    match command {
        ClientCommand::Pool(command) => pool::run_command(client, command, output).await,
        ClientCommand::Push(arguments) => {
            let team = claims.map(|claims| claims.principal.team).unwrap_or_default();
            contributions::push_delta(client, &team, arguments, output).await
        }
        ClientCommand::FetchStart(arguments) => {
            start_model::fetch_start(client, arguments, output).await
        }
        ClientCommand::Retract { pool, target, conflict_id, update_channels, wait } => {
            match target.into() {
                Target::Contribution(id) => {
                    contributions::retract_contribution(
                        client,
                        &pool,
                        &id,
                        conflict_id,
                        update_channels,
                        wait,
                        output,
                    )
                    .await
                }
                Target::Team(team) => {
                    teams::write_team(
                        client,
                        &pool,
                        &team,
                        TeamAction::Retract,
                        update_channels,
                        wait,
                        output,
                    )
                    .await
                }
            }
        }
        ClientCommand::Slot(command) => slots::run_command(client, command, output).await,
        ClientCommand::Pull(arguments) => pull::pull_model(client, arguments, output).await,
        ClientCommand::Blame(arguments) => {
            blame::rank_contributions(client, arguments, output).await
        }
        ClientCommand::FollowTensors(arguments) => {
            pull::tensors::follow_tensors(client, arguments).await
        }
        ClientCommand::Watch { pool, channel, exec } => {
            watch::watch_versions(
                client,
                &pool,
                EventParameters { channel },
                exec.as_deref(),
                output,
            )
            .await
        }
        ClientCommand::Promote(arguments) => {
            channels::promote_version(client, arguments, output).await
        }
        ClientCommand::Annotate(arguments) => {
            annotations::annotate_version(client, arguments, output).await
        }
        ClientCommand::Audit(arguments) => audit::list_writes(client, arguments, output).await,
        ClientCommand::Channels { pool } => channels::list_channels(client, &pool, output).await,
        ClientCommand::List(arguments) => {
            listing::list_contributions(client, arguments, output).await
        }
        ClientCommand::Version(command) => versions::run_command(client, command, output).await,
        ClientCommand::Fleet(command) => fleet::run_command(client, command, output).await,
        ClientCommand::Status { fleet: true } => fleet::show_fleet_status(client, output).await,
        ClientCommand::Status { fleet: false } => show_status(client, output).await,
    }
}

pub fn create_client(options: ClientOptions) -> Result<Client> {
    let token = options.token.filter(|token| !token.trim().is_empty()).ok_or_else(|| {
        let message = "a token is required: pass --token or set MERGEMESH_TOKEN";
        ApiError::new(ErrorCode::Unauthenticated, message)
    })?;
    let urls = options.url.into_iter().filter(|url| !url.trim().is_empty()).collect();
    Ok(Client::new(&ClientConfig {
        ca_file: options.ca_file,
        retry_timeout: options.retry_timeout,
        write_message: options.message.filter(|message| !message.is_empty()),
        progress_callback: progress::create_progress_callback(),
        report_throttling: crate::output::print_warning,
        ..ClientConfig::new(urls, token)
    })?)
}

async fn show_status(client: &Client, output: Output) -> Result<()> {
    let status = client.get_status().await?;
    let format_counts =
        |counts: ByteCounts| format!("{} control, {} payload", counts.control, counts.payload);
    let mut rows = format_fields!(
        "node id" => status.node_id,
        "region" => status.region,
        "release" => status.release.as_deref().unwrap_or("unknown"),
        "finalized" => status.finalized,
        "ephemeral" => status.ephemeral,
        "ready" => status.ready,
        "members" => status.member_count,
        "records" => status.record_count,
        "record root" => status.record_root,
        "bytes sent" => format_counts(status.bytes_sent),
        "bytes received" => format_counts(status.bytes_received),
    );
    rows.extend(status.fleet_id.iter().flat_map(|id| format_fields!("fleet id" => id)));
    rows.extend(status.foreign_fleets.iter().flat_map(|text| format_fields!("alarm" => text)));
    rows.extend(status.channel_warnings.iter().flat_map(|text| format_fields!("warning" => text)));
    let alarm = fleet::describe_outdated_peers(&status.outdated_peers);
    rows.extend(alarm.iter().flat_map(|text| format_fields!("alarm" => text)));
    output.print_result(&status, rows)
}
