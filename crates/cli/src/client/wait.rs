//! What a write does after its acknowledgement: `--wait`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use mergemesh_api::{NodeIdentity, PoolAddress, WaitParameters, WaitResult, WaitScope};
use mergemesh_client::Client;
use serde::Serialize;
use serde_json::json;

use crate::output::{Output, SavedWrite, format_fields, join_values};

const MAX_LISTED_NODES: usize = 10;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Scope {
    Node,
    Fleet,
}

#[derive(Args)]
pub struct WaitArguments {
    /// Return when this node, or every reachable node, serves the write
    #[arg(long, value_name = "SCOPE", num_args = 0..=1, default_missing_value = "node")]
    wait: Option<Scope>,
    /// How long the wait may take
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    wait_timeout: Duration,
}

fn format_nodes(nodes: &[NodeIdentity]) -> String {
    let format_node = |node: &NodeIdentity| format!("{} ({})", node.address, node.region);
    let mut names: Vec<_> = nodes.iter().take(MAX_LISTED_NODES).map(format_node).collect();
    if nodes.len() > MAX_LISTED_NODES {
        names.push(format!("and {} more", nodes.len() - MAX_LISTED_NODES));
    }
    join_values(&names, ", ")
}

impl WaitArguments {
    async fn wait_for_write(
        &self,
        client: &Client,
        pool: &PoolAddress,
        parameters: WaitParameters,
    ) -> Result<WaitResult> {
        let result = client.wait_for_write(pool, parameters, self.wait_timeout).await?;
        ensure!(
            result.complete,
            "after --wait-timeout {}, these nodes do not serve it: {}",
            humantime::format_duration(self.wait_timeout),
            format_nodes(&result.lagging)
        );
        Ok(result)
    }

    /// Prints an acknowledged write, after the wait that `--wait` asks for.
    pub async fn finish_write(
        &self,
        client: &Client,
        pool: &PoolAddress,
        mut parameters: WaitParameters,
        (response, mut rows): (impl Serialize, Vec<Vec<String>>),
        output: Output,
    ) -> Result<()> {
        let contribution_id = parameters.includes.or(parameters.excludes).or(parameters.holds);
        let subject = (contribution_id.map(|id| format!("the write of contribution {id}")))
            .or(parameters.write.map(|id| format!("write {id}")));
        let Some((scope, subject)) = self.wait.zip(subject) else {
            return output.print_result(&response, rows);
        };
        parameters.scope = (scope == Scope::Fleet).then_some(WaitScope::Fleet);
        let result = (self.wait_for_write(client, pool, parameters).await)
            .with_context(|| SavedWrite(format!("{subject} is saved, but the wait failed")))?;
        rows.extend(format_fields!("serving nodes" => result.serving_count));
        if !result.unreachable.is_empty() {
            rows.extend(format_fields!("unreachable" => format_nodes(&result.unreachable)));
        }
        let mut value = json!(response);
        value["wait"] = json!(result);
        output.print_result(&value, rows)
    }
}
