//! `watch`.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    time::Duration,
};

use anyhow::Result;
use mergemesh_api::{EventParameters, PoolAddress, VersionEvent};
use mergemesh_client::{Client, Removals, VersionSubscriber, is_transient};
use mergemesh_types::Hash;
use serde::Serialize;

use super::{
    followed_pool::{FollowedPool, RETRY_DELAY},
    pull::{progress_log::ProgressLog, removals::SetChange},
    shell::{format_id_variable, run_shell},
};
use crate::{
    output::{Output, join_values, print_warning},
    process::wait_until_stdout_closes,
};

const RECONNECT_DELAY: Duration = Duration::from_millis(200);

#[derive(Serialize)]
struct TypedEvent {
    r#type: &'static str,
    #[serde(flatten)]
    event: VersionEvent,
}

impl TypedEvent {
    /// Passes the event only in variables, so that the shell interprets none of it.
    async fn run_command(&self, command: &str, pool: &PoolAddress, output: Output) -> Result<()> {
        let VersionEvent { set_digest, model_hash, added, removed, retracted, .. } = &self.event;
        let variables = [
            ("MERGEMESH_EVENT", self.r#type.to_owned()),
            ("MERGEMESH_POOL", pool.to_string()),
            ("MERGEMESH_SET_DIGEST", set_digest.to_string()),
            ("MERGEMESH_MODEL_HASH", model_hash.to_string()),
            ("MERGEMESH_ADDED", format_id_variable(added)),
            ("MERGEMESH_REMOVED", format_id_variable(removed)),
            ("MERGEMESH_RETRACTED", format_id_variable(retracted)),
        ];
        let status = run_shell(command, variables, None, output).await?;
        if !status.success() {
            print_warning(&format!(
                "--exec {command:?} ended with {status} for version {set_digest}"
            ));
        }
        Ok(())
    }
}

/// Prints each published version until the pool is deleted, the token is refused or the reader of standard output exits.
pub async fn watch_versions(
    client: &Client,
    pool: &str,
    parameters: EventParameters,
    command: Option<&str>,
    output: Output,
) -> Result<()> {
    tokio::select! {
        result = print_versions(client, pool, parameters, command, output) => result,
        () = wait_until_stdout_closes() => Ok(()),
    }
}

async fn print_versions(
    client: &Client,
    pool: &str,
    parameters: EventParameters,
    command: Option<&str>,
    output: Output,
) -> Result<()> {
    let pool = FollowedPool::resolve_address(client, pool, None).await?;
    let mut subscriber = VersionSubscriber::new(client, &pool.address, parameters.clone());
    // An error such as an unknown channel is final only for the first stream.
    pool.repeat_request(is_transient, async || Ok(subscriber.open_stream().await?)).await?;
    let (mut printed, mut printed_ids) = (None::<(Hash, u64)>, HashSet::new());
    // The removals that earlier streams have printed. One node's own order needs no check.
    let mut removals = Removals::new();
    // Those of the printed set that any node has reported.
    let (mut retracted, mut retraction_log) = (BTreeSet::new(), ProgressLog::default());
    loop {
        let (node, mut stream_removals) = (client.restrict_to_preferred_node(), HashMap::new());
        // The differences add up to the set of this stream's node.
        let mut ids = HashSet::new();
        while let Ok(Some(mut event)) = subscriber.receive_event().await {
            ids.extend(&event.added);
            event.removed.iter().for_each(|id| _ = ids.remove(id));
            retraction_log.add_retractions(&event.retracted, &ids)?;
            event.retracted = retraction_log.list_retracted(&ids);
            // A channel's sequence is the same on every node, so a lagging one is recognized.
            let is_outdated =
                |(_, sequence)| parameters.channel.is_some() && event.sequence < sequence;
            if printed.is_some_and(is_outdated) {
                // The node may be cut off, and then never has a later move.
                if client.count_nodes() > 1 {
                    client.prefer_next_node();
                    break;
                }
                continue;
            }
            // The channel may have moved away and back, and a lagging node still has that move.
            let previous = printed.replace((event.set_digest, event.sequence));
            if previous.is_some_and(|(set_digest, _)| set_digest == event.set_digest)
                && event.retracted.iter().all(|id| retracted.contains(id))
            {
                continue;
            }
            if parameters.channel.is_none() {
                let change = SetChange { old_ids: &printed_ids, new_ids: &ids };
                let get_sequence = |key| removals.get(&key).copied();
                let (source, log_name) = (subscriber.get_source(&event), "an earlier event");
                match change
                    .check_removals(&node, &pool.address, source, get_sequence, log_name)
                    .await
                {
                    Ok(sequences) => stream_removals.extend(sequences),
                    Err(error) => {
                        print_warning(&format!("{error:#}; retrying"));
                        printed = previous;
                        client.prefer_next_node();
                        tokio::time::sleep(RETRY_DELAY).await;
                        break;
                    }
                }
            }
            rebase_event(&mut event, &ids, &mut printed_ids);
            event.added.iter().for_each(|id| _ = removals.remove(&(*id).into()));
            let changes = format!("+{} -{}", event.added.len(), event.removed.len());
            retracted = event.retracted.iter().copied().collect();
            let mut row = vec![event.set_digest.to_string(), changes];
            if !retracted.is_empty() {
                row.push(format!("since retracted: {}", join_values(&event.retracted, ",")));
            }
            let r#type = match previous {
                Some((set_digest, _)) if set_digest == event.set_digest => "retraction",
                _ if parameters.channel.is_some() => "promotion",
                _ => "version",
            };
            let event = TypedEvent { r#type, event };
            output.print_result(&event, vec![row])?;
            if let Some(command) = command {
                event.run_command(command, &pool.address, output).await?;
            }
        }
        removals.extend(stream_removals);
        tokio::time::sleep(RECONNECT_DELAY).await;
        pool.retry_request(async || Ok(subscriber.open_stream().await?)).await?;
    }
}

/// Makes `event`, whose set is `ids`, the difference from `printed_ids`, and updates those.
fn rebase_event(event: &mut VersionEvent, ids: &HashSet<Hash>, printed_ids: &mut HashSet<Hash>) {
    event.added = ids.difference(printed_ids).copied().collect();
    event.removed = printed_ids.difference(ids).copied().collect();
    event.added.sort_unstable();
    event.removed.sort_unstable();
    printed_ids.extend(&event.added);
    event.removed.iter().for_each(|id| _ = printed_ids.remove(id));
}
