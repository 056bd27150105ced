//! Encoded payloads: one contribution in every form, hostile encodings, damaged files and bases.

use std::{fs, os::unix::fs::FileExt, path::PathBuf, sync::Arc};

use mergemesh_codec::{Base, Codec, Container, EncodeOptions, StreamEncoder, compute_sample_hash};
use mergemesh_tensor::{Ingest, IngestLimits, Layout, canonicalize};
use mergemesh_types::Hash;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

const PUSH: &str = "POST /v1/pools/chat/contributions";
/// A difference of this many elements has several chunks.
pub const SHAPE: [usize; 2] = [1024, 1024];

pub fn serialize_canonical(values: &[f32]) -> Vec<u8> {
    let file = serialize_tensors(&[("weight", &SHAPE, values)]);
    canonicalize(Ingest::for_base(IngestLimits::default()), &file).unwrap()
}

/// A base, and a fine-tune that differs from it by some units in the last place.
struct Models {
    base: Vec<u8>,
    checkpoint: Vec<u8>,
    delta: Vec<u8>,
}

fn generate_models(seed: u64) -> Models {
    let rng = &mut StdRng::seed_from_u64(seed);
    let base: Vec<f32> = (0..SHAPE[0] * SHAPE[1]).map(|_| rng.random_range(0.01..1.0)).collect();
    let change_value = |value: &f32| f32::from_bits(value.to_bits() + rng.random_range(0..64));
    let checkpoint: Vec<f32> = base.iter().map(change_value).collect();
    let delta: Vec<f32> = checkpoint.iter().zip(&base).map(|(new, old)| new - old).collect();
    let [base, checkpoint, delta] =
        [base, checkpoint, delta].map(|values| serialize_canonical(&values));
    Models { base, checkpoint, delta }
}

fn encode_with_hash(
    canonical: &Vec<u8>,
    base: Option<&Vec<u8>>,
    codec: Codec,
    hash: Hash,
) -> Vec<u8> {
    let open_base =
        |base: &Vec<u8>| Base::open(Hash::hash_bytes(base), Arc::new(base.clone())).unwrap();
    let options = EncodeOptions { base: base.map(open_base), codec, ..EncodeOptions::default() };
    let layout = Arc::new(Layout::read(canonical).unwrap());
    let mut encoder = StreamEncoder::new(layout, &options, Vec::new()).unwrap();
    encoder.write_at(0, canonical).unwrap();
    encoder.finish(hash).unwrap()
}

pub fn encode_delta(canonical: &Vec<u8>, base: Option<&Vec<u8>>) -> Vec<u8> {
    encode_with_hash(canonical, base, Codec::default(), Hash::hash_bytes(canonical))
}

pub fn create_pool(cluster: &TestCluster, name: &str, base: &[u8]) {
    fs::write(cluster.get_path("base.safetensors"), base).unwrap();
    cluster.run_json(&format!(
        "pool create {name} --base base.safetensors --strategy ties --density 0.5"
    ));
}

fn start_cluster(models: &Models) -> TestCluster {
    let cluster = TestCluster::start();
    create_pool(&cluster, "chat", &models.base);
    cluster.wait_for_contribution_count(0);
    cluster
}

#[track_caller]
pub fn push_body(
    cluster: &TestCluster,
    node_index: usize,
    request_line: &str,
    body: Vec<u8>,
) -> Value {
    let (status, pushed) = send_request(cluster.build_request(node_index, request_line).body(body));
    assert!(matches!(status, 200 | 201), "{pushed}");
    pushed
}

/// Lists the node's final files whose own hash, or whose payload's hash, is that of `canonical`.
fn list_stored_files(cluster: &TestCluster, node_index: usize, canonical: &[u8]) -> Vec<PathBuf> {
    let hash = Hash::hash_bytes(canonical).to_string();
    let entries = fs::read_dir(cluster.get_path(&format!("data/node-{node_index}/payloads")));
    let has_payload = |path: &PathBuf| {
        let parts: Vec<_> = path.file_name().unwrap().to_str().unwrap().split('.').collect();
        *parts.get(3).unwrap_or(&parts[0]) == hash
    };
    entries.unwrap().map(|entry| entry.unwrap().path()).filter(has_payload).collect()
}

