//! Promotions, and reads of a channel.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
    sync::atomic::{AtomicBool, Ordering},
};

use reqwest::blocking::RequestBuilder;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{support::*, versions::*};

fn promote_version(cluster: &TestCluster, flags: &str) -> Value {
    cluster.run_json(&format!("promote chat production {flags}"))
}

fn build_promotion(cluster: &TestCluster, node_index: usize, query: &str) -> RequestBuilder {
    cluster.build_request(node_index, &format!("POST /v1/pools/chat/channels/production?{query}"))
}

fn get_channel(cluster: &TestCluster) -> Value {
    cluster.get_json(1, "/v1/pools/chat/channels/production")
}

#[test]
fn moves_a_channel_without_an_error_or_a_step_back_for_readers() {
    let cluster = TestCluster::start_with_pool();
    let versions = [2.0, 4.0, 8.0, 16.0, 32.0].map(|value| push_version(&cluster, value));
    let created = promote_version(&cluster, &format!("--version {}", versions[0].set_digest));
    let mut command = cluster.build_command("watch chat --channel production --json");
    let mut watcher = Process(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut events = BufReader::new(watcher.0.stdout.take().unwrap()).lines();
    let mut read_event =
        || serde_json::from_str::<Value>(&events.next().unwrap().unwrap()).unwrap();
    assert_eq!(read_event()["set_digest"], versions[0].set_digest);

    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for node_index in 0..NODE_COUNT {
            let (cluster, versions, is_finished) = (&cluster, &versions, &is_finished);
            scope.spawn(move || {
                let mut last_index = 0;
                while last_index < 4 && !is_finished.load(Ordering::Relaxed) {
                    let model = download_model(cluster, node_index, "production");
                    let index = versions.iter().position(|version| version.model == model).unwrap();
                    assert!(index >= last_index, "version {index} followed {last_index}");
                    last_index = index;
                }
            });
        }
        let mover = scope.spawn(|| {
            for (sequence, version) in (2..).zip(&versions[1..]) {
                promote_version(&cluster, &format!("--version {}", &version.set_digest[..8]));
                let event = read_event();
                assert_eq!(
                    [&event["set_digest"], &event["sequence"], &event["added"]],
                    [
                        &json!(version.set_digest),
                        &json!(sequence),
                        &json!([version.contribution_id])
                    ]
                );
            }
        });
        let result = mover.join();
        is_finished.store(result.is_err(), Ordering::Relaxed);
        result.unwrap();
    });
    assert_eq!(
        get_channel(&cluster)["previous"],
        json!([versions[3].set_digest, versions[2].set_digest])
    );
    let request_line = format!("HEAD /v1/payloads/{}", get_text(&created["model_hash"]));
    wait_until_equal(
        || cluster.build_request(2, &request_line).send().unwrap().status().as_u16(),
        404,
    );

    assert_eq!(promote_version(&cluster, "--previous")["moved_from"], versions[4].set_digest);
    assert_eq!(read_event()["removed"], json!([versions[4].contribution_id]));
    let hub_request =
        cluster.build_request(0, "GET /mergemesh/chat/resolve/production/model.safetensors");
    assert!(hub_request.send().unwrap().bytes().unwrap() == versions[3].model);
    assert_eq!(cluster.run_json("diff chat production")["added"].as_array().unwrap().len(), 1);
    assert_eq!(
        cluster.run_json("pin chat paper --version production")["set_digest"],
        versions[3].set_digest
    );
}

#[test]
fn no_retry_or_delayed_request_undoes_a_later_move() {
    let cluster = TestCluster::start_with_pool();
    let [first, second, third] =
        [2.0, 4.0, 8.0].map(|value| push_version(&cluster, value).set_digest);
    let creation = format!("version={first}&head={}&request_id=a", "0".repeat(64));
    let (_, created) = send_request(build_promotion(&cluster, 0, &creation));
    let head = get_text(&created["head"]);
    assert_eq!(
        send_request(build_promotion(&cluster, 1, &format!("version={second}"))).1["sequence"],
        2
    );

    for (query, expected_digest) in [(&creation, &first), (&format!("version={second}"), &second)] {
        let (_, repeated) = send_request(build_promotion(&cluster, 2, query));
        assert_eq!(
            [&repeated["duplicate"], &repeated["set_digest"]],
            [&json!(true), &json!(expected_digest)]
        );
    }
    for (query, expected_text) in [
        (format!("version={third}&head={head}&request_id=b"), "has moved"),
        (format!("version={third}&request_id=a"), "already promoted"),
        (format!("version={third}&expect={first}"), "expected"),
        (format!("version={first}"), "head"),
    ] {
        assert_error(build_promotion(&cluster, 2, &query), 409, "conflict", expected_text);
    }
    assert_error(build_promotion(&cluster, 0, "previous=true"), 422, "invalid_parameter", "retry");
    assert_eq!(get_channel(&cluster)["set_digest"], second);

    for node_index in 0..2 {
        let (_, moved) =
            send_request(build_promotion(&cluster, node_index, "previous=true&request_id=c"));
        assert_eq!([&moved["set_digest"], &moved["sequence"]], [&json!(first), &json!(3)]);
    }
    assert_command_fails(
        &mut cluster.build_command(&format!("promote chat production --expect {second}")),
        &first,
    );
    assert_eq!(
        promote_version(&cluster, &format!("--expect {}", &first[..8]))["set_digest"],
        third
    );
}

