//! Runs the command of `--exec`.

use std::{
    ffi::OsStr,
    io,
    process::{self, ExitStatus, Stdio},
};

use anyhow::{Context, Result};
use mergemesh_client::OutputLock;
use mergemesh_types::Hash;
use tokio::process::Command;

use crate::output::{Output, join_values};

/// Keeps `MERGEMESH_RETRACTED` below the 128 KiB that Linux allows for one variable.
const MAX_IDS_IN_VARIABLE: usize = 1000;

/// Returns the first of `ids`, separated by commas.
pub fn format_id_variable<'a>(ids: impl IntoIterator<Item = &'a Hash>) -> String {
    join_values(&Vec::from_iter(ids.into_iter().take(MAX_IDS_IN_VARIABLE)), ",")
}

const START_FAILURE: &str = "cannot start /bin/sh for --exec";

fn build_shell<'a>(
    command: &str,
    variables: impl IntoIterator<Item = (&'a str, impl AsRef<OsStr>)>,
) -> Command {
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", command]).envs(variables).kill_on_drop(true);
    shell
}

/// Captures only standard output.
pub async fn capture_shell_output(
    command: &str,
    variables: impl IntoIterator<Item = (&str, impl AsRef<OsStr>)>,
) -> Result<process::Output> {
    let child = build_shell(command, variables).stdout(Stdio::piped()).spawn();
    child
        .context(START_FAILURE)?
        .wait_with_output()
        .await
        .context("cannot read the output of --exec")
}

/// Kills its process group when its standard input closes, and so also after SIGKILL of this process.
const WATCHDOG_SCRIPT: &str = "trap '' HUP INT TERM; read line; kill -s KILL 0";

/// Runs `command` in a new process group, which is killed if this future is dropped or this process ends.
/// `lock` lasts until then, or until the command exits. What it then leaves running is not killed.
pub async fn run_shell(
    command: &str,
    variables: impl IntoIterator<Item = (&str, impl AsRef<OsStr>)>,
    lock: Option<OutputLock>,
    output: Output,
) -> Result<ExitStatus> {
    let mut watchdog = Command::new("/bin/sh")
        .args(["-c", WATCHDOG_SCRIPT])
        .process_group(0)
        .stdin(Stdio::piped())
        .stdout(lock.map_or_else(Stdio::null, |lock| lock.0.into()))
        .stderr(Stdio::null())
        .spawn()
        .context(START_FAILURE)?;
    let mut shell = build_shell(command, variables);
    shell.process_group(watchdog.id().context(START_FAILURE)?.cast_signed());
    if output.is_json {
        shell.stdout(io::stderr());
    }
    let status = shell.status().await.context(START_FAILURE)?;
    watchdog.kill().await.context("cannot stop the watchdog of --exec")?;
    Ok(status)
}
