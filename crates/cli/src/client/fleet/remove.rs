//! `fleet remove`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use mergemesh_api::{DownMember, DownMemberParameters};
use mergemesh_client::Client;

use crate::output::{Output, format_fields, join_values, print_warning};

#[derive(Args)]
#[group(required = true)]
pub struct RemoveArguments {
    /// The members to remove. Each is a node id, or a unique prefix of it
    #[arg(value_name = "NODE_ID", conflicts_with_all = ["region", "down_for"])]
    node_ids: Vec<String>,
    /// List the members of this region that are down, and the command that removes them
    #[arg(long)]
    region: Option<String>,
    /// List the members that have been down for this long, such as 2h, and the command that removes them
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    down_for: Option<Duration>,
}

pub async fn remove_members(
    client: &Client,
    RemoveArguments { node_ids, region, down_for }: RemoveArguments,
    output: Output,
) -> Result<()> {
    if node_ids.is_empty() {
        let min_down_seconds = down_for.map(|duration| duration.as_secs());
        return list_selection(client, &DownMemberParameters { region, min_down_seconds }, output)
            .await;
    }
    let response = client.remove_members(node_ids).await?;
    let removed = response.removed.iter().map(|it| format!("{} at {}", it.node_id, it.address));
    let mut rows = Vec::from_iter(removed.flat_map(|member| format_fields!("removed" => member)));
    rows.extend(format_fields!(
        "duplicate" => response.duplicate,
        "replicas" => join_values(&response.replicas, " "),
        "regions" => join_values(&response.replica_regions, " "),
    ));
    output.print_result(&response, rows)
}

async fn list_selection(
    client: &Client,
    parameters: &DownMemberParameters,
    output: Output,
) -> Result<()> {
    let list = client.list_down_members(parameters).await?;
    let format_id = |member: &DownMember| format!("{:.12}", member.identity.node_id);
    let format_row = |member: &DownMember| {
        let DownMember { identity, down_since, stopped } = member.clone();
        let state = if stopped { "stopped" } else { "crashed or cut off" };
        vec![
            format_id(member),
            identity.address,
            identity.region,
            down_since.unwrap_or_default(),
            state.into(),
        ]
    };
    let header = ["NODE", "ADDRESS", "REGION", "DOWN SINCE", "STATE"].map(String::from).to_vec();
    output.print_result(
        &list,
        [header].into_iter().chain(list.members.iter().map(format_row)).collect(),
    )?;
    print_warning(&match Vec::from_iter(list.members.iter().map(format_id)).join(" ").as_str() {
        "" => "no member that is down matches the selection".to_owned(),
        node_ids => format!(
            "nothing is removed yet. If these nodes have stopped, and are not only cut off, confirm with: mergemesh fleet remove {node_ids}"
        ),
    });
    Ok(())
}
