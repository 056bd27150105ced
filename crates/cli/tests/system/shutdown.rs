//! Requests that are in progress when a node gets SIGTERM.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use rustix::process::Signal;

use crate::support::*;

#[test]
fn finishes_a_write_in_progress_and_answers_a_stalled_one() {
    let cluster = TestCluster::start_with_pool();
    let address = &cluster.get_url(0)["http://".len()..];
    let delta = create_checkpoint(2.0);
    let start_upload = || {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let (token, size) = (cluster.get_admin_token(), delta.len());
        write!(
            stream,
            "POST /v1/pools/chat/contributions HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\
             Expect: 100-continue\r\nContent-Length: {size}\r\n\r\n"
        )
        .unwrap();
        let mut interim_response = [0; 25];
        stream.read_exact(&mut interim_response).unwrap();
        assert_eq!(&interim_response, b"HTTP/1.1 100 Continue\r\n\r\n");
        stream
    };
    let read_response = |mut stream: TcpStream| {
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response
    };
    let (mut upload, stalled_upload) = (start_upload(), start_upload());
    let events = cluster.build_request(0, "GET /v1/pools/chat/events").send().unwrap();

    send_signal(cluster.description["nodes"][0]["pid"].as_u64().unwrap() as u32, Signal::TERM);
    let get_status =
        |request| Some(cluster.build_request(0, request).send().ok()?.status().as_u16());
    wait_until_equal(|| get_status("GET /readyz"), Some(503));
    assert_eq!(get_status("GET /v1/pools"), Some(503));
    assert_eq!(get_status("GET /healthz"), Some(200));
    assert_eq!(events.text().unwrap().matches("data: ").count(), 1);
    upload.write_all(&delta).unwrap();
    let response = read_response(upload);
    assert!(response.starts_with("HTTP/1.1 201"), "{response}");
    let response = read_response(stalled_upload);
    assert!(
        response.starts_with("HTTP/1.1 504") && response.contains("shutting down"),
        "{response}"
    );
    wait_until_equal(|| TcpStream::connect(address).is_ok(), false);
    let get_count = || cluster.get_json(1, "/v1/pools/chat/version")["contribution_count"].as_u64();
    wait_until_equal(get_count, Some(1));
}
