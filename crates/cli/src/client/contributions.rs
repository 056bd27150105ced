//! `push` and `retract`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{
    Args,
    builder::{PossibleValuesParser, TypedValueParser},
};
use mergemesh_api::{
    ApiError, ContributionEntry, ContributionState, ErrorCode, PushParameters, PushResponse,
    WaitParameters,
};
use mergemesh_client::Client;
use mergemesh_codec::Codec;
use mergemesh_types::{Hash, Norm, Weight};
use serde_json::json;
use strum::VariantNames;

use super::{
    channel_updates::{Retraction, finish_retraction},
    prefix::{resolve_contribution, resolve_generation, resolve_pool},
    slots::{format_outcome, select_condition},
    teams::{format_kept_versions, format_other_pools},
    upload::{PoolState, PushInput, PushedInput, format_report, push_input},
    versions::format_time,
    wait::WaitArguments,
};
use crate::{
    output::{Output, format_fields, join_values},
    prepare::InputArguments,
};

#[derive(Args)]
pub struct PushArguments {
    /// The pool's name or address
    pool: String,
    /// A safetensors file, a model directory or a PEFT adapter directory
    path: PathBuf,
    #[command(flatten)]
    input: InputArguments,
    /// A local copy of the pool's base, which saves downloading it. Its hash is verified
    #[arg(long, value_name = "PATH")]
    base: Option<PathBuf>,
    /// The version that the input was trained from, which is subtracted from a checkpoint: `base`, a set digest,
    /// a pin, or PATH@DIGEST for a pulled copy. A channel or a path alone must be the version in the input's config
    #[arg(long, value_name = "VERSION")]
    parent: Option<String>,
    /// How the upload is compressed. It changes no id and no model
    #[arg(long, env = "MERGEMESH_CODEC", default_value = "huffman", value_parser = create_codec_parser())]
    codec: Codec,
    /// The weight in the merge, from 2^-10 to 2^20 [default: the slot's weight, or 1]
    #[arg(long, value_name = "W", allow_negative_numbers = true)]
    weight: Option<Weight>,
    /// One line of text for the listing
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
    /// Push retracted bytes again, as a new contribution
    #[arg(long)]
    resubmit: bool,
    /// Fail if the pool has this contribution as inactive or replaced, as after a rollback
    #[arg(long, conflicts_with = "resubmit")]
    no_reactivate: bool,
    /// Replace the live contribution of this slot of your team. Use one slot for each training run
    #[arg(long, value_name = "NAME", conflicts_with = "replaces")]
    slot: Option<String>,
    /// Push to the slot of this contribution, and replace that slot's live one
    #[arg(long, value_name = "ID")]
    replaces: Option<String>,
    /// Save and spread the contribution, but leave it inactive until `activate`
    #[arg(long)]
    stage: bool,
    #[command(flatten)]
    wait: WaitArguments,
}

fn create_codec_parser() -> impl TypedValueParser<Value = Codec> {
    PossibleValuesParser::new(Codec::VARIANTS).try_map(|name| name.parse())
}

pub async fn push_delta(
    client: &Client,
    team: &str,
    arguments: PushArguments,
    output: Output,
) -> Result<()> {
    let PushArguments {
        pool,
        path,
        input,
        weight,
        label,
        resubmit,
        no_reactivate,
        slot,
        replaces,
        stage,
        wait,
        base,
        parent,
        codec,
    } = arguments;
    let lacks_slot = !stage && slot.is_none() && replaces.is_none();
    let parameters = PushParameters { weight, label, slot, stage, ..Default::default() };
    parameters.validate()?;
    let pool = resolve_pool(client, &pool).await?;
    let read_state = async |client: &Client| PoolState::read(client, &pool).await;
    let push = async |client: &Client, state: &PoolState| -> Result<_> {
        let (mut parameters, mut slot_name) = (parameters.clone(), parameters.slot.clone());
        if let Some(id) = &replaces {
            // A wrong id fails the command before anything is pushed.
            let id = resolve_contribution(client, &state.address, id).await?;
            let entry = client.get_contribution(&state.address, &id).await?;
            (parameters.replaces, slot_name) = (Some(entry.contribution_id), entry.slot);
        }
        let input = PushInput {
            path: &path,
            arguments: input,
            base_path: base.as_deref(),
            parent: parent.clone(),
            codec,
            is_resubmission: resubmit,
            may_reactivate: !no_reactivate,
            team_slot: slot_name.as_deref().map(|slot| (team, slot)),
        };
        Ok((state.address.clone(), push_input(client, state, parameters, input).await?))
    };
    let (pool, PushedInput { response: pushed, uploaded_size, report }) =
        client.run_speculatively(read_state, push).await?;
    if lacks_slot {
        check_selection(&pushed)?;
    }
    let mut rows = format_fields!(
        "contribution id" => pushed.contribution_id,
        "payload hash" => pushed.payload_hash,
        "revision" => pushed.revision,
    );
    rows.extend(format_outcome(&pushed.outcome));
    rows.extend(format_fields!(
        "duplicate" => pushed.duplicate,
        "uploaded bytes" => uploaded_size,
        "replicas" => join_values(&pushed.replicas, " "),
        "regions" => join_values(&pushed.replica_regions, " "),
    ));
    rows.extend(report.iter().flat_map(format_report));
    let mut value = json!(pushed);
    value["conversion"] = json!(report);
    value["uploaded_size"] = json!(uploaded_size);
    let id = Some(pushed.contribution_id);
    let write = if stage {
        WaitParameters { holds: id, ..Default::default() }
    } else {
        let weight = Some(pushed.outcome.weight);
        let condition = WaitParameters { includes: id, weight, ..Default::default() };
        select_condition(&pushed.outcome, condition)
    };
    wait.finish_write(client, &pool, write, (value, rows), output).await
}