/// Returns `None` if the download fails or breaks off.
pub fn download_payload(
    cluster: &TestCluster,
    node_index: usize,
    canonical: &[u8],
) -> Option<Vec<u8>> {
    let request_line = format!("GET /v1/payloads/{}", Hash::hash_bytes(canonical));
    let response = cluster.build_request(node_index, &request_line).send().ok()?;
    Some(response.error_for_status().ok()?.bytes().ok()?.to_vec())
}

#[track_caller]
pub fn wait_for_payload(cluster: &TestCluster, node_index: usize, canonical: &[u8]) {
    let is_served =
        || download_payload(cluster, node_index, canonical).as_deref() == Some(canonical);
    wait_until_equal(is_served, true);
}

pub fn compute_offline_hash(cluster: &TestCluster, base: &[u8], delta: &[u8]) -> Value {
    fs::write(cluster.get_path("offline-base"), base).unwrap();
    fs::write(cluster.get_path("offline-delta"), delta).unwrap();
    let merge = "merge --base offline-base --strategy ties --density 0.5 --output offline offline-delta --force";
    cluster.run_json(merge)["model_hash"].clone()
}

#[track_caller]
pub fn wait_for_model(cluster: &TestCluster, pool: &str, expected: &Value) {
    let path = format!("/v1/pools/{pool}/version");
    let get_hashes =
        || std::array::from_fn(|index| cluster.get_json(index, &path)["model_hash"].clone());
    wait_until_equal(get_hashes, [(); NODE_COUNT].map(|()| expected.clone()));
}

#[test]
fn every_encoding_gives_the_same_id_model_and_download() {
    let cluster = TestCluster::start();
    let encoders: [fn(&Models) -> Vec<u8>; 5] = [
        |models| models.delta.clone(),
        |models| encode_delta(&models.delta, Some(&models.base)),
        |models| encode_delta(&models.delta, None),
        |Models { base, delta, .. }| {
            encode_with_hash(delta, Some(base), Codec::BitPacking, Hash::hash_bytes(delta))
        },
        |Models { delta, .. }| {
            encode_with_hash(delta, None, Codec::ZstdPlanes, Hash::hash_bytes(delta))
        },
    ];
    // Each encoding is once the one that the fleet stores, and the others are its duplicates.
    for first in 0..encoders.len() {
        let (models, pool) = (generate_models(first as u64), format!("pool-{first}"));
        create_pool(&cluster, &pool, &models.base);
        let expected_hash = compute_offline_hash(&cluster, &models.base, &models.delta);
        let request_line = format!("POST /v1/pools/{pool}/contributions");
        let pushed = push_body(&cluster, 0, &request_line, encoders[first](&models));
        assert_eq!(pushed["payload_hash"], Hash::hash_bytes(&models.delta).to_string());
        wait_for_model(&cluster, &pool, &expected_hash);
        for (index, encode) in encoders.iter().enumerate() {
            let duplicate = push_body(&cluster, index % NODE_COUNT, &request_line, encode(&models));
            assert_eq!(duplicate["contribution_id"], pushed["contribution_id"]);
            assert_eq!(duplicate["duplicate"], true);
        }
        fs::write(cluster.get_path("tuned"), &models.checkpoint).unwrap();
        let converted = cluster.run_json(&format!("push {pool} tuned --checkpoint"));
        assert_eq!(converted["contribution_id"], pushed["contribution_id"]);
        for node_index in 0..NODE_COUNT {
            wait_for_payload(&cluster, node_index, &models.delta);
            wait_until_equal(|| list_stored_files(&cluster, node_index, &models.delta).len(), 1);
        }
    }
}

