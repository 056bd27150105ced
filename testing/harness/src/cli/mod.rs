//! The subcommands, and the arguments that they share.

pub mod evaluate;
pub mod probes;
pub mod roles;
pub mod single;

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::Args;
use mergemesh_harness::{
    fleet::Tokens,
    product::create_tokens,
    recorder::{Recorder, get_hostname},
};
use tokio::signal::unix::{SignalKind, signal};

#[derive(Args)]
pub struct ProductArguments {
    /// The product [default: `mergemesh` beside this program].
    #[arg(long, env = "MERGEMESH_BINARY")]
    binary: Option<PathBuf>,
    /// The key of running nodes, from which a token is created for each team.
    #[arg(long)]
    cluster_key_file: Option<PathBuf>,
    /// An admin token of running nodes, used for every team if there is no --cluster-key-file.
    #[arg(long, env = "MERGEMESH_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

impl ProductArguments {
    fn get_binary(&self) -> Result<PathBuf> {
        match &self.binary {
            Some(path) => Ok(path.clone()),
            None => Ok(std::env::current_exe()?.with_file_name("mergemesh")),
        }
    }

    fn get_tokens(&self, team_count: u32) -> Result<Tokens> {
        match (&self.cluster_key_file, &self.token) {
            (Some(key_path), _) => create_tokens(&self.get_binary()?, key_path, team_count),
            (None, Some(token)) => Ok(Tokens { admin: token.clone(), teams: Vec::new() }),
            (None, None) => bail!("running nodes need --cluster-key-file or --token"),
        }
    }
}

#[derive(Args)]
pub struct OutputArguments {
    /// Where the history file is written.
    #[arg(long)]
    output_directory: PathBuf,
    /// A name that is unique to this machine's clock.
    #[arg(long, default_value_t = get_hostname())]
    machine: String,
}

impl OutputArguments {
    fn create_recorder(&self, role: &str) -> Result<Recorder> {
        Recorder::create(&self.output_directory, role, &self.machine)
    }
}

/// Installs the handlers at once, and returns a future that ends on SIGINT or SIGTERM.
fn listen_for_termination() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
