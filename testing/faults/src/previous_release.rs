//! The binary of the previous release, for the upgrade scenario.

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result};
use mergemesh_harness::command::run_command;

use crate::defects::WORKSPACE_PATH;

pub const PREVIOUS_BINARY_VARIABLE: &str = "MERGEMESH_PREVIOUS_BINARY";

/// Builds the previous release from the git history, under `target/previous/`.
pub fn build_previous_binary() -> Result<PathBuf> {
    let workspace = Path::new(WORKSPACE_PATH).canonicalize()?;
    let directory = workspace.join("target/previous");
    eprintln!("building the previous release in {}", directory.display());
    run_command(Command::new(workspace.join("scripts/build-previous-release")).arg(&directory))
        .context("cannot build the previous release; pass its build as --previous-binary")?;
    Ok(directory.join("debug/mergemesh"))
}
