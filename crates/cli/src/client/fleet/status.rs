//! `status --fleet`.

use std::{cmp::Reverse, collections::BTreeMap};

use anyhow::Result;
use mergemesh_api::{FleetNode, FleetStatus, NodeState};
use mergemesh_client::Client;

use super::describe_outdated_peers;
use crate::output::Output;

const MAX_NODE_ROW_COUNT: usize = 15;
const MAX_GROUP_ADDRESS_COUNT: usize = 4;

type Rows = Vec<Vec<String>>;

macro_rules! format_row {
    ($($cell:expr),* $(,)?) => { vec![$($cell.to_string()),*] };
}

pub async fn show_fleet_status(client: &Client, output: Output) -> Result<()> {
    let status = client.get_fleet_status().await?;
    let source = format!("Seen from node {:.12} at {}", status.queried_by, status.queried_at);
    let tables = [
        vec![vec![source]],
        format_regions(&status),
        format_releases(&status),
        format_keys(&status),
        format_versions(&status),
        format_problems(&status),
    ];
    let mut rows = tables.join(&Vec::new());
    rows.extend(status.channel_warnings.iter().map(|text| format_row![format!("Warning: {text}")]));
    rows.extend(status.foreign_fleets.iter().map(|text| format_row![format!("Alarm: {text}")]));
    let alarm = describe_outdated_peers(&status.outdated_peers);
    rows.extend(alarm.map(|text| format_row![format!("Alarm: {text}")]));
    output.print_result(&status, rows)
}

fn get_lag_seconds(node: &FleetNode) -> f64 {
    node.pools.iter().flatten().map(|pool| pool.lag_seconds).fold(0.0, f64::max)
}

fn count_pending_payloads(node: &FleetNode) -> u64 {
    let counts = node.pools.iter().flatten().map(|pool| pool.pending_count);
    counts.sum::<u64>() + node.deleted_pending_count
}

fn format_regions(status: &FleetStatus) -> Rows {
    let mut rows = vec![format_row![
        "REGION",
        "READY",
        "NOT READY",
        "SILENT",
        "DOWN",
        "MAX LAG",
        "PENDING",
        "EPHEMERAL"
    ]];
    for nodes in status.nodes.chunk_by(|left, right| left.identity.region == right.identity.region)
    {
        let count_nodes = |state| nodes.iter().filter(|node| node.state == state).count();
        rows.push(format_row![
            nodes[0].identity.region,
            count_nodes(NodeState::Ready),
            count_nodes(NodeState::CatchingUp),
            count_nodes(NodeState::Silent),
            count_nodes(NodeState::Down),
            format!("{:.1} s", nodes.iter().map(get_lag_seconds).fold(0.0, f64::max)),
            nodes.iter().map(count_pending_payloads).sum::<u64>(),
            nodes.iter().filter(|node| node.ephemeral).count(),
        ]);
    }
    rows
}

fn format_addresses(mut addresses: Vec<&str>) -> String {
    if addresses.len() > MAX_GROUP_ADDRESS_COUNT {
        addresses.splice(MAX_GROUP_ADDRESS_COUNT.., ["..."]);
    }
    addresses.join(" ")
}

fn format_keys(status: &FleetStatus) -> Rows {
    let mut groups = BTreeMap::<_, (u64, Vec<_>)>::new();
    for FleetNode { keys, identity, .. } in &status.nodes {
        let names = keys.as_ref().map_or_else(
            || ["unknown"; 2].map(String::from),
            |keys| [keys.cluster_keys.join(","), keys.token_keys.join(",")],
        );
        let (connection_count, addresses) = groups.entry(names).or_default();
        *connection_count += keys.as_ref().map_or(0, |keys| keys.other_key_connection_count);
        addresses.push(identity.address.as_str());
    }
    let mut rows =
        vec![format_row!["CLUSTER KEYS", "TOKEN KEYS", "NODES", "ON OTHER KEY", "ADDRESSES"]];
    for ([cluster_keys, token_keys], (connection_count, addresses)) in groups {
        let (node_count, addresses) = (addresses.len(), format_addresses(addresses));
        rows.push(format_row![cluster_keys, token_keys, node_count, connection_count, addresses]);
    }
    rows
}

