//! Runs the harness against real node processes: `MERGEMESH_BINARY`, or a build of this workspace.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use mergemesh_harness::{
    check::{Check, check_history},
    clock::{get_time, to_seconds},
    cluster::{ClusterOptions, LocalCluster, spawn_child},
    config::Workload,
    deltas::DeltaKey,
    load::wait_until,
    post_load::Measurement,
    product::find_or_build_binary,
    record::Response,
    recorder::Recorder,
    report::build_report,
    run::{Run, RunOptions},
};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::sleep;

/// The harness computes payload hashes and the model without the product's conversion.
#[tokio::test(flavor = "multi_thread")]
async fn the_push_command_gives_the_expected_ids_and_model_for_adapters_and_checkpoints()
-> Result<()> {
    let directory = tempfile::tempdir()?;
    let workload = Workload {
        seed: 1,
        model_shape: Some("64x2".parse()?),
        checkpoint_fraction: 0.5,
        serial_write_count: 6,
        live_count: 0,
        repeat_fraction: 0.0,
        ..Workload::default()
    };
    let mut options = RunOptions { workload, ..RunOptions::default() };
    options.post_load.measurements =
        vec![Measurement::Follow, Measurement::Promote, Measurement::Rejoin];
    options.observer.trace_interval = Some(Duration::from_millis(20));
    let cluster_options = ClusterOptions { node_count: 4, region_count: 2, ..Default::default() };
    let mut run =
        Run::create_local(&find_or_build_binary()?, cluster_options, options, directory.path())?;
    run.set_up().await?;
    run.play_load().await?;
    run.measure_operations().await?;
    let history = run.finish().await?;

    let report = build_report(&history, check_history(&history)?);
    assert_eq!(report.checks.count_violations(), 0, "\n{report}");
    assert_eq!(report.checks.count_cases(Check::ReferenceFold), 1);
    let kinds = [&report.adapters, &report.checkpoints, &report.retractions];
    assert_eq!(kinds.map(|kind| kind.time_to_fleet.count), [2, 2, 2], "\n{report}");
    assert!(report.writes.iter().all(|write| write.stages.is_some()), "\n{report}");
    let operations = &report.operations;
    assert_eq!((operations.rejoin.count, operations.wiped_rejoin.count), (1, 1), "\n{report}");
    assert_eq!((operations.follows.len(), operations.promotions.len()), (6, 1));
    assert!(operations.follows[0].received_size > operations.follows[0].model_size / 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn promises_hold_under_load_with_a_restart_and_a_pause() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let workload = Workload {
        seed: 1,
        delta_size: 600_000,
        duration: Duration::from_secs(4),
        writes_per_minute: 450.0,
        reads_per_minute: 300.0,
        live_count: 8,
        history_records: 40,
        min_lifetime: Duration::from_secs(1),
        ..Workload::default()
    };
    let mut options = RunOptions { workload, ..RunOptions::default() };
    options.preload.preload_nodes = Some(4);
    options.observer.payload_probe_fraction = 1.0;
    let cluster_options = ClusterOptions { node_count: 6, region_count: 2, ..Default::default() };
    let mut run =
        Run::create_local(&find_or_build_binary()?, cluster_options, options, directory.path())?;
    run.set_up().await?;
    let cluster = run.get_cluster();
    let cluster_directory = cluster.get_directory().to_owned();
    let pid = cluster.get_pid(0).expect("node 0 runs");

    let apply_faults = async {
        sleep(Duration::from_secs(1)).await;
        cluster.kill_node(1)?;
        cluster.pause_node(2)?;
        sleep(Duration::from_secs(1)).await;
        cluster.start_node(1)?;
        cluster.resume_node(2)
    };
    tokio::try_join!(run.play_load(), apply_faults)?;
    let history = run.finish().await?;

    let report = build_report(&history, check_history(&history)?);
    assert_eq!(report.checks.count_violations(), 0, "\n{report}");
    for check in [
        Check::NoLostWrite,
        Check::ReplicaHoldsPayload,
        Check::PublishedWithPayload,
        Check::RetractionIsFinal,
        Check::ReferenceFold,
    ] {
        assert!(report.checks.count_cases(check) > 0, "{check:?} had no case");
    }
    assert!(report.pushes.time_to_fleet.count > 0 && report.retractions.time_to_fleet.count > 0);
    assert_eq!(history.nodes[1].disconnects.len(), 1);
    assert!(!cluster_directory.exists() && !Path::new(&format!("/proc/{pid}")).exists());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_canceled_push_that_takes_effect_has_an_unknown_outcome() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let workload = Workload { seed: 1, delta_size: 100_000, live_count: 1, ..Workload::default() };
    let options = RunOptions { workload, ..RunOptions::default() };
    let cluster_options = ClusterOptions { node_count: 3, region_count: 1, ..Default::default() };
    let mut run =
        Run::create_local(&find_or_build_binary()?, cluster_options, options, directory.path())?;
    run.set_up().await?;
    let (client, cluster) = (&run.client, run.get_cluster());
    let push = client.prepare_push(DeltaKey::Full(1)).await?;
    let wait_for_upload = wait_until(Duration::from_secs(60), || async {
        ensure!(client.fleet.has_payload(0, push.payload_hash).await?, "node 0 has no payload");
        Ok(())
    });
    cluster.pause_node(2)?;
    tokio::select! {
        response = client.send_write(&push, client.build_delivery(0)) => bail!("got {response:?}"),
        result = wait_for_upload => result?,
    }
    cluster.resume_node(2)?;
    wait_until(Duration::from_secs(60), || async {
        let count = client.fleet.get_manifest(0).await?.contributions.len();
        ensure!(count == 2, "node 0 serves {count} contributions");
        Ok(())
    })
    .await?;
    let history = run.finish().await?;

    let responses: Vec<_> = history.writes.iter().map(|write| &write.response).collect();
    assert!(
        matches!(responses[..], [.., Response::Acknowledged { .. }, Response::Interrupted(_)]),
        "{responses:?}"
    );
    let verdict = check_history(&history)?;
    assert_eq!(verdict.count_violations(), 0, "\n{verdict}");
    Ok(())
}

/// A harness process, which is killed on drop.
struct Role(Child);

impl Role {
    fn start(binary: &Path, directory: &Path, arguments: &str) -> Result<Self> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_mergemesh-harness"));
        command.args(arguments.split(' ')).current_dir(directory).env("MERGEMESH_BINARY", binary);
        if arguments.starts_with("probe") || arguments.starts_with("observe") {
            command.stdout(Stdio::piped());
        }
        Ok(Self(spawn_child(command)?))
    }

    fn read_line(&mut self) -> Result<String> {
        let mut line = String::new();
        BufReader::new(self.0.stdout.as_mut().unwrap()).read_line(&mut line)?;
        Ok(line.trim().to_owned())
    }

    fn terminate_process(&mut self) -> Result<()> {
        kill_process(Pid::from_child(&self.0), Signal::TERM)?;
        self.wait_for_success()
    }

    fn wait_for_success(&mut self) -> Result<()> {
        let status = self.0.wait()?;
        ensure!(status.success(), "a harness process ended with {status}");
        Ok(())
    }
}

