//! Runs other programs to completion.

use std::process::Command;

use anyhow::{Context, Result, ensure};

/// Returns the trimmed standard output of a command that succeeds.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed with {}: {stderr}", output.status);
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}
