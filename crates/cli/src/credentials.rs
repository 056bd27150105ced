//! `keygen` and `token`.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::{
    Args, Subcommand,
    builder::{PossibleValuesParser, TypedValueParser},
};
use mergemesh_api::{Principal, Role};
use mergemesh_auth::{ClusterKey, TokenAuthority};
use serde_json::json;

use crate::output::{Output, format_fields};

#[derive(Args)]
pub struct KeygenArguments {
    /// The key file to create. An existing file is never overwritten
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Print a signed token for a team
    Create {
        #[arg(long, env = "MERGEMESH_CLUSTER_KEY_FILE", value_name = "FILE")]
        cluster_key_file: PathBuf,
        #[arg(long, value_name = "NAME")]
        team: String,
        #[arg(long, value_parser = create_role_parser())]
        role: Role,
        /// The token's lifetime, such as 12h or 90d [default: unlimited]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        expires_in: Option<Duration>,
    },
}

fn create_role_parser() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(["read", "write", "admin"]).try_map(|text| text.parse())
}

pub fn generate_key(arguments: KeygenArguments, output: Output) -> Result<()> {
    ClusterKey::generate().write_file(&arguments.output)?;
    let path = arguments.output.to_string_lossy();
    output.print_result(&json!({"cluster_key_file": path}), format_fields!("cluster key" => path))
}

pub fn run_token_command(command: TokenCommand, output: Output) -> Result<()> {
    let TokenCommand::Create { cluster_key_file, team, role, expires_in } = command;
    let authority = TokenAuthority::new(&ClusterKey::read_file(&cluster_key_file)?);
    let token = authority.create_token(&Principal { team: team.clone(), role }, expires_in)?;
    output.print_result(&json!({"token": token, "team": team, "role": role}), vec![vec![token]])
}
