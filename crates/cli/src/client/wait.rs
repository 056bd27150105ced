//! What a write does after its acknowledgement: `--wait`.

use std::{
    convert::Infallible,
    future::pending,
    io::{Write, stderr},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use mergemesh_api::{NodeIdentity, PoolAddress, WaitParameters, WaitResult, WaitScope};
use mergemesh_client::Client;
use mergemesh_types::Hash;
use serde::Serialize;
use serde_json::json;

use crate::output::{Output, SavedWrite, format_fields, join_values};

const MAX_LISTED_NODES: usize = 10;
/// Longer than it takes to mark a silent node down.
const NOTICE_DELAY: Duration = Duration::from_secs(20);
/// Most waits end sooner, and need no second request.
const REMOVAL_NOTICE_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Scope {
    Node,
    Fleet,
}

#[derive(Args)]
pub struct WaitArguments {
    /// Return only when the node that answers, or the whole fleet, serves the write. Without a value,
    /// the scope is node
    #[arg(long, value_name = "SCOPE", num_args = 0..=1, default_missing_value = "node")]
    wait: Option<Scope>,
    /// How long the wait may take
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    wait_timeout: Duration,
    /// Let `--wait fleet` succeed without the nodes that are marked down, which may serve an earlier version
    #[arg(long, requires = "wait")]
    allow_unreachable: bool,
    #[arg(skip)]
    additional_write_ids: Vec<Hash>,
}

fn format_nodes(nodes: &[NodeIdentity]) -> String {
    let format_node = |node: &NodeIdentity| format!("{} ({})", node.address, node.region);
    let mut names: Vec<_> = nodes.iter().take(MAX_LISTED_NODES).map(format_node).collect();
    if nodes.len() > MAX_LISTED_NODES {
        names.push(format!("and {} more", nodes.len() - MAX_LISTED_NODES));
    }
    join_values(&names, ", ")
}

fn describe_removal(replaced: &[NodeIdentity]) -> String {
    let node_ids = Vec::from_iter(replaced.iter().map(|node| node.node_id));
    format!(
        "these nodes were replaced without a clean shutdown: {}. If they have stopped, and are not only cut off, an admin ends the wait with: mergemesh fleet remove {}",
        format_nodes(replaced),
        join_values(&node_ids, " ")
    )
}

/// Prints the command that removes the replaced members, if there are any, and never returns.
async fn print_removal_notice(
    client: &Client,
    pool: &PoolAddress,
    parameters: WaitParameters,
) -> Infallible {
    tokio::time::sleep(REMOVAL_NOTICE_DELAY).await;
    // A wait for one node lists them too, without a fleet query. The main request reports any error.
    let parameters = WaitParameters { scope: None, ..parameters };
    if let Ok(result) = client.wait_for_write(pool, parameters, Duration::ZERO).await
        && !result.replaced.is_empty()
    {
        let _ = writeln!(stderr(), "still waiting: {}", describe_removal(&result.replaced));
    }
    pending().await
}

impl WaitArguments {
    /// Makes the wait of a command with several writes also cover these, within the same timeout.
    pub fn with_additional_writes(self, additional_write_ids: Vec<Hash>) -> Self {
        Self { additional_write_ids, ..self }
    }

    async fn wait_for_write(
        &self,
        client: &Client,
        pool: &PoolAddress,
        parameters: WaitParameters,
        start_time: Instant,
    ) -> Result<WaitResult> {
        let first_timeout =
            self.wait_timeout.saturating_sub(start_time.elapsed()).min(NOTICE_DELAY);
        let awaits_replaced = parameters.scope == Some(WaitScope::Fleet) && !self.allow_unreachable;
        let mut result = tokio::select! {
            result = client.wait_for_write(pool, parameters, first_timeout) => result?,
            never = print_removal_notice(client, pool, parameters), if awaits_replaced => match never {},
        };
        if !result.complete && start_time.elapsed() < self.wait_timeout {
            // The user may not want to wait for a machine that has failed.
            if !self.allow_unreachable && !result.unreachable.is_empty() {
                let _ = writeln!(stderr(), "still waiting: {}", self.describe_nodes(&result));
            }
            let timeout = self.wait_timeout.saturating_sub(start_time.elapsed());
            result = client.wait_for_write(pool, parameters, timeout).await?;
        }
        ensure!(
            result.complete,
            "after --wait-timeout {}, {}",
            humantime::format_duration(self.wait_timeout),
            self.describe_nodes(&result)
        );
        Ok(result)
    }

    /// Names the nodes that keep `result` from being complete.
    fn describe_nodes(&self, result: &WaitResult) -> String {
        let WaitResult { lagging, unreachable, replaced, .. } = result;
        let mut causes = Vec::new();
        if !lagging.is_empty() {
            causes.push(format!("these nodes do not serve it: {}", format_nodes(lagging)));
        }
        if !unreachable.is_empty() && !self.allow_unreachable {
            causes.push(format!(
                "these nodes are unreachable and may serve an earlier version, which --allow-unreachable accepts: {}",
                format_nodes(unreachable)
            ));
            causes.extend((!replaced.is_empty()).then(|| describe_removal(replaced)));
        }
        causes.join("; ")
    }

    /// Returns `None` without `--wait`.
    pub async fn wait_for_saved_write(
        &self,
        client: &Client,
        pool: &PoolAddress,
        mut parameters: WaitParameters,
    ) -> Result<Option<WaitResult>> {
        let contribution_id = parameters.includes.or(parameters.excludes).or(parameters.holds);
        let subject = (contribution_id.map(|id| format!("the write of contribution {id}")))
            .or(parameters.write.map(|id| format!("write {id}")));
        let Some(scope) = self.wait else { return Ok(None) };
        let subject = subject.with_context(|| {
            SavedWrite("the write is saved, but the response has no write_id to wait for; upgrade the node".to_owned())
        })?;
        parameters.allow_unreachable = self.allow_unreachable;
        parameters.scope = (scope == Scope::Fleet).then_some(WaitScope::Fleet);
        let start_time = Instant::now();
        let wait_for_all = async {
            for &write_id in &self.additional_write_ids {
                let parameters = WaitParameters { write: Some(write_id), ..parameters };
                self.wait_for_write(client, pool, parameters, start_time).await?;
            }
            self.wait_for_write(client, pool, parameters, start_time).await
        };
        (wait_for_all.await.map(Some))
            .with_context(|| SavedWrite(format!("{subject} is saved, but the wait failed")))
    }

    /// Prints an acknowledged write, after the wait that `--wait` asks for.
    pub async fn finish_write(
        &self,
        client: &Client,
        pool: &PoolAddress,
        parameters: WaitParameters,
        write: (impl Serialize, Vec<Vec<String>>),
        output: Output,
    ) -> Result<()> {
        print_write(write, self.wait_for_saved_write(client, pool, parameters).await?, output)
    }
}

/// Prints an acknowledged write, with the `result` of its wait if it has had one.
pub fn print_write(
    (response, mut rows): (impl Serialize, Vec<Vec<String>>),
    result: Option<WaitResult>,
    output: Output,
) -> Result<()> {
    let Some(result) = result else { return output.print_result(&response, rows) };
    rows.extend(format_wait(&result));
    let mut value = json!(response);
    value["wait"] = json!(result);
    output.print_result(&value, rows)
}

pub fn format_wait(result: &WaitResult) -> Vec<Vec<String>> {
    let mut rows = format_fields!("serving nodes" => result.serving_count);
    if !result.unreachable.is_empty() {
        rows.extend(format_fields!("unreachable" => format_nodes(&result.unreachable)));
    }
    rows
}
