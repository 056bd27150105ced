//! `pull`. Each server runs on the same cores, and the clients on the others. While time to fleet is
//! measured, each node has cores of its own, as it would have a machine.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use mergemesh_harness::{cluster::spawn_child, deltas::DeltaKey, load::wait_until};
use mergemesh_types::Hash;
use reqwest::{
    Method,
    header::{AUTHORIZATION, ETAG},
};
use rustix::process::{Pid, Signal, kill_process};

use super::{
    CONVERGENCE_TIMEOUT, Cluster, ProductArguments, Samples, create_run_options, parse_size,
    process::{CoreSplit, read_cpu_seconds},
};

const NODE_COUNT: usize = 3;
/// More models than the version cache holds, so that every request for one is a derivation.
const OLD_VERSION_COUNT: u32 = 10;
/// How long a load runs before the timed push.
const WARM_UP_DURATION: Duration = Duration::from_millis(300);
const SAMPLE_DURATION: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct PullArguments {
    #[command(flatten)]
    product: ProductArguments,
    #[arg(long, default_value = "200MB", value_parser = parse_size)]
    size: u64,
    #[arg(long, default_value_t = 32)]
    clients: usize,
    /// Each node's cores. The machine needs more than three times as many
    #[arg(long, default_value_t = 8)]
    cores: usize,
    /// Samples of the download rate
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    samples: u32,
    /// Samples of time to fleet under each load
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u32).range(1..))]
    pushes: u32,
    /// The nginx executable. Without it, the peer is not run
    #[arg(long)]
    nginx: Option<PathBuf>,
}

struct Target {
    address: SocketAddr,
    request: String,
}

impl Target {
    /// Downloads until `should_stop`, compares every byte with any `expected`, and returns the count.
    fn download_repeatedly(
        &self,
        expected: Option<&[u8]>,
        should_stop: &AtomicBool,
    ) -> Result<usize> {
        let mut stream = BufReader::with_capacity(256 * 1024, TcpStream::connect(self.address)?);
        let mut byte_count = 0;
        while !should_stop.load(Ordering::Relaxed) {
            stream.get_mut().write_all(self.request.as_bytes())?;
            let lines = (&mut stream).lines().take_while(|line| !matches!(line.as_deref(), Ok("")));
            let head = lines.collect::<Result<Vec<_>, _>>()?.join("\n").to_lowercase();
            ensure!(head.starts_with("http/1.1 200"), "unexpected response: {head}");
            let size = head.lines().find_map(|line| line.strip_prefix("content-length: "));
            let size: usize = size.context("the response has no Content-Length")?.parse()?;
            ensure!(expected.is_none_or(|bytes| bytes.len() == size), "wrong size {size}");
            let mut offset = 0;
            while offset < size && !should_stop.load(Ordering::Relaxed) {
                let bytes = stream.fill_buf()?;
                let end = offset + bytes.len();
                ensure!(end > offset, "the body is truncated at offset {offset}");
                ensure!(
                    expected.is_none_or(|expected| expected.get(offset..end) == Some(bytes)),
                    "wrong bytes after offset {offset}"
                );
                stream.consume(end - offset);
                offset = end;
            }
            byte_count += offset;
        }
        Ok(byte_count)
    }

    /// Runs `work` while the clients download. Returns its result and the downloaded GB.
    fn run_with_clients<T>(
        &self,
        client_count: usize,
        expected: Option<&[u8]>,
        work: impl FnOnce() -> T,
    ) -> Result<(T, f64)> {
        let should_stop = AtomicBool::new(false);
        thread::scope(|scope| {
            let spawn = |_| scope.spawn(|| self.download_repeatedly(expected, &should_stop));
            let clients: Vec<_> = (0..client_count).map(spawn).collect();
            let result = work();
            should_stop.store(true, Ordering::Relaxed);
            let counts =
                clients.into_iter().map(|client| client.join().expect("it does not panic"));
            Ok((result, counts.sum::<Result<usize>>()? as f64 / 1e9))
        })
    }

