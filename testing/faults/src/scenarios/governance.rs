//! Policies, team-wide writes and forks under partitions, restarts and delayed retries. The history
//! checker judges every response, and the final pools.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use bytes::Bytes;
use mergemesh_harness::{
    clock::get_time,
    governance::{FinalPool, GovernedAction, GovernedWrite, PoolContent},
    oracle::hash_payload,
    record::{Record, Response},
};
use mergemesh_types::{Contribution, Hash, Policy, Weight, derive_contribution_id};
use reqwest::Method;
use serde_json::{Value, from_value};

use crate::{
    api::{Reply, encode_constant_tensor, get_reply, read_reply},
    context::Context,
};

const SOURCE: &str = "governed";
const TEAM_COUNT: usize = 3;

/// A request with everything that a client fixes before its first attempt.
#[derive(Clone)]
struct Request {
    pool: String,
    action: GovernedAction,
    method: Method,
    path: String,
    body: Bytes,
    /// The index of the team's token, or `None` for the admin's.
    team: Option<usize>,
}

struct Workload<'a> {
    context: &'a Context,
    /// The pools that were acknowledged, the source first.
    pools: Vec<String>,
    requests: Vec<Request>,
    /// The constant value of each pushed delta.
    values: BTreeMap<Hash, f32>,
    forbidden_count: usize,
}

fn format_team(index: usize) -> String {
    format!("team-{index}")
}

fn convert_reply(reply: &Result<Reply>) -> Result<Response> {
    let Ok(Reply { status, body, .. }) = reply else {
        return Ok(Response::Interrupted(format!("{reply:?}")));
    };
    let get_text = |field| body["error"][field].as_str().unwrap_or_default().to_owned();
    if !(200..300).contains(status) {
        return Ok(Response::Error {
            status: *status,
            code: get_text("code"),
            message: get_text("message"),
        });
    }
    let replicas =
        from_value::<Vec<Hash>>(body["replicas"].clone())?.into_iter().map(Into::into).collect();
    Ok(Response::Acknowledged { replicas, is_duplicate: body["duplicate"] == true })
}

fn list_entries(manifest: &Value) -> Result<Vec<Contribution>> {
    Ok(from_value(manifest["contributions"].clone())?)
}

fn list_ids(manifest: &Value) -> Result<Vec<Hash>> {
    Ok(list_entries(manifest)?.iter().map(|entry| entry.contribution_id).collect())
}