impl Drop for Role {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Starts nodes in 2 regions, and writes their list `nodes.txt` and their key `key` into `directory`.
fn start_cluster(binary: &Path, directory: &Path, node_count: usize) -> Result<LocalCluster> {
    let options = ClusterOptions { node_count, region_count: 2, ..Default::default() };
    let cluster =
        LocalCluster::create(binary, options, Recorder::create(directory, "cluster", "")?)?;
    (0..node_count).try_for_each(|node| cluster.start_node(node))?;
    let lines =
        cluster.list_nodes().into_iter().map(|node| format!("{} {}\n", node.url, node.region));
    fs::write(directory.join("nodes.txt"), lines.collect::<String>())?;
    fs::copy(cluster.get_key_path(), directory.join("key"))?;
    Ok(cluster)
}

#[test]
fn setup_preloads_a_fleet_whose_first_node_is_down() -> Result<()> {
    let (binary, directory) = (find_or_build_binary()?, tempfile::tempdir()?);
    let directory = directory.path();
    let cluster = start_cluster(&binary, directory, 10)?;
    cluster.kill_node(0)?;

    let fleet = "--node-list nodes.txt --cluster-key-file key --seed 3";
    let setup = format!("setup {fleet} --output-directory files --delta-size 20KB --slot-count 6");
    let setups = (0..2).map(|region| {
        Role::start(&binary, directory, &format!("{setup} --region region-{region}"))
    });
    setups.collect::<Result<Vec<_>>>()?.iter_mut().try_for_each(Role::wait_for_success)?;
    Role::start(&binary, directory, &format!("wait {fleet} --node-index 9"))?.wait_for_success()
}

#[test]
fn split_mode_merges_the_files_of_separate_processes() -> Result<()> {
    let (binary, directory) = (find_or_build_binary()?, tempfile::tempdir()?);
    let directory = directory.path();
    let _cluster = start_cluster(&binary, directory, 4)?;

    let start_role = |arguments: String| Role::start(&binary, directory, &arguments);
    let fleet = "--node-list nodes.txt --cluster-key-file key --seed 2";
    let writer = format!(
        "{fleet} --output-directory files --machine driver --strategy dare_ties --dtype bf16 \
         --delta-size 100KB --duration 2s --writes-per-minute 600 --live-count 6 --min-lifetime 1s"
    );
    let mut server =
        start_role("probe-server --listen 127.0.0.1:0 --machine driver --region region-0".into())?;
    let address = server.read_line()?;
    let probe =
        "probe --output-directory files --machine fleet --region region-0 --disk-directory .";
    start_role(format!("{probe} --link-duration 50ms --link {address}"))?.wait_for_success()?;

    start_role(format!("setup {writer}"))?.wait_for_success()?;
    start_role(format!("wait {fleet}"))?.wait_for_success()?;
    let observe = format!("observe {fleet} --output-directory files --machine fleet");
    let observers = (0..4).map(|node| start_role(format!("{observe} --node-index {node}")));
    let mut observers: Vec<Role> = observers.collect::<Result<_>>()?;
    let drive = format!("drive {writer} --start-time {}", to_seconds(get_time()) + 4.0);
    let drivers = (0..2).map(|region| start_role(format!("{drive} --region region-{region}")));
    drivers.collect::<Result<Vec<_>>>()?.iter_mut().try_for_each(Role::wait_for_success)?;
    start_role(format!("wait {fleet}"))?.wait_for_success()?;
    observers.iter_mut().try_for_each(Role::terminate_process)?;

    start_role("report files --json report.json".into())?.wait_for_success()?;
    let report = read_report(directory)?;
    let writes = report["writes"].as_array().expect("the report lists writes");
    assert_eq!(writes.len(), 20);
    assert!(
        writes.iter().all(|write| write["floor_seconds"].is_f64()
            && write["regions"]["region-1"]["node_count"] == 2)
    );

    // Without one driver's file, its pushes are visible but were never requested.
    let paths = fs::read_dir(directory.join("files"))?.map(|entry| entry.unwrap().path());
    let mut paths =
        paths.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("drive"));
    fs::remove_file(paths.next().expect("the drivers wrote files"))?;
    assert_eq!(start_role("check files".into())?.0.wait()?.code(), Some(1));
    Ok(())
}

