//! Models of half a node's memory, in local and in shared merges.

use std::{fs, io::Read};

use mergemesh_types::Hash;
use reqwest::blocking::Response;
use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

/// With its header, the model is just large enough to stay in memory.
const ELEMENT_COUNT: usize = 16 << 20;
const MODEL_SIZE: u64 = 4 * ELEMENT_COUNT as u64;

struct LargePool {
    cluster: TestCluster,
    variables: [(&'static str, &'static str); 2],
}

impl LargePool {
    fn start(memory_variable: (&'static str, &'static str), sharing: &'static str) -> Self {
        let values = vec![1.0; ELEMENT_COUNT];
        Self::start_with_base(&[("weight", &[ELEMENT_COUNT], &values)], memory_variable, sharing)
    }

    fn start_with_base(
        base: &[(&str, &[usize], &[f32])],
        memory_variable: (&'static str, &'static str),
        sharing: &'static str,
    ) -> Self {
        let variables = [memory_variable, ("MERGEMESH_FORCE_SHARING", sharing)];
        let cluster = TestCluster::start_with_variables(tempfile::tempdir().unwrap(), &variables);
        let pool = Self { cluster, variables };
        fs::write(pool.cluster.get_path("base"), serialize_tensors(base)).unwrap();
        pool.cluster.run_json("pool create chat --base base --strategy task_arithmetic");
        pool.cluster.wait_for_contribution_count(0);
        pool
    }

    fn start_with_room_for_one_model(sharing: &'static str) -> Self {
        Self::start(("MERGEMESH_MEMORY_LIMIT", "128"), sharing)
    }

    fn write_tensor(&self, name: &str, values: &[f32]) {
        let bytes = serialize_tensors(&[("weight", &[values.len()], values)]);
        fs::write(self.cluster.get_path(name), bytes).unwrap();
    }

    /// Pushes `delta-NUMBER`, which changes every chunk, and returns its contribution id.
    fn push_sparse_delta(&self, number: usize, flags: &str) -> String {
        let mut values = vec![0.0; ELEMENT_COUNT];
        values[number..].iter_mut().step_by(500).for_each(|value| *value = 0.25);
        self.push_delta(number, &values, flags)
    }

    fn push_delta(&self, number: usize, values: &[f32], flags: &str) -> String {
        self.write_tensor(&format!("delta-{number}"), values);
        let pushed = self.cluster.run_json(&format!("push chat delta-{number} --force {flags}"));
        get_text(&pushed["contribution_id"]).to_owned()
    }

    fn merge_offline(&self, numbers: impl IntoIterator<Item = usize>) -> Hash {
        let names = String::from_iter(numbers.into_iter().map(|it| format!(" delta-{it}")));
        let merge =
            format!("merge --base base --strategy task_arithmetic --output out --force{names}");
        get_text(&self.cluster.run_json(&merge)["model_hash"]).parse().unwrap()
    }

    fn get_version(&self) -> Value {
        self.cluster.get_json(0, "/v1/pools/chat/version")
    }

    /// The download stalls until it is read, since no socket buffers the model.
    fn start_download(&self, node_index: usize, version: &str) -> Response {
        let request_line = format!("GET /v1/pools/chat/model?version={version}");
        let request = self.cluster.build_request(node_index, &request_line);
        request.header("connection", "close").send().unwrap().error_for_status().unwrap()
    }

    fn count_model_files(&self, node_index: usize) -> usize {
        let path = self.cluster.get_path(&format!("data/node-{node_index}/models"));
        let names = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().file_name());
        let is_model =
            |(pool_id, number): (&str, &str)| pool_id != "patch" && number.parse::<u64>().is_ok();
        names.filter(|name| name.to_string_lossy().split_once('.').is_some_and(is_model)).count()
    }

    fn read_model_memory_size(&self, node_index: usize) -> u64 {
        let response = self.cluster.build_request(node_index, "GET /metrics").send().unwrap();
        let metrics = response.text().unwrap();
        let value = metrics.lines().find_map(|it| it.strip_prefix("mergemesh_model_memory_bytes "));
        value.unwrap().parse().unwrap()
    }

    #[track_caller]
    fn assert_served_from_memory(&self, expected_hash: Hash) {
        for node_index in 0..NODE_COUNT {
            assert_eq!(finish_download(self.start_download(node_index, "latest")), expected_hash);
            assert_eq!(self.count_model_files(node_index), 0);
        }
    }

    fn restart_nodes(mut self) -> Self {
        self.cluster.process.stop(Signal::TERM);
        self.cluster = TestCluster::start_with_variables(self.cluster.directory, &self.variables);
        self
    }
}

/// Returns the hash of the body, which must be the one that the response announced.
#[track_caller]
fn finish_download(mut response: Response) -> Hash {
    let mut bytes = Vec::new();
    response.read_to_end(&mut bytes).unwrap();
    let hash = Hash::hash_bytes(&bytes);
    assert_eq!(response.headers()["etag"], format!("\"{hash}\""));
    hash
}

fn check_versions_pins_and_restart(pool: LargePool) {
    let mut versions = Vec::new();
    for number in 1..=3 {
        pool.push_sparse_delta(number, "--wait fleet");
        let hash = pool.merge_offline(1..=number);
        pool.assert_served_from_memory(hash);
        versions.push((get_text(&pool.get_version()["set_digest"]).to_owned(), hash));
        if number == 1 {
            pool.cluster.run_json("promote chat production");
        }
    }
    pool.cluster.run_json(&format!("pin chat paper --version {}", versions[1].0));
    let pool = pool.restart_nodes();
    pool.cluster.wait_for_contribution_count(3);
    pool.assert_served_from_memory(versions[2].1);
    pool.push_sparse_delta(4, "--wait fleet");
    pool.assert_served_from_memory(pool.merge_offline(1..=4));
    for (name, (_, hash)) in ["production", "paper", &versions[2].0].into_iter().zip(&versions) {
        assert_eq!(finish_download(pool.start_download(1, name)), *hash, "{name}");
    }
}

