//! Rollbacks and forks restore the slots that their version had.

use std::collections::BTreeMap;

use crate::support::*;

fn list_live_slots(cluster: &TestCluster, pool: &str) -> BTreeMap<String, Option<String>> {
    let listing = cluster.run_json(&format!("list {pool}"));
    let entries = listing["contributions"].as_array().unwrap().iter();
    (entries.filter(|entry| entry["state"] == "live"))
        .map(|it| (get_text(&it["contribution_id"]).into(), it["slot"].as_str().map(Into::into)))
        .collect()
}

fn get_served_digest(cluster: &TestCluster) -> String {
    get_text(&cluster.get_json(0, "/v1/pools/chat/version")["set_digest"]).to_owned()
}

#[test]
fn a_rollback_and_a_fork_restore_the_slots_of_a_digest_a_pin_a_channel_and_a_variant() {
    let cluster = TestCluster::start_with_pool();
    let first_id = cluster.push_as_team("a", 1.0, "--slot dev");
    let digest = get_served_digest(&cluster);
    cluster.run_json("pin chat in-dev");
    let staged_id = cluster.push_as_team("a", 2.0, "--slot other --stage");
    let path = format!("/v1/pools/chat/manifest?with={staged_id}");
    let variant_digest = get_text(&cluster.get_json(0, &path)["set_digest"]).to_owned();
    cluster.push_as_team("a", 3.0, "--slot dev");
    cluster.push_as_team("a", 1.0, "--slot release");
    cluster.push_as_team("a", 2.0, "--slot release");
    let check_version = |version: &str, expected: &[(&String, &str)]| {
        let expected: BTreeMap<_, _> =
            expected.iter().map(|(id, slot)| (id.to_string(), Some(slot.to_string()))).collect();
        let fork = format!("fork-{}", &version[..6]);
        cluster.run_json(&format!("pool fork chat {fork} --version {version} --wait fleet"));
        cluster.run_json(&format!("rollback chat {version} --wait fleet"));
        for pool in [&fork, "chat"] {
            assert_eq!(list_live_slots(&cluster, pool), expected, "{version} in {pool}");
        }
    };
    // Only node 0 has derived the variant.
    let request_line = format!("POST /v1/pools/chat/fork?name=remote&version={variant_digest}");
    assert_eq!(send_request(cluster.build_request(2, &request_line)).0, 201);
    let get_slot = || {
        cluster.get_json(2, &format!("/v1/pools/remote/contributions/{staged_id}"))["slot"].clone()
    };
    wait_until_equal(get_slot, "other".into());
    check_version(&variant_digest, &[(&first_id, "dev"), (&staged_id, "other")]);
    check_version(&digest, &[(&first_id, "dev")]);

    // The same digest now has another slot, and each name keeps its own.
    run_command(&mut cluster.build_team_command("a", &format!("deactivate chat {first_id}")));
    cluster.push_as_team("a", 1.0, "--slot release");
    assert_eq!(get_served_digest(&cluster), digest);
    cluster.run_json("promote chat production");
    check_version("in-dev", &[(&first_id, "dev")]);
    check_version("production", &[(&first_id, "release")]);
}

#[test]
fn a_rollback_restores_the_last_slots_of_a_digest() {
    let cluster = TestCluster::start_with_pool();
    let first_id = cluster.push_as_team("a", 1.0, "");
    cluster.push_as_team("a", 1.0, "--slot run");
    cluster.push_as_team("b", 1.0, "--slot trial");
    let arguments = format!("deactivate chat {first_id} --wait fleet");
    run_command(&mut cluster.build_team_command("b", &arguments));
    let digest = get_served_digest(&cluster);
    cluster.push_as_team("a", 2.0, "--slot run");
    cluster.run_json(&format!("rollback chat {digest} --wait fleet"));
    let last_id = cluster.push_as_team("a", 3.0, "--slot run");
    assert_eq!(list_live_slots(&cluster, "chat"), [(last_id, Some("run".into()))].into());
}
