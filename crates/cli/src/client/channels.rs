//! `promote` and `channels`.

use anyhow::Result;
use clap::Args;
use mergemesh_api::{ApiError, ChannelEntry, ErrorCode, IdList, VersionParameters};
use mergemesh_client::{Client, PromotionConditions};
use mergemesh_types::{Hash, Requirement};
use serde_json::json;

use super::{
    prefix::{resolve_generation, resolve_pool},
    variant::{derive_without, resolve_ids},
    versions::{create_table, format_time, resolve_digest, select_source_name},
};
use crate::output::{Output, format_fields, join_values, print_warning};

#[derive(Args)]
pub struct PromoteArguments {
    /// The pool's name or address
    pool: String,
    /// The channel, which the first promotion creates
    name: String,
    /// A set digest, a unique prefix of one, a pin or a channel [default: latest, or with --without the channel's]
    #[arg(long, value_name = "VERSION")]
    version: Option<String>,
    /// Move the channel back to its previous version
    #[arg(long, conflicts_with = "version")]
    previous: bool,
    /// Remove these contributions from the version, without a download
    #[arg(long, value_name = "ID", value_delimiter = ',', conflicts_with = "previous")]
    without: Vec<String>,
    /// Fail unless the channel has this version
    #[arg(long, value_name = "VERSION")]
    expect: Option<String>,
    /// Fail unless the version's annotations meet this, such as 'loss<=3.4'. It may be repeated
    #[arg(long, value_name = "REQUIREMENT")]
    require: Vec<Requirement>,
}

pub async fn promote_version(
    client: &Client,
    arguments: PromoteArguments,
    output: Output,
) -> Result<()> {
    let PromoteArguments { pool, name, version, previous, without, expect, require } = arguments;
    let pool = resolve_generation(client, &pool).await?;
    let observed = client.find_channel(&pool, &name).await?;
    let (mut set_digest, mut slots_from, mut expected_digest) = (None, None, None);
    let mut removed = Vec::new();
    if !without.is_empty() {
        let (origin_digest, source_name) = match (version, &observed) {
            (None, Some(channel)) => (channel.set_digest, Some(name.clone())),
            (None, None) => {
                let message = format!("pool {pool} has no channel {name}; --version creates it");
                return Err(ApiError::new(ErrorCode::VersionNotFound, message).into());
            }
            (version, _) => {
                let digest = resolve_digest(client, &pool, version.clone()).await?;
                (digest, select_source_name(version, digest))
            }
        };
        let origin =
            client.get_manifest(&pool, &VersionParameters::for_digest(origin_digest)).await?;
        let origin_ids = origin.list_ids();
        for id in IdList::get_ids(&resolve_ids(client, &pool, &without).await?) {
            // A repeated command must succeed, since it confirms an unknown outcome.
            match origin_ids.contains(id) {
                true => removed.push(*id),
                false => print_warning(&format!("version {origin_digest} lacks contribution {id}")),
            }
        }
        (set_digest, slots_from) = match &removed[..] {
            [] => (Some(origin_digest), source_name),
            ids => (Some(derive_without(client, &pool, &origin, source_name, ids).await?), None),
        };
    } else if !previous {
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
    let mut promoted = match (result, previous_digest.filter(|_| previous)) {
        (Err(error), Some(digest)) if error.get_code() == Some(ErrorCode::OutcomeUnknown) => {
            let advice =
                format!("repeat the command with --version {digest}, which confirms the move");
            return Err(anyhow::Error::from(error).context(advice));
        }
        (result, _) => result?,
    };
    // A node stores a repetition as a write, whose new head rejects delayed requests, but the
    // channel does not move.
    promoted.duplicate |= observed.as_ref().is_some_and(|channel| {
        channel.set_digest == promoted.set_digest && channel.conflicts.is_empty()
    });
    let replaced = observed.map(|channel| channel.set_digest);
    let mut rows = format_fields!(
        "channel" => promoted.name,
        "set digest" => promoted.set_digest,
        "model hash" => promoted.model_hash,
        "sequence" => promoted.sequence,
        "duplicate" => promoted.duplicate,
        "replicas" => join_values(&promoted.replicas, " "),
        "regions" => join_values(&promoted.replica_regions, " "),
    );
    let moved_from = replaced.iter().filter(|digest| **digest != promoted.set_digest);
    rows.extend(moved_from.flat_map(|digest| format_fields!("moved from" => digest)));
    rows.extend(removed.iter().flat_map(|id| format_fields!("removed" => id)));
    let mut value = json!(promoted);
    value["removed"] = json!(removed);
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
