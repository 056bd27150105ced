//! A node without peers serves what it has, but denies nothing and selects no write's target.

use std::fs;

use serde_json::Value;

use crate::support::{TestCluster, assert_error, get_text, run_command, send_request};

/// Returns a cluster whose node 0 has lost its peers, and the id of its only contribution.
fn start_isolated_node() -> (TestCluster, String) {
    let cluster = TestCluster::start_with_pool();
    let contribution_id = cluster.push_as_team("vision", 2.0, "");
    cluster.run_json("pin chat bench");
    (1..3).for_each(|index| cluster.kill_node(index));
    (cluster, contribution_id)
}

/// Starts a cluster with the key and the pool of `stale`, which stands for the rest of its fleet.
fn start_remaining_fleet(stale: &TestCluster) -> TestCluster {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("data")).unwrap();
    fs::copy(stale.get_path("data/cluster.key"), directory.path().join("data/cluster.key"))
        .unwrap();
    let cluster = TestCluster::start_in(directory);
    cluster.write_checkpoint("base.safetensors", 1.0);
    cluster.run_json("pool create chat --base base.safetensors --strategy average");
    cluster.push_as_team("vision", 2.0, "");
    cluster
}

#[test]
fn an_isolated_node_serves_what_it_has_and_denies_nothing() {
    let (cluster, contribution_id) = start_isolated_node();
    let unknown_hash = "ab".repeat(32);
    for path in [
        "/v1/pools/other".to_owned(),
        "/v1/pools/chat/files".to_owned(),
        "/v1/pools/chat/files/config.json".to_owned(),
        format!("/v1/pools/chat/contributions/{unknown_hash}"),
        format!("/v1/pools/chat/head?contribution={unknown_hash}&local=true"),
        "/v1/pools/chat/manifest?version=production".to_owned(),
        format!("/v1/pools/chat/manifest?version={unknown_hash}"),
        format!("/v1/pools/chat/manifest?with={unknown_hash}"),
        format!("/v1/pools/chat/manifest?excludes={contribution_id}"),
    ] {
        let (status, body) = send_request(cluster.build_request(0, &format!("GET {path}")));
        assert_eq!((status, &body["error"]["code"]), (503, &"catching_up".into()), "{path}");
    }
    let request = cluster.build_request(0, "GET /v1/pools").header("X-Synchronize", "true");
    assert_error(request, 503, "refused", "only 1 of the 3");

    let listing = cluster.run_json("list chat");
    assert_eq!(listing["contributions"][0]["contribution_id"], contribution_id);
    for version in ["latest", "bench"] {
        cluster.run_json(&format!("pull chat --version {version} --output model.safetensors"));
        cluster.run_json(&format!("pull chat --version {version} --output directory"));
    }
    let weights = cluster.build_request(0, "GET /mergemesh/chat/resolve/main/model.safetensors");
    assert_eq!(weights.send().unwrap().status(), 200);
    let config = cluster.build_request(0, "GET /mergemesh/chat/resolve/main/config.json");
    assert_eq!(config.send().unwrap().status(), 429);
}

#[test]
fn commands_choose_their_target_at_a_node_that_has_peers() {
    let (stale, _) = start_isolated_node();
    let fleet = start_remaining_fleet(&stale);
    let build_command = |arguments: &str| {
        let mut command = fleet.build_command(&format!("{arguments} --json"));
        command.env("MERGEMESH_URL", format!("{},{}", stale.get_url(0), fleet.get_url(0)));
        command
    };
    let run_json = |arguments: &str| -> Value {
        serde_json::from_str(&run_command(&mut build_command(arguments))).unwrap()
    };
    let later_id = fleet.push_as_team("speech", 3.0, "");
    assert_eq!(run_json("list chat")["contributions"].as_array().unwrap().len(), 2);
    run_json(&format!("pull chat --includes {later_id:.12} --output model.safetensors"));

    let latest_digest = fleet.get_json(0, "/v1/pools/chat/version")["set_digest"].clone();
    assert_eq!(run_json("pin chat bench")["set_digest"], latest_digest);
    assert_eq!(run_json("promote chat production")["set_digest"], latest_digest);
    run_json("unpin chat bench");
    assert_eq!(fleet.run_json("pins chat")["pins"][0]["state"], "unpinned");
    assert_eq!(run_json(&format!("retract chat {later_id:.12}"))["contribution_id"], later_id);

    fleet.run_json("pool delete chat");
    fleet.run_json("pool create chat --base base.safetensors --strategy task_arithmetic");
    let output = build_command("pool delete chat --purge").output().unwrap();
    let error = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"];
    assert!(get_text(&error["message"]).contains("names several pools"), "{error}");
}