/// 20 writes of 14 runs, which include partial and unrelated checkpoints.
const SMALL_TRAINING_LOAD: &str = "--model-shape 64x4 --slot-count 14 --history-records 40 \
    --duration 4s --writes-per-minute 300 --sweep-interval 0s --team-count 4";

fn read_report(directory: &Path) -> Result<serde_json::Value> {
    Ok(serde_json::from_slice(&fs::read(directory.join("report.json"))?)?)
}

/// Checks that all 20 writes have phases, and that the nodes' activity was sampled.
fn check_breakdown(report: &serde_json::Value) {
    let (breakdown, training) = (&report["breakdown"], &report["training"]);
    assert_eq!(breakdown["long_tail"]["count"], 20, "{breakdown}");
    let last_seconds = breakdown["phases"][2][1][2]["max"].as_f64().unwrap();
    assert!((last_seconds - training["time_to_fleet"]["max"].as_f64().unwrap()).abs() < 1e-3);
    assert!(breakdown["usage"]["busy_share"].as_f64().unwrap() > 0.0, "{breakdown}");
}

#[test]
fn the_training_load_passes_every_check_on_an_emulated_network() -> Result<()> {
    let (binary, directory) = (find_or_build_binary()?, tempfile::tempdir()?);
    let arguments = format!(
        "run --benchmark train-local --seed 1 {SMALL_TRAINING_LOAD} --nodes 4 --cores-per-host 0 \
         --link-rate 10MB --f32-run-count 2 --sample-count-weights --max-rank 256 \
         --follower-count 1 --input-directory . --json report.json"
    );
    Role::start(&binary, directory.path(), &arguments)?.wait_for_success()?;

    let report = read_report(directory.path())?;
    let (training, floor_model) = (&report["training"], &report["floor_model"]);
    let counts = ["time_to_fleet", "floor", "followers", "retractions"];
    assert_eq!(counts.map(|name| &training[name]["count"]), [20, 20, 20, 2], "{training}");
    assert!(training["client_sent_size"].as_u64() > training["entropy_size"].as_u64());
    check_breakdown(&report);
    // Other load on the machine can only lower a rate and raise a round trip.
    assert!(floor_model["link"].as_f64().unwrap() < 10.5e6, "{floor_model}");
    let round_trips: [f64; 2] =
        serde_json::from_value(floor_model["round_trips"]["region-0"].clone())?;
    assert!(round_trips[0] >= 0.065 && round_trips[1] >= 0.2, "{round_trips:?}");
    assert_eq!(fs::read_dir(directory.path())?.count(), 1, "the inputs were not deleted");
    Ok(())
}

