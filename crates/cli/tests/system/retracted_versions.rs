//! After a retraction, only a token's running download of a version may continue.

use std::fs;

use serde_json::json;

use crate::{
    support::*,
    versions::{Version, push_version},
};

fn build_paths(version: &Version) -> [String; 2] {
    [
        format!("/mergemesh/chat/resolve/{}/model.safetensors", version.set_digest),
        format!("/v1/pools/chat/model?version={}", version.set_digest),
    ]
}

fn retract_version(cluster: &TestCluster, version: &Version) {
    cluster.run_json(&format!("retract chat {} --wait fleet", version.contribution_id));
}

#[test]
fn refuses_a_new_download_of_a_retracted_version() {
    let cluster = TestCluster::start_with_pool();
    let version = push_version(&cluster, 2.0);
    let manifest = cluster.get_json(0, "/v1/pools/chat/manifest");
    let (etag, paths) = (manifest["model_hash"].to_string(), build_paths(&version));
    let get_status = |token: &str, path: &str, if_range: Option<&str>| {
        let mut request = cluster.build_anonymous_request(0, &format!("GET {path}"));
        if let Some(etag) = if_range {
            request = request.header("range", "bytes=8-").header("if-range", etag);
        }
        request.bearer_auth(token).send().unwrap().status().as_u16()
    };
    let [reader_token, other_token] = [(); 2].map(|()| cluster.create_token("readers", "read"));
    let request = cluster.build_anonymous_request(0, &format!("GET {}", paths[0]));
    assert!(request.bearer_auth(&reader_token).send().unwrap().bytes().unwrap() == version.model);
    retract_version(&cluster, &version);

    for path in &paths {
        for if_range in [None, Some(&*etag), Some("\"other\"")] {
            assert_eq!(get_status(&other_token, path, if_range), 410, "{path} {if_range:?}");
        }
        // A Hub client starts such a download from the commit in its cache.
        assert_eq!(get_status(&reader_token, path, None), 410, "{path}");
    }
    assert_eq!(get_status(&reader_token, &paths[1], Some("\"other\"")), 410);
    assert_eq!(get_status(&reader_token, &paths[1], Some(&etag)), 206);
}

#[test]
fn requests_without_weights_start_no_download() {
    let cluster = TestCluster::start_with_pool();
    let version = push_version(&cluster, 2.0);
    let token = cluster.create_token("readers", "read");
    let get_status = |method: &str, name: &str| {
        let request_line =
            format!("{method} /mergemesh/chat/resolve/{}/{name}", version.set_digest);
        let request = cluster.build_anonymous_request(0, &request_line).bearer_auth(&token);
        request.send().unwrap().status()
    };
    get_status("HEAD", "config.json");
    assert_eq!(get_status("HEAD", "model.safetensors"), 200);
    retract_version(&cluster, &version);
    assert_eq!(get_status("GET", "model.safetensors"), 410);
}

#[test]
fn other_reads_do_not_end_a_running_load() {
    let variables = [("MERGEMESH_VERSION_CACHE_MIB", "0")];
    let cluster = TestCluster::start_with_variables(tempfile::tempdir().unwrap(), &variables);
    fs::write(cluster.get_path("base.safetensors"), create_checkpoint(1.0)).unwrap();
    cluster.run_json("pool create chat --base base.safetensors --strategy average");
    let version = push_version(&cluster, 2.0);
    let token = cluster.create_token("readers", "read");
    let send_request = |method: &str| {
        let request_line = format!("{method} {}", build_paths(&version)[0]);
        cluster.build_anonymous_request(0, &request_line).bearer_auth(&token).send().unwrap()
    };
    let request_line = format!("GET {}", build_paths(&version)[0]);
    let request = cluster.build_anonymous_request(0, &request_line).bearer_auth(&token);
    assert_eq!(request.header("range", "bytes=0-7").send().unwrap().bytes().unwrap().len(), 8);
    (3..12).for_each(|value| drop(push_version(&cluster, value as f32)));
    retract_version(&cluster, &version);
    assert!(send_request("GET").bytes().unwrap() == version.model);
}

#[test]
fn a_retraction_names_the_channels_and_pins_that_keep_its_contribution() {
    let cluster = TestCluster::start_with_pool();
    cluster.run_json("pin chat before");
    let id = cluster.push_as_team("red", 2.0, "");
    let set_digest = cluster.run_json("pin chat paper")["set_digest"].clone();
    for flags in ["live", "moved", "moved --version before", "clean --version before"] {
        cluster.run_json(&format!("promote chat {flags}"));
    }
    let has_read_manifests = || !cluster.run_json("channels chat").to_string().contains("unknown");
    wait_until_equal(has_read_manifests, true);
    let expected = [("channel", "live"), ("pin", "paper"), ("channel_history", "moved")].map(|(kind, name)| {
        json!({"kind": kind, "name": name, "set_digest": set_digest, "confirmed": true})
    });
    for target in ["--team red", &id] {
        assert_eq!(cluster.run_json(&format!("retract chat {target}"))["kept_in"], json!(expected));
    }
    let table = run_command(&mut cluster.build_command(&format!("retract chat {id}")));
    assert!(table.contains("channel live") && table.contains("pin paper"), "{table}");
    cluster.push_as_team("blue", 3.0, "");
    cluster.run_json("pin chat later");
    let table = run_command(&mut cluster.build_command("retract chat --team blue"));
    assert!(table.contains("pin later"), "{table}");
}
