//! `pull` transfers only what changed, and a node never fetches a model that it has.

use std::{fs, os::unix::fs::FileExt};

use safetensors::{Dtype, tensor::TensorView};
use serde_json::Value;

use crate::{support::*, versions::download_model};

/// Of each float tensor. The model has 4.8 MB, which is more than one batch of chunks.
const LENGTH: usize = 600_001;
const FLOAT_NAMES: [&str; 3] = ["bf16", "f16", "f32"];

/// Starts a cluster whose pool `chat` has tensors of every kind of dtype.
pub fn start_with_mixed_pool() -> TestCluster {
    let cluster = TestCluster::start();
    let create_bytes = |size: usize| -> Vec<u8> {
        // These bytes give finite values of moderate size in every dtype.
        (0..size).map(|index| 0x34 + ((index * index) >> 5) as u8 % 8).collect()
    };
    let tensors = [
        ("bf16", Dtype::BF16, LENGTH),
        ("f16", Dtype::F16, LENGTH),
        ("f32", Dtype::F32, LENGTH),
        ("positions", Dtype::I64, 101),
        ("codes", Dtype::U8, 33),
    ]
    .map(|(name, dtype, length)| (name, dtype, length, create_bytes(length * dtype.bitsize() / 8)));
    let views = tensors.iter().map(|(name, dtype, length, bytes)| {
        (name, TensorView::new(*dtype, vec![*length], bytes).unwrap())
    });
    fs::write(cluster.get_path("base.safetensors"), safetensors::serialize(views, None).unwrap())
        .unwrap();
    cluster.run_json("pool create chat --base base.safetensors --strategy task_arithmetic");
    cluster.wait_for_contribution_count(0);
    cluster
}

/// Adds a delta that changes one element in 50, and returns its id and the new set digest.
pub fn push_sparse_delta(cluster: &TestCluster, seed: usize) -> (String, String) {
    let values: Vec<f32> = (0..LENGTH)
        .map(|index| if index % 50 == seed % 50 { 0.001 * seed as f32 } else { 0.0 })
        .collect();
    let delta = serialize_tensors(&FLOAT_NAMES.map(|name| (name, &[LENGTH][..], &values[..])));
    fs::write(cluster.get_path("delta.safetensors"), delta).unwrap();
    let pushed = cluster.run_json("push chat delta.safetensors --force --wait fleet");
    let served = cluster.get_json(NODE_COUNT - 1, "/v1/pools/chat/version");
    (get_text(&pushed["contribution_id"]).to_owned(), get_text(&served["set_digest"]).to_owned())
}

pub fn count_encodings(cluster: &TestCluster) -> u64 {
    let metrics = cluster.build_request(0, "GET /metrics").send().unwrap().text().unwrap();
    let value =
        metrics.lines().find_map(|line| line.strip_prefix("mergemesh_patch_encodings_total "));
    value.unwrap().parse().unwrap()
}

/// Pulls from node 0 into `NAME.safetensors`, and compares that with another node's model.
#[track_caller]
fn pull_model(cluster: &TestCluster, name: &str, flags: &str) -> Value {
    let result = cluster.run_json(&format!("pull chat --output {name}.safetensors {flags}"));
    let expected = download_model(cluster, 1, get_text(&result["set_digest"]));
    assert!(fs::read(cluster.get_path(&format!("{name}.safetensors"))).unwrap() == expected);
    result
}

#[track_caller]
pub fn assert_patched(result: &Value) {
    let [size, transferred_size] =
        ["size", "transferred_size"].map(|key| result[key].as_u64().unwrap());
    assert!(result["patched"] == true && transferred_size < size / 5, "{result}");
}

#[test]
fn readers_at_different_versions_share_one_patch_for_each_version() {
    let cluster = start_with_mixed_pool();
    for name in ["prompt", "late", "locked"] {
        assert_eq!(pull_model(&cluster, name, "")["patched"], false);
    }
    for seed in 1..=3 {
        push_sparse_delta(&cluster, seed);
        assert_patched(&pull_model(&cluster, "prompt", ""));
        assert_patched(&pull_model(&cluster, "locked", "--version latest --lockfile lock.json"));
    }
    assert_patched(&pull_model(&cluster, "late", ""));
    assert_eq!(count_encodings(&cluster), 3);

    // Versions that nobody pulls cost nothing.
    push_sparse_delta(&cluster, 4);
    assert_patched(&pull_model(&cluster, "prompt", ""));
    (5..=7).for_each(|seed| drop(push_sparse_delta(&cluster, seed)));
    assert_patched(&pull_model(&cluster, "prompt", ""));
    assert_eq!(count_encodings(&cluster), 5);
    assert_eq!(pull_model(&cluster, "prompt", "")["transferred_size"], 0);
}

