//! Earlier versions stay known while nodes are replaced.

use std::fs;

use rustix::process::Signal;

use crate::{
    node::{NODE_COMMAND, start_node},
    support::*,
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
