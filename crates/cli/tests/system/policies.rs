//! A pool's policy, and the norms in listings.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    process::Stdio,
};

use rustix::process::Signal;
use serde_json::json;

use crate::support::*;

const POLICY_PATH: &str = "/v1/pools/chat/policy";
/// The norm of a test checkpoint whose elements are 1.
const UNIT_NORM: f64 = 512.001_953;

#[track_caller]
fn assert_refused(cluster: &TestCluster, team: &str, arguments: &str, expected_text: &str) {
    assert_command_fails(&mut cluster.build_team_command(team, arguments), expected_text);
}

#[test]
fn limits_weights_also_when_they_are_inherited_or_activated() {
    let cluster = TestCluster::start_with_pool();
    let heavy_id = cluster.push_as_team("a", 2.0, "--slot run --weight 1000");
    let send_heavy_push = || {
        let path = "/v1/pools/chat/contributions?slot=run&weight=1000&request_id=first";
        let request = cluster.build_anonymous_request(0, &format!("POST {path}"));
        let token = cluster.create_token("a", "write");
        send_request(request.bearer_auth(token).body(create_checkpoint(2.0)))
    };
    assert_eq!(send_heavy_push().1["contribution_id"], heavy_id);
    let digest = cluster.run_json("pool show chat")["version"]["set_digest"].clone();
    assert_eq!(cluster.run_json("pool policy chat --max-weight 2")["policy"]["max_weight"], 2.0);
    assert_eq!(cluster.run_json("pool show chat")["version"]["set_digest"], digest);

    let expected_text = "max-weight is 2, and the contribution's weight would be 1000";
    cluster.write_checkpoint("next.safetensors", 3.0);
    for flags in
        ["--weight 1000", "--slot run", "--slot run --stage", &format!("--replaces {heavy_id}")]
    {
        assert_refused(
            &cluster,
            "a",
            &format!("push chat next.safetensors {flags}"),
            expected_text,
        );
    }
    // The retry of a push that was saved before the policy is no new write. Another command is one.
    assert_eq!(send_heavy_push().1["contribution_id"], heavy_id);
    assert_refused(&cluster, "a", "push chat delta.safetensors --slot run", expected_text);
    run_command(&mut cluster.build_team_command("a", &format!("deactivate chat {heavy_id}")));
    assert_refused(&cluster, "a", &format!("activate chat {heavy_id}"), expected_text);
    run_command(
        &mut cluster.build_team_command("a", &format!("activate chat {heavy_id} --weight 2")),
    );
    cluster.run_json("push chat next.safetensors --weight 1000");
}

