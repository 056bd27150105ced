//! Decides when, and to which version, a follower updates its output.

use std::{
    collections::{BTreeSet, HashSet},
    mem,
};

use anyhow::{Result, ensure};
use mergemesh_api::{
    ApiError, ErrorCode, EventParameters, PoolAddress, VersionEvent, VersionSelector,
};
use mergemesh_client::{
    Client, ClientError, DownloadedModel, RETRACTION_SEQUENCE, VersionSubscriber, is_transient,
};
use mergemesh_types::Hash;
use tokio::time::{Instant, timeout_at};

use super::{list_retracted, progress_log::ProgressLog, update::OutputReleased};
use crate::{
    client::followed_pool::{FollowedPool, RETRY_DELAY},
    output::print_warning,
    process::{listen_for_termination, wait_until_stdout_closes},
};

/// Files or tensors, which change from one verified version to another. `current` is the last result,
/// and `retracted` has the next version's retractions that any node has reported.
pub(super) trait FollowedOutput {
    /// `check` runs after the download, and its error leaves the output as it is.
    async fn pull_digest(
        &mut self,
        set_digest: Hash,
        current: Option<&DownloadedModel>,
        retracted: &[Hash],
        check: impl FnOnce() -> Result<()>,
    ) -> Result<DownloadedModel>;

    /// Fails with `catching_up` if `latest` undoes a removal in `log`.
    async fn pull_latest(
        &mut self,
        current: Option<&DownloadedModel>,
        retracted: &[Hash],
        log: &mut ProgressLog,
    ) -> Result<DownloadedModel>;
}

pub(super) struct Follower<'a, O> {
    client: &'a Client,
    pool: &'a FollowedPool<'a>,
    pub output: O,
    /// `None` for `latest`.
    channel: Option<String>,
    subscriber: VersionSubscriber,
    /// The model in the output.
    current: Option<DownloadedModel>,
    /// Has the removals, the retractions, and the channel's latest move that is known to have selected the output's model.
    log: ProgressLog,
    /// The contributions of `current` that any node has reported as retracted.
    pub retracted: BTreeSet<Hash>,
}

/// Runs `updates` until a signal arrives, the reader of the results exits, or it fails.
pub(super) async fn run_until_stopped(updates: impl Future<Output = Result<()>>) -> Result<()> {
    let termination = listen_for_termination()?;
    tokio::select! {
        result = updates => result,
        () = termination => Ok(()),
        () = wait_until_stdout_closes() => Ok(()),
    }
}

/// Returns `None` for `latest`.
pub(super) fn parse_channel(version: Option<String>) -> Result<Option<String>> {
    let selector = VersionSelector::parse(version.as_deref())?;
    ensure!(
        !matches!(selector, VersionSelector::Digest(_)),
        ApiError::new(
            ErrorCode::InvalidParameter,
            "--follow needs latest or a channel in --version, since a digest never changes"
        )
    );
    let is_latest = selector == VersionSelector::Latest;
    Ok(version.filter(|_| !is_latest))
}

fn format_deletion_key(pool_name: &str) -> String {
    format!("deletions:{pool_name}")
}

