//! Preloads a pool, and plays a share of the schedule.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::{sync::SetOnce, task::JoinSet};
use tokio_util::sync::CancellationToken;

use crate::{
    client::{Client, Delivery, PreparedWrite},
    clock::{Micros, SECOND, get_time, sleep_until, to_micros},
    config::{Workload, parse_defaults},
    deltas::DeltaKey,
    probe::count_cores,
    record::{Record, Response, WriteKind},
    run::SETUP_TIMEOUT,
    schedule::{Action, Operation, compute_load_duration},
    slots::{SlotDelta, schedule::SlotStep},
};

/// Deltas up to this total size are generated before the load starts, and held in memory.
const PREPARED_BYTE_LIMIT: u64 = 1 << 30;
/// The same limit for checkpoints, which are files. Adapters are small, and do not count.
const PREPARED_FILE_LIMIT: u64 = 12 << 30;
/// Commands that preload at once, so that one's generation and another's upload overlap.
const PRELOAD_COMMAND_COUNT: usize = 4;
pub(crate) const PRELOAD_ATTEMPT_LIMIT: u32 = 60;
/// A node refuses more than 128 concurrent writes, and a refused one may then lose every retry.
const NODE_WRITE_LIMIT: usize = 120;
const POOL_CREATION_ATTEMPT_LIMIT: usize = 3;

#[derive(Args, Clone, Debug)]
pub struct PreloadOptions {
    /// Preload through the first N nodes only. `run` starts the other nodes afterwards.
    #[arg(long)]
    pub preload_nodes: Option<usize>,
    /// Concurrent clients that write the history, at most 120 for each node.
    #[arg(long, default_value_t = 64)]
    pub preload_clients: usize,
}

impl Default for PreloadOptions {
    fn default() -> Self {
        parse_defaults()
    }
}

impl PreloadOptions {
    pub fn get_node_limit(&self, node_count: usize) -> Result<usize> {
        let limit = self.preload_nodes.unwrap_or(node_count).min(node_count);
        ensure!(limit >= 3, "a write needs 3 nodes, but the preload would use {limit}");
        Ok(limit)
    }
}

/// Creates the pool, and writes the workload's history and live contributions through `ready_nodes`.
/// With a `region`, it writes only that region's share, through its nodes, and only the region of
/// node 0 creates the pool. Training runs are left to [`Client::preload_runs`].
pub async fn preload_pool(
    client: &Arc<Client>,
    options: &PreloadOptions,
    ready_nodes: &[usize],
    region: Option<&str>,
) -> Result<()> {
    let (workload, nodes) = (&client.workload, &client.fleet.nodes);
    let node_limit = options.get_node_limit(nodes.len())?;
    // Regions get equal shares, since each has one client, whose link and cores are the limit.
    let mut regions: Vec<_> = nodes[..node_limit].iter().map(|node| &node.region).collect();
    regions.sort();
    regions.dedup();
    if region.is_some_and(|region| regions.iter().all(|other| *other != region)) {
        return Ok(());
    }
    let is_own = |index: &u32| {
        region.is_none_or(|region| regions[*index as usize % regions.len()] == region)
    };
    let is_in_region = |node: &usize| region.is_none_or(|region| nodes[*node].region == region);
    let mut entry_nodes: Vec<_> = ready_nodes.iter().copied().filter(is_in_region).collect();
    if entry_nodes.is_empty() {
        entry_nodes = ready_nodes.to_vec();
    }
    let build_delivery = |index: usize| Delivery {
        node_limit,
        max_attempts: PRELOAD_ATTEMPT_LIMIT,
        ..client.build_delivery(entry_nodes[index % entry_nodes.len()])
    };

    let history_written = SetOnce::new();
    let write_history = async {
        let create_pool = async {
            if is_in_region(&0) {
                create_pool_with_failover(client, &entry_nodes).await
            } else {
                Ok(())
            }
        };
        let discover_ids = client.discover_node_ids(node_limit).map(Ok);
        tokio::try_join!(create_pool, client.cache_base(&entry_nodes), discover_ids)?;
        client.fleet.wait_for_pool(&entry_nodes).await?;
        let history = (0..workload.history_records / 2).filter(is_own).map(DeltaKey::Small);
        let client_count = options.preload_clients.clamp(1, NODE_WRITE_LIMIT * entry_nodes.len());
        preload_deltas(client, history, build_delivery, client_count).await?;
        Ok(history_written.set(())?)
    };
    if workload.training.is_enabled {
        return write_history.await;
    }
    let client_count = match workload.model_shape {
        Some(_) => PRELOAD_COMMAND_COUNT,
        None => (40_000_000 / workload.delta_size) as usize,
    };
    let client_count = client_count.min(options.preload_clients).max(1);
    if workload.slot_count == 0 {
        write_history.await?;
        let live = (0..workload.live_count).filter(is_own).map(DeltaKey::Full);
        return preload_deltas(client, live, build_delivery, client_count).await;
    }
    // The first inputs are generated while the base spreads.
    let preload_slot = async |(index, slot)| {
        let prepared = client.prepare_slot_delta(slot, 0).await?;
        history_written.wait().await;
        client.preload_slot(prepared, build_delivery(index)).await
    };
    let slots = stream::iter((0..workload.slot_count).filter(is_own).enumerate());
    let preload_slots = slots.map(Ok).try_for_each_concurrent(client_count, preload_slot);
    tokio::try_join!(write_history, preload_slots).map(drop)
}

