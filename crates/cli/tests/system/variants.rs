//! `pull --with` and `--without`, edited lockfiles, and pulls that transfer nothing.

use std::{fs, os::unix::fs::MetadataExt};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::*;

fn push_delta(cluster: &TestCluster, value: f32, flags: &str) -> String {
    cluster.write_checkpoint("delta.safetensors", value);
    let pushed = cluster.run_json(&format!("push chat delta.safetensors {flags}"));
    get_text(&pushed["contribution_id"]).to_owned()
}

/// Returns the set digest and the model's bytes.
fn pull_model(cluster: &TestCluster, flags: &str) -> (Value, Vec<u8>) {
    let pulled = cluster.run_json(&format!("pull chat --output pulled.safetensors {flags}"));
    (pulled["set_digest"].clone(), fs::read(cluster.get_path("pulled.safetensors")).unwrap())
}

#[test]
fn derives_the_version_that_a_retraction_would_publish() {
    let cluster = TestCluster::start_with_pool();
    let ids = [2.0, 4.0, 16.0].map(|value| push_delta(&cluster, value, "--wait fleet"));
    let latest = pull_model(&cluster, "");
    let variant = pull_model(&cluster, &format!("--without {} --lockfile lock.json", &ids[0][..8]));
    assert!(variant.0 != latest.0 && pull_model(&cluster, "") == latest);
    assert_eq!(cluster.run_json("log chat")["versions"][0]["set_digest"], latest.0);
    let flags = format!("--version {} --with {}", get_text(&variant.0), ids[0]);
    assert!(pull_model(&cluster, &flags) == latest);

    // The restart empties every cache, and then no history has the variant.
    let mut cluster = cluster;
    cluster.process.stop(Signal::TERM);
    fs::remove_dir_all(cluster.get_path("data/node-0/history")).unwrap();
    let cluster = TestCluster::start_in(cluster.directory);
    assert!(pull_model(&cluster, "--lockfile lock.json") == variant);

    let build_request =
        |query: String| cluster.build_request(1, &format!("GET /v1/pools/chat/model?{query}"));
    let ([first, second, third], unknown) = (&ids, "0".repeat(64));
    let response = build_request(format!("without={first},{second},{third}")).send().unwrap();
    assert!(
        response.bytes().unwrap()
            == pull_model(&cluster, &format!("--without {first},{second} --without {third}")).1
    );
    assert_error(build_request(format!("without={unknown}")), 404, "not_observed", &unknown);
    assert_error(
        build_request(format!("with={first}&without={first}")),
        422,
        "invalid_parameter",
        first,
    );
    assert_error(build_request(format!("with={first},x")), 422, "invalid_parameter", "with");

    cluster.run_json(&format!("retract chat {first} --wait fleet"));
    assert!(pull_model(&cluster, "") == variant);
    assert_error(build_request(format!("with={first}")), 409, "retracted", first);
    let origin = get_text(&latest.0);
    assert_error(
        build_request(format!("version={origin}&without={second}")),
        410,
        "version_gone",
        first,
    );
    assert!(pull_model(&cluster, &format!("--version {origin} --without {first}")) == variant);
}

#[test]
fn refuses_a_lockfile_whose_content_was_edited() {
    let cluster = TestCluster::start_with_pool();
    [2.0, 4.0].iter().for_each(|value| drop(push_delta(&cluster, *value, "--wait fleet")));
    pull_model(&cluster, "--lockfile lock.json");
    let path = cluster.get_path("lock.json");
    let locked: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let entries = &locked["contributions"];
    let first_id = get_text(&entries[0]["contribution_id"]);
    for (pointer, value, expected_text) in [
        ("/contributions", json!([entries[1]]), format!("lacks contribution {first_id}")),
        ("/contributions/0/weight", json!(3), format!("{first_id} with weight 3")),
        ("/recipe/strategy", json!("ties"), "has recipe".to_owned()),
    ] {
        let mut edited = locked.clone();
        *edited.pointer_mut(pointer).unwrap() = value;
        fs::write(&path, edited.to_string()).unwrap();
        let mut command = cluster.build_command("pull chat --output unused --lockfile lock.json");
        assert_command_fails(&mut command, &expected_text);
        assert!(!cluster.get_path("unused").exists());
    }
}

