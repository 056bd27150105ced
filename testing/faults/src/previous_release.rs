//! The binary of the previous release, for the upgrade scenario.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result};
use mergemesh_harness::command::run_command;

use crate::defects::WORKSPACE_PATH;

pub const PREVIOUS_BINARY_VARIABLE: &str = "MERGEMESH_PREVIOUS_BINARY";
const PREVIOUS_COMMIT: &str = "3e43869e";

/// Builds the previous release from the git history, under `target/previous/`.
pub fn build_previous_binary() -> Result<PathBuf> {
    let workspace = Path::new(WORKSPACE_PATH).canonicalize()?;
    let directory = workspace.join("target/previous");
    let archive_path = directory.join("source.tar");
    fs::create_dir_all(&directory)?;
    let mut command = Command::new("git");
    command.args(["archive", "--prefix=source/", PREVIOUS_COMMIT, "--output"]).arg(&archive_path);
    run_command(command.current_dir(workspace)).with_context(|| {
        format!("cannot read commit {PREVIOUS_COMMIT}; pass its build as --previous-binary")
    })?;
    // The files get the commit's time, so cargo builds them once.
    tar::Archive::new(fs::File::open(archive_path)?).unpack(&directory)?;
    eprintln!("building {PREVIOUS_COMMIT} in {}", directory.display());
    let mut command = Command::new(env!("CARGO"));
    command.args(["build", "--quiet", "--locked", "--bin", "mergemesh", "--target-dir"]);
    run_command(command.arg(&directory).current_dir(directory.join("source")))?;
    Ok(directory.join("debug/mergemesh"))
}
