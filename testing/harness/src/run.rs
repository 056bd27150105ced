//! A whole run in one process: nodes, observers and clients, with one history file.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::{
    activity::ActivitySource,
    check::CONVERGENCE_LIMIT,
    client::{Client, ClientOptions},
    clock::{Micros, get_time, sleep_until},
    cluster::{ClusterOptions, LocalCluster, raise_open_file_limit},
    config::Workload,
    disk::clear_directory,
    fleet::{Fleet, NodeAddress, Tokens, count_nodes_per_machine},
    follower::Follower,
    history::History,
    load::{PreloadOptions, PreparedLoad, preload_pool, wait_until},
    observer::{Observer, ObserverOptions},
    oracle,
    post_load::{NodeAction, PostLoadOptions, measure_operations},
    probe, product,
    record::{Record, RunInfo},
    recorder::{Recorder, get_hostname},
    schedule::{build_schedule, plan_peak_failure},
    slow_members::SlowMemberOptions,
    slow_node::SlowResource,
    training::select_entry_node,
};

/// For nodes to join, and for the preload to reach all of them. No promise covers either.
pub const SETUP_TIMEOUT: Duration = Duration::from_secs(600);
/// Emulated links are this many times faster during most of a training load's set-up.
const SETUP_LINK_FACTOR: u64 = 20;

#[derive(Args, Clone, Debug, Default)]
pub struct RunOptions {
    #[command(flatten)]
    pub workload: Workload,
    #[command(flatten)]
    pub preload: PreloadOptions,
    #[command(flatten)]
    pub client: ClientOptions,
    #[command(flatten)]
    pub observer: ObserverOptions,
    #[command(flatten)]
    pub post_load: PostLoadOptions,
    #[command(flatten)]
    pub slow_members: SlowMemberOptions,
    /// Kill this many nodes at the last write of the final or the largest burst, its entry nodes
    /// first. It needs a local cluster.
    #[arg(long, default_value_t = 0)]
    pub kill_at_burst: usize,
    /// Reduce this resource of the last node to a twentieth during the load, and time only the other
    /// nodes. Its clients use another node. It needs a local cluster.
    #[arg(long = "slow-node", conflicts_with = "slow_member_count")]
    pub slow_resource: Option<SlowResource>,
}

/// The steps are: `create_local` or `attach`, [`Run::set_up`], [`Run::play_load`] or calls of
/// [`Run::client`], with any faults through [`Run::get_cluster`], and [`Run::finish`].
pub struct Run {
    pub client: Arc<Client>,
    options: RunOptions,
    observers: Vec<Arc<Observer>>,
    observer_tasks: JoinSet<()>,
    followers: Mutex<Vec<Follower>>,
    cluster: Option<Arc<LocalCluster>>,
    output_directory: PathBuf,
}

impl Run {
    /// Prepares a cluster of `binary` on this machine. [`Run::set_up`] starts its nodes.
    pub fn create_local(
        binary: &Path,
        mut cluster_options: ClusterOptions,
        mut options: RunOptions,
        output_directory: &Path,
    ) -> Result<Self> {
        let recorder = Recorder::create(output_directory, "run", &get_hostname())?;
        options.client.binary = binary.to_owned();
        if options.workload.slot_count > 0 {
            let seconds = options.workload.replaced_retention.as_secs().to_string();
            cluster_options.node_arguments.extend(["--replaced-retention".into(), seconds]);
        }
        let (workload, node_count) = (&options.workload, cluster_options.node_count.max(1));
        let training_slots = (0..workload.slot_count).filter(|_| workload.training.is_enabled);
        let entry_nodes = Vec::from_iter(
            training_slots.map(|slot| select_entry_node(workload, slot, node_count)),
        );
        let cluster = LocalCluster::create_with_clients(
            binary,
            cluster_options,
            recorder.clone(),
            &entry_nodes,
        )?;
        let team_count = options.workload.team_count;
        let tokens = product::create_tokens(binary, &cluster.get_key_path(), team_count)?;
        let mut run = Self::new(cluster.list_nodes(), tokens, options, recorder, output_directory)?;
        Arc::get_mut(&mut run.client).expect("the client is new").hosts = cluster.hosts.clone();
        run.cluster = Some(Arc::new(cluster));
        Ok(run)
    }

    /// Uses nodes that are already running. Their events are timed on arrival at this machine.
    pub fn attach(
        nodes: Vec<NodeAddress>,
        tokens: Tokens,
        options: RunOptions,
        output_directory: &Path,
    ) -> Result<Self> {
        let recorder = Recorder::create(output_directory, "run", &get_hostname())?;
        Self::new(nodes, tokens, options, recorder, output_directory)
    }