#[test]
fn stores_a_plain_upload_encoded_only_if_it_shrinks() {
    let models = generate_models(1);
    let (cluster, dense_delta) = (start_cluster(&models), generate_models(2).base);
    for (delta, is_compact) in [(&models.delta, true), (&dense_delta, false)] {
        push_body(&cluster, 0, PUSH, delta.clone());
        for node_index in 0..NODE_COUNT {
            let stored = fs::read(&list_stored_files(&cluster, node_index, delta)[0]).unwrap();
            assert!(if is_compact {
                stored.len() < delta.len() / 4
            } else {
                stored.starts_with(delta)
            });
        }
        let request =
            cluster.build_request(1, &format!("GET /v1/payloads/{}", Hash::hash_bytes(delta)));
        let part = request.header("Range", "bytes=262001-700002").send().unwrap().bytes().unwrap();
        assert!(part == delta[262_001..=700_002]);
    }
}

#[test]
fn a_bad_encoding_is_refused_and_leaves_nothing() {
    let (models, other) = (generate_models(1), generate_models(2));
    let cluster = start_cluster(&models);
    let valid = encode_delta(&models.delta, Some(&models.base));
    let mut flipped = valid.clone();
    flipped[valid.len() / 2] ^= 4;
    let encode_constant =
        |value| encode_delta(&serialize_canonical(&vec![value; SHAPE[0] * SHAPE[1]]), None);
    let oversized = serialize_tensors(&[("weight", &[2048, 1024], &vec![1.0; 2048 * 1024])]);
    let oversized = canonicalize(Ingest::for_base(IngestLimits::default()), &oversized).unwrap();
    let cases = [
        (
            encode_with_hash(&models.delta, None, Codec::default(), Hash([7; 32])),
            "claims the payload hash",
        ),
        (valid[..valid.len() - 100].to_vec(), "truncated"),
        (valid[..30].to_vec(), "ends within its header"),
        (flipped, "frame"),
        ([&valid[..], &models.delta].concat(), "bytes that its header allows"),
        (encode_delta(&other.delta, Some(&other.base)), "another base"),
        (encode_delta(&oversized, None), "has shape [2048, 1024]"),
        (encode_constant(f32::NAN), "holds NaN"),
        (encode_constant(0.0), "zero"),
    ];
    let take_snapshot = |index| {
        let files = fs::read_dir(cluster.get_path(&format!("data/node-{index}/payloads"))).unwrap();
        (files.count(), cluster.get_json(index, "/v1/status")["record_root"].clone())
    };
    let snapshots: [_; NODE_COUNT] = std::array::from_fn(take_snapshot);
    for (body, message_part) in cases {
        assert_error(
            cluster.build_request(0, PUSH).body(body),
            422,
            "invalid_payload",
            message_part,
        );
    }
    wait_until_equal(|| std::array::from_fn(take_snapshot), snapshots);
    assert_eq!(push_body(&cluster, 0, PUSH, valid)["duplicate"], false);
}

#[test]
fn a_hash_replaces_the_upload_only_for_the_team_that_pushed_it() {
    let cluster = TestCluster::start_with_pool();
    cluster.run_json("pool create other --base base.safetensors --strategy task_arithmetic");
    let [own_token, other_token] =
        ["vision", "speech"].map(|team| cluster.create_token(team, "write"));
    cluster.write_checkpoint("delta.safetensors", 1e14);
    let push = format!("push chat delta.safetensors --force --token {own_token}");
    let (pushed, repeated) = (cluster.run_json(&push), cluster.run_json(&push));
    assert!(pushed["uploaded_size"].as_u64() > Some(0));
    assert_eq!((&repeated["uploaded_size"], &repeated["duplicate"]), (&0.into(), &true.into()));
    assert_eq!(repeated["replicas"].as_array().unwrap().len(), NODE_COUNT);

    let push_hash = |pool: &str, query: &str, token: &str| {
        let hash = get_text(&pushed["payload_hash"]);
        let request_line =
            format!("POST /v1/pools/{pool}/contributions?duplicate_of={hash}{query}");
        cluster.build_anonymous_request(1, &request_line).bearer_auth(token)
    };
    assert_error(push_hash("chat", "", &other_token), 404, "not_found", "without duplicate_of");
    assert_error(push_hash("other", "", &own_token), 404, "not_found", "without duplicate_of");
    // The values are checked against a weight that no earlier push had.
    assert_error(
        push_hash("chat", "&slot=run&weight=100000", &own_token),
        422,
        "invalid_payload",
        "2^60",
    );
    cluster.run_json(&format!("retract chat {}", get_text(&pushed["contribution_id"])));
    assert_error(push_hash("chat", "&revision=next", &own_token), 404, "not_found", "duplicate_of");
}

