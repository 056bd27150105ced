//! `pin`, `unpin`, `pins`, `log` and `diff`.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use clap::Subcommand;
use mergemesh_api::{
    ApiError, DiffParameters, ErrorCode, LogParameters, PinParameters, PinState, PoolAddress,
    UnpinParameters, VersionParameters, VersionSelector, format_annotations,
};
use mergemesh_client::{Client, Freshness};
use mergemesh_types::Hash;

use super::{
    annotations::list_annotated_versions,
    contributions::{CONTRIBUTION_HEADER, format_contribution_row},
    prefix::{resolve_generation, resolve_pool, resolve_version},
};
use crate::output::{Output, format_fields, join_values};

#[derive(Subcommand)]
pub enum VersionCommand {
    /// Keep a version's bytes on every node, under a name
    Pin {
        /// The pool's name or address
        pool: String,
        /// The pin's name
        name: String,
        /// A set digest, a unique prefix of one, another pin or a channel [default: latest]
        #[arg(long, value_name = "DIGEST")]
        version: Option<String>,
        /// Pin a name and version again after they were unpinned
        #[arg(long)]
        repin: bool,
    },
    /// Remove a pin (admin)
    Unpin {
        /// The pool's name or address
        pool: String,
        /// The pin's name
        name: String,
        /// Which version to unpin, if several were pinned concurrently under the name
        #[arg(long, value_name = "DIGEST")]
        version: Option<String>,
    },
    /// List a pool's pins
    Pins {
        /// The pool's name or address
        pool: String,
    },
    /// List the versions that one node has published, latest first
    Log {
        /// The pool's name or address
        pool: String,
        /// The most versions to list, from 1 to 10,000
        #[arg(long, value_name = "N", default_value_t = 20)]
        limit: usize,
        /// List only versions with a lower sequence number
        #[arg(long, value_name = "SEQUENCE")]
        before: Option<u64>,
        /// List the versions that have annotations instead, whichever nodes have published them
        #[arg(long, conflicts_with = "before")]
        annotated: bool,
    },
    /// List the contributions by which two versions differ
    Diff {
        /// The pool's name or address
        pool: String,
        /// A set digest, a unique prefix of one, a pin, a channel or latest
        from: String,
        /// The version to compare it with
        #[arg(default_value = "latest")]
        to: String,
    },
}

pub fn format_time(unix_ms: u64) -> String {
    // The formatter fails past the year 9999, which a wrong clock can reach.
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs((unix_ms / 1000).min(253_402_300_799));
    humantime::format_rfc3339_seconds(time).to_string()
}

pub fn create_table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> Vec<Vec<String>> {
    [header.iter().map(ToString::to_string).collect()].into_iter().chain(rows).collect()
}

pub async fn run_command(client: &Client, command: VersionCommand, output: Output) -> Result<()> {
    match command {
        VersionCommand::Pin { pool, name, version, repin } => {
            let pool = resolve_generation(client, &pool).await?;
            let set_digest = resolve_digest(client, &pool, version.clone()).await?;
            let slots_from = select_source_name(version, set_digest);
            pin_version(client, &pool, &name, set_digest, slots_from, repin, output).await
        }
        VersionCommand::Unpin { pool, name, version } => {
            let pool = resolve_generation(client, &pool).await?;
            unpin_version(client, &pool, &name, version, output).await
        }
        VersionCommand::Pins { pool } => {
            let list = client.list_pins(&resolve_pool(client, &pool).await?).await?;
            let rows = list.pins.iter().map(|pin| {
                vec![
                    pin.name.clone(),
                    format!("{}{}", pin.state, if pin.conflict { " (conflict)" } else { "" }),
                    pin.team.clone(),
                    format_time(pin.pinned_at_ms),
                    pin.set_digest.to_string(),
                    pin.rollback.to_string(),
                ]
            });
            output.print_result(
                &list,
                create_table(&["NAME", "STATE", "TEAM", "PINNED", "SET DIGEST", "ROLLBACK"], rows),
            )
        }
        VersionCommand::Log { pool, limit, annotated: true, .. } => {
            list_annotated_versions(client, &pool, limit, output).await
        }
        VersionCommand::Log { pool, limit, before, .. } => {
            let parameters =
                LogParameters { cursor: before, limit: Some(limit), ..Default::default() };
            let page =
                client.get_version_page(&resolve_pool(client, &pool).await?, &parameters).await?;
            let rows = page.versions.iter().map(|version| {
                vec![
                    version.sequence.to_string(),
                    format_time(version.published_at_ms),
                    version.contribution_count.to_string(),
                    format!("+{} -{}", version.added_count, version.removed_count),
                    version.set_digest.to_string(),
                    format_annotations(&version.annotations),
                ]
            });
            let header = ["SEQUENCE", "PUBLISHED", "COUNT", "CHANGE", "SET DIGEST", "ANNOTATIONS"];
            output.print_result(&page, create_table(&header, rows))
        }
        VersionCommand::Diff { pool, from, to } => {
            let pool = resolve_pool(client, &pool).await?;
            let from = resolve_version(client, &pool, from).await?;
            let to = Some(resolve_version(client, &pool, to).await?);
            let diff = client.diff_versions(&pool, &DiffParameters { from, to }).await?;
            let removed = diff.removed.iter().map(|entry| ("-", entry));
            let rows = (removed.chain(diff.added.iter().map(|entry| ("+", entry)))).map(
                |(sign, entry)| [vec![sign.to_owned()], format_contribution_row(entry)].concat(),
            );
            let header = [&[""][..], &CONTRIBUTION_HEADER].concat();
            output.print_result(&diff, create_table(&header, rows))
        }
    }
}

