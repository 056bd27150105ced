//! Slots, staging, activation, rollback, and the retention of replaced contributions.

use std::{fs, io::BufRead, process::Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    node::{NODE_COMMAND, start_node},
    support::*,
};

const POOL_PATH: &str = "/v1/pools/chat";

/// Pushes a delta of `value`, waits until every node serves the write, and returns the id.
#[track_caller]
fn push_delta(cluster: &TestCluster, value: f32, flags: &str) -> String {
    cluster.write_checkpoint("delta.safetensors", value);
    let pushed = cluster.run_json(&format!("push chat delta.safetensors {flags} --wait fleet"));
    get_text(&pushed["contribution_id"]).to_owned()
}

/// Returns the first element of the model, which is 1 plus the average delta, if all nodes agree.
#[track_caller]
fn read_model_value(cluster: &TestCluster, version: &str) -> f32 {
    let request_line = format!("GET {POOL_PATH}/model?version={version}");
    let values: [f32; NODE_COUNT] = std::array::from_fn(|index| {
        let response = cluster.build_request(index, &request_line).send().unwrap();
        assert_eq!(response.status(), 200, "{}", response.text().unwrap());
        f32::from_le_bytes(*response.bytes().unwrap().last_chunk().unwrap())
    });
    assert_eq!(values, [values[0]; NODE_COUNT]);
    values[0]
}

fn get_digest(cluster: &TestCluster) -> String {
    get_text(&cluster.get_json(0, &format!("{POOL_PATH}/version"))["set_digest"]).to_owned()
}

fn get_entry(cluster: &TestCluster, id: &str) -> Value {
    cluster.get_json(0, &format!("{POOL_PATH}/contributions/{id}"))
}

fn list_states<const COUNT: usize>(cluster: &TestCluster, ids: [&str; COUNT]) -> [String; COUNT] {
    ids.map(|id| get_text(&get_entry(cluster, id)["state"]).to_owned())
}

fn holds_payload(cluster: &TestCluster, node_index: usize, id: &str) -> bool {
    let request_line =
        format!("HEAD /v1/payloads/{}", get_text(&get_entry(cluster, id)["payload_hash"]));
    cluster.build_request(node_index, &request_line).send().unwrap().status() == 200
}

fn send_push(cluster: &TestCluster, node_index: usize, value: f32, query: &str) -> (u16, Value) {
    let request_line = format!("POST {POOL_PATH}/contributions?{query}");
    send_request(cluster.build_request(node_index, &request_line).body(create_checkpoint(value)))
}

#[test]
fn replaces_in_one_version_with_the_slots_weight_and_only_once() {
    let cluster = TestCluster::start_with_pool();
    push_delta(&cluster, 8.0, "");
    let old_id = push_delta(&cluster, 2.0, "--weight 3");
    let command = format!("push chat delta.safetensors --replaces {}", &old_id[..8]);
    assert_command_fails(&mut cluster.build_command(&command), "nothing was replaced");
    let new_id = push_delta(&cluster, 4.0, &format!("--replaces {old_id}"));
    assert_eq!(read_model_value(&cluster, "latest"), 1.0 + (8.0 + 3.0 * 4.0) / 4.0);
    for node_index in 0..NODE_COUNT {
        let log = cluster.get_json(node_index, &format!("{POOL_PATH}/log"));
        let counts =
            log["versions"].as_array().unwrap().iter().map(|entry| &entry["contribution_count"]);
        assert_eq!(counts.collect::<Vec<_>>(), [2, 2, 1, 0]);
    }
    let repeated = cluster.run_json(&command);
    assert_eq!((&repeated["duplicate"], &repeated["replaced"]), (&json!(true), &json!(old_id)));
    cluster.write_checkpoint("delta.safetensors", 16.0);
    assert_command_fails(
        &mut cluster.build_command(&command),
        &format!("now has contribution {new_id}"),
    );
    assert_eq!(list_states(&cluster, [&old_id, &new_id]), ["replaced", "live"]);

    let build_request =
        |query: String| cluster.build_request(1, &format!("GET {POOL_PATH}/manifest?{query}"));
    assert_eq!(send_request(build_request(format!("includes={new_id}&excludes={old_id}"))).0, 200);
    assert_error(build_request(format!("includes={old_id}")), 409, "conflict", "is replaced");
    assert_error(build_request(format!("excludes={new_id}")), 409, "conflict", "is live");
    assert_error(
        build_request(format!("includes={new_id}&version=a")),
        422,
        "invalid_parameter",
        "latest",
    );

    cluster.run_json(&format!("retract chat {new_id} --wait fleet"));
    assert_eq!(read_model_value(&cluster, "latest"), 9.0);
    assert_error(build_request(format!("includes={new_id}")), 409, "retracted", &new_id);
}

