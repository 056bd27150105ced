//! What nodes keep of replaced contributions and deleted pools.

use std::{fs, path::PathBuf};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::*;

/// A replaced payload expires at once.
const VARIABLES: [(&str, &str); 2] =
    [("MERGEMESH_REPLACED_RETENTION", "0"), ("MERGEMESH_CHECKPOINT_INTERVAL", "1")];

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start_with_variables(tempfile::tempdir().unwrap(), &VARIABLES);
    cluster.write_checkpoint("base.safetensors", 1.0);
    cluster.run_json("pool create chat --base base.safetensors --strategy average");
    cluster
}

fn push_delta(cluster: &TestCluster, value: f32, flags: &str) -> Value {
    cluster.write_checkpoint("delta.safetensors", value);
    cluster.run_json(&format!("push chat delta.safetensors --force --wait fleet {flags}"))
}

fn count_holders(cluster: &TestCluster, push: &Value) -> usize {
    let request_line = format!("HEAD /v1/payloads/{}", get_text(&push["payload_hash"]));
    let is_holder = |&index: &usize| {
        cluster.build_request(index, &request_line).send().unwrap().status() == 200
    };
    (0..NODE_COUNT).filter(is_holder).count()
}

/// Restarts the cluster, and meanwhile calls `damage_payloads` with each node's directory `payloads`.
fn restart_with_damage(cluster: TestCluster, damage_payloads: impl Fn(PathBuf)) -> TestCluster {
    let TestCluster { mut process, directory, .. } = cluster;
    process.stop(Signal::TERM);
    for index in 0..NODE_COUNT {
        damage_payloads(directory.path().join(format!("data/node-{index}/payloads")));
    }
    TestCluster::start_with_variables(directory, &VARIABLES)
}

fn restart_without_payload(cluster: TestCluster, pushed: &Value) -> TestCluster {
    let payload_hash = get_text(&pushed["payload_hash"]);
    restart_with_damage(cluster, |directory| {
        let mut paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        let path = paths.find(|path| path.to_string_lossy().contains(payload_hash));
        fs::remove_file(path.unwrap()).unwrap()
    })
}

/// Returns whether the node could roll back to its first pin, and to its first channel.
fn get_rollback_states(cluster: &TestCluster, node_index: usize) -> Value {
    let get_state = |kind| {
        cluster.get_json(node_index, &format!("/v1/pools/chat/{kind}"))[kind][0]["rollback"].clone()
    };
    json!(["pins", "channels"].map(get_state))
}

#[test]
fn the_payloads_of_a_pin_and_a_channel_outlast_the_period_and_a_restart() {
    let cluster = start_cluster();
    let pinned = push_delta(&cluster, 2.0, "--slot run");
    let pin = cluster.run_json("pin chat paper");
    let promoted = push_delta(&cluster, 3.0, "--slot run");
    let promotion = cluster.run_json("promote chat production");
    let unpinned = push_delta(&cluster, 4.0, "--slot run");
    push_delta(&cluster, 5.0, "--slot run");
    wait_until_equal(|| count_holders(&cluster, &unpinned), 0);
    assert_eq!([&pinned, &promoted].map(|push| count_holders(&cluster, push)), [NODE_COUNT; 2]);

    // A node that has lost its disk fetches both payloads.
    let TestCluster { mut process, directory, .. } = cluster;
    process.stop(Signal::TERM);
    fs::remove_dir_all(directory.path().join("data/node-2")).unwrap();
    let cluster = TestCluster::start_with_variables(directory, &VARIABLES);
    wait_until_equal(|| get_rollback_states(&cluster, 2), json!(["possible", "possible"]));
    wait_until_equal(|| get_rollback_states(&cluster, 0), json!(["possible", "possible"]));
    let metrics = cluster.build_request(2, "GET /metrics").send().unwrap().text().unwrap();
    let series = "mergemesh_channel_missing_payloads{pool=\"chat\",channel=\"production\"} 0";
    assert!(metrics.contains(series), "{metrics}");

    for (name, version) in [("production", promotion), ("paper", pin)] {
        let rollback = cluster.run_json(&format!("rollback chat {name} --wait fleet"));
        assert_eq!(rollback["set_digest"], version["set_digest"]);
    }
    cluster.run_json(&format!("retract chat {}", get_text(&promoted["contribution_id"])));
    wait_until_equal(|| get_rollback_states(&cluster, 0), json!(["possible", "retracted"]));
    assert!(run_command(&mut cluster.build_command("channels chat")).contains("ROLLBACK"));
}

