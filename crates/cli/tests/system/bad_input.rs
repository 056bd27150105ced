//! Each bad upload gets its documented error and leaves nothing behind.

use std::{
    collections::BTreeSet,
    fs,
    io::{Read, Write},
    net::{Shutdown, TcpStream},
    path::{Path, PathBuf},
};

use serde_json::Value;

use crate::support::*;

const PUSH: &str = "POST /v1/pools/chat/contributions";

/// Fills every bad upload, so that any of its bytes that stay on a disk can be found.
const MARKER_VALUE: f32 = 1234.567;

#[derive(Debug, PartialEq)]
struct NodeSnapshot {
    files: BTreeSet<PathBuf>,
    files_with_marker: BTreeSet<PathBuf>,
    record_root: Value,
    pools: Value,
    contributions: Value,
    version: Value,
}

fn list_files(directory: &Path) -> BTreeSet<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { [path].into() }).collect()
}

fn take_snapshots(cluster: &TestCluster) -> [NodeSnapshot; NODE_COUNT] {
    let marker = MARKER_VALUE.to_le_bytes().repeat(8);
    // Only the marked uploads can be encoded, since a base never is.
    let has_marker = |path: &&PathBuf| {
        let bytes = fs::read(path).unwrap_or_default();
        mergemesh_codec::is_encoded(&bytes)
            || bytes.windows(marker.len()).any(|window| window == marker)
    };
    std::array::from_fn(|index| {
        let files = list_files(&cluster.get_path(&format!("data/node-{index}")));
        assert!(!files.is_empty());
        NodeSnapshot {
            files_with_marker: files.iter().filter(has_marker).cloned().collect(),
            files,
            record_root: cluster.get_json(index, "/v1/status")["record_root"].clone(),
            pools: cluster.get_json(index, "/v1/pools"),
            contributions: cluster.get_json(index, "/v1/pools/chat/contributions"),
            version: cluster.get_json(index, "/v1/pools/chat/version"),
        }
    })
}

/// Runs `send_bad_uploads`, and requires that every node returns to its earlier state.
fn assert_nothing_remains(send_bad_uploads: impl FnOnce(&TestCluster)) {
    let cluster = TestCluster::start_with_pool();
    // A node writes its history after it has published.
    let has_history =
        |index| !list_files(&cluster.get_path(&format!("data/node-{index}/history"))).is_empty();
    wait_until_equal(|| (0..NODE_COUNT).all(has_history), true);
    // It writes this file after the first write has finalized the fleet.
    let has_mark =
        |index| cluster.get_path(&format!("data/node-{index}/rebases-verified")).exists();
    wait_until_equal(|| (0..NODE_COUNT).all(has_mark), true);
    let snapshots = take_snapshots(&cluster);
    send_bad_uploads(&cluster);
    wait_until_equal(|| take_snapshots(&cluster), snapshots);

    // The nodes still accept a write, and the snapshot does detect its bytes.
    let request = cluster.build_request(0, PUSH).body(create_checkpoint(MARKER_VALUE));
    assert_eq!(send_request(request).0, 201);
    assert!(take_snapshots(&cluster).iter().all(|node| !node.files_with_marker.is_empty()));
}

#[test]
fn rejects_invalid_files() {
    let valid_file = create_checkpoint(MARKER_VALUE);
    let truncated_file = valid_file[..valid_file.len() - 1].to_vec();
    let values = vec![MARKER_VALUE; WEIGHT_SHAPE.iter().product()];
    let replace_last_value =
        |value| serialize_tensors(&[("weight", &WEIGHT_SHAPE, &[&values[1..], &[value]].concat())]);
    let wrong_shape = serialize_tensors(&[("weight", &[256, 1024], &values)]);
    let unknown_tensor = serialize_tensors(&[("lm_head", &WEIGHT_SHAPE, &values)]);
    let oversized_header = [&(1u64 << 30).to_le_bytes(), &valid_file[8..]].concat();
    let cases = [
        (truncated_file.clone(), 422, "invalid_payload", "truncated"),
        (replace_last_value(f32::NAN), 422, "invalid_payload", "\"weight\" holds NaN"),
        (replace_last_value(f32::INFINITY), 422, "invalid_payload", "\"weight\" holds infinity"),
        (replace_last_value(2e18), 422, "invalid_payload", "2^60"),
        (wrong_shape, 422, "invalid_payload", "\"weight\" has shape [256, 1024]"),
        (unknown_tensor, 422, "invalid_payload", "\"lm_head\" is not in the base"),
        (oversized_header, 413, "too_large", "header"),
        (Vec::new(), 422, "invalid_payload", "empty"),
    ];
    assert_nothing_remains(|cluster| {
        for (index, (body, status, code, message_part)) in cases.into_iter().enumerate() {
            fs::write(cluster.get_path("bad"), &body).unwrap();
            assert_command_fails(&mut cluster.build_command("push chat bad"), message_part);
            let request = cluster.build_request(index % NODE_COUNT, PUSH).body(body);
            assert_error(request, status, code, message_part);
        }
        let request = cluster.build_request(0, "PUT /v1/pools/other?strategy=average");
        assert_error(request.body(truncated_file), 422, "invalid_payload", "truncated");
    });
}

/// Sends the headers of a push of `content_length` bytes, and then `body`.
fn start_upload(
    cluster: &TestCluster,
    token: &str,
    content_length: usize,
    body: &[u8],
) -> TcpStream {
    let address = cluster.get_url(0).trim_start_matches("http://");
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let authorization =
        if token.is_empty() { String::new() } else { format!("Authorization: Bearer {token}\r\n") };
    let headers = format!("Host: {address}\r\n{authorization}Content-Length: {content_length}\r\n");
    stream.write_all(format!("{PUSH} HTTP/1.1\r\n{headers}\r\n").as_bytes()).unwrap();
    stream.write_all(body).unwrap();
    stream
}

fn read_response(mut stream: TcpStream) -> String {
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn discards_a_dropped_upload() {
    let file = create_checkpoint(MARKER_VALUE);
    assert_nothing_remains(|cluster| {
        let token = cluster.get_admin_token();
        drop(start_upload(cluster, token, file.len(), &file[..file.len() * 3 / 4]));
        // A complete file does not count either if its request is incomplete.
        for (content_length, body) in
            [(file.len(), &file[..file.len() - 1]), (file.len() + 1, &file)]
        {
            let stream = start_upload(cluster, token, content_length, body);
            stream.shutdown(Shutdown::Write).unwrap();
            let response = read_response(stream);
            assert!(response.starts_with("HTTP/1.1 422"), "{response}");
            assert!(response.contains("invalid_payload") && response.contains("truncated"));
        }
    });
}

#[test]
fn rejects_a_missing_token_even_if_the_client_reads_only_after_its_upload() {
    let file = create_checkpoint(MARKER_VALUE);
    assert_nothing_remains(|cluster| {
        let request = cluster.build_anonymous_request(0, PUSH).body(file.clone());
        assert_error(request, 401, "unauthenticated", "Authorization");

        // Larger than the socket buffers, so the upload completes only if the node reads it.
        let body = file.repeat(64);
        let response = read_response(start_upload(cluster, "", body.len(), &body));
        assert!(response.starts_with("HTTP/1.1 401") && response.contains("unauthenticated"));

        let mut command = cluster.build_command("push chat base.safetensors");
        assert_command_fails(command.env_remove("MERGEMESH_TOKEN"), "MERGEMESH_TOKEN");
    });
}
