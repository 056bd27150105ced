//! The deletion, restore and purge of pools, and requests that arrive after them.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    path::PathBuf,
    process::Command,
    sync::mpsc,
    thread,
};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

const CREATE_POOL: &str = "pool create chat --base base.safetensors --strategy average";

fn push_constant(cluster: &TestCluster, value: f32) -> Value {
    cluster.write_checkpoint("delta.safetensors", value);
    cluster.run_json("push chat delta.safetensors --force")
}

fn list_payload_files(cluster: &TestCluster, pushed: &Value) -> Vec<PathBuf> {
    let read_directory =
        |index| fs::read_dir(cluster.get_path(&format!("data/node-{index}/payloads")));
    let entries = (0..NODE_COUNT).flat_map(|index| read_directory(index).unwrap());
    let paths = entries.map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.to_string_lossy().contains(get_text(&pushed["payload_hash"])))
        .collect()
}

fn wait_for_deletion(cluster: &TestCluster) {
    let get_status = |index| send_request(cluster.build_request(index, "GET /v1/pools/chat")).0;
    wait_until_equal(|| std::array::from_fn(get_status), [404; NODE_COUNT]);
}

/// Runs a command through a proxy that forwards reads, and drops the first write. The command
/// succeeds at the next URL. Returns the method and the path of the dropped request.
fn capture_abandoned_write(cluster: &TestCluster, arguments: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (node_url, token) = (cluster.get_url(0).to_owned(), cluster.get_admin_token().to_owned());
    let urls = format!("http://{},{node_url}", listener.local_addr().unwrap());
    let (sender, receiver) = mpsc::channel();
    let answer_request = move |mut stream: std::net::TcpStream| {
        let lines = BufReader::new(&stream).lines().map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let Some((request_line, _)) = head.first().and_then(|line| line.rsplit_once(' ')) else {
            return;
        };
        let Some(path) = request_line.strip_prefix("GET ") else {
            return drop(sender.send(request_line.to_owned()));
        };
        let (status, body) = match path {
            // A slow read must not make the command leave the proxy before its write.
            "/healthz" => (reqwest::StatusCode::OK, Default::default()),
            _ => {
                let request = create_http_client().get(format!("{node_url}{path}"));
                let response = request.bearer_auth(&token).send().unwrap();
                (response.status(), response.bytes().unwrap())
            }
        };
        let headers = format!("Content-Length: {}\r\nConnection: close", body.len());
        let _ = write!(stream, "HTTP/1.1 {status}\r\n{headers}\r\n\r\n")
            .and_then(|()| stream.write_all(&body));
    };
    thread::spawn(move || {
        for stream in listener.incoming().map(Result::unwrap) {
            let answer_request = answer_request.clone();
            thread::spawn(move || answer_request(stream));
        }
    });
    run_command(cluster.build_command(arguments).env("MERGEMESH_URL", urls));
    receiver.recv_timeout(TIMEOUT).unwrap()
}

#[test]
fn abandoned_writes_do_not_affect_a_pool_that_is_created_later() {
    let cluster = TestCluster::start_with_pool();
    cluster.write_checkpoint("old.safetensors", 7.0);
    let id = get_text(&push_constant(&cluster, 2.0)["contribution_id"]).to_owned();
    cluster.wait_for_contribution_count(1);
    let commands = [
        "pin chat stable",
        "pin chat old",
        "unpin chat stable",
        &format!("retract chat {id}"),
        "push chat old.safetensors --force",
        "pool delete chat",
    ];
    let request_lines = commands.map(|arguments| capture_abandoned_write(&cluster, arguments));
    cluster.run_json(CREATE_POOL);
    push_constant(&cluster, 2.0);
    cluster.wait_for_contribution_count(1);
    cluster.run_json("pin chat stable");

    let get_state = || ["list chat", "pins chat"].map(|arguments| cluster.run_json(arguments));
    let expected_state = get_state();
    for request_line in request_lines {
        let body =
            if request_line.starts_with("POST") { create_checkpoint(7.0) } else { Vec::new() };
        // The node may close the connection before it has read the body.
        let _ = cluster.build_request(0, &request_line).body(body).send();
        assert_eq!(get_state(), expected_state, "after {request_line}");
    }
}