#[test]
fn a_delayed_request_undoes_no_later_write() {
    let cluster = TestCluster::start_with_pool();
    let head = cluster.get_json(0, &format!("{POOL_PATH}/head?slot=run"))["head"].clone();
    let create_query =
        |request_id| format!("slot=run&head={}&request_id={request_id}", get_text(&head));
    assert_eq!(send_push(&cluster, 0, 2.0, &create_query("first")).0, 201);
    // Successive writes through different nodes keep their order.
    for (node_index, value) in [(1, 3.0), (2, 4.0), (0, 5.0)] {
        assert_eq!(send_push(&cluster, node_index, value, "slot=run").0, 201);
    }
    for (value, query) in
        [(2.0, create_query("first")), (3.0, "slot=run".to_owned()), (4.0, String::new())]
    {
        let (status, body) = send_push(&cluster, 1, value, &query);
        assert_eq!(
            (status, &body["state"], &body["slot"]),
            (200, &json!("replaced"), &json!("run"))
        );
    }
    let (status, body) = send_push(&cluster, 2, 6.0, &create_query("second"));
    assert_eq!((status, &body["error"]["code"]), (409, &json!("conflict")));
    push_delta(&cluster, 5.0, "--slot run");
    assert_eq!(read_model_value(&cluster, "latest"), 6.0);
    push_delta(&cluster, 2.0, "--slot run");
    assert_eq!(read_model_value(&cluster, "latest"), 3.0);

    let id = "0".repeat(64);
    for query in [format!("slot=a&replaces={id}"), format!("head={id}"), "slot=a%2Fb".to_owned()] {
        assert_eq!(send_push(&cluster, 0, 7.0, &query).0, 422, "{query}");
    }
}

#[test]
fn staging_a_replaced_contribution_without_a_weight_keeps_its_weight() {
    let cluster = TestCluster::start_with_pool();
    let replaced_id = push_delta(&cluster, 2.0, "--slot run --weight 2");
    push_delta(&cluster, 4.0, "--slot run");
    assert_eq!(push_delta(&cluster, 2.0, "--stage"), replaced_id);
    let entry = get_entry(&cluster, &replaced_id);
    assert_eq!((&entry["state"], entry["weight"].as_f64()), (&json!("inactive"), Some(2.0)));
}