#[test]
fn the_payloads_of_a_folded_version_stay_while_both_pools_exist() {
    let cluster = start_cluster();
    let folded = push_delta(&cluster, 2.0, "--slot run");
    let harmful = push_delta(&cluster, 6.0, "--slot other");
    let digest = get_text(&cluster.get_json(0, "/v1/pools/chat/version")["set_digest"]).to_owned();
    cluster.run_json("pool fork chat round-2 --fold --wait fleet");
    let later = push_delta(&cluster, 3.0, "--slot run");
    push_delta(&cluster, 4.0, "--slot run");
    wait_until_equal(|| count_holders(&cluster, &later), 0);
    assert_eq!(count_holders(&cluster, &folded), NODE_COUNT);

    // The eviction of `later` shows that a collection has run since the deletion.
    cluster.run_json("pool delete round-2");
    let later = push_delta(&cluster, 7.0, "--slot run");
    push_delta(&cluster, 8.0, "--slot run");
    wait_until_equal(|| count_holders(&cluster, &later), 0);
    cluster.run_json("pool restore round-2");
    assert_eq!(count_holders(&cluster, &folded), NODE_COUNT);

    let harmful_id = get_text(&harmful["contribution_id"]);
    cluster.run_json(&format!("retract chat {harmful_id} --wait fleet"));
    cluster.run_json(&format!(
        "pull chat --version {digest} --without {harmful_id} --output repaired.safetensors"
    ));
    cluster.run_json("pool delete round-2 --purge");
    wait_until_equal(|| count_holders(&cluster, &folded), 0);
}

/// `weights` are those that a folded contribution gets before the fold and after it.
fn check_repair_without_history(weights: [&[u32]; 2]) {
    let cluster = start_cluster();
    let pushed = push_delta(&cluster, 2.0, "--slot run --weight 3");
    let set_weights = |weights: &[u32]| {
        for weight in weights {
            let id = get_text(&pushed["contribution_id"]);
            cluster.run_json(&format!("activate chat {id} --weight {weight} --wait fleet"));
        }
    };
    set_weights(weights[0]);
    let harmful_id =
        get_text(&push_delta(&cluster, 6.0, "--slot other")["contribution_id"]).to_owned();
    let digest = get_text(&cluster.get_json(0, "/v1/pools/chat/version")["set_digest"]).to_owned();
    cluster.run_json("pool fork chat round-2 --fold --wait fleet");
    set_weights(weights[1]);
    push_delta(&cluster, 3.0, "--slot run");
    cluster.run_json(&format!("retract chat {harmful_id} --wait fleet"));
    check_repair_after_history_loss(cluster, &digest, &harmful_id);
}

fn check_repair_after_history_loss(cluster: TestCluster, digest: &str, harmful_id: &str) {
    let repair_version = |cluster: &TestCluster| {
        let path = cluster.get_path("repaired.safetensors");
        cluster.run_json(&format!(
            "pull chat --version {digest} --without {harmful_id} --output repaired.safetensors"
        ));
        let model = fs::read(&path).unwrap();
        fs::remove_file(path).unwrap();
        model
    };
    let expected = repair_version(&cluster);
    let cluster = restart_with_damage(cluster, |payloads| {
        fs::remove_dir_all(payloads.with_file_name("history")).unwrap()
    });
    assert_eq!(repair_version(&cluster), expected);
}

#[test]
fn a_folded_version_can_be_repaired_without_any_history() {
    check_repair_without_history([&[], &[]]);
}