#[test]
fn limits_each_teams_live_contributions_also_under_concurrent_pushes() {
    let cluster = TestCluster::start_with_pool();
    cluster.run_json("pool policy chat --max-live 3");
    let first_id = cluster.push_as_team("a", 2.0, "--slot run");
    let mut commands = [3, 4, 5, 6, 7, 8, 9, 10].map(|value| {
        cluster.write_checkpoint(&format!("{value}.safetensors"), value as f32);
        cluster.build_team_command("a", &format!("push chat {value}.safetensors"))
    });
    let pushes = commands
        .each_mut()
        .map(|it| it.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let statuses = pushes.map(|mut push| push.wait().unwrap());
    assert_eq!(statuses.iter().filter(|status| status.success()).count(), 2);

    cluster.push_as_team("a", 11.0, "--slot run");
    cluster.push_as_team("b", 12.0, "");
    let staged_id = cluster.push_as_team("a", 13.0, "--stage");
    let expected_text = "max-live is 3, and team \"a\" would have 4 live contributions";
    assert_refused(&cluster, "a", &format!("activate chat {staged_id}"), expected_text);
    run_command(&mut cluster.build_team_command("a", &format!("activate chat {first_id}")));
}

#[test]
fn a_refused_team_can_only_retract() {
    let cluster = TestCluster::start_with_pool();
    let other_id = cluster.push_as_team("b", 1.5, "");
    let rules = [
        ("--block a,c", "block lists team \"a\""),
        ("--freeze", "freeze is set"),
        ("--writers b", "writers is [\"b\"]"),
    ];
    for (value, (flags, expected_text)) in (2..).zip(rules) {
        let id = cluster.push_as_team("a", value as f32, "");
        cluster.run_json(&format!("pool policy chat {flags}"));
        // Another team's bytes would make this team an owner of them.
        cluster.write_checkpoint("other.safetensors", 1.5);
        let (activation, deactivation) =
            (format!("activate chat {id} --weight 2"), format!("deactivate chat {id}"));
        for arguments in [
            "push chat other.safetensors",
            &activation,
            &deactivation,
            "deactivate chat --team a",
            "promote chat production",
            "pin chat production",
        ] {
            assert_refused(&cluster, "a", arguments, expected_text);
        }
        assert_refused(&cluster, "a", "pool policy chat --unset freeze", "requires role admin");
        run_command(&mut cluster.build_team_command("a", &format!("retract chat {id}")));
        cluster.run_json(&format!("activate chat {other_id} --weight {value}"));
        cluster.run_json(&format!("activate chat {other_id} --weight 1"));
        cluster.run_json("pool policy chat --unset block,freeze,writers");
    }
}

#[test]
fn only_admins_activate_staged_pushes_and_only_promoters_move_channels() {
    let cluster = TestCluster::start_with_pool();
    run_command(&mut cluster.build_team_command("a", "promote chat production"));
    cluster.run_json("pool policy chat --require-stage --promoters release");
    let id = cluster.push_as_team("a", 2.0, "--slot run --stage");
    for arguments in ["push chat delta.safetensors --slot run", &format!("activate chat {id}")] {
        assert_refused(&cluster, "a", arguments, "require-stage is set");
    }
    cluster.run_json(&format!("activate chat {id} --wait fleet"));
    assert_refused(&cluster, "a", "promote chat production", "promoters is [\"release\"]");
    run_command(&mut cluster.build_team_command("release", "promote chat production"));
}

#[test]
fn lists_norms_and_refuses_a_delta_above_the_limit() {
    let cluster = TestCluster::start_with_pool();
    let [small_id, large_id] = [0.5, 8.0].map(|value| cluster.push_as_team("a", value, "--stage"));
    let request = cluster.build_request(1, "POST /v1/pools/chat/contributions?stage=true");
    assert_eq!(send_request(request.body(create_checkpoint(-2.0))).0, 201);
    let list_norms = || {
        let entries =
            cluster.run_json("list chat --sort norm")["contributions"].as_array().unwrap().clone();
        Vec::from_iter(
            entries.iter().map(|it| (it["norm"].as_f64().unwrap() / UNIT_NORM * 1e4).round() / 1e4),
        )
    };
    wait_until_equal(list_norms, vec![8.0, 2.0, 0.5]);

    cluster.run_json("pool policy chat --max-norm 1000");
    let expected_text = "max-norm is 1000, and the delta's L2 norm is 4096.0";
    assert_refused(&cluster, "a", &format!("activate chat {large_id}"), expected_text);
    run_command(&mut cluster.build_team_command("a", &format!("activate chat {small_id}")));
    cluster.write_checkpoint("delta.safetensors", -8.0);
    assert_refused(&cluster, "b", "push chat delta.safetensors", expected_text);
    // The node does not trust the norm that a client declares.
    let request = cluster.build_anonymous_request(0, "POST /v1/pools/chat/contributions?norm=1");
    let request =
        request.bearer_auth(cluster.create_token("b", "write")).body(create_checkpoint(-8.0));
    assert_error(request, 403, "forbidden", expected_text);
    assert_eq!(list_norms().len(), 3);
}

#[test]
fn refuses_a_push_before_its_body() {
    let cluster = TestCluster::start_with_pool();
    cluster.run_json("pool policy chat --max-weight 2 --max-norm 10 --max-live 0");
    let token = cluster.create_token("a", "write");
    let encoded = format!("\r\nContent-Type: {}", mergemesh_codec::CONTENT_TYPE);
    for (query, content_type) in [
        ("stage=true&weight=3", ""),
        ("stage=true&norm=11", ""),
        ("slot=run", ""),
        ("slot=run", &encoded),
    ] {
        // Once the team has pushed, a plain body may be that of a retry.
        if !content_type.is_empty() {
            cluster.push_as_team("a", 0.001, "--stage");
        }
        let mut stream =
            TcpStream::connect(cluster.get_url(0).trim_start_matches("http://")).unwrap();
        stream.set_read_timeout(Some(TIMEOUT / 2)).unwrap();
        let headers = format!(
            "Host: node\r\nAuthorization: Bearer {token}\r\nContent-Length: 1000000{content_type}"
        );
        write!(stream, "POST /v1/pools/chat/contributions?{query} HTTP/1.1\r\n{headers}\r\n\r\n")
            .unwrap();
        let status_line = BufReader::new(stream).lines().next().unwrap().unwrap();
        assert_eq!(status_line, "HTTP/1.1 403 Forbidden", "{query}");
    }
}

#[test]
fn a_delayed_request_undoes_no_later_policy_even_after_a_restart() {
    let mut cluster = TestCluster::start_with_pool();
    let initial = cluster.run_json("pool policy chat");
    let build_request = |cluster: &TestCluster, policy| {
        cluster
            .build_request(1, &format!("PUT {POLICY_PATH}?head={}", get_text(&initial["head"])))
            .json(&policy)
    };
    assert_eq!(
        send_request(build_request(&cluster, json!({"freeze": true}))).1["duplicate"],
        false
    );
    let later = cluster.run_json("pool policy chat --unset freeze --block a")["policy"].clone();

    cluster.process.stop(Signal::TERM);
    let cluster = TestCluster::start_in(cluster.directory);
    let (_, retry) = send_request(build_request(&cluster, json!({"freeze": true})));
    assert_eq!((&retry["duplicate"], &retry["policy"]), (&json!(true), &later));
    assert_error(build_request(&cluster, json!({})), 409, "conflict", "has changed the policy");
    for (policy, name) in [
        (json!({"max_wieght": 2}), "max_wieght"),
        (json!({"max_norm": -1}), "norm"),
        (json!({"block": ["a b"]}), "team"),
    ] {
        assert_error(build_request(&cluster, policy), 422, "invalid_parameter", name);
    }
    assert_eq!(cluster.get_json(2, POLICY_PATH)["policy"], later);
}

#[test]
fn a_team_past_its_byte_rate_is_refused_by_every_node_with_a_retry_time() {
    let cluster = TestCluster::start_with_pool();
    assert_eq!(cluster.run_json("pool policy chat --max-rate 100B/s")["policy"]["max_rate"], 100);
    let first_id = cluster.push_as_team("a", 2.0, "");
    cluster.wait_for_contribution_count(1);
    let token = cluster.create_token("a", "write");
    for node_index in 0..3 {
        let request =
            cluster.build_anonymous_request(node_index, "POST /v1/pools/chat/contributions");
        let response = request.bearer_auth(&token).body(create_checkpoint(3.0)).send().unwrap();
        assert_eq!(response.status(), 429);
        let retry_after: u64 = response.headers()["retry-after"].to_str().unwrap().parse().unwrap();
        assert!((9000..10_500).contains(&retry_after), "{retry_after}");
    }
    cluster.write_checkpoint("next.safetensors", 3.0);
    assert_refused(&cluster, "a", "push chat next.safetensors", "max-rate of 100 bytes per second");
    // A duplicate, another team, an admin and a retraction pass.
    cluster.push_as_team("a", 2.0, "");
    cluster.push_as_team("b", 4.0, "");
    for value in [5.0, 6.0] {
        cluster.write_checkpoint("admin.safetensors", value);
        cluster.run_json("push chat admin.safetensors");
    }
    run_command(&mut cluster.build_team_command("a", &format!("retract chat {first_id}")));
    cluster.wait_for_contribution_count(3);
    assert!(cluster.run_json("pool policy chat --unset max-rate")["policy"]["max_rate"].is_null());
    cluster.push_as_team("a", 3.0, "");
}