#[test]
fn stages_activates_reweights_and_deactivates() {
    let cluster = TestCluster::start_with_pool();
    push_delta(&cluster, 8.0, "");
    let first_id = push_delta(&cluster, 2.0, "--slot run");
    let staged_id = push_delta(&cluster, 4.0, "--slot run --stage");
    assert!((0..NODE_COUNT).all(|index| holds_payload(&cluster, index, &staged_id)));
    assert_eq!(read_model_value(&cluster, "latest"), 6.0);

    let activated = cluster.run_json(&format!("activate chat {staged_id} --wait fleet"));
    assert_eq!(
        (&activated["replaced"], read_model_value(&cluster, "latest")),
        (&json!(first_id), 7.0)
    );
    let activated_digest = get_digest(&cluster);
    cluster.run_json(&format!("activate chat {staged_id} --weight 3 --wait fleet"));
    assert_eq!(read_model_value(&cluster, "latest"), 6.0);

    let token = cluster.create_token("other", "write");
    for verb in ["activate", "deactivate"] {
        let mut command = cluster.build_command(&format!("{verb} chat {staged_id}"));
        assert_command_fails(command.env("MERGEMESH_TOKEN", &token), "forbidden");
    }
    cluster.run_json(&format!("deactivate chat {staged_id} --wait fleet"));
    assert_eq!(list_states(&cluster, [&first_id, &staged_id]), ["replaced", "inactive"]);
    assert_eq!(
        [read_model_value(&cluster, "latest"), read_model_value(&cluster, &activated_digest)],
        [9.0, 7.0]
    );

    let mut command = cluster.build_command("push chat delta.safetensors --weight 3 --wait fleet");
    assert_command_fails(command.env("MERGEMESH_TOKEN", &token), "only an admin");
    cluster.run_json(&format!("activate chat {staged_id} --wait fleet"));
    run_command(&mut command);
    let entry = get_entry(&cluster, &staged_id);
    assert_eq!((&entry["state"], &entry["owners"][1]), (&json!("live"), &json!("other")));
    assert!(entry["pushed_at_ms"].as_u64() > Some(0));
    let summary = cluster.get_json(0, POOL_PATH);
    assert_eq!(
        ["live_count", "inactive_count", "replaced_count"].map(|key| &summary[key]),
        [2, 0, 1]
    );
}

#[test]
fn refuses_a_weight_whose_terms_would_not_fit_the_sums() {
    let cluster = TestCluster::start_with_pool();
    let id = push_delta(&cluster, 1e17, "--force");
    let mut command = cluster.build_command(&format!("activate chat {id} --weight 1000"));
    assert_command_fails(&mut command, "multiplied by weight 1000");
    assert_eq!(cluster.run_json(&format!("activate chat {id} --weight 2"))["weight"], 2.0);
}

#[test]
fn rolls_back_to_the_digest_and_bytes_of_a_pin_in_one_version() {
    let cluster = TestCluster::start_with_pool();
    let kept_id = push_delta(&cluster, 2.0, "--slot a");
    let plain_id = push_delta(&cluster, 6.0, "--weight 3");
    let digest = cluster.run_json("pin chat good")["set_digest"].clone();
    let bad_id = push_delta(&cluster, 100.0, "--slot a");
    let bad_digest = get_digest(&cluster);
    let added_id = push_delta(&cluster, 7.0, "--slot b");
    cluster.run_json(&format!("activate chat {plain_id} --weight 1 --wait fleet"));
    let mut command = cluster.build_command("rollback chat good");
    assert_command_fails(
        command.env("MERGEMESH_TOKEN", cluster.create_token("a", "write")),
        "role admin",
    );

    let get_sequence =
        || cluster.get_json(1, &format!("{POOL_PATH}/version"))["sequence"].as_u64().unwrap();
    let sequence = get_sequence();
    let result = cluster.run_json("rollback chat good --wait fleet");
    assert_eq!([&result["set_digest"], &result["changed_count"]], [&digest, &json!(3)]);
    assert_eq!((json!(get_digest(&cluster)), get_sequence()), (digest, sequence + 1));
    assert_eq!(read_model_value(&cluster, "latest"), 6.0);
    assert_eq!(
        list_states(&cluster, [&kept_id, &bad_id, &added_id]),
        ["live", "replaced", "inactive"]
    );
    assert_eq!(cluster.run_json("rollback chat good --wait fleet")["duplicate"], true);

    cluster.run_json(&format!("retract chat {bad_id}"));
    let build_request =
        || cluster.build_request(0, &format!("POST {POOL_PATH}/rollback?version={bad_digest}"));
    assert_error(build_request(), 409, "retracted", &bad_id);
    assert_error(build_request().body("{"), 422, "invalid_parameter", "body");
    wait_until_equal(|| holds_payload(&cluster, 2, &bad_id), false);
}

