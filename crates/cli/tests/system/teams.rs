//! `retract --team` and `deactivate --team`.

use serde_json::{Value, json};

use crate::support::*;

fn list_states<const COUNT: usize>(cluster: &TestCluster, ids: [&String; COUNT]) -> [Value; COUNT] {
    ids.map(|id| {
        cluster.get_json(0, &format!("/v1/pools/chat/contributions/{id}"))["state"].clone()
    })
}

fn list_sequences(cluster: &TestCluster) -> [u64; NODE_COUNT] {
    std::array::from_fn(|index| {
        cluster.get_json(index, "/v1/pools/chat/version")["sequence"].as_u64().unwrap()
    })
}

#[test]
fn retracts_a_team_in_one_version_and_keeps_shared_contributions() {
    let cluster = TestCluster::start_with_pool();
    let replaced_id = cluster.push_as_team("a", 2.0, "--slot run");
    let live_ids = [(3.0, "--slot run"), (4.0, ""), (5.0, "")]
        .map(|(value, flags)| cluster.push_as_team("a", value, flags));
    let staged_id = cluster.push_as_team("a", 6.0, "--stage");
    let [shared_id, _] = ["a", "b"].map(|team| cluster.push_as_team(team, 7.0, ""));
    let other_id = cluster.push_as_team("b", 8.0, "");
    assert_command_fails(
        &mut cluster.build_team_command("b", "retract chat --team a"),
        "only team \"a\" or an admin",
    );

    let sequences = list_sequences(&cluster);
    let response = cluster.run_json("retract chat --team a --wait fleet");
    assert_eq!(list_sequences(&cluster), sequences.map(|sequence| sequence + 1));
    assert_eq!((&response["kept_ids"], &response["live_count"]), (&json!([shared_id]), &json!(0)));
    assert_eq!(response["contribution_ids"].as_array().unwrap().len(), 5);
    assert_eq!(list_states(&cluster, [&replaced_id, &staged_id]), ["retracted"; 2]);
    assert_eq!(list_states(&cluster, live_ids.each_ref()), ["retracted"; 3]);
    assert_eq!(list_states(&cluster, [&shared_id, &other_id]), ["live"; 2]);
    cluster.write_checkpoint("delta.safetensors", 4.0);
    assert_command_fails(
        &mut cluster.build_team_command("a", "push chat delta.safetensors --resubmit"),
        "only an admin may resubmit",
    );
    cluster.run_json("pool policy chat --block a");
    assert_eq!(
        cluster.run_json("retract chat --team b --wait fleet")["kept_ids"],
        json!([shared_id])
    );
    assert_eq!(list_states(&cluster, [&shared_id, &other_id]), ["inactive", "retracted"]);
    for (id, expected_count) in [(&shared_id, 2), (&other_id, 1), (&live_ids[0], 1)] {
        let audit = cluster.run_json(&format!("audit chat --action retract --contribution {id}"));
        assert_eq!(audit["writes"].as_array().unwrap().len(), expected_count, "{audit}");
    }
}

#[test]
fn a_retraction_keeps_the_contribution_of_a_suspended_team() {
    let cluster = TestCluster::start_with_pool();
    let id = cluster.push_as_team("a", 2.0, "--slot run");
    cluster.run_json("pool policy chat --block a");
    cluster.run_json("deactivate chat --team a --wait fleet");
    cluster.push_as_team("b", 2.0, "--stage");
    assert_eq!(cluster.run_json("retract chat --team b --wait fleet")["kept_ids"], json!([id]));
    cluster.run_json(&format!("activate chat {id} --wait fleet"));
    assert_eq!(list_states(&cluster, [&id]), ["live"]);
}

#[test]
fn an_admins_deactivation_restricts_a_shared_contribution_that_leaves_the_model() {
    let cluster = TestCluster::start_with_pool();
    let id = cluster.push_as_team("a", 2.0, "--slot run");
    cluster.push_as_team("b", 2.0, "--stage");
    let response = cluster.run_json("deactivate chat --team a --wait fleet");
    assert_eq!(response["contribution_ids"], json!([id]));
    let mut activation = cluster.build_team_command("a", &format!("activate chat {id}"));
    assert_command_fails(&mut activation, "only an admin");
}

