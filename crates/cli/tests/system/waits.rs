//! `--wait` is never skipped, and `--wait fleet` covers every node that may be running.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use rustix::process::Signal;
use serde_json::json;

use crate::{
    node::{NODE_COMMAND, start_node},
    support::*,
};

/// Adds a fourth node in the directory `solo`, so that writes succeed without it. Returns its address.
fn start_fourth_node(cluster: &TestCluster) -> (Process, String) {
    let directory = cluster.directory.path();
    let seed = get_text(&cluster.description["nodes"][0]["listen"]);
    let arguments = format!("{NODE_COMMAND} --cluster-key-file data/cluster.key --seed {seed}");
    let (process, _) = start_node(directory, &mut build_command(directory, &arguments));
    let find_address = || {
        let status = cluster.run_json("status --fleet");
        let nodes = status["nodes"].as_array().unwrap().iter();
        let ready = nodes.filter(|node| node["state"] == "ready");
        let mut addresses = ready.map(|node| get_text(&node["address"]).to_owned());
        let known = cluster.description["nodes"].as_array().unwrap();
        addresses.find(|address| known.iter().all(|node| node["listen"] != *address))
    };
    wait_until_equal(|| find_address().is_some() && count_members(cluster) == 4, true);
    (process, find_address().unwrap())
}

/// Counts the addresses that the first node's fleet status lists.
fn count_members(cluster: &TestCluster) -> usize {
    cluster.run_json("status --fleet")["nodes"].as_array().unwrap().len()
}

#[track_caller]
fn assert_wait_names_node(cluster: &TestCluster, arguments: &str, address: &str) {
    let mut command = cluster.build_command(&format!("{arguments} --wait fleet --wait-timeout 1s"));
    assert_command_fails(&mut command, address);
}

#[test]
fn a_request_that_changes_nothing_still_waits() {
    let cluster = TestCluster::start_with_pool();
    let (mut process, address) = start_fourth_node(&cluster);
    cluster.push_as_team("a", 2.0, "");
    cluster.push_as_team("b", 3.0, "");
    process.stop(Signal::KILL);
    let digest = cluster.get_json(0, "/v1/pools/chat/version")["set_digest"].clone();
    assert_wait_names_node(&cluster, &format!("rollback chat {}", get_text(&digest)), &address);
    for arguments in ["deactivate chat --team a", "retract chat --team a", "retract chat --team b"]
    {
        (0..2).for_each(|_| assert_wait_names_node(&cluster, arguments, &address));
    }
    assert_wait_names_node(&cluster, "pool fork chat empty", &address);
}

#[test]
fn a_member_that_is_marked_down_needs_allow_unreachable() {
    let cluster = TestCluster::start_with_pool();
    let (mut process, address) = start_fourth_node(&cluster);
    let id = cluster.push_as_team("a", 2.0, "");
    process.stop(Signal::KILL);
    let result = cluster.run_json(&format!("retract chat {id} --wait fleet --allow-unreachable"));
    assert_eq!(result["wait"]["unreachable"][0]["address"], address);
    assert_wait_names_node(&cluster, &format!("retract chat {id}"), &address);
}

#[test]
fn a_member_that_has_announced_its_shutdown_is_not_awaited() {
    let cluster = TestCluster::start_with_pool();
    let (mut process, _) = start_fourth_node(&cluster);
    let id = cluster.push_as_team("a", 2.0, "");
    assert!(process.stop(Signal::TERM).success());
    let result = cluster.run_json(&format!("retract chat {id} --wait fleet --wait-timeout 60s"));
    let expected = json!({"complete": true, "serving_count": 3, "lagging": [], "unreachable": []});
    assert_eq!(result["wait"], expected);

    // It returns at another port, and its earlier address is no longer listed.
    let _process = start_fourth_node(&cluster);
    let count_serving_nodes = || {
        cluster.run_json(&format!("retract chat {id} --wait fleet"))["wait"]["serving_count"].take()
    };
    wait_until_equal(count_serving_nodes, json!(4));
    wait_until_equal(
        || {
            cluster.run_json("status --fleet")["nodes"]
                .as_array()
                .unwrap()
                .iter()
                .all(|node| node["state"] == "ready")
        },
        true,
    );
}