#[test]
fn a_large_duplicate_is_recognized_by_its_sample_and_a_similar_payload_is_not() {
    let models = generate_models(1);
    let cluster = start_cluster(&models);
    let find_duplicate = |token: &str| {
        let (size, hash) = (models.delta.len(), compute_sample_hash(&models.delta).unwrap());
        let request_line = format!("GET /v1/pools/chat/duplicates?size={size}&sample_hash={hash}");
        send_request(cluster.build_anonymous_request(1, &request_line).bearer_auth(token)).1
    };
    assert_eq!(find_duplicate(cluster.get_admin_token())["may_exist"], false);
    let pushed = push_body(&cluster, 0, PUSH, models.delta.clone());
    assert_eq!(find_duplicate(cluster.get_admin_token())["may_exist"], true);
    assert_eq!(find_duplicate(&cluster.create_token("other", "write"))["may_exist"], false);

    fs::write(cluster.get_path("tuned"), &models.checkpoint).unwrap();
    let repeated = cluster.run_json("push chat tuned --checkpoint");
    assert_eq!(repeated["contribution_id"], pushed["contribution_id"]);
    assert_eq!(repeated["uploaded_size"], 0);
    assert_eq!(repeated["replicas"].as_array().unwrap().len(), NODE_COUNT);

    // The sample lacks the second chunk.
    let mut similar = models.delta.clone();
    similar[300_000] ^= 1;
    fs::write(cluster.get_path("similar"), &similar).unwrap();
    let other = cluster.run_json("push chat similar");
    assert_eq!(other["payload_hash"], Hash::hash_bytes(&similar).to_string());
}

#[test]
fn a_wrong_copy_of_the_base_is_refused_or_replaced_before_a_node_accepts_its_upload() {
    let models = generate_models(1);
    let cluster = start_cluster(&models);
    // No frame refers to the copy, since a delta of this checkpoint is smaller without the base.
    let (mut wrong_base, values) = (models.base.clone(), vec![0.5; SHAPE[0] * SHAPE[1]]);
    wrong_base[300_000..].copy_from_slice(&serialize_canonical(&values)[300_000..]);
    let mut checkpoint = wrong_base.clone();
    checkpoint[400_002] ^= 1;
    fs::write(cluster.get_path("wrong-base"), &wrong_base).unwrap();
    fs::write(cluster.get_path("wrong-tuned"), checkpoint).unwrap();
    let mut command = cluster.build_command("push chat wrong-tuned --checkpoint --base wrong-base");
    assert_command_fails(&mut command, "that of the pool's base is");
    assert_eq!(cluster.get_json(0, "/v1/pools/chat")["live_count"], 0);

    let directory = cluster.get_path("cache/bases");
    let cached_path = directory.join(format!("{}.safetensors", Hash::hash_bytes(&models.base)));
    fs::create_dir_all(&directory).unwrap();
    fs::write(&cached_path, &wrong_base).unwrap();
    fs::write(cluster.get_path("tuned"), &models.checkpoint).unwrap();
    let mut command = cluster.build_command("push chat tuned --checkpoint --force");
    let output = run_command(command.env("MERGEMESH_CACHE_DIR", cluster.get_path("cache")));
    assert!(output.contains(&Hash::hash_bytes(&models.delta).to_string()), "{output}");
    assert!(fs::read(cached_path).unwrap() == models.base);
    assert_eq!(cluster.get_json(0, "/v1/pools/chat")["live_count"], 1);
}