/// Tries the first of `nodes` in turn, since one of them may have failed since it was ready.
async fn create_pool_with_failover(client: &Client, nodes: &[usize]) -> Result<()> {
    let mut result = Ok(());
    for &node in nodes.iter().take(POOL_CREATION_ATTEMPT_LIMIT) {
        result = client.create_pool(node).await;
        let Err(error) = &result else { break };
        eprintln!("node {node}: {error:#}");
    }
    result
}

/// Pushes each delta, and retracts it if it is small.
async fn preload_deltas(
    client: &Arc<Client>,
    deltas: impl Iterator<Item = DeltaKey>,
    build_delivery: impl Fn(usize) -> Delivery,
    client_count: usize,
) -> Result<()> {
    let tasks = stream::iter(deltas.enumerate()).map(|(index, delta)| {
        let (client, delivery) = (client.clone(), build_delivery(index));
        tokio::spawn(async move {
            let push = client.prepare_push(delta).await?;
            let retraction = matches!(delta, DeltaKey::Small(_)).then(|| push.to_retraction());
            let should_probe = retraction.is_none() || index % 16 == 0;
            for write in [push].into_iter().chain(retraction) {
                let delivery = Delivery { should_probe, scheduled_time: get_time(), ..delivery };
                match client.send_write(&write, delivery).await {
                    Response::Acknowledged { .. } => {}
                    response => bail!("preload {:?} of {delta:?} failed: {response:?}", write.kind),
                }
            }
            Ok(())
        })
    });
    tasks.buffer_unordered(client_count).map(|result| result?).try_collect().await
}

/// Returns how long before a write its input is generated, if that is not before the load.
fn compute_preparation_lead(workload: &Workload) -> Micros {
    // 5 s for each GB, so that a sweep's checkpoints are ready in time.
    let size = u64::from(workload.training.is_enabled) * workload.compute_model_size();
    10 * SECOND + (size / 200) as Micros
}

/// What an operation sends.
pub(crate) enum Prepared {
    Write(PreparedWrite),
    Step(SlotStep, Option<(SlotDelta, Bytes)>),
    Download,
}

/// A share of the schedule, whose first writes are already generated.
pub struct PreparedLoad(Vec<(Operation, Option<Prepared>)>);

impl PreparedLoad {
    /// Generates no write in advance.
    pub fn new(operations: Vec<Operation>) -> Self {
        Self(operations.into_iter().map(|operation| (operation, None)).collect())
    }

    pub async fn prepare(client: &Client, operations: Vec<Operation>) -> Result<Self> {
        let (mut byte_count, model_size) = (0, client.workload.compute_model_size());
        let byte_limit =
            if client.inputs.is_some() { PREPARED_FILE_LIMIT } else { PREPARED_BYTE_LIMIT };
        let lead = compute_preparation_lead(&client.workload);
        let steps = stream::iter(operations).map(|operation| {
            let is_large = operation.action.get_upload().is_some_and(|delta| {
                client.inputs.is_none() || client.workload.is_checkpoint(delta)
            });
            byte_count += u64::from(is_large) * model_size;
            let is_small_file = client.inputs.is_some() && !is_large;
            let is_imminent = operation.offset < lead && client.workload.serial_write_count == 0;
            let has_room = byte_count <= byte_limit || is_small_file;
            let is_early = is_imminent || has_room && !client.workload.training.is_enabled;
            async move {
                let write =
                    if is_early { Some(prepare_operation(client, operation).await?) } else { None };
                anyhow::Ok((operation, write))
            }
        });
        Ok(Self(steps.buffered(count_cores().min(8)).try_collect().await?))
    }

