//! `pull --follow`.

use std::{collections::BTreeSet, ffi::OsString, fs::File, path::Path, time::Duration};

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use mergemesh_api::{
    ApiError, ErrorCode, EventParameters, PoolAddress, VersionEvent, VersionParameters,
    VersionSelector,
};
use mergemesh_client::{Client, ClientError, DownloadedModel, is_transient};
use mergemesh_types::{BlobRef, Hash};
use tokio::time::{Instant, timeout_at};

use super::{Pull, PullArguments, progress_log::ProgressLog, update::PullOutput};
use crate::{
    client::followed_pool::{FollowedPool, RETRY_DELAY},
    client::shell::{format_id_variable, run_shell},
    output::{Output, print_warning},
    process::{listen_for_termination, wait_until_stdout_closes},
};

/// A failed `--exec` command is repeated after a delay that doubles within this range.
const MIN_COMMAND_DELAY: Duration = Duration::from_secs(1);
const MAX_COMMAND_DELAY: Duration = Duration::from_secs(60);

struct Follower<'a> {
    pull: Pull<'a>,
    /// `None` for `latest`.
    channel: Option<String>,
    /// The model in the output.
    current: Option<DownloadedModel>,
    /// Has the removals, and the channel's latest move that is known to have selected the output's model.
    log: ProgressLog,
    /// The contributions of `current` that any node has reported as retracted.
    retracted: BTreeSet<Hash>,
}

/// Updates the output until a signal arrives, or an error occurs that no retry can fix.
pub async fn follow_version(
    client: &Client,
    arguments: PullArguments,
    output: Output,
) -> Result<()> {
    let termination = listen_for_termination()?;
    tokio::select! {
        result = run_updates(client, arguments, output) => result,
        () = termination => Ok(()),
        () = wait_until_stdout_closes() => Ok(()),
    }
}

fn format_deletion_key(pool_name: &str) -> String {
    format!("deletions:{pool_name}")
}

/// Skips the nodes at which the name still selects a pool that the output's pool has succeeded.
async fn resolve_current_pool<'a>(
    client: &'a Client,
    arguments: &PullArguments,
) -> Result<FollowedPool<'a>> {
    let target = PullOutput::new(arguments.output.clone());
    let log = ProgressLog::read_file(&target.model_path)?;
    let key = format_deletion_key(PoolAddress::split_text(&arguments.pool)?.0);
    let has_output = target.find_model_path().exists();
    let min_count = log.get_sequence(&key).filter(|_| has_output);
    // Another address of this name may never have existed.
    let known_count = min_count.filter(|_| log.pool.starts_with(&arguments.pool));
    // If no URL accepts a connection at the first start, the URLs are probably wrong.
    let is_retryable = |error: &ClientError| {
        is_transient(error) && (has_output || !matches!(error, ClientError::Connect { .. }))
    };
    loop {
        let pool = match FollowedPool::resolve_address(client, &arguments.pool, known_count).await {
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
            "{:?} has a later pool than {}, so its node lags; retrying",
            log.path, pool.address
        ));
        client.prefer_next_node();
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn run_updates(client: &Client, arguments: PullArguments, output: Output) -> Result<()> {
    let selector = VersionSelector::parse(arguments.version.as_deref())?;
    ensure!(
        !matches!(selector, VersionSelector::Digest(_)),
        ApiError::new(
            ErrorCode::InvalidParameter,
            "--follow needs latest or a channel in --version, since a digest never changes"
        )
    );
    let channel = arguments.version.clone().filter(|_| selector != VersionSelector::Latest);
    let pool = resolve_current_pool(client, &arguments).await?;
    let create_pull = async || {
        let (output_path, lockfile) = (arguments.output.clone(), arguments.lockfile.clone());
        Pull::new(client, pool.address.clone(), output_path, lockfile).await
    };
    let pull = pool.repeat_request(is_transient, create_pull).await?;
    let has_output = pull.target.find_model_path().exists();
    let mut log = ProgressLog::open(&pull.target.model_path, has_output, pull.pool.to_string())?;
    let deletion_count = pool.deletion_count.filter(|count| *count > 0);
    let key = format_deletion_key(&pool.address.name);
    log.raise_sequences(Vec::from_iter(deletion_count.map(|count| (key.clone(), count))))?;
    let mut follower = Follower { pull, channel, current: None, log, retracted: BTreeSet::new() };
    let mut model = match follower.channel {
        // An error such as an unknown channel is final until the first pull has succeeded.
        Some(_) => {
            pool.repeat_request(is_transient, async || follower.wait_for_update().await).await?
        }
        None => pool.retry_request(async || follower.wait_for_update().await).await?,
    };
    // With this entry, a restart knows that the pool has existed.
    follower.log.raise_sequences(Vec::from_iter(pool.deletion_count.map(|count| (key, count))))?;
    let mut old_file = None;
    loop {
        let retracted =
            pool.retry_request(async || follower.pull.list_retracted(&model).await).await?;
        follower.retracted.extend(retracted);
        let (value, rows) = follower.pull.describe_result(&model, &follower.retracted);
        output.print_result(&value, rows)?;
        let (path, mut next_model) = (follower.pull.target.find_model_path(), None);
        let mut delay = MIN_COMMAND_DELAY;
        while let Some(command) = arguments.exec.as_ref().filter(|_| next_model.is_none())
            && !run_shell_command(command, &model, &follower.retracted, &path, output).await?
        {
            let deadline = Some(Instant::now() + delay);
            next_model =
                pool.retry_request(async || follower.update_output(deadline).await).await?;
            delay = MAX_COMMAND_DELAY.min(2 * delay);
        }
        // Freeing a large file takes tenths of a second. Keeping it open defers that until here.
        let replaced_file = old_file.replace(File::open(&path));
        tokio::task::spawn_blocking(move || drop(replaced_file));
        model = match next_model {
            Some(model) => model,
            None => pool.retry_request(async || follower.wait_for_update().await).await?,
        };
    }
}