#[test]
fn an_abandoned_deletion_or_restore_does_not_undo_a_later_one() {
    let cluster = TestCluster::start_with_pool();
    let deletion = capture_abandoned_write(&cluster, "pool delete chat");
    let restore = capture_abandoned_write(&cluster, "pool restore chat");
    for request_line in [deletion.clone(), deletion.replace("purge=false", "purge=true")] {
        assert_error(cluster.build_request(0, &request_line), 409, "conflict", "revision 0");
    }
    cluster.run_json("pool restore chat");
    cluster.wait_for_contribution_count(0);

    cluster.run_json("pool delete chat");
    assert_error(cluster.build_request(0, &restore), 409, "conflict", "revision 0");
    wait_for_deletion(&cluster);
    for request_line in
        ["DELETE /v1/pools/chat?purge=true", "POST /v1/pools/chat/restore?revision=1"]
    {
        assert_error(
            cluster.build_request(0, request_line),
            422,
            "invalid_parameter",
            "GENERATION",
        );
    }
}

#[test]
fn a_restore_brings_back_contributions_retractions_pins_and_history() {
    let mut cluster = TestCluster::start_with_pool();
    let pushes = [2.0, 4.0, 8.0].map(|value| push_constant(&cluster, value));
    cluster.wait_for_contribution_count(3);
    cluster.run_json("pin chat stable");
    cluster.run_json(&format!("retract chat {}", get_text(&pushes[0]["contribution_id"])));
    cluster.wait_for_contribution_count(2);
    let old_digest = cluster.get_json(0, "/v1/pools/chat/version")["set_digest"].clone();
    push_constant(&cluster, 16.0);
    cluster.wait_for_contribution_count(3);
    let get_state = |cluster: &TestCluster| {
        let pull_version = |version| {
            let arguments = format!("pull chat --output model.safetensors --version {version}");
            cluster.run_json(&arguments)
        };
        let models = ["latest", "stable", get_text(&old_digest)].map(pull_version);
        // Otherwise the next call would start with a patch from the last of these versions.
        std::fs::remove_file(cluster.get_path("model.safetensors")).unwrap();
        (models, cluster.run_json("list chat"))
    };
    let expected_state = get_state(&cluster);

    // The call of the first release, without a generation.
    assert_eq!(send_request(cluster.build_request(1, "DELETE /v1/pools/chat")).0, 200);
    wait_for_deletion(&cluster);
    cluster.process.stop(Signal::TERM);
    let cluster = TestCluster::start_in(cluster.directory);
    let listed = cluster.run_json("pool list --deleted")["pools"][0].clone();
    assert_eq!((&listed["live_count"], &listed["pending_count"]), (&3.into(), &0.into()));
    let mut command = cluster.build_command("pool restore chat");
    let token = cluster.create_token("vision", "write");
    assert_command_fails(command.env("MERGEMESH_TOKEN", token), "role admin");
    assert_eq!(cluster.run_json("pool restore chat")["replicas"].as_array().unwrap().len(), 3);
    cluster.wait_for_contribution_count(3);
    assert_eq!(get_state(&cluster), expected_state);
}

