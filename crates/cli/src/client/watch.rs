//! `watch`.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use futures::StreamExt;
use mergemesh_api::VersionEvent;
use mergemesh_client::Client;
use mergemesh_types::Hash;
use tokio::io::{Interest, unix::AsyncFd};

use super::prefix::resolve_pool;
use crate::output::Output;

const RECONNECT_DELAY: Duration = Duration::from_millis(200);

/// Prints each published version until no node answers or the reader of standard output exits.
pub async fn watch_versions(client: &Client, pool: &str, output: Output) -> Result<()> {
    // Registration fails for a regular file, which has no reader to exit.
    // SAFETY: this process never closes or replaces its standard output.
    let stdout =
        unsafe { AsyncFd::register_with_interest(std::io::stdout(), Interest::ERROR) }.ok();
    tokio::select! {
        result = print_versions(client, pool, output) => result,
        Some(_) = async { stdout.as_ref()?.ready(Interest::ERROR).await.ok() } => Ok(()),
    }
}

async fn print_versions(client: &Client, pool: &str, output: Output) -> Result<()> {
    let pool = resolve_pool(client, pool).await?;
    let (mut set_digest, mut contribution_ids) = (None, BTreeSet::new());
    loop {
        let mut events = client.subscribe_events(&pool).await?.enumerate();
        while let Some((index, Ok(mut event))) = events.next().await {
            if index == 0 {
                rebase_first_event(&mut event, &contribution_ids);
            }
            contribution_ids.extend(&event.added);
            event.removed.iter().for_each(|id| _ = contribution_ids.remove(id));
            if set_digest.replace(event.set_digest) != Some(event.set_digest) {
                let changes = format!("+{} -{}", event.added.len(), event.removed.len());
                output.print_result(&event, vec![vec![event.set_digest.to_string(), changes]])?;
            }
        }
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

/// A stream starts with the whole set. This turns it into the difference from `previous_ids`.
fn rebase_first_event(event: &mut VersionEvent, previous_ids: &BTreeSet<Hash>) {
    let ids = BTreeSet::from_iter(event.added.iter().copied());
    event.added = ids.difference(previous_ids).copied().collect();
    event.removed = previous_ids.difference(&ids).copied().collect();
}
