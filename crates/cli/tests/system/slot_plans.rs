//! A write to slots takes the slot, the weight and the rights that its response names.

use std::fs;

use serde_json::{Value, json};

use crate::support::*;

fn get_entry(cluster: &TestCluster, id: &str) -> Value {
    cluster.get_json(0, &format!("/v1/pools/chat/contributions/{id}"))
}

fn list_states<const COUNT: usize>(cluster: &TestCluster, ids: [&String; COUNT]) -> [Value; COUNT] {
    ids.map(|id| get_entry(cluster, id)["state"].clone())
}

fn run_as_team(cluster: &TestCluster, arguments: &str) {
    run_command(&mut cluster.build_team_command("a", &format!("{arguments} --wait fleet")));
}

#[track_caller]
fn assert_team_fails(cluster: &TestCluster, arguments: &str, expected_text: &str) {
    assert_command_fails(&mut cluster.build_team_command("a", arguments), expected_text);
}

#[test]
fn an_activation_takes_the_slot_of_the_last_staging() {
    let cluster = TestCluster::start_with_pool();
    let [staged_id, math_id, code_id] = [(1.0, "math"), (2.0, "math"), (3.0, "code")]
        .map(|(value, slot)| cluster.push_as_team("a", value, &format!("--slot {slot}")));
    for slot in ["code", "math"] {
        cluster.push_as_team("a", 1.0, &format!("--slot {slot} --stage"));
    }
    for _ in 0..2 {
        run_as_team(&cluster, &format!("activate chat {staged_id}"));
        let states = list_states(&cluster, [&staged_id, &math_id, &code_id]);
        assert_eq!(states, ["live", "replaced", "live"]);
        run_as_team(&cluster, &format!("activate chat {math_id}"));
    }
}

#[test]
fn a_staged_replacement_takes_every_slot_of_its_predecessor() {
    let cluster = TestCluster::start_with_pool();
    let old_id = cluster.push_as_team("a", 1.0, "");
    let new_id = cluster.push_as_team("a", 2.0, &format!("--replaces {old_id} --stage"));
    for slot in ["math", "code"] {
        cluster.push_as_team("a", 1.0, &format!("--slot {slot}"));
    }
    let variant = cluster.get_json(0, &format!("/v1/pools/chat/manifest?with={new_id}"));
    run_as_team(&cluster, &format!("activate chat {new_id}"));
    assert_eq!(list_states(&cluster, [&old_id, &new_id]), ["replaced", "live"]);
    assert_eq!(cluster.get_json(0, "/v1/pools/chat/version")["set_digest"], variant["set_digest"]);
    cluster.push_as_team("a", 3.0, &format!("--replaces {new_id}"));
    assert_eq!(list_states(&cluster, [&new_id]), ["replaced"]);
}

#[test]
fn a_fork_refuses_a_push_whose_implicit_slot_has_its_successor() {
    let cluster = TestCluster::start_with_pool();
    let old_id = cluster.push_as_team("a", 1.0, "");
    cluster.push_as_team("a", 2.0, &format!("--replaces {old_id}"));
    cluster.run_json("pool fork chat copy --wait fleet");
    cluster.write_checkpoint("old.safetensors", 1.0);
    for flags in ["", "--stage"] {
        assert_team_fails(&cluster, &format!("push copy old.safetensors {flags}"), "--slot");
    }
    run_as_team(&cluster, "push copy old.safetensors --slot old");
    assert_eq!(cluster.get_json(0, "/v1/pools/copy/version")["contribution_count"], 2);
}

#[test]
fn a_fork_accepts_the_resubmission_of_a_resubmitted_contribution() {
    let cluster = TestCluster::start_with_pool();
    let first_id = cluster.push_as_team("a", 1.0, "");
    run_as_team(&cluster, &format!("retract chat {first_id}"));
    let second_id = cluster.push_as_team("a", 1.0, "--resubmit");
    cluster.run_json("pool fork chat copy --wait fleet");
    run_as_team(&cluster, &format!("retract copy {second_id}"));
    run_as_team(&cluster, "push copy delta.safetensors --resubmit");
    assert_eq!(cluster.get_json(0, "/v1/pools/copy/version")["contribution_count"], 1);
}

#[test]
fn a_second_owners_push_keeps_the_weight() {
    let cluster = TestCluster::start_with_pool();
    let shared_id = cluster.push_as_team("a", 1.0, "--slot run");
    cluster.run_json(&format!("activate chat {shared_id} --weight 0.25 --wait fleet"));
    cluster.push_as_team("b", 1.0, "");
    cluster.push_as_team("a", 2.0, "--slot run");
    let entry = get_entry(&cluster, &shared_id);
    assert_eq!((&entry["state"], &entry["weight"]), (&json!("live"), &json!(0.25)));
}