#[test]
fn a_folded_version_can_be_repaired_without_any_history_after_changes_of_a_weight() {
    check_repair_without_history([&[2, 4], &[5]]);
}

#[test]
fn a_folded_version_can_be_forked_without_any_history() {
    let cluster = start_cluster();
    push_delta(&cluster, 2.0, "--slot run");
    let folded = cluster.run_json("pull chat --output folded.safetensors");
    let digest = get_text(&folded["set_digest"]);
    cluster.run_json("pool fork chat round-2 --fold --wait fleet");
    push_delta(&cluster, 6.0, "--slot other");
    let cluster = restart_with_damage(cluster, |payloads| {
        fs::remove_dir_all(payloads.with_file_name("history")).unwrap()
    });
    cluster.run_json(&format!("pool fork chat copy --version {digest} --wait fleet"));
    cluster.run_json(&format!("pull chat --version {digest} --output again.safetensors"));
    let read_model = |name| fs::read(cluster.get_path(name)).unwrap();
    assert_eq!(read_model("again.safetensors"), read_model("folded.safetensors"));
    assert_eq!(cluster.run_json("pull copy --output copy.safetensors")["set_digest"], digest);
}

#[test]
fn a_folded_variant_can_be_repaired_without_any_history() {
    let cluster = start_cluster();
    let push_and_get_id =
        |value, flags| get_text(&push_delta(&cluster, value, flags)["contribution_id"]).to_owned();
    let first_id = push_and_get_id(2.0, "--slot run");
    cluster.run_json("pin chat evaluated");
    cluster.run_json(&format!("activate chat {first_id} --weight 3 --wait fleet"));
    let second_id = push_and_get_id(6.0, "--slot other");
    cluster.run_json(&format!("activate chat {second_id} --weight 2 --wait fleet"));
    // The variant's weights, 1 and 2, have never been current together.
    let variant = cluster.run_json(&format!(
        "pull chat --version evaluated --with {second_id} --output variant.safetensors"
    ));
    let digest = get_text(&variant["set_digest"]);
    cluster.run_json(&format!("pool fork chat round-2 --fold --version {digest} --wait fleet"));
    cluster.run_json(&format!("retract chat {first_id} --wait fleet"));
    check_repair_after_history_loss(cluster, digest, &first_id);
}

#[test]
fn a_staged_push_of_a_replaced_contribution_is_kept() {
    let cluster = start_cluster();
    let staged = push_delta(&cluster, 2.0, "--slot run");
    let replaced = push_delta(&cluster, 3.0, "--slot run");
    wait_until_equal(|| count_holders(&cluster, &staged), 0);
    push_delta(&cluster, 2.0, "--slot run --stage");
    let path = format!("/v1/pools/chat/contributions/{}", get_text(&staged["contribution_id"]));
    assert_eq!(cluster.get_json(0, &path)["state"], "inactive");
    push_delta(&cluster, 4.0, "--slot run");
    wait_until_equal(|| count_holders(&cluster, &replaced), 0);
    assert_eq!(count_holders(&cluster, &staged), NODE_COUNT);
}

#[test]
fn a_deleted_pool_counts_its_inactive_contributions_as_retained() {
    let cluster = start_cluster();
    push_delta(&cluster, 2.0, "--stage");
    push_delta(&cluster, 3.0, "");
    cluster.run_json("pool delete chat");
    let table = run_command(&mut cluster.build_command("pool list --deleted"));
    let column = table.lines().map(|line| line.split_whitespace().nth(2).unwrap());
    assert_eq!(Vec::from_iter(column), ["RETAINED", "2"]);
}

