//! `retract --update-channels`.

use anyhow::{Context, Result};
use mergemesh_api::{
    ChannelEntry, KeptVersion, KeptVersionKind, PoolAddress, VersionParameters, WaitParameters,
};
use mergemesh_client::{Client, Freshness, PromotionConditions};
use mergemesh_types::Hash;
use serde::Serialize;
use serde_json::json;

use super::{
    variant::derive_without,
    wait::{WaitArguments, format_wait, print_write},
};
use crate::output::{Output, SavedWrite, format_fields, join_values};

/// An acknowledged retraction.
pub struct Retraction<'a> {
    pub ids: &'a [Hash],
    /// A repeated retraction of this team lists no ids, but must update the remaining channels.
    pub team: Option<&'a str>,
}

#[derive(Serialize)]
struct ChannelMove {
    name: String,
    set_digest: Hash,
    moved_from: Hash,
    removed: Vec<Hash>,
}

impl ChannelMove {
    fn describe_move(&self) -> String {
        let Self { name, set_digest, moved_from, removed } = self;
        let ids = join_values(removed, ", ");
        format!("channel {name} from {moved_from} to {set_digest}, without {ids}")
    }
}

#[derive(Default)]
pub struct ChannelUpdates {
    moves: Vec<ChannelMove>,
    failures: Vec<String>,
}

impl Retraction<'_> {
    async fn has_any(&self, client: &Client, pool: &PoolAddress, ids: &[Hash]) -> Result<bool> {
        if ids.iter().any(|id| self.ids.contains(id)) {
            return Ok(true);
        }
        let Some(team) = self.team else { return Ok(false) };
        for id in ids {
            if client.get_contribution(pool, id).await?.owners.iter().any(|owner| owner == team) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns `None` if the channel's version has none of the contributions.
    async fn update_channel(
        &self,
        client: &Client,
        pool: &PoolAddress,
        channel: &ChannelEntry,
        is_listed: bool,
    ) -> Result<Option<ChannelMove>> {
        let (name, moved_from) = (channel.name.clone(), channel.set_digest);
        let origin = client.get_manifest(pool, &VersionParameters::for_digest(moved_from)).await?;
        // No version with any retracted contribution can be derived or promoted.
        let ids = origin.contributions.iter().map(|entry| entry.contribution_id);
        let removed =
            Vec::from_iter(ids.filter(|id| origin.retracted.contains(id) || self.ids.contains(id)));
        if removed.is_empty() || !is_listed && !self.has_any(client, pool, &removed).await? {
            return Ok(None);
        }
        let set_digest =
            derive_without(client, pool, &origin, Some(name.clone()), &removed).await?;
        let conditions = PromotionConditions::default();
        let promotion =
            client.promote_version(pool, &name, Some(channel), Some(set_digest), None, conditions);
        promotion.await.with_context(|| format!("its new version would be {set_digest}"))?;
        Ok(Some(ChannelMove { name, set_digest, moved_from, removed }))
    }

    /// Moves each affected channel to its own version without the retracted contributions, and
    /// corrects `kept_in`. The failure of one channel does not stop the others.
    pub async fn update_channels(
        &self,
        client: &Client,
        pool: &PoolAddress,
        kept_in: &mut Vec<KeptVersion>,
    ) -> ChannelUpdates {
        let (client, mut updates) =
            (&client.with_freshness(Freshness::Required), ChannelUpdates::default());
        let channels = client.list_channels(pool).await.map(|list| list.channels);
        updates.failures.extend(
            channels.as_ref().err().map(|error| format!("cannot list the channels: {error}")),
        );
        for channel in channels.iter().flatten() {
            let is_current = |kept: &KeptVersion| {
                kept.kind == KeptVersionKind::Channel && kept.name == channel.name
            };
            let is_listed = kept_in.iter().any(|kept| is_current(kept) && kept.confirmed);
            match self.update_channel(client, pool, channel, is_listed).await {
                Ok(None) => {}
                Ok(Some(channel_move)) => {
                    for kept in kept_in.iter_mut().filter(|kept| is_current(kept)) {
                        kept.kind = KeptVersionKind::ChannelHistory;
                    }
                    if let Ok(Some(moved)) = client.find_channel(pool, &channel.name).await {
                        kept_in.retain(|kept| {
                            kept.kind == KeptVersionKind::Pin
                                || kept.name != moved.name
                                || moved.iter_digests().any(|digest| digest == kept.set_digest)
                        });
                    }
                    updates.moves.push(channel_move);
                }
                Err(error) => {
                    let name = &channel.name;
                    updates.failures.push(format!("cannot update channel {name}: {error:#}"));
                }
            }
        }
        updates
    }
}

/// Prints a retraction after its wait. Any error names each channel that has moved.
pub async fn finish_retraction(
    client: &Client,
    pool: &PoolAddress,
    updates: Option<ChannelUpdates>,
    (wait, parameters): (WaitArguments, WaitParameters),
    (response, mut rows): (impl Serialize, Vec<Vec<String>>),
    output: Output,
) -> Result<()> {
    let Some(ChannelUpdates { mut moves, failures }) = updates else {
        return wait.finish_write(client, pool, parameters, (response, rows), output).await;
    };
    let mut lines = vec!["the retraction is saved".to_owned()];
    lines.extend(moves.iter().map(|entry| format!("moved {}", entry.describe_move())));
    let mut result = None;
    if failures.is_empty() {
        // Also without `moves`, since a repeated command must wait for those of the first.
        let parameters = WaitParameters { channels: true, ..parameters };
        let describe_write = || SavedWrite(lines.join("\n"));
        result = wait
            .wait_for_saved_write(client, pool, parameters)
            .await
            .with_context(describe_write)?;
        // The wait also succeeds if a concurrent promotion without the contributions has won.
        for entry in moves.iter_mut().filter(|_| result.is_some()) {
            let client = client.with_freshness(Freshness::Required);
            let channel =
                client.find_channel(pool, &entry.name).await.with_context(describe_write)?;
            entry.set_digest = channel.map_or(entry.set_digest, |channel| channel.set_digest);
        }
    }
    let mut value = json!(response);
    value["moved_channels"] = json!(moves);
    rows.extend(moves.iter().flat_map(|entry| format_fields!("moved" => entry.describe_move())));
    if failures.is_empty() {
        return print_write((value, rows), result, output);
    }
    lines.extend(failures);
    // A channel that has not moved would fail a wait with `channels` at once.
    match wait.wait_for_saved_write(client, pool, parameters).await {
        Ok(None) => {}
        Ok(Some(result)) => {
            rows.extend(format_wait(&result));
            lines.push("the wait has covered the retraction, and no channel".to_owned());
        }
        Err(error) => lines.push(format!("{error:#}")),
    }
    if !output.is_json {
        output.print_result(&value, rows)?;
    }
    if !client.get_pool(pool).await.is_ok_and(|summary| !summary.base_retracted.is_empty()) {
        lines.push("repeat the command to update the remaining channels".to_owned());
    }
    Err(SavedWrite(lines.join("\n")).into())
}
