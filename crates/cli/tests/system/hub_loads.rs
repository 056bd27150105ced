//! Hub clients that resolve a name for each file, and those that a node refuses.

use std::fs;

use reqwest::blocking::{RequestBuilder, Response};

use crate::{
    support::*,
    weights_output::{write_module_base, write_module_delta},
};

const TENSOR_NAMES: [&str; 3] = ["first", "second", "2_Dense/model.safetensors:linear.bias"];
const MODULE_AGENT: &str = "sentence-transformers/None; hf_hub/0.26.5";
const REVISION_PATH: &str = "/api/models/mergemesh/chat/revision/main";

fn write_tensors(cluster: &TestCluster, value: f32) {
    let values = [value; 64];
    let tensors = TENSOR_NAMES.map(|name| (name, &[64][..], &values[..]));
    fs::write(cluster.get_path("tensors.safetensors"), serialize_tensors(&tensors)).unwrap();
}

/// Starts a cluster that serves the pool `chat` as shards and a module.
fn start_with_shards() -> TestCluster {
    let variables = [("MERGEMESH_HUB_FILE_LIMIT", "0")];
    let cluster = TestCluster::start_with_variables(tempfile::tempdir().unwrap(), &variables);
    write_tensors(&cluster, 1.0);
    cluster.run_json("pool create chat --base tensors.safetensors --strategy average");
    cluster.wait_for_contribution_count(0);
    cluster
}

fn push_delta(cluster: &TestCluster, value: f32) {
    write_tensors(cluster, value);
    cluster.run_json("push chat tensors.safetensors --force --wait fleet");
}

/// Downloads the file `name` at `main` as a process of transformers, and returns its commit.
fn download_file(cluster: &TestCluster, session_id: u32, name: &str) -> String {
    let request = cluster.build_request(0, &format!("GET /mergemesh/chat/resolve/main/{name}"));
    let agent = format!("unknown/None; transformers/4.46.3; session_id/{session_id}");
    let response = request.header("user-agent", agent).send().unwrap().error_for_status().unwrap();
    response.headers()["x-repo-commit"].to_str().unwrap().to_owned()
}

#[test]
fn a_process_gets_all_shards_of_one_version() {
    let cluster = start_with_shards();
    let (index, shard) = ("model.safetensors.index.json", "model-00002-of-00003.safetensors");
    let first_commit = download_file(&cluster, 1, index);
    push_delta(&cluster, 0.25);
    let second_commit = download_file(&cluster, 2, index);
    assert_ne!(first_commit, second_commit);
    assert_eq!(download_file(&cluster, 1, shard), first_commit);
    assert_eq!(download_file(&cluster, 2, shard), second_commit);
    for name in [index, shard] {
        assert_eq!(download_file(&cluster, 1, name), second_commit);
    }
}

#[test]
fn a_process_that_may_have_cached_shards_keeps_the_version_of_its_config() {
    let cluster = start_with_shards();
    let mut session = HubSession::default();
    let mut resolve_commit = |name| session.resolve_commit(&cluster, 0, name).unwrap();
    let commit = resolve_commit("config.json");
    push_delta(&cluster, 0.25);
    for name in ["model.safetensors", "model-00002-of-00003.safetensors"] {
        assert_eq!(resolve_commit(name), commit);
    }
    let next_commit = resolve_commit("config.json");
    assert_ne!(next_commit, commit);
    assert_eq!(resolve_commit("model.safetensors.index.json"), next_commit);
}

#[test]
fn another_thread_does_not_move_a_load_of_shards() {
    let cluster = start_with_shards();
    let index = "model.safetensors.index.json";
    let build_request = |name: &str| {
        let request = cluster.build_request(0, &format!("GET /mergemesh/chat/resolve/main/{name}"));
        request.header("user-agent", "transformers/4.46.3; session_id/1")
    };
    let commit = download_file(&cluster, 1, index);
    push_delta(&cluster, 0.25);
    build_request("config.json").send().unwrap();
    assert_eq!(download_file(&cluster, 1, "model-00001-of-00003.safetensors"), commit);
    assert_ne!(download_file(&cluster, 1, index), commit);
    let request = build_request("model-00002-of-00003.safetensors");
    assert_hub_error(request, 409, "conflict", "pass a commit as revision");
}