#[test]
fn a_lost_manifest_keeps_only_the_payloads_of_its_version() {
    let cluster = start_cluster();
    let pinned = push_delta(&cluster, 2.0, "--slot run");
    cluster.run_json("pin chat paper");
    // The manifest is the only small blob.
    let cluster =
        restart_with_damage(cluster, |path| fs::remove_file(path.join("packed")).unwrap());
    let unpinned = push_delta(&cluster, 3.0, "--slot run");
    push_delta(&cluster, 4.0, "--slot run");
    wait_until_equal(|| count_holders(&cluster, &unpinned), 0);
    assert_eq!(count_holders(&cluster, &pinned), NODE_COUNT);
    assert_eq!(get_rollback_states(&cluster, 0)[0], "unknown");
}

#[test]
fn an_unpin_and_a_deactivation_succeed_without_a_lost_base() {
    let cluster = start_cluster();
    let list_files = |index| fs::read_dir(cluster.get_path(&format!("data/node-{index}/payloads")));
    let entries = (0..NODE_COUNT).flat_map(|index| list_files(index).unwrap());
    let mut base_paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    base_paths.retain(|path| path.is_file() && !path.ends_with("packed"));
    assert_eq!(base_paths.len(), NODE_COUNT);
    let pushed = push_delta(&cluster, 2.0, "");
    cluster.run_json("pin chat paper");
    let cluster = restart_with_damage(cluster, |directory| {
        let path = base_paths.iter().find(|path| path.starts_with(&directory));
        fs::remove_file(path.unwrap()).unwrap()
    });
    cluster.run_json("unpin chat paper");
    cluster.run_json(&format!("deactivate chat {}", get_text(&pushed["contribution_id"])));
}

#[test]
fn the_retry_of_a_saved_write_whose_payload_is_lost_has_an_unknown_outcome() {
    let cluster = start_cluster();
    let pushed = push_delta(&cluster, 2.0, "--slot run");
    cluster.run_json("pin chat paper");
    push_delta(&cluster, 3.0, "--slot run");
    let send_writes = |cluster: &TestCluster, suffixes: &[String]| {
        let get_code = |suffix: &String| {
            let request_line = format!("POST /v1/pools/chat/{suffix}");
            send_request(cluster.build_request(0, &request_line)).1["error"]["code"].clone()
        };
        std::thread::scope(|scope| {
            let threads =
                Vec::from_iter(suffixes.iter().map(|it| scope.spawn(move || get_code(it))));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
        })
    };
    let activation = format!("contributions/{}/activate", get_text(&pushed["contribution_id"]));
    let mut suffixes = vec![
        format!("{activation}?request_id=saved"),
        "rollback?version=paper&request_id=saved".to_owned(),
        "fork?version=paper&name=saved".to_owned(),
    ];
    assert_eq!(send_writes(&cluster, &suffixes[..1]), [Value::Null]);
    push_delta(&cluster, 4.0, "--slot run");
    assert_eq!(send_writes(&cluster, &suffixes[1..]), [Value::Null, Value::Null]);
    wait_until_equal(|| count_holders(&cluster, &pushed), NODE_COUNT);

    let cluster = restart_without_payload(cluster, &pushed);
    suffixes.extend(suffixes.clone().iter().map(|suffix| suffix.replace("saved", "new")));
    let expected = [["outcome_unknown"; 3], ["version_gone"; 3]].concat();
    assert_eq!(send_writes(&cluster, &suffixes), expected);
}

#[test]
fn the_deactivation_of_a_team_succeeds_without_a_lost_payload() {
    let cluster = start_cluster();
    let pushes = [2.0, 3.0].map(|value| push_delta(&cluster, value, ""));
    let cluster = restart_without_payload(cluster, &pushes[0]);
    let get_contribution = |push: &Value| {
        let id = get_text(&push["contribution_id"]);
        cluster.get_json(0, &format!("/v1/pools/chat/contributions/{id}"))
    };
    let team = get_text(&get_contribution(&pushes[0])["team"]).to_owned();
    cluster.run_json(&format!("deactivate chat --team {team} --wait fleet"));
    assert_eq!(
        pushes.each_ref().map(|push| get_contribution(push)["state"].clone()),
        ["inactive"; 2]
    );
    assert_eq!(count_holders(&cluster, &pushes[1]), NODE_COUNT);
}
