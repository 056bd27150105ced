//! Data directories of earlier releases. `scripts/create_format_fixture.py` creates the archives.

use std::{fs, process::Command};

use mergemesh_types::Hash;
use serde_json::Value;

use crate::support::*;

/// Returns whether `actual` equals `expected`, apart from fields that later releases have added.
fn contains_json(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            fields.iter().all(|(name, value)| contains_json(&actual[name], value))
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual.iter().zip(expected).all(|(left, right)| contains_json(left, right))
        }
        _ => actual == expected,
    }
}

fn assert_same_response(cluster: &TestCluster, node_index: usize, expected: &Value) {
    let path = get_text(&expected["path"]);
    let token = expected["token"].as_str().unwrap_or(cluster.get_admin_token());
    let request = cluster.build_anonymous_request(node_index, &format!("GET {path}"));
    let response = request.bearer_auth(token).send().unwrap();
    assert_eq!(response.status().as_u16(), expected["status"], "{path}: {:?}", response.text());
    if let Some(hash) = expected["hash"].as_str() {
        assert_eq!(Hash::hash_bytes(&response.bytes().unwrap()).to_string(), hash, "{path}");
    } else {
        let (actual, expected) = (response.json().unwrap(), &expected["json"]);
        assert!(contains_json(&actual, expected), "{path}: got {actual}, expected {expected}");
    }
}

#[test]
fn a_directory_of_format_1_gives_the_responses_of_the_release_that_wrote_it() {
    let cluster = check_archived_directory(1, " --spec-version 1");
    let recipe = "--base inputs/base --strategy dare_ties --density 0.5";
    for flags in ["--rounding stochastic", "--mask rotate"] {
        let mut command = cluster.build_command(&format!("pool create half {recipe} {flags}"));
        assert_command_fails(&mut command, "another recipe");
    }
    cluster.run_json(&format!("pool create new {recipe}"));
    assert_eq!(cluster.run_json("pool show new")["recipe"]["spec_version"], 2);
}

#[test]
fn a_directory_of_format_2_gives_the_responses_of_the_release_that_wrote_it() {
    check_archived_directory(2, "");
}

#[test]
fn a_directory_of_format_3_gives_the_responses_of_the_release_that_wrote_it() {
    check_archived_directory(3, "");
}

/// The earlier release's writes are listed with what they have, and no write has anything more.
fn check_unfinalized_audit(cluster: &TestCluster) {
    let pools = cluster.run_json("pool list")["pools"].clone();
    let pools = Vec::from_iter(pools.as_array().unwrap().iter().map(|it| get_text(&it["pool"])));
    let list_writes = |pool: &&str| {
        let page = cluster.run_json(&format!("audit {pool} --limit 1000"));
        page["writes"].as_array().unwrap().clone()
    };
    let writes = Vec::from_iter(pools.iter().flat_map(list_writes));
    let count_writes = |action| writes.iter().filter(|write| write["action"] == action).count();
    assert_eq!(count_writes("create"), pools.len());
    for action in ["push", "retract", "promote"] {
        assert!(writes.iter().any(|write| write["action"] == action && write["team"].is_string()));
    }
    assert!(writes.iter().all(|write| write["admin"].is_null() && write["message"].is_null()));
    for command in
        ["pin {} new --message why", "annotate {} latest loss=3", "pool policy {} --require loss"]
    {
        let mut command = cluster.build_command(&command.replace("{}", pools[0]));
        assert_command_fails(&mut command, "fleet finalize");
    }
}

#[test]
fn a_directory_of_format_4_keeps_its_responses_and_has_format_5_until_the_finalization() {
    let cluster = check_archived_directory(4, "");
    check_unfinalized_audit(&cluster);
    assert_eq!(read_formats(&cluster), [5; NODE_COUNT]);
    // The directory remembers two members of the cluster that wrote it.
    let mut down_ids = Vec::new();
    let count_down_members = || {
        let status = cluster.get_json(0, "/v1/fleet");
        let down = status["nodes"].as_array().unwrap().iter().filter(|it| it["state"] == "down");
        let other_ids = down.map(|node| &node["node_id"]).filter(|id| **id != status["queried_by"]);
        down_ids = other_ids.map(|id| get_text(id)[..12].to_owned()).collect();
        down_ids.len()
    };
    wait_until_equal(count_down_members, 2);
    let arguments = format!("fleet finalize --remove {}", down_ids[0]);
    assert_command_fails(&mut cluster.build_command(&arguments), &down_ids[1]);
    assert_eq!(read_formats(&cluster), [5; NODE_COUNT]);
    for is_repeated in [false, true] {
        let response = cluster.run_json(&format!("{arguments} {}", down_ids[1]));
        assert_eq!(response["duplicate"], is_repeated);
    }
    wait_until_equal(|| read_formats(&cluster), [6; NODE_COUNT]);
}

