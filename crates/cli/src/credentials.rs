//! `keygen` and `token`.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use clap::{
    Args, Subcommand,
    builder::{PossibleValuesParser, TypedValueParser},
};
use mergemesh_api::{
    Principal, RevocationParameters, Role, TokenClaims, format_time, get_unix_time_ms,
};
use mergemesh_auth::{ClusterKey, TokenAuthority, TokenSigningKey, read_unverified_claims};
use mergemesh_client::Freshness;
use serde_json::json;

use crate::{
    client::{ClientOptions, create_client},
    output::{Output, format_fields, join_values},
};

#[derive(Args)]
pub struct KeygenArguments {
    /// The key file to create. An existing file is never overwritten
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Create a token signing key instead of a cluster key, and write its public key to this file
    #[arg(long, value_name = "FILE")]
    public_output: Option<PathBuf>,
}

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Print a signed token for a team, without calling a node
    Create {
        /// The fleet's cluster key, which signs the token
        #[arg(long, env = "MERGEMESH_CLUSTER_KEY_FILE", value_name = "FILE")]
        #[arg(required_unless_present = "signing_key_file")]
        cluster_key_file: Option<PathBuf>,
        /// Sign with this key instead, which `keygen --public-output` created
        #[arg(long, env = "MERGEMESH_SIGNING_KEY_FILE", value_name = "FILE")]
        signing_key_file: Option<PathBuf>,
        /// The team for which the token acts
        #[arg(long, value_name = "NAME")]
        team: String,
        /// A reader lists and pulls, a writer also pushes and promotes, and an admin may change anything
        #[arg(long, value_parser = create_role_parser())]
        role: Role,
        /// The person or the program that holds the token, which `audit` shows with its writes
        #[arg(long, value_name = "TEXT")]
        subject: Option<String>,
        /// The token's lifetime, such as 12h or 2y [default: 90d]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        expires_in: Option<Duration>,
    },
    /// Show a token's id, team, role and times, without verifying it
    Show {
        /// The token, as `token create` printed it
        #[arg(value_name = "TOKEN")]
        text: String,
    },
    /// Revoke a token, or a team's tokens, permanently and on every node (admin)
    Revoke(RevokeArguments),
    /// List the revocations (admin)
    Revocations,
}

#[derive(Args)]
pub struct RevokeArguments {
    /// The token's id, or the token itself
    #[arg(value_name = "ID", required_unless_present = "team", conflicts_with = "team")]
    token_id: Option<String>,
    /// Revoke all of this team's tokens that were issued before --issued-before
    #[arg(long, value_name = "NAME")]
    team: Option<String>,
    /// A UTC time such as 2026-03-01T09:30:00Z [default: now]
    #[arg(long, value_name = "TIME", conflicts_with = "token_id")]
    issued_before: Option<String>,
}

fn create_role_parser() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(["read", "write", "admin"]).try_map(|text| text.parse())
}

pub fn generate_key(arguments: KeygenArguments, output: Output) -> Result<()> {
    let path = arguments.output.to_string_lossy();
    let Some(public_output) = arguments.public_output else {
        let key = ClusterKey::generate();
        key.write_file(&arguments.output)?;
        let fingerprint = key.compute_fingerprint();
        let rows = format_fields!("cluster key" => path, "fingerprint" => fingerprint);
        return output
            .print_result(&json!({"cluster_key_file": path, "fingerprint": fingerprint}), rows);
    };
    let key = TokenSigningKey::generate();
    let public_key = key.derive_public_key();
    key.write_file(&arguments.output)?;
    // A signing key without its public key is useless, and would block the next attempt.
    public_key
        .write_file(&public_output)
        .inspect_err(|_| drop(fs::remove_file(&arguments.output)))?;
    let (public_path, fingerprint) =
        (public_output.to_string_lossy(), public_key.compute_fingerprint());
    let value = json!({
        "signing_key_file": path, "public_key_file": public_path, "fingerprint": fingerprint,
    });
    let rows = format_fields!(
        "signing key" => path,
        "public key" => public_path,
        "fingerprint" => fingerprint,
    );
    output.print_result(&value, rows)
}