#[test]
fn a_restore_conflicts_with_a_newer_pool_and_loses_against_a_purge() {
    let cluster = TestCluster::start_with_pool();
    let pushed = push_constant(&cluster, 2.0);
    let recipe_hash = cluster.run_json("pool delete chat")["recipe_hash"].clone();
    let [first, second] =
        [0, 1].map(|number| format!("chat@{:.8}.{number}", get_text(&recipe_hash)));
    assert_eq!(cluster.run_json(CREATE_POOL)["generation"], 1);
    assert_command_fails(
        &mut cluster.build_command("pool restore chat"),
        "another pool has this name",
    );
    assert_command_fails(&mut cluster.build_command("pool delete chat --purge"), "several pools");

    cluster.run_json("pool delete chat");
    assert_command_fails(&mut cluster.build_command("pool restore chat"), "several pools");
    cluster.run_json(&format!("pool restore {first}"));
    cluster.wait_for_contribution_count(1);

    assert_eq!(list_payload_files(&cluster, &pushed).len(), NODE_COUNT);
    for address in [second, "chat".to_owned()] {
        assert_eq!(cluster.run_json(&format!("pool delete {address} --purge"))["purged"], true);
    }
    wait_until_equal(|| list_payload_files(&cluster, &pushed), Vec::new());
    let restore = format!("POST /v1/pools/chat@{}.0/restore?revision=1", get_text(&recipe_hash));
    assert_error(cluster.build_request(0, &restore), 404, "pool_not_found", "purged");
    assert_eq!(cluster.run_json("pool list --deleted")["pools"], Value::Array(Vec::new()));
}

#[test]
fn a_restore_fetches_from_any_node_and_names_what_is_gone() {
    let mut cluster = TestCluster::start_with_pool();
    let [gone, scarce] = [2.0, 4.0].map(|value| push_constant(&cluster, value));
    cluster.run_json("pool delete chat");
    cluster.process.stop(Signal::TERM);
    let mut paths = list_payload_files(&cluster, &scarce);
    paths.pop();
    paths.extend(list_payload_files(&cluster, &gone));
    assert_eq!(paths.len(), 2 * NODE_COUNT - 1);
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    let cluster = TestCluster::start_in(cluster.directory);

    let description = format!("contribution {}", get_text(&gone["contribution_id"]));
    let expected_text =
        format!("version_gone: no reachable node supplies the bytes of {description};");
    assert_command_fails(&mut cluster.build_command("pool restore chat"), &expected_text);
    wait_for_deletion(&cluster);
    let restored = cluster.run_json("pool restore chat --allow-missing");
    assert_eq!(restored["missing"], Value::from([description]));
    assert_eq!(list_payload_files(&cluster, &scarce).len(), NODE_COUNT);
    cluster.wait_for_contribution_count(1);
    push_constant(&cluster, 2.0);
    cluster.wait_for_contribution_count(2);
}

#[test]
fn a_purge_that_a_concurrent_restore_undoes_keeps_the_history() {
    let mut cluster = TestCluster::start_with_pool();
    let [pushed, _] = [(2.0, 1), (4.0, 2)].map(|(value, count)| {
        let pushed = push_constant(&cluster, value);
        cluster.wait_for_contribution_count(count);
        pushed
    });
    let read_log = |cluster: &TestCluster| {
        cluster.get_json(0, "/v1/pools/chat/log")["versions"].as_array().unwrap().clone()
    };
    let versions = read_log(&cluster);
    cluster.run_json("pool delete chat");
    cluster.process.stop(Signal::TERM);

    // A copy of the fleet is the other side of the partition.
    let directory = tempfile::tempdir().unwrap();
    run_command(Command::new("cp").arg("-a").arg(cluster.get_path("data")).arg(directory.path()));
    let mut purged = TestCluster::start_in(directory);
    purged.run_json("pool delete chat --purge");
    wait_until_equal(|| list_payload_files(&purged, &pushed), Vec::new());
    purged.process.stop(Signal::TERM);
    let mut cluster = TestCluster::start_in(cluster.directory);
    cluster.run_json("pool restore chat");
    cluster.process.stop(Signal::TERM);

    fs::remove_dir_all(cluster.get_path("data/node-0")).unwrap();
    fs::rename(purged.get_path("data/node-0"), cluster.get_path("data/node-0")).unwrap();
    let cluster = TestCluster::start_in(cluster.directory);
    cluster.wait_for_contribution_count(2);
    let log = read_log(&cluster);
    assert!(versions.iter().all(|version| log.contains(version)), "{versions:?} against {log:?}");
}