#[test]
fn the_audit_lists_a_deactivation_only_for_the_revision_that_it_restricted() {
    let cluster = TestCluster::start_with_pool();
    let first_id = cluster.push_as_team("a", 2.0, "");
    run_command(
        &mut cluster.build_team_command("a", &format!("retract chat {first_id} --wait fleet")),
    );
    let second_id = cluster.push_as_team("a", 2.0, "--stage --resubmit");
    cluster.run_json("deactivate chat --team a");
    for (id, expected_count) in [(first_id, 0), (second_id, 1)] {
        let audit =
            cluster.run_json(&format!("audit chat --action deactivate --contribution {id}"));
        assert_eq!(audit["writes"].as_array().unwrap().len(), expected_count, "{audit}");
    }
}

#[test]
fn a_repeated_retraction_lists_the_same_copies() {
    let cluster = TestCluster::start_with_pool();
    cluster.push_as_team("a", 2.0, "");
    for command in ["pin chat paper", "pool fork chat copy", "pool fork chat round-2 --fold"] {
        cluster.run_json(command);
    }
    for _ in 0..2 {
        let response = cluster.run_json("retract chat --team a");
        assert_eq!(
            [&response["kept_in"][0]["name"], &response["live_in"], &response["folded_into"]],
            [&json!("paper"), &json!(["copy"]), &json!(["round-2"])]
        );
    }
}

#[test]
fn an_admins_deactivation_lists_a_shared_contribution_that_is_not_live_as_kept() {
    let cluster = TestCluster::start_with_pool();
    let [shared_id, live_id] =
        [2.0, 3.0].map(|value| cluster.push_as_team("a", value, "--slot run"));
    cluster.push_as_team("b", 2.0, "--stage");
    let response = cluster.run_json("deactivate chat --team a");
    assert_eq!(
        (&response["contribution_ids"], &response["kept_ids"]),
        (&json!([live_id]), &json!([shared_id]))
    );
}

#[test]
fn an_admins_deactivation_reports_writes_that_follow_its_plan() {
    let cluster = TestCluster::start_with_pool();
    let (path, id) =
        ("/v1/pools/chat/teams/a/deactivate", cluster.push_as_team("a", 2.0, "--stage"));
    let send_plan =
        |plan: &Value| send_request(cluster.build_request(0, &format!("POST {path}")).json(plan));
    let plan = cluster.get_json(0, path);
    run_command(&mut cluster.build_team_command("a", &format!("activate chat {id}")));
    let (status, response) = send_plan(&plan);
    assert_eq!(status, 409, "{response}");
    assert_eq!(cluster.run_json("deactivate chat --team a")["contribution_ids"], json!([id]));

    let shared_id = cluster.push_as_team("a", 3.0, "--stage");
    let plan = cluster.get_json(0, path);
    cluster.push_as_team("b", 3.0, "--stage");
    assert_eq!(send_plan(&plan).1["kept_ids"], json!([shared_id]));
}

#[test]
fn a_delayed_request_affects_no_later_write_of_the_team() {
    let cluster = TestCluster::start_with_pool();
    let send_plan = |action: &str, plan: &Value| {
        let (status, response) = send_request(
            cluster.build_request(0, &format!("POST /v1/pools/chat/teams/a/{action}")).json(plan),
        );
        assert_eq!(status, 200, "{response}");
        response
    };
    let [first_id, second_id] = [(2.0, "--slot run"), (3.0, "")]
        .map(|(value, flags)| cluster.push_as_team("a", value, flags));
    let [retraction, deactivation] = ["retract", "deactivate"]
        .map(|action| cluster.get_json(1, &format!("/v1/pools/chat/teams/a/{action}")));
    let later_id = cluster.push_as_team("a", 4.0, "--slot run");
    assert_eq!(send_plan("deactivate", &deactivation)["live_count"], 1);
    assert_eq!(
        list_states(&cluster, [&first_id, &second_id, &later_id]),
        ["replaced", "inactive", "live"]
    );
    cluster.run_json(&format!("activate chat {second_id}"));
    assert_eq!(send_plan("deactivate", &deactivation)["kept_ids"], json!([second_id]));

    assert_eq!(
        [(); 2].map(|()| send_plan("retract", &retraction)["duplicate"].clone()),
        [false, true]
    );
    assert_eq!(
        list_states(&cluster, [&first_id, &second_id, &later_id]),
        ["retracted", "retracted", "live"]
    );
    run_command(&mut cluster.build_team_command("a", "deactivate chat --team a --wait fleet"));
    cluster.wait_for_contribution_count(0);
}