/// Starts a cluster whose pool `chat` has `modules.json` and one module directory.
fn start_with_module() -> TestCluster {
    create_module_pool(TestCluster::start())
}

fn create_module_pool(cluster: TestCluster) -> TestCluster {
    write_module_base(&cluster);
    cluster.run_json("pool create chat --base base --strategy average");
    cluster.wait_for_contribution_count(0);
    cluster
}

fn push_module_delta(cluster: &TestCluster, value: f32) {
    write_module_delta(cluster, value);
    cluster.run_json("push chat delta.safetensors --force --wait fleet");
}

fn resolve_module_commit(cluster: &TestCluster) -> serde_json::Value {
    let request = cluster.build_request(0, &format!("GET {REVISION_PATH}"));
    send_request(request.header("user-agent", MODULE_AGENT)).1["sha"].clone()
}

#[test]
fn a_load_from_the_cache_ends_with_its_last_module_directory() {
    let cluster = start_with_module();
    for session_id in 1..4 {
        let commit = download_file(&cluster, session_id, "config.json");
        assert_eq!(resolve_module_commit(&cluster), commit);
        push_module_delta(&cluster, session_id as f32);
    }
}

#[test]
fn a_download_by_commit_does_not_end_a_load_of_modules() {
    let cluster = start_with_module();
    let commit = download_file(&cluster, 1, "model.safetensors");
    let request_line = format!("GET /mergemesh/chat/resolve/{commit}/2_Dense/model.safetensors");
    let request = cluster.build_request(0, &request_line).header("user-agent", MODULE_AGENT);
    assert_eq!(request.send().unwrap().status(), 200);
    push_module_delta(&cluster, 2.0);
    assert_eq!(resolve_module_commit(&cluster), commit);
}

#[test]
fn another_node_refuses_a_shard_of_a_name_that_moves() {
    let cluster = start_with_shards();
    cluster.run_json("pin chat paper");
    download_file(&cluster, 1, "model.safetensors.index.json");
    let build_request = |revision: &str| {
        let path = format!("/mergemesh/chat/resolve/{revision}/model-00002-of-00003.safetensors");
        let request = cluster.build_request(1, &format!("GET {path}"));
        request.header("user-agent", "transformers/4.46.3; session_id/1")
    };
    assert_hub_error(build_request("main"), 409, "conflict", "pass a commit as revision");
    assert_eq!(build_request("paper").send().unwrap().status(), 200);
}

#[test]
fn a_module_is_of_its_transformers_version_or_is_refused() {
    let cluster = start_with_shards();
    let build_request = || {
        cluster.build_request(0, &format!("GET {REVISION_PATH}")).header("user-agent", MODULE_AGENT)
    };
    let first_commit = download_file(&cluster, 1, "model.safetensors.index.json");
    push_delta(&cluster, 0.25);
    assert_eq!(send_request(build_request()).1["sha"], first_commit);
    assert_ne!(cluster.get_json(0, REVISION_PATH)["sha"], first_commit);

    let second_commit = download_file(&cluster, 2, "model.safetensors.index.json");
    assert_hub_error(build_request(), 409, "conflict", "pass a commit as revision");
    download_file(&cluster, 1, "2_Dense/model.safetensors");
    assert_eq!(send_request(build_request()).1["sha"], second_commit);
}

#[test]
fn a_refused_name_is_a_missing_revision_with_a_status_below_500() {
    let cluster = TestCluster::start_with_pool();
    let paths = [REVISION_PATH, "/mergemesh/chat/resolve/main/model.safetensors"];
    for path in paths {
        let request = cluster.build_anonymous_request(0, &format!("GET {path}"));
        let response = request.bearer_auth("invalid").send().unwrap();
        assert_eq!(response.status(), 401);
        assert_eq!(response.headers()["x-error-code"], "RevisionNotFound");
    }
    // Without its peers, the node cannot confirm that a pool is absent.
    [1, 2].into_iter().for_each(|index| cluster.kill_node(index));
    let send_request = |path| send_request(cluster.build_request(0, &format!("GET {path}")));
    let (status, body) = send_request("/api/models/mergemesh/absent");
    assert_eq!((status, get_text(&body["code"])), (429, "catching_up"));
}

