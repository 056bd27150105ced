//! Pulls by digest, lockfiles, the history, pins, and waiting for writes.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::*;

/// A version that every node serves, and the contribution that led to it.
pub struct Version {
    pub contribution_id: String,
    pub set_digest: String,
    pub model: Vec<u8>,
}

pub fn download_model(cluster: &TestCluster, node_index: usize, version: &str) -> Vec<u8> {
    let request_line = format!("GET /v1/pools/chat/model?version={version}");
    let response = cluster.build_request(node_index, &request_line).send().unwrap();
    assert_eq!(response.status(), 200, "{}", response.text().unwrap());
    response.bytes().unwrap().to_vec()
}

pub fn push_version(cluster: &TestCluster, value: f32) -> Version {
    cluster.write_checkpoint("delta.safetensors", value);
    let pushed = cluster.run_json("push chat delta.safetensors --wait fleet");
    assert_eq!(pushed["wait"]["serving_count"], NODE_COUNT);
    let served = cluster.get_json(NODE_COUNT - 1, "/v1/pools/chat/version");
    Version {
        contribution_id: get_text(&pushed["contribution_id"]).to_owned(),
        set_digest: get_text(&served["set_digest"]).to_owned(),
        model: download_model(cluster, 0, "latest"),
    }
}

/// Restarts every node, after deleting `paths` in the data directory.
fn restart_without(mut cluster: TestCluster, paths: &[&str]) -> TestCluster {
    cluster.process.stop(Signal::TERM);
    for path in paths {
        fs::remove_dir_all(cluster.get_path("data").join(path)).unwrap();
    }
    TestCluster::start_in(cluster.directory)
}

fn list_field<'a>(entries: &'a Value, field: &str) -> Vec<&'a Value> {
    entries.as_array().unwrap().iter().map(|entry| &entry[field]).collect()
}

#[test]
fn serves_a_digest_that_only_another_node_has_in_its_history() {
    let cluster = TestCluster::start_with_pool();
    let versions = [2.0, 4.0, 8.0].map(|value| push_version(&cluster, value));
    let cluster = restart_without(cluster, &["node-0/history", "node-1/history"]);
    let sequences =
        [0, 2].map(|index| cluster.get_json(index, "/v1/pools/chat/version")["sequence"].clone());
    assert_eq!(sequences, [1, 5]);
    std::thread::scope(|scope| {
        for (index, version) in (0..24).zip(versions.iter().cycle()) {
            let cluster = &cluster;
            scope.spawn(move || {
                assert!(download_model(cluster, index % 2, &version.set_digest) == version.model)
            });
        }
    });

    let build_request = |version: &str| {
        cluster.build_request(1, &format!("GET /v1/pools/chat/model?version={version}"))
    };
    assert_error(build_request(&"0".repeat(64)), 404, "version_not_found", "no reachable node");
    assert_error(build_request("absent"), 404, "version_not_found", "no pin named absent");
    assert_error(build_request("a%20b"), 422, "invalid_parameter", "a b");

    let Version { contribution_id, set_digest, model } = &versions[1];
    cluster.run_json(&format!("retract chat {contribution_id} --wait fleet"));
    assert_error(build_request(set_digest), 410, "version_gone", contribution_id);
    let manifest = cluster.get_json(1, &format!("/v1/pools/chat/manifest?version={set_digest}"));
    assert_eq!(manifest["retracted"], json!([contribution_id]));
    let etag = format!("\"{}\"", get_text(&manifest["model_hash"]));
    let resumed = build_request(set_digest).header("if-range", etag).header("range", "bytes=1000-");
    assert!(resumed.send().unwrap().bytes().unwrap() == model[1000..]);
    assert!(download_model(&cluster, 1, &versions[0].set_digest) == versions[0].model);
}

#[test]
fn bounds_the_cache_of_model_files() {
    let cluster = TestCluster::start_with_pool();
    (1..=12).for_each(|index| drop(push_version(&cluster, index as f32)));
    let count_files = |index| {
        fs::read_dir(cluster.get_path(&format!("data/node-{index}/models"))).unwrap().count()
    };
    wait_until_equal(|| [count_files(0), count_files(1)], [8, 1]);
}