/// Returns whether the command has succeeded.
async fn run_shell_command(
    command: &str,
    model: &DownloadedModel,
    retracted: &BTreeSet<Hash>,
    model_path: &Path,
    output: Output,
) -> Result<bool> {
    let variables: [(_, OsString); _] = [
        ("MERGEMESH_SET_DIGEST", model.set_digest.to_string().into()),
        ("MERGEMESH_MODEL_HASH", model.model_hash.to_string().into()),
        ("MERGEMESH_MODEL_PATH", model_path.into()),
        ("MERGEMESH_RETRACTED", format_id_variable(retracted).into()),
    ];
    let status = run_shell(command, variables, output).await?;
    if !status.success() {
        print_warning(&format!("--exec {command:?} ended with {status}; it will run again"));
    }
    Ok(status.success())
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
    format!("{:?} has a later move of the channel than move {sequence}, so its node lags", log.path)
}

impl Follower<'_> {
    fn has_new_retraction(&self, event: &VersionEvent) -> bool {
        event.retracted.iter().any(|id| !self.retracted.contains(id))
    }

    /// Returns the next event with another version than the output's, or a new retraction. A new stream
    /// starts with the served version, so those that were superseded during the last update are skipped.
    async fn wait_for_version(&mut self) -> Result<VersionEvent> {
        let parameters = EventParameters { channel: self.channel.clone() };
        let current_digest = self.current.as_ref().map(|model| model.set_digest);
        loop {
            let mut events =
                self.pull.client.subscribe_events(&self.pull.pool, &parameters).await?;
            while let Some(event) = events.try_next().await? {
                // A channel's sequence is the same on every node, so a lagging one is recognized.
                let key = self.channel.as_deref().map(format_channel_key);
                if key.as_ref().and_then(|key| self.log.get_sequence(key)) > Some(event.sequence) {
                    print_warning(&describe_late_move(&self.log, event.sequence));
                    continue;
                } else if Some(event.set_digest) != current_digest
                    || self.has_new_retraction(&event)
                {
                    return Ok(event);
                }
                // The channel may have moved away and back, and a lagging node still has that move.
                self.log.raise_sequences(Vec::from_iter(key.map(|key| (key, event.sequence))))?;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn wait_for_update(&mut self) -> Result<DownloadedModel> {
        Ok(self.update_output(None).await?.expect("only a deadline gives no model"))
    }

    /// Pulls the version of the next event. Returns `None` if no download has begun by `deadline`.
    async fn update_output(
        &mut self,
        deadline: Option<Instant>,
    ) -> Result<Option<DownloadedModel>> {
        loop {
            let event = match deadline {
                Some(time) if Instant::now() >= time => return Ok(None),
                Some(time) => match timeout_at(time, self.wait_for_version()).await {
                    Ok(event) => event?,
                    Err(_) => return Ok(None),
                },
                None => self.wait_for_version().await?,
            };
            // Another process may have replaced the output.
            let set_digest = self.pull.target.read_set_digest();
            let known_model = self.current.as_ref().filter(|it| Some(it.set_digest) == set_digest);
            let known_file = known_model.map(|it| BlobRef { hash: it.model_hash, size: it.size });
            let model = if let Some(channel) = &self.channel {
                let version = VersionParameters::for_digest(event.set_digest);
                let record_move = |_: &_| record_move(&mut self.log, channel, event.sequence);
                self.pull.pull_version(&version, known_file, record_move).await?
            } else {
                self.pull.pull_latest(known_file, &mut self.log).await?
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
