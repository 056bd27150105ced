//! `pull --follow`.

use std::{
    fs,
    io::{self, BufRead, BufReader, Lines, Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::FileExt,
    process::{ChildStdout, Command, Stdio},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
        mpsc,
    },
    thread,
};

use mergemesh_api::RemovalList;
use mergemesh_types::Hash;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    patches::{assert_patched, count_encodings, push_sparse_delta, start_with_mixed_pool},
    pull_output::{Files, list_temporary_files, read_visible_files},
    support::*,
    versions::download_model,
};

struct Follower {
    process: Process,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Follower {
    fn start(command: &mut Command) -> Self {
        let command = command.arg("--json").stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = Process(command.spawn().unwrap());
        Self { lines: BufReader::new(process.0.stdout.take().unwrap()).lines(), process }
    }

    /// Returns `None` once the process has ended.
    fn read_update(&mut self) -> Option<Value> {
        Some(serde_json::from_str(&self.lines.next()?.unwrap()).unwrap())
    }
}

#[test]
fn a_hundred_followers_cost_one_encoding_for_each_version() {
    let cluster = start_with_mixed_pool();
    let start_follower = |index| {
        Follower::start(&mut cluster.build_command(&format!("pull chat --follow --output {index}")))
    };
    let mut followers: Vec<_> = (0..100).map(start_follower).collect();
    followers.iter_mut().for_each(|follower| drop(follower.read_update()));
    for seed in 1..=3 {
        let (_, set_digest) = push_sparse_delta(&cluster, seed);
        let expected = download_model(&cluster, 1, "latest");
        for (index, follower) in followers.iter_mut().enumerate() {
            let update = follower.read_update().unwrap();
            assert_patched(&update);
            assert_eq!(update["set_digest"], set_digest);
            assert!(
                fs::read(cluster.get_path(&format!("{index}/model.safetensors"))).unwrap()
                    == expected
            );
        }
    }
    assert_eq!(count_encodings(&cluster), 3);
    assert!(followers.iter_mut().all(|follower| follower.process.stop(Signal::TERM).success()));
}

#[test]
fn waits_for_its_command_and_skips_the_versions_in_between() {
    let cluster = start_with_mixed_pool();
    let script = "echo $MERGEMESH_SET_DIGEST $MERGEMESH_MODEL_PATH >>log; read line";
    let mut command =
        cluster.build_command("pull chat --follow --output served/model.safetensors --exec");
    let mut follower = Follower::start(command.arg(script));
    let first = follower.read_update().unwrap();
    push_sparse_delta(&cluster, 1);
    let (_, set_digest) = push_sparse_delta(&cluster, 2);
    // The follower does not hash its output again, so only the patch reveals this edit.
    let file = fs::File::options().write(true).open(cluster.get_path("served/model.safetensors"));
    file.unwrap().write_all_at(b"edit", 3_000_000).unwrap();
    writeln!(follower.process.0.stdin.as_ref().unwrap()).unwrap();

    let update = follower.read_update().unwrap();
    assert!(get_text(&update["patch_error"]).contains("chunk 11"), "{update}");
    let expected = download_model(&cluster, 1, "latest");
    assert!(fs::read(cluster.get_path("served/model.safetensors")).unwrap() == expected);
    let log = [get_text(&first["set_digest"]), &set_digest]
        .map(|digest| format!("{digest} served/model.safetensors\n"));
    wait_until_equal(|| fs::read_to_string(cluster.get_path("log")).unwrap(), log.concat());
}

#[test]
fn follows_a_channel_and_continues_on_another_node() {
    let cluster = start_with_mixed_pool();
    let digests = [1, 2].map(|seed| {
        let (_, set_digest) = push_sparse_delta(&cluster, seed);
        cluster.run_json("promote chat production");
        set_digest
    });
    let arguments = "pull chat --follow --version production --output served --lockfile lock.json";
    let mut follower = Follower::start(&mut cluster.build_command(arguments));
    assert_eq!(follower.read_update().unwrap()["set_digest"], digests[1]);
    push_sparse_delta(&cluster, 3);

    send_signal(follower.process.0.id(), Signal::STOP);
    cluster.run_json("promote chat production --previous");
    let expected = download_model(&cluster, 1, &digests[0]);
    cluster.kill_node(0);
    send_signal(follower.process.0.id(), Signal::CONT);
    assert_patched(&follower.read_update().unwrap());
    assert!(fs::read(cluster.get_path("served/model.safetensors")).unwrap() == expected);
    assert!(fs::read_to_string(cluster.get_path("lock.json")).unwrap().contains(&digests[0]));

    for (version, message) in [(&*digests[0], "a digest never changes"), ("absent", "absent")] {
        let arguments = format!("pull chat --follow --version {version} --output other");
        assert_command_fails(&mut cluster.build_command(&arguments), message);
    }
}

/// Forwards requests to the node at `url`, except those for which `intercept_request` returns a
/// response. Returns the proxy's URL.
fn start_proxy(
    url: &str,
    intercept_request: impl Fn(&str) -> Option<String> + Clone + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let address = url.trim_start_matches("http://").trim_end_matches('/').to_owned();
    thread::spawn(move || {
        for mut client in listener.incoming().map(Result::unwrap) {
            let mut node = TcpStream::connect(&address).unwrap();
            let intercept_request = intercept_request.clone();
            let (mut responses, mut output) =
                (node.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut responses, &mut output));
            thread::spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(size @ 1..) = client.read(&mut buffer) {
                    match intercept_request(str::from_utf8(&buffer[..size]).unwrap()) {
                        Some(response) => client.write_all(response.as_bytes()).unwrap(),
                        None => node.write_all(&buffer[..size]).unwrap(),
                    }
                }
            });
        }
    });
    proxy_url
}

#[test]
fn ignores_a_lagging_move_that_the_channel_has_undone() {
    let cluster = start_with_mixed_pool();
    let [first, undone, last] = [1, 2, 3].map(|seed| push_sparse_delta(&cluster, seed).1);
    let events = [(1, &first), (3, &first), (2, &undone), (4, &last)].map(|(sequence, digest)| {
        let event = json!({
            "set_digest": digest,
            "model_hash": digest,
            "sequence": sequence,
            "added": [],
            "removed": [],
        });
        format!("data: {event}\n\n")
    });
    let body = events.concat();
    let response = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let url = start_proxy(cluster.get_url(0), move |request| {
        request.contains("/events").then(|| response.clone())
    });
    let arguments = format!("pull chat --follow --version production --output served --url {url}");
    let mut follower = Follower::start(&mut cluster.build_command(&arguments));
    let arguments = format!("watch chat --channel production --url {url}");
    let mut watcher = Follower::start(&mut cluster.build_command(&arguments));
    for expected in [first, last] {
        assert_eq!(follower.read_update().unwrap()["set_digest"], expected);
        assert_eq!(watcher.read_update().unwrap()["set_digest"], expected);
    }
}