/// A push without a slot does not select a known contribution again, since it may be a delayed retry.
fn check_selection(pushed: &PushResponse) -> Result<(), ApiError> {
    let (contribution_id, state) = (pushed.contribution_id, pushed.outcome.state);
    if !matches!(state, ContributionState::Inactive | ContributionState::Replaced) {
        return Ok(());
    }
    let message = format!(
        "these tensors are contribution {contribution_id}, which is {state}, so the model does not have them; activate it, or push with --slot or --replaces"
    );
    Err(ApiError::new(ErrorCode::Conflict, message))
}

pub async fn retract_contribution(
    client: &Client,
    pool: &str,
    id: &str,
    conflict_id: Option<Hash>,
    updates_channels: bool,
    wait: WaitArguments,
    output: Output,
) -> Result<()> {
    let pool = resolve_generation(client, pool).await?;
    let contribution_id = resolve_contribution(client, &pool, id).await?;
    let mut retracted = client.retract_contribution(&pool, &contribution_id, conflict_id).await?;
    let mut updates = None;
    if updates_channels {
        let retraction = Retraction { ids: &[contribution_id], team: None };
        updates = Some(retraction.update_channels(client, &pool, &mut retracted.kept_in).await);
    }
    let mut rows = format_fields!("retracted" => retracted.contribution_id);
    if let Some(id) = retracted.conflict_id {
        let text = format!("a concurrent push keeps the payload; --conflict-id {id} deletes it");
        rows.extend(format_fields!("conflict" => text));
    }
    rows.extend(format_other_pools(&retracted.live_in, &retracted.folded_into));
    rows.extend(format_kept_versions(&retracted.kept_in));
    rows.extend(format_fields!("replicas" => join_values(&retracted.replicas, " "), "regions" => join_values(&retracted.replica_regions, " ")));
    let write = WaitParameters { excludes: Some(contribution_id), ..Default::default() };
    finish_retraction(client, &pool, updates, (wait, write), (retracted, rows), output).await
}

pub const CONTRIBUTION_HEADER: [&str; 10] =
    ["ID", "STATE", "TEAM", "WEIGHT", "REVISION", "SLOT", "PUSHED", "NORM", "PARENT", "LABEL"];

/// Shows 4 significant digits.
fn format_norm(norm: Norm) -> String {
    let rounded: f32 = format!("{:.3e}", f32::from(norm)).parse().unwrap_or(norm.into());
    rounded.to_string()
}

pub fn format_contribution_row(entry: &ContributionEntry) -> Vec<String> {
    vec![
        format!("{:.12}", entry.contribution_id),
        format!("{}{}", entry.state, if entry.conflict { " (conflict)" } else { "" }),
        entry.owners.join(","),
        entry.weight.to_string(),
        entry.revision.to_string(),
        entry.slot.clone().unwrap_or_else(|| "-".to_owned()),
        format_time(entry.pushed_at_ms),
        entry.norm.map_or_else(|| "-".to_owned(), format_norm),
        entry.parent.map_or_else(|| "-".to_owned(), |parent| format!("{parent:.12}")),
        entry.label.clone(),
    ]
}
