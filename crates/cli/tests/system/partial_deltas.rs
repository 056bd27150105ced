//! Deltas that change a small part of the model.

use std::{fs, os::unix::fs::FileExt};

use crate::support::*;

/// The bytes that the node's process has passed to write calls.
fn read_written_size(cluster: &TestCluster) -> u64 {
    let text = fs::read_to_string(format!("/proc/{}/io", cluster.description["nodes"][0]["pid"]));
    text.unwrap().lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}

fn push_bias(cluster: &TestCluster, count: u64) {
    let delta = serialize_tensors(&[("bias", &[2], &[count as f32; 2])]);
    let request = cluster.build_request(0, "POST /v1/pools/chat/contributions");
    assert_eq!(send_request(request.body(delta)).0, 201);
    cluster.wait_for_contribution_count(count);
}

fn download_model(cluster: &TestCluster, node_index: usize) -> Option<Vec<u8>> {
    let response = cluster.build_request(node_index, "GET /v1/pools/chat/model").send().ok()?;
    Some(response.error_for_status().ok()?.bytes().ok()?.to_vec())
}

#[test]
fn unchanged_chunks_are_not_written_again_and_a_corrupt_one_is_repaired_once() {
    let cluster = TestCluster::start_with_pool();
    (1..=3).for_each(|count| push_bias(&cluster, count));
    let model_size = download_model(&cluster, 1).unwrap().len() as u64;
    // A version gets a new file while the one before the served model is not yet released.
    let written_sizes = (4..=8).map(|count| {
        let initial_size = read_written_size(&cluster);
        push_bias(&cluster, count);
        read_written_size(&cluster) - initial_size
    });
    assert!(written_sizes.min().unwrap() < model_size / 2);

    for entry in fs::read_dir(cluster.get_path("data/node-0/models")).unwrap() {
        let file = fs::File::options().write(true).open(entry.unwrap().path());
        file.into_iter().for_each(|file| file.write_all_at(&[0xff], model_size - 1).unwrap());
    }
    push_bias(&cluster, 9);
    let expected = download_model(&cluster, 1).unwrap();
    wait_until_equal(
        || download_model(&cluster, 0).inspect(|model| assert!(*model == expected)).is_some(),
        true,
    );
    for count in 10..=13 {
        push_bias(&cluster, count);
        assert!(download_model(&cluster, 0).unwrap() == download_model(&cluster, 1).unwrap());
    }
}
