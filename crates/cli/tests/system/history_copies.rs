//! Earlier versions stay known while nodes are replaced.

use std::fs;

use rustix::process::Signal;

use crate::{
    node::{NODE_COMMAND, start_node},
    support::*,
    versions::push_version,
};

#[test]
fn a_new_node_has_the_earlier_versions_once_it_is_ready() {
    let cluster = TestCluster::start_with_pool();
    cluster.push_as_team("red", 2.0, "");
    cluster.wait_for_contribution_count(1);
    let expected = cluster.get_json(0, "/v1/pools/chat/manifest");
    cluster.push_as_team("red", 3.0, "");
    cluster.wait_for_contribution_count(2);

    let (directory, client) = (cluster.directory.path(), create_http_client());
    let seed = get_text(&cluster.description["nodes"][0]["listen"]);
    let arguments = format!("{NODE_COMMAND} --cluster-key-file data/cluster.key --seed {seed}");
    let (_process, url) = start_node(directory, &mut build_command(directory, &arguments));
    wait_until_equal(|| client.get(format!("{url}/readyz")).send().unwrap().status().as_u16(), 200);
    (0..NODE_COUNT).for_each(|node_index| cluster.kill_node(node_index));
    let path = format!("/v1/pools/chat/manifest?version={}", get_text(&expected["set_digest"]));
    let request = client.get(format!("{url}{path}")).bearer_auth(cluster.get_admin_token());
    assert_eq!(send_request(request), (200, expected));
}

#[test]
fn a_stopping_node_hands_over_the_versions_that_only_it_has() {
    let cluster = TestCluster::start_with_pool();
    let first_id = cluster.push_as_team("red", 2.0, "");
    cluster.wait_for_contribution_count(1);
    cluster.push_as_team("red", 3.0, "");
    cluster.wait_for_contribution_count(2);
    let expected = cluster.get_json(0, &format!("/v1/pools/chat/manifest?without={first_id}"));

    let pid = cluster.description["nodes"][0]["pid"].as_u64().unwrap();
    send_signal(pid as u32, Signal::TERM);
    wait_until_equal(|| fs::exists(format!("/proc/{pid}")).unwrap(), false);
    let path = format!("/v1/pools/chat/manifest?version={}", get_text(&expected["set_digest"]));
    assert_eq!(cluster.get_json(1, &path), expected);
}

/// Reads the node's files, since a request would also search the other nodes.
fn has_in_history(cluster: &TestCluster, node_index: usize, set_digest: &str) -> bool {
    let digest: mergemesh_types::Hash = set_digest.parse().unwrap();
    let mut paths = vec![cluster.get_path(&format!("data/node-{node_index}/history"))];
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else if fs::read(path).is_ok_and(|bytes| bytes.windows(32).any(|it| it == digest.0)) {
            return true;
        }
    }
    false
}

#[test]
fn a_node_copies_the_history_of_a_purged_pool() {
    let mut cluster = TestCluster::start_with_pool();
    let version = push_version(&cluster, 2.0);
    cluster.run_json("pool delete chat --purge");
    cluster.process.stop(Signal::TERM);
    fs::remove_dir_all(cluster.get_path("data/node-0/history")).unwrap();
    assert!(has_in_history(&TestCluster::start_in(cluster.directory), 0, &version.set_digest));
}

#[test]
fn peers_that_are_still_copying_do_not_end_the_copy_of_the_only_history() {
    let (mut cluster, node_count) = (TestCluster::start_with_pool(), 7);
    let [version, _] = [2.0, 4.0].map(|value| push_version(&cluster, value));
    cluster.process.stop(Signal::TERM);
    for index in 0..NODE_COUNT {
        let history_path = cluster.get_path(&format!("data/node-{index}/history"));
        fs::rename(history_path, cluster.get_path(&format!("history-{index}"))).unwrap();
    }
    // Every node gets a history with only the latest version.
    let mut cluster = TestCluster::start_nodes(cluster.directory, node_count, &[]);
    cluster.process.stop(Signal::TERM);
    fs::remove_dir_all(cluster.get_path("data/node-0/history")).unwrap();
    fs::rename(cluster.get_path("history-0"), cluster.get_path("data/node-0/history")).unwrap();
    let cluster = TestCluster::start_nodes(cluster.directory, node_count, &[]);
    let is_lacking = |index: &usize| !has_in_history(&cluster, *index, &version.set_digest);
    assert_eq!(Vec::from_iter((0..node_count).filter(is_lacking)), [0; 0]);
}

#[test]
fn a_lookup_names_the_node_and_the_file_of_an_unreadable_history() {
    let cluster = TestCluster::start_with_pool();
    let history_path = cluster.get_path("data/node-0/history");
    wait_until_equal(|| fs::read_dir(&history_path).map_or(0, Iterator::count), 1);
    let pool_path = fs::read_dir(history_path).unwrap().next().unwrap().unwrap().path();
    // Every read of a directory fails, also for root.
    let segment_name = format!("variants/{:020}", 1);
    fs::create_dir_all(pool_path.join(&segment_name)).unwrap();
    let request_line = format!("GET /v1/pools/chat/manifest?version={}", "0".repeat(64));
    let address = get_text(&cluster.description["nodes"][0]["listen"]);
    for (node_index, message_part) in [(0, segment_name.as_str()), (1, address)] {
        assert_error(
            cluster.build_request(node_index, &request_line),
            500,
            "internal",
            message_part,
        );
    }
}

#[test]
fn an_unreadable_history_does_not_end_the_search_for_a_version_of_another_pool() {
    let cluster = TestCluster::start_with_pool();
    let parent_digest = push_version(&cluster, 2.0).set_digest;
    push_version(&cluster, 3.0);
    let list_pool_paths = || {
        let entries = fs::read_dir(cluster.get_path("data/node-1/history")).into_iter().flatten();
        Vec::from_iter(entries.map(|entry| entry.unwrap().path()))
    };
    wait_until_equal(|| list_pool_paths().len(), 1);
    let source_paths = list_pool_paths();
    cluster.run_json("pool fork chat next --fold --wait fleet");
    wait_until_equal(|| list_pool_paths().len(), 2);
    let fork_path = list_pool_paths().into_iter().find(|path| !source_paths.contains(path));
    // Every read of a directory fails, also for root.
    let segment_name = format!("variants/{:020}", 1);
    fs::create_dir_all(fork_path.unwrap().join(&segment_name)).unwrap();

    for node_index in [0, 1] {
        let build_request = |digest: &str| {
            let request_line = format!("GET /v1/pools/next/manifest?version={digest}");
            cluster.build_request(node_index, &request_line)
        };
        assert_error(build_request(&"0".repeat(64)), 500, "internal", &segment_name);
        assert_error(build_request(&parent_digest), 404, "version_not_found", &parent_digest);
    }
    cluster.write_checkpoint("late.safetensors", 7.0);
    cluster.run_json(&format!("push next late.safetensors --checkpoint --parent {parent_digest}"));
}