#[test]
fn updates_an_output_whose_name_is_too_long_for_a_sidecar_suffix() {
    let cluster = TestCluster::start_with_pool();
    let name = format!("{}.safetensors", "m".repeat(230));
    for value in [2.0, 4.0] {
        push_delta(&cluster, value, "--slot math --wait fleet");
        cluster.run_json(&format!("pull chat --output {name}"));
        assert!(fs::read(cluster.get_path(&name)).unwrap() == pull_model(&cluster, "").1);
    }
}

#[test]
fn transfers_a_model_only_if_the_output_has_other_bytes() {
    let cluster = TestCluster::start_with_pool();
    let path = cluster.get_path("pulled.safetensors");
    let expected = pull_model(&cluster, "");
    let inode = fs::metadata(&path).unwrap().ino();
    for flags in ["", "--lockfile lock.json", "--lockfile lock.json"] {
        assert!(pull_model(&cluster, flags) == expected);
        assert_eq!(fs::metadata(&path).unwrap().ino(), inode);
    }
    let metrics = cluster.build_request(0, "GET /metrics").send().unwrap().text().unwrap();
    assert!(
        metrics.contains(r#"_count{method="GET",route="/v1/pools/{pool}/model",status="304"} 3"#)
    );

    fs::write(&path, vec![0; expected.1.len()]).unwrap();
    assert!(pull_model(&cluster, "") == expected);
}

#[test]
fn derives_the_version_that_an_activation_would_publish() {
    let cluster = TestCluster::start_with_pool();
    let other_id = push_delta(&cluster, 8.0, "");
    let first_id = push_delta(&cluster, 2.0, "--slot math --weight 3 --wait fleet");
    cluster.wait_for_contribution_count(2);
    let first = pull_model(&cluster, "");
    let second_id = push_delta(&cluster, 4.0, "--slot math --stage");
    let staged = pull_model(&cluster, &format!("--with {second_id}"));
    assert!(staged != first && pull_model(&cluster, "") == first);
    let flags = format!("pull chat --output unused --with {first_id},{second_id}");
    assert_command_fails(&mut cluster.build_command(&flags), "of one slot");

    cluster.run_json(&format!("activate chat {second_id} --wait fleet"));
    assert!(pull_model(&cluster, "") == staged);
    assert!(pull_model(&cluster, &format!("--with {first_id}")) == first);
    let flags = format!("--version {} --with {second_id}", get_text(&first.0));
    assert!(pull_model(&cluster, &flags) == staged);
    cluster.run_json(&format!("deactivate chat {other_id} --wait fleet"));
    assert!(pull_model(&cluster, &format!("--with {other_id} --with {first_id}")) == first);

    let variant = pull_model(&cluster, &format!("--with {first_id}"));
    cluster.run_json(&format!("promote chat trial --version {}", get_text(&variant.0)));
    assert!(crate::versions::download_model(&cluster, 2, "trial") == variant.1);
}

#[test]
fn displaces_the_contribution_that_the_origin_has_in_the_slot() {
    let cluster = TestCluster::start_with_pool();
    for (value, slot) in [(2.0, "last"), (2.0, "best"), (4.0, "last")] {
        push_delta(&cluster, value, &format!("--slot {slot} --wait fleet"));
    }
    cluster.run_json("pin chat release");
    let staged_id = push_delta(&cluster, 16.0, "--slot last --stage");
    push_delta(&cluster, 4.0, "--slot best --wait fleet");
    let variant = pull_model(&cluster, &format!("--version release --with {staged_id}"));

    cluster.run_json("rollback chat release --wait fleet");
    cluster.run_json(&format!("activate chat {staged_id} --wait fleet"));
    assert_eq!(variant.0, pull_model(&cluster, "").0);
}

#[test]
fn displaces_a_retracted_contribution_that_has_had_two_slots() {
    let cluster = TestCluster::start_with_pool();
    push_delta(&cluster, 2.0, "--wait fleet");
    let retracted_id = push_delta(&cluster, 2.0, "--slot run --wait fleet");
    cluster.run_json("pin chat release");
    let successor_id = push_delta(&cluster, 4.0, "--slot run --wait fleet");
    cluster.run_json(&format!("retract chat {retracted_id} --wait fleet"));
    let variant = pull_model(&cluster, &format!("--version release --with {successor_id}"));
    assert_eq!(variant.0, pull_model(&cluster, "").0);
}

#[test]
fn refuses_a_variant_whose_weight_overflows() {
    let cluster = TestCluster::start_with_pool();
    let id = push_delta(&cluster, 1e13, "--force --wait fleet");
    let request_line = format!("GET /v1/pools/chat/manifest?with={id}&with_weights=1000000");
    assert_error(cluster.build_request(0, &request_line), 422, "invalid_parameter", "weight");
}

#[test]
fn promotes_a_variant_that_no_cache_has_through_another_node() {
    let mut cluster = TestCluster::start_with_pool();
    let ids = [2.0, 4.0].map(|value| push_delta(&cluster, value, "--wait fleet"));
    let (set_digest, model) = pull_model(&cluster, &format!("--without {}", ids[0]));
    cluster.process.stop(Signal::TERM);
    let cluster = TestCluster::start_in(cluster.directory);
    let (set_digest, url) = (get_text(&set_digest), cluster.get_url(2));
    cluster.run_json(&format!("promote chat trial --version {set_digest} --url {url}"));
    assert!(crate::versions::download_model(&cluster, 1, "trial") == model);
}

#[test]
fn derives_the_bytes_of_a_pool_with_another_recipe() {
    let cluster = TestCluster::start_with_pool();
    let ids = [2.0, -4.0, 16.0].map(|value| push_delta(&cluster, value, "--wait fleet"));
    let latest = pull_model(&cluster, "");
    assert!(pull_model(&cluster, "--strategy average") == latest);
    for (name, flags) in [("dare", "--strategy dare_ties --density 0.5"), ("half", "--lambda 0.5")]
    {
        let derived = pull_model(&cluster, &format!("{flags} --lockfile lock.json"));
        assert!(derived.1 != latest.1 && pull_model(&cluster, "") == latest);
        assert!(pull_model(&cluster, "--lockfile lock.json") == derived);
        let set_digest = get_text(&derived.0);
        for command in ["pin chat trial", "promote chat trial"] {
            let mut command = cluster.build_command(&format!("{command} --version {set_digest}"));
            assert_command_fails(&mut command, "version_not_found");
        }
        cluster.run_json(&format!("pool fork chat {name} {flags}"));
        let get_digest =
            || cluster.get_json(0, &format!("/v1/pools/{name}/version"))["set_digest"].clone();
        wait_until_equal(get_digest, derived.0);
        cluster.run_json(&format!("pull {name} --output fork.safetensors"));
        assert!(fs::read(cluster.get_path("fork.safetensors")).unwrap() == derived.1);
    }
    let mut command = cluster.build_command("pull chat --output unused --strategy ties");
    assert_command_fails(&mut command, "density");
    cluster.run_json(&format!("retract chat {} --wait fleet", ids[0]));
    let mut command = cluster.build_command("pull chat --output unused --lockfile lock.json");
    assert_command_fails(&mut command, "version_gone");
}

#[test]
fn names_the_team_and_label_of_an_input_that_a_lockfile_needs() {
    let cluster = TestCluster::start_with_pool();
    push_delta(&cluster, 2.0, "--label math-step-500");
    push_delta(&cluster, 4.0, "--label code --wait fleet");
    cluster.wait_for_contribution_count(2);
    pull_model(&cluster, "--lockfile lock.json");
    let arguments =
        "merge --base base.safetensors --lockfile lock.json --output out delta.safetensors";
    assert_command_fails(
        &mut cluster.build_command(arguments),
        r#"team "admin" with label "math-step-500""#,
    );
}
