//! `pull --follow`.

use std::{fs::File, io, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use mergemesh_api::{
    ApiError, ErrorCode, EventParameters, VersionEvent, VersionParameters, VersionSelector,
};
use mergemesh_client::{Client, ClientError, DownloadedModel, is_transient};
use mergemesh_types::{BlobRef, Hash};
use tokio::process::Command;

use super::{Pull, PullArguments};
use crate::{
    client::prefix::resolve_generation,
    output::{Output, print_warning},
    process::{listen_for_termination, wait_until_stdout_closes},
};

const RETRY_DELAY: Duration = Duration::from_millis(500);

struct Follower<'a> {
    pull: Pull<'a>,
    /// `None` for `latest`.
    channel: Option<String>,
    /// The model in the output.
    current: Option<DownloadedModel>,
    /// The channel's latest move that is known to have selected the output's model.
    sequence: u64,
    /// A contribution that was retracted from the output. No later `latest` may have it, also from a
    /// node that lags.
    retracted_id: Option<Hash>,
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
    let pool = resolve_generation(client, &arguments.pool).await?;
    let pull = Pull::new(client, pool, arguments.output, arguments.lockfile).await?;
    let mut follower = Follower { pull, channel, current: None, sequence: 0, retracted_id: None };
    let mut model = follower.update_output().await?;
    let mut old_file = None;
    loop {
        let (value, rows) =
            retry_request(async || follower.pull.describe_result(&model).await).await?;
        output.print_result(&value, rows)?;
        if let Some(command) = &arguments.exec {
            run_shell_command(command, &model, &follower.pull.target.find_model_path(), output)
                .await?;
        }
        // Freeing a large file takes tenths of a second. Keeping it open defers that until here.
        let replaced_file = old_file.replace(File::open(follower.pull.target.find_model_path()));
        tokio::task::spawn_blocking(move || drop(replaced_file));
        model = retry_request(async || follower.update_output().await).await?;
    }
}

/// Repeats `request` through outages of any length.
async fn retry_request<T>(mut request: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    use ErrorCode::{Conflict, NotObserved, VersionGone, VersionNotFound};
    // A node may lag, and a channel may move on between its event and the request for the model.
    let is_retryable = |error: &ClientError| {
        is_transient(error)
            || matches!(
                error.get_code(),
                Some(Conflict | NotObserved | VersionGone | VersionNotFound)
            )
    };
    loop {
        match request().await {
            Err(error) if error.downcast_ref().is_some_and(is_retryable) => {
                print_warning(&format!("{error:#}; retrying"));
                tokio::time::sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

/// A failure of the command is only reported, since the next update may succeed.
async fn run_shell_command(
    command: &str,
    model: &DownloadedModel,
    model_path: &Path,
    output: Output,
) -> Result<()> {
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", command]).kill_on_drop(true);
    shell.env("MERGEMESH_SET_DIGEST", model.set_digest.to_string());
    shell.env("MERGEMESH_MODEL_HASH", model.model_hash.to_string());
    shell.env("MERGEMESH_MODEL_PATH", model_path);
    if output.is_json {
        shell.stdout(io::stderr());
    }
    let status = shell.status().await.context("cannot start /bin/sh for --exec")?;
    if !status.success() {
        print_warning(&format!("--exec {command:?} ended with {status}"));
    }
    Ok(())
}

impl Follower<'_> {
    /// Returns the next version that differs from the output's. A new stream starts with the served
    /// version, so the versions that were superseded during the last update are skipped.
    async fn wait_for_version(&mut self) -> Result<VersionEvent> {
        let parameters = EventParameters { channel: self.channel.clone() };
        let current_digest = self.current.as_ref().map(|model| model.set_digest);
        loop {
            let mut events =
                self.pull.client.subscribe_events(&self.pull.pool, &parameters).await?;
            while let Some(event) = events.try_next().await? {
                // A channel's sequence is the same on every node, so a lagging one is recognized.
                if self.channel.is_some() && event.sequence < self.sequence {
                    continue;
                } else if Some(event.set_digest) != current_digest {
                    return Ok(event);
                }
                // The channel may have moved away and back, and a lagging node still has that move.
                self.sequence = event.sequence;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn select_version(&mut self, event: &VersionEvent) -> Result<VersionParameters> {
        if self.channel.is_some() {
            return Ok(VersionParameters::for_digest(event.set_digest));
        } else if let Some(model) = &self.current {
            let retracted_ids = match self.pull.list_retracted(model.set_digest).await {
                // Only the node that published the version may have had its manifest.
                Err(error) if error.get_code() == Some(ErrorCode::VersionNotFound) => Vec::new(),
                result => result?,
            };
            self.retracted_id = retracted_ids.first().copied().or(self.retracted_id);
        }
        Ok(VersionParameters { excludes: self.retracted_id, ..Default::default() })
    }

    /// Waits for another version, and pulls it.
    async fn update_output(&mut self) -> Result<DownloadedModel> {
        loop {
            let event = self.wait_for_version().await?;
            let parameters = self.select_version(&event).await?;
            let known_file = self
                .current
                .as_ref()
                .map(|model| BlobRef { hash: model.model_hash, size: model.size });
            let model = self.pull.update_output(&parameters, known_file).await?;
            if known_file.is_none_or(|file| file.hash != model.model_hash) {
                (self.current, self.sequence) = (Some(model.clone()), event.sequence);
                return Ok(model);
            }
            // The event came from another node than the model, or its change was undone.
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
