//! `audit`.

use std::num::NonZeroUsize;

use anyhow::Result;
use clap::{
    Args,
    builder::{PossibleValuesParser, TypedValueParser},
};
use mergemesh_api::{AuditEntry, AuditParameters, TimeCursor};
use mergemesh_client::Client;
use mergemesh_types::WriteAction;

use super::{
    prefix::resolve_pool,
    time::parse_time_or_age,
    versions::{create_table, format_time},
};
use crate::output::Output;

#[derive(Args)]
pub struct AuditArguments {
    /// The pool's name, or its address NAME@RECIPE_HASH.GENERATION, which also selects a deleted pool
    #[arg(required_unless_present = "fleet")]
    pool: Option<String>,
    /// List the revocations and the changes of the fleet instead (admin)
    #[arg(long, conflicts_with = "pool")]
    fleet: bool,
    /// Only the writes of this kind
    #[arg(long, value_parser = PossibleValuesParser::new(WriteAction::NAMES).try_map(|it| it.parse::<WriteAction>()))]
    action: Option<WriteAction>,
    /// Only the writes with a token of this team
    #[arg(long, value_name = "NAME")]
    team: Option<String>,
    /// Only the writes with a token of this subject
    #[arg(long, value_name = "TEXT")]
    subject: Option<String>,
    /// Only the promotions of this channel
    #[arg(long, value_name = "NAME")]
    channel: Option<String>,
    /// Only the writes of this contribution id, or of a prefix of one
    #[arg(long, value_name = "ID")]
    contribution: Option<String>,
    /// Only the promotions, pins and annotations of this set digest, or of a prefix of one
    #[arg(long, value_name = "DIGEST")]
    version: Option<String>,
    /// Only the writes since a UTC time such as 2026-03-01T09:30:00Z, or an age such as 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time_or_age)]
    since: Option<u64>,
    /// Only the writes until this time, in the form of --since
    #[arg(long, value_name = "TIME", value_parser = parse_time_or_age)]
    until: Option<u64>,
    /// The most writes to list
    #[arg(long, value_name = "N", default_value = "50")]
    limit: NonZeroUsize,
    /// Continue an earlier listing, at any node
    #[arg(long)]
    cursor: Option<TimeCursor>,
}

fn format_row(entry: &AuditEntry) -> Vec<String> {
    let role = if entry.admin == Some(true) { " (admin)" } else { "" };
    vec![
        format_time(entry.time_ms),
        entry.action.to_string(),
        format!("{}{role}", entry.team.as_deref().unwrap_or("-")),
        entry.subject.as_deref().unwrap_or("-").to_owned(),
        entry.target.description.clone(),
        entry.message.clone().unwrap_or_default(),
    ]
}

pub async fn list_writes(client: &Client, arguments: AuditArguments, output: Output) -> Result<()> {
    let AuditArguments {
        action,
        team,
        subject,
        channel,
        contribution,
        version,
        since,
        until,
        cursor,
        ..
    } = arguments;
    let parameters = AuditParameters {
        cursor,
        limit: None,
        action,
        team,
        subject,
        channel,
        contribution,
        version,
        since: since.map(mergemesh_api::format_time),
        until: until.map(mergemesh_api::format_time),
    };
    let pool = match &arguments.pool {
        Some(pool) => Some(resolve_pool(client, pool).await?),
        None => None,
    };
    let page = client.list_writes(pool.as_ref(), parameters, arguments.limit.get()).await?;
    let header = ["TIME", "ACTION", "TEAM", "SUBJECT", "CHANGE", "MESSAGE"];
    output.print_result(&page, create_table(&header, page.writes.iter().map(format_row)))?;
    let hint = page.next_cursor.map(|cursor| format!("for earlier writes, add --cursor {cursor}"));
    hint.map_or(Ok(()), |hint| output.print_progress(&hint))
}
