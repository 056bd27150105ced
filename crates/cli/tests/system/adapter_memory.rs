//! The memory of a merge of many adapters.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::support::*;

const ADAPTER_COUNT: u64 = 64;
const MODULES: [&str; 4] = ["a.proj", "b.proj", "c.proj", "d.proj"];
const SHAPE: [usize; 2] = [8192, 256];
const RANK: usize = 64;
const VARIABLES: [(&str, &str); 2] =
    [("MERGEMESH_MERGE_MEMORY", "64"), ("MERGEMESH_MERGE_THREADS", "1")];

fn write_model(cluster: &TestCluster, path: &str, tensors: &[(String, [usize; 2])], value: f32) {
    let values = vec![value; SHAPE[0] * SHAPE[1]];
    let views = Vec::from_iter(
        tensors.iter().map(|(name, shape)| (&**name, &shape[..], &values[..shape[0] * shape[1]])),
    );
    fs::write(cluster.get_path(path), serialize_tensors(&views)).unwrap();
}

/// The factors of all adapters take 530 MiB.
#[test]
fn a_merge_does_not_keep_the_factors_of_every_adapter() {
    let cluster = TestCluster::start_with_variables(tempfile::tempdir().unwrap(), &VARIABLES);
    let weights = MODULES.map(|module| (format!("{module}.weight"), SHAPE));
    write_model(&cluster, "base.safetensors", &weights, 1.0);
    cluster.run_json("pool create chat --base base.safetensors --strategy average");
    fs::create_dir(cluster.get_path("adapter")).unwrap();
    let config = json!({"peft_type": "LORA", "r": RANK, "lora_alpha": RANK});
    fs::write(cluster.get_path("adapter/adapter_config.json"), config.to_string()).unwrap();
    let factors = MODULES.map(|module| {
        [("A", [RANK, SHAPE[1]]), ("B", [SHAPE[0], RANK])]
            .map(|(role, shape)| (format!("base_model.model.{module}.lora_{role}.weight"), shape))
    });
    for number in 1..=ADAPTER_COUNT {
        let (path, value) = ("adapter/adapter_model.safetensors", number as f32 / 4096.0);
        write_model(&cluster, path, factors.as_flattened(), value);
        cluster.run_json("push chat adapter");
    }
    cluster.wait_for_contribution_count(ADAPTER_COUNT);

    // Without its snapshot, the node reads every adapter in one merge.
    let TestCluster { mut process, directory, .. } = cluster;
    process.stop(Signal::TERM);
    fs::remove_dir_all(directory.path().join("data/node-0/pools")).unwrap();
    let cluster = TestCluster::start_with_variables(directory, &VARIABLES);
    cluster.wait_for_contribution_count(ADAPTER_COUNT);
    let peak_mib = cluster.read_peak_memory_mib(0);
    assert!(peak_mib < 300, "the peak memory is {peak_mib} MiB");
}