#[test]
fn a_server_that_follows_watch_pulls_every_digest() {
    let cluster = TestCluster::start_with_pool();
    let mut watcher =
        Process(cluster.build_command("watch chat --json").stdout(Stdio::piped()).spawn().unwrap());
    let mut events = std::io::BufReader::new(watcher.0.stdout.take().unwrap()).lines();
    events.next();
    (1..=8).for_each(|value| _ = push_delta(&cluster, value as f32, "--slot run"));
    for (value, line) in (1..=8).zip(events) {
        let event: Value = serde_json::from_str(&line.unwrap()).unwrap();
        assert_eq!(read_model_value(&cluster, get_text(&event["set_digest"])), 1.0 + value as f32);
    }
}

#[test]
fn a_node_fetches_a_replaced_payload_for_a_read_and_names_one_that_is_gone() {
    let mut cluster = TestCluster::start_with_pool();
    let old_id = push_delta(&cluster, 2.0, "--slot run");
    let old_digest = get_digest(&cluster);
    let new_id = push_delta(&cluster, 4.0, "--slot run");
    let staged_id = push_delta(&cluster, 8.0, "--stage");
    cluster.process.stop(Signal::TERM);
    fs::remove_dir_all(cluster.get_path("data/node-2")).unwrap();
    let mut cluster = TestCluster::start_in(cluster.directory);
    assert_eq!([&old_id, &staged_id].map(|id| holds_payload(&cluster, 2, id)), [true, true]);
    assert_eq!(read_model_value(&cluster, &old_digest), 3.0);

    // Without a retention share, a new node copies no replaced payload.
    let seed = get_text(&cluster.description["nodes"][0]["listen"]);
    let arguments = format!(
        "{NODE_COMMAND} --cluster-key-file data/cluster.key --retention-percent 0 --seed {seed}"
    );
    let directory = cluster.directory.path();
    let (node, url) = start_node(directory, &mut build_command(directory, &arguments));
    let send_get = |path: &str| {
        let request = create_http_client().get(format!("{url}{path}"));
        request.bearer_auth(cluster.get_admin_token()).send().unwrap()
    };
    wait_until_equal(|| send_get("/readyz").status().as_u16(), 200);
    let old_entry = get_entry(&cluster, &old_id);
    let payload_path = format!("/v1/payloads/{}", get_text(&old_entry["payload_hash"]));
    assert_eq!(send_get(&payload_path).status(), 404);
    let model = send_get(&format!("{POOL_PATH}/model?version={old_digest}")).bytes().unwrap();
    assert_eq!(f32::from_le_bytes(*model.last_chunk().unwrap()), 3.0);
    drop(node);

    cluster.process.stop(Signal::TERM);
    let variables = [("MERGEMESH_REPLACED_RETENTION", "0")];
    let cluster = TestCluster::start_with_variables(cluster.directory, &variables);
    wait_until_equal(
        || (0..NODE_COUNT).any(|index| holds_payload(&cluster, index, &old_id)),
        false,
    );
    std::thread::scope(|scope| {
        for request_line in [
            format!("GET {POOL_PATH}/model?version={old_digest}"),
            format!("POST {POOL_PATH}/rollback?version={old_digest}"),
            format!("POST {POOL_PATH}/contributions/{old_id}/activate"),
        ] {
            let request = cluster.build_request(0, &request_line);
            scope.spawn(|| assert_error(request, 410, "version_gone", &old_id));
        }
    });
    assert_eq!(list_states(&cluster, [&new_id, &staged_id]), ["live", "inactive"]);
    assert!(holds_payload(&cluster, 0, &staged_id));
    // Since their start, the others cannot know that the fourth node is still stopped.
    push_delta(&cluster, 2.0, "--slot run --allow-unreachable");
    assert_eq!(get_digest(&cluster), old_digest);
}