#[test]
fn only_the_owner_or_an_admin_moves_a_channel_and_no_pin_takes_its_name() {
    let cluster = TestCluster::start_with_pool();
    let build_command = |team: &str, role: &str, arguments: &str| {
        let mut command = cluster.build_command(arguments);
        command.env("MERGEMESH_TOKEN", cluster.create_token(team, role));
        command
    };
    let promotion = "promote chat production";
    assert_command_fails(&mut build_command("serving", "read", promotion), "forbidden");
    assert_command_fails(
        &mut cluster.build_command("promote chat production --previous"),
        "no previous",
    );
    assert_command_fails(&mut cluster.build_command("promote chat latest"), "channel name");
    assert_command_fails(
        &mut cluster.build_command("watch chat --channel production"),
        "no channel",
    );
    run_command(&mut build_command("serving", "write", promotion));
    push_version(&cluster, 2.0);
    assert_command_fails(
        &mut build_command("other", "write", promotion),
        "belongs to team \"serving\"",
    );
    promote_version(&cluster, "");
    run_command(&mut build_command("serving", "write", "promote chat production --previous"));
    assert_eq!(cluster.run_json("channels chat")["channels"][0]["owner"], "serving");

    assert_command_fails(&mut cluster.build_command("pin chat production"), "is a channel");
    assert_command_fails(&mut cluster.build_command("unpin chat production"), "is a channel");
    cluster.run_json("pin chat paper");
    assert_command_fails(&mut cluster.build_command("promote chat paper"), "is a pin");
    cluster.run_json("unpin chat paper");
    cluster.run_json("promote chat paper");
}

#[test]
fn reports_a_retraction_in_a_channel_and_keeps_its_models_on_a_sole_survivor() {
    let mut cluster = TestCluster::start_with_pool();
    let versions = [2.0, 4.0, 8.0].map(|value| {
        let version = push_version(&cluster, value);
        promote_version(&cluster, "");
        version
    });
    assert_eq!(cluster.run_json("status")["channel_warnings"], json!([]));
    let id = &versions[1].contribution_id;
    cluster.run_json(&format!("retract chat {id} --wait fleet"));
    for arguments in ["status", "status --fleet", "pull chat --version production --output model"] {
        let text = run_command(&mut cluster.build_command(arguments));
        assert!(text.lines().any(|line| line.contains("retracted") && line.contains(id)), "{text}");
    }
    let series = r#"mergemesh_channel_retractions{pool="chat",channel="production"} 1"#;
    let get_metrics = |cluster: &TestCluster| {
        cluster.build_request(2, "GET /metrics").send().unwrap().text().unwrap()
    };
    assert!(get_metrics(&cluster).contains(series));
    assert_command_fails(&mut cluster.build_command("promote chat production --previous"), id);
    assert_error(
        build_promotion(&cluster, 0, "version=production&request_id=a"),
        409,
        "retracted",
        id,
    );

    cluster.run_json("pool delete chat");
    cluster.run_json("pool restore chat");
    cluster.process.stop(Signal::TERM);
    for path in ["node-0", "node-1", "node-2/history"] {
        fs::remove_dir_all(cluster.get_path("data").join(path)).unwrap();
    }
    let cluster = TestCluster::start_in(cluster.directory);
    wait_until_equal(|| cluster.get_json(0, "/v1/pools/chat")["pending_count"].as_u64(), Some(0));
    for version in &versions {
        assert!(download_model(&cluster, 0, &version.set_digest) == version.model);
    }
    assert!(download_model(&cluster, 1, "production") == versions[2].model);
    assert_eq!(get_channel(&cluster)["retracted"], json!([id]));
    promote_version(&cluster, "");
    wait_until_equal(|| get_metrics(&cluster).contains(series), false);
}