#[test]
fn leaves_a_node_that_has_an_earlier_move_of_the_channel() {
    let cluster = start_with_mixed_pool();
    let [earlier, current, next] = [1, 2, 3].map(|seed| {
        let digest = push_sparse_delta(&cluster, seed).1;
        cluster.run_json("promote chat production");
        digest
    });
    let events = [(2, &current), (1, &earlier)].map(|(sequence, digest)| {
        let event = json!({
            "set_digest": digest,
            "model_hash": digest,
            "sequence": sequence,
            "added": [],
            "removed": [],
        });
        format!("data: {event}\n\n")
    });
    // The stream stays open, like that of a node that is cut off.
    let response = format!("HTTP/1.1 200 OK\r\nContent-Length: 100000\r\n\r\n{}", events.concat());
    let late_response = response.replace(&events[0], "");
    // This node has the reader's own move, and nothing shows that it lags.
    let silent_response = response.replace(&events[1], "");
    let pull = "pull chat --follow --version production --output";
    for (command, responses) in [
        (format!("{pull} first"), [response.clone(), late_response.clone()]),
        ("watch chat --channel production".to_owned(), [response.clone(), late_response.clone()]),
        (format!("{pull} second"), [silent_response.clone(), silent_response.clone()]),
    ] {
        let request_count = Arc::new(AtomicUsize::new(0));
        let url = start_proxy(cluster.get_url(0), move |request| {
            let get_index = || request_count.fetch_add(1, Ordering::Relaxed).min(1);
            request.contains("/events").then(|| responses[get_index()].clone())
        });
        let arguments = format!("{command} --url {url},{}", cluster.get_url(1));
        let mut follower = Follower::start(&mut cluster.build_command(&arguments));
        for expected in [&current, &next] {
            assert_eq!(follower.read_update().unwrap()["set_digest"], *expected);
        }
    }
}

/// Returns two clusters that accept the same tokens, like the two sides of a partition.
fn start_two_sides() -> [TestCluster; 2] {
    let (first, directory) = (TestCluster::start_with_pool(), tempfile::tempdir().unwrap());
    fs::create_dir(directory.path().join("data")).unwrap();
    fs::copy(first.get_path("data/cluster.key"), directory.path().join("data/cluster.key"))
        .unwrap();
    let second = TestCluster::start_in(directory);
    second.write_checkpoint("base.safetensors", 1.0);
    second.run_json("pool create chat --base base.safetensors --strategy average");
    [first, second]
}

fn get_latest_digest(cluster: &TestCluster) -> Value {
    cluster.get_json(0, "/v1/pools/chat/version")["set_digest"].clone()
}

/// Removes a contribution on the follower's side with `remove`, and lets it fail over to the other.
/// That side then gets the same write.
fn assert_removal_is_kept(is_restarted: bool, remove: impl Fn(&TestCluster, &str)) {
    let [first, second] = start_two_sides();
    let [id, _] = [&first, &second].map(|side| side.push_as_team("red", 2.0, "--slot math"));
    let urls = format!("{},{}", first.get_url(0), second.get_url(0));
    let start_follower = || {
        let mut command =
            first.build_command(&format!("pull chat --follow --output served --url {urls}"));
        Follower::start(command.stderr(fs::File::create(first.get_path("warnings")).unwrap()))
    };
    let mut follower = start_follower();
    follower.read_update().unwrap();
    if is_restarted {
        follower.process.stop(Signal::TERM);
    }
    remove(&first, &id);
    if is_restarted {
        follower = start_follower();
    }
    assert_eq!(follower.read_update().unwrap()["set_digest"], get_latest_digest(&first));
    let expected = read_visible_files(&first.get_path("served"));
    first.kill_node(0);
    let is_refused = || {
        assert!(read_visible_files(&first.get_path("served")) == expected);
        fs::read_to_string(first.get_path("warnings")).unwrap().contains("so its node lags")
    };
    wait_until_equal(is_refused, true);
    remove(&second, &id);
    second.push_as_team("blue", 4.0, "");
    assert_eq!(follower.read_update().unwrap()["set_digest"], get_latest_digest(&second));
}

#[test]
fn does_not_go_back_past_a_retraction_or_a_replacement() {
    let retract = |side: &TestCluster, id: &str| {
        drop(side.run_json(&format!("retract chat {id} --wait fleet")))
    };
    assert_removal_is_kept(false, retract);
    assert_removal_is_kept(true, retract);
    assert_removal_is_kept(false, |side, _| drop(side.push_as_team("red", 3.0, "--slot math")));
}

#[test]
fn does_not_go_back_after_a_restart() {
    for (version, removal) in
        [("latest", "retract chat ID --wait fleet"), ("live", "promote chat live")]
    {
        let [first, second] = start_two_sides();
        let [id, _] = [&first, &second].map(|side| {
            let id = side.push_as_team("red", 2.0, "");
            side.run_json("promote chat live");
            id
        });
        let arguments = format!("pull chat --follow --version {version} --output served");
        let mut follower = Follower::start(&mut first.build_command(&arguments));
        follower.read_update().unwrap();
        if version == "live" {
            first.push_as_team("blue", 4.0, "");
        }
        first.run_json(&removal.replace("ID", &id));
        follower.read_update().unwrap();
        follower.process.stop(Signal::TERM);

        let expected = read_visible_files(&first.get_path("served"));
        let mut command = first.build_command(&format!("{arguments} --url {}", second.get_url(0)));
        let _follower =
            Follower::start(command.stderr(fs::File::create(first.get_path("warnings")).unwrap()));
        let is_refused = || {
            assert!(read_visible_files(&first.get_path("served")) == expected, "{version}");
            fs::read_to_string(first.get_path("warnings")).unwrap().contains("so its node lags")
        };
        wait_until_equal(is_refused, true);
    }
}

#[test]
fn follows_the_activation_of_a_removed_contribution() {
    let cluster = TestCluster::start_with_pool();
    let id = cluster.push_as_team("red", 2.0, "");
    let mut follower =
        Follower::start(&mut cluster.build_command("pull chat --follow --output served"));
    let first = follower.read_update().unwrap();
    cluster.run_json(&format!("deactivate chat {id} --wait fleet"));
    follower.read_update().unwrap();
    cluster.run_json(&format!("activate chat {id} --wait fleet"));
    assert_eq!(follower.read_update().unwrap()["set_digest"], first["set_digest"]);
}

#[test]
fn repeats_a_failed_command() {
    let cluster = TestCluster::start_with_pool();
    let mut command = cluster.build_command("pull chat --follow --output served --exec");
    let _follower = Follower::start(command.arg("test -e tried && touch loaded || ! touch tried"));
    wait_until_equal(|| cluster.get_path("loaded").exists(), true);
}

