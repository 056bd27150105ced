//! The limits on concurrent requests, at their documented values, and how teams share them.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::support::*;

/// Starts `count` requests at node 0, and neither sends their bodies nor reads their responses.
fn start_stalled_requests(
    cluster: &TestCluster,
    request_line: &str,
    content_length: usize,
    count: usize,
) -> Vec<TcpStream> {
    let token = cluster.get_admin_token();
    start_requests_with_token(cluster, token, request_line, content_length, count)
}

fn start_requests_with_token(
    cluster: &TestCluster,
    token: &str,
    request_line: &str,
    content_length: usize,
    count: usize,
) -> Vec<TcpStream> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let request = format!(
        "{request_line} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {content_length}\r\n\r\n"
    );
    let start_request = |_| {
        let mut stream = TcpStream::connect(&cluster.get_url(0)["http://".len()..]).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        stream
    };
    (0..count).map(start_request).collect()
}

fn get_status_code(cluster: &TestCluster, request_line: &str) -> u16 {
    cluster.build_request(0, request_line).send().unwrap().status().as_u16()
}

/// Waits until each of `streams` has a response, and asserts that its status is 200.
fn assert_accepted(streams: &[TcpStream]) {
    for stream in streams {
        let mut status_line = [0; 12];
        stream.peek(&mut status_line).unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 200");
    }
}

#[test]
fn refuses_writes_past_the_limit_until_one_ends() {
    let cluster = TestCluster::start_with_pool();
    let push = "POST /v1/pools/chat/contributions";
    // A probe may hold a permit for an instant, so one upload is started for each probe.
    let mut uploads = start_stalled_requests(&cluster, push, 1000, 128);
    let probe_limit = || {
        uploads.extend(start_stalled_requests(&cluster, push, 1000, 1));
        get_status_code(&cluster, push)
    };
    wait_until_equal(probe_limit, 429);
    assert_error(cluster.build_request(0, push), 429, "overloaded", "128 concurrent writes");
    assert_eq!(get_status_code(&cluster, "GET /v1/pools/chat/model"), 200);
    drop(uploads);
    let push_delta = || send_request(cluster.build_request(0, push).body(create_checkpoint(2.0))).0;
    wait_until_equal(|| get_status_code(&cluster, push), 422);
    wait_until_equal(push_delta, 200);
}

#[test]
fn refuses_uploads_whose_buffers_exceed_the_memory_budget() {
    let variables = [("MERGEMESH_MERGE_MEMORY", "64")];
    let cluster = TestCluster::start_with_variables(tempfile::tempdir().unwrap(), &variables);
    cluster.write_checkpoint("base.safetensors", 1.0);
    cluster.run_json("pool create chat --base base.safetensors --strategy average");
    let push = "POST /v1/pools/chat/contributions";
    let build_push = || cluster.build_request(0, push).body(create_checkpoint(2.0));
    let mut uploads = start_stalled_requests(&cluster, push, 2 << 20, 8);
    let probe_limit = || {
        uploads.extend(start_stalled_requests(&cluster, push, 2 << 20, 1));
        let (status, response) = send_request(build_push());
        (status, response.to_string().contains("bytes of upload buffers"))
    };
    wait_until_equal(probe_limit, (429, true));
    cluster.push_as_team("other", 3.0, "");
    drop(uploads);
    wait_until_equal(|| send_request(build_push()).0, 200);
}

#[test]
fn refuses_event_streams_past_the_limit_until_one_ends() {
    let cluster = TestCluster::start_with_pool();
    let subscribe = "GET /v1/pools/chat/events";
    let mut streams = start_stalled_requests(&cluster, subscribe, 0, 1024);
    assert_accepted(&streams);
    assert_error(cluster.build_request(0, subscribe), 429, "overloaded", "1024 event streams");
    streams.pop();
    wait_until_equal(|| get_status_code(&cluster, subscribe), 200);
}

fn start_with_large_model() -> TestCluster {
    let cluster = TestCluster::start();
    // Larger than a connection's socket buffers.
    let values = vec![1.0; 6 << 20];
    let base = serialize_tensors(&[("weight", &[values.len()], &values)]);
    fs::write(cluster.get_path("base.safetensors"), base).unwrap();
    cluster.run_json("pool create chat --base base.safetensors --strategy average");
    cluster.wait_for_contribution_count(0);
    cluster
}

#[test]
fn serves_manifests_and_listings_while_downloads_are_stalled() {
    let cluster = start_with_large_model();
    let download = "GET /v1/pools/chat/model";
    let downloads = start_stalled_requests(&cluster, download, 0, 128);
    assert_accepted(&downloads);
    assert_error(cluster.build_request(0, download), 429, "overloaded", "128 concurrent downloads");
    for line in ["GET /v1/pools/chat/manifest", "GET /v1/pools/chat/contributions"] {
        assert_eq!(get_status_code(&cluster, line), 200);
    }
}

fn get_status_with_token(cluster: &TestCluster, token: &str, request_line: &str) -> u16 {
    let request = cluster.build_anonymous_request(0, request_line).bearer_auth(token);
    request.send().unwrap().status().as_u16()
}

/// Starts stalled requests with `token` until node 0 refuses them.
fn exhaust_share(
    cluster: &TestCluster,
    token: &str,
    request_line: &str,
    content_length: usize,
) -> Vec<TcpStream> {
    let mut streams = Vec::new();
    let probe_limit = || {
        streams.extend(start_requests_with_token(cluster, token, request_line, content_length, 64));
        get_status_with_token(cluster, token, request_line)
    };
    wait_until_equal(probe_limit, 429);
    streams
}

