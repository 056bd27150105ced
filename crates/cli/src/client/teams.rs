//! `retract --team` and `deactivate --team`.

use anyhow::Result;
use clap::Args;
use mergemesh_api::{KeptVersion, KeptVersionKind, TeamAction, WaitParameters};
use mergemesh_client::Client;

use super::{
    channel_updates::{Retraction, finish_retraction},
    prefix::resolve_generation,
    wait::WaitArguments,
};
use crate::output::{Output, format_fields, join_values};

/// What `retract` and `deactivate` apply to.
#[derive(Args)]
pub struct TargetArguments {
    /// The contribution id, or a unique prefix of it
    #[arg(required_unless_present = "team")]
    id: Option<String>,
    /// All contributions of this team instead. One that another team also owns stays in that team's slots
    #[arg(long, value_name = "TEAM", conflicts_with = "id")]
    team: Option<String>,
}

pub enum Target {
    Contribution(String),
    Team(String),
}

impl From<TargetArguments> for Target {
    fn from(TargetArguments { id, team }: TargetArguments) -> Self {
        team.map_or_else(|| Self::Contribution(id.unwrap_or_default()), Self::Team)
    }
}

/// A retraction belongs to one pool, so the user may need to repeat it in these.
pub fn format_other_pools(live_in: &[String], folded_into: &[String]) -> Vec<Vec<String>> {
    let folds = folded_into.iter().flat_map(|pool| format_fields!("folded into" => pool));
    live_in.iter().flat_map(|pool| format_fields!("still live in" => pool)).chain(folds).collect()
}

pub fn format_kept_versions(versions: &[KeptVersion]) -> Vec<Vec<String>> {
    let format_version = |KeptVersion { kind, name, set_digest, confirmed }: &KeptVersion| {
        let text = match kind {
            KeptVersionKind::Channel => format!("channel {name}"),
            KeptVersionKind::Pin => format!("pin {name}"),
            KeptVersionKind::ChannelHistory => {
                format!("earlier version {set_digest} of channel {name}")
            }
        };
        let note = if *confirmed { "" } else { " (unconfirmed: the node lacks its manifest)" };
        format_fields!("still in" => text + note)
    };
    versions.iter().flat_map(format_version).collect()
}

pub async fn write_team(
    client: &Client,
    pool: &str,
    team: &str,
    action: TeamAction,
    updates_channels: bool,
    wait: WaitArguments,
    output: Output,
) -> Result<()> {
    let pool = resolve_generation(client, pool).await?;
    let (mut response, next_write_ids) = client.write_team(&pool, team, action).await?;
    let wait = wait.with_additional_writes(next_write_ids);
    let mut updates = None;
    if updates_channels {
        let retraction = Retraction { ids: &response.contribution_ids, team: Some(team) };
        updates = Some(retraction.update_channels(client, &pool, &mut response.kept_in).await);
    }
    let mut rows =
        format_fields!("team" => team, "contributions" => response.contribution_ids.len());
    for id in &response.contribution_ids {
        rows.extend(match action {
            TeamAction::Retract => format_fields!("retracted" => id),
            TeamAction::Deactivate => format_fields!("deactivated" => id),
        });
    }
    for id in &response.kept_ids {
        rows.extend(format_fields!("kept" => format!("{id} (another team also owns it, or its slot has changed)")));
    }
    if let count @ 1.. = response.omitted_count {
        rows.extend(format_fields!("remaining" => format!("{count} more; repeat the command")));
    }
    rows.extend(format_other_pools(&response.live_in, &response.folded_into));
    rows.extend(format_kept_versions(&response.kept_in));
    rows.extend(format_fields!(
        "live slots" => response.live_count,
        "replicas" => join_values(&response.replicas, " "),
        "regions" => join_values(&response.replica_regions, " "),
    ));
    let condition = WaitParameters { write: response.write_id, ..Default::default() };
    finish_retraction(client, &pool, updates, (wait, condition), (response, rows), output).await
}