#[test]
fn lists_and_compares_versions_and_pulls_a_lockfile() {
    let cluster = TestCluster::start_with_pool();
    let first = push_version(&cluster, 2.0);
    let pull_model = |flags: &str| {
        cluster.run_json(&format!("pull chat --output pulled.safetensors {flags}"));
        fs::read(cluster.get_path("pulled.safetensors")).unwrap()
    };
    assert!(pull_model("--lockfile lock.json") == first.model);
    let second = push_version(&cluster, 4.0);
    assert!(pull_model("--lockfile lock.json") == first.model);
    assert!(pull_model(&format!("--version {}", &first.set_digest[..8])) == first.model);
    assert!(pull_model("--lockfile lock.json --version latest") == second.model);
    push_version(&cluster, 8.0);
    assert!(pull_model("--lockfile lock.json") == second.model);

    let mut locked: Value =
        serde_json::from_slice(&fs::read(cluster.get_path("lock.json")).unwrap()).unwrap();
    locked["model_hash"] = json!("0".repeat(64));
    for (content, expected_text) in
        [(locked.to_string(), "has model hash 000"), ("{".to_owned(), "cannot read lockfile")]
    {
        fs::write(cluster.get_path("lock.json"), content).unwrap();
        assert_command_fails(
            &mut cluster.build_command("pull chat --output unused --lockfile lock.json"),
            expected_text,
        );
    }

    let page = cluster.run_json("log chat --limit 2 --before 4");
    assert_eq!(
        list_field(&page["versions"], "set_digest"),
        [&second.set_digest, &first.set_digest].map(String::as_str)
    );
    assert_eq!((&page["next_cursor"], &page["versions"][0]["added_count"]), (&json!(2), &json!(1)));
    let diff =
        cluster.run_json(&format!("diff chat {} {}", &second.set_digest[..6], first.set_digest));
    assert_eq!(diff["added"], json!([]));
    assert_eq!(list_field(&diff["removed"], "contribution_id"), [second.contribution_id.as_str()]);
    let text = run_command(&mut cluster.build_command(&format!("diff chat {}", first.set_digest)));
    assert_eq!(text.lines().filter(|line| line.starts_with('+')).count(), 2, "{text}");
}

#[test]
fn keeps_a_pin_through_a_retraction_and_a_restart_until_it_is_unpinned() {
    let cluster = TestCluster::start_with_pool();
    let Version { contribution_id, set_digest, model } = push_version(&cluster, 2.0);
    let later = push_version(&cluster, 4.0);
    let pin_command = format!("pin chat paper --version {set_digest}");
    let pinned = cluster.run_json(&pin_command);
    assert_eq!(
        (&pinned["duplicate"], pinned["replicas"].as_array().unwrap().len()),
        (&json!(false), 3)
    );
    assert_eq!(cluster.run_json(&pin_command)["duplicate"], true);
    assert_command_fails(&mut cluster.build_command("pin chat paper"), &set_digest);
    assert_command_fails(&mut cluster.build_command("pin chat latest"), "invalid_parameter");
    assert!(download_model(&cluster, 1, "latest") == later.model);

    cluster.run_json(&format!("retract chat {contribution_id} --wait fleet"));
    let deleted_paths = ["node-0/history", "node-1", "node-2"];
    let cluster = restart_without(cluster, &deleted_paths);
    for (node_index, version) in [(0, "paper"), (1, &set_digest), (2, "paper")] {
        assert!(download_model(&cluster, node_index, version) == model);
    }
    let response =
        cluster.build_request(2, "HEAD /v1/pools/chat/model?version=paper").send().unwrap();
    assert_eq!(response.headers()["x-retracted"], contribution_id);
    let pulled = cluster.run_json("pull chat --version paper --output pinned");
    assert_eq!(pulled["retracted"], json!([contribution_id]));

    for (request_line, role) in [("PUT", "read"), ("DELETE", "write")] {
        let request = cluster
            .build_anonymous_request(0, &format!("{request_line} /v1/pools/chat/pins/paper"));
        assert_error(
            request.bearer_auth(cluster.create_token("team", role)),
            403,
            "forbidden",
            role,
        );
    }
    cluster.run_json("unpin chat paper");
    assert_eq!(cluster.run_json("pins chat")["pins"][0]["state"], "unpinned");
    let build_request = |version: &str| {
        cluster.build_request(0, &format!("GET /v1/pools/chat/model?version={version}"))
    };
    assert_error(build_request("paper"), 404, "version_not_found", "paper");
    let payload_request = format!("HEAD /v1/payloads/{}", get_text(&pinned["model_hash"]));
    let get_status =
        |index| cluster.build_request(index, &payload_request).send().unwrap().status().as_u16();
    wait_until_equal(|| [1, 2].map(get_status), [404; 2]);
}

#[test]
fn refuses_a_retry_that_would_undo_an_unpin_or_a_repin() {
    let cluster = TestCluster::start_with_pool();
    let first = push_version(&cluster, 2.0);
    let build_request = |method: &str, query: &str| {
        cluster.build_request(0, &format!("{method} /v1/pools/chat/pins/stable?{query}"))
    };
    let first_query = format!("version={}", first.set_digest);
    assert_error(build_request("DELETE", ""), 404, "version_not_found", "stable");
    assert_eq!(send_request(build_request("PUT", "")).0, 201);
    assert_eq!(send_request(build_request("DELETE", "")).0, 200);
    let second = push_version(&cluster, 4.0);
    assert_error(build_request("PUT", &first_query), 409, "conflict", "revision 1");
    assert_error(build_request("PUT", ""), 409, "conflict", "set digest");

    assert_eq!(
        cluster.run_json(&format!("pin chat stable --repin --{first_query}"))["revision"],
        1
    );
    assert_eq!(send_request(build_request("DELETE", &format!("{first_query}&revision=0"))).0, 200);
    assert!(download_model(&cluster, 0, "stable") == first.model);
    cluster.run_json("unpin chat stable");
    cluster.run_json("pin chat stable");
    assert!(download_model(&cluster, 0, "stable") == second.model);
}

