//! `pool policy`.

use std::{collections::BTreeSet, num::NonZeroU64};

use anyhow::Result;
use clap::{Args, ValueEnum};
use mergemesh_api::{PolicyEntry, format_requirements};
use mergemesh_client::Client;
use mergemesh_types::{Norm, Policy, Requirement, Weight};

use crate::{
    client::{prefix::resolve_generation, versions::format_time},
    output::{Output, format_fields, join_values},
};

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Rule {
    Writers,
    Promoters,
    Block,
    MaxWeight,
    MaxLive,
    MaxNorm,
    MaxRate,
    Require,
    RequireStage,
    Freeze,
}

/// Each flag replaces one rule, and the others stay.
#[derive(Args, Default, PartialEq)]
pub struct PolicyChanges {
    /// The only teams that may push, activate and deactivate, comma-separated
    #[arg(long, value_name = "TEAMS", value_delimiter = ',')]
    writers: Option<Vec<String>>,
    /// The only teams that may promote, each to any channel [default: the writers, to their own]
    #[arg(long, value_name = "TEAMS", value_delimiter = ',')]
    promoters: Option<Vec<String>>,
    /// The teams that may only retract. It replaces the previous list
    #[arg(long, value_name = "TEAMS", value_delimiter = ',')]
    block: Option<Vec<String>>,
    /// The highest weight of a push or an activation
    #[arg(long, value_name = "W", allow_negative_numbers = true)]
    max_weight: Option<Weight>,
    /// The most live contributions of each team
    #[arg(long, value_name = "N")]
    max_live: Option<u32>,
    /// The highest L2 norm of a delta; `list` shows the norms
    #[arg(long, value_name = "X", allow_negative_numbers = true)]
    max_norm: Option<Norm>,
    /// The bytes of deltas that each team may push per second, such as 20MB
    #[arg(long, value_name = "SIZE", value_parser = crate::byte_rate::parse_byte_rate)]
    max_rate: Option<NonZeroU64>,
    /// What a version's annotations must meet before a team promotes it, such as 'loss<=3.4'. It may be repeated
    #[arg(long, value_name = "REQUIREMENT")]
    require: Option<Vec<Requirement>>,
    /// Teams must push with --stage, and only admins activate
    #[arg(long)]
    require_stage: bool,
    /// Teams may only retract
    #[arg(long)]
    freeze: bool,
    /// Remove these rules, comma-separated
    #[arg(long, value_name = "RULES", value_delimiter = ',')]
    unset: Vec<Rule>,
}

impl PolicyChanges {
    fn apply_changes(self, mut policy: Policy) -> Policy {
        for rule in self.unset {
            match rule {
                Rule::Writers => policy.writers = None,
                Rule::Promoters => policy.promoters = None,
                Rule::Block => policy.block.clear(),
                Rule::MaxWeight => policy.max_weight = None,
                Rule::MaxLive => policy.max_live = None,
                Rule::MaxNorm => policy.max_norm = None,
                Rule::MaxRate => policy.max_rate = None,
                Rule::Require => policy.require.clear(),
                Rule::RequireStage => policy.require_stage = false,
                Rule::Freeze => policy.freeze = false,
            }
        }
        // An empty argument is the empty list.
        let collect_teams =
            |teams: Vec<String>| teams.into_iter().filter(|team| !team.is_empty()).collect();
        Policy {
            writers: self.writers.map(collect_teams).or(policy.writers),
            promoters: self.promoters.map(collect_teams).or(policy.promoters),
            block: self.block.map_or(policy.block, collect_teams),
            max_weight: self.max_weight.or(policy.max_weight),
            max_live: self.max_live.or(policy.max_live),
            max_norm: self.max_norm.or(policy.max_norm),
            max_rate: self.max_rate.or(policy.max_rate),
            require: self.require.map_or(policy.require, BTreeSet::from_iter),
            require_stage: self.require_stage || policy.require_stage,
            freeze: self.freeze || policy.freeze,
        }
    }
}

fn format_limit(limit: Option<impl ToString>) -> String {
    limit.map_or_else(|| "-".to_owned(), |limit| limit.to_string())
}

fn format_entry(
    PolicyEntry { policy, changed_by, changed_at_ms, conflict, .. }: &PolicyEntry,
) -> Vec<Vec<String>> {
    let format_teams = |teams: &BTreeSet<String>| match teams.is_empty() {
        true => "(no team)".to_owned(),
        false => join_values(&Vec::from_iter(teams), ","),
    };
    let mut rows = format_fields!(
        "writers" => format_limit(policy.writers.as_ref().map(format_teams)),
        "promoters" => format_limit(policy.promoters.as_ref().map(format_teams)),
        "block" => format_teams(&policy.block),
        "max weight" => format_limit(policy.max_weight),
        "max live" => format_limit(policy.max_live),
        "max norm" => format_limit(policy.max_norm),
        "max rate" => format_limit(policy.max_rate.map(|rate| format!("{rate} B/s"))),
        "require" => format_limit(format_requirements(&Vec::from_iter(policy.require.iter().cloned()))),
        "require stage" => policy.require_stage,
        "freeze" => policy.freeze,
    );
    if let Some((team, time_ms)) = changed_by.as_ref().zip(*changed_at_ms) {
        rows.extend(format_fields!("changed" => format!("{} by {team}", format_time(time_ms))));
    }
    if *conflict {
        rows.extend(format_fields!("conflict" => "this policy combines concurrent changes"));
    }
    rows
}

pub async fn run_command(
    client: &Client,
    pool: &str,
    changes: PolicyChanges,
    output: Output,
) -> Result<()> {
    let pool = resolve_generation(client, pool).await?;
    let current = client.get_policy(&pool).await?;
    if changes == PolicyChanges::default() {
        return output.print_result(&current, format_entry(&current));
    }
    let response = client
        .set_policy(&pool, current.head, &changes.apply_changes(current.policy.clone()))
        .await?;
    let mut rows = format_entry(&response.entry);
    let unblocked: Vec<_> = current.policy.block.difference(&response.entry.policy.block).collect();
    if !unblocked.is_empty() {
        rows.extend(format_fields!("no longer blocked" => join_values(&unblocked, ",")));
    }
    rows.extend(format_fields!("replicas" => join_values(&response.replicas, " "), "regions" => join_values(&response.replica_regions, " ")));
    output.print_result(&response, rows)
}
