//! `pull --follow`.

use std::{collections::BTreeSet, ffi::OsString, fs::File, path::Path, time::Duration};

use anyhow::Result;
use mergemesh_api::VersionParameters;
use mergemesh_client::{Client, DownloadedModel, OutputLock, is_transient};
use mergemesh_types::{BlobRef, Hash};
use tokio::time::Instant;

use super::{
    Pull, PullArguments,
    follower::{FollowedOutput, Follower, parse_channel, resolve_current_pool, run_until_stopped},
    progress_log::ProgressLog,
    update::PullOutput,
};
use crate::{
    client::shell::{format_id_variable, run_shell},
    output::{Output, print_warning},
};

/// A failed `--exec` command is repeated after a delay that doubles within this range.
const MIN_COMMAND_DELAY: Duration = Duration::from_secs(1);
const MAX_COMMAND_DELAY: Duration = Duration::from_secs(60);

/// Updates the output until a signal arrives, or an error occurs that no retry can fix.
pub async fn follow_version(
    client: &Client,
    arguments: PullArguments,
    output: Output,
) -> Result<()> {
    run_until_stopped(run_updates(client, arguments, output)).await
}

impl Pull<'_> {
    /// Returns `None` if another process has replaced the output.
    fn find_known_file(&self, current: Option<&DownloadedModel>) -> Option<BlobRef> {
        let model = current.filter(|it| Some(it.set_digest) == self.target.read_set_digest())?;
        Some(BlobRef { hash: model.model_hash, size: model.size })
    }
}

impl FollowedOutput for Pull<'_> {
    async fn pull_digest(
        &mut self,
        set_digest: Hash,
        current: Option<&DownloadedModel>,
        _retracted: &[Hash],
        check: impl FnOnce() -> Result<()>,
    ) -> Result<DownloadedModel> {
        let version = VersionParameters::for_digest(set_digest);
        self.pull_version(&version, self.find_known_file(current), |_| check()).await
    }

    async fn pull_latest(
        &mut self,
        current: Option<&DownloadedModel>,
        _retracted: &[Hash],
        log: &mut ProgressLog,
    ) -> Result<DownloadedModel> {
        self.pull_latest_file(self.find_known_file(current), log).await
    }
}

async fn run_updates(client: &Client, arguments: PullArguments, output: Output) -> Result<()> {
    let channel = parse_channel(arguments.version.clone())?;
    let target = PullOutput::new(arguments.output.clone());
    let (mut log, has_output) =
        (ProgressLog::read_file(&target.model_path)?, target.find_model_path().exists());
    let pool = resolve_current_pool(client, &arguments.pool, &mut log, has_output).await?;
    let create_pull = async || Pull::new(client, pool.address.clone(), &arguments).await;
    let pull = pool.repeat_request(is_transient, create_pull).await?;
    let has_output = pull.target.find_model_path().exists();
    let log = ProgressLog::open(&pull.target.model_path, has_output, pull.pool.to_string())?;
    let (mut follower, mut model) = Follower::start(client, &pool, pull, channel, log).await?;
    let mut old_file = None;
    loop {
        follower.fetch_retracted(&model).await?;
        let mut result = Some(follower.output.describe_result(&model, &follower.retracted));
        let mut print_result_once =
            || result.take().map_or(Ok(()), |(value, rows)| output.print_result(&value, rows));
        if arguments.exec.is_none() {
            print_result_once()?;
        }
        let (path, mut next_model) = (follower.output.target.find_model_path(), None);
        let mut delay = MIN_COMMAND_DELAY;
        while let Some(command) = arguments.exec.as_ref().filter(|_| next_model.is_none()) {
            let Some(lock) = follower.output.target.hold_version(model.set_digest).await else {
                // Another process has replaced the output since the update.
                next_model = Some(follower.repeat_update().await?);
                break;
            };
            // A reader of the result relies on the lock, and on one command for each result.
            print_result_once()?;
            if run_shell_command(command, &model, &follower.retracted, &path, lock, output).await? {
                break;
            }
            next_model = follower.update_before(Instant::now() + delay).await?;
            delay = MAX_COMMAND_DELAY.min(2 * delay);
        }
        // Freeing a large file takes tenths of a second. Keeping it open defers that until here.
        let replaced_file = old_file.replace(File::open(&path));
        tokio::task::spawn_blocking(move || drop(replaced_file));
        model = match next_model {
            Some(model) => model,
            None => follower.wait_for_update().await?,
        };
    }
}

/// Returns whether the command has succeeded.
async fn run_shell_command(
    command: &str,
    model: &DownloadedModel,
    retracted: &BTreeSet<Hash>,
    model_path: &Path,
    lock: OutputLock,
    output: Output,
) -> Result<bool> {
    let variables: [(_, OsString); _] = [
        ("MERGEMESH_SET_DIGEST", model.set_digest.to_string().into()),
        ("MERGEMESH_MODEL_HASH", model.model_hash.to_string().into()),
        ("MERGEMESH_MODEL_PATH", model_path.into()),
        ("MERGEMESH_RETRACTED", format_id_variable(retracted).into()),
    ];
    let status = run_shell(command, variables, Some(lock), output).await?;
    if !status.success() {
        print_warning(&format!("--exec {command:?} ended with {status}; it will run again"));
    }
    Ok(status.success())
}