#[test]
fn a_stored_scan_survives_a_restart_is_replaced_if_damaged_and_goes_with_its_payload() {
    let models = generate_models(1);
    let mut cluster = start_cluster(&models);
    let read_scans = |cluster: &TestCluster, node_index: usize| -> Vec<_> {
        let entries = fs::read_dir(cluster.get_path(&format!("data/node-{node_index}/scans")));
        let read_scan = |path: PathBuf| Some((path.metadata().ok()?.modified().ok()?, path));
        let paths = entries.unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_none()).filter_map(read_scan).collect()
    };
    let count_scans =
        |cluster: &TestCluster| [0, 1, 2].map(|index| read_scans(cluster, index).len());
    // No merge reads a staged contribution, so its scan is that of the verification.
    fs::write(cluster.get_path("tuned"), &models.checkpoint).unwrap();
    let pushed = cluster.run_json("push chat tuned --checkpoint --stage");
    let id = get_text(&pushed["contribution_id"]);
    assert_eq!(count_scans(&cluster), [1; NODE_COUNT]);
    let scans = [0, 1, 2].map(|index| read_scans(&cluster, index));

    cluster.process.stop(Signal::INT);
    let (damaged_path, intact) = (&scans[2][0].1, fs::read(&scans[2][0].1).unwrap());
    let mut damaged = intact.clone();
    damaged[10] ^= 1;
    fs::write(damaged_path, damaged).unwrap();
    let cluster = TestCluster::start_in(cluster.directory);
    cluster.run_json(&format!("activate chat {id}"));
    wait_for_model(&cluster, "chat", &compute_offline_hash(&cluster, &models.base, &models.delta));
    assert_eq!([0, 1].map(|index| read_scans(&cluster, index)), scans[..2]);
    assert_eq!(fs::read(damaged_path).unwrap(), intact);

    cluster.run_json(&format!("retract chat {id}"));
    let count_files = |index| {
        fs::read_dir(cluster.get_path(&format!("data/node-{index}/scans"))).unwrap().count()
    };
    wait_until_equal(|| [0, 1, 2].map(count_files), [0; NODE_COUNT]);
}

/// Returns how many payloads the node has verified by `method` since its start.
fn count_verified_payloads(cluster: &TestCluster, node_index: usize, method: &str) -> u64 {
    let metrics = cluster.build_request(node_index, "GET /metrics").send().unwrap().text().unwrap();
    assert!(metrics.lines().any(|line| line == "mergemesh_binding_conflicts_total 0"), "{metrics}");
    let prefix = format!("mergemesh_verified_payloads_total{{method=\"{method}\"}} ");
    metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

#[test]
fn a_node_that_is_no_replica_takes_a_binding_and_still_detects_flipped_bits() {
    const LARGE_NODE_COUNT: usize = 10;
    let models = generate_models(1);
    let mut cluster = TestCluster::start_nodes(tempfile::tempdir().unwrap(), LARGE_NODE_COUNT, &[]);
    create_pool(&cluster, "chat", &models.base);
    let expected_hash = compute_offline_hash(&cluster, &models.base, &models.delta);
    let wait_for_models = |cluster: &TestCluster| {
        for index in 0..LARGE_NODE_COUNT {
            let get_hash =
                || cluster.get_json(index, "/v1/pools/chat/version")["model_hash"].clone();
            wait_until_equal(get_hash, expected_hash.clone());
        }
    };
    for index in 0..LARGE_NODE_COUNT {
        wait_for_payload(&cluster, index, &models.base);
    }
    fs::write(cluster.get_path("tuned"), &models.checkpoint).unwrap();
    cluster.run_json("push chat tuned --checkpoint");
    wait_for_models(&cluster);
    // A loaded machine adds replicas, so the count of the others is not fixed.
    let is_bound = |index: &usize| count_verified_payloads(&cluster, *index, "decoding") == 0;
    let node_index = (0..LARGE_NODE_COUNT).find(is_bound).unwrap();
    assert_eq!(count_verified_payloads(&cluster, node_index, "binding"), 1);
    // The binding's file is written after its summary, which a merge's scan would have written again.
    let list_write_times = || {
        let entries = fs::read_dir(cluster.get_path(&format!("data/node-{node_index}/scans")));
        let mut paths = Vec::from_iter(entries.unwrap().map(|entry| entry.unwrap().path()));
        paths.retain(|path| path.with_extension("binding").exists());
        paths.sort();
        Vec::from_iter(paths.iter().map(|path| path.metadata().unwrap().modified().unwrap()))
    };
    wait_until_equal(|| list_write_times().len(), 2);
    assert!(list_write_times().is_sorted());

    for canonical in [&models.delta, &models.base] {
        wait_until_equal(|| list_stored_files(&cluster, node_index, canonical).len(), 1);
        let path = list_stored_files(&cluster, node_index, canonical).remove(0);
        let intact = fs::read(&path).unwrap();
        flip_bit(&path);
        wait_for_payload(&cluster, node_index, &models.delta);
        wait_until_equal(|| fs::read(&path).is_ok_and(|bytes| bytes == intact), true);
    }

    let count_durable = |index| list_stored_files(&cluster, index, &models.delta).len();
    wait_until_equal(|| (0..LARGE_NODE_COUNT).map(count_durable).sum(), LARGE_NODE_COUNT);
    cluster.process.stop(Signal::INT);
    for name in ["payloads", "scans"] {
        fs::remove_dir_all(cluster.get_path(&format!("data/node-{node_index}/{name}"))).unwrap();
    }
    let cluster = TestCluster::start_nodes(cluster.directory, LARGE_NODE_COUNT, &[]);
    wait_for_models(&cluster);
    for index in 0..LARGE_NODE_COUNT {
        let counts =
            ["decoding", "binding"].map(|method| count_verified_payloads(&cluster, index, method));
        assert_eq!(counts, [0, u64::from(index == node_index)], "node {index}");
    }
}

/// In a base, the bit is in an exponent, on which a decoded difference depends.
fn flip_bit(path: &PathBuf) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, 300_003).unwrap();
    file.write_all_at(&[byte[0] ^ 0x40], 300_003).unwrap();
}

