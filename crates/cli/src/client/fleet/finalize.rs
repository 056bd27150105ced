//! `fleet finalize`.

use anyhow::Result;
use clap::Args;
use mergemesh_api::FinalizeRequest;
use mergemesh_client::Client;

use crate::output::{Output, format_fields, join_values};

#[derive(Args)]
pub struct FinalizeArguments {
    /// Also remove these members, which have stopped. Each is a node id, or a unique prefix of it
    #[arg(long, value_name = "NODE_ID", num_args = 1..)]
    remove: Vec<String>,
}

pub async fn finalize_fleet(
    client: &Client,
    FinalizeArguments { remove }: FinalizeArguments,
    output: Output,
) -> Result<()> {
    let response = client.finalize_fleet(&FinalizeRequest { remove }).await?;
    let mut rows = format_fields!(
        "finalized" => format!("wire version {}", response.wire_version),
        "duplicate" => response.duplicate,
        "replicas" => join_values(&response.replicas, " "),
        "regions" => join_values(&response.replica_regions, " "),
    );
    rows.extend(response.removed.iter().flat_map(|node_id| format_fields!("removed" => node_id)));
    output.print_result(&response, rows)
}

pub fn describe_outdated_peers(addresses: &[String]) -> Option<String> {
    let instruction =
        "the fleet refuses these nodes for their outdated release; upgrade or stop them";
    (!addresses.is_empty()).then(|| format!("{instruction}: {}", addresses.join(", ")))
}