#[test]
fn a_directory_of_format_5_keeps_its_responses_and_its_finalized_features() {
    let cluster = check_archived_directory(5, "");
    assert_eq!(cluster.run_json("status")["finalized"], false);
    cluster.run_json("annotate round-1 latest loss=2 --message upgraded");
    cluster.run_json("pool fork round-1 round-3 --fold");
    assert_eq!(read_formats(&cluster), [5; NODE_COUNT]);
}

#[test]
fn the_first_write_finalizes_a_new_fleet() {
    let cluster = TestCluster::start_in(tempfile::tempdir().unwrap());
    assert_eq!(read_formats(&cluster), [5; NODE_COUNT]);
    assert_eq!(cluster.run_json("status")["finalized"], false);
    cluster.run_json("token revoke --team former");
    wait_until_equal(|| read_formats(&cluster), [6; NODE_COUNT]);
    wait_until_equal(|| cluster.get_json(0, "/v1/status")["finalized"].as_bool(), Some(true));
    let release = env!("CARGO_PKG_VERSION");
    assert_eq!(cluster.run_json("status")["release"], release);
    let list_releases = || {
        let status = cluster.run_json("status --fleet");
        Vec::from_iter(status["nodes"].as_array().unwrap().iter().map(|it| it["release"].clone()))
    };
    wait_until_equal(list_releases, vec![Value::from(release); NODE_COUNT]);
    let request = cluster.build_anonymous_request(0, "GET /metrics");
    let metrics = request.bearer_auth(cluster.get_admin_token()).send().unwrap().text().unwrap();
    let release_line = format!("mergemesh_release_info{{release=\"{release}\"}} 1");
    for expected in [&release_line, "mergemesh_finalized 1", "mergemesh_outdated_peers 0"] {
        assert!(metrics.lines().any(|line| line == expected), "{expected}");
    }
}

fn read_formats(cluster: &TestCluster) -> [u32; NODE_COUNT] {
    std::array::from_fn(|index| {
        let line = fs::read_to_string(cluster.get_path(&format!("data/node-{index}/format")));
        line.unwrap().split_whitespace().last().unwrap().parse().unwrap()
    })
}

/// Node 0 has the old directory, and restores two empty nodes. `merge_flags` select the old release's
/// defaults for an offline merge.
fn check_archived_directory(format_version: u32, merge_flags: &str) -> TestCluster {
    let directory = tempfile::tempdir().unwrap();
    let archive_path =
        format!("{}/tests/fixtures/format-{format_version}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let arguments = ["--no-same-owner", "-xzf", &archive_path];
    run_command(Command::new("tar").args(arguments).current_dir(&directory));
    let read_file = |name: &str| fs::read(directory.path().join(name)).unwrap();
    let responses: Vec<Value> = serde_json::from_slice(&read_file("responses.json")).unwrap();
    let commands: Vec<Value> = serde_json::from_slice(&read_file("commands.json")).unwrap();
    assert_eq!(
        read_file("data/node-0/format"),
        format!("mergemesh data directory, format {format_version}\n").as_bytes()
    );
    let node_id = Hash(*read_file("data/node-0/node-id").first_chunk().unwrap());

    // The archive is a copy, and the cluster has new addresses.
    let variables = [("MERGEMESH_ACCEPT_DIRECTORY_COPY", "true")];
    let cluster = TestCluster::start_with_variables(directory, &variables);
    let format = fs::read_to_string(cluster.get_path("data/node-0/format")).unwrap();
    assert_eq!(format, "mergemesh data directory, format 5\n");
    assert_eq!(cluster.get_json(0, "/v1/status")["node_id"], node_id.to_string());
    for expected in &responses {
        // Each node has its own log.
        let is_local = get_text(&expected["path"]).contains("/log");
        let node_count = if is_local { 1 } else { NODE_COUNT };
        (0..node_count).for_each(|node_index| assert_same_response(&cluster, node_index, expected));
    }

    for command in &commands {
        let arguments = get_text(&command["arguments"]);
        let flag = if arguments.starts_with("merge") && !arguments.contains("--lockfile") {
            merge_flags
        } else if arguments.contains("--wait fleet") {
            // The directory remembers the members of the cluster that wrote it.
            " --allow-unreachable"
        } else {
            ""
        };
        let (actual, expected) =
            (cluster.run_json(&format!("{arguments}{flag}")), &command["json"]);
        assert!(contains_json(&actual, expected), "{arguments}: got {actual}, expected {expected}");
    }
    cluster
}