#[test]
fn repairs_a_damaged_encoding_from_another_one_and_a_damaged_base_alone() {
    let models = generate_models(1);
    // No upload replaces an intact file, so node 0 gets its encoding from another cluster.
    let [(_other, other_path), (cluster, path)] = [None, Some(&models.base)].map(|base| {
        let mut cluster = start_cluster(&models);
        push_body(&cluster, 0, PUSH, encode_delta(&models.delta, base));
        cluster.process.stop(Signal::INT);
        let path = list_stored_files(&cluster, 0, &models.delta).remove(0);
        (cluster, path)
    });
    fs::copy(&other_path, path.with_file_name(other_path.file_name().unwrap())).unwrap();
    fs::remove_file(path).unwrap();
    let cluster = TestCluster::start_in(cluster.directory);
    (0..NODE_COUNT).for_each(|index| wait_for_payload(&cluster, index, &models.delta));
    let list_files = |node_index, canonical| list_stored_files(&cluster, node_index, canonical);
    wait_until_equal(|| list_files(0, &models.delta).len(), 1);
    let stored_size =
        |node_index| Some(list_files(node_index, &models.delta).first()?.metadata().ok()?.len());
    assert_ne!(stored_size(0), stored_size(1));

    // No other node has this encoding.
    flip_bit(&list_files(0, &models.delta)[0]);
    wait_for_payload(&cluster, 0, &models.delta);
    wait_until_equal(|| (list_files(0, &models.delta).len(), stored_size(0)), (1, stored_size(1)));

    let (base_path, payload_paths) =
        (list_files(1, &models.base).remove(0), list_files(1, &models.delta));
    flip_bit(&base_path);
    wait_for_payload(&cluster, 1, &models.delta);
    assert!(download_payload(&cluster, 1, &models.base) == Some(models.base.clone()));
    assert_eq!(list_files(1, &models.delta), payload_paths);
    let metrics = cluster.build_request(1, "GET /metrics").send().unwrap().text().unwrap();
    assert!(metrics.lines().any(|line| line == "mergemesh_corrupt_files_total 1"), "{metrics}");
}

