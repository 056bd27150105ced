//! Conditional downloads, and the durability of pulled files.

use std::fs;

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
        assert_error(stale_request, 412, "precondition_failed", "If-Match");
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
