//! Runs the command of `--exec`.

use std::{
    ffi::OsStr,
    io,
    process::{self, ExitStatus, Stdio},
};

use anyhow::{Context, Result};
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

pub async fn run_shell(
    command: &str,
    variables: impl IntoIterator<Item = (&str, impl AsRef<OsStr>)>,
    output: Output,
) -> Result<ExitStatus> {
    let mut shell = build_shell(command, variables);
    if output.is_json {
        shell.stdout(io::stderr());
    }
    shell.status().await.context(START_FAILURE)
}
