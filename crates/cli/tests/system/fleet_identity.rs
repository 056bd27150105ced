//! Two fleets with one cluster key, `fleet unite`, and nodes that could be taken for others.

use std::{
    collections::BTreeSet,
    fs,
    net::TcpListener,
    process::{Command, Stdio},
};

use rustix::process::Signal;
use serde_json::json;

use crate::{
    node::{NODE_COMMAND, read_log, start_node},
    support::*,
};

#[test]
fn fleets_with_one_key_stay_separate_and_raise_alarms_until_an_admin_unites_them() {
    let first = TestCluster::start_with_pool();
    let directory = tempfile::tempdir().unwrap();
    for name in ["data", "solo"] {
        fs::create_dir(directory.path().join(name)).unwrap();
    }
    fs::copy(first.get_path("data/cluster.key"), directory.path().join("data/cluster.key"))
        .unwrap();
    let second = TestCluster::start_in(directory);
    second.write_checkpoint("base.safetensors", 1.0);
    second.run_json("pool create chat --base base.safetensors --strategy average");
    first.push_as_team("vision", 2.0, "");
    second.push_as_team("speech", 3.0, "");
    let clusters = [&first, &second];
    second.wait_for_contribution_count(1);
    let earlier_manifest = second.get_json(0, "/v1/pools/chat/manifest");
    let fleet_ids = clusters.map(|cluster| cluster.run_json("status")["fleet_id"].clone());

    // A further node of the second fleet has a seed of each.
    for name in ["format", "records.log"] {
        fs::copy(second.get_path("data/node-0").join(name), second.get_path("solo").join(name))
            .unwrap();
    }
    let seeds =
        clusters.map(|cluster| get_text(&cluster.description["nodes"][0]["listen"])).join(",");
    let arguments = format!("{NODE_COMMAND} --cluster-key-file data/cluster.key --seed {seeds}");
    let mut node = start_node(second.directory.path(), &mut second.build_command(&arguments));
    for (cluster, other_id) in clusters.iter().zip(fleet_ids.iter().rev()) {
        let get_foreign_id =
            || cluster.get_json(1, "/v1/fleet")["foreign_fleets"][0]["fleet_id"].clone();
        wait_until_equal(get_foreign_id, other_id.clone());
        cluster.wait_for_contribution_count(1);
    }
    assert_eq!(first.get_json(0, "/v1/status")["member_count"], NODE_COUNT);
    assert!(read_log(second.directory.path()).contains("refused a node of another fleet"));
    let metrics = first.build_request(0, "GET /metrics").send().unwrap().text().unwrap();
    assert!(metrics.contains("mergemesh_foreign_fleets 1\n"), "{metrics}");
    let prefix = &get_text(&fleet_ids[1])[..12];
    for command in ["status", "status --fleet"] {
        let mut command = first.build_command(&format!("{command} --url {}", first.get_url(0)));
        wait_until_equal(|| run_command(&mut command).contains(prefix), true);
    }

    let arguments = format!("fleet unite {prefix}");
    assert_command_fails(&mut first.build_team_command("vision", &arguments), "admin");
    assert_command_fails(&mut first.build_command("fleet unite 0123456789ab"), "no reachable node");
    assert_eq!(first.run_json(&arguments)["fleet_id"], fleet_ids[1]);
    assert_eq!(first.run_json("status")["member_count"], 2 * NODE_COUNT + 1);
    clusters.iter().for_each(|cluster| cluster.wait_for_contribution_count(2));
    wait_until_equal(|| first.run_json("status --fleet")["foreign_fleets"].clone(), json!([]));
    assert_eq!(first.run_json(&arguments)["duplicate"], true);

    // The first fleet has copied the other's version history.
    let get_readiness = |index| first.build_request(index, "GET /readyz").send().unwrap().status();
    (0..NODE_COUNT).for_each(|index| wait_until_equal(|| get_readiness(index).as_u16(), 200));
    (0..NODE_COUNT).for_each(|index| second.kill_node(index));
    node.0.stop(Signal::KILL);
    let digest = get_text(&earlier_manifest["set_digest"]);
    let manifest = first.get_json(0, &format!("/v1/pools/chat/manifest?version={digest}"));
    assert_eq!(manifest["model_hash"], earlier_manifest["model_hash"]);
}

#[test]
fn a_copied_directory_joins_its_fleet_only_with_a_seed_of_it_or_the_flag() {
    let cluster = TestCluster::start_with_pool();
    let directory = cluster.directory.path();
    let arguments = format!("{NODE_COMMAND} --cluster-key-file data/cluster.key");
    let create_command = |flags: &str| build_command(directory, &format!("{arguments} {flags}"));
    let join_fleet = |flags: &str| {
        let (mut process, url) = start_node(directory, &mut create_command(flags));
        let request = || create_http_client().get(format!("{url}/readyz")).send().unwrap();
        wait_until_equal(|| request().status().as_u16(), 200);
        process.stop(Signal::TERM);
    };
    let member_seed = format!("--seed {}", get_text(&cluster.description["nodes"][0]["listen"]));
    // The second seed stands for a name, which is no member's address.
    join_fleet(&format!("{member_seed} --seed 127.0.0.1:1"));
    fs::rename(directory.join("solo"), directory.join("original")).unwrap();
    let copy_directory = || {
        let _ = fs::remove_dir_all(directory.join("solo"));
        run_command(Command::new("cp").args(["-a", "original", "solo"]).current_dir(directory));
    };
    copy_directory();
    for flags in ["", "--seed 127.0.0.1:2 --whole-fleet-start"] {
        let mut command = create_command(&format!("{flags} --exit-with-stdin"));
        assert_command_fails(command.stdin(Stdio::piped()), "--accept-directory-copy");
    }
    for flags in [&member_seed, "--seed 127.0.0.1:1", "--accept-directory-copy"] {
        copy_directory();
        join_fleet(flags);
    }
    // A moved directory is no copy.
    fs::remove_dir_all(directory.join("solo")).unwrap();
    fs::rename(directory.join("original"), directory.join("solo")).unwrap();
    join_fleet("");
}

#[test]
fn a_replaced_member_has_neither_the_release_nor_the_keys_of_its_successor() {
    let cluster = TestCluster::start_with_pool();
    let directory = cluster.directory.path();
    let lost_id = cluster.get_json(2, "/v1/status")["node_id"].take();
    let [seed, address] = [0, 2].map(|it| get_text(&cluster.description["nodes"][it]["listen"]));
    cluster.kill_node(2);
    wait_until_equal(|| TcpListener::bind(address).is_ok(), true);
    let arguments = NODE_COMMAND.replacen("127.0.0.1:0", address, 1);
    let arguments = format!("{arguments} --cluster-key-file data/cluster.key --seed {seed}");
    let _node = start_node(directory, &mut build_command(directory, &arguments));
    let list_reports = || {
        let nodes = cluster.get_json(0, "/v1/fleet")["nodes"].take();
        let nodes = nodes.as_array().unwrap().iter().filter(|node| node["address"] == address);
        BTreeSet::from_iter(nodes.map(|node| {
            (node["node_id"] == lost_id, node["release"].is_null(), node["keys"].is_null())
        }))
    };
    wait_until_equal(list_reports, [(false, false, false), (true, true, true)].into());
}