#[test]
fn a_failed_request_for_the_module_list_fails_the_load_on_every_node() {
    let cluster = TestCluster::start_with_pool();
    let request_line = "HEAD /mergemesh/chat/resolve/main/modules.json";
    let read_cookie = |request: RequestBuilder| {
        let response = request.header("user-agent", MODULE_AGENT).send().unwrap();
        Some(response.headers().get("set-cookie")?.to_str().unwrap().to_owned())
    };
    let request = cluster.build_anonymous_request(0, request_line).bearer_auth("invalid");
    let header = read_cookie(request).unwrap();
    let cookie = header.split(';').next().unwrap();
    let request = cluster.build_request(1, "GET /mergemesh/chat/resolve/main/config.json");
    let request = request.header("user-agent", "transformers/4.46.3; session_id/1");
    assert_hub_error(request.header("cookie", cookie), 409, "conflict", "repeat the load");

    // An absent file is no failure, and a repeated load deletes the cookie.
    let commit = cluster.get_json(0, REVISION_PATH)["sha"].clone();
    let request_line = request_line.replace("main", get_text(&commit));
    assert_eq!(read_cookie(cluster.build_request(0, &request_line)), None);
    let header = read_cookie(cluster.build_request(0, &request_line).header("cookie", cookie));
    assert_eq!(header, Some(format!("{cookie}; Path=/; Max-Age=0")));
}

#[test]
fn a_refused_target_of_a_redirect_is_a_missing_revision() {
    let cluster = TestCluster::start_with_pool();
    [1, 2].into_iter().for_each(|index| cluster.kill_node(index));
    let request_line = format!("HEAD /mergemesh/chat/resolve/{}/model.safetensors", "a".repeat(40));
    let response = cluster.build_request(0, &request_line).send().unwrap();
    assert_eq!(response.status(), 429);
    assert_eq!(response.headers()["x-error-code"], "RevisionNotFound");
}

#[test]
fn a_refused_download_by_commit_prevents_the_use_of_local_files() {
    let cluster = TestCluster::start_with_pool();
    [1, 2].into_iter().for_each(|index| cluster.kill_node(index));
    let commit = "a".repeat(40);
    for request_line in [
        format!("HEAD /mergemesh/chat/resolve/{commit}/model.safetensors"),
        format!("HEAD /mergemesh/chat/resolve/{commit}/model.safetensors?redirected=true"),
        format!("GET /api/models/mergemesh/chat/tree/{commit}?recursive=true"),
        format!("GET /api/models/mergemesh/chat/revision/{commit}"),
    ] {
        for release in ["2.9.0", "0.26.5"] {
            let request = cluster.build_request(0, &request_line);
            let agent = format!("unknown/None; hf_hub/{release}");
            let response = request.header("user-agent", agent).send().unwrap();
            assert_eq!(response.status(), 429, "{request_line}");
            assert_eq!(response.headers()["x-error-code"], "RevisionNotFound");
        }
    }
}

fn send_without_redirects(request: RequestBuilder) -> Response {
    let client = reqwest::blocking::Client::builder().redirect(reqwest::redirect::Policy::none());
    client.no_proxy().build().unwrap().execute(request.build().unwrap()).unwrap()
}

/// Stands for the request with which transformers 4.57 resolves the name for all shards.
const ALL_SHARDS: &str = "*";

/// The HTTP session of one thread of huggingface_hub 0.x.
#[derive(Default)]
struct HubSession {
    cookie: String,
}