pub async fn run_token_command(
    command: TokenCommand,
    options: ClientOptions,
    output: Output,
) -> Result<()> {
    match command {
        TokenCommand::Create {
            cluster_key_file,
            signing_key_file,
            team,
            role,
            subject,
            expires_in,
        } => {
            let authority = if let Some(path) = signing_key_file {
                TokenAuthority::from_signing_key(&TokenSigningKey::read_file(&path)?)
            } else {
                let path = cluster_key_file.context("--cluster-key-file is required")?;
                TokenAuthority::new(&ClusterKey::read_file(&path)?)
            };
            let token = authority.create_token(&Principal { team, role, subject }, expires_in)?;
            let (mut value, _) = describe_token(&token)?;
            value["token"] = token.as_str().into();
            output.print_result(&value, vec![vec![token]])
        }
        TokenCommand::Show { text } => {
            let (value, rows) = describe_token(text.trim())?;
            output.print_result(&value, rows)
        }
        TokenCommand::Revoke(arguments) => revoke_tokens(arguments, options, output).await,
        TokenCommand::Revocations => list_revocations(options, output).await,
    }
}

fn describe_token(token: &str) -> Result<(serde_json::Value, Vec<Vec<String>>)> {
    let TokenClaims {
        principal: Principal { team, role, subject },
        token_id,
        issued_at_ms,
        expires_at_ms,
    } = read_unverified_claims(token)?;
    let [issued_at, expires_at] = [issued_at_ms, expires_at_ms].map(format_time);
    let value = json!({
        "token_id": token_id, "team": team, "role": role, "subject": subject,
        "issued_at": issued_at, "expires_at": expires_at,
    });
    let rows = format_fields!(
        "token id" => token_id,
        "team" => team,
        "role" => role,
        "subject" => subject.as_deref().unwrap_or("-"),
        "issued at" => issued_at,
        "expires at" => expires_at,
    );
    Ok((value, rows))
}

async fn revoke_tokens(
    arguments: RevokeArguments,
    options: ClientOptions,
    output: Output,
) -> Result<()> {
    let RevokeArguments { token_id, team, issued_before } = arguments;
    let token_id = token_id
        .map(|text| read_unverified_claims(text.trim()).map_or(text, |claims| claims.token_id));
    // The time is fixed before the first attempt, so a retry cannot revoke a replacement token.
    let issued_before =
        issued_before.or_else(|| team.is_some().then(|| format_time(get_unix_time_ms())));
    let parameters = RevocationParameters { token_id, team, issued_before };
    let revoked = create_client(options)?.revoke_tokens(&parameters).await?;
    let rows = format_fields!(
        "revoked" => describe_revoked_tokens(parameters),
        "replicas" => join_values(&revoked.replicas, " "),
        "regions" => join_values(&revoked.replica_regions, " "),
    );
    output.print_result(&revoked, rows)
}

fn describe_revoked_tokens(parameters: RevocationParameters) -> String {
    match parameters {
        RevocationParameters { team: Some(team), issued_before: Some(time), .. } => {
            format!("tokens of team {team} issued before {time}")
        }
        RevocationParameters { token_id, .. } => format!("token {}", token_id.unwrap_or_default()),
    }
}

async fn list_revocations(options: ClientOptions, output: Output) -> Result<()> {
    let list =
        create_client(options)?.with_freshness(Freshness::Preferred).list_revocations().await?;
    let mut rows = vec![["TIME", "BY", "REVOKED"].map(String::from).to_vec()];
    rows.extend(list.revocations.iter().cloned().map(|entry| {
        let (token_id, team, issued_before) = (entry.token_id, entry.team, entry.issued_before);
        let tokens =
            describe_revoked_tokens(RevocationParameters { token_id, team, issued_before });
        vec![entry.revoked_at, entry.revoked_by, tokens]
    }));
    output.print_result(&list, rows)
}