    fn measure_rate(&self, client_count: usize, expected: &[u8]) -> Result<f64> {
        let start = Instant::now();
        let wait = || thread::sleep(SAMPLE_DURATION);
        Ok(self.run_with_clients(client_count, Some(expected), wait)?.1
            / start.elapsed().as_secs_f64())
    }
}

struct Nginx {
    child: Child,
    target: Target,
}

impl Nginx {
    /// Serves `directory/model`.
    async fn start(executable: &Path, directory: &Path, cores: &CoreSplit) -> Result<Self> {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|name| format!("{name}_temp_path .;"))
            .concat();
        // `user` lets the workers of a root master read the private directory.
        let configuration = format!(
            "daemon off; user root; worker_processes {}; pid nginx.pid; error_log error.log; \
             events {{}} http {{ access_log off; sendfile on; tcp_nopush on; {temporary_paths} \
             server {{ listen {address} reuseport; root .; }} }}",
            cores.measured.count()
        );
        fs::write(directory.join("nginx.conf"), configuration)?;
        let mut command = Command::new(executable);
        command.arg("-p").arg(directory).args(["-c", "nginx.conf", "-e", "error.log"]);
        let child = spawn_child(command).with_context(|| format!("cannot run {executable:?}"))?;
        let request = "GET /model HTTP/1.1\r\nHost: localhost\r\n\r\n".to_owned();
        let nginx = Self { child, target: Target { address, request } };
        let request_head = || async {
            let client = reqwest::Client::builder().no_proxy().build()?;
            Ok(client.head(format!("http://{address}/model")).send().await?.error_for_status()?)
        };
        wait_until(Duration::from_secs(10), request_head).await?;
        tokio::time::sleep(Duration::from_millis(200)).await;
        for process in procfs::process::all_processes()?.flatten() {
            if process.stat().is_ok_and(|stat| stat.ppid as u32 == nginx.child.id()) {
                cores.assign_threads(process.pid as u32, |_| true)?;
            }
        }
        Ok(nginx)
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        // SIGKILL would leave the workers running.
        let _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
        let _ = self.child.wait();
    }
}