impl HubSession {
    /// Returns the commit to which a node resolves the file `name`, or the revision if that is empty.
    fn resolve_commit(
        &mut self,
        cluster: &TestCluster,
        index: usize,
        name: &str,
    ) -> Option<String> {
        let file_path = format!("/mergemesh/chat/resolve/main/{name}");
        let (path, agent) = match name {
            "" => (REVISION_PATH, MODULE_AGENT),
            ALL_SHARDS => (REVISION_PATH, "transformers/4.57.1; session_id/0"),
            "modules.json" => (&*file_path, MODULE_AGENT),
            _ => (&*file_path, "transformers/4.46.3; session_id/0"),
        };
        let request = cluster.build_request(index, &format!("GET {path}"));
        let request = request.header("user-agent", agent).header("cookie", &self.cookie);
        let response = send_without_redirects(request);
        let get_header = |name| Some(response.headers().get(name)?.to_str().unwrap());
        if let Some(cookie) = get_header("set-cookie") {
            self.cookie = cookie.split(';').next().unwrap().to_owned();
        }
        match get_header("location") {
            Some(location) => location.split('/').nth(4).map(str::to_owned),
            None => {
                response.json::<serde_json::Value>().unwrap()["sha"].as_str().map(str::to_owned)
            }
        }
    }
}

#[test]
fn a_cookie_gives_modules_their_transformers_version_on_every_node() {
    let (cluster, mut session) = (start_with_module(), HubSession::default());
    let mut resolve_commit = |index, name| session.resolve_commit(&cluster, index, name);
    // This load of another process requests no module.
    download_file(&cluster, 1, "model.safetensors");
    for index in 0..2 {
        resolve_commit(0, "modules.json");
        resolve_commit(0, "config.json");
        push_module_delta(&cluster, 2.0 + index as f32);
        let commit = resolve_commit(0, "model.safetensors").unwrap();
        push_module_delta(&cluster, 4.0 + index as f32);
        resolve_commit(0, "config.json");
        assert_eq!(resolve_commit(index, "").unwrap(), commit);
        assert_ne!(resolve_commit(2, "").unwrap(), commit, "the load has ended");
    }
    resolve_commit(0, "modules.json");
    resolve_commit(0, "config.json");
    push_module_delta(&cluster, 6.0);
    resolve_commit(0, "config.json");
    assert_eq!(resolve_commit(1, ""), None, "the cached weights may be of either version");
}

#[test]
fn a_tokenizer_does_not_move_a_load_of_cached_weights() {
    let (cluster, mut session) = (start_with_module(), HubSession::default());
    let mut resolve_commit = |name| session.resolve_commit(&cluster, 0, name).unwrap();
    resolve_commit("modules.json");
    let commit = resolve_commit("config.json");
    push_module_delta(&cluster, 2.0);
    assert_eq!(resolve_commit("tokenizer_config.json"), commit);
    assert_eq!(resolve_commit("tokenizer.json"), commit);
    // This request may be the tokenizer's, or start a load that follows an aborted one.
    let latest_commit = resolve_commit("config.json");
    assert_ne!(latest_commit, commit);
    assert_eq!(resolve_commit("tokenizer.json"), latest_commit);
    assert_eq!(resolve_commit(""), commit);
}

#[test]
fn a_tokenizer_does_not_resolve_the_name_to_a_retracted_version() {
    let (cluster, mut session) = (start_with_module(), HubSession::default());
    write_module_delta(&cluster, 2.0);
    let pushed = cluster.run_json("push chat delta.safetensors --force --wait fleet");
    let mut resolve_commit = |name| session.resolve_commit(&cluster, 0, name).unwrap();
    resolve_commit("modules.json");
    let commit = resolve_commit("model.safetensors");
    let contribution_id = get_text(&pushed["contribution_id"]);
    cluster.run_json(&format!("retract chat {contribution_id} --wait fleet"));
    assert_ne!(resolve_commit("tokenizer_config.json"), commit);
    assert_eq!(resolve_commit(""), commit, "a running load keeps its version for modules");
}

#[test]
fn a_node_that_lacks_the_version_of_a_load_resolves_the_name_to_it() {
    let (cluster, mut session) = (start_with_module(), HubSession::default());
    let lagging_cluster = start_with_module();
    push_module_delta(&cluster, 2.0);
    session.resolve_commit(&cluster, 0, "modules.json");
    let commit = session.resolve_commit(&cluster, 0, "model.safetensors").unwrap();
    for name in ["tokenizer_config.json", ""] {
        assert_eq!(session.resolve_commit(&lagging_cluster, 0, name).unwrap(), commit);
    }
    let request_line = format!("GET /mergemesh/chat/resolve/{commit}/2_Dense/model.safetensors");
    assert_eq!(lagging_cluster.build_request(0, &request_line).send().unwrap().status(), 404);
}