fn format_releases(status: &FleetStatus) -> Rows {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for node in &status.nodes {
        let release = node.release.as_deref().unwrap_or("unknown");
        groups.entry(release).or_default().push(node.identity.address.as_str());
    }
    let mut rows = vec![format_row!["RELEASE", "NODES", "ADDRESSES"]];
    for (release, addresses) in groups {
        rows.push(format_row![release, addresses.len(), format_addresses(addresses)]);
    }
    rows.push(format_row![if status.finalized {
        "The fleet is finalized."
    } else if status.nodes.iter().any(|node| node.record_count > Some(0)) {
        "The fleet is not finalized. Run `mergemesh fleet finalize` once every node is upgraded."
    } else {
        "The fleet is not finalized, and has no write yet."
    }]);
    rows
}

fn format_versions(status: &FleetStatus) -> Rows {
    let mut rows = vec![format_row!["POOL", "SET DIGEST", "MODEL HASH", "CONTRIBUTIONS", "NODES"]];
    for pool in &status.pools {
        rows.extend(pool.versions.iter().map(|version| {
            format_row![
                pool.pool,
                format!("{:.12}", version.set_digest),
                format!(
                    "{:.12}{}",
                    version.model_hash,
                    if version.divergent { " DIVERGENT" } else { "" }
                ),
                version.contribution_count,
                version.node_count,
            ]
        }));
    }
    rows
}

fn describe_problems(status: &FleetStatus, node: &FleetNode) -> Vec<String> {
    let cause = node.unready_cause.as_ref().map(|cause| format!("not ready: {cause}"));
    let state = (node.state != NodeState::Ready).then(|| node.state.to_string());
    let mut problems = Vec::from_iter(cause.or(state));
    if node.ephemeral && !problems.is_empty() {
        problems.push("ephemeral".into());
    }
    if node.divergence_alarm_count > 0 {
        problems.push(format!("{} divergence alarms", node.divergence_alarm_count));
    }
    for (pool, own) in status.pools.iter().zip(&node.pools).filter(|_| node.record_count.is_some())
    {
        let (name, own) = (&pool.pool, own.as_ref());
        problems
            .extend(own.iter().flat_map(|own| &own.problems).map(|text| format!("{name}: {text}")));
        match own.and_then(|own| own.version_index).and_then(|index| pool.versions.get(index)) {
            None if own.is_some_and(|own| own.withdrawn) => {
                problems.push(format!("withdrew {name}"))
            }
            None => problems.push(format!("does not serve {name}")),
            Some(version) if *version != pool.versions[0] => {
                problems.push(format!("serves {name} at {:.12}", version.set_digest))
            }
            Some(_) => {}
        }
    }
    let (lag, pending_count) = (get_lag_seconds(node), count_pending_payloads(node));
    if lag >= 1.0 || pending_count > 0 {
        problems.push(format!("lag {lag:.1} s, {pending_count} pending"));
    }
    problems
}

fn format_problems(status: &FleetStatus) -> Rows {
    let mut rows = vec![format_row!["NODE", "ADDRESS", "REGION", "DETAILS"]];
    let mut nodes: Vec<_> = (status.nodes.iter())
        .map(|node| (node, describe_problems(status, node)))
        .filter(|(_, problems)| !problems.is_empty())
        .collect();
    if nodes.is_empty() {
        return vec![format_row!["All nodes are ready and serve the same versions."]];
    }
    nodes.sort_by_key(|(node, _)| {
        Reverse((node.divergence_alarm_count, get_lag_seconds(node) as u64))
    });
    // Each kind has its own limit, so that a partition does not hide a lagging node.
    let select_nodes = |has_answered| {
        let matches =
            nodes.iter().filter(move |(node, _)| node.record_count.is_some() == has_answered);
        matches.take(MAX_NODE_ROW_COUNT)
    };
    for (FleetNode { identity, .. }, problems) in select_nodes(true).chain(select_nodes(false)) {
        let node_id = format!("{:.12}", identity.node_id);
        rows.push(format_row![node_id, identity.address, identity.region, problems.join("; ")]);
    }
    if let omitted_count @ 1.. = nodes.len() + 1 - rows.len() {
        rows.push(format_row![format!("And {omitted_count} more; --json lists every node.")]);
    }
    rows
}