pub async fn resolve_digest(
    client: &Client,
    pool: &PoolAddress,
    version: Option<String>,
) -> Result<Hash> {
    let version =
        resolve_version(client, pool, version.unwrap_or_else(|| "latest".to_owned())).await?;
    if let Ok(set_digest) = version.parse() {
        return Ok(set_digest);
    }
    // A manifest could be that of an older version, which the node still serves for the channel.
    if let VersionSelector::Name(name) = VersionSelector::parse(Some(&version))?
        && let Some(channel) = client.find_channel(pool, name).await?
    {
        return Ok(channel.set_digest);
    }
    let parameters = VersionParameters { version: Some(version), ..Default::default() };
    // Only a request that synchronizes waits until `latest` has the earlier writes.
    let client = client.with_freshness(Freshness::Required);
    Ok(client.get_manifest(pool, &parameters).await?.set_digest)
}

/// Returns `version` if it is the name of a pin or a channel, which has resolved to `set_digest`.
pub fn select_source_name(version: Option<String>, set_digest: Hash) -> Option<String> {
    version.filter(|text| {
        matches!(VersionSelector::parse(Some(text)), Ok(VersionSelector::Name(_)))
            && !set_digest.to_string().starts_with(&text.to_ascii_lowercase())
    })
}

async fn pin_version(
    client: &Client,
    pool: &PoolAddress,
    name: &str,
    set_digest: Hash,
    slots_from: Option<String>,
    is_repin: bool,
    output: Output,
) -> Result<()> {
    // The revision and the head are fixed before the first attempt, so a retry cannot undo a later unpin.
    let list = client.list_pins(pool).await?;
    let earlier = list.pins.iter().find(|pin| pin.name == name && pin.set_digest == set_digest);
    let revision = (earlier.filter(|_| is_repin))
        .map(|pin| pin.revision + u32::from(pin.state == PinState::Unpinned));
    let (version, head) = (Some(set_digest.to_string()), list.get_head(name));
    let request_id = head.map(|_| Hash(rand::random()).to_string());
    let parameters = PinParameters { version, revision, slots_from, head, request_id };
    let pinned = client.pin_version(pool, name, &parameters).await?;
    let rows = format_fields!(
        "pin" => pinned.name,
        "set digest" => pinned.set_digest,
        "model hash" => pinned.model_hash,
        "duplicate" => pinned.duplicate,
        "replicas" => join_values(&pinned.replicas, " "),
        "regions" => join_values(&pinned.replica_regions, " "),
    );
    output.print_result(&pinned, rows)
}

async fn unpin_version(
    client: &Client,
    pool: &PoolAddress,
    name: &str,
    version: Option<String>,
    output: Output,
) -> Result<()> {
    let selected_digest = match version {
        Some(_) => Some(resolve_digest(client, pool, version).await?),
        None => None,
    };
    let list = client.list_pins(pool).await?;
    let (head, mut pins) = (list.get_head(name), list.pins);
    pins.retain(|pin| pin.name == name && selected_digest.is_none_or(|it| it == pin.set_digest));
    // Without a live pin, this repeats an unpin, whose outcome may have been unknown.
    if pins.iter().all(|pin| pin.state == PinState::Unpinned) {
        pins.truncate(1);
    } else {
        pins.retain(|pin| pin.state != PinState::Unpinned);
    }
    // With the digest and the revision, a retry cannot remove a later pin of this name.
    let parameters = match &pins[..] {
        // No pin has this digest, so the node only tells why the name has none.
        [] => UnpinParameters { version: Some(Hash::default()), revision: Some(0), head: None },
        [pin] => UnpinParameters {
            version: Some(pin.set_digest),
            revision: Some(pin.revision),
            head: head.filter(|_| pin.state == PinState::Unpinned),
        },
        _ => {
            let digests: Vec<_> = pins.iter().map(|pin| pin.set_digest).collect();
            let message =
                format!("pin {name} needs --version, one of {}", join_values(&digests, ", "));
            return Err(ApiError::new(ErrorCode::Conflict, message).into());
        }
    };
    let deleted = client.unpin_version(pool, name, &parameters).await?;
    let rows = format_fields!("unpinned" => deleted.name, "replicas" => join_values(&deleted.replicas, " "), "regions" => join_values(&deleted.replica_regions, " "));
    output.print_result(&deleted, rows)
}
