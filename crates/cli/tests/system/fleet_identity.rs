//! Two fleets with one cluster key, and `fleet unite`.

use std::fs;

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
    node.0.stop(rustix::process::Signal::KILL);
    let digest = get_text(&earlier_manifest["set_digest"]);
    let manifest = first.get_json(0, &format!("/v1/pools/chat/manifest?version={digest}"));
    assert_eq!(manifest["model_hash"], earlier_manifest["model_hash"]);
}