/// Skips the nodes at which the name still selects a pool that the output's pool has succeeded.
pub(super) async fn resolve_current_pool<'a>(
    client: &'a Client,
    pool_text: &str,
    log: &mut ProgressLog,
    has_output: bool,
) -> Result<FollowedPool<'a>> {
    let key = format_deletion_key(PoolAddress::split_text(pool_text)?.0);
    // If no URL accepts a connection at the first start, the URLs are probably wrong.
    let is_retryable = |error: &ClientError| {
        is_transient(error) && (has_output || !matches!(error, ClientError::Connect { .. }))
    };
    loop {
        log.reload_entries()?;
        let min_count = log.get_sequence(&key).filter(|_| has_output);
        // Another address of this name may never have existed.
        let known_count = min_count.filter(|_| log.pool.starts_with(pool_text));
        let pool = match FollowedPool::resolve_address(client, pool_text, known_count).await {
            Err(error) if error.downcast_ref().is_some_and(is_retryable) => {
                print_warning(&format!("{error:#}; retrying"));
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            }
            result => result?,
        };
        if pool.deletion_count.unwrap_or(0) >= min_count.unwrap_or(0)
            || pool.address.to_string() == log.pool
        {
            return Ok(pool);
        }
        print_warning(&format!(
            "{} has a later pool than {}, so its node lags; retrying",
            log.describe_source(),
            pool.address
        ));
        client.prefer_next_node();
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

fn format_channel_key(channel: &str) -> String {
    format!("channel:{channel}")
}

/// Logs move `sequence` of `channel`, under the output's lock. Fails if another follower has logged a later one.
fn record_move(log: &mut ProgressLog, channel: &str, sequence: u64) -> Result<()> {
    let key = format_channel_key(channel);
    log.reload_entries()?;
    if log.get_sequence(&key) > Some(sequence) {
        let message = describe_late_move(log, sequence);
        return Err(ClientError::from(ApiError::new(ErrorCode::CatchingUp, message)).into());
    }
    log.raise_sequences(vec![(key, sequence)])
}

fn describe_late_move(log: &ProgressLog, sequence: u64) -> String {
    let source = log.describe_source();
    format!("{source} has a later move of the channel than move {sequence}, so its node lags")
}

impl<'a, O: FollowedOutput> Follower<'a, O> {
    /// Pulls the first version.
    pub async fn start(
        client: &'a Client,
        pool: &'a FollowedPool<'a>,
        output: O,
        channel: Option<String>,
        mut log: ProgressLog,
    ) -> Result<(Self, DownloadedModel)> {
        let deletion_count = pool.deletion_count.filter(|count| *count > 0);
        let key = format_deletion_key(&pool.address.name);
        log.raise_sequences(Vec::from_iter(deletion_count.map(|count| (key.clone(), count))))?;
        let parameters = EventParameters { channel: channel.clone() };
        let subscriber = VersionSubscriber::new(client, &pool.address, parameters);
        let (current, retracted) = (None, BTreeSet::new());
        let mut follower =
            Self { client, pool, output, channel, subscriber, current, log, retracted };
        let model = match follower.channel {
            // An error such as an unknown channel is final until the first pull has succeeded.
            Some(_) => {
                pool.repeat_request(is_transient, async || follower.pull_next_version().await)
                    .await?
            }
            None => follower.wait_for_update().await?,
        };
        // With this entry, a restart knows that the pool has existed.
        follower
            .log
            .raise_sequences(Vec::from_iter(pool.deletion_count.map(|count| (key, count))))?;
        Ok((follower, model))
    }

    /// Completes `retracted` for `model`, which the output has.
    pub async fn fetch_retracted(&mut self, model: &DownloadedModel) -> Result<()> {
        let request = async || list_retracted(self.client, &self.pool.address, model).await;
        self.retracted.extend(self.pool.retry_request(request).await?);
        // Only an event tells which of them are in the base.
        let removals = self.retracted.iter().map(|id| ((*id).into(), RETRACTION_SEQUENCE));
        self.log.add_removals(removals.collect())
    }

    pub async fn wait_for_update(&mut self) -> Result<DownloadedModel> {
        self.pool.retry_request(async || self.pull_next_version().await).await
    }

    /// Pulls the served version, also if it is that of the last update.
    pub async fn repeat_update(&mut self) -> Result<DownloadedModel> {
        self.current = None;
        self.wait_for_update().await
    }

    /// Returns `None` if no download has begun by `deadline`.
    pub async fn update_before(&mut self, deadline: Instant) -> Result<Option<DownloadedModel>> {
        self.pool.retry_request(async || self.try_update(Some(deadline)).await).await
    }

    fn has_new_retraction(&self, event: &VersionEvent) -> bool {
        event.retracted.iter().any(|id| !self.retracted.contains(id))
    }

    /// Returns the next event with another version than the output's, or a new retraction. A new stream
    /// starts with the served version, so those that were superseded during the last update are skipped.
    async fn wait_for_version(&mut self) -> Result<VersionEvent> {
        loop {
            self.subscriber.open_stream().await?;
            let event = self.read_stream().await?;
            self.subscriber.close_stream();
            match event {
                Some(event) => return Ok(event),
                None => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Returns `None` if the stream ends, or another node should be asked. The event also lists the
    /// retractions that only other nodes have reported.
    async fn read_stream(&mut self) -> Result<Option<VersionEvent>> {
        let current_digest = self.current.as_ref().map(|model| model.set_digest);
        let key = self.channel.as_deref().map(format_channel_key);
        // The events of `latest` list only retractions in the base, so they need no `ids`.
        let (mut late_event, mut ids) = (None, HashSet::new());
        loop {
            // A late event counts once the log is deleted, and its node may send no other.
            let (event, is_repeated) = tokio::select! {
                biased;
                event = self.subscriber.receive_event() => (event?, false),
                () = tokio::time::sleep(RETRY_DELAY), if late_event.is_some() => (late_event, true),
            };
            let Some(mut event) = event else { return Ok(None) };
            if key.is_some() {
                ids.extend(&event.added);
                event.removed.iter().for_each(|id| _ = ids.remove(id));
            }
            self.log.reload_entries()?;
            self.log.add_retractions(&event.retracted, &ids)?;
            let reported = mem::replace(&mut event.retracted, self.log.list_retracted(&ids));
            // A channel's sequence is the same on every node, so a lagging one is recognized.
            late_event = None;
            if key.as_ref().and_then(|key| self.log.get_sequence(key)) > Some(event.sequence) {
                if !is_repeated {
                    print_warning(&describe_late_move(&self.log, event.sequence));
                }
                // The node may be cut off, and then never has a later move.
                if self.client.count_nodes() > 1 {
                    self.client.prefer_next_node();
                    return Ok(None);
                }
                // Its repetition must not log the retractions of a deleted log again.
                late_event = Some(VersionEvent { retracted: reported, ..event });
            } else if Some(event.set_digest) != current_digest || self.has_new_retraction(&event) {
                return Ok(Some(event));
            } else if let Some(key) = &key {
                // The channel may have moved away and back, and a lagging node still has that move.
                self.log.raise_sequences(vec![(key.clone(), event.sequence)])?;
            }
        }
    }

    async fn pull_next_version(&mut self) -> Result<DownloadedModel> {
        Ok(self.try_update(None).await?.expect("only a deadline gives no model"))
    }

    /// Pulls the version of the next event. Returns `None` if no download has begun by `deadline`.
    async fn try_update(&mut self, deadline: Option<Instant>) -> Result<Option<DownloadedModel>> {
        loop {
            let event = match deadline {
                Some(time) if Instant::now() >= time => return Ok(None),
                Some(time) => match timeout_at(time, self.wait_for_version()).await {
                    Ok(event) => event?,
                    Err(_) => {
                        self.subscriber.close_stream();
                        return Ok(None);
                    }
                },
                None => self.wait_for_version().await?,
            };
            let current = self.current.as_ref();
            let result = if let Some(channel) = &self.channel {
                let record_move = || record_move(&mut self.log, channel, event.sequence);
                self.output
                    .pull_digest(event.set_digest, current, &event.retracted, record_move)
                    .await
            } else {
                self.output.pull_latest(current, &event.retracted, &mut self.log).await
            };
            let model = match result {
                // This drops the lock, since there may be no next event.
                Err(error) if error.is::<OutputReleased>() => continue,
                result => result?,
            };
            let is_changed =
                self.current.as_ref().is_none_or(|it| it.model_hash != model.model_hash);
            if is_changed {
                self.retracted.clear();
            }
            if is_changed || self.has_new_retraction(&event) {
                self.retracted.extend(event.retracted);
                self.current = Some(model.clone());
                return Ok(Some(model));
            }
            // The event came from another node than the model, or its change was undone.
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