#[test]
fn local_versions_need_no_file_and_pins_channels_and_earlier_ones_outlast_a_restart() {
    check_versions_pins_and_restart(LargePool::start_with_room_for_one_model("false"));
}

#[test]
fn shared_versions_need_no_file_and_pins_channels_and_earlier_ones_outlast_a_restart() {
    check_versions_pins_and_restart(LargePool::start_with_room_for_one_model("true"));
}

fn check_slow_downloads(sharing: &'static str) {
    let pool = LargePool::start_with_room_for_one_model(sharing);
    let mut downloads = Vec::new();
    for number in 1..=3 {
        downloads.extend([0, 0].map(|node_index| pool.start_download(node_index, "latest")));
        pool.push_sparse_delta(number, "--wait fleet");
    }
    pool.assert_served_from_memory(pool.merge_offline(1..=3));
    assert!(pool.read_model_memory_size(0) < MODEL_SIZE / 4 * 5);

    // No patch to this version is small, so it takes a file, and so may the earlier ones.
    let create_value =
        |index: usize| (index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as f32 / 3e6;
    pool.push_delta(4, &Vec::from_iter((0..ELEMENT_COUNT).map(create_value)), "--wait fleet");
    assert!(pool.count_model_files(0) > 0);
    downloads.push(pool.start_download(0, "latest"));
    pool.push_sparse_delta(5, "--wait fleet");
    assert_eq!(finish_download(pool.start_download(0, "latest")), pool.merge_offline(1..=5));

    let mut hashes: Vec<_> = downloads.into_iter().map(finish_download).collect();
    hashes.dedup();
    assert_eq!(hashes[1..], [1, 2, 4].map(|count| pool.merge_offline(1..=count)));
}

#[test]
fn slow_downloads_get_their_whole_versions_during_local_merges() {
    check_slow_downloads("false");
}

#[test]
fn slow_downloads_get_their_whole_versions_during_shared_merges() {
    check_slow_downloads("true");
}

/// Each retraction follows its push at once, so it cancels the merge or withdraws its result.
fn check_retractions(sharing: &'static str) {
    let pool = LargePool::start_with_room_for_one_model(sharing);
    pool.push_sparse_delta(1, "--wait fleet");
    let retracted_id = pool.push_sparse_delta(2, "--wait fleet");
    let (gone_version, download) = (pool.get_version(), pool.start_download(0, "latest"));
    pool.cluster.run_json(&format!("retract chat {retracted_id} --wait fleet"));
    let path = format!("/v1/pools/chat/model?version={}", get_text(&gone_version["set_digest"]));
    let request = pool.cluster.build_anonymous_request(0, &format!("GET {path}"));
    let request = request.bearer_auth(pool.cluster.create_token("other", "read"));
    assert_error(request, 410, "version_gone", &retracted_id[..8]);
    assert_eq!(finish_download(download), pool.merge_offline(1..=2));

    let hashes = std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for number in 3..=5 {
                let id = pool.push_sparse_delta(number, "");
                pool.cluster.run_json(&format!("retract chat {id} --wait fleet"));
            }
        });
        let mut hashes = Vec::new();
        while !writer.is_finished() {
            let response = pool.cluster.build_request(1, "GET /v1/pools/chat/model").send();
            hashes.extend(response.unwrap().error_for_status().ok().map(finish_download));
        }
        hashes
    });
    let expected_hashes =
        [&[1][..], &[1, 3], &[1, 4], &[1, 5]].map(|it| pool.merge_offline(it.to_vec()));
    assert!(!hashes.is_empty() && hashes.iter().all(|hash| expected_hashes.contains(hash)));
    pool.assert_served_from_memory(expected_hashes[0]);
}

#[test]
fn downloads_get_only_whole_versions_while_retractions_cancel_local_merges() {
    check_retractions("false");
}

#[test]
fn downloads_get_only_whole_versions_while_retractions_cancel_shared_merges() {
    check_retractions("true");
}

/// Each later version takes the chunks of the large tensor from the previous one.
#[test]
fn versions_that_change_only_a_small_tensor_equal_the_offline_merge() {
    let values = vec![1.0; ELEMENT_COUNT];
    let base = [("bias", &[2][..], &[1.0; 2][..]), ("weight", &[ELEMENT_COUNT], &values)];
    let pool = LargePool::start_with_base(&base, ("MERGEMESH_MEMORY_LIMIT", "160"), "false");
    pool.push_sparse_delta(1, "--wait fleet");
    for number in 2..=3 {
        let delta = serialize_tensors(&[("bias", &[2], &[number as f32; 2])]);
        fs::write(pool.cluster.get_path(&format!("delta-{number}")), delta).unwrap();
        pool.cluster.run_json(&format!("push chat delta-{number} --force --wait fleet"));
        pool.assert_served_from_memory(pool.merge_offline(1..=number));
    }
}

#[test]
fn a_low_merge_memory_still_limits_the_memory_of_models() {
    let pool = LargePool::start(("MERGEMESH_MERGE_MEMORY", "16"), "false");
    pool.push_sparse_delta(1, "--wait fleet");
    assert_eq!(finish_download(pool.start_download(0, "latest")), pool.merge_offline([1]));
    assert_eq!(pool.read_model_memory_size(0), 0);
}
