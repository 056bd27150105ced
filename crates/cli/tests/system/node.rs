//! `keygen`, `token` and `node`.

use std::{
    fs::{self, File},
    io::Write,
    os::{fd::OwnedFd, unix::net::UnixStream},
    path::Path,
    process::Command,
};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

pub const NODE_COMMAND: &str =
    "node --data-dir solo --listen 127.0.0.1:0 --http-listen 127.0.0.1:0";

pub fn read_log(directory: &Path) -> String {
    fs::read_to_string(directory.join("solo.log")).unwrap()
}

/// Starts the node that `command` describes, and returns it with the URL from its log.
pub fn start_node(directory: &Path, command: &mut Command) -> (Process, String) {
    let log_file = File::create(directory.join("solo.log")).unwrap();
    let process = Process(command.args(["--log-format", "json"]).stderr(log_file).spawn().unwrap());
    let find_url = || {
        let log = read_log(directory);
        assert!(!log.contains("error: "), "{log}");
        let mut entries = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        entries.find_map(|entry| entry["url"].as_str().map(str::to_owned))
    };
    wait_until_equal(|| find_url().is_some(), true);
    (process, find_url().unwrap())
}

#[test]
fn serves_https_with_settings_from_flags_environment_and_file() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    run_command(&mut build_command(directory, "keygen --output etc/cluster.key"));
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::write(directory.join("etc/cert.pem"), certified.cert.pem()).unwrap();
    fs::write(directory.join("etc/key.pem"), certified.signing_key.serialize_pem()).unwrap();
    let settings = "cluster_key_file = 'cluster.key'\ntls_cert = 'cert.pem'\ntls_key = 'key.pem'\n\
                    region = 'from-file'\ndata_dir = 'from-file'\n";
    fs::write(directory.join("etc/node.toml"), settings).unwrap();
    let mut command = build_command(
        directory,
        &format!("{NODE_COMMAND} --config etc/node.toml --early-diagnostics true"),
    );
    command.envs([("MERGEMESH_REGION", "from-env"), ("MERGEMESH_DATA_DIR", "from-env")]);
    let (mut process, url) = start_node(directory, &mut command);
    assert!(url.starts_with("https://") && directory.join("solo").is_dir());

    let token = create_token(directory, "etc/cluster.key", "operations", "read");
    let mut command =
        build_command(directory, &format!("status --json --url {url} --token {token}"));
    assert_command_fails(&mut command, "cannot");
    let output = run_command(command.args(["--ca-file", "etc/cert.pem"]));
    assert_eq!(serde_json::from_str::<Value>(&output).unwrap()["region"], "from-env");
    assert!(process.stop(Signal::TERM).success());
}

#[test]
fn excludes_a_node_with_another_cluster_key() {
    let cluster = TestCluster::start_with_pool();
    let directory = cluster.directory.path();
    run_command(&mut build_command(directory, "keygen --output other.key"));
    let seed = get_text(&cluster.description["nodes"][0]["listen"]);
    let arguments = format!(
        "{NODE_COMMAND} --cluster-key-file other.key --seed {seed} --early-diagnostics true"
    );
    let (_process, url) = start_node(directory, &mut build_command(directory, &arguments));
    wait_until_equal(|| read_log(directory).contains("different cluster key"), true);

    let token = create_token(directory, "other.key", "operations", "read");
    let build_request = |path| create_http_client().get(format!("{url}{path}")).bearer_auth(&token);
    assert_error(build_request("/readyz"), 503, "catching_up", "caught up");
    assert_eq!(send_request(build_request("/v1/status")).1["record_count"], 0);
    assert_eq!(cluster.get_json(0, "/v1/status")["member_count"], NODE_COUNT);
}

#[test]
fn refuses_a_directory_of_another_cluster_key_unless_that_key_is_named() {
    let cluster = TestCluster::start_with_pool();
    let directory = cluster.directory.path();
    run_command(&mut build_command(directory, "keygen --output other.key"));
    fs::create_dir(directory.join("solo")).unwrap();
    for name in ["format", "key-fingerprints", "records.log"] {
        fs::copy(directory.join("data/node-0").join(name), directory.join("solo").join(name))
            .unwrap();
    }
    let fleet_key = mergemesh_auth::ClusterKey::read_file(&directory.join("data/cluster.key"));
    let setting =
        format!("--previous-key-fingerprint {}", fleet_key.unwrap().compute_fingerprint());
    let arguments = format!("{NODE_COMMAND} --cluster-key-file other.key");
    assert_command_fails(&mut build_command(directory, &arguments), &setting);
    let mut command = build_command(directory, &format!("{arguments} {setting}"));
    assert!(start_node(directory, &mut command).0.stop(Signal::TERM).success());
    let arguments = format!("{NODE_COMMAND} --cluster-key-file data/cluster.key {setting}");
    assert_command_fails(&mut build_command(directory, &arguments), "use an empty directory");
}

