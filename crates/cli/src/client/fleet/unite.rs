//! `fleet unite`.

use anyhow::Result;
use clap::Args;
use mergemesh_api::UniteRequest;
use mergemesh_client::Client;

use crate::output::{Output, format_fields, join_values};

#[derive(Args)]
pub struct UniteArguments {
    /// The other fleet's id, as `status --fleet` prints it
    fleet_id: String,
}

pub async fn unite_fleets(
    client: &Client,
    UniteArguments { fleet_id }: UniteArguments,
    output: Output,
) -> Result<()> {
    let response = client.unite_fleets(&UniteRequest { fleet_id }).await?;
    let rows = format_fields!(
        "united with" => response.fleet_id,
        "duplicate" => response.duplicate,
        "replicas" => join_values(&response.replicas, " "),
        "regions" => join_values(&response.replica_regions, " "),
    );
    output.print_result(&response, rows)
}