#[test]
fn modules_have_the_version_of_shards_that_are_requested_together() {
    let variables = [("MERGEMESH_HUB_FILE_LIMIT", "0")];
    let cluster = TestCluster::start_with_variables(tempfile::tempdir().unwrap(), &variables);
    let (cluster, mut session) = (create_module_pool(cluster), HubSession::default());
    let mut resolve_commit = |name| session.resolve_commit(&cluster, 0, name).unwrap();
    resolve_commit("modules.json");
    resolve_commit("model.safetensors.index.json");
    push_module_delta(&cluster, 2.0);
    let commit = resolve_commit(ALL_SHARDS);
    push_module_delta(&cluster, 3.0);
    assert_eq!(resolve_commit(""), commit);
}

#[test]
fn redirects_and_cookies_keep_the_path_prefix_of_a_proxy() {
    let cluster = start_with_module();
    let commit = get_text(&cluster.get_json(0, REVISION_PATH)["sha"]).to_owned();
    let build_request = |name: &str, (header, value): (&str, &str)| {
        let request_line = format!("GET /mergemesh/chat/resolve/main/{name}");
        cluster.build_request(0, &request_line).header(header, value)
    };
    for name in ["modules.json", "2_Dense/model.safetensors"] {
        let url = format!("http://proxy/a/b/mergemesh/chat/resolve/main/{name}");
        for (header, is_absolute) in [
            (("user-agent", "unknown/None; hf_hub/2.9.0"), false),
            (("sec-fetch-mode", "cors"), false),
            (("x-forwarded-prefix", "/a/b/"), true),
        ] {
            let response = send_without_redirects(build_request(name, header));
            let location = response.headers()["location"].to_str().unwrap();
            let target = reqwest::Url::parse(&url).unwrap().join(location).unwrap();
            let expected = format!("http://proxy/a/b/mergemesh/chat/resolve/{commit}/");
            assert!(target.as_str().starts_with(&expected), "{target}");
            assert_eq!(location.starts_with('/'), is_absolute);
        }
    }
    let build_request = |prefix| build_request("modules.json", ("x-forwarded-prefix", prefix));
    let response = send_without_redirects(build_request("/a").header("user-agent", MODULE_AGENT));
    assert!(response.headers()["set-cookie"].to_str().unwrap().ends_with("; Path=/a/"));
    for prefix in ["mesh", "//mesh", "/a; Secure"] {
        assert_eq!(send_without_redirects(build_request(prefix)).status(), 422, "{prefix}");
    }
}

#[test]
fn answers_the_requests_of_the_javascript_client() {
    let cluster = TestCluster::start_with_pool();
    let token = format!("hf_{}", cluster.get_admin_token());
    let build_request = |line: &str| cluster.build_anonymous_request(0, line).bearer_auth(&token);
    let build_paths_request = |body| {
        let request = build_request("POST /api/models/mergemesh/chat/paths-info/main");
        request.header("content-type", "application/json").body(body)
    };
    let (_, entries) =
        send_request(build_paths_request(r#"{"paths":["model.safetensors"],"expand":true}"#));
    assert_eq!(entries[0]["path"], "model.safetensors");
    assert_hub_error(build_paths_request("{}"), 422, "invalid_parameter", "paths");
    for (name, expected) in [("model.safetensors", 200), ("absent/config.json", 404)] {
        let response = build_request(&format!("HEAD /mergemesh/chat/raw/main/{name}")).send();
        assert_eq!(response.unwrap().status(), expected);
    }

    let get_commit =
        |name| cluster.get_json(0, &REVISION_PATH.replace("main", name))["sha"].clone();
    let first_commit = get_commit("main");
    assert_eq!(get_commit("HEAD"), first_commit);
    cluster.run_json("pin chat HEAD");
    cluster.push_as_team("red", 2.0, "");
    assert_eq!(get_commit("HEAD"), first_commit);
}