#[test]
fn a_wait_prints_the_command_that_removes_a_crashed_and_replaced_member() {
    let cluster = TestCluster::start_with_pool();
    let (mut process, address) = start_fourth_node(&cluster);
    let id = cluster.push_as_team("a", 2.0, "");
    let directory = cluster.directory.path();
    process.stop(Signal::KILL);
    fs::remove_dir_all(directory.join("solo")).unwrap();
    let seed = get_text(&cluster.description["nodes"][0]["listen"]);
    let command = NODE_COMMAND.replace("--listen 127.0.0.1:0", &format!("--listen {address}"));
    let arguments = format!("{command} --cluster-key-file data/cluster.key --seed {seed}");
    let _process = start_node(directory, &mut build_command(directory, &arguments));
    let path = format!("/v1/pools/chat/wait?includes={id}");
    wait_until_equal(
        || cluster.get_json(0, &path)["replaced"][0]["address"].clone(),
        json!(address),
    );

    let mut wait = cluster.build_command(&format!("retract chat {id} --wait fleet"));
    let mut wait = wait.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(wait.stderr.take().unwrap()).lines();
    let notice = lines.next().unwrap().unwrap();
    assert!(notice.starts_with("still waiting: these nodes were replaced"), "{notice}");
    cluster.run_json(notice.split_once("with: mergemesh ").unwrap().1);
    assert!(wait.wait().unwrap().success());
}

#[test]
fn a_majority_that_has_stopped_is_unreachable_since_it_can_restart_alone() {
    let cluster = TestCluster::start_with_pool();
    let id = cluster.push_as_team("a", 2.0, "");
    let arguments = format!("retract chat {id} --wait fleet --allow-unreachable");
    let mut processes = Vec::new();
    for index in 0..=NODE_COUNT {
        let directory = cluster.get_path(&format!("other-{index}"));
        fs::create_dir(&directory).unwrap();
        let seed = get_text(&cluster.description["nodes"][0]["listen"]);
        let command =
            format!("{NODE_COMMAND} --cluster-key-file ../data/cluster.key --seed {seed}");
        processes.push(start_node(&directory, &mut build_command(&directory, &command)).0);
    }
    wait_until_equal(|| cluster.run_json(&arguments)["wait"]["serving_count"].take(), json!(7));
    for (process, expected_count) in processes.iter_mut().zip([0, 0, 0, 4]) {
        assert!(process.stop(Signal::TERM).success());
        let result = cluster.run_json(&arguments);
        assert_eq!(result["wait"]["unreachable"].as_array().unwrap().len(), expected_count);
    }
}

#[test]
fn a_copy_of_a_data_directory_is_awaited_beside_its_original() {
    let cluster = TestCluster::start_with_pool();
    let source = get_text(&cluster.description["nodes"][1]["data_dir"]);
    fs::create_dir(cluster.get_path("solo")).unwrap();
    let mut copy = Command::new("cp");
    copy.args(["node-id", "format"].map(|name| format!("{source}/{name}"))).arg("solo");
    run_command(copy.current_dir(&cluster.directory));
    let (mut process, address) = start_fourth_node(&cluster);
    cluster.write_checkpoint("delta.safetensors", 2.0);
    let pushed = cluster.run_json("push chat delta.safetensors --wait fleet");
    assert_eq!(pushed["wait"]["serving_count"], 4);
    process.stop(Signal::KILL);
    let id = get_text(&pushed["contribution_id"]);
    assert_wait_names_node(&cluster, &format!("retract chat {id}"), &address);
}

#[test]
fn a_repeated_request_does_not_wait_for_the_other_contributions_of_a_fork() {
    let cluster = TestCluster::start_with_pool();
    let other_id = cluster.push_as_team("b", 3.0, "--slot code");
    let own_id = cluster.push_as_team("a", 2.0, "--slot math");
    let fork = "pool fork chat copy --wait fleet";
    cluster.run_json(fork);
    cluster.run_json(&format!("retract copy {other_id} --wait fleet"));
    for arguments in ["push copy delta.safetensors --slot math", &format!("activate copy {own_id}")]
    {
        run_command(&mut cluster.build_team_command("a", &format!("{arguments} --wait fleet")));
    }
    cluster.run_json(fork);
}