impl Workload<'_> {
    /// Returns `None` unless the node answers with success.
    async fn read_json(&self, node: usize, pool: &str, suffix: &str) -> Option<Value> {
        let reply =
            get_reply(&self.context.get_client().fleet, node, &format!("/v1/pools/{pool}{suffix}"))
                .await;
        reply.ok().filter(Reply::is_success).map(|reply| reply.body)
    }

    async fn send_request(&mut self, request: Request, node: usize) -> Result<bool> {
        let (client, start) = (self.context.get_client(), get_time());
        let Request { pool, action, method, path, body, team } = request.clone();
        let builder = client.fleet.build_request(method.clone(), node, &path, team).body(body);
        let response = convert_reply(&read_reply(builder).await)?;
        self.context.log_step(format!("node {node}: {method} {path}: {response:?}"));
        let is_acknowledged = response.is_acknowledged();
        self.forbidden_count += usize::from(response.get_error_code() == Some("forbidden"));
        if is_acknowledged && !self.pools.contains(&pool) {
            self.pools.push(pool.clone());
        }
        let write = GovernedWrite { pool, node, action, duration: get_time() - start, response };
        client.recorder.append_at(start, Record::GovernedWrite(write));
        self.requests.push(request);
        Ok(is_acknowledged)
    }

    /// One push in five has the bytes of an earlier one, usually of another team.
    fn create_push(&mut self, pool: String, team: usize) -> Result<Request> {
        let is_shared = !self.values.is_empty() && self.context.draw_value(0..5) == 0;
        let number = if is_shared { self.values.len() } else { self.values.len() + 1 };
        let (body, weight) =
            (encode_constant_tensor(number as f32), Weight::try_from((1 + number % 2) as f32)?);
        let contribution_id = derive_contribution_id(&hash_payload(&body)?, 0);
        self.values.insert(contribution_id, number as f32);
        let action = GovernedAction::Push { team: format_team(team), contribution_id, weight };
        let path = format!("/v1/pools/{pool}/contributions?weight={weight}");
        Ok(Request { pool, action, method: Method::POST, path, body, team: Some(team) })
    }

    async fn create_policy(
        &self,
        pool: String,
        team: usize,
        node: usize,
    ) -> Result<Option<Request>> {
        let Some(current) = self.read_json(node, &pool, "/policy").await else { return Ok(None) };
        // A limit that no team reaches makes each policy unique.
        let mut policy =
            Policy { max_live: Some(1000 + self.requests.len() as u32), ..Policy::default() };
        match self.context.draw_value(0..4) {
            0 => policy.block = [format_team(team)].into(),
            1 => policy.writers = Some([format_team(team)].into()),
            2 => policy.max_weight = Some(Weight::ONE),
            _ => {}
        }
        let path = format!(
            "/v1/pools/{pool}/policy?head={}",
            from_value::<Hash>(current["head"].clone())?
        );
        let body = serde_json::to_vec(&policy)?.into();
        let action =
            GovernedAction::SetPolicy { observed: from_value(current["policy"].clone())?, policy };
        Ok(Some(Request { pool, action, method: Method::PUT, path, body, team: None }))
    }

    async fn create_removal(
        &self,
        pool: String,
        team: usize,
        node: usize,
    ) -> Result<Option<Request>> {
        let verb = ["retract", "deactivate"][self.context.draw_value(0..2)];
        let suffix = format!("/teams/{}/{verb}", format_team(team));
        let Some(plan) = self.read_json(node, &pool, &suffix).await else { return Ok(None) };
        let contribution_ids = from_value(plan["contribution_ids"].clone())?;
        let action = GovernedAction::RemoveTeam { team: format_team(team), contribution_ids };
        let (path, body) = (format!("/v1/pools/{pool}{suffix}"), plan.to_string().into());
        Ok(Some(Request { pool, action, method: Method::POST, path, body, team: None }))
    }

    async fn create_fork(&self, node: usize) -> Result<Option<Request>> {
        let Some(manifest) = self.read_json(node, SOURCE, "/manifest").await else {
            return Ok(None);
        };
        let (pool, version) = (
            format!("fork-{}", self.requests.len()),
            from_value::<Hash>(manifest["set_digest"].clone())?,
        );
        let path = format!("/v1/pools/{SOURCE}/fork?name={pool}&version={version}&generation=0");
        let action = GovernedAction::Fork { contribution_ids: list_ids(&manifest)? };
        Ok(Some(Request {
            pool,
            action,
            method: Method::POST,
            path,
            body: Bytes::new(),
            team: None,
        }))
    }

    /// Sends `count` requests through random ones of `nodes`. Some repeat an earlier request.
    async fn send_requests(&mut self, count: usize, nodes: &[usize]) -> Result<()> {
        let context = self.context;
        for _ in 0..count {
            let (node, team) =
                (nodes[context.draw_value(0..nodes.len())], context.draw_value(0..TEAM_COUNT));
            let pool_count = if context.draw_value(0..3) == 0 { self.pools.len() } else { 1 };
            let pool = self.pools[context.draw_value(0..pool_count)].clone();
            let request = match context.draw_value(0..20) {
                0..3 => self.create_policy(pool, team, node).await?,
                3..5 => self.create_removal(pool, team, node).await?,
                5 => self.create_fork(node).await?,
                6..10 if !self.requests.is_empty() => {
                    Some(self.requests[context.draw_value(0..self.requests.len())].clone())
                }
                _ => Some(self.create_push(pool, team)?),
            };
            if let Some(request) = request {
                self.send_request(request, node).await?;
            }
        }
        Ok(())
    }

    /// Waits until the node serves the live contributions of the pool, and checks its model.
    async fn read_content(&self, node: usize, pool: &str) -> Result<Option<PoolContent>> {
        let (context, path) = (self.context, format!("/v1/pools/{pool}"));
        let is_settled = |reply: &Reply| {
            reply.has_error_code("pool_not_found") || reply.body["pending_count"] == 0
        };
        let summary = context.wait_for_replies(&[node], &path, is_settled).await?.remove(0);
        if !summary.is_success() {
            return Ok(None);
        }
        let listing = context
            .wait_for_replies(&[node], &format!("{path}/contributions"), Reply::is_success)
            .await?
            .remove(0);
        let mut live = from_value::<Vec<Value>>(listing.body["contributions"].clone())?;
        live.retain(|entry| entry["state"] == "live");
        let entries: Vec<Contribution> = from_value(live.into())?;
        let is_published =
            |reply: &Reply| list_entries(&reply.body).is_ok_and(|served| served == entries);
        let manifest = context
            .wait_for_replies(&[node], &format!("{path}/manifest"), is_published)
            .await?
            .remove(0)
            .body;
        let values =
            entries.iter().map(|entry| entry.weight.to_f32() * self.values[&entry.contribution_id]);
        context.wait_for_model(&[node], pool, values.sum()).await?;
        let policy =
            from_value::<Option<Policy>>(summary.body["policy"].clone())?.unwrap_or_default();
        Ok(Some(PoolContent {
            policy,
            contribution_ids: list_ids(&manifest)?,
            model_hash: from_value(manifest["model_hash"].clone())?,
        }))
    }

    async fn record_final_pools(&self, pools: impl IntoIterator<Item = &String>) -> Result<()> {
        for pool in pools {
            for node in self.context.list_nodes() {
                let content = self.read_content(node, pool).await?;
                self.context.get_client().recorder.append(Record::FinalPool(FinalPool {
                    pool: pool.clone(),
                    node,
                    content,
                }));
            }
        }
        Ok(())
    }
}

