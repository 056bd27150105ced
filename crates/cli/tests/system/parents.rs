//! `push --parent`, and the refusal of a checkpoint that was trained from a merge.

use std::fs;

use mergemesh_types::Hash;
use safetensors::SafeTensors;
use serde_json::Value;

use crate::support::*;

/// Adds a pseudorandom multiple of 2^-10 to each element, so that sums are exact.
fn train_weights(start: &[f32], seed: u8) -> Vec<f32> {
    let draw_update = |index: usize| {
        (f32::from(Hash::hash_parts(&[&[seed], &index.to_le_bytes()]).0[0]) - 128.0) / 1024.0
    };
    start.iter().enumerate().map(|(index, value)| value + draw_update(index)).collect()
}

fn write_weights(cluster: &TestCluster, name: &str, weights: &[f32]) {
    fs::write(
        cluster.get_path(name),
        serialize_tensors(&[("bias", &[2], &[1.0; 2]), ("weight", &WEIGHT_SHAPE, weights)]),
    )
    .unwrap();
}

/// Pulls the latest version to the directory `name`, and returns its digest and its weights.
fn pull_weights(cluster: &TestCluster, name: &str) -> (String, Vec<f32>) {
    let pulled = cluster.run_json(&format!("pull chat --output {name}"));
    let bytes = fs::read(cluster.get_path(name).join("model.safetensors")).unwrap();
    let tensor = SafeTensors::deserialize(&bytes).unwrap().tensor("weight").unwrap();
    (
        get_text(&pulled["set_digest"]).to_owned(),
        tensor.data().as_chunks().0.iter().map(|&it| f32::from_le_bytes(it)).collect(),
    )
}

#[track_caller]
fn push_checkpoint(cluster: &TestCluster, team: &str, flags: &str) -> Value {
    let arguments = format!("push chat step.safetensors --checkpoint --wait fleet --json {flags}");
    serde_json::from_str(&run_command(&mut cluster.build_team_command(team, &arguments))).unwrap()
}

#[track_caller]
fn assert_push_fails(cluster: &TestCluster, arguments: &str, expected_text: &str) {
    assert_command_fails(
        &mut cluster.build_team_command("a", &format!("push chat {arguments}")),
        expected_text,
    );
}

/// Returns a cluster in which the teams `a` and `b` have a checkpoint in their slot `run`, and the
/// weights of those.
fn start_with_runs() -> (TestCluster, [Vec<f32>; 2]) {
    let (cluster, base) =
        (TestCluster::start_with_pool(), vec![1.0; WEIGHT_SHAPE.iter().product()]);
    let runs = [("a", 1), ("b", 2)].map(|(team, seed)| {
        let weights = train_weights(&base, seed);
        write_weights(&cluster, "step.safetensors", &weights);
        push_checkpoint(&cluster, team, "--slot run");
        weights
    });
    (cluster, runs)
}

#[test]
fn refuses_a_checkpoint_of_a_merge_that_is_no_longer_served() {
    let (cluster, [own, other]) = start_with_runs();
    let (digest, merged) = pull_weights(&cluster, "merged");
    assert_push_fails(&cluster, "merged --checkpoint", &digest);
    for (team, weights) in [("a", train_weights(&own, 3)), ("b", train_weights(&other, 4))] {
        write_weights(&cluster, "step.safetensors", &weights);
        push_checkpoint(&cluster, team, "--slot run");
    }
    // An F32 average has no rounding noise, so the training must be less than twice the other team's
    // half of the merge. This one is 1.9 times that.
    let trained = train_weights(&merged, 5).into_iter().zip(merged);
    write_weights(
        &cluster,
        "step.safetensors",
        &Vec::from_iter(trained.map(|(end, start)| start + 0.95 * (end - start))),
    );
    assert_push_fails(
        &cluster,
        "step.safetensors --checkpoint --slot next",
        &format!("{digest} or a similar one"),
    );
    push_checkpoint(&cluster, "a", "--slot next --force");
}

#[test]
fn the_base_as_parent_overrides_the_statistical_refusal() {
    let cluster = TestCluster::start_with_pool();
    let first = train_weights(&vec![1.0; WEIGHT_SHAPE.iter().product()], 1);
    write_weights(&cluster, "step.safetensors", &first);
    push_checkpoint(&cluster, "b", "");
    // A longer run from the base on the same data equals a continuation of the first.
    let longer = train_weights(&first, 2);
    write_weights(&cluster, "step.safetensors", &longer);
    assert_push_fails(&cluster, "step.safetensors --checkpoint", "pass --parent base");
    push_checkpoint(&cluster, "a", "--parent base");
    cluster.run_json("retract chat --team b --wait fleet");
    assert_eq!(pull_weights(&cluster, "merged").1, longer);
}

#[test]
fn subtracts_the_parent_and_keeps_the_runs_that_it_contains() {
    let (cluster, _) = start_with_runs();
    let (digest, merged) = pull_weights(&cluster, "merged");
    write_weights(&cluster, "step.safetensors", &train_weights(&merged, 3));
    for (flags, expected_text) in [
        (&*format!("--checkpoint --parent {digest} --slot run"), "push to a new slot"),
        (&format!("--checkpoint --parent {digest} --slot run --stage"), "push to a new slot"),
        ("--checkpoint --parent merged", &digest),
        ("--checkpoint --parent latest", "give its digest"),
        ("--checkpoint --parent base.safetensors", "that `pull` wrote"),
        ("--checkpoint --parent ./absent", "does not exist"),
        (&format!("--parent {digest}"), "needs --checkpoint"),
    ] {
        assert_push_fails(&cluster, &format!("step.safetensors {flags}"), expected_text);
    }
    let pushed = push_checkpoint(&cluster, "a", &format!("--parent {} --slot next", &digest[..12]));
    let update = serialize_tensors(&[(
        "weight",
        &WEIGHT_SHAPE,
        &train_weights(&vec![0.0; merged.len()], 3),
    )]);
    fs::write(cluster.get_path("update.safetensors"), update).unwrap();
    let entry = cluster.get_json(
        1,
        &format!("/v1/pools/chat/contributions/{}", get_text(&pushed["contribution_id"])),
    );
    assert_eq!(entry["parent"], digest);
    assert_eq!(
        cluster.run_json("push chat update.safetensors")["contribution_id"],
        pushed["contribution_id"]
    );

    // The directory provides the model, once a retraction has ended the version.
    cluster.run_json("retract chat --team b --wait fleet");
    write_weights(&cluster, "step.safetensors", &train_weights(&merged, 4));
    assert_eq!(
        push_checkpoint(&cluster, "a", &format!("--parent merged@{digest} --slot next"))["replaced"],
        pushed["contribution_id"]
    );

    let path = cluster.get_path("merged/model.safetensors");
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&path, bytes).unwrap();
    assert_push_fails(
        &cluster,
        &format!("step.safetensors --checkpoint --parent merged@{digest}"),
        "has changed since",
    );
}
