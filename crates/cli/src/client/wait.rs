//! What `push` and `retract` do after their acknowledgement: `--wait` and `--replaces`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use mergemesh_api::{NodeIdentity, PoolAddress, WaitParameters, WaitResult, WaitScope};
use mergemesh_client::Client;
use mergemesh_types::Hash;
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
    /// How long each wait may take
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

    /// Retracts `old_id` once every reachable node serves `new_id`, so that no version lacks both.
    pub async fn replace_contribution(
        &self,
        client: &Client,
        pool: &PoolAddress,
        old_id: Hash,
        new_id: Hash,
    ) -> Result<()> {
        ensure!(
            old_id != new_id,
            "the delta is contribution {old_id} itself, so nothing was replaced"
        );
        let scope = Some(WaitScope::Fleet);
        let parameters = WaitParameters { includes: Some(new_id), scope, ..Default::default() };
        self.wait_for_write(client, pool, parameters).await.with_context(|| {
            SavedWrite(format!("contribution {new_id} is saved, but {old_id} was not retracted"))
        })?;
        client.retract_contribution(pool, &old_id).await.with_context(|| {
            SavedWrite(format!(
                "contribution {new_id} is saved, but the retraction of {old_id} failed"
            ))
        })?;
        Ok(())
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
        let Some(scope) = self.wait else { return output.print_result(&response, rows) };
        parameters.scope = (scope == Scope::Fleet).then_some(WaitScope::Fleet);
        let id = parameters.includes.or(parameters.excludes).unwrap_or_default();
        let result = (self.wait_for_write(client, pool, parameters).await).with_context(|| {
            SavedWrite(format!("the write of contribution {id} is saved, but the wait failed"))
        })?;
        rows.extend(format_fields!("serving nodes" => result.serving_count));
        if !result.unreachable.is_empty() {
            rows.extend(format_fields!("unreachable" => format_nodes(&result.unreachable)));
        }
        let mut value = json!(response);
        value["wait"] = json!(result);
        output.print_result(&value, rows)
    }
}