#[test]
fn sends_a_patch_from_a_retracted_version_only_to_a_reader_that_proves_to_have_it() {
    let cluster = start_with_mixed_pool();
    ["early", "prompt"].iter().for_each(|name| drop(pull_model(&cluster, name, "")));
    let (contribution_id, _) = push_sparse_delta(&cluster, 1);
    let gone = pull_model(&cluster, "prompt", "");
    assert_patched(&gone);
    push_sparse_delta(&cluster, 2);
    cluster.run_json(&format!("retract chat {contribution_id} --wait fleet"));
    let gone_hash = get_text(&gone["model_hash"]);
    let send_request = |headers: &[(&str, &str)]| {
        let request = cluster.build_request(0, "GET /v1/pools/chat/model");
        let request = request
            .header("a-im", "mergemesh-patch")
            .header("if-none-match", format!("\"{gone_hash}\""));
        headers
            .iter()
            .fold(request, |request, (name, value)| request.header(*name, *value))
            .send()
            .unwrap()
    };
    let digest_header = ("x-reference-digest", get_text(&gone["set_digest"]));
    let assert_refusals = || {
        assert_eq!(send_request(&[]).status(), 200);
        let challenge = send_request(&[digest_header]);
        assert_eq!(challenge.status(), 204);
        for proof in [gone_hash, challenge.headers()["x-patch-nonce"].to_str().unwrap()] {
            assert_eq!(send_request(&[digest_header, ("x-patch-proof", proof)]).status(), 200);
        }
    };
    assert_refusals();
    let entries = fs::read_dir(cluster.get_path("data/node-0/models")).unwrap();
    let names: Vec<_> = entries.map(|entry| entry.unwrap().file_name()).collect();
    assert!(!names.iter().any(|name| name.to_string_lossy().starts_with("patch.")), "{names:?}");
    // This reader gets one new patch from its cached model, instead of the chain.
    assert_patched(&pull_model(&cluster, "early", ""));
    assert_eq!(count_encodings(&cluster), 2);

    fs::copy(cluster.get_path("prompt.safetensors"), cluster.get_path("copy.safetensors")).unwrap();
    ["prompt", "copy"].iter().for_each(|name| assert_patched(&pull_model(&cluster, name, "")));
    assert_eq!(count_encodings(&cluster), 3);
    assert_refusals();
}

#[test]
fn any_node_sends_a_patch_from_a_version_that_was_pulled_elsewhere() {
    let cluster = start_with_mixed_pool();
    push_sparse_delta(&cluster, 1);
    let pull_from =
        |index| pull_model(&cluster, "model", &format!("--url {}", cluster.get_url(index)));
    pull_from(2);
    for seed in 2..=3 {
        push_sparse_delta(&cluster, seed);
    }
    assert_patched(&pull_from(0));
    assert_eq!(count_encodings(&cluster), 1);
    // From now on, node 0 also encodes the versions that the reader gets from another node.
    push_sparse_delta(&cluster, 4);
    wait_until_equal(|| count_encodings(&cluster), 2);
    assert_patched(&pull_from(2));
    push_sparse_delta(&cluster, 5);
    assert_patched(&pull_from(0));
    assert_eq!(count_encodings(&cluster), 3);
}

#[test]
fn patches_between_channels_pins_and_digests() {
    let cluster = start_with_mixed_pool();
    let (contribution_id, first_digest) = push_sparse_delta(&cluster, 1);
    cluster.run_json("pin chat paper");
    push_sparse_delta(&cluster, 2);
    cluster.run_json("promote chat production");
    pull_model(&cluster, "model", "--version production");
    let (_, third_digest) = push_sparse_delta(&cluster, 3);
    push_sparse_delta(&cluster, 4);
    cluster.run_json("promote chat production");
    push_sparse_delta(&cluster, 5);
    let variant = format!("latest --without {contribution_id}");
    for version in ["production", "paper", "latest", &third_digest, &first_digest, &variant] {
        assert_patched(&pull_model(&cluster, "model", &format!("--version {version}")));
    }
}

#[test]
fn downloads_the_whole_model_where_no_patch_applies() {
    let cluster = start_with_mixed_pool();
    pull_model(&cluster, "edited", "");
    let old_hash = cluster.get_json(0, "/v1/pools/chat/version")["model_hash"].clone();
    push_sparse_delta(&cluster, 1);
    let file = fs::File::options().write(true).open(cluster.get_path("edited.safetensors"));
    file.unwrap().write_all_at(b"edit", 3_000_000).unwrap();
    assert_eq!(pull_model(&cluster, "edited", "")["patched"], false);

    let get_status = |reference_hash: &Value, accepted_encoding: &str| {
        let request =
            cluster.build_request(0, "GET /v1/pools/chat/model").header("a-im", accepted_encoding);
        request.header("if-none-match", reference_hash.to_string()).send().unwrap().status()
    };
    assert_eq!(get_status(&old_hash, "gzip, mergemesh-patch"), 226);
    assert_eq!(get_status(&old_hash, "gzip"), 200);
    let base_hash = &cluster.get_json(0, "/v1/pools/chat")["recipe"]["base_payload_hash"];
    assert_eq!(get_status(base_hash, "mergemesh-patch"), 200);
}

#[test]
fn a_pin_or_a_promotion_of_the_served_version_moves_no_model_bytes() {
    let cluster = start_with_mixed_pool();
    let count_received_bytes = || -> u64 {
        let get_count =
            |index| cluster.get_json(index, "/v1/status")["bytes_received"]["payload"].as_u64();
        (0..NODE_COUNT).map(|index| get_count(index).unwrap()).sum()
    };
    let mut models = Vec::new();
    for (seed, command, name) in [(1, "pin", "paper"), (2, "promote", "production")] {
        push_sparse_delta(&cluster, seed);
        let first_count = count_received_bytes();
        cluster.run_json(&format!("{command} chat {name}"));
        models.push((name, download_model(&cluster, 0, "latest")));
        let moved_size = count_received_bytes() - first_count;
        assert!(moved_size < 100_000, "{command} moved {moved_size} bytes");
    }
    // Later merges reuse model files, and a restart deletes them. Neither may affect a pin.
    (3..=6).for_each(|seed| drop(push_sparse_delta(&cluster, seed)));
    let TestCluster { process, directory, .. } = cluster;
    drop(process);
    let cluster = TestCluster::start_in(directory);
    for (name, model) in models {
        assert!((0..NODE_COUNT).all(|index| download_model(&cluster, index, name) == model));
    }
}
