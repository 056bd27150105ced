//! Token expiry and revocation.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use rustix::process::Signal;

use crate::{
    node::{NODE_COMMAND, start_node},
    support::*,
};

const LIST_POOLS: &str = "GET /v1/pools";

#[track_caller]
fn wait_for_status_code(cluster: &TestCluster, token: &str, expected: u16) {
    let get_status_code = |index| {
        send_request(cluster.build_anonymous_request(index, LIST_POOLS).bearer_auth(token)).0
    };
    wait_until_equal(|| std::array::from_fn(get_status_code), [expected; NODE_COUNT]);
}

#[test]
fn revokes_by_id_and_by_team_on_every_node_and_across_restarts() {
    let mut cluster = TestCluster::start();
    let [leaked, sibling, old] =
        ["vision", "vision", "speech"].map(|team| cluster.create_token(team, "write"));
    let mut command = cluster.build_command("token revoke --team speech");
    assert_command_fails(command.env("MERGEMESH_TOKEN", &sibling), "role admin");

    let token_id = cluster.run_json(&format!("token show {leaked}"))["token_id"].clone();
    let revoked = cluster.run_json(&format!("token revoke {}", get_text(&token_id)));
    assert_eq!(revoked["replicas"].as_array().unwrap().len(), 3);
    assert_eq!(cluster.run_json(&format!("token revoke {leaked}"))["duplicate"], true);
    cluster.run_json("token revoke --team speech");
    let replacement = cluster.create_token("speech", "write");
    let listing = cluster.run_json("token revocations")["revocations"].clone();
    assert_eq!((&listing[0]["token_id"], &listing[1]["team"]), (&token_id, &"speech".into()));
    assert_eq!(listing.as_array().unwrap().len(), 2);

    for (arguments, expected_text) in [
        ("abc", "32 hex characters"),
        ("--team speech --issued-before 2999-01-01T00:00:00Z", "in the future"),
        ("--team speech --issued-before yesterday", "RFC 3339 time"),
    ] {
        let mut command = cluster.build_command(&format!("token revoke {arguments}"));
        assert_command_fails(&mut command, expected_text);
    }
    for _ in 0..2 {
        for (token, expected) in [(&leaked, 401), (&old, 401), (&sibling, 200), (&replacement, 200)]
        {
            wait_for_status_code(&cluster, token, expected);
        }
        cluster.process.stop(Signal::TERM);
        cluster = TestCluster::start_in(cluster.directory);
    }
}

#[test]
fn ends_event_streams_and_uploads_when_their_token_becomes_invalid() {
    let cluster = TestCluster::start_with_pool();
    let subscribe = |token: &str| {
        let request = cluster.build_anonymous_request(2, "GET /v1/pools/chat/events");
        request.bearer_auth(token).send().unwrap().error_for_status().unwrap()
    };
    let token = cluster.create_token("vision", "write");
    let delta = create_checkpoint(2.0);
    let mut upload = TcpStream::connect(&cluster.get_url(2)["http://".len()..]).unwrap();
    upload.set_read_timeout(Some(TIMEOUT)).unwrap();
    let head = format!(
        "POST /v1/pools/chat/contributions HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {}\r\n\r\n",
        delta.len()
    );
    upload.write_all(&[head.as_bytes(), &delta[..delta.len() - 1]].concat()).unwrap();
    let events = subscribe(&token);

    cluster.run_json("token revoke --team vision");
    assert_eq!(events.text().unwrap().matches("data: ").count(), 1);
    let mut response = String::new();
    upload.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 401") && response.contains("revoked"), "{response}");

    let arguments = "--cluster-key-file data/cluster.key --team speech --role read --expires-in 5s";
    let created = cluster.run_json(&format!("token create {arguments}"));
    let token = get_text(&created["token"]);
    assert_eq!(subscribe(token).text().unwrap().matches("data: ").count(), 1);
    wait_for_status_code(&cluster, token, 401);
}

#[test]
fn serves_only_its_readiness_until_it_has_caught_up() {
    let mut cluster = TestCluster::start_with_pool();
    let pool = cluster.get_json(0, "/v1/pools/chat");
    let payload_path = format!("/v1/payloads/{}", get_text(&pool["recipe"]["base_payload_hash"]));
    let token = cluster.create_token("former", "admin");
    // The node's disk is from before the revocation.
    cluster.process.stop(Signal::TERM);
    fs::rename(cluster.get_path("data/node-0"), cluster.get_path("solo")).unwrap();
    fs::remove_file(cluster.get_path("data/addresses.json")).unwrap();
    let cluster = TestCluster::start_in(cluster.directory);
    cluster.run_json(&format!("token revoke {token}"));

    let directory = cluster.directory.path();
    let arguments = format!("{NODE_COMMAND} --cluster-key-file data/cluster.key");
    let (process, url) = start_node(directory, &mut build_command(directory, &arguments));
    let build_request = |url: &str, path: &str, token: &str| {
        create_http_client().get(format!("{url}{path}")).bearer_auth(token)
    };
    for path in ["/v1/pools", "/v1/revocations", "/v1/status", "/openapi.json", &payload_path] {
        assert_error(build_request(&url, path, &token), 503, "catching_up", "caught up");
    }
    let request = create_http_client().head(format!("{url}{payload_path}")).bearer_auth(&token);
    assert_eq!(request.send().unwrap().status(), 503);
    for request in [
        build_request(&url, "/metrics", &token),
        create_http_client().get(format!("{url}/metrics")),
    ] {
        let metrics = request.send().unwrap().error_for_status().unwrap().text().unwrap();
        let samples = Vec::from_iter(metrics.lines().filter(|line| !line.starts_with('#')));
        assert_eq!(samples, ["mergemesh_ready 0"]);
    }
    // It looks the same as a revoked token from a machine with a fast clock.
    let new_token = cluster.create_token("recovery", "admin");
    for path in ["/v1/pools", &payload_path] {
        assert_error(build_request(&url, path, &new_token), 503, "catching_up", "caught up");
    }
    drop(process);

    let seed = get_text(&cluster.description["nodes"][1]["listen"]);
    let mut command = build_command(directory, &format!("{arguments} --seed {seed}"));
    let (_process, url) = start_node(directory, &mut command);
    let get_status_code = || {
        let status_code = build_request(&url, &payload_path, &token).send().unwrap().status();
        assert_ne!(status_code, 200);
        status_code.as_u16()
    };
    wait_until_equal(get_status_code, 401);
}
