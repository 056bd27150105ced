//! `promote` and `channels`.

use anyhow::Result;
use clap::Args;
use mergemesh_api::{ChannelEntry, ErrorCode};
use mergemesh_client::{Client, PromotionConditions};
use mergemesh_types::{Hash, Requirement};
use serde_json::json;

use super::{
    prefix::{resolve_generation, resolve_pool},
    versions::{create_table, format_time, resolve_digest, select_source_name},
};
use crate::output::{Output, format_fields, join_values};

#[derive(Args)]
pub struct PromoteArguments {
    pool: String,
    /// The channel, which the first promotion creates
    name: String,
    /// A set digest, a unique prefix of one, a pin or a channel [default: latest]
    #[arg(long, value_name = "VERSION")]
    version: Option<String>,
    /// Move the channel back to its previous version
    #[arg(long, conflicts_with = "version")]
    previous: bool,
    /// Fail unless the channel has this version
    #[arg(long, value_name = "VERSION")]
    expect: Option<String>,
    /// Fail unless the version's annotations meet this, such as 'loss<=3.4'. It may be repeated
    #[arg(long, value_name = "KEY>=VALUE")]
    require: Vec<Requirement>,
}

pub async fn promote_version(
    client: &Client,
    arguments: PromoteArguments,
    output: Output,
) -> Result<()> {
    let PromoteArguments { pool, name, version, previous, expect, require } = arguments;
    let pool = resolve_generation(client, &pool).await?;
    let observed = client.find_channel(&pool, &name).await?;
    let (mut set_digest, mut slots_from, mut expected_digest) = (None, None, None);
    if !previous {
        let digest = resolve_digest(client, &pool, version.clone()).await?;
        // The digest that confirms a move of `--previous` must not change that move's slots.
        let is_confirmation = version == Some(digest.to_string())
            && observed.as_ref().is_some_and(|it| it.reversed && it.set_digest == digest);
        slots_from = select_source_name(version, digest).or(is_confirmation.then(|| name.clone()));
        set_digest = Some(digest);
    }
    if expect.is_some() {
        expected_digest = Some(resolve_digest(client, &pool, expect).await?);
    }
    let conditions = PromotionConditions { expect: expected_digest, requirements: require };
    let result = client
        .promote_version(&pool, &name, observed.as_ref(), set_digest, slots_from, conditions)
        .await;
    let previous_digest = observed.as_ref().and_then(|channel| channel.previous.first());
    let promoted = match (result, previous_digest.filter(|_| previous)) {
        (Err(error), Some(digest)) if error.get_code() == Some(ErrorCode::OutcomeUnknown) => {
            let advice =
                format!("repeat the command with --version {digest}, which confirms the move");
            return Err(anyhow::Error::from(error).context(advice));
        }
        (result, _) => result?,
    };
    let replaced = observed.map(|channel| channel.set_digest);
    let mut rows = format_fields!(
        "channel" => promoted.name,
        "set digest" => promoted.set_digest,
        "model hash" => promoted.model_hash,
        "sequence" => promoted.sequence,
        "replicas" => join_values(&promoted.replicas, " "),
        "regions" => join_values(&promoted.replica_regions, " "),
    );
    rows.extend(replaced.iter().flat_map(|digest| format_fields!("moved from" => digest)));
    let mut value = json!(promoted);
    value["moved_from"] = json!(replaced);
    output.print_result(&value, rows)
}

fn format_channel_row(channel: &ChannelEntry) -> Vec<String> {
    let format_prefixes = |label: &str, hashes: &[Hash]| {
        let prefixes = Vec::from_iter(hashes.iter().map(|hash| format!("{hash:.12}")));
        (!prefixes.is_empty()).then(|| format!("{label}{}", prefixes.join(" ")))
    };
    let notes = [("retracted: ", &channel.retracted), ("conflict: ", &channel.conflicts)];
    let notes = notes.iter().filter_map(|(label, hashes)| format_prefixes(label, hashes));
    vec![
        channel.name.clone(),
        channel.state.to_string(),
        channel.owner.clone(),
        format_time(channel.promoted_at_ms),
        channel.set_digest.to_string(),
        channel.rollback.to_string(),
        format_prefixes("", &channel.previous).unwrap_or_default(),
        notes.collect::<Vec<_>>().join("; "),
    ]
}

pub async fn list_channels(client: &Client, pool: &str, output: Output) -> Result<()> {
    let list = client.list_channels(&resolve_pool(client, pool).await?).await?;
    let header =
        ["NAME", "STATE", "OWNER", "PROMOTED", "SET DIGEST", "ROLLBACK", "PREVIOUS", "NOTES"];
    output.print_result(&list, create_table(&header, list.channels.iter().map(format_channel_row)))
}