    fn new(
        nodes: Vec<NodeAddress>,
        tokens: Tokens,
        options: RunOptions,
        recorder: Recorder,
        output_directory: &Path,
    ) -> Result<Self> {
        raise_open_file_limit();
        let (workload, client_options) = (options.workload.clone(), options.client.clone());
        let client = create_client(nodes, tokens, workload, client_options, recorder)?;
        record_run_info(&client);
        Ok(Self {
            client,
            options,
            observers: Vec::new(),
            observer_tasks: JoinSet::new(),
            followers: Mutex::default(),
            cluster: None,
            output_directory: output_directory.to_owned(),
        })
    }

    /// # Panics
    /// If the run is attached to nodes that it did not start.
    pub fn get_cluster(&self) -> &LocalCluster {
        self.cluster.as_ref().expect("an attached run has no local cluster")
    }

    /// If all nodes are on this machine, measures its rates for the floor, for about `duration`
    /// each. Call it before [`Run::set_up`], while the machine is idle.
    pub fn measure_rates(&self, duration: Duration) -> Result<()> {
        if self.cluster.is_some() || self.client.fleet.nodes.iter().all(NodeAddress::is_loopback) {
            let directory =
                self.cluster.as_ref().map_or(&*self.output_directory, |c| c.get_directory());
            let recorder = &self.client.recorder;
            recorder.append(Record::Rates(probe::measure_machine(directory, duration)?));
            let links = match self.client.hosts.network {
                Some(_) => self.client.hosts.measure_links()?,
                None => vec![probe::measure_loopback(&get_hostname(), duration)?],
            };
            links.into_iter().for_each(|link| recorder.append(Record::Link(link)));
        }
        Ok(())
    }

    /// Starts the nodes and their observers, preloads the pool, and waits until all nodes serve it.
    pub async fn set_up(&mut self) -> Result<()> {
        let node_count = self.client.fleet.nodes.len();
        let preload_limit = self.options.preload.get_node_limit(node_count)?;
        let is_training = self.client.workload.training.is_enabled;
        if is_training {
            self.client.hosts.scale_link_rates(SETUP_LINK_FACTOR)?;
        }
        self.add_nodes(0..preload_limit).await?;
        let ready_nodes = Vec::from_iter(0..preload_limit);
        preload_pool(&self.client, &self.options.preload, &ready_nodes, None).await?;
        self.add_nodes(preload_limit..node_count).await?;
        self.client.discover_node_ids(node_count).await;
        if is_training {
            self.preload_runs().await?;
        }
        self.wait_until_converged(SETUP_TIMEOUT)
            .await
            .context("the preload did not reach all nodes")
    }

    /// The last runs use links at their own rate, so that the nodes have measured it before the load.
    async fn preload_runs(&self) -> Result<()> {
        // A run's entry node may be any node, and needs the base.
        self.wait_until_converged(SETUP_TIMEOUT)
            .await
            .context("the base did not reach all nodes")?;
        eprintln!("every node has the base and the history; preloading the runs");
        let slot_count = self.client.workload.slot_count;
        let fast_count = slot_count - slot_count.div_ceil(10);
        self.client.preload_runs(0..fast_count).await?;
        self.client.hosts.scale_link_rates(1)?;
        self.client.preload_runs(fast_count..slot_count).await
    }