#[test]
fn an_encoding_keeps_its_base_for_another_pool_after_a_purge_and_for_a_wiped_node() {
    let (models, other_base) = (generate_models(1), generate_models(2).base);
    let mut cluster = start_cluster(&models);
    create_pool(&cluster, "other", &other_base);
    // Each node keeps the difference from the base of `chat`.
    push_body(&cluster, 0, PUSH, encode_delta(&models.delta, Some(&models.base)));
    push_body(&cluster, 0, "POST /v1/pools/other/contributions", encode_delta(&models.delta, None));
    wait_until_equal(|| list_stored_files(&cluster, 0, &models.delta).len(), 1);
    // Its deletion shows that the purge has been collected.
    let other_delta = generate_models(3).base;
    push_body(&cluster, 0, PUSH, other_delta.clone());
    cluster.run_json("pool delete chat --purge");
    let count_files = |cluster: &TestCluster, canonical: &[u8]| -> usize {
        (0..NODE_COUNT).map(|index| list_stored_files(cluster, index, canonical).len()).sum()
    };
    wait_until_equal(|| count_files(&cluster, &other_delta), 0);

    cluster.process.stop(Signal::INT);
    fs::remove_dir_all(cluster.get_path("data/node-2/payloads")).unwrap();
    let cluster = TestCluster::start_in(cluster.directory);
    wait_for_model(&cluster, "other", &compute_offline_hash(&cluster, &other_base, &models.delta));
    // The purged base may be gone by now, since a node stores the delta without it within 5 s.
    wait_until_equal(|| count_files(&cluster, &models.delta), NODE_COUNT);

    let page = cluster.get_json(0, "/v1/pools/other/contributions");
    cluster.run_json(&format!(
        "retract other {}",
        get_text(&page["contributions"][0]["contribution_id"])
    ));
    wait_until_equal(|| count_files(&cluster, &models.delta), 0);
    // The other nodes keep a file without a record for a minute after their start.
    wait_until_equal(|| list_stored_files(&cluster, 2, &models.base).len(), 0);
}

#[test]
fn a_delta_that_equals_its_base_never_replaces_that_base() {
    let (cluster, base) = (TestCluster::start(), generate_models(1).base);
    create_pool(&cluster, "self", &base);
    let encoded = encode_delta(&base, Some(&base));
    assert!(Container::read(&encoded).unwrap().get_base_hash().is_some());
    push_body(&cluster, 0, "POST /v1/pools/self/contributions?force=true", encoded);
    wait_for_model(&cluster, "self", &compute_offline_hash(&cluster, &base, &base));
    for path in list_stored_files(&cluster, 0, &base) {
        assert!(fs::read(path).unwrap().starts_with(&base));
    }
}

#[test]
fn a_large_push_uses_four_connections_and_its_refusal_names_the_cause() {
    let (cluster, shape) = (TestCluster::start(), [2048, 1024]);
    let rng = &mut StdRng::seed_from_u64(1);
    let mut values: Vec<f32> = (0..2 << 20).map(|_| rng.random_range(-1.0..1.0)).collect();
    create_pool(&cluster, "chat", &serialize_tensors(&[("weight", &shape, &vec![9.0; 2 << 20])]));
    cluster.wait_for_contribution_count(0);
    let write_delta = |values: &[f32]| {
        let file = serialize_tensors(&[("weight", &shape, values)]);
        fs::write(cluster.get_path("delta.safetensors"), &file).unwrap();
        Hash::hash_bytes(&canonicalize(Ingest::for_base(IngestLimits::default()), &file).unwrap())
    };
    let push =
        format!("push chat delta.safetensors --force --slot run --url {}", cluster.get_url(0));

    let expected_hash = write_delta(&values).to_string();
    assert_eq!(cluster.run_json(&push)["payload_hash"], expected_hash);
    let count_other_bodies = || {
        let metrics = cluster.build_request(0, "GET /metrics").send().unwrap().text().unwrap();
        let is_counter = |line: &&str| {
            ["_count{", "/v1/uploads/", "\"204\""].iter().all(|part| line.contains(part))
        };
        metrics.lines().find(is_counter).and_then(|line| line.rsplit(' ').next()?.parse().ok())
    };
    wait_until_equal(count_other_bodies, Some(3));

    values[1_900_000] = f32::NAN;
    write_delta(&values);
    assert_command_fails(&mut cluster.build_command(&push), "NaN");
}