#[test]
fn a_restore_brings_back_the_slots_and_the_inactive_contributions() {
    let cluster = TestCluster::start_with_pool();
    let old_id = push_delta(&cluster, 2.0, "");
    let new_id = push_delta(&cluster, 4.0, &format!("--replaces {old_id}"));
    let staged_id = push_delta(&cluster, 8.0, "--stage");
    cluster.run_json("pool delete chat");
    assert_eq!(
        cluster.run_json("pool list --deleted")["pools"][0]["deletion"]["unobserved_count"],
        0
    );
    cluster.run_json("pool restore chat");
    assert_eq!(
        list_states(&cluster, [&old_id, &new_id, &staged_id]),
        ["replaced", "live", "inactive"]
    );
    cluster.run_json(&format!("activate chat {old_id} --wait fleet"));
    assert_eq!(read_model_value(&cluster, "latest"), 3.0);
}

#[test]
fn a_node_without_a_quorum_supplies_no_heads() {
    let cluster = TestCluster::start_with_pool();
    push_delta(&cluster, 1.0, "--slot run");
    cluster.run_json("promote chat production");
    [1, 2].into_iter().for_each(|node_index| cluster.kill_node(node_index));
    for suffix in ["head?slot=run", "rollback?version=latest", "channels/production"] {
        let request = cluster.build_request(0, &format!("GET {POOL_PATH}/{suffix}"));
        assert_error(request, 503, "refused", "");
    }
    let channels = cluster.get_json(0, &format!("{POOL_PATH}/channels"));
    assert_eq!(channels["channels"][0]["state"], "live");
}

#[test]
fn a_push_that_leaves_its_contribution_out_of_the_model_fails() {
    let cluster = TestCluster::start_with_pool();
    let first_id = push_delta(&cluster, 1.0, "");
    push_delta(&cluster, 2.0, &format!("--replaces {first_id}"));
    cluster.write_checkpoint("first.safetensors", 1.0);
    for flags in ["", "--resubmit"] {
        let mut command = cluster.build_command(&format!("push chat first.safetensors {flags}"));
        assert_command_fails(&mut command, &format!("{first_id}, which is replaced"));
    }
}

#[test]
fn a_variant_ignores_the_slot_for_which_another_team_staged_the_same_bytes() {
    let cluster = TestCluster::start_with_pool();
    let first_id = push_delta(&cluster, 1.0, "--slot run");
    let mut staging = cluster.build_command("push chat delta.safetensors --stage --wait fleet");
    run_command(staging.env("MERGEMESH_TOKEN", cluster.create_token("other", "write")));
    push_delta(&cluster, 2.0, "--slot run");
    assert_eq!(read_model_value(&cluster, &format!("latest&with={first_id}")), 2.0);
}

#[test]
fn the_ranks_of_a_run_push_the_same_bytes_concurrently() {
    let cluster = TestCluster::start_with_pool();
    for step in 1..=4 {
        cluster.write_checkpoint("delta.safetensors", step as f32);
        let start_rank = |_| {
            let mut command = cluster.build_command("push chat delta.safetensors --slot run");
            command.stdout(Stdio::null()).spawn().unwrap()
        };
        let statuses = [(); 8].map(start_rank).map(|mut rank| rank.wait().unwrap());
        assert!(statuses.iter().all(|status| status.success()), "{statuses:?}");
    }
    let entries = cluster.run_json("list chat");
    let entries = entries["contributions"].as_array().unwrap();
    assert!(entries.iter().all(|entry| entry["conflict"] == false), "{entries:?}");
    assert_eq!(entries.iter().filter(|entry| entry["state"] == "replaced").count(), 3);
}

#[test]
fn a_push_does_not_keep_another_weight_than_the_requested_one() {
    let cluster = TestCluster::start_with_pool();
    let id = push_delta(&cluster, 2.0, "--weight 1");
    cluster.run_json(&format!("activate chat {id} --weight 3"));
    let mut command = cluster.build_command("push chat delta.safetensors --weight 1");
    assert_command_fails(&mut command, "exists with weight 3");
    assert_eq!(cluster.run_json("push chat delta.safetensors")["duplicate"], true);
}