#[test]
fn the_training_load_passes_every_check_with_a_slow_member_and_small_disks() -> Result<()> {
    let (binary, directory) = (find_or_build_binary()?, tempfile::tempdir()?);
    // Only root can mount a loop device.
    let has_disks = rustix::process::geteuid().is_root() && Path::new("/dev/loop-control").exists();
    let disks = if has_disks { "--disk-size 256MiB --disk-free-size 150MB" } else { "" };
    let arguments = format!(
        "run --benchmark train-local --seed 3 {SMALL_TRAINING_LOAD} --nodes 4 --cores-per-host 0 \
         --slow-member-count 1 {disks} --input-directory . --scratch-directory . --json report.json"
    );
    Role::start(&binary, directory.path(), &arguments)?.wait_for_success()?;

    let report = read_report(directory.path())?;
    let slowdowns = &report["slowdowns"];
    assert_eq!(slowdowns["slow_members"].as_array().map(Vec::len), Some(1), "{slowdowns}");
    assert_eq!(slowdowns["other_nodes"]["count"], 20, "{slowdowns}");
    assert_eq!(fs::read_dir(directory.path())?.count(), 1, "the disks were not deleted");
    Ok(())
}

#[test]
fn split_mode_plays_the_storm_with_sharded_drivers_and_a_follower() -> Result<()> {
    let (binary, directory) = (find_or_build_binary()?, tempfile::tempdir()?);
    let directory = directory.path();
    let cluster = start_cluster(&binary, directory, 4)?;
    let start_role = |arguments: String| Role::start(&binary, directory, &arguments);
    let fleet = "--node-list nodes.txt --cluster-key-file key --seed 2";
    let files = format!("{fleet} --output-directory files");
    let run_drivers = |role: &str| {
        let drivers = [(0, 0), (0, 1), (1, 0), (1, 1)].map(|(region, shard)| {
            start_role(format!(
                "{role} {files} --benchmark storm-1gb {SMALL_TRAINING_LOAD} --region region-{region} \
                 --shard-count 2 --shard-index {shard} --cache-directory cache-{region}-{shard}"
            ))
        });
        drivers.into_iter().try_for_each(|driver| driver?.wait_for_success())?;
        start_role(format!("wait {fleet}"))?.wait_for_success()
    };
    run_drivers("setup")?;
    let observe = format!("observe {files} --follower-count 1 --trace-interval 50ms");
    let observers = (0..4).map(|node| {
        let pid = cluster.get_pid(node).expect("the node runs");
        fs::write(directory.join(format!("{node}.pid")), pid.to_string())?;
        start_role(format!("{observe} --node-index {node} --pid-file {node}.pid"))
    });
    let mut observers: Vec<Role> = observers.collect::<Result<_>>()?;
    for observer in &mut observers {
        assert_eq!(observer.read_line()?, "ready");
    }
    run_drivers("drive")?;
    observers.iter_mut().try_for_each(Role::terminate_process)?;

    start_role("report files --json report.json".into())?.wait_for_success()?;
    let report = read_report(directory)?;
    check_breakdown(&report);
    let training = &report["training"];
    let counts = ["time_to_fleet", "followers"].map(|name| &training[name]["count"]);
    assert_eq!(counts, [20, 20], "{training}");
    Ok(())
}
