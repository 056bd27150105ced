//! The limits on concurrent requests, at their documented values.

use std::{fs, io::Write, net::TcpStream};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::support::*;

/// Starts `count` requests at node 0, and neither sends their bodies nor reads their responses.
fn start_stalled_requests(
    cluster: &TestCluster,
    request_line: &str,
    content_length: usize,
    count: usize,
) -> Vec<TcpStream> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let token = cluster.get_admin_token();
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
fn refuses_event_streams_past_the_limit_until_one_ends() {
    let cluster = TestCluster::start_with_pool();
    let subscribe = "GET /v1/pools/chat/events";
    let mut streams = start_stalled_requests(&cluster, subscribe, 0, 1024);
    assert_accepted(&streams);
    assert_error(cluster.build_request(0, subscribe), 429, "overloaded", "1024 event streams");
    streams.pop();
    wait_until_equal(|| get_status_code(&cluster, subscribe), 200);
}

#[test]
fn serves_manifests_and_listings_while_downloads_are_stalled() {
    let cluster = TestCluster::start();
    // Larger than a connection's socket buffers.
    let values = vec![1.0; 6 << 20];
    let base = serialize_tensors(&[("weight", &[values.len()], &values)]);
    fs::write(cluster.get_path("base.safetensors"), base).unwrap();
    cluster.run_json("pool create chat --base base.safetensors --strategy average");
    cluster.wait_for_contribution_count(0);
    let download = "GET /v1/pools/chat/model";
    let downloads = start_stalled_requests(&cluster, download, 0, 128);
    assert_accepted(&downloads);
    assert_error(cluster.build_request(0, download), 429, "overloaded", "128 concurrent downloads");
    for line in ["GET /v1/pools/chat/manifest", "GET /v1/pools/chat/contributions"] {
        assert_eq!(get_status_code(&cluster, line), 200);
    }
}
