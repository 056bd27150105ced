//! Runs the command of `--exec`.

use std::{ffi::OsStr, io, process::ExitStatus};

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

pub async fn run_shell(
    command: &str,
    variables: impl IntoIterator<Item = (&str, impl AsRef<OsStr>)>,
    output: Output,
) -> Result<ExitStatus> {
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", command]).envs(variables).kill_on_drop(true);
    if output.is_json {
        shell.stdout(io::stderr());
    }
    shell.status().await.context("cannot start /bin/sh for --exec")
}
