//! The HTTP API, through a general-purpose client.

use std::io::{BufRead, BufReader};

use mergemesh_types::Hash;
use reqwest::blocking::Response;
use serde_json::{Value, json};

use crate::support::*;

const PUSH: &str = "POST /v1/pools/chat/contributions";

fn push_checkpoint(cluster: &TestCluster, node_index: usize, value: f32) -> Value {
    let request = cluster.build_request(node_index, PUSH).body(create_checkpoint(value));
    let (status, body) = send_request(request);
    assert_eq!(status, 201, "{body}");
    body
}

fn get_header<'a>(response: &'a Response, name: &str) -> &'a str {
    response.headers()[name].to_str().unwrap()
}

#[test]
fn enforces_tokens_and_roles() {
    let cluster = TestCluster::start_with_pool();
    let build_request =
        |token: &str, line: &str| cluster.build_anonymous_request(1, line).bearer_auth(token);
    for line in ["GET /healthz", "GET /readyz"] {
        assert_eq!(cluster.build_anonymous_request(1, line).send().unwrap().status(), 200);
    }
    run_command(&mut cluster.build_command("keygen --output other.key"));
    let foreign_token = create_token(cluster.directory.path(), "other.key", "vision", "admin");
    let reader = cluster.create_token("vision", "read");
    for path in ["/v1/status", "/v1/pools", "/v1/pools/chat/model", "/metrics", "/openapi.json"] {
        let line = &format!("GET {path}");
        assert_error(cluster.build_anonymous_request(1, line), 401, "unauthenticated", "Bearer");
        assert_error(build_request(&foreign_token, line), 401, "unauthenticated", "cluster key");
        assert_eq!(build_request(&reader, line).send().unwrap().status(), 200);
    }

    let [owner, other_team] = ["vision", "speech"].map(|team| cluster.create_token(team, "write"));
    let delta = create_checkpoint(2.0);
    assert_error(build_request(&reader, PUSH).body(delta.clone()), 403, "forbidden", "role write");
    let (status, pushed) = send_request(build_request(&owner, PUSH).body(delta.clone()));
    assert_eq!(status, 201);
    assert_eq!(send_request(build_request(&owner, PUSH).body(delta)).0, 200);

    let get_payload = &format!("GET /v1/payloads/{}", get_text(&pushed["payload_hash"]));
    for line in ["PUT /v1/pools/new?strategy=average", "DELETE /v1/pools/chat", get_payload] {
        assert_error(build_request(&owner, line), 403, "forbidden", "role admin");
    }
    let payload = cluster.build_request(1, get_payload).send().unwrap().bytes().unwrap();
    assert_eq!(json!(Hash::hash_bytes(&payload)), pushed["payload_hash"]);

    let id = get_text(&pushed["contribution_id"]);
    let retract = &format!("DELETE /v1/pools/chat/contributions/{id}");
    assert_error(build_request(&reader, retract), 403, "forbidden", "role write");
    assert_error(build_request(&other_team, retract), 403, "forbidden", "vision");
    for token in [&owner, &owner, cluster.get_admin_token()] {
        assert_eq!(send_request(build_request(token, retract)).0, 200);
    }
}