async fn run_workload(context: &Context, should_purge: bool) -> Result<()> {
    let all_nodes = context.list_nodes();
    let created = context.create_sum_pool(0, SOURCE, 0.0).await?;
    context.wait_for_model(&all_nodes, SOURCE, 0.0).await?;
    let (requests, values) = Default::default();
    let mut workload =
        Workload { context, pools: vec![SOURCE.to_owned()], requests, values, forbidden_count: 0 };
    for round in 0..context.select_by_suite(2, 4) {
        workload.send_requests(20, &all_nodes).await?;
        let nodes = context.shuffle_nodes();
        if round % 2 == 0 {
            let firewall = context.partition_nodes(&[&nodes[..4], &nodes[4..]])?;
            workload.send_requests(25, &nodes).await?;
            firewall.heal_network()?;
        } else {
            context.kill_nodes(&nodes[..3])?;
            workload.send_requests(20, &nodes[3..]).await?;
            context.start_nodes(&nodes[..3])?;
        }
        workload.send_requests(10, &nodes).await?;
        context.wait_until_recovered().await?;
    }
    // The requests are random, so a run may need more of them to have a refusal and a fork.
    let is_covered = |workload: &Workload| workload.forbidden_count > 0 && workload.pools.len() > 1;
    while !is_covered(&workload) {
        ensure!(workload.requests.len() < 1000, "precondition: no refusal by a policy, or no fork");
        workload.send_requests(10, &all_nodes).await?;
    }
    if should_purge {
        let path =
            format!("/v1/pools/{SOURCE}@{}.0?purge=true", created.get_string("recipe_hash")?);
        let (pool, body) = (SOURCE.to_owned(), Bytes::new());
        let purge = Request {
            pool,
            action: GovernedAction::Purge,
            method: Method::DELETE,
            path,
            body,
            team: None,
        };
        ensure!(workload.send_request(purge, 0).await?, "precondition: the purge failed");
    }
    context.kill_nodes(&all_nodes)?;
    context.start_nodes(&all_nodes)?;
    context.stop_load().await?;
    context.wait_until_recovered().await?;
    let status = context.wait_for_replies(&[0], "/v1/status", Reply::is_success).await?.remove(0);
    let has_records = |reply: &Reply| reply.body["record_root"] == status.body["record_root"];
    context.wait_for_replies(&all_nodes, "/v1/status", has_records).await?;
    let pools: BTreeSet<_> = workload.requests.iter().map(|request| &request.pool).collect();
    workload.record_final_pools(pools).await
}

pub async fn govern_pools(context: &Context) -> Result<()> {
    run_workload(context, false).await
}

/// The forks must stay whole, also after a restart.
pub async fn purge_forked_pool(context: &Context) -> Result<()> {
    run_workload(context, true).await
}
