//! `pool fork`.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::*;

fn pull_model(cluster: &TestCluster, pool: &str) -> Vec<u8> {
    cluster.run_json(&format!("pull {pool} --output pulled.safetensors"));
    fs::read(cluster.get_path("pulled.safetensors")).unwrap()
}

fn list_live_entries(cluster: &TestCluster, pool: &str) -> Vec<Value> {
    let entries =
        cluster.run_json(&format!("list {pool}"))["contributions"].as_array().unwrap().clone();
    entries.into_iter().filter(|entry| entry["state"] == "live").collect()
}

fn count_payload_bytes(cluster: &TestCluster) -> [Value; NODE_COUNT] {
    std::array::from_fn(|index| {
        cluster.get_json(index, "/v1/status")["bytes_received"]["payload"].clone()
    })
}

#[test]
fn a_fork_of_40_contributions_moves_no_payload_and_outlives_its_source() {
    let mut cluster = TestCluster::start_with_pool();
    let (mut names, mut weights) = (Vec::new(), Vec::new());
    for index in 0..40 {
        let values: Vec<_> = (0..512 * 512)
            .map(|element| ((element * (index + 3)) % 1009) as f32 / 1e3 - 0.5)
            .collect();
        let (name, weight) = (format!("{index}.safetensors"), 1 + index % 3);
        fs::write(
            cluster.get_path(&name),
            serialize_tensors(&[("weight", &WEIGHT_SHAPE, &values)]),
        )
        .unwrap();
        let slot = if index % 2 == 0 { format!("--slot run-{index}") } else { String::new() };
        let arguments = format!("push chat {name} --weight {weight} --label label-{index} {slot}");
        run_command(&mut cluster.build_team_command(&format!("team-{}", index % 7), &arguments));
        names.push(name);
        weights.push(weight.to_string());
    }
    cluster.wait_for_contribution_count(40);
    cluster.run_json("pool policy chat --freeze");

    let payload_bytes = count_payload_bytes(&cluster);
    let recipe = "--strategy ties --density 0.3";
    let fork = cluster.run_json(&format!("pool fork chat trial {recipe} --wait fleet"));
    assert_eq!(count_payload_bytes(&cluster), payload_bytes);
    assert_eq!(list_live_entries(&cluster, "trial"), list_live_entries(&cluster, "chat"));
    let summary = cluster.run_json("pool show trial");
    assert_eq!(
        (&summary["version"]["set_digest"], &summary["policy"]),
        (&fork["set_digest"], &Value::Null)
    );
    assert_eq!(cluster.run_json("log trial")["versions"].as_array().unwrap().len(), 1);
    let (names, weights) = (names.join(" "), weights.join(","));
    cluster.run_json(&format!("merge --base base.safetensors {recipe} --weights {weights} --output merged.safetensors {names}"));
    let expected = fs::read(cluster.get_path("merged.safetensors")).unwrap();
    assert!(pull_model(&cluster, "trial") == expected);

    // After the restart, the model and a change of it need the payloads again.
    cluster.run_json("pool delete chat --purge");
    cluster.process.stop(Signal::TERM);
    let cluster = TestCluster::start_in(cluster.directory);
    for entry in list_live_entries(&cluster, "trial") {
        let request_line = format!("HEAD /v1/payloads/{}", get_text(&entry["payload_hash"]));
        (0..NODE_COUNT).for_each(|index| {
            assert_eq!(cluster.build_request(index, &request_line).send().unwrap().status(), 200)
        });
    }
    cluster.run_json("deactivate trial --team team-0 --wait fleet");
    cluster.run_json(&format!("rollback trial {} --wait fleet", get_text(&fork["set_digest"])));
    assert!(pull_model(&cluster, "trial") == expected);
}

#[test]
fn forks_an_earlier_version_with_its_slots_unless_it_has_a_retraction() {
    let cluster = TestCluster::start_with_pool();
    let old_id = cluster.push_as_team("a", 2.0, "--slot run --weight 3");
    let [shared_id, _] = ["b", "c"].map(|team| cluster.push_as_team(team, 4.0, ""));
    let (expected, digest) =
        (pull_model(&cluster, "chat"), cluster.run_json("pin chat old")["set_digest"].clone());
    cluster.push_as_team("a", 8.0, "--slot run --weight 5");
    assert_command_fails(
        &mut cluster.build_team_command("a", "pool fork chat trial"),
        "requires role admin",
    );

    assert_eq!(
        cluster.run_json("pool fork chat trial --version old --wait fleet")["set_digest"],
        digest
    );
    assert!(pull_model(&cluster, "trial") == expected);
    assert_eq!(
        cluster.get_json(0, &format!("/v1/pools/trial/contributions/{shared_id}"))["owners"],
        json!(["b", "c"])
    );
    let output = run_command(
        &mut cluster.build_team_command("a", "push trial delta.safetensors --slot run --json"),
    );
    let pushed: Value = serde_json::from_str(&output).unwrap();
    assert_eq!((&pushed["replaced"], &pushed["weight"]), (&json!(old_id), &json!(3.0)));
    assert_eq!(cluster.run_json("pool fork chat trial --version old")["duplicate"], true);
    assert_command_fails(
        &mut cluster.build_command("pool fork chat trial"),
        "is not a fork of this version",
    );

    assert_eq!(cluster.run_json(&format!("retract chat {shared_id}"))["live_in"], json!(["trial"]));
    assert_eq!(list_live_entries(&cluster, "trial").len(), 2);
    assert_command_fails(
        &mut cluster.build_command("pool fork chat other --version old"),
        "was retracted",
    );
}

#[test]
fn a_delayed_request_does_not_create_a_deleted_fork_again() {
    let cluster = TestCluster::start_with_pool();
    cluster.push_as_team("a", 2.0, "");
    let build_request =
        || cluster.build_request(0, "POST /v1/pools/chat/fork?name=trial&lambda=0.5&generation=0");
    assert_eq!([(); 2].map(|()| send_request(build_request()).0), [201, 200]);
    cluster.run_json("pool delete trial --purge");
    assert_error(build_request(), 409, "conflict", "generation 0");
    assert_eq!(cluster.run_json("pool fork chat trial --lambda 0.5")["generation"], 1);
    assert_command_fails(
        &mut cluster.build_command("pool fork chat other --strategy ties"),
        "density",
    );
}

#[test]
fn a_node_without_a_quorum_does_not_refuse_the_retry_of_a_saved_fork_or_team_removal() {
    let cluster = TestCluster::start_with_pool();
    cluster.push_as_team("red", 2.0, "");
    cluster.push_as_team("blue", 3.0, "");
    let get_code = |suffix: &str| {
        let request_line = format!("POST /v1/pools/chat/{suffix}");
        send_request(cluster.build_request(0, &request_line)).1["error"]["code"].clone()
    };
    let saved_suffixes = ["fork?name=saved", "teams/red/retract"];
    assert_eq!(saved_suffixes.map(get_code), [Value::Null, Value::Null]);
    cluster.kill_node(2);
    assert_eq!(saved_suffixes.map(get_code), ["outcome_unknown"; 2]);
    assert_eq!(["fork?name=new", "teams/blue/retract"].map(get_code), ["refused"; 2]);
}
