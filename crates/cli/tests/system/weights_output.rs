//! The files beside an output that names only the weights of a model directory.

use std::fs;

use serde_json::{Value, json};

use crate::{pull_output::read_visible_files, support::*};

fn write_file(cluster: &TestCluster, name: &str, content: impl AsRef<[u8]>) {
    fs::create_dir_all(cluster.get_path(name).parent().unwrap()).unwrap();
    fs::write(cluster.get_path(name), content).unwrap();
}

fn create_vector(name: &str, value: f32) -> Vec<u8> {
    serialize_tensors(&[(name, &[8], &[value; 8])])
}

/// Writes `base`, a sharded sentence-transformers model with a `Dense` module.
pub fn write_module_base(cluster: &TestCluster) {
    let shard_name = "model-00001-of-00001.safetensors";
    let modules = [("", "Transformer"), ("2_Dense", "Dense")].map(
        |(path, kind)| json!({"path": path, "type": format!("sentence_transformers.models.{kind}")}),
    );
    let index = json!({"weight_map": {"weight": shard_name}});
    write_file(cluster, &format!("base/{shard_name}"), create_vector("weight", 1.0));
    write_file(cluster, "base/model.safetensors.index.json", index.to_string());
    write_file(cluster, "base/modules.json", json!(modules).to_string());
    write_file(cluster, "base/config.json", r#"{"model_type": "bert"}"#);
    write_file(cluster, "base/2_Dense/config.json", "{}");
    write_file(cluster, "base/2_Dense/model.safetensors", create_vector("linear.bias", 1.0));
}

pub fn write_module_delta(cluster: &TestCluster, value: f32) {
    let delta = create_vector("2_Dense/model.safetensors:linear.bias", value);
    write_file(cluster, "delta.safetensors", delta);
}

#[test]
fn merge_does_not_overwrite_the_modules_of_its_base() {
    let cluster = TestCluster::start();
    write_module_base(&cluster);
    write_module_delta(&cluster, 2.0);
    let expected = read_visible_files(&cluster.get_path("base"));
    let arguments = "merge --base base --strategy average --force delta.safetensors --output base/model.safetensors";
    assert_command_fails(&mut cluster.build_command(arguments), "2_Dense/model.safetensors");
    assert!(read_visible_files(&cluster.get_path("base")) == expected);
}

#[test]
fn a_directory_pull_replaces_what_a_pull_of_the_weights_wrote_but_no_edited_config() {
    let cluster = TestCluster::start();
    write_module_base(&cluster);
    cluster.run_json("pool create chat --base base --strategy average");
    cluster.run_json("pull chat --output served");
    let pull_next_version = |value, output| {
        write_module_delta(&cluster, value);
        cluster.run_json("push chat delta.safetensors --force --wait fleet");
        cluster.run_json(&format!("pull chat --output {output}"));
    };
    pull_next_version(2.0, "served/model.safetensors");
    pull_next_version(3.0, "served");

    let config = fs::read_to_string(cluster.get_path("served/config.json")).unwrap();
    write_file(&cluster, "served/config.json", config.replace("bert", "edited"));
    pull_next_version(4.0, "served/model.safetensors");
    assert_command_fails(&mut cluster.build_command("pull chat --output served"), "config.json");
}

#[test]
fn the_mark_of_a_config_follows_its_weights() {
    let cluster = TestCluster::start();
    for (pool, config, weights_name) in [
        ("text", json!({"model_type": "llama"}), "model.safetensors"),
        (
            "image",
            json!({"_class_name": "UNet2DModel", "_diffusers_version": "0.30.0"}),
            "diffusion_pytorch_model.safetensors",
        ),
    ] {
        let base = format!("{pool}-base");
        write_file(&cluster, &format!("{base}/config.json"), config.to_string());
        write_file(&cluster, &format!("{base}/{weights_name}"), create_vector("weight", 1.0));
        write_file(&cluster, "delta.safetensors", create_vector("weight", 0.01));
        cluster.run_json(&format!("pool create {pool} --base {base} --strategy average"));
        cluster.run_json(&format!("pull {pool} --output {pool} --lockfile {pool}.lock"));
        cluster.run_json(&format!("push {pool} delta.safetensors --force --wait fleet"));
        for command in
            [format!("pull {pool}"), format!("merge --base {base} --lockfile {pool}.lock")]
        {
            let result = cluster.run_json(&format!("{command} --output {pool}/{weights_name}"));
            let config = fs::read(cluster.get_path(&format!("{pool}/config.json"))).unwrap();
            let config: Value = serde_json::from_slice(&config).unwrap();
            assert_eq!(config["_mergemesh_version"], result["set_digest"], "{command}");
        }
    }
}

#[test]
fn pull_refuses_a_directory_with_the_output_of_an_offline_merge() {
    let cluster = TestCluster::start_with_pool();
    cluster.write_checkpoint("offline.safetensors", 0.25);
    fs::create_dir(cluster.get_path("own")).unwrap();
    cluster.run_json(
        "merge --base base.safetensors --strategy average --force offline.safetensors --output own/model.safetensors",
    );
    let expected = read_visible_files(&cluster.get_path("own"));
    assert_command_fails(&mut cluster.build_command("pull chat --output own"), "did not write");
    assert!(read_visible_files(&cluster.get_path("own")) == expected);
    cluster.run_json("pull chat --output own/model.safetensors");
    cluster.run_json("pull chat --output own");
}

#[test]
fn the_output_cannot_be_the_lockfile() {
    let cluster = TestCluster::start_with_pool();
    cluster.run_json("pull chat --output pulled --lockfile lock.safetensors");
    let expected = fs::read(cluster.get_path("lock.safetensors")).unwrap();
    for command in ["merge --base base.safetensors", "pull chat"] {
        let arguments =
            format!("{command} --lockfile lock.safetensors --output ./lock.safetensors");
        assert_command_fails(&mut cluster.build_command(&arguments), "is also the lockfile");
        assert!(fs::read(cluster.get_path("lock.safetensors")).unwrap() == expected);
    }
}

#[test]
fn pull_writes_the_target_of_a_symlinked_lockfile() {
    let cluster = TestCluster::start_with_pool();
    let link_path = cluster.get_path("project/chat.lock");
    fs::create_dir(cluster.get_path("project")).unwrap();
    std::os::unix::fs::symlink("../common.lock", &link_path).unwrap();
    // The first pull creates the target, and the second replaces it.
    for (value, flags) in [(0.25, "--output pulled"), (0.5, "--output pulled --version latest")] {
        cluster.write_checkpoint("update.safetensors", value);
        cluster.run_json("push chat update.safetensors --force --wait fleet");
        let pulled = cluster.run_json(&format!("pull chat --lockfile project/chat.lock {flags}"));
        let lockfile: Value =
            serde_json::from_slice(&fs::read(cluster.get_path("common.lock")).unwrap()).unwrap();
        assert_eq!(lockfile["set_digest"], pulled["set_digest"]);
        assert!(link_path.is_symlink());
    }
}
