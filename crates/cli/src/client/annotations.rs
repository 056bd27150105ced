//! `annotate` and `log --annotated`.

use std::collections::BTreeMap;

use anyhow::Result;
use clap::Args;
use mergemesh_api::{ApiError, ErrorCode, VersionAnnotations, format_annotations, quote_text};
use mergemesh_client::Client;

use super::{
    prefix::{resolve_generation, resolve_pool},
    versions::{create_table, format_time, resolve_digest},
};
use crate::output::{Output, format_fields, join_values};

#[derive(Args)]
pub struct AnnotateArguments {
    /// The pool's name or address
    pool: String,
    /// A set digest, a unique prefix of one, a pin, a channel or latest
    version: String,
    /// The keys to set. Without any, the command shows the version's annotations
    #[arg(value_name = "KEY=VALUE")]
    pub pairs: Vec<String>,
}

fn parse_pairs(pairs: &[String]) -> Result<BTreeMap<String, String>, ApiError> {
    let create_error = |message| ApiError::new(ErrorCode::InvalidParameter, message);
    let mut values = BTreeMap::new();
    for pair in pairs {
        let (key, value) = (pair.split_once('='))
            .ok_or_else(|| create_error(format!("expected KEY=VALUE, got {}", quote_text(pair))))?;
        if values.insert(key.to_owned(), value.to_owned()).is_some() {
            return Err(create_error(format!("key {} is given twice", quote_text(key))));
        }
    }
    Ok(values)
}

fn format_version(version: &VersionAnnotations) -> Vec<Vec<String>> {
    let pairs = version.annotations.iter().map(|(key, value)| format!("{key}={value}"));
    let rows = pairs.flat_map(|pair| format_fields!("annotation" => pair));
    format_fields!("set digest" => version.set_digest).into_iter().chain(rows).collect()
}

pub async fn annotate_version(
    client: &Client,
    AnnotateArguments { pool, version, pairs }: AnnotateArguments,
    output: Output,
) -> Result<()> {
    let values = parse_pairs(&pairs)?;
    let pool = resolve_generation(client, &pool).await?;
    let set_digest = resolve_digest(client, &pool, Some(version)).await?;
    if values.is_empty() {
        let version = client.get_annotations(&pool, set_digest).await?;
        return output.print_result(&version, format_version(&version));
    }
    let response = client.annotate_version(&pool, set_digest, &values).await?;
    let mut rows = format_version(&response.version);
    rows.extend(format_fields!(
        "replicas" => join_values(&response.replicas, " "),
        "regions" => join_values(&response.replica_regions, " "),
    ));
    output.print_result(&response, rows)
}

pub async fn list_annotated_versions(
    client: &Client,
    pool: &str,
    limit: usize,
    output: Output,
) -> Result<()> {
    let versions =
        client.list_annotated_versions(&resolve_pool(client, pool).await?, limit).await?;
    let rows = versions.iter().map(|entry| {
        let VersionAnnotations { set_digest, annotations, .. } = &entry.version;
        vec![
            format_time(entry.annotated_at_ms),
            set_digest.to_string(),
            format_annotations(annotations),
        ]
    });
    let table = create_table(&["ANNOTATED", "SET DIGEST", "ANNOTATIONS"], rows);
    output.print_result(&serde_json::json!({"versions": versions}), table)
}