#[test]
fn serves_ranges_and_conditional_requests() {
    let cluster = TestCluster::start_with_pool();
    let request_model = |method: &str, headers: &[(&str, &str)]| {
        let request = cluster.build_request(2, &format!("{method} /v1/pools/chat/model"));
        let request =
            headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
        request.send().unwrap()
    };
    let head = request_model("HEAD", &[]);
    let model = request_model("GET", &[]).bytes().unwrap();
    let version = cluster.get_json(2, "/v1/pools/chat/version");
    let (size, etag) = (model.len(), get_header(&head, "etag"));
    assert_eq!(get_header(&head, "content-length"), size.to_string());
    assert_eq!(get_header(&head, "x-set-digest"), version["set_digest"]);
    assert_eq!(get_header(&head, "x-model-hash"), version["model_hash"]);
    assert_eq!(etag, format!("\"{}\"", Hash::hash_bytes(&model)));

    let ranges = [("0-0", 0..1), ("262143-524288", 262_143..524_289), ("-5", size - 5..size)];
    for (text, range) in ranges {
        let response =
            request_model("GET", &[("range", &format!("bytes={text}")), ("if-range", etag)]);
        assert_eq!(response.status(), 206);
        let expected = format!("bytes {}-{}/{size}", range.start, range.end - 1);
        assert_eq!(get_header(&response, "content-range"), expected);
        assert!(response.bytes().unwrap() == model[range]);
    }
    let response = request_model("GET", &[("range", &format!("bytes={size}-"))]);
    assert_eq!(response.status(), 416);
    assert_eq!(get_header(&response, "content-range"), format!("bytes */{size}"));
    let response = request_model("GET", &[("if-none-match", etag)]);
    assert_eq!((response.status().as_u16(), get_header(&response, "etag")), (304, etag));
    let by_digest =
        format!("GET /v1/pools/chat/model?version={}", get_text(&version["set_digest"]));
    assert!(cluster.build_request(2, &by_digest).send().unwrap().bytes().unwrap() == model);

    // A new version fails both preconditions, and does not alter a download in progress.
    let download = request_model("GET", &[]);
    push_checkpoint(&cluster, 0, 2.0);
    cluster.wait_for_contribution_count(1);
    assert_eq!(request_model("GET", &[("if-none-match", etag)]).status(), 200);
    assert_eq!(request_model("GET", &[("range", "bytes=5-"), ("if-range", etag)]).status(), 200);
    assert!(download.bytes().unwrap() == model);
}

#[test]
fn reports_bad_requests_in_the_documented_form() {
    let cluster = TestCluster::start_with_pool();
    let unknown_hash = "0".repeat(64);
    for (line, status, code, message_part) in [
        ("GET /v2/status", 404, "not_found", "/v2/status"),
        ("PATCH /v1/pools/chat", 405, "method_not_allowed", "PATCH"),
        ("GET /v1/pools/absent/version", 404, "pool_not_found", "absent"),
        ("GET /v1/pools/a%0Ab/version", 422, "invalid_parameter", "\"a\\nb\""),
        ("GET /v1/pools/%FF/version", 422, "invalid_parameter", "UTF-8"),
        ("GET /v1/status?fleet=1", 422, "invalid_parameter", "fleet"),
        ("GET /v1/pools/chat/contributions?limit=0", 422, "invalid_parameter", "limit"),
        ("GET /v1/pools/chat/contributions?cursor=xyz", 422, "invalid_parameter", "xyz"),
        ("GET /v1/pools/chat/model?version=HASH", 404, "version_not_found", "0000"),
        ("GET /v1/pools/chat/manifest?version=v1", 404, "version_not_found", "v1"),
        ("GET /v1/payloads/HASH", 404, "not_found", "0000"),
        ("DELETE /v1/pools/chat/contributions/HASH", 404, "not_observed", "0000"),
        ("DELETE /v1/pools/chat/contributions/abc", 422, "invalid_parameter", "abc"),
        ("POST /v1/pools/chat/contributions?weight=nan", 422, "invalid_parameter", "weight"),
        ("POST /v1/pools/chat/contributions?label=%1B", 422, "invalid_parameter", "U+001B"),
        ("PUT /v1/pools/new?strategy=slerp", 422, "invalid_parameter", "slerp"),
        ("PUT /v1/pools/new?strategy=ties&density=0", 422, "invalid_parameter", "density"),
    ] {
        let request = cluster.build_request(0, &line.replace("HASH", &unknown_hash));
        assert_error(request, status, code, message_part);
    }
}

