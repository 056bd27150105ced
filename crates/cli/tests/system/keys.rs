//! SIGHUP, the rotation of the cluster key, and token signing keys.

use std::{
    fs,
    io::Read,
    path::Path,
    sync::{
        RwLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread,
};

use mergemesh_auth::ClusterKey;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{node::*, support::*};

fn concatenate_files(directory: &Path, names: &[&str], output_name: &str) {
    let texts = names.iter().map(|name| fs::read_to_string(directory.join(name)).unwrap());
    fs::write(directory.join(output_name), texts.collect::<String>()).unwrap();
}

fn read_fingerprints(directory: &Path, names: &[&str]) -> Value {
    let keys = names.iter().map(|name| ClusterKey::read_file(&directory.join(name)).unwrap());
    keys.map(|key| key.compute_fingerprint()).collect()
}

/// Writes `NAME.pem` and `NAME.pem.key`. The certificate expires at the start of `year`.
fn write_certificate(directory: &Path, name: &str, year: i32) {
    write_certificate_for_years(directory, name, 1975..year);
}

fn write_certificate_for_years(directory: &Path, name: &str, years: std::ops::Range<i32>) {
    let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    parameters.distinguished_name.push(rcgen::DnType::CommonName, name);
    parameters.not_before = rcgen::date_time_ymd(years.start, 1, 1);
    parameters.not_after = rcgen::date_time_ymd(years.end, 1, 1);
    let key = rcgen::KeyPair::generate().unwrap();
    let certificate = parameters.self_signed(&key).unwrap();
    fs::write(directory.join(format!("{name}.pem")), certificate.pem()).unwrap();
    fs::write(directory.join(format!("{name}.pem.key")), key.serialize_pem()).unwrap();
}

fn install_certificate(directory: &Path, name: &str) {
    concatenate_files(directory, &[&format!("{name}.pem")], "node.pem");
    concatenate_files(directory, &[&format!("{name}.pem.key")], "node.pem.key");
}

fn get_metric(url: &str, token: &str, name: &str) -> Option<u64> {
    let client = reqwest::blocking::Client::builder().no_proxy();
    let client = client.tls_certs_only([]).tls_danger_accept_invalid_certs(true).build().unwrap();
    let response = client.get(format!("{url}/metrics")).bearer_auth(token).send().unwrap();
    let prefix = format!("mergemesh_{name} ");
    response.text().unwrap().lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn the_key_and_the_certificates_change_under_load_without_a_failed_command() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    for (name, year) in [("old", 2100), ("new", 2101)] {
        run_command(&mut build_command(directory, &format!("keygen --output {name}.key")));
        write_certificate(directory, name, year);
    }
    install_certificate(directory, "old");
    concatenate_files(directory, &["old.pem", "new.pem"], "roots.pem");
    concatenate_files(directory, &["old.key"], "cluster.key");
    // The seed's address must be known before the start, so each test process has its own subnet.
    let [.., high_byte, low_byte] = std::process::id().to_be_bytes();
    let subnet = format!("127.{high_byte}.{low_byte}");
    let nodes = [1, 2, 3].map(|number| {
        let node_directory = directory.join(format!("node-{number}"));
        fs::create_dir(&node_directory).unwrap();
        let arguments = format!(
            "node --data-dir solo --listen {subnet}.{number}:7399 --seed {subnet}.1:7399 \
             --http-listen 127.0.0.1:0 --whole-fleet-start --cluster-key-file ../cluster.key \
             --tls-cert ../node.pem --tls-key ../node.pem.key"
        );
        start_node(&node_directory, &mut build_command(&node_directory, &arguments))
    });
    let urls = nodes.each_ref().map(|(_, url)| url.as_str());
    let [old_token, new_token] =
        ["old.key", "new.key"].map(|name| create_token(directory, name, "red", "admin"));
    let token = RwLock::new(&old_token);
    // A command has one URL, so that no failover hides an error.
    let run_at = |url: &str, arguments: &str| {
        let token = token.read().unwrap();
        let arguments =
            format!("{arguments} --json --url {url} --token {token} --ca-file roots.pem");
        let output = run_command(&mut build_command(directory, &arguments));
        serde_json::from_str::<Value>(&output).unwrap()
    };
    for url in urls {
        wait_until_equal(|| get_metric(url, &old_token, "members"), Some(3));
    }
    fs::write(directory.join("base.safetensors"), create_checkpoint(1.0)).unwrap();
    run_at(urls[0], "pool create chat --base base.safetensors --strategy average");

    let (is_stopped, push_count) = (AtomicBool::new(false), AtomicUsize::new(0));
    let run_load = |index: usize| {
        let _guard = SetOnDrop(&is_stopped);
        for round in (1..).take_while(|_| !is_stopped.load(SeqCst)) {
            let (name, values) =
                (format!("delta-{index}.safetensors"), [index as f32, round as f32]);
            let weights = vec![0.5; WEIGHT_SHAPE.iter().product()];
            let tensors = [("bias", &[2][..], &values[..]), ("weight", &WEIGHT_SHAPE, &weights)];
            fs::write(directory.join(&name), serialize_tensors(&tensors)).unwrap();
            run_at(urls[index], &format!("push chat {name} --wait fleet"));
            run_at(urls[index], &format!("pull chat --output model-{index}.safetensors"));
            push_count.fetch_add(1, SeqCst);
        }
    };
    let run_step = |names: &[&str]| {
        concatenate_files(directory, names, "cluster.key");
        for (process, _) in &nodes {
            send_signal(process.0.id(), Signal::HUP);
            let expected_count = push_count.load(SeqCst) + 3;
            let has_progress =
                || is_stopped.load(SeqCst) || push_count.load(SeqCst) >= expected_count;
            wait_until_equal(has_progress, true);
        }
        let keys = read_fingerprints(directory, names);
        let expected =
            json!({"cluster_keys": keys, "token_keys": keys, "other_key_connection_count": 0});
        let list_keys = || {
            let status = run_at(urls[0], "status --fleet");
            Vec::from_iter(status["nodes"].as_array().unwrap().iter().map(|it| it["keys"].clone()))
        };
        wait_until_equal(list_keys, vec![expected; 3]);
    };
    thread::scope(|scope| {
        let _guard = SetOnDrop(&is_stopped);
        (0..3).for_each(|index| drop(scope.spawn(move || run_load(index))));
        run_step(&["old.key", "new.key"]);
        install_certificate(directory, "new");
        run_step(&["new.key", "old.key"]);
        *token.write().unwrap() = &new_token;
        run_step(&["new.key"]);
    });

    for url in urls {
        let live_count = get_metric(url, &new_token, r#"contributions{pool="chat",state="live"}"#);
        assert_eq!(live_count, Some(push_count.load(SeqCst) as u64));
        let build_status_command = |token: &str, name: &str| {
            build_command(
                directory,
                &format!("status --url {url} --token {token} --ca-file {name}"),
            )
        };
        run_command(&mut build_status_command(&new_token, "new.pem"));
        assert_command_fails(&mut build_status_command(&old_token, "new.pem"), "not signed with");
        assert_command_fails(&mut build_status_command(&new_token, "old.pem"), "certificate");
        let expiry = get_metric(url, &new_token, "certificate_expiry_timestamp_seconds");
        assert_eq!(expiry, Some(rcgen::date_time_ymd(2101, 1, 1).unix_timestamp() as u64));
    }
    let arguments = format!("{NODE_COMMAND} --cluster-key-file old.key --seed {subnet}.1:7399");
    let _old_node = start_node(directory, &mut build_command(directory, &arguments));
    wait_until_equal(|| read_log(directory).contains("different cluster key"), true);
}

#[test]
fn the_removal_of_a_key_closes_its_open_links_and_streams() {
    let cluster = TestCluster::start_with_pool();
    let directory = cluster.directory.path();
    concatenate_files(directory, &["data/cluster.key"], "old.key");
    run_command(&mut build_command(directory, "keygen --output new.key"));
    let token = create_token(directory, "new.key", "red", "read");
    let get_node_metric = |index, name: &str| get_metric(cluster.get_url(index), &token, name);
    let reload_nodes = |names: &[&str], indexes: &[usize]| {
        concatenate_files(directory, names, "data/cluster.key");
        for &index in indexes {
            let pid = cluster.description["nodes"][index]["pid"].as_u64().unwrap();
            send_signal(pid as u32, Signal::HUP);
        }
    };
    let wait_for_new_key = |indexes: &[usize], expected| {
        let fingerprint = &read_fingerprints(directory, &["new.key"])[0];
        let name = format!("cluster_key_in_use{{fingerprint={fingerprint}}}");
        for &index in indexes {
            wait_until_equal(|| get_node_metric(index, &name), Some(expected));
        }
    };
    let mut stream = cluster.build_request(0, "GET /v1/pools/chat/events").send().unwrap();
    assert_eq!(stream.status(), 200);
    reload_nodes(&["old.key", "new.key"], &[0, 1, 2]);
    wait_for_new_key(&[0, 1, 2], 0);
    reload_nodes(&["new.key", "old.key"], &[0, 1]);
    wait_for_new_key(&[0, 1], 1);
    // Node 2 has missed a step, so each of the other nodes keeps the 2 connections of a link with the old key.
    let list_counts = || {
        let nodes = cluster.get_json(0, "/v1/fleet")["nodes"].as_array().unwrap().clone();
        let counts = nodes.iter().map(|node| node["keys"]["other_key_connection_count"].as_u64());
        let mut counts = Vec::from_iter(counts);
        counts.sort();
        counts
    };
    wait_until_equal(list_counts, vec![Some(2), Some(2), Some(4)]);

    reload_nodes(&["new.key"], &[0, 1, 2]);
    stream.read_to_end(&mut Vec::new()).unwrap();
    wait_until_equal(
        || [0, 1, 2].map(|index| get_node_metric(index, "links")),
        [1, 1, 0].map(Some),
    );
    assert_eq!(get_node_metric(2, "reload_failed"), Some(1));

    reload_nodes(&["new.key", "old.key"], &[2]);
    wait_until_equal(|| get_node_metric(2, "links"), Some(2));
    assert_eq!(get_node_metric(2, "reload_failed"), Some(0));
}

#[test]
fn a_reload_with_a_bad_file_changes_nothing() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    for (name, year) in [("old", 2100), ("new", 2101), ("expired", 2001)] {
        run_command(&mut build_command(directory, &format!("keygen --output {name}.key")));
        write_certificate(directory, name, year);
    }
    write_certificate_for_years(directory, "early", 2099..2101);
    write_certificate(directory, "intermediate", 2002);
    concatenate_files(directory, &["new.pem", "intermediate.pem"], "chain.pem");
    fs::write(directory.join("text"), "password\n").unwrap();
    install_certificate(directory, "old");
    concatenate_files(directory, &["old.key"], "cluster.key");
    let arguments = format!(
        "{NODE_COMMAND} --cluster-key-file cluster.key --tls-cert node.pem --tls-key node.pem.key \
         --early-diagnostics true"
    );
    let (process, url) = start_node(directory, &mut build_command(directory, &arguments));
    let [old_token, new_token] =
        ["old.key", "new.key"].map(|name| create_token(directory, name, "red", "read"));
    let get_expiry = |token| get_metric(&url, token, "certificate_expiry_timestamp_seconds");
    let old_expiry = get_expiry(&old_token).unwrap();
    for (key_names, certificate_name, tls_key_name, expected_text) in [
        (&["old.key", "text"][..], "new.pem", "new.pem.key", "is not a cluster key file"),
        (&["new.key"], "new.pem", "new.pem.key", "lacks the key"),
        (&["old.key", "new.key"], "text", "new.pem.key", "no PEM certificate"),
        (&["old.key", "new.key"], "new.pem", "old.pem.key", "cannot use"),
        (&["old.key", "new.key"], "expired.pem", "expired.pem.key", "expired at 2001"),
        (&["old.key", "new.key"], "chain.pem", "new.pem.key", "expired at 2002"),
        (&["old.key", "new.key"], "early.pem", "early.pem.key", "not valid before 2099"),
    ] {
        concatenate_files(directory, key_names, "cluster.key");
        concatenate_files(directory, &[certificate_name], "node.pem");
        concatenate_files(directory, &[tls_key_name], "node.pem.key");
        send_signal(process.0.id(), Signal::HUP);
        wait_until_equal(|| read_log(directory).contains(expected_text), true);
        assert_eq!(get_metric(&url, &old_token, "reload_failed"), Some(1));
        assert_eq!((get_expiry(&old_token), get_expiry(&new_token)), (Some(old_expiry), None));
    }
}

#[test]
fn an_expired_certificate_in_use_exempts_no_other_from_the_check_of_a_reload() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    run_command(&mut build_command(directory, "keygen --output cluster.key"));
    write_certificate(directory, "cross", 2001);
    let install_chain = |year: i32| {
        write_certificate(directory, "leaf", year);
        install_certificate(directory, "leaf");
        concatenate_files(directory, &["leaf.pem", "cross.pem"], "node.pem");
    };
    install_chain(2100);
    let arguments = format!(
        "{NODE_COMMAND} --cluster-key-file cluster.key --tls-cert node.pem --tls-key node.pem.key"
    );
    let (process, _) = start_node(directory, &mut build_command(directory, &arguments));
    for (year, expected_text) in [(2002, "expired at 2002"), (2101, "reloaded the keys")] {
        install_chain(year);
        send_signal(process.0.id(), Signal::HUP);
        wait_until_equal(|| read_log(directory).contains(expected_text), true);
    }
}

