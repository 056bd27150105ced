//! The product's command line.

use std::{
    ffi::OsStr,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result};
use rayon::prelude::*;

use crate::{command::run_command, fleet::Tokens};

/// Returns `MERGEMESH_BINARY`, or builds the product in this workspace if that is unset. For tests.
pub fn find_or_build_binary() -> Result<PathBuf> {
    if let Some(path) = std::env::var_os("MERGEMESH_BINARY") {
        return Ok(path.into());
    }
    let manifest_path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../Cargo.toml");
    let mut command = Command::new(env!("CARGO"));
    command.args(["build", "--workspace", "--bin", "mergemesh", "--message-format", "json"]);
    command.args(["--manifest-path", manifest_path]);
    command.args((!cfg!(debug_assertions)).then_some("--release"));
    // Build scripts that watch these variables of the calling test would run again.
    remove_variables(&mut command, "CARGO_PKG_");
    remove_variables(&mut command, "CARGO_MANIFEST_");
    let output = run_command(&mut command)?;
    let path = output.lines().rev().find_map(|line| {
        let message: serde_json::Value = serde_json::from_str(line).ok()?;
        message["executable"].as_str().map(PathBuf::from)
    });
    path.context("cargo built no executable named mergemesh")
}

/// Returns a command that does not inherit `MERGEMESH_*` variables, which would configure it.
pub fn build_command(binary: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(binary);
    remove_variables(&mut command, "MERGEMESH_");
    command
}

fn remove_variables(command: &mut Command, prefix: &str) {
    for (name, _) in std::env::vars_os() {
        if name.as_encoded_bytes().starts_with(prefix.as_bytes()) {
            command.env_remove(name);
        }
    }
}

pub fn generate_cluster_key(binary: &Path, key_path: &Path) -> Result<()> {
    run_command(build_command(binary).args(["keygen", "--output"]).arg(key_path)).map(drop)
}

pub fn create_tokens(binary: &Path, key_path: &Path, team_count: u32) -> Result<Tokens> {
    let create_token = |team: &str, role: &str| {
        let arguments = ["token", "create", "--team", team, "--role", role, "--cluster-key-file"];
        run_command(build_command(binary).args(arguments).arg(key_path))
    };
    let teams = (0..team_count).into_par_iter();
    let teams = teams.map(|team| create_token(&format!("team-{team}"), "write"));
    Ok(Tokens { admin: create_token("harness", "admin")?, teams: teams.collect::<Result<_>>()? })
}