#[test]
fn refuses_a_delayed_request_after_an_opposite_command_that_has_changed_nothing() {
    let cluster = TestCluster::start_with_pool();
    let set_digest = push_version(&cluster, 2.0).set_digest;
    let assert_refused = |method: &str, path: &str| {
        let request = cluster.build_request(0, &format!("{method} /v1/pools/chat{path}"));
        assert_error(request, 409, "conflict", "");
    };
    let pin_path = format!("/pins/paper?version={set_digest}");
    run_command(&mut cluster.build_team_command("vision", "pin chat paper"));
    cluster.run_json("pin chat paper");
    assert_refused("DELETE", &format!("{pin_path}&revision=0"));
    assert_eq!(cluster.run_json("pins chat")["pins"][0]["team"], "vision");

    for command in ["unpin chat paper", "unpin chat paper"] {
        cluster.run_json(command);
    }
    assert_refused("PUT", &format!("{pin_path}&revision=2"));

    for command in ["pool delete chat", "pool restore chat", "pool restore chat"] {
        cluster.run_json(command);
    }
    assert_refused("DELETE", "?revision=1");
    let audit = cluster.run_json("audit chat");
    let actions = list_field(&audit["writes"], "action");
    for action in ["pin", "unpin", "restore"] {
        assert_eq!(actions.iter().filter(|it| get_text(it) == action).count(), 1, "{action}");
    }
}

#[test]
fn the_audit_omits_an_unchanged_activation_without_a_concurrent_write() {
    let cluster = TestCluster::start_with_pool();
    let id = cluster.push_as_team("vision", 2.0, "--slot run");
    for command in ["activate", "activate", "deactivate"] {
        cluster.run_json(&format!("{command} chat {id}"));
    }
    let audit = cluster.run_json("audit chat");
    let actions = list_field(&audit["writes"], "action");
    assert_eq!(
        Vec::from_iter(actions.iter().map(|it| get_text(it))),
        ["deactivate", "push", "create"]
    );
}

#[test]
fn names_the_nodes_that_do_not_serve_a_write() {
    let cluster = TestCluster::start_with_pool();
    let id = push_version(&cluster, 2.0).contribution_id;
    let wait_for =
        |query: String| cluster.get_json(0, &format!("/v1/pools/chat/wait?scope=fleet&{query}"));
    let result = wait_for(format!("excludes={id}&timeout=0"));
    assert_eq!(
        (&result["complete"], list_field(&result["lagging"], "region").len()),
        (&json!(false), 3)
    );
    assert_eq!(wait_for(format!("includes={id}&timeout=21"))["error"]["code"], "invalid_parameter");

    let node_id = cluster.get_json(2, "/v1/status")["node_id"].clone();
    cluster.kill_node(2);
    let result = wait_for(format!("includes={id}&allow_unreachable=true"));
    assert_eq!((&result["complete"], &result["serving_count"]), (&json!(true), &json!(2)));
    assert_eq!(list_field(&result["unreachable"], "node_id"), [&node_id]);
    assert_eq!(wait_for(format!("includes={id}&timeout=0"))["complete"], false);
}

#[test]
fn a_removed_pin_is_no_hub_tag() {
    let cluster = TestCluster::start_with_pool();
    let list_tags =
        || cluster.get_json(0, "/api/models/mergemesh/chat/refs")["tags"].as_array().unwrap().len();
    cluster.run_json("pin chat paper");
    wait_until_equal(list_tags, 1);
    cluster.run_json("unpin chat paper");
    wait_until_equal(list_tags, 0);
}

#[test]
fn refuses_a_name_that_is_a_prefix_of_another_version() {
    let cluster = TestCluster::start_with_pool();
    let get_digest = || cluster.get_json(0, "/v1/pools/chat/version")["set_digest"].clone();
    let base_digest = get_digest();
    cluster.push_as_team("vision", 2.0, "");
    for (length, is_read_ambiguous) in [(12, true), (4, false)] {
        let name = &get_text(&base_digest)[..length];
        cluster.run_json(&format!("pin chat {name}"));
        let mut rollback = cluster.build_command(&format!("rollback chat {name}"));
        assert_command_fails(&mut rollback, "give the whole digest");
        let pull = format!("pull chat --version {name} --output model.safetensors");
        if is_read_ambiguous {
            assert_command_fails(&mut cluster.build_command(&pull), "give the whole digest");
        } else {
            assert_eq!(cluster.run_json(&pull)["set_digest"], get_digest());
        }
    }
    cluster.run_json("pin chat 0123456789ab");
    assert_command_fails(
        &mut cluster.build_command("rollback chat 0123456789ab"),
        "may be a prefix",
    );
    let latest_digest = get_digest();
    for name in [&get_text(&latest_digest)[..12], "202701081930", "20270108193059"] {
        cluster.run_json(&format!("pin chat {name}"));
        assert_eq!(cluster.run_json(&format!("rollback chat {name}"))["set_digest"], latest_digest);
    }
}
