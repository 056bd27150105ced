//! `demo` and `cluster up`.

use std::{collections::HashSet, fs, net::TcpStream, process::Command};

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    node::{NODE_COMMAND, start_node},
    support::*,
};

#[test]
fn demo_reports_one_version_and_removes_its_files() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command(directory.path(), "demo --json");
    let output = run_command(command.env("TMPDIR", directory.path()));
    let report: Value = serde_json::from_str(&output).unwrap();
    let count_distinct = |field: &str| {
        let nodes = report["nodes"].as_array().unwrap();
        nodes.iter().map(|node| get_text(&node[field])).collect::<HashSet<_>>().len()
    };
    assert_eq!(["name", "region", "set_digest", "model_hash"].map(count_distinct), [6, 3, 1, 1]);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

fn count_listening_nodes(cluster: &TestCluster) -> usize {
    let get_address = |index| cluster.get_url(index).trim_start_matches("http://");
    (0..NODE_COUNT).filter(|&index| TcpStream::connect(get_address(index)).is_ok()).count()
}

#[test]
fn stops_its_nodes_on_sigkill_and_restarts_with_the_same_data() {
    let mut cluster = TestCluster::start_with_pool();
    cluster.write_checkpoint("delta.safetensors", 2.0);
    cluster.run_json("push chat delta.safetensors");
    cluster.wait_for_contribution_count(1);
    let get_state = |cluster: &TestCluster| {
        let node_id = cluster.get_json(2, "/v1/status")["node_id"].clone();
        (node_id, cluster.get_json(2, "/v1/pools/chat/manifest"))
    };
    let state = get_state(&cluster);
    let mut second_run = cluster.build_command("cluster up --nodes 3 --data-dir data");
    assert_command_fails(&mut second_run, "already running");

    assert_eq!(count_listening_nodes(&cluster), NODE_COUNT);
    cluster.process.stop(Signal::KILL);
    wait_until_equal(|| count_listening_nodes(&cluster), 0);

    let mut cluster = TestCluster::start_in(cluster.directory);
    cluster.wait_for_contribution_count(1);
    assert_eq!(get_state(&cluster), state);
    assert!(cluster.process.stop(Signal::INT).success());
    assert_eq!(count_listening_nodes(&cluster), 0);
}

#[test]
fn its_nodes_do_not_wait_for_a_running_fleet() {
    let cluster = TestCluster::start();
    for index in 0..NODE_COUNT {
        let pid = cluster.description["nodes"][index]["pid"].as_u64().unwrap();
        let command_line = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap();
        let mut arguments = command_line.split('\0');
        assert!(arguments.any(|argument| argument == "--whole-fleet-start"), "{command_line}");
    }
}

#[test]
fn rejects_a_cluster_that_could_not_acknowledge_a_write() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command(directory.path(), "cluster up --nodes 2 --data-dir data");
    assert_command_fails(&mut command, "a write needs 3 nodes");
}

#[test]
fn a_node_takes_a_third_of_its_memory_and_local_nodes_divide_that() {
    let cluster = TestCluster::start();
    let read_limit = |url: &str| -> u64 {
        let request = create_http_client().get(format!("{url}/metrics"));
        let text = request.bearer_auth(cluster.get_admin_token()).send().unwrap().text().unwrap();
        let prefix = "mergemesh_accumulator_limit_bytes ";
        text.lines().find_map(|line| line.strip_prefix(prefix)).unwrap().parse().unwrap()
    };
    let arguments =
        format!("{NODE_COMMAND} --cluster-key-file data/cluster.key --early-diagnostics true");
    let directory = cluster.directory.path();
    let (process, url) = start_node(directory, &mut build_command(directory, &arguments));
    let shared_limit = read_limit(cluster.get_url(0));
    assert_eq!(shared_limit >> 20, (read_limit(&url) >> 20) / NODE_COUNT as u64);
    assert!(shared_limit > 0);
    drop(process);

    let mut command = Command::new("sh");
    let script = format!("ulimit -d {} && exec \"$0\" {arguments} \"$@\"", 900 << 10);
    command.current_dir(directory).args(["-c", &script, env!("CARGO_BIN_EXE_mergemesh")]);
    let (_process, url) = start_node(directory, &mut command);
    assert_eq!(read_limit(&url), 300 << 20);
}
