//! Large models, which a node keeps in memory while that has room.

use std::fs;

use serde_json::Value;

use crate::support::*;

/// With its header, the model is just large enough to stay in memory.
const ELEMENT_COUNT: usize = 16 << 20;

fn write_tensor(cluster: &TestCluster, name: &str, tensor_name: &str, values: &[f32]) {
    let bytes = serialize_tensors(&[(tensor_name, &[values.len()], values)]);
    fs::write(cluster.get_path(name), bytes).unwrap();
}

fn pull_model(cluster: &TestCluster, flags: &str) -> (Value, Vec<u8>) {
    let version = cluster.run_json(&format!("pull chat --output pulled {flags}"));
    let model = fs::read(cluster.get_path("pulled/model.safetensors")).unwrap();
    fs::remove_dir_all(cluster.get_path("pulled")).unwrap();
    (version["model_hash"].clone(), model)
}

/// Publishes five versions, of which the second is promoted. Returns whether any was on the disk.
fn publish_versions(merge_memory: &str) -> bool {
    let variables =
        [("MERGEMESH_MERGE_MEMORY", merge_memory), ("MERGEMESH_FORCE_SHARING", "false")];
    let cluster = TestCluster::start_with_variables(tempfile::tempdir().unwrap(), &variables);
    let large = vec![1.0; ELEMENT_COUNT];
    let base = serialize_tensors(&[("bias", &[2], &[1.0; 2]), ("large", &[ELEMENT_COUNT], &large)]);
    fs::write(cluster.get_path("base"), base).unwrap();
    cluster.run_json("pool create chat --base base --strategy average");
    write_tensor(&cluster, "delta-1", "large", &large);
    (2..=4).for_each(|index| {
        write_tensor(&cluster, &format!("delta-{index}"), "bias", &[index as f32; 2])
    });

    let (mut was_on_disk, mut promoted, mut names) = (false, None, String::new());
    for index in 1..=4 {
        cluster.run_json(&format!("push chat delta-{index} --wait fleet"));
        names += &format!(" delta-{index}");
        let merge = format!("merge --base base --strategy average --output offline --force{names}");
        let expected_hash = cluster.run_json(&merge)["model_hash"].clone();
        was_on_disk |= fs::read_dir(cluster.get_path("data/node-1/models")).unwrap().count() > 0;
        let pulled = pull_model(&cluster, "");
        assert_eq!(pulled.0, expected_hash);
        if index == 1 {
            cluster.run_json("promote chat production");
            promoted = Some(pulled);
        }
    }
    assert!(Some(pull_model(&cluster, "--version production")) == promoted);
    was_on_disk
}

#[test]
fn versions_stay_off_the_disk_and_a_promoted_one_survives_the_reuse_of_its_memory() {
    assert!(!publish_versions("400"));
}

#[test]
fn versions_alternate_between_memory_and_disk_if_only_one_fits() {
    assert!(publish_versions("100"));
}