/// Pushes and retracts a delta through node 0, and waits for the fleet each time, without a retry.
#[track_caller]
fn assert_writes_succeed(cluster: &TestCluster, token: &str) {
    let build_request = |line: &str| cluster.build_anonymous_request(0, line).bearer_auth(token);
    let push = build_request("POST /v1/pools/chat/contributions").body(create_checkpoint(2.0));
    let (status, pushed) = send_request(push);
    assert_eq!(status, 201, "{pushed}");
    let id = get_text(&pushed["contribution_id"]);
    for line in [
        format!("GET /v1/pools/chat/wait?scope=fleet&includes={id}"),
        format!("DELETE /v1/pools/chat/contributions/{id}"),
        format!("GET /v1/pools/chat/wait?scope=fleet&excludes={id}"),
    ] {
        let (status, body) = send_request(build_request(&line));
        assert!(status == 200 && body["complete"] != false, "{line}: {body}");
    }
}

#[test]
fn stalled_uploads_block_no_other_team_no_retraction_and_no_revocation() {
    let cluster = TestCluster::start_with_pool();
    let [heavy, other] = ["heavy", "other"].map(|team| cluster.create_token(team, "write"));
    let push = "POST /v1/pools/chat/contributions";
    let own_push = cluster.build_anonymous_request(0, push).bearer_auth(&heavy);
    let own_id = send_request(own_push.body(create_checkpoint(3.0))).1["contribution_id"].clone();
    let _uploads = exhaust_share(&cluster, &heavy, push, 1000);

    assert_writes_succeed(&cluster, &other);
    let retract = format!("DELETE /v1/pools/chat/contributions/{}", get_text(&own_id));
    assert_eq!(get_status_with_token(&cluster, &heavy, &retract), 200);
    let _admin_uploads = exhaust_share(&cluster, cluster.get_admin_token(), push, 1000);
    let revoke = "POST /v1/revocations?team=heavy&issued_before=2020-01-01T00:00:00Z";
    assert_eq!(get_status_code(&cluster, revoke), 201);
}

#[test]
fn subscribers_block_no_wait_and_no_other_teams_subscriber() {
    let cluster = TestCluster::start_with_pool();
    let [heavy, other] = ["heavy", "other"].map(|team| cluster.create_token(team, "write"));
    let subscribe = "GET /v1/pools/chat/events";
    let _streams = exhaust_share(&cluster, &heavy, subscribe, 0);
    assert_writes_succeed(&cluster, &heavy);
    assert_eq!(get_status_with_token(&cluster, &other, subscribe), 200);
}

#[test]
fn stalled_downloads_block_no_other_teams_download() {
    let cluster = start_with_large_model();
    let [heavy, other] = ["heavy", "other"].map(|team| cluster.create_token(team, "read"));
    let download = "GET /v1/pools/chat/model";
    let _downloads = exhaust_share(&cluster, &heavy, download, 0);
    assert_eq!(get_status_with_token(&cluster, &other, download), 200);
}

#[test]
fn more_connections_than_the_limit_block_no_other_team() {
    let cluster = TestCluster::start_with_pool();
    let [heavy, other] = ["heavy", "other"].map(|team| cluster.create_token(team, "write"));
    let delta = create_checkpoint(3.0);
    let push = "POST /v1/pools/chat/contributions";
    let mut upload = start_requests_with_token(&cluster, &heavy, push, delta.len(), 1).remove(0);
    // The refused ones stay open, as idle connections.
    let subscribe = "GET /v1/pools/chat/events";
    let _streams = start_requests_with_token(&cluster, &heavy, subscribe, 0, 2100);
    assert_writes_succeed(&cluster, &other);

    // The oldest connection has a request in progress, so the node has not closed it.
    upload.write_all(&delta).unwrap();
    let mut status_line = [0; 12];
    upload.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 201");
}

#[test]
fn incomplete_large_headers_block_no_other_teams_push() {
    let cluster = TestCluster::start_with_pool();
    let [heavy, other] = ["heavy", "other"].map(|team| cluster.create_token(team, "write"));
    let push = "POST /v1/pools/chat/contributions";
    let create_prefix = |header_size: u64| {
        let mut prefix = [&header_size.to_le_bytes()[..], br#"{"__metadata__":{"a":""#].concat();
        prefix.resize(600_000, b'a');
        prefix
    };
    // An admitted probe fails later, because it is truncated.
    let probe_limit = |token: &str| {
        let request = cluster.build_anonymous_request(0, push).bearer_auth(token);
        send_request(request.body(create_prefix(1 << 20))).0
    };
    let mut uploads = Vec::new();
    let add_upload = || {
        uploads.extend(start_requests_with_token(&cluster, &heavy, push, 20 << 20, 1));
        uploads.last().unwrap().write_all(&create_prefix(16 << 20)).unwrap();
        probe_limit(&heavy)
    };
    wait_until_equal(add_upload, 429);
    assert_eq!(probe_limit(&other), 422);
}

#[test]
fn counts_the_bodies_of_hub_requests_as_listings() {
    let cluster = TestCluster::start_with_pool();
    let request_line = "POST /api/models/mergemesh/chat/paths-info/main";
    let mut requests = start_stalled_requests(&cluster, request_line, 1000, 128);
    let probe_limit = || {
        requests.extend(start_stalled_requests(&cluster, request_line, 1000, 1));
        get_status_code(&cluster, request_line)
    };
    wait_until_equal(probe_limit, 429);
    let request = cluster.build_request(0, request_line);
    assert_hub_error(request, 429, "overloaded", "128 concurrent listings");
    drop(requests);
    wait_until_equal(|| get_status_code(&cluster, request_line), 200);
}
