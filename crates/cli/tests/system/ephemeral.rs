//! A node with `--ephemeral`.

use std::{fs, process::Command};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::*;

fn build_node_command(cluster: &TestCluster, flags: &str) -> Command {
    let fleet = cluster.get_json(0, "/v1/fleet");
    let seed = get_text(&fleet["nodes"][0]["address"]);
    cluster.build_command(&format!(
        "node --data-dir extra --cluster-key-file data/cluster.key --listen 127.0.0.1:0 \
         --http-listen 127.0.0.1:0 --log-format json --seed {seed} {flags}"
    ))
}

/// Returns the process of a ready node, and its URL.
fn start_ephemeral_node(cluster: &TestCluster, flags: &str) -> (Process, String) {
    let path = cluster.get_path("log");
    let mut command = build_node_command(cluster, format!("--ephemeral {flags}").trim_end());
    let process = Process(command.stderr(fs::File::create(&path).unwrap()).spawn().unwrap());
    let find_url = || {
        let log = fs::read_to_string(&path).unwrap();
        let mut entries = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        entries.find_map(|entry| Some(entry["url"].as_str()?.to_owned()))
    };
    wait_until_equal(|| find_url().is_some(), true);
    let (url, client) = (find_url().unwrap(), create_http_client());
    wait_until_equal(|| client.get(format!("{url}/readyz")).send().unwrap().status().as_u16(), 200);
    (process, url)
}

#[test]
fn serves_without_being_a_replica_and_leaves_at_sigterm() {
    let cluster = TestCluster::start_with_pool();
    let (mut process, url) = start_ephemeral_node(&cluster, "");
    let list_roles = || {
        let fleet = cluster.get_json(0, "/v1/fleet");
        let nodes = fleet["nodes"].as_array().unwrap();
        (nodes.len(), nodes.iter().filter(|node| node["ephemeral"] == true).count())
    };
    wait_until_equal(list_roles, (4, 1));
    let metrics = cluster.build_request(0, "GET /metrics").send().unwrap().text().unwrap();
    assert!(metrics.contains("mergemesh_ephemeral_members 1\n"), "{metrics}");
    let status = cluster.run_json(&format!("status --url {url}"));
    assert_eq!(status["ephemeral"], true);

    cluster.write_checkpoint("delta.safetensors", 2.0);
    let push = cluster.run_json(&format!("push chat delta.safetensors --wait fleet --url {url}"));
    let replicas = push["replicas"].as_array().unwrap();
    assert!(replicas.len() == 3 && !replicas.contains(&status["node_id"]), "{push}");
    let (client, token) = (create_http_client(), cluster.get_admin_token());
    let request = client.get(format!("{url}/v1/pools/chat/version")).bearer_auth(token);
    assert_eq!(send_request(request).1["contribution_count"], 1);

    cluster.kill_node(2);
    let request = client.post(format!("{url}/v1/pools/chat/contributions")).bearer_auth(token);
    assert_error(request.body(create_checkpoint(3.0)), 503, "refused", "of the 3 required");

    assert!(process.stop(Signal::TERM).success());
    wait_until_equal(list_roles, (3, 0));
    assert_command_fails(&mut build_node_command(&cluster, ""), "created with --ephemeral");
}

#[test]
fn is_catching_up_until_it_has_fetched_a_folded_payload() {
    const VALUE_COUNT: usize = 4_000_000;
    let cluster = TestCluster::start();
    // With 30 random bits in each value, the delta needs 15 MB. The folded base absorbs these values.
    let delta = Vec::from_iter(
        (0..VALUE_COUNT).map(|_| f32::from_bits(rand::random::<u32>() & 0x9fff_ffff)),
    );
    for (name, values) in [("base", vec![1.0; VALUE_COUNT]), ("delta", delta)] {
        let bytes = serialize_tensors(&[("weight", &[VALUE_COUNT], &values)]);
        fs::write(cluster.get_path(&format!("{name}.safetensors")), bytes).unwrap();
    }
    cluster.run_json("pool create round-1 --base base.safetensors --strategy average");
    cluster.run_json("push round-1 delta.safetensors --slot run --wait fleet");
    cluster.run_json("pool fork round-1 round-2 --fold --wait fleet");
    cluster.run_json("pool delete round-1");
    let (_process, url) = start_ephemeral_node(&cluster, "--max-bandwidth 1MB");
    let client = create_http_client();
    let query = json!({"tensors": [], "slot": "run", "has_unchecked_weights": true});
    let find_parent = || {
        let request = client.post(format!("{url}/v1/pools/round-2/parent"));
        request.bearer_auth(cluster.get_admin_token()).json(&query)
    };
    assert_error(find_parent(), 503, "catching_up", "folded payload");
    wait_until_equal(
        || send_request(find_parent()).1["lacks_folded_payload"].clone(),
        json!(false),
    );
}
