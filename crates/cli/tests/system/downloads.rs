//! Conditional downloads, and the durability of pulled files.

use std::{fs, io::Read};

use reqwest::blocking::Response;

use crate::support::*;

#[test]
fn serves_a_file_only_if_it_matches_if_match() {
    let cluster = TestCluster::start_with_pool();
    let set_digest = cluster.get_json(0, "/v1/pools/chat/version")["set_digest"].clone();
    let hub_path = format!("/mergemesh/chat/resolve/{}/model.safetensors", get_text(&set_digest));
    for path in ["/v1/pools/chat/model", "/v1/pools/chat/base", &hub_path] {
        let build_request = || cluster.build_request(0, &format!("GET {path}"));
        let etag = build_request().send().unwrap().headers()["etag"].clone();
        let build_range_request = || build_request().header("range", "bytes=8-");
        assert_eq!(build_range_request().header("if-match", etag).send().unwrap().status(), 206);
        let stale_request = build_range_request().header("if-match", "\"other\"");
        let assert_error = if path == hub_path { assert_hub_error } else { assert_error };
        assert_error(stale_request, 412, "precondition_failed", "If-Match");
    }
}

#[test]
fn serves_a_range_after_byte_0_only_if_the_request_identifies_its_version() {
    let cluster = TestCluster::start_with_pool();
    cluster.run_json("pin chat paper");
    let set_digest = get_text(&cluster.run_json("promote chat live")["set_digest"]).to_owned();
    let commit = get_text(&cluster.get_json(0, "/api/models/mergemesh/chat")["sha"]).to_owned();
    let recipe_hash = get_text(&cluster.get_json(0, "/v1/pools/chat")["recipe_hash"]).to_owned();
    let staged_id = cluster.push_as_team("red", 2.0, "--stage");
    let variant = format!("{set_digest}&with={staged_id}");
    let manifest = cluster.get_json(0, &format!("/v1/pools/chat/manifest?version={variant}"));
    let address = format!("chat@{recipe_hash}");
    for (template, names, identifier) in [
        (
            "/mergemesh/chat/resolve/NAME/model.safetensors",
            &["main", "live", "paper"][..],
            &*commit,
        ),
        ("/v1/pools/chat/model?version=NAME", &["latest", "live", "paper"], &set_digest),
        ("/v1/pools/chat/model?version=NAME", &[&variant], get_text(&manifest["set_digest"])),
        ("/v1/pools/NAME/base", &["chat"], &address),
    ] {
        let build_request = |name: &str, range: &str| {
            let request_line = format!("GET {}", template.replace("NAME", name));
            cluster.build_request(0, &request_line).header("range", format!("bytes={range}"))
        };
        let assert_error =
            if template.starts_with("/v1") { assert_error } else { assert_hub_error };
        for name in names {
            let first = build_request(name, "0-7").send().unwrap();
            assert_eq!(first.status(), 206);
            for request in [
                build_request(name, "8-"),
                build_request(name, "-8"),
                build_request(name, "8-15").header("if-match", "*"),
            ] {
                assert_error(request, 412, "precondition_failed", identifier);
            }
            for request in [
                build_request(name, "8-").header("if-range", &first.headers()["etag"]),
                build_request(name, "8-").header("if-match", &first.headers()["etag"]),
                build_request(identifier, "8-"),
            ] {
                assert_eq!(request.send().unwrap().status(), 206, "{template} {name}");
            }
        }
    }
}

#[test]
fn pull_syncs_each_directory_after_it_adds_a_name() {
    let cluster = TestCluster::start_with_pool();
    run_command(&mut cluster.build_traced_command(
        "-f -y -e trace=/^(fsync|rename.*|mkdir.*)$",
        "pull chat --output new/model.safetensors --lockfile new/lock.json",
    ));

    let trace = fs::read_to_string(cluster.get_path("trace")).unwrap();
    let directory = cluster.directory.path().canonicalize().unwrap();
    for (name, parent) in [
        ("new", directory.clone()),
        ("new/model.safetensors", directory.join("new")),
        ("new/lock.json", directory.join("new")),
    ] {
        let mut calls = trace.lines().skip_while(|line| !line.contains(&format!("{name}\"")));
        let next_call = calls.by_ref().skip(1).find(|line| line.contains('(')).unwrap_or_default();
        let is_synced =
            next_call.contains("fsync(") && next_call.contains(&format!("<{}>", parent.display()));
        assert!(is_synced, "expected an fsync of {parent:?} after the creation of {name}: {trace}");
    }
}

/// Starts a cluster whose pool `chat` has a model of 48 MiB, which no socket buffers whole.
fn start_with_large_pool(variables: &[(&str, &str)]) -> TestCluster {
    let cluster = TestCluster::start_with_variables(tempfile::tempdir().unwrap(), variables);
    let weights = vec![1.0; 12 << 20];
    let base = serialize_tensors(&[("bias", &[1], &[1.0]), ("weight", &[weights.len()], &weights)]);
    fs::write(cluster.get_path("base.safetensors"), base).unwrap();
    cluster.run_json("pool create chat --base base.safetensors --strategy average");
    cluster.wait_for_contribution_count(0);
    cluster
}

fn push_bias(cluster: &TestCluster, value: f32) {
    let delta = serialize_tensors(&[("bias", &[1], &[value])]);
    fs::write(cluster.get_path("delta.safetensors"), delta).unwrap();
    cluster.run_json("push chat delta.safetensors --wait fleet");
}

fn start_download(cluster: &TestCluster, version: &str) -> Response {
    let request_line = format!("GET /v1/pools/chat/model?version={version}");
    cluster.build_request(0, &request_line).send().unwrap().error_for_status().unwrap()
}

#[test]
fn overlapping_downloads_of_an_earlier_version_share_one_derivation() {
    let cluster = start_with_large_pool(&[]);
    let digests = [1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0].map(|value| {
        push_bias(&cluster, value);
        get_text(&cluster.get_json(0, "/v1/pools/chat/version")["set_digest"]).to_owned()
    });
    // The cache has room for 5 of these models, so it evicts each before its second request.
    let _downloads: Vec<_> =
        digests.iter().cycle().take(14).map(|digest| start_download(&cluster, digest)).collect();
    let names = fs::read_dir(cluster.get_path("data/node-0/models")).unwrap();
    let is_derived = |name: &std::ffi::OsString| name.to_string_lossy().contains("derived");
    assert_eq!(names.map(|entry| entry.unwrap().file_name()).filter(is_derived).count(), 6);
}

#[test]
fn concurrent_downloads_share_no_more_memory_than_the_node_can_spare() {
    let cluster = start_with_large_pool(&[("MERGEMESH_MERGE_MEMORY", "32")]);
    let _stalled = start_download(&cluster, "latest");
    start_download(&cluster, "latest").read_to_end(&mut Vec::new()).unwrap();
    let maps = format!("/proc/{}/maps", cluster.description["nodes"][0]["pid"]);
    let segment_count = fs::read_to_string(maps).unwrap().matches("memfd:download").count();
    assert!(segment_count <= 2, "{segment_count} segments of 4 MiB");
}