    /// Starts each operation at `start` plus its offset, however many are in flight. Returns when
    /// all have ended and the workload's duration has passed.
    pub async fn send_operations(self, client: &Arc<Client>, start: Micros) -> Result<()> {
        self.play_until(client, start, &CancellationToken::new()).await
    }

    /// Like [`Self::play`], but starts no operation once `stop` is cancelled.
    pub async fn play_until(
        self,
        client: &Arc<Client>,
        start: Micros,
        stop: &CancellationToken,
    ) -> Result<()> {
        client.recorder.append_at(start, Record::LoadStart);
        if client.workload.serial_write_count > 0 {
            return self.send_serially(client, start, stop).await;
        }
        let (mut tasks, lead) = (JoinSet::new(), compute_preparation_lead(&client.workload));
        for (operation, write) in self.0 {
            let (client, scheduled_time) = (client.clone(), start + operation.offset);
            if stop.run_until_cancelled(sleep_until(scheduled_time - lead)).await.is_none() {
                break;
            }
            let stop = stop.clone();
            tasks.spawn(async move {
                let write = match write {
                    Some(write) => write,
                    None => prepare_operation(&client, operation).await?,
                };
                if stop.run_until_cancelled(sleep_until(scheduled_time)).await.is_none() {
                    return Ok(());
                }
                let _run_lock = client.lock_run(operation.action, scheduled_time).await;
                let delivery = Delivery { scheduled_time, ..client.build_delivery(operation.node) };
                send_prepared(&client, write, delivery, &stop).await
            });
        }
        tasks.join_all().await.into_iter().collect::<Result<()>>()?;
        let end = start + compute_load_duration(&client.workload);
        stop.run_until_cancelled(sleep_until(end)).await;
        Ok(())
    }

    async fn send_serially(
        self,
        client: &Client,
        start: Micros,
        stop: &CancellationToken,
    ) -> Result<()> {
        sleep_until(start).await;
        for (operation, write) in self.0.into_iter().take_while(|_| !stop.is_cancelled()) {
            let write = match write {
                Some(write) => write,
                None => prepare_operation(client, operation).await?,
            };
            send_prepared(client, write, client.build_delivery(operation.node), stop).await?;
            let nodes = client.fleet.list_nodes();
            wait_until(SETUP_TIMEOUT, || client.fleet.find_complete_version(&nodes)).await?;
        }
        Ok(())
    }
}

/// Generates and sends one operation now.
pub(crate) async fn send_operation(client: &Client, action: Action, node: usize) -> Result<()> {
    let write = prepare_operation(client, Operation { offset: 0, node, action }).await?;
    send_prepared(client, write, client.build_delivery(node), &CancellationToken::new()).await
}

pub(crate) async fn send_prepared(
    client: &Client,
    write: Prepared,
    delivery: Delivery,
    stop: &CancellationToken,
) -> Result<()> {
    match write {
        Prepared::Write(write) => drop(client.send_write(&write, delivery).await),
        Prepared::Step(step, delta) => client.send_step(step, delta, delivery, stop).await?,
        Prepared::Download => client.download_model(delivery.node).await,
    }
    Ok(())
}

pub(crate) async fn prepare_operation(client: &Client, operation: Operation) -> Result<Prepared> {
    Ok(match operation.action {
        Action::Push(delta) => Prepared::Write(client.prepare_push(delta).await?),
        Action::Retract(delta) => {
            Prepared::Write(client.prepare_write(WriteKind::Retraction, delta).await?)
        }
        Action::Slot(step) => Prepared::Step(step, client.prepare_step(step).await?),
        Action::Download => Prepared::Download,
    })
}

/// Polls `condition` until it succeeds. After `timeout`, returns its last error.
pub async fn wait_until<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    mut condition: impl FnMut() -> F,
) -> Result<T> {
    let deadline = get_time() + to_micros(timeout);
    loop {
        match condition().await {
            Err(error) if get_time() >= deadline => {
                return Err(error.context(format!("timed out after {timeout:?}")));
            }
            Err(_) => tokio::time::sleep(Duration::from_millis(200)).await,
            result => return result,
        }
    }
}