#[test]
fn streams_each_version_as_a_difference() {
    let cluster = TestCluster::start_with_pool();
    let first_id = push_checkpoint(&cluster, 0, 2.0)["contribution_id"].clone();
    cluster.wait_for_contribution_count(1);
    let response = cluster.build_request(1, "GET /v1/pools/chat/events").send().unwrap();
    assert_eq!(get_header(&response, "content-type"), "text/event-stream");
    let mut events = BufReader::new(response).lines().filter_map(|line| {
        Some(serde_json::from_str::<Value>(line.unwrap().strip_prefix("data: ")?).unwrap())
    });
    let mut assert_next_event = |added: Value, removed: Value| {
        let event = events.next().unwrap();
        assert_eq!((&event["added"], &event["removed"]), (&added, &removed));
        let version = cluster.get_json(1, "/v1/pools/chat/version");
        for field in ["set_digest", "model_hash", "sequence"] {
            assert_eq!(event[field], version[field]);
        }
    };
    assert_next_event(json!([first_id]), json!([]));
    let second_id = push_checkpoint(&cluster, 2, 3.0)["contribution_id"].clone();
    assert_next_event(json!([second_id]), json!([]));
    cluster.run_json(&format!("retract chat {}", get_text(&first_id)));
    assert_next_event(json!([]), json!([first_id]));
    cluster.run_json("pool delete chat");
    assert_eq!(events.next(), None);
}

#[test]
fn accepts_64_concurrent_writers_and_pages_through_their_contributions() {
    let cluster = TestCluster::start_with_pool();
    let mut expected_ids = std::thread::scope(|scope| {
        let push_delta = |index: u8| {
            let delta = serialize_tensors(&[("bias", &[2], &[index.into(); 2])]);
            let request = cluster.build_request(0, PUSH).body(delta);
            scope.spawn(|| send_request(request))
        };
        let writers: Vec<_> = (1..=64).map(push_delta).collect();
        let responses = writers.into_iter().map(|writer| writer.join().unwrap());
        let get_id = |(status, body): (u16, Value)| {
            assert_eq!(status, 201, "{body}");
            get_text(&body["contribution_id"]).to_owned()
        };
        responses.map(get_id).collect::<Vec<_>>()
    });
    expected_ids.sort();
    cluster.wait_for_contribution_count(64);

    let mut cursor = String::new();
    for expected_page in expected_ids.chunks(30) {
        let page =
            cluster.get_json(1, &format!("/v1/pools/chat/contributions?limit=30&cursor={cursor}"));
        let entries = page["contributions"].as_array().unwrap();
        let ids: Vec<_> = entries.iter().map(|entry| get_text(&entry["contribution_id"])).collect();
        assert_eq!(ids, expected_page);
        cursor = page["next_cursor"].as_str().unwrap_or_default().to_owned();
    }
    assert_eq!(cursor, "");
}

#[test]
fn describes_itself_in_metrics_and_openapi() {
    let cluster = TestCluster::start_with_pool();
    push_checkpoint(&cluster, 0, 2.0);
    cluster.wait_for_contribution_count(1);
    let metrics = cluster.build_request(0, "GET /metrics").send().unwrap().text().unwrap();
    for expected in [
        "mergemesh_ready 1",
        // No record is old enough yet.
        "mergemesh_settled_root 0.0",
        r#"mergemesh_contributions{pool="chat",state="live"} 1"#,
        r#"mergemesh_http_request_duration_seconds_count{method="POST",route="/v1/pools/{pool}/contributions",status="201"} 1"#,
    ] {
        assert!(metrics.lines().any(|line| line == expected), "{metrics}");
    }

    let document = cluster.get_json(0, "/openapi.json");
    let operation = &document["paths"]["/v1/pools/{pool}/contributions"]["post"];
    let parameters = operation["parameters"].as_array().unwrap();
    let names: Vec<_> = parameters.iter().map(|parameter| get_text(&parameter["name"])).collect();
    assert_eq!(
        names,
        [
            "pool",
            "weight",
            "label",
            "revision",
            "slot",
            "replaces",
            "stage",
            "force",
            "head",
            "request_id",
            "duplicate_of",
            "parent",
            "earlier_payloads",
            "norm",
            "upload_id",
            "message"
        ]
    );
    for suffix in document.to_string().split(r##""$ref":"#"##).skip(1) {
        let pointer = suffix.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer} is undefined");
    }
}
