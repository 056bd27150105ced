//! The client commands and the offline merge.

use std::fs;

use mergemesh_types::Hash;
use safetensors::SafeTensors;
use serde_json::{Value, json};

use crate::support::*;

fn read_bias(model: &[u8]) -> f32 {
    let tensor = SafeTensors::deserialize(model).unwrap().tensor("bias").unwrap();
    f32::from_le_bytes(tensor.data()[..4].try_into().unwrap())
}

#[test]
fn pushes_lists_pulls_and_retracts() {
    let cluster = TestCluster::start_with_pool();
    cluster.write_checkpoint("a.safetensors", 4.0);
    cluster.write_checkpoint("b.safetensors", 8.0);
    let pushed = cluster.run_json("push chat a.safetensors --weight 3 --label lr=1e-4&数学");
    assert_eq!(pushed["duplicate"], false);
    assert_eq!(pushed["replicas"].as_array().unwrap().len(), 3);
    assert_eq!(cluster.run_json("push chat a.safetensors --weight 3")["duplicate"], true);
    assert_command_fails(
        &mut cluster.build_command("push chat a.safetensors --weight 2"),
        "conflict",
    );
    cluster.run_json("push chat b.safetensors");
    cluster.wait_for_contribution_count(2);

    let id = get_text(&pushed["contribution_id"]);
    let listing = run_command(&mut cluster.build_command("list chat"));
    let row = listing.lines().find(|line| line.starts_with(&id[..12])).unwrap();
    let cells: Vec<_> = row.split_whitespace().collect();
    assert_eq!(cells[1..6], ["live", "admin", "3", "0", "-"]);
    assert!(
        humantime::parse_rfc3339(cells[6]).is_ok() && cells[7..] == ["2048", "-", "lr=1e-4&数学"],
        "{row}"
    );

    let pulled = cluster.run_json("pull chat --output merged.safetensors");
    let model = fs::read(cluster.get_path("merged.safetensors")).unwrap();
    assert_eq!(pulled["model_hash"], json!(Hash::hash_bytes(&model)));
    assert_eq!(read_bias(&model), 1.0 + (3.0 * 4.0 + 8.0) / 4.0);

    assert_eq!(cluster.run_json(&format!("retract chat {}", &id[..8]))["contribution_id"], id);
    cluster.wait_for_contribution_count(1);
    cluster.run_json("pull chat --output models/chat");
    let model = fs::read(cluster.get_path("models/chat/model.safetensors")).unwrap();
    assert_eq!(read_bias(&model), 1.0 + 8.0);
}

#[test]
fn resubmits_retracted_bytes_only_on_request() {
    let cluster = TestCluster::start_with_pool();
    cluster.write_checkpoint("delta.safetensors", 2.0);
    for revision in 0..3 {
        let pushed = cluster.run_json("push chat delta.safetensors --resubmit");
        assert_eq!((&pushed["revision"], &pushed["duplicate"]), (&json!(revision), &json!(false)));
        let repeated = cluster.run_json("push chat delta.safetensors --resubmit");
        assert_eq!(repeated["contribution_id"], pushed["contribution_id"]);
        cluster.wait_for_contribution_count(1);

        cluster.run_json(&format!("retract chat {}", get_text(&pushed["contribution_id"])));
        let output = cluster.build_command("push chat delta.safetensors --json").output().unwrap();
        let body: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(
            (output.status.code(), get_text(&body["error"]["code"])),
            (Some(1), "retracted")
        );
        cluster.wait_for_contribution_count(0);
    }
}

