//! Which team may retract and resubmit a contribution.

use std::process::Command;

use serde_json::Value;

use crate::support::*;

const PUSH: &str = "push chat delta.safetensors --force";

fn start_cluster() -> (TestCluster, [String; 2]) {
    let cluster = TestCluster::start_with_pool();
    cluster.write_checkpoint("delta.safetensors", 2.0);
    let tokens = ["vision", "speech"].map(|team| cluster.create_token(team, "write"));
    (cluster, tokens)
}

fn build_team_command(cluster: &TestCluster, token: &str, arguments: &str) -> Command {
    let mut command = cluster.build_command(arguments);
    command.env("MERGEMESH_TOKEN", token).arg("--json");
    command
}

/// Returns the contribution id that the command prints.
fn run_as_team(cluster: &TestCluster, token: &str, arguments: &str) -> String {
    let output = run_command(&mut build_team_command(cluster, token, arguments));
    get_text(&serde_json::from_str::<Value>(&output).unwrap()["contribution_id"]).to_owned()
}

#[test]
fn pushing_the_same_bytes_gives_no_right_to_retract() {
    let (cluster, [owner, other]) = start_cluster();
    let id = run_as_team(&cluster, &owner, PUSH);
    assert_eq!(run_as_team(&cluster, &other, PUSH), id);
    let retract = format!("retract chat {id}");
    assert_command_fails(&mut build_team_command(&cluster, &other, &retract), "team \"vision\"");
    cluster.wait_for_contribution_count(1);
    run_as_team(&cluster, &owner, &retract);
    cluster.wait_for_contribution_count(0);
}

#[test]
fn only_an_admin_resubmits_what_an_admin_retracted() {
    let (cluster, tokens) = start_cluster();
    // The admin is of the owner's team, so only the role distinguishes the two.
    let (admin, resubmit) = (cluster.create_token("vision", "admin"), format!("{PUSH} --resubmit"));
    let id = run_as_team(&cluster, &tokens[0], PUSH);
    run_as_team(&cluster, &admin, &format!("retract chat {id}"));
    for token in &tokens {
        assert_command_fails(&mut build_team_command(&cluster, token, &resubmit), "only an admin");
    }
    let id = run_as_team(&cluster, &admin, &resubmit);
    run_as_team(&cluster, &tokens[0], &format!("retract chat {id}"));
    run_as_team(&cluster, &tokens[0], &resubmit);
    cluster.wait_for_contribution_count(1);
}

#[test]
fn an_admins_resubmission_keeps_the_team_and_the_label() {
    let (cluster, [owner, _]) = start_cluster();
    let id = run_as_team(&cluster, &owner, &format!("{PUSH} --label run-7"));
    cluster.run_json(&format!("retract chat {id}"));
    let id =
        run_as_team(&cluster, cluster.get_admin_token(), &format!("{PUSH} --resubmit --weight 2"));
    let entry = cluster.get_json(0, &format!("/v1/pools/chat/contributions/{id}"));
    assert_eq!([&entry["team"], &entry["label"]].map(get_text), ["vision", "run-7"]);
    run_as_team(&cluster, &owner, &format!("retract chat {id}"));
}