    async fn add_nodes(&mut self, nodes: Range<usize>) -> Result<()> {
        if let Some(cluster) = &self.cluster {
            nodes.clone().try_for_each(|node| cluster.start_node(node))?;
        }
        let watch_processes = async {
            loop {
                let find_exit =
                    |node| Some((node, self.cluster.as_ref()?.record_unexpected_exit(node)?));
                if let Some((node, description)) = (0..nodes.end).find_map(find_exit) {
                    return anyhow!("node {node} exited with {description}");
                }
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::select! {
            result = wait_until_ready(&self.client.fleet, nodes.end, nodes.end) => drop(result?),
            error = watch_processes => return Err(error),
        }
        for node in nodes {
            // A weak reference, so that dropping the run ends the cluster at once.
            let cluster = self.cluster.as_ref().map(Arc::downgrade).unwrap_or_default();
            let get_pid = Box::new(move || cluster.upgrade()?.get_pid(node));
            if self.client.workload.training.is_enabled {
                let source = ActivitySource::Process(get_pid.clone());
                self.observer_tasks
                    .spawn(source.record_activity(self.client.recorder.clone(), node));
            }
            let observer = Arc::new(Observer::new(
                self.client.fleet.clone(),
                self.client.recorder.clone(),
                node,
                self.options.observer.clone(),
                get_pid,
            ));
            self.observers.push(observer.clone());
            self.observer_tasks.spawn(async move { observer.observe_node().await });
        }
        Ok(())
    }

    fn list_up_observers(&self) -> impl Iterator<Item = (usize, &Arc<Observer>)> {
        let is_up = |node| self.cluster.as_ref().is_none_or(|cluster| cluster.is_up(node));
        self.observers.iter().enumerate().filter(move |&(node, _)| is_up(node))
    }

    /// Returns the set digest and model hash that `node` last announced, while it is connected.
    pub fn get_served_version(&self, node: usize) -> Option<(Hash, Hash)> {
        self.observers[node].get_served_version().ok()
    }

    /// Plays the workload's whole schedule.
    pub async fn play_load(&self) -> Result<()> {
        let last_node = self.client.fleet.nodes.len() - 1;
        let mut schedule = build_schedule(&self.client.workload, last_node + 1);
        if self.options.slow_resource.is_some() {
            let operations = schedule.iter_mut().filter(|operation| operation.node == last_node);
            operations.for_each(|o| o.node = self.client.choose_other_node(last_node, last_node));
        }
        self.client.cache_base(&[0]).await?;
        let (load, followers) = tokio::try_join!(
            PreparedLoad::prepare(&self.client, schedule),
            self.start_followers()
        )?;
        *self.followers.lock() = followers;
        let _affinity =
            self.client.hosts.cores.as_ref().map(|cores| cores.pin_harness()).transpose()?;
        self.record_samples().await;
        let start = get_time();
        let load = load.send_operations(&self.client, start);
        let load = async {
            tokio::try_join!(load, self.kill_at_burst(start), self.slow_members(start)).map(drop)
        };
        let Some(resource) = self.options.slow_resource else { return load.await };
        let cluster = self.cluster.as_ref().context("--slow-node needs a local cluster")?;
        cluster.slow_node_during(last_node, resource, load).await
    }

    async fn start_followers(&self) -> Result<Vec<Follower>> {
        let Client { options, fleet, recorder, hosts, .. } = &*self.client;
        let nodes = 0..self.options.observer.follower_count.min(fleet.nodes.len());
        let start_follower =
            |node| Follower::start(&options.binary, fleet.clone(), recorder.clone(), hosts, node);
        try_join_all(nodes.map(start_follower)).await
    }

    async fn slow_members(&self, start: Micros) -> Result<()> {
        if self.options.slow_members.slow_member_count == 0 {
            return Ok(());
        }
        let cluster = self.cluster.as_ref().context("--slow-member-count needs a local cluster")?;
        cluster.slow_members(&self.options.slow_members, &self.client.workload, start).await
    }

    async fn kill_at_burst(&self, start: Micros) -> Result<()> {
        let (workload, kill_count) = (&self.client.workload, self.options.kill_at_burst);
        let failure = plan_peak_failure(workload, self.observers.len(), kill_count);
        let Some((offset, nodes)) = failure.filter(|_| kill_count > 0) else { return Ok(()) };
        let cluster = self.cluster.as_ref().context("--kill-at-burst needs a local cluster")?;
        sleep_until(start + offset).await;
        nodes.into_iter().try_for_each(|node| cluster.kill_node(node))
    }

    /// Takes the measurements that `--measure` names. The last running node is the one that rejoins.
    pub async fn measure_operations(&self) -> Result<()> {
        let last_node = self.list_up_observers().last().context("no node is up")?.0;
        let control_node = |action| {
            let cluster = self.cluster.as_ref().context("a rejoin needs a local cluster")?;
            match action {
                NodeAction::Kill => cluster.kill_node(last_node),
                NodeAction::Wipe => cluster.change_disk(last_node, clear_directory),
                NodeAction::Start => cluster.start_node(last_node),
            }
        };
        measure_operations(&self.client, &self.options.post_load, last_node, control_node).await
    }

    /// Records the status of each node that is up, which tells the checker its id.
    pub async fn record_samples(&self) {
        let samples = stream::iter(self.list_up_observers()).map(|(_, o)| o.record_sample());
        samples.buffer_unordered(32).count().await;
    }

    /// Waits until all nodes that are up serve one version, which reflects every acknowledged write.
    pub async fn wait_until_converged(&self, timeout: Duration) -> Result<()> {
        wait_until(timeout, || async {
            let (node, version) = self.find_common_version()?;
            let manifest = self.client.fleet.get_manifest(node).await?;
            ensure!(
                manifest.set_digest == version.0
                    && self.client.is_reflected_by(&manifest, get_time()),
                "the served set {} does not reflect every acknowledged write",
                version.0
            );
            if self.client.workload.slot_count > 0 {
                let nodes: Vec<_> = self.list_up_observers().map(|(node, _)| node).collect();
                self.client.check_nodes_are_settled(&nodes).await?;
            }
            // A write with an unknown outcome may still be spreading.
            tokio::time::sleep(Duration::from_secs(1)).await;
            ensure!(self.find_common_version()?.1 == version, "the served version is changing");
            Ok(())
        })
        .await
    }

    fn find_common_version(&self) -> Result<(usize, (Hash, Hash))> {
        let mut common = None;
        for (node, observer) in self.list_up_observers() {
            let version = observer.get_served_version().map_err(|e| anyhow!("node {node}: {e}"))?;
            match common {
                Some((other, expected)) if expected != version => {
                    bail!("node {other} serves {expected:?}, and node {node} serves {version:?}")
                }
                _ => common = Some((node, version)),
            }
        }
        common.context("no node is up")
    }

    /// Waits for convergence for a little longer than is promised, downloads every node's model,
    /// ends the cluster and returns the history. Judging it is left to the checker.
    pub async fn finish(mut self) -> Result<History> {
        let timeout = Duration::from_micros(CONVERGENCE_LIMIT as u64) + Duration::from_secs(5);
        if let Err(error) = self.wait_until_converged(timeout).await {
            eprintln!("the nodes did not converge: {error:#}");
        }
        let followers = std::mem::take(self.followers.get_mut());
        try_join_all(followers.into_iter().map(Follower::record_final_output)).await?;
        self.record_samples().await;
        let downloads =
            stream::iter(self.list_up_observers()).map(|(_, o)| o.record_final_download());
        downloads.buffer_unordered(8).count().await;
        if self.client.workload.has_mixed_writes {
            let nodes = stream::iter(self.list_up_observers());
            nodes
                .map(|(node, _)| self.client.record_final_state(node))
                .buffer_unordered(8)
                .count()
                .await;
        }
        self.observer_tasks.shutdown().await;
        if let Some(cluster) = &self.cluster {
            (0..self.observers.len()).for_each(|node| drop(cluster.record_unexpected_exit(node)));
        }
        let path = self.client.recorder.finish()?;
        drop(self);
        History::load(&[path])
    }
}

impl Drop for Run {
    /// Keeps the nodes' logs, which explain a failed run.
    fn drop(&mut self) {
        let Some(cluster) = &self.cluster else { return };
        cluster.shut_down();
        for node in 0..self.client.fleet.nodes.len() {
            let destination = self.output_directory.join(format!("node-{node}.log"));
            // A node that never started has no log.
            let _ = std::fs::copy(cluster.get_log_path(node), destination);
        }
    }
}

pub fn record_run_info(client: &Client) {
    let (workload, nodes) = (client.workload.clone(), &client.fleet.nodes);
    let regions = nodes.iter().map(|node| node.region.clone()).collect();
    let run = RunInfo { workload, regions, nodes_per_machine: count_nodes_per_machine(nodes) };
    client.recorder.append(Record::Run(Box::new(run)));
}

/// Returns a client for the workload's pool.
pub fn create_client(
    nodes: Vec<NodeAddress>,
    tokens: Tokens,
    workload: Workload,
    options: ClientOptions,
    recorder: Recorder,
) -> Result<Arc<Client>> {
    oracle::convert_options(&workload.recipe, mergemesh_merge::SPEC_VERSION).validate()?;
    let fleet = Arc::new(Fleet::new(nodes, workload.get_pool_name(), tokens)?);
    Ok(Arc::new(Client::new(fleet, recorder, workload, options)?))
}

/// Waits until `ready_count` of the first `node_count` nodes have caught up and know that many
/// members, and returns their sorted indexes.
pub async fn wait_until_ready(
    fleet: &Fleet,
    node_count: usize,
    ready_count: usize,
) -> Result<Vec<usize>> {
    let wait_for_node = |node: usize| async move {
        let status = wait_until(SETUP_TIMEOUT, || async {
            let status = fleet.get_status(node).await?;
            ensure!(status.ready && status.member_count >= ready_count, "its status is {status:?}");
            Ok(status)
        });
        let region = status.await.with_context(|| format!("node {node} is not ready"))?.region;
        let expected = &fleet.nodes[node].region;
        ensure!(region == *expected, "node {node} is in region {region:?}, not {expected:?}");
        Ok(node)
    };
    // Each node that is down occupies one of the concurrent requests until the end.
    let concurrency = 32 + node_count - ready_count;
    let nodes = stream::iter(0..node_count).map(wait_for_node).buffer_unordered(concurrency);
    let mut ready_nodes: Vec<_> = nodes.take(ready_count).try_collect().await?;
    ready_nodes.sort_unstable();
    Ok(ready_nodes)
}