#[test]
fn only_an_admin_undoes_an_admins_deactivation() {
    let cluster = TestCluster::start_with_pool();
    for (value, is_team_wide) in [(1.0, false), (2.0, true)] {
        let id = cluster.push_as_team("a", value, "--slot run");
        let target = if is_team_wide { "--team a" } else { &id };
        cluster.run_json(&format!("deactivate chat {target} --wait fleet"));
        let push = "push chat delta.safetensors";
        assert_team_fails(&cluster, &format!("activate chat {id}"), "only an admin");
        for flags in ["--slot run", "--slot other"] {
            assert_team_fails(&cluster, &format!("{push} {flags}"), "only an admin");
        }
        assert_command_fails(&mut cluster.build_team_command("b", push), "only an admin");
        run_as_team(&cluster, &format!("retract chat {id}"));
        assert_team_fails(&cluster, &format!("{push} --resubmit"), "only an admin");

        let id = cluster.push_as_team("a", value, "--resubmit --stage");
        assert_team_fails(&cluster, &format!("activate chat {id}"), "only an admin");
        cluster.run_json(&format!("activate chat {id} --wait fleet"));
        run_as_team(&cluster, &format!("deactivate chat {id}"));
        run_as_team(&cluster, &format!("activate chat {id}"));
    }
}

#[test]
fn an_admins_deactivation_of_a_team_covers_its_staged_and_replaced_contributions() {
    let cluster = TestCluster::start_with_pool();
    let ids = [(1.0, "--slot run"), (2.0, "--slot run"), (3.0, "--stage")]
        .map(|(value, flags)| cluster.push_as_team("a", value, flags));
    cluster.run_json("deactivate chat --team a --wait fleet");
    for id in ids {
        assert_team_fails(&cluster, &format!("activate chat {id}"), "only an admin");
    }
}

#[test]
fn a_deactivation_of_a_team_restricts_once_for_each_plan() {
    let cluster = TestCluster::start_with_pool();
    let (id, path) =
        (cluster.push_as_team("a", 1.0, "--stage"), "/v1/pools/chat/teams/a/deactivate");
    let [first, second] = [(); 2].map(|()| cluster.get_json(0, path));
    let send_plan = |plan| {
        let (status, response) =
            send_request(cluster.build_request(0, &format!("POST {path}")).json(plan));
        assert_eq!(status, 200, "{response}");
    };
    send_plan(&first);
    cluster.run_json(&format!("activate chat {id}"));
    for plan in [&first, &second] {
        run_as_team(&cluster, &format!("activate chat {id}"));
        run_as_team(&cluster, &format!("deactivate chat {id}"));
        send_plan(plan);
    }
    assert_team_fails(&cluster, &format!("activate chat {id}"), "only an admin");
}

#[test]
fn a_push_brings_back_tensors_whose_deactivation_it_has_observed() {
    let cluster = TestCluster::start_with_pool();
    let replaced_id = cluster.push_as_team("a", 1.0, "--slot run");
    let id = cluster.push_as_team("a", 2.0, "--stage");
    for flags in [format!("--replaces {replaced_id}"), "--slot other".to_owned()] {
        run_as_team(&cluster, &format!("deactivate chat {id}"));
        cluster.push_as_team("a", 2.0, &flags);
        assert_eq!(
            cluster.get_json(0, &format!("/v1/pools/chat/contributions/{id}"))["state"],
            "live"
        );
    }
}

#[test]
fn max_live_counts_every_slot_of_a_replacement() {
    let cluster = TestCluster::start_with_pool();
    cluster.run_json("pool policy chat --max-live 1");
    let [id, _] = ["first", "second"].map(|slot| {
        let id = cluster.push_as_team("a", 1.0, &format!("--slot {slot}"));
        run_as_team(&cluster, &format!("deactivate chat {id}"));
        id
    });
    // The second push moves a live contribution out of its implicit slot.
    let push = format!("push chat delta.safetensors --replaces {id}");
    cluster.write_checkpoint("delta.safetensors", 2.0);
    assert_team_fails(&cluster, &push, "would have 2");
    cluster.push_as_team("a", 2.0, "");
    assert_team_fails(&cluster, &push, "would have 2");
}

#[test]
fn a_policy_accepts_the_http_retry_of_a_saved_push() {
    let cluster = TestCluster::start_with_pool();
    cluster.run_json("pool policy chat --max-live 1");
    let send_push = |value| {
        cluster.write_checkpoint("delta.safetensors", value);
        let request = cluster.build_anonymous_request(0, "POST /v1/pools/chat/contributions");
        let body = fs::read(cluster.get_path("delta.safetensors")).unwrap();
        send_request(request.bearer_auth(cluster.create_token("a", "write")).body(body)).0
    };
    assert_eq!([1.0, 1.0, 2.0].map(send_push), [201, 200, 403]);
    cluster.run_json("pool policy chat --freeze");
    assert_eq!([1.0, 2.0].map(send_push), [200, 403]);
}

#[test]
fn the_retry_of_a_saved_write_never_reports_that_nothing_changed() {
    let cluster = TestCluster::start_with_pool();
    let [id, _] = [1.0, 2.0].map(|value| cluster.push_as_team("a", value, "--slot run"));
    let get_code = |method: &str, suffix: &str| {
        let request_line = format!("{method} /v1/pools/chat/contributions/{id}{suffix}");
        send_request(cluster.build_request(0, &request_line)).1["error"]["code"].clone()
    };
    assert_eq!(get_code("POST", "/activate?request_id=first"), Value::Null);
    cluster.run_json(&format!("retract chat {id} --wait fleet"));
    assert_eq!(get_code("POST", "/activate?request_id=first"), "outcome_unknown");
    assert_eq!(get_code("POST", "/activate?request_id=second"), "retracted");
    cluster.kill_node(2);
    assert_eq!(get_code("DELETE", ""), "outcome_unknown");
}