#[test]
fn nodes_with_a_public_key_accept_and_revoke_its_tokens_and_may_refuse_others() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = &temporary_directory.path().to_owned();
    let run_in_directory = |arguments: &str| run_command(&mut build_command(directory, arguments));
    run_in_directory("keygen --output signing.key --public-output public.key");
    let token =
        run_in_directory("token create --signing-key-file signing.key --team a --role admin");
    let mut command = build_command(
        directory,
        "token create --signing-key-file public.key --team a --role admin",
    );
    assert_command_fails(&mut command, "is not a token signing key file");
    let variables = [("MERGEMESH_TOKEN_PUBLIC_KEY_FILE", "public.key")];
    let cluster = TestCluster::start_in(temporary_directory);
    let build_status_command = |url: &str, token: &str| {
        build_command(directory, &format!("status --url {url} --token {token}"))
    };
    assert_command_fails(&mut build_status_command(cluster.get_url(0), &token), "not signed with");

    let seed = get_text(&cluster.description["nodes"][0]["listen"]);
    let arguments = format!(
        "{NODE_COMMAND} --cluster-key-file data/cluster.key --seed {seed} --refuse-cluster-key-tokens"
    );
    assert_command_fails(&mut build_command(directory, &arguments), "--token-public-key-file");
    let mut command = build_command(directory, &arguments);
    assert_command_fails(command.env(variables[0].0, "signing.key"), "is not a token public key");
    let default_arguments = arguments.replace("--refuse-cluster-key-tokens", "");
    let (process, url) =
        start_node(directory, build_command(directory, &default_arguments).envs(variables));
    for token in [token.trim(), cluster.get_admin_token()] {
        wait_until_equal(|| get_metric(&url, token, "members"), Some(4));
    }
    drop(process);
    let (_process, url) = start_node(directory, command.envs(variables));
    wait_until_equal(|| get_metric(&url, token.trim(), "members"), Some(4));
    let mut command = build_status_command(&url, cluster.get_admin_token());
    assert_command_fails(&mut command, "--signing-key-file");
    cluster.run_json(&format!("token revoke {token}"));
    wait_until_equal(|| get_metric(&url, token.trim(), "members"), None);
    assert_command_fails(&mut build_status_command(&url, &token), "revoked");
}
