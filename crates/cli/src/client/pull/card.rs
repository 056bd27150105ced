//! The model card of `pull --card`.

use anyhow::Result;
use mergemesh_api::{Manifest, PoolAddress};
use mergemesh_client::Client;

use crate::{
    client::{
        variant::fetch_entries,
        versions::{create_table, format_time},
    },
    output::{format_fields, format_table},
};

pub const CARD_NAME: &str = "README.md";
const HEADER: &str = "---\ntags:\n- merge\n- mergemesh\n---\n\n# Merged model\n";

/// The rows become an indented code block. Only a line break could end it, and those are escaped.
fn format_section(title: &str, rows: &[Vec<String>]) -> Result<String> {
    let block: String = format_table(rows)?.lines().flat_map(|line| ["    ", line, "\n"]).collect();
    Ok(format!("\n## {title}\n\n{}", if rows.is_empty() { "None.\n" } else { &block }))
}

pub async fn create_card(
    client: &Client,
    pool: &PoolAddress,
    manifest: &Manifest,
) -> Result<Vec<u8>> {
    let mut version = format_fields!(
        "pool" => pool,
        "set digest" => manifest.set_digest,
        "model hash" => manifest.model_hash,
    );
    version
        .extend(manifest.retracted.iter().flat_map(|id| format_fields!("since retracted" => id)));
    let recipe = manifest.recipe.as_object().into_iter().flatten().map(|(name, value)| {
        vec![format!("{name}:"), value.as_str().map_or_else(|| value.to_string(), str::to_owned)]
    });
    let annotations = client.get_annotations(pool, manifest.set_digest).await?.annotations;
    let scores = annotations.into_iter().map(|(key, value)| vec![format!("{key}:"), value]);
    let entries = fetch_entries(client, pool, manifest).await?;
    // An entry has the current weight, which may not be the version's.
    let contributions = manifest.contributions.iter().zip(entries).map(|(contribution, entry)| {
        vec![
            entry.contribution_id.to_string(),
            contribution.weight.to_string(),
            entry.owners.join(","),
            format_time(entry.pushed_at_ms),
            entry.label,
        ]
    });
    let contributions = create_table(&["ID", "WEIGHT", "TEAM", "PUSHED", "LABEL"], contributions);
    let sections = [
        format_section("Version", &version)?,
        format_section("Recipe", &Vec::from_iter(recipe))?,
        format_section("Scores", &Vec::from_iter(scores))?,
        format_section("Contributions", &contributions)?,
    ];
    Ok(format!("{HEADER}{}", sections.concat()).into_bytes())
}