#[test]
fn a_crashed_node_that_returns_at_another_address_is_one_member() {
    let cluster = TestCluster::start_with_pool();
    start_fourth_node(&cluster).0.stop(Signal::KILL);
    let _process = start_fourth_node(&cluster);
    cluster.write_checkpoint("delta.safetensors", 2.0);
    let pushed = cluster.run_json("push chat delta.safetensors --wait fleet");
    assert_eq!(pushed["wait"]["serving_count"], 4);
}

#[test]
fn a_removed_member_is_not_awaited_until_it_starts_again() {
    let cluster = TestCluster::start_with_pool();
    let (mut process, address) = start_fourth_node(&cluster);
    let id = cluster.push_as_team("a", 2.0, "");
    let status = cluster.run_json("status --fleet");
    let node = status["nodes"].as_array().unwrap().iter().find(|it| it["address"] == address);
    let removal = format!("fleet remove {:.12}", get_text(&node.unwrap()["node_id"]));
    assert_command_fails(&mut cluster.build_command(&removal), "answers at");
    process.stop(Signal::KILL);
    let select_address =
        || cluster.run_json("fleet remove --down-for 0s")["members"][0]["address"].clone();
    wait_until_equal(select_address, json!(address));
    assert_eq!(cluster.run_json("fleet remove --down-for 1h")["members"], json!([]));
    assert_wait_names_node(&cluster, &format!("retract chat {id}"), &address);
    assert_command_fails(&mut cluster.build_team_command("a", &removal), "admin");
    for is_duplicate in [false, true] {
        assert_eq!(cluster.run_json(&removal)["duplicate"], is_duplicate);
    }
    let count_serving_nodes = || {
        cluster.run_json(&format!("retract chat {id} --wait fleet"))["wait"]["serving_count"].take()
    };
    assert_eq!(count_serving_nodes(), 3);
    wait_until_equal(|| count_members(&cluster), 3);
    let _process = start_fourth_node(&cluster);
    assert_eq!(count_serving_nodes(), 4);
}

#[test]
fn a_retraction_that_cannot_move_a_channel_still_waits() {
    let cluster = TestCluster::start_with_pool();
    let (mut process, address) = start_fourth_node(&cluster);
    let id = cluster.push_as_team("a", 2.0, "");
    cluster.run_json("promote chat production");
    process.stop(Signal::KILL);
    let arguments = format!("retract chat {id} --update-channels --wait fleet --wait-timeout 1s");
    for expected_text in ["cannot update channel production", &address] {
        assert_command_fails(&mut cluster.build_team_command("a", &arguments), expected_text);
    }
    let path = format!("GET /v1/pools/chat/wait?excludes={id}&channels=true");
    assert_eq!(send_request(cluster.build_request(0, &path)).1["error"]["code"], "conflict");
}

#[test]
fn the_wait_of_a_push_without_a_slot_succeeds_after_its_replacement() {
    let cluster = TestCluster::start_with_pool();
    cluster.write_checkpoint("delta.safetensors", 2.0);
    let pushed = cluster.run_json("push chat delta.safetensors");
    let [id, write_id] = ["contribution_id", "write_id"].map(|name| get_text(&pushed[name]));
    cluster.write_checkpoint("delta.safetensors", 3.0);
    cluster.run_json(&format!("push chat delta.safetensors --replaces {id} --wait fleet"));
    let result = cluster.get_json(1, &format!("/v1/pools/chat/wait?scope=fleet&write={write_id}"));
    assert_eq!(result["complete"], true, "{result}");
}

#[test]
fn a_team_deactivation_is_refused_after_a_rollback_that_it_has_not_observed() {
    let cluster = TestCluster::start_with_pool();
    cluster.push_as_team("a", 2.0, "--slot math");
    cluster.run_json("pin chat good");
    let path = "/v1/pools/chat/teams/a/deactivate";
    let plan = cluster.get_json(0, path).to_string();
    let rollback = cluster.run_json("rollback chat good --wait fleet");
    assert_eq!([&rollback["duplicate"], &rollback["changed_count"]], [&json!(true), &json!(0)]);
    let (_, result) = send_request(cluster.build_request(1, &format!("POST {path}")).body(plan));
    assert_eq!(result["error"]["code"], "conflict", "{result}");
    assert_eq!(cluster.run_json("deactivate chat --team a --wait fleet")["live_count"], 0);
}