/// Returns the seconds from a small push until every node serves a new version.
async fn measure_time_to_fleet(cluster: &Cluster, index: u32) -> Result<f64> {
    let push = cluster.run.client.prepare_push(DeltaKey::Small(index)).await?;
    let (previous, start) = (cluster.run.get_served_version(0), Instant::now());
    cluster.send_write(&push, 0).await?;
    for node in 0..NODE_COUNT {
        while cluster.run.get_served_version(node) == previous {
            ensure!(start.elapsed() < CONVERGENCE_TIMEOUT, "node {node} does not serve the push");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    Ok(start.elapsed().as_secs_f64())
}

/// Times a push while node 0 derives `versions` back to back. Also returns the number of derivations.
async fn measure_during_derivations(
    cluster: &Cluster,
    index: u32,
    versions: &mut impl Iterator<Item = (Hash, Hash)>,
) -> Result<(f64, u32)> {
    let (fleet, should_stop) = (&cluster.run.client.fleet, AtomicBool::new(false));
    let derive_versions = async {
        let mut derivation_count = 0;
        while !should_stop.load(Ordering::Relaxed) {
            let (set_digest, model_hash) = versions.next().context("there is no old version")?;
            let path = fleet.format_pool_path(&format!("/model?version={set_digest}"));
            let response = fleet.build_request(Method::HEAD, 0, &path, None).send().await?;
            let tag = response.error_for_status_ref()?.headers()[ETAG].to_str()?;
            ensure!(tag.contains(&model_hash.to_string()), "ETag is {tag}, expected {model_hash}");
            derivation_count += 1;
        }
        Ok(derivation_count)
    };
    let measure_push = async {
        tokio::time::sleep(WARM_UP_DURATION).await;
        let seconds = measure_time_to_fleet(cluster, index).await;
        should_stop.store(true, Ordering::Relaxed);
        seconds
    };
    tokio::try_join!(measure_push, derive_versions)
}

pub async fn run_benchmark(arguments: PullArguments) -> Result<()> {
    let PullArguments { product, size, clients, cores, .. } = &arguments;
    let options = create_run_options(*size);
    let mut cluster = Cluster::create(product, (NODE_COUNT, 1), Some(*cores), options)?;
    cluster.run.set_up().await?;
    let (core_split, pids) = (CoreSplit::new(*cores)?, cluster.list_pids()?);
    let second_split = core_split.split_others()?;
    let third_split = second_split.split_others()?;
    for &pid in pids.iter().chain([&std::process::id()]) {
        core_split.assign_threads(pid, |_| pid == pids[0])?;
    }
    let fleet = &cluster.run.client.fleet;
    let path = fleet.format_pool_path("/model");
    let (client, request) = fleet.build_request(Method::GET, 0, &path, None).build_split();
    let request = request?;
    let authorization = request.headers()[AUTHORIZATION].to_str()?;
    let target = Target {
        address: fleet.nodes[0].url.trim_start_matches("http://").parse()?,
        request: format!(
            "GET {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: {authorization}\r\n\r\n"
        ),
    };
    let model = client.execute(request).await?.error_for_status()?.bytes().await?;
    let (_, model_hash) = cluster.run.get_served_version(0).context("node 0 serves no version")?;
    ensure!(model_hash == blake3::hash(&model).into(), "the model does not match {model_hash}");
    let directory = tempfile::tempdir_in(&product.scratch_directory)?;
    fs::write(directory.path().join("model"), &model)?;
    let nginx = match &arguments.nginx {
        Some(executable) => Some(Nginx::start(executable, directory.path(), &core_split).await?),
        None => None,
    };

    let [mut rate, mut cpu, mut peer_rate, mut idle_time, mut loaded_time, mut derivation_time] =
        std::array::from_fn(|_| Samples::default());
    cluster.wait_until_idle().await?;
    for _ in 0..arguments.samples {
        let start_cpu = read_cpu_seconds(pids[0])?;
        let sample = target.measure_rate(*clients, &model)?;
        rate.add(sample);
        cpu.add((read_cpu_seconds(pids[0])? - start_cpu) / sample / SAMPLE_DURATION.as_secs_f64());
        if let Some(nginx) = &nginx {
            peer_rate.add(nginx.target.measure_rate(*clients, &model)?);
        }
    }
    second_split.assign_threads(pids[1], |_| true)?;
    third_split.assign_threads(pids[2], |_| true)?;
    third_split.assign_threads(std::process::id(), |_| false)?;
    let mut old_versions = Vec::new();
    for index in 0..OLD_VERSION_COUNT {
        measure_time_to_fleet(&cluster, index).await?;
        old_versions.extend(cluster.run.get_served_version(0));
    }
    let (mut old_versions, mut derivation_count) = (old_versions.into_iter().cycle(), 0);
    cluster.wait_until_idle().await?;
    for index in (OLD_VERSION_COUNT..).step_by(3).take(arguments.pushes as usize) {
        tokio::time::sleep(WARM_UP_DURATION).await;
        idle_time.add(measure_time_to_fleet(&cluster, index).await?);
        cluster.wait_until_idle().await?;
        let (seconds, count) =
            measure_during_derivations(&cluster, index + 1, &mut old_versions).await?;
        derivation_time.add(seconds);
        derivation_count += count;
        cluster.wait_until_idle().await?;
        let measure = || {
            thread::sleep(WARM_UP_DURATION);
            let task = measure_time_to_fleet(&cluster, index + 2);
            tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(task))
        };
        loaded_time.add(target.run_with_clients(*clients, None, measure)?.0?);
        cluster.wait_until_idle().await?;
    }
    cluster.finish().await?;
    println!("{clients} downloads of {size} bytes from {cores} cores");
    println!("time to fleet s, idle: {idle_time}; during downloads: {loaded_time}");
    println!("time to fleet s during {derivation_count} derivations: {derivation_time}");
    if nginx.is_some() {
        println!("nginx GB/s: {peer_rate}");
    }
    println!("mergemesh GB/s: {rate}; server CPU s/GB: {cpu}");
    Ok(())
}
