//! `push`, `retract` and `list`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use mergemesh_api::{
    ContributionEntry, ContributionPage, PushParameters, Revision, WaitParameters,
};
use mergemesh_client::Client;
use mergemesh_tensor::{CheckpointReader, ChunkSource};
use mergemesh_types::{Hash, Weight, count_chunks};
use serde_json::json;

use super::{
    prefix::{resolve_contribution, resolve_generation, resolve_pool},
    wait::WaitArguments,
};
use crate::{
    output::{Output, format_fields, join_values},
    prepare::InputArguments,
};

#[derive(Args)]
pub struct PushArguments {
    pool: String,
    /// A safetensors file, a model directory or a PEFT adapter directory
    path: PathBuf,
    #[command(flatten)]
    input: InputArguments,
    /// From 2^-10 to 2^20 [default: 1]
    #[arg(long, value_name = "W", allow_negative_numbers = true)]
    weight: Option<Weight>,
    /// One line of text for the listing
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
    /// Push retracted bytes again, as a new contribution
    #[arg(long)]
    resubmit: bool,
    /// Retract this contribution once every reachable node serves the new one
    #[arg(long, value_name = "ID")]
    replaces: Option<String>,
    #[command(flatten)]
    wait: WaitArguments,
}

pub async fn push_delta(client: &Client, arguments: PushArguments, output: Output) -> Result<()> {
    let PushArguments { pool, path, input, weight, label, resubmit, replaces, wait } = arguments;
    let pool = resolve_generation(client, &pool).await?;
    let mut replaced_id = None;
    if let Some(id) = replaces {
        // A wrong id fails the command before anything is pushed.
        let id = resolve_contribution(client, &pool, &id).await?;
        replaced_id = Some(client.get_contribution(&pool, &id).await?.contribution_id);
    }
    let payload = input.prepare_push(client, &pool, &path).await?;
    let path = &payload.path;
    let mut parameters = PushParameters { weight, label, revision: None };
    if resubmit {
        // The number is fixed before the first attempt, so a retry cannot undo a later retraction.
        let payload_hash =
            compute_payload_hash(path).with_context(|| format!("cannot read {path:?}"))?;
        let revision = client.find_next_revision(&pool, &payload_hash).await?;
        parameters.revision = Some(Revision::Number(revision));
    }
    let pushed = client.push_contribution(&pool, &parameters, path).await?;
    let mut rows = format_fields!(
        "contribution id" => pushed.contribution_id,
        "payload hash" => pushed.payload_hash,
        "revision" => pushed.revision,
        "duplicate" => pushed.duplicate,
        "replicas" => join_values(&pushed.replicas, " "),
    );
    rows.extend(payload.format_report());
    let mut value = json!(pushed);
    value["conversion"] = json!(payload.report);
    if let Some(replaced_id) = replaced_id {
        wait.replace_contribution(client, &pool, replaced_id, pushed.contribution_id).await?;
        rows.extend(format_fields!("replaced" => replaced_id));
        value["replaced"] = json!(replaced_id);
    }
    let write = WaitParameters {
        includes: Some(pushed.contribution_id),
        excludes: replaced_id,
        ..Default::default()
    };
    wait.finish_write(client, &pool, write, (value, rows), output).await
}

fn compute_payload_hash(path: &Path) -> Result<Hash> {
    let reader = CheckpointReader::open(&[path])?;
    let (mut hasher, mut buffer) = (blake3::Hasher::new(), Vec::new());
    for index in 0..count_chunks(reader.get_size()) {
        hasher.update(reader.read_chunk(index, &mut buffer)?);
    }
    Ok(hasher.finalize().into())
}

pub async fn retract_contribution(
    client: &Client,
    pool: &str,
    id: &str,
    wait: WaitArguments,
    output: Output,
) -> Result<()> {
    let pool = resolve_generation(client, pool).await?;
    let contribution_id = resolve_contribution(client, &pool, id).await?;
    let retracted = client.retract_contribution(&pool, &contribution_id).await?;
    let rows = format_fields!(
        "retracted" => retracted.contribution_id,
        "replicas" => join_values(&retracted.replicas, " "),
    );
    let write = WaitParameters { excludes: Some(contribution_id), ..Default::default() };
    wait.finish_write(client, &pool, write, (retracted, rows), output).await
}

pub async fn list_contributions(client: &Client, pool: &str, output: Output) -> Result<()> {
    let contributions = client.list_contributions(&resolve_pool(client, pool).await?).await?;
    let header = ["ID", "STATE", "TEAM", "WEIGHT", "REVISION", "LABEL"];
    let mut rows = vec![header.map(String::from).to_vec()];
    rows.extend(contributions.iter().map(format_contribution_row));
    output.print_result(&ContributionPage { contributions, next_cursor: None }, rows)
}

pub fn format_contribution_row(entry: &ContributionEntry) -> Vec<String> {
    vec![
        format!("{:.12}", entry.contribution_id),
        entry.state.to_string(),
        entry.team.clone(),
        format!("{}{}", entry.weight, if entry.conflict { " (conflict)" } else { "" }),
        entry.revision.to_string(),
        entry.label.clone(),
    ]
}