#[test]
fn retries_its_first_pull() {
    let (cluster, failure_count) = (TestCluster::start_with_pool(), Arc::new(AtomicUsize::new(0)));
    let url = start_proxy(cluster.get_url(0), move |request| {
        let body = r#"{"error":{"code":"catching_up","message":"not yet"}}"#;
        let is_failed =
            request.contains("/model") && failure_count.fetch_add(1, Ordering::Relaxed) < 3;
        is_failed.then(|| {
            format!(
                "HTTP/1.1 503 Service Unavailable\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            )
        })
    });
    let arguments = format!("pull chat --follow --output served --retry-timeout 0s --url {url}");
    let mut follower = Follower::start(&mut cluster.build_command(&arguments));
    assert_eq!(follower.read_update().unwrap()["set_digest"], get_latest_digest(&cluster));
}

/// Starts a proxy that reports each request which contains `text`, and holds it until it is released.
fn start_delaying_proxy(
    cluster: &TestCluster,
    text: &'static str,
) -> (String, mpsc::Receiver<mpsc::Sender<()>>) {
    let (sender, requests) = mpsc::channel();
    let url = start_proxy(cluster.get_url(0), move |request| {
        let (release, released) = mpsc::channel();
        if request.contains(text) && sender.send(release).is_ok() {
            let _ = released.recv();
        }
        None
    });
    (url, requests)
}

#[test]
fn a_terminated_follower_leaves_the_lockfile_of_its_output() {
    let cluster = TestCluster::start_with_pool();
    let (url, requests) = start_delaying_proxy(&cluster, "/contributions/");
    let arguments =
        format!("pull chat --follow --output served.safetensors --lockfile lock.json --url {url}");
    let mut follower = Follower::start(&mut cluster.build_command(&arguments));
    follower.read_update().unwrap();
    cluster.push_as_team("red", 2.0, "");
    let _release = requests.recv().unwrap();
    assert!(follower.process.stop(Signal::TERM).success());
    let lockfile: Value =
        serde_json::from_slice(&fs::read(cluster.get_path("lock.json")).unwrap()).unwrap();
    let output_hash = Hash::hash_bytes(&fs::read(cluster.get_path("served.safetensors")).unwrap());
    assert_eq!(lockfile["model_hash"], output_hash.to_string());
}

#[test]
fn a_pull_adopts_a_lockfile_that_was_created_during_its_download() {
    let cluster = TestCluster::start_with_pool();
    let (url, requests) = start_delaying_proxy(&cluster, "/model");
    let arguments = format!("pull chat --output first --lockfile lock.json --url {url}");
    let mut first = Follower::start(&mut cluster.build_command(&arguments));
    let release = requests.recv().unwrap();
    cluster.push_as_team("red", 2.0, "");
    let second = cluster.run_json("pull chat --output second --lockfile lock.json");
    drop((requests, release));
    assert_eq!(first.read_update().unwrap()["set_digest"], second["set_digest"]);
}

#[test]
fn a_follower_that_is_killed_at_any_moment_leaves_one_whole_version() {
    let cluster = start_with_mixed_pool();
    cluster.run_json("pull chat --output served");
    let (output, mut seen_versions) = (cluster.get_path("served"), [false; 2]);
    let injections = [
        "ftruncate:1",
        "pwrite64:1",
        "pwrite64:5",
        "fdatasync:1",
        "rename.*:1",
        "fsync:1",
        "unlink.*:1",
    ];
    for (seed, injection) in (1..).zip(injections) {
        let old_files = read_visible_files(&output);
        push_sparse_delta(&cluster, seed);
        let (call, number) = injection.split_once(':').unwrap();
        let options = format!("-f -e inject=/^({call})$:signal=KILL:when={number}");
        let mut command =
            cluster.build_traced_command(&options, "pull chat --follow --output served");
        assert_eq!(Follower::start(&mut command).read_update(), None, "{injection}");

        let (files, expected) =
            (read_visible_files(&output), download_model(&cluster, 1, "latest"));
        assert!(files == old_files || files["model.safetensors"] == expected, "{injection}");
        seen_versions[usize::from(files == old_files)] = true;
        let update = cluster.run_json("pull chat --output served");
        assert_eq!(update["patched"], files == old_files, "{injection}: {update}");
        assert!(read_visible_files(&output)["model.safetensors"] == expected, "{injection}");
        assert_eq!(list_temporary_files(&output), [""; 0], "{injection}");
    }
    assert_eq!(seen_versions, [true; 2]);
}

fn format_response(status: &str, body: &Value) -> String {
    let body = body.to_string();
    format!("HTTP/1.1 {status}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
}

fn format_outage() -> String {
    let body = json!({"error": {"code": "catching_up", "message": "not yet"}});
    format_response("503 Service Unavailable", &body)
}

/// Starts a follower of `chat` whose warnings go to the file `warnings`.
fn start_logged_follower(cluster: &TestCluster, urls: [&str; 2]) -> Follower {
    let arguments = format!("pull chat --follow --output served --url {}", urls.join(","));
    let warnings = fs::File::create(cluster.get_path("warnings")).unwrap();
    Follower::start(cluster.build_command(&arguments).stderr(warnings))
}

/// Waits until a logged follower has refused a version, and checks that its output stays as it is.
fn wait_for_refusal(cluster: &TestCluster, expected: &Files) {
    let is_refused = || {
        assert!(read_visible_files(&cluster.get_path("served")) == *expected);
        fs::read_to_string(cluster.get_path("warnings")).unwrap().contains("so its node lags")
    };
    wait_until_equal(is_refused, true);
}

#[test]
fn keeps_a_removal_whose_node_fails_after_the_download() {
    let [first, second] = start_two_sides();
    let [id, _] = [&first, &second].map(|side| side.push_as_team("red", 2.0, ""));
    let download_count = Arc::new(AtomicUsize::new(0));
    let url = start_proxy(first.get_url(0), move |request| {
        let increment = usize::from(request.contains("/model"));
        (download_count.fetch_add(increment, Ordering::Relaxed) >= 2).then(format_outage)
    });
    let mut follower = start_logged_follower(&first, [&url, second.get_url(0)]);
    follower.read_update().unwrap();
    first.run_json(&format!("retract chat {id} --wait fleet"));
    first.run_json("pull chat --output expected");
    assert_eq!(follower.read_update().unwrap()["set_digest"], get_latest_digest(&first));
    wait_for_refusal(&first, &read_visible_files(&first.get_path("expected")));
}

#[test]
fn does_not_return_to_a_deleted_pool_after_a_restart() {
    let [first, second] = start_two_sides();
    first.run_json("pool delete chat");
    first.write_checkpoint("base.safetensors", 2.0);
    first.run_json("pool create chat --base base.safetensors --strategy average");
    let start_follower =
        |side: &TestCluster| start_logged_follower(&first, [side.get_url(0), side.get_url(1)]);
    start_follower(&first).read_update().unwrap();
    let expected = read_visible_files(&first.get_path("served"));
    let _follower = start_follower(&second);
    wait_for_refusal(&first, &expected);
}

/// The second side serves a slot's predecessor, and its proxy has the first side's records. So it is
/// like a node that lacks the winner's payload.
#[test]
fn returns_to_a_predecessor_only_after_a_later_write() {
    for write in ["retract chat NEW", "activate chat OLD"] {
        let [first, second] = start_two_sides();
        let [old_id, _] =
            [&first, &second].map(|side| side.push_as_team("red", 2.0, "--slot math"));
        let entries = Arc::new(Mutex::new(Vec::<Value>::new()));
        let proxy_entries = entries.clone();
        let url = start_proxy(second.get_url(0), move |request| {
            let entries = proxy_entries.lock().unwrap();
            let entry =
                entries.iter().find(|it| request.contains(get_text(&it["contribution_id"])));
            let mut removals = RemovalList::default();
            removals.add_entry(&serde_json::from_value(entry?.clone()).unwrap());
            let body = if request.contains("/removals") { &json!(removals) } else { entry? };
            Some(format_response("200 OK", body))
        });
        let mut follower = start_logged_follower(&first, [first.get_url(0), &url]);
        follower.read_update().unwrap();
        let new_id = first.push_as_team("red", 3.0, "--slot math");
        follower.read_update().unwrap();
        let fetch_entries = || {
            let fetch_entry = |id| first.get_json(0, &format!("/v1/pools/chat/contributions/{id}"));
            Vec::from([&old_id, &new_id].map(fetch_entry))
        };
        let expected = read_visible_files(&first.get_path("served"));
        *entries.lock().unwrap() = fetch_entries();
        send_signal(follower.process.0.id(), Signal::STOP);
        first.run_json(&write.replace("NEW", &new_id).replace("OLD", &old_id));
        first.push_as_team("red", 4.0, "--slot math");
        let later_entries = fetch_entries();
        assert_eq!(later_entries[0]["state"], "replaced");
        first.kill_node(0);
        send_signal(follower.process.0.id(), Signal::CONT);

        wait_for_refusal(&first, &expected);
        *entries.lock().unwrap() = later_entries;
        wait_until_equal(|| read_visible_files(&first.get_path("served")) != expected, true);
        assert_eq!(follower.read_update().unwrap()["set_digest"], get_latest_digest(&second));
    }
}

#[test]
fn applies_a_retraction_although_a_deactivated_predecessor_returns() {
    let [first, second] = start_two_sides();
    let [old_id, _] = [&first, &second].map(|side| side.push_as_team("red", 2.0, "--slot math"));
    let [other_id, _] = [&first, &second].map(|side| side.push_as_team("blue", 4.0, ""));
    let entry = Arc::new(Mutex::new(Value::Null));
    let (proxy_entry, path) = (entry.clone(), format!("/contributions/{old_id}"));
    let url = start_proxy(second.get_url(0), move |request| {
        request.contains(&path).then(|| format_response("200 OK", &proxy_entry.lock().unwrap()))
    });
    let mut follower = start_logged_follower(&first, [first.get_url(0), &url]);
    follower.read_update().unwrap();
    first.push_as_team("red", 3.0, "--slot math");
    follower.read_update().unwrap();
    first.run_json(&format!("deactivate chat {old_id} --wait fleet"));
    let inactive_entry = first.get_json(0, &format!("/v1/pools/chat/contributions/{old_id}"));
    assert_eq!(inactive_entry["state"], "inactive");
    *entry.lock().unwrap() = inactive_entry;
    let previous = read_visible_files(&first.get_path("served"));
    first.kill_node(0);
    wait_for_refusal(&first, &previous);
    second.run_json(&format!("retract chat {other_id} --wait fleet"));
    wait_until_equal(|| read_visible_files(&first.get_path("served")) != previous, true);
    assert_eq!(follower.read_update().unwrap()["set_digest"], get_latest_digest(&second));
}

#[test]
fn a_watcher_does_not_go_back_past_a_retraction() {
    let [first, second] = start_two_sides();
    let [id, _] = [&first, &second].map(|side| side.push_as_team("red", 2.0, ""));
    let arguments = format!("watch chat --url {},{}", first.get_url(0), second.get_url(0));
    let warnings = fs::File::create(first.get_path("warnings")).unwrap();
    let mut watcher = Follower::start(first.build_command(&arguments).stderr(warnings));
    assert_eq!(watcher.read_update().unwrap()["added"], json!([id]));
    first.run_json(&format!("retract chat {id} --wait fleet"));
    assert_eq!(watcher.read_update().unwrap()["removed"], json!([id]));
    first.kill_node(0);
    let read_warnings = || fs::read_to_string(first.get_path("warnings")).unwrap();
    wait_until_equal(|| read_warnings().contains("so its node lags"), true);
    second.run_json(&format!("retract chat {id} --wait fleet"));
    let next_id = second.push_as_team("blue", 4.0, "");
    assert_eq!(watcher.read_update().unwrap()["added"], json!([next_id]));
}

/// Starts a proxy whose first event stream ends after the served version of `pool`, and that refuses
/// the next `failure_count` streams.
fn start_interrupting_proxy(cluster: &TestCluster, pool: &str, failure_count: usize) -> String {
    let mut event = cluster.get_json(0, &format!("/v1/pools/{pool}/version"));
    (event["added"], event["removed"]) = (json!([]), json!([]));
    let (body, stream_count) = (format!("data: {event}\n\n"), Arc::new(AtomicUsize::new(0)));
    start_proxy(cluster.get_url(0), move |request| {
        match request.contains("/events").then(|| stream_count.fetch_add(1, Ordering::Relaxed))? {
            0 => Some(format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len())),
            index => (index <= failure_count).then(format_outage),
        }
    })
}

#[test]
fn skips_a_node_that_lacks_the_pool_and_exits_after_its_deletion() {
    let [first, second] = start_two_sides();
    first.run_json("pool create other --base base.safetensors --strategy average");
    let mut readers = ["pull other --follow --output served", "watch other"].map(|arguments| {
        let url = start_interrupting_proxy(&first, "other", 1);
        let arguments = format!("{arguments} --url {url},{}", second.get_url(0));
        let mut reader = Follower::start(&mut first.build_command(&arguments));
        reader.read_update().unwrap();
        reader
    });
    first.write_checkpoint("delta.safetensors", 2.0);
    first.run_json("push other delta.safetensors");
    for reader in &mut readers {
        let update = reader.read_update().unwrap();
        assert!(update["set_digest"].is_string(), "{update}");
    }
    first.run_json("pool delete other");
    for reader in &mut readers {
        assert_eq!(reader.read_update().unwrap()["error"]["code"], "pool_not_found");
    }
}

#[test]
fn a_watcher_outlasts_an_outage_of_every_node() {
    let cluster = TestCluster::start_with_pool();
    let url = start_interrupting_proxy(&cluster, "chat", 3);
    let arguments = format!("watch chat --retry-timeout 0s --url {url}");
    let mut watcher = Follower::start(&mut cluster.build_command(&arguments));
    watcher.read_update().unwrap();
    cluster.write_checkpoint("delta.safetensors", 2.0);
    let id = cluster.run_json("push chat delta.safetensors")["contribution_id"].clone();
    assert_eq!(watcher.read_update().unwrap()["added"], json!([id]));
}

/// Runs `write` between a pull's other requests and that for the model. Returns the pull's result.
fn pull_during_write(cluster: &TestCluster, flags: &str, write: impl FnOnce()) -> Value {
    let (url, requests) = start_delaying_proxy(cluster, "/model");
    let arguments = format!("pull chat {flags} --url {url}");
    let mut pull = Follower::start(&mut cluster.build_command(&arguments));
    let release = requests.recv().unwrap();
    write();
    drop((requests, release));
    pull.read_update().unwrap()
}

#[test]
fn a_pull_does_not_continue_with_a_later_pool_of_the_same_name() {
    let cluster = TestCluster::start_with_pool();
    let result = pull_during_write(&cluster, "--output served", || {
        cluster.run_json("pool delete chat");
        cluster.write_checkpoint("base.safetensors", 2.0);
        cluster.run_json("pool create chat --base base.safetensors --strategy average");
    });
    assert_eq!(result["error"]["code"], "pool_not_found", "{result}");
}

#[test]
fn the_lockfile_of_another_recipe_gives_its_model_or_fails() {
    let cluster = TestCluster::start_with_pool();
    cluster.push_as_team("red", 2.0, "--slot math");
    let id = cluster.push_as_team("red", 3.0, "--slot math --stage");
    let flags = "--output trial.safetensors --lockfile lock.json";
    let expected =
        cluster.run_json(&format!("pull chat {flags} --with {id} --strategy task_arithmetic"));
    let result = pull_during_write(&cluster, flags, || {
        cluster.push_as_team("red", 3.0, "--slot code --stage");
    });
    assert!(result["error"]["message"].to_string().contains("a slot has changed"), "{result}");

    cluster.push_as_team("red", 3.0, "--slot math --stage");
    let result = pull_during_write(&cluster, flags, || {
        cluster.run_json(&format!("activate chat {id} --weight 2 --wait fleet"));
    });
    assert_eq!(result["model_hash"], expected["model_hash"]);
    assert_eq!(
        cluster.run_json(&format!("pull chat {flags}"))["model_hash"],
        expected["model_hash"]
    );

    let request_line = format!("GET /v1/pools/chat/manifest?with={id}&with_weights=1,2");
    assert_error(cluster.build_request(0, &request_line), 422, "invalid_parameter", "2 weights");
}

#[test]
fn the_lockfile_of_another_recipe_is_independent_of_later_slots() {
    let cluster = TestCluster::start_with_pool();
    cluster.push_as_team("red", 2.0, "--slot math");
    cluster.push_as_team("red", 4.0, "--slot code");
    let id = cluster.push_as_team("red", 3.0, "--slot math --stage");
    let pull = "pull chat --output trial.safetensors --lockfile lock.json";
    let expected = cluster.run_json(&format!("{pull} --with {id} --strategy task_arithmetic"));
    cluster.push_as_team("red", 3.0, "--slot code --stage");
    assert_eq!(cluster.run_json(pull)["model_hash"], expected["model_hash"]);
}

#[test]
fn starts_at_a_node_that_lacks_the_pool() {
    let [first, second] = start_two_sides();
    first.run_json("pool create other --base base.safetensors --strategy average");
    let arguments = format!("pull other --follow --output served --url {}", second.get_url(0));
    assert_command_fails(&mut first.build_command(&arguments), "other");
    let mut follower =
        Follower::start(&mut first.build_command(&format!("{arguments},{}", first.get_url(0))));
    assert!(follower.read_update().unwrap()["set_digest"].is_string());
    follower.process.stop(Signal::TERM);

    let mut command = first.build_command(&arguments);
    let _follower =
        Follower::start(command.stderr(fs::File::create(first.get_path("warnings")).unwrap()));
    let is_retrying =
        || fs::read_to_string(first.get_path("warnings")).unwrap().contains("no deletion is known");
    wait_until_equal(is_retrying, true);

    first.run_json("pool delete other");
    let mut follower =
        Follower::start(&mut first.build_command(&format!("{arguments},{}", first.get_url(0))));
    assert_eq!(follower.read_update().unwrap()["error"]["code"], "pool_not_found");
}

#[test]
fn starts_during_an_outage() {
    let cluster = TestCluster::start_with_pool();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let node_address = cluster.get_url(0).trim_start_matches("http://").to_owned();
    let log_path = cluster.get_path("warnings");
    let log_file = fs::File::create(&log_path).unwrap();
    // This proxy closes each connection until the follower has exceeded --retry-timeout.
    thread::spawn(move || {
        let has_retried = || fs::read_to_string(&log_path).unwrap().contains("; retrying\n");
        for client in listener.incoming().flatten().filter(|_| has_retried()) {
            let node = TcpStream::connect(&node_address).unwrap();
            let reverse = (node.try_clone().unwrap(), client.try_clone().unwrap());
            for (mut reader, mut writer) in [(client, node), reverse] {
                thread::spawn(move || io::copy(&mut reader, &mut writer));
            }
        }
    });
    let arguments = format!("pull chat --follow --output served --retry-timeout 0s --url {url}");
    let mut follower = Follower::start(cluster.build_command(&arguments).stderr(log_file));
    assert!(follower.read_update().unwrap()["set_digest"].is_string());
}

#[test]
fn keeps_a_removal_that_a_plain_pull_has_applied() {
    let [first, second] = start_two_sides();
    let [id, _] = [&first, &second].map(|side| side.push_as_team("red", 2.0, ""));
    first.run_json("pin chat earlier");
    let earlier = first.run_json("pull chat --output served");
    first.run_json(&format!("retract chat {id} --wait fleet"));
    first.run_json("pull chat --output served");
    let expected = read_visible_files(&first.get_path("served"));
    let mut follower = start_logged_follower(&first, [second.get_url(0), second.get_url(1)]);
    wait_for_refusal(&first, &expected);
    follower.process.stop(Signal::TERM);
    let result = first.run_json("pull chat --version earlier --output served");
    assert_eq!(result["model_hash"], earlier["model_hash"]);
}

/// Runs `pull` with `flags` until it has written the output.
fn update_output(cluster: &TestCluster, flags: &str) {
    let mut command = cluster.build_command(&format!("pull chat --output served {flags}"));
    let mut follower = Follower::start(&mut command);
    assert!(follower.read_update().unwrap()["set_digest"].is_string());
}

#[test]
fn keeps_a_removal_that_a_follower_of_a_channel_has_applied() {
    let [first, second] = start_two_sides();
    let [id, _] = [&first, &second].map(|side| side.push_as_team("red", 2.0, ""));
    first.run_json("pull chat --output served");
    first.run_json(&format!("retract chat {id} --wait fleet"));
    first.run_json("promote chat live");
    update_output(&first, "--follow --version live");
    assert_follower_refuses_side(&first, &second);
}

#[test]
fn keeps_a_removal_from_a_version_that_its_node_lacks() {
    for (flags, removal, has_ids_file) in [
        ("", "deactivate", true),
        ("--follow", "deactivate", true),
        ("", "retract", false),
        ("--follow", "retract", false),
    ] {
        let [first, second] = start_two_sides();
        let [id, _] = [&first, &second].map(|side| side.push_as_team("red", 2.0, ""));
        second.push_as_team("blue", 4.0, "");
        first.run_json(&format!("pull chat --output served --url {}", second.get_url(0)));
        if !has_ids_file {
            fs::remove_file(first.get_path("served/.mergemesh-model.safetensors.ids")).unwrap();
        }
        first.run_json(&format!("{removal} chat {id} --wait fleet"));
        update_output(&first, flags);
        assert_follower_refuses_side(&first, &second);
    }
}

fn assert_follower_refuses_side(first: &TestCluster, second: &TestCluster) {
    let expected = read_visible_files(&first.get_path("served"));
    let _follower = start_logged_follower(first, [second.get_url(0), second.get_url(1)]);
    wait_for_refusal(first, &expected);
}

#[test]
fn keeps_the_removal_of_a_pull_whose_node_fails_after_the_download() {
    let [first, second] = start_two_sides();
    let [id, _] = [&first, &second].map(|side| side.push_as_team("red", 2.0, ""));
    first.run_json("pull chat --output served");
    first.run_json(&format!("retract chat {id} --wait fleet"));
    let download_count = Arc::new(AtomicUsize::new(0));
    let url = start_proxy(first.get_url(0), move |request| {
        if request.contains("x-patch-proof") {
            // This repeats the download's request, which the node has answered with a nonce.
            return None;
        }
        let increment = usize::from(request.contains("/model"));
        (download_count.fetch_add(increment, Ordering::Relaxed) >= 1).then(format_outage)
    });
    update_output(&first, &format!("--url {url}"));
    assert_follower_refuses_side(&first, &second);
}

#[test]
fn a_retraction_reaches_the_followers_of_a_channel() {
    let cluster = TestCluster::start_with_pool();
    let ids =
        [("red", 2.0), ("blue", 4.0)].map(|(team, value)| cluster.push_as_team(team, value, ""));
    let set_digest = cluster.run_json("promote chat live")["set_digest"].clone();
    let mut command =
        cluster.build_command("pull chat --follow --version live --output served --exec");
    let mut followers = [
        Follower::start(command.arg("echo $MERGEMESH_RETRACTED >retracted")),
        Follower::start(&mut cluster.build_command("watch chat --channel live")),
    ];
    let pids = followers.each_ref().map(|follower| follower.process.0.id());
    let mut assert_reported = |expected: &mut [&str]| {
        expected.sort_unstable();
        for follower in &mut followers {
            let update = follower.read_update().unwrap();
            assert_eq!(update["set_digest"], set_digest);
            assert_eq!(update.get("retracted").unwrap_or(&json!([])), &json!(expected));
        }
        let read_variable = || fs::read_to_string(cluster.get_path("retracted")).ok();
        wait_until_equal(read_variable, Some(expected.join(",") + "\n"));
    };
    assert_reported(&mut []);
    cluster.run_json(&format!("retract chat {}", ids[0]));
    let is_reported =
        || fs::read_to_string(cluster.get_path("retracted")).unwrap().contains(&ids[0]);
    wait_until_equal(is_reported, true);
    assert_reported(&mut [&ids[0]]);

    pids.into_iter().for_each(|pid| send_signal(pid, Signal::STOP));
    cluster.run_json(&format!("retract chat {} --wait fleet", ids[1]));
    cluster.kill_node(0);
    pids.into_iter().for_each(|pid| send_signal(pid, Signal::CONT));
    assert_reported(&mut [&ids[0], &ids[1]]);
    let mut watcher = Follower::start(&mut cluster.build_command("watch chat --channel live"));
    assert_eq!(watcher.read_update().unwrap()["retracted"].as_array().unwrap().len(), 2);
}

/// The other follower writes after this one has selected its version.
#[test]
fn keeps_a_write_that_another_follower_has_applied_during_its_download() {
    for version in ["latest", "live"] {
        let [first, second] = start_two_sides();
        let [id, _] = [&first, &second].map(|side| {
            let id = side.push_as_team("red", 2.0, "");
            side.run_json("promote chat live");
            id
        });
        let arguments = format!("pull chat --follow --version {version} --output out.safetensors");
        let mut other_follower = Follower::start(&mut first.build_command(&arguments));
        other_follower.read_update().unwrap();
        if version == "latest" {
            second.push_as_team("blue", 4.0, "");
        } else {
            fs::remove_file(first.get_path("out.safetensors")).unwrap();
        }
        let (url, requests) = start_delaying_proxy(&second, "/model");
        let mut command = first.build_command(&format!("{arguments} --url {url}"));
        let _follower =
            Follower::start(command.stderr(fs::File::create(first.get_path("warnings")).unwrap()));
        let release = requests.recv().unwrap();
        if version == "latest" {
            first.run_json(&format!("retract chat {id} --wait fleet"));
        } else {
            first.push_as_team("blue", 4.0, "");
            first.run_json("promote chat live");
        }
        other_follower.read_update().unwrap();
        let read_output = || fs::read(first.get_path("out.safetensors")).unwrap();
        let expected = read_output();
        drop((requests, release));
        let is_refused = || {
            assert!(read_output() == expected, "{version}");
            fs::read_to_string(first.get_path("warnings")).unwrap().contains("so its node lags")
        };
        wait_until_equal(is_refused, true);
    }
}

#[test]
fn leaves_a_node_that_lacks_a_removal() {
    let [first, second] = start_two_sides();
    let urls = format!("{},{}", first.get_url(0), second.get_url(0));
    let mut readers = Vec::new();
    for removal in ["retract", "deactivate"] {
        let [id, _] = [&first, &second].map(|side| {
            side.run_json(&format!(
                "pool create {removal} --base base.safetensors --strategy average"
            ));
            side.write_checkpoint("delta.safetensors", 2.0);
            let result = side.run_json(&format!("push {removal} delta.safetensors --wait fleet"));
            get_text(&result["contribution_id"]).to_owned()
        });
        for command in
            [format!("pull {removal} --follow --output {removal}"), format!("watch {removal}")]
        {
            let log_path = first.get_path(&format!("log-{}", readers.len()));
            let mut command = first.build_command(&format!("{command} --url {urls} --json"));
            let process =
                Process(command.stdout(fs::File::create(&log_path).unwrap()).spawn().unwrap());
            wait_until_equal(|| fs::read(&log_path).unwrap().is_empty(), false);
            readers.push((process, log_path, removal));
        }
        second.run_json(&format!("{removal} {removal} {id} --wait fleet"));
    }
    for (_process, log_path, pool) in &readers {
        let version = second.get_json(0, &format!("/v1/pools/{pool}/version"));
        let set_digest = get_text(&version["set_digest"]);
        wait_until_equal(|| fs::read_to_string(log_path).unwrap().contains(set_digest), true);
    }
}

/// The proxy is a load balancer that passes the requests for removals to a lagging node.
#[test]
fn takes_no_removals_from_a_node_that_lags_behind_the_version() {
    for flags in ["--follow", "--retry-timeout 0s"] {
        let [first, second] = start_two_sides();
        let [id, _] = [&first, &second].map(|side| side.push_as_team("red", 2.0, ""));
        first.run_json("pull chat --output served");
        first.run_json(&format!("retract chat {id} --wait fleet"));
        let path = format!("GET /v1/pools/chat/removals?ids={id}");
        let response = second.build_request(0, &path).send().unwrap();
        let header = response.headers().get("x-node-id").map_or("", |it| it.to_str().unwrap());
        let status = format!("200 OK\r\nx-node-id: {header}");
        let (response, count) =
            (format_response(&status, &response.json().unwrap()), Arc::new(AtomicUsize::new(0)));
        let url = start_proxy(first.get_url(0), move |request| {
            let is_lagging =
                request.contains("/removals") && count.fetch_add(1, Ordering::Relaxed) < 3;
            is_lagging.then(|| response.clone())
        });
        update_output(&first, &format!("{flags} --url {url}"));
        assert_follower_refuses_side(&first, &second);
    }
}

#[test]
fn keeps_a_deactivation_after_a_write_to_another_slot_of_the_contribution() {
    let [first, second] = start_two_sides();
    let [id, _] = [&first, &second].map(|side| {
        side.push_as_team("red", 2.0, "--slot run");
        let id = side.push_as_team("red", 2.0, "--slot best");
        side.push_as_team("red", 3.0, "--slot run");
        id
    });
    first.run_json("pull chat --output served");
    first.run_json(&format!("deactivate chat {id} --wait fleet"));
    update_output(&first, "--follow");
    second.push_as_team("red", 4.0, "--slot run");
    second.push_as_team("red", 5.0, "--slot run");
    assert_follower_refuses_side(&first, &second);
}

/// The second side is like the first one after a restore.
#[test]
fn goes_back_once_its_log_is_deleted() {
    let [first, second] = start_two_sides();
    let [id, _] = [&first, &second].map(|side| {
        let id = side.push_as_team("red", 2.0, "");
        side.run_json("promote chat live");
        id
    });
    first.run_json("pull chat --output served");
    first.run_json(&format!("deactivate chat {id} --wait fleet"));
    first.run_json("promote chat live");
    first.run_json(&format!("pull chat --output expected --url {}", second.get_url(0)));
    let read_files = |name| read_visible_files(&first.get_path(name));
    for version in ["latest", "live"] {
        update_output(&first, &format!("--follow --version {version}"));
        let arguments = format!("pull chat --follow --version {version} --output served");
        let mut command = first.build_command(&format!("{arguments} --url {}", second.get_url(0)));
        let previous = read_files("served");
        let _follower =
            Follower::start(command.stderr(fs::File::create(first.get_path("warnings")).unwrap()));
        wait_for_refusal(&first, &previous);
        fs::remove_file(first.get_path("served/.mergemesh-model.safetensors.follow")).unwrap();
        wait_until_equal(|| read_files("served") == read_files("expected"), true);
    }
}

#[test]
fn no_pull_changes_the_output_while_its_command_runs() {
    let cluster = TestCluster::start_with_pool();
    for (value, output) in [(2.0, "served"), (3.0, "served.safetensors")] {
        let arguments = format!("pull chat --output {output}");
        let mut command = cluster.build_command(&format!("{arguments} --follow --exec"));
        let follower = Follower::start(command.arg(format!("touch {output}.started; read line")));
        wait_until_equal(|| cluster.get_path(&format!("{output}.started")).exists(), true);
        cluster.push_as_team("red", value, "");
        let warnings = fs::File::create(cluster.get_path("warnings")).unwrap();
        let mut pull = Follower::start(cluster.build_command(&arguments).stderr(warnings));
        let is_waiting = || {
            assert_eq!(pull.process.0.try_wait().unwrap(), None);
            fs::read_to_string(cluster.get_path("warnings")).unwrap().contains("--exec command")
        };
        wait_until_equal(is_waiting, true);
        drop(follower);
        assert_eq!(pull.read_update().unwrap()["set_digest"], get_latest_digest(&cluster));
    }
}

#[test]
fn selects_the_version_again_after_a_wait_for_a_command() {
    let cluster = TestCluster::start_with_pool();
    let cases = [("served", ""), ("served.safetensors", ""), ("followed", "--follow")];
    for (index, (output, flags)) in cases.into_iter().enumerate() {
        let arguments = format!("pull chat --output {output}");
        let mut command = cluster.build_command(&format!("{arguments} --follow --exec"));
        let mut follower = Follower::start(command.arg(format!("touch {index}; read line")));
        let expected = follower.read_update().unwrap();
        wait_until_equal(|| cluster.get_path(&index.to_string()).exists(), true);
        let id = cluster.push_as_team("red", 2.0 + index as f32, "");
        let warnings = fs::File::create(cluster.get_path("warnings")).unwrap();
        let mut command = cluster.build_command(&format!("{arguments} {flags}"));
        let mut pull = Follower::start(command.stderr(warnings));
        let read_warnings = || fs::read_to_string(cluster.get_path("warnings")).unwrap();
        wait_until_equal(|| read_warnings().contains("--exec command"), true);
        cluster.run_json(&format!("retract chat {id} --wait fleet"));
        drop(follower);
        assert_eq!(pull.read_update().unwrap()["set_digest"], expected["set_digest"], "{output}");
    }
}

#[test]
fn refuses_a_pull_of_the_output_from_its_own_command() {
    let cluster = TestCluster::start_with_pool();
    let base_digest = get_latest_digest(&cluster);
    cluster.push_as_team("red", 2.0, "");
    let mut command = cluster.build_command("pull chat --follow --output served --exec");
    let pull = format!("{:?} pull chat --version {base_digest}", command.get_program());
    let script = format!("{pull} --output other && {pull} --output served 2>log; mv log error");
    let _follower = Follower::start(command.arg(script));
    wait_until_equal(|| cluster.get_path("error").exists(), true);
    let error = fs::read_to_string(cluster.get_path("error")).unwrap();
    assert!(error.contains("from the --exec command of its follower"), "{error}");
}

#[test]
fn repeats_no_command_for_a_version_that_the_output_no_longer_has() {
    let cluster = TestCluster::start_with_pool();
    cluster.run_json("pull chat --output earlier.safetensors");
    cluster.push_as_team("red", 2.0, "");
    let mut command =
        cluster.build_command("pull chat --follow --output served.safetensors --exec");
    let script = "if mv earlier.safetensors served.safetensors; then false; \
                  else grep -c $MERGEMESH_SET_DIGEST served.safetensors >count; fi";
    let _follower = Follower::start(command.arg(script));
    wait_until_equal(|| fs::read_to_string(cluster.get_path("count")).ok(), Some("1\n".into()));
}

#[test]
fn a_running_command_ends_with_its_follower() {
    let cluster = TestCluster::start_with_pool();
    for arguments in ["pull chat --follow --output served --exec", "watch chat --exec"] {
        // `timeout` creates another process group.
        for (signal, prefix) in
            [(Signal::TERM, ""), (Signal::KILL, ""), (Signal::KILL, "timeout 100")]
        {
            let script =
                format!("{prefix} sh -c 'echo $$ >new-pid; mv new-pid pid; exec sleep 100'; true");
            let mut follower = Follower::start(cluster.build_command(arguments).arg(script));
            wait_until_equal(|| cluster.get_path("pid").exists(), true);
            let pid = fs::read_to_string(cluster.get_path("pid")).unwrap();
            fs::remove_file(cluster.get_path("pid")).unwrap();
            follower.process.stop(signal);
            // A zombie has no executable.
            wait_until_equal(|| fs::read_link(format!("/proc/{}/exe", pid.trim())).is_ok(), false);
        }
    }
}

#[test]
fn a_process_that_a_finished_command_has_started_continues_and_blocks_no_update() {
    let cluster = TestCluster::start_with_pool();
    let mut command = cluster.build_command("pull chat --follow --output served --exec");
    let script =
        "(while test -e served -a ! -e stop; do sleep 0.1; done; touch $MERGEMESH_SET_DIGEST) &";
    let mut follower = Follower::start(command.arg(script));
    let first = follower.read_update().unwrap();
    cluster.push_as_team("red", 2.0, "");
    follower.read_update().unwrap();
    follower.process.stop(Signal::TERM);
    fs::write(cluster.get_path("stop"), "").unwrap();
    wait_until_equal(|| cluster.get_path(get_text(&first["set_digest"])).exists(), true);
}

#[test]
fn a_killed_pull_leaves_no_lockfile_that_silently_names_another_version() {
    let cluster = TestCluster::start_with_pool();
    let pull = "pull chat --output served.safetensors --lockfile lock.json";
    let (mut refusal_count, update) = (0, format!("{pull} --version latest"));
    for number in 1..=4 {
        cluster.run_json(&update);
        cluster.push_as_team("red", number as f32 + 1.0, "");
        let options = format!("-f -e inject=/^rename:error=EIO:signal=KILL:when={number}");
        cluster.build_traced_command(&options, &update).output().unwrap();
        let output_hash =
            Hash::hash_bytes(&fs::read(cluster.get_path("served.safetensors")).unwrap());
        let result = cluster.build_command(&format!("{pull} --json")).output().unwrap();
        let result: Value = serde_json::from_slice(&result.stdout).unwrap();
        if result["error"]["message"].to_string().contains("has not finished writing") {
            refusal_count += 1;
        } else {
            assert_eq!(result["model_hash"], output_hash.to_string(), "rename {number}");
        }
    }
    assert!(refusal_count > 0);
}

#[test]
fn accepts_a_lockfile_with_whole_numbers_without_a_fraction() {
    let cluster = TestCluster::start_with_pool();
    let pull = "pull chat --output served --lockfile lock.json";
    let expected = cluster.run_json(&format!("{pull} --strategy task_arithmetic"));
    let text = fs::read_to_string(cluster.get_path("lock.json")).unwrap();
    assert!(text.contains("\"lambda\": 1.0"), "{text}");
    let write_lambda = |value: &str| {
        let text = text.replace("\"lambda\": 1.0", &format!("\"lambda\": {value}"));
        fs::write(cluster.get_path("lock.json"), text).unwrap();
    };
    write_lambda("1");
    assert_eq!(cluster.run_json(pull)["model_hash"], expected["model_hash"]);
    write_lambda("2");
    assert_command_fails(&mut cluster.build_command(pull), "has recipe");
}

#[test]
fn prints_no_result_whose_output_was_replaced_before_its_command() {
    let cluster = TestCluster::start_with_pool();
    cluster.run_json("pull chat --output other.safetensors");
    let id = cluster.push_as_team("red", 2.0, "");
    let first_digest = cluster.run_json("promote chat live")["set_digest"].clone();
    cluster.run_json(&format!("retract chat {id} --wait fleet"));
    // The request for the retracted ids is between the update and the command.
    let [other_path, path] =
        ["other", "out"].map(|it| cluster.get_path(&format!("{it}.safetensors")));
    let url = start_proxy(cluster.get_url(0), move |request| {
        if request.contains("/manifest") && path.exists() && other_path.exists() {
            fs::rename(&other_path, &path).unwrap();
        }
        None
    });
    let arguments =
        format!("pull chat --follow --version live --output out.safetensors --url {url} --exec");
    let mut follower = Follower::start(cluster.build_command(&arguments).arg("echo >>commands"));
    assert_eq!(follower.read_update().unwrap()["set_digest"], first_digest);
    wait_until_equal(|| cluster.get_path("commands").exists(), true);
    assert!(!cluster.get_path("other.safetensors").exists());
    cluster.push_as_team("blue", 4.0, "");
    let second_digest = cluster.run_json("promote chat live")["set_digest"].clone();
    assert_eq!(follower.read_update().unwrap()["set_digest"], second_digest);
}

#[test]
fn reports_a_retraction_that_the_node_of_a_later_move_lacks() {
    let [first, second] = start_two_sides();
    let [id, _] = [&first, &second].map(|side| {
        let id = side.push_as_team("red", 2.0, "");
        side.run_json("promote chat live");
        id
    });
    first.run_json(&format!("retract chat {id} --wait fleet"));
    let pull = "pull chat --follow --version live --output served";
    let start_reader = |command: &str| {
        let arguments = format!("{command} --url {},{}", first.get_url(0), second.get_url(0));
        Follower::start(&mut first.build_command(&arguments))
    };
    let mut readers = [pull, "watch chat --channel live"].map(start_reader);
    for reader in &mut readers {
        assert_eq!(reader.read_update().unwrap()["retracted"], json!([id]));
    }
    first.kill_node(0);
    // The channel moves to a version with the contribution, to one without it, and back.
    second.push_as_team("blue", 4.0, "");
    for (command, expected) in
        [(None, json!([id])), (Some("deactivate"), json!([])), (Some("activate"), json!([id]))]
    {
        if let Some(command) = command {
            second.run_json(&format!("{command} chat {id} --wait fleet"));
        }
        let set_digest = second.run_json("promote chat live")["set_digest"].clone();
        for reader in &mut readers {
            let update = reader.read_update().unwrap();
            assert_eq!(update["set_digest"], set_digest);
            assert_eq!(update.get("retracted").unwrap_or(&json!([])), &expected);
        }
    }
    drop(readers);
    assert_eq!(start_reader(pull).read_update().unwrap()["retracted"], json!([id]));
}

#[test]
fn leaves_a_node_that_lacks_a_retraction_in_the_base() {
    let [first, second] = start_two_sides();
    let [id, _] = [&first, &second].map(|side| {
        let id = side.push_as_team("red", 2.0, "");
        side.run_json("pool fork chat next --fold --wait fleet");
        id
    });
    let urls = format!("{},{}", first.get_url(0), second.get_url(0));
    let readers = ["pull next --follow --output served", "watch next"].map(|command| {
        let log_path = first.get_path(&format!("log-{}", command.len()));
        let mut command = first.build_command(&format!("{command} --url {urls} --json"));
        let process =
            Process(command.stdout(fs::File::create(&log_path).unwrap()).spawn().unwrap());
        wait_until_equal(|| fs::read(&log_path).unwrap().is_empty(), false);
        (process, log_path)
    });
    second.run_json(&format!("retract chat {id} --wait fleet"));
    for (_process, log_path) in &readers {
        wait_until_equal(|| fs::read_to_string(log_path).unwrap().contains(&id), true);
    }
}