#[test]
fn rejects_unsafe_or_incomplete_settings() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    run_command(&mut build_command(directory, "keygen --output cluster.key"));
    fs::write(directory.join("text"), "password\n").unwrap();
    for (arguments, expected_text) in [
        ("keygen --output cluster.key", "already exists"),
        ("token create --cluster-key-file cluster.key --team a/b --role read", "team name"),
        ("token create --cluster-key-file text --team a --role read", "not a cluster key"),
        ("node --cluster-key-file cluster.key", "--data-dir is required"),
        ("NODE --http-listen 0.0.0.0:0", "--allow-plaintext-http"),
        (
            "NODE --listen 127.0.0.1:0 --advertise 0.0.0.0:7400 --http-listen 127.0.0.1:0",
            "is a wildcard",
        ),
        ("NODE --listen 0.0.0.0:0 --http-listen 127.0.0.1:0", "--advertise"),
        ("NODE --seed localhost", "HOST:PORT"),
        ("NODE --region eu/west", "region name"),
        ("NODE --tls-cert text", "--tls-key"),
        ("NODE --tls-cert text --tls-key text", "no PEM certificate"),
    ] {
        let arguments =
            arguments.replace("NODE", "node --data-dir solo --cluster-key-file cluster.key");
        assert_command_fails(&mut build_command(directory, &arguments), expected_text);
    }
    assert!(!directory.join("solo").exists());
}

#[test]
fn a_node_whose_log_cannot_be_written_joins_and_stops_normally() {
    let cluster = TestCluster::start();
    let seed = get_text(&cluster.description["nodes"][0]["listen"]);
    let arguments = format!("{NODE_COMMAND} --cluster-key-file data/cluster.key --seed {seed}");
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let mut command = build_command(cluster.directory.path(), &arguments);
    let mut process = Process(command.stderr(full_device).spawn().unwrap());
    let get_member_count = || {
        assert_eq!(process.0.try_wait().unwrap(), None);
        cluster.get_json(0, "/v1/status")["member_count"].as_u64()
    };
    wait_until_equal(get_member_count, Some(NODE_COUNT as u64 + 1));
    assert!(process.stop(Signal::TERM).success());
}

#[test]
fn a_node_whose_log_blocks_joins_stops_and_exits_after_an_error() {
    let cluster = TestCluster::start();
    let (_reader, mut log_socket) = UnixStream::pair().unwrap();
    log_socket.set_nonblocking(true).unwrap();
    while log_socket.write(b"\n").is_ok() {}
    log_socket.set_nonblocking(false).unwrap();
    let seed = get_text(&cluster.description["nodes"][0]["listen"]);
    let arguments = format!("{NODE_COMMAND} --cluster-key-file data/cluster.key --seed {seed}");
    let spawn_node = || {
        let stderr = OwnedFd::from(log_socket.try_clone().unwrap());
        Process(build_command(cluster.directory.path(), &arguments).stderr(stderr).spawn().unwrap())
    };
    let mut process = spawn_node();
    let get_member_count = || cluster.get_json(0, "/v1/status")["member_count"].as_u64();
    wait_until_equal(get_member_count, Some(NODE_COUNT as u64 + 1));
    // The first process has locked the data directory.
    let mut second_process = spawn_node();
    wait_until_equal(|| second_process.0.try_wait().unwrap().and_then(|it| it.code()), Some(1));
    assert!(process.stop(Signal::TERM).success());
}

#[test]
fn a_running_node_recovers_from_the_deletion_of_its_subdirectories() {
    let cluster = TestCluster::start_with_pool();
    for name in ["history", "models"] {
        fs::remove_dir_all(cluster.get_path(&format!("data/node-0/{name}"))).unwrap();
    }
    cluster.push_as_team("red", 2.0, "");
    cluster.wait_for_contribution_count(1);
    let set_digest = &cluster.get_json(0, "/v1/pools/chat/version")["set_digest"];
    assert_eq!(cluster.get_json(0, "/v1/pools/chat/log")["versions"][0]["set_digest"], *set_digest);
}