#[test]
fn merges_offline_to_the_bytes_of_a_node() {
    let cluster = TestCluster::start();
    for (name, value) in [("base", 1.0), ("a", 0.1), ("b", -0.3), ("other", 5.0)] {
        cluster.write_checkpoint(name, value);
    }
    let recipe =
        "--strategy dare_ties --density 0.35 --lambda -0.7 --mask rotate --normalize false";
    cluster.run_json(&format!("pool create chat --base base {recipe}"));
    cluster.run_json("push chat a");
    let id = cluster.run_json("push chat b")["contribution_id"].clone();
    let assert_same_model = |merge_arguments: &str| {
        cluster.wait_for_contribution_count(2);
        let pulled = cluster.run_json(
            "pull chat --version latest --output pulled.safetensors --lockfile lock.json",
        );
        let merged =
            cluster.run_json(&format!("merge --base base --output merged {merge_arguments}"));
        for field in ["set_digest", "model_hash"] {
            assert_eq!(get_text(&merged[field]), get_text(&pulled[field]));
        }
        let read_file = |name| fs::read(cluster.get_path(name)).unwrap();
        assert!(read_file("merged") == read_file("pulled.safetensors"));
    };
    assert_same_model(&format!("{recipe} --threads 3 b a b"));
    for (flags, expected_text) in [
        ("--weights 1", "1 weights for 2"),
        ("--weights 1,0", "weight"),
        ("--spec-version 4", "version 4 is unknown"),
    ] {
        let arguments = format!("merge --base base --output rejected {recipe} {flags} a b");
        assert_command_fails(&mut cluster.build_command(&arguments), expected_text);
    }

    // A lockfile also carries revisions, which the flags cannot express.
    cluster.run_json(&format!("retract chat {}", get_text(&id)));
    cluster.wait_for_contribution_count(1);
    cluster.run_json("push chat b --resubmit --weight 0.3");
    assert_same_model("--lockfile lock.json b other a");
    assert_same_model("--lockfile lock.json --strategy dare_ties a b");

    for (arguments, expected_text) in [
        ("--base base a", "no delta file matches 1"),
        ("--base other a b", "lockfile's base"),
        ("--base base --density 0.5 a b", "contradict"),
        ("--base base --spec-version 1 a b", "spec version 1"),
        ("--base base --rounding nearest a b", "contradict"),
    ] {
        let arguments = format!("merge --lockfile lock.json --output rejected {arguments}");
        assert_command_fails(&mut cluster.build_command(&arguments), expected_text);
        assert!(!cluster.get_path("rejected").exists());
    }
}

#[test]
fn creates_lists_shows_and_deletes_pools() {
    let cluster = TestCluster::start_with_pool();
    let mut command = cluster.build_command("pool create chat --base base.safetensors");
    assert_command_fails(&mut command, "--strategy");
    assert_command_fails(command.args(["--strategy", "ties"]), "density");
    assert_command_fails(command.args(["--density", "0.5"]), "conflict");
    let created = cluster.run_json("pool create chat --base base.safetensors --strategy average");
    assert_eq!(created["duplicate"], true);

    let recipe_hash = get_text(&created["recipe_hash"]);
    assert_eq!(cluster.run_json("pool list")["pools"][0]["recipe_hash"], recipe_hash);
    let shown = cluster.run_json(&format!("pool show chat@{}", &recipe_hash[..6]));
    assert_eq!(shown["recipe"]["strategy"], "average");
    assert_eq!(shown["version"]["contribution_count"], 0);
    assert!(run_command(&mut cluster.build_command("pool show chat")).contains(recipe_hash));

    assert_eq!(cluster.run_json("pool delete chat")["recipe_hash"], recipe_hash);
    assert_eq!(cluster.run_json("pool list"), json!({"pools": []}));
    assert_command_fails(&mut cluster.build_command("pool show chat"), "pool_not_found");
}

#[test]
fn fails_over_for_reads_and_reports_a_refused_write() {
    let cluster = TestCluster::start_with_pool();
    let status = cluster.run_json("status");
    assert_eq!((&status["region"], &status["ready"]), (&json!("region-0"), &json!(true)));
    cluster.kill_node(0);
    wait_until_equal(|| cluster.run_json("status")["region"].clone(), json!("region-1"));
    cluster.run_json("pull chat --output merged.safetensors");

    cluster.write_checkpoint("delta.safetensors", 2.0);
    let mut command = cluster.build_command("push chat delta.safetensors --retry-timeout 0s");
    assert_command_fails(&mut command, "error: refused");
    assert_eq!(cluster.run_json("list chat")["contributions"], json!([]));
}
