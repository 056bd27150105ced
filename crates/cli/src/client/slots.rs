//! `activate`, `deactivate` and `rollback`.

use anyhow::Result;
use clap::Subcommand;
use mergemesh_api::{
    ActivationResponse, PoolAddress, PushResponse, SlotOutcome, TeamAction, WaitParameters,
};
use mergemesh_client::Client;
use mergemesh_types::Weight;

use super::{
    prefix::{resolve_contribution, resolve_generation, resolve_version},
    resubmission::resubmit_contribution,
    teams::{Target, TargetArguments, write_team},
    wait::WaitArguments,
};
use crate::output::{Output, format_fields, join_values};

#[derive(Subcommand)]
pub enum SlotCommand {
    /// Make an inactive or replaced contribution live, or change a live one's weight
    Activate {
        /// The pool's name or address
        pool: String,
        /// The contribution id, or a unique prefix of it
        id: String,
        /// The weight in the merge, from 2^-10 to 2^20 [default: the contribution's last weight]
        #[arg(long, value_name = "W", allow_negative_numbers = true)]
        weight: Option<Weight>,
        /// Bring back a retracted contribution that is listed as a conflict, under a new id
        #[arg(long)]
        resubmit: bool,
        #[command(flatten)]
        wait: WaitArguments,
    },
    /// Take a contribution, or all of a team, out of the model, and keep it until it is retracted
    Deactivate {
        /// The pool's name or address
        pool: String,
        #[command(flatten)]
        target: TargetArguments,
        #[command(flatten)]
        wait: WaitArguments,
    },
    /// Return a pool's live contributions to those of an earlier version (admin)
    Rollback {
        /// The pool's name or address
        pool: String,
        /// A set digest, a unique prefix of one, a pin or a channel
        version: String,
        #[command(flatten)]
        wait: WaitArguments,
    },
}

pub async fn run_command(client: &Client, command: SlotCommand, output: Output) -> Result<()> {
    match command {
        SlotCommand::Activate { pool, id, weight, resubmit, wait } => {
            let pool = resolve_generation(client, &pool).await?;
            let id = resolve_contribution(client, &pool, &id).await?;
            let response = if resubmit {
                let PushResponse {
                    contribution_id,
                    outcome,
                    duplicate,
                    replicas,
                    replica_regions,
                    ..
                } = resubmit_contribution(client, &pool, id, weight).await?;
                ActivationResponse {
                    contribution_id,
                    outcome,
                    duplicate,
                    replicas,
                    replica_regions,
                }
            } else {
                client.activate_contribution(&pool, id, weight).await?
            };
            let includes = Some(response.contribution_id);
            let condition = WaitParameters { includes, ..Default::default() };
            finish_activation(client, &pool, response, condition, wait, output).await
        }
        SlotCommand::Deactivate { pool, target, wait } => {
            let id = match target.into() {
                Target::Contribution(id) => id,
                Target::Team(team) => {
                    return write_team(
                        client,
                        &pool,
                        &team,
                        TeamAction::Deactivate,
                        false,
                        wait,
                        output,
                    )
                    .await;
                }
            };
            let pool = resolve_generation(client, &pool).await?;
            let id = resolve_contribution(client, &pool, &id).await?;
            let response = client.deactivate_contribution(&pool, id).await?;
            // Another team's slot may keep it live.
            let condition = match response.outcome.state {
                mergemesh_api::ContributionState::Live => {
                    WaitParameters { includes: Some(id), ..Default::default() }
                }
                _ => WaitParameters { excludes: Some(id), ..Default::default() },
            };
            finish_activation(client, &pool, response, condition, wait, output).await
        }
        SlotCommand::Rollback { pool, version, wait } => {
            let pool = resolve_generation(client, &pool).await?;
            let version = resolve_version(client, &pool, version).await?;
            let response = client.roll_back_pool(&pool, version).await?;
            let mut rows = format_fields!(
                "set digest" => response.set_digest,
                "changed slots" => response.changed_count,
                "duplicate" => response.duplicate,
                "replicas" => join_values(&response.replicas, " "),
                "regions" => join_values(&response.replica_regions, " "),
            );
            if let count @ 1.. = response.concurrent_count {
                let note =
                    format!("{count} slots have later writes, so the pool has another digest");
                rows.extend(format_fields!("concurrent" => note));
            }
            let condition = WaitParameters { write: response.write_id, ..Default::default() };
            wait.finish_write(client, &pool, condition, (response, rows), output).await
        }
    }
}

pub fn format_outcome(outcome: &SlotOutcome) -> Vec<Vec<String>> {
    let mut rows = format_fields!("state" => outcome.state, "weight" => outcome.weight);
    rows.extend(outcome.slot.iter().flat_map(|slot| format_fields!("slot" => slot)));
    rows.extend(outcome.replaced.iter().flat_map(|id| format_fields!("replaced" => id)));
    rows
}

/// Returns the condition of the write's id if it has one, which a later write of the slot also meets.
pub fn select_condition(
    outcome: &SlotOutcome,
    default_condition: WaitParameters,
) -> WaitParameters {
    let create_condition = |id| WaitParameters { write: Some(id), ..Default::default() };
    outcome.write_id.map_or(default_condition, create_condition)
}

async fn finish_activation(
    client: &Client,
    pool: &PoolAddress,
    response: ActivationResponse,
    default_condition: WaitParameters,
    wait: WaitArguments,
    output: Output,
) -> Result<()> {
    let mut rows = format_fields!("contribution id" => response.contribution_id);
    rows.extend(format_outcome(&response.outcome));
    rows.extend(format_fields!(
        "duplicate" => response.duplicate,
        "replicas" => join_values(&response.replicas, " "),
        "regions" => join_values(&response.replica_regions, " "),
    ));
    let condition = select_condition(&response.outcome, default_condition);
    wait.finish_write(client, pool, condition, (response, rows), output).await
}
