//! Model directories, the base's files and the Hub protocol. The Python tests add the real clients.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};

use serde_json::json;

use crate::support::*;

const CONFIG: &str = r#"{"model_type": "test", "limit": [-Infinity, NaN]}"#;

/// Writes a model whose values are a fixed ramp times `scale`, plus `offset`.
fn write_model(cluster: &TestCluster, directory: &str, scale: f32, offset: f32) {
    let values: Vec<f32> = (0..256).map(|index| scale * (index - 128) as f32 + offset).collect();
    let directory = cluster.get_path(directory);
    fs::create_dir_all(&directory).unwrap();
    let bytes = serialize_tensors(&[("weight", &[16, 16], &values)]);
    fs::write(directory.join("model.safetensors"), bytes).unwrap();
}

fn start_with_model_directory() -> TestCluster {
    let cluster = TestCluster::start();
    write_model(&cluster, "base", 1.0, 0.0);
    fs::write(cluster.get_path("base/config.json"), CONFIG).unwrap();
    fs::write(cluster.get_path("base/vocab.txt"), "token\n".repeat(100_000)).unwrap();
    fs::write(cluster.get_path("base/modeling.py"), "print()").unwrap();
    let created = cluster.run_json("pool create chat --base base --strategy average");
    assert_eq!(created["files"], json!(["config.json", "vocab.txt"]));
    cluster.wait_for_contribution_count(0);
    cluster
}

fn list_cache(cluster: &TestCluster) -> Vec<String> {
    let entries = fs::read_dir(cluster.get_path("cache")).unwrap();
    let mut names: Vec<_> =
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

fn create_archive(name: &str, content: &str) -> Vec<u8> {
    let (mut builder, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
    header.set_size(content.len() as u64);
    builder.append_data(&mut header, name, content.as_bytes()).unwrap();
    builder.into_inner().unwrap()
}

#[test]
fn pushes_a_checkpoint_only_with_the_right_flag() {
    let cluster = start_with_model_directory();
    write_model(&cluster, "tuned", 1.0, 0.5);
    write_model(&cluster, "delta", 0.0, 0.5);
    assert_command_fails(&mut cluster.build_command("push chat tuned"), "Pass --checkpoint");
    let mut command = cluster.build_command("push chat delta --checkpoint");
    assert_command_fails(&mut command, "Omit --checkpoint");

    // That attempt cached the base. A damaged copy must not change the delta.
    let cached_base = fs::read_dir(cluster.get_path("cache/bases")).unwrap().next().unwrap();
    fs::copy(cluster.get_path("tuned/model.safetensors"), cached_base.unwrap().path()).unwrap();
    let token = cluster.create_token("vision", "write");
    let pushed = cluster.run_json(&format!("push chat tuned --checkpoint --token {token}"));
    let repeated = cluster.run_json("push chat delta");
    assert_eq!(pushed["contribution_id"], repeated["contribution_id"]);
    assert_eq!(list_cache(&cluster), ["bases", "checksums", "files"], "a temporary file");

    cluster.wait_for_contribution_count(1);
    let merge = "merge --base base --strategy average --output offline.safetensors tuned";
    assert_command_fails(&mut cluster.build_command(merge), "Pass --checkpoint");
    let merged = cluster.run_json(&format!("{merge} --checkpoint"));
    assert_eq!(merged["model_hash"], cluster.get_json(0, "/v1/pools/chat/version")["model_hash"]);
    assert_eq!(cluster.run_json("push chat tuned --force")["duplicate"], false);
}

#[test]
fn downloads_the_base_only_for_its_values() {
    let cluster = TestCluster::start();
    let write_file = |name: &str, tensors: &[(&str, &[usize], &[f32])]| {
        fs::create_dir_all(cluster.get_path(name).parent().unwrap()).unwrap();
        fs::write(cluster.get_path(name), serialize_tensors(tensors)).unwrap();
    };
    let [bias, weight] = ["layer.bias", "layer.weight"];
    // These names make the base's header longer than the client's first request for it.
    let names: Vec<_> = (0..200).map(|index| format!("{index:0900}")).collect();
    let mut base = vec![(bias, &[1][..], &[1.0][..]), (weight, &[32, 64], &[1.0; 2048])];
    base.extend(names.iter().map(|name| (&**name, &[1][..], &[1.0][..])));
    write_file("base/model.safetensors", &base);
    cluster.run_json("pool create chat --base base --strategy average");

    let mut adapter = vec![
        ("base_model.model.layer.lora_A.weight", &[2, 64][..], &[0.5; 128][..]),
        ("base_model.model.layer.lora_B.weight", &[32, 2], &[0.25; 64]),
    ];
    write_file("adapter/adapter_model.safetensors", &adapter);
    let config = r#"{"peft_type": "LORA", "r": 2, "lora_alpha": 4}"#;
    fs::write(cluster.get_path("adapter/adapter_config.json"), config).unwrap();
    write_file("delta/model.safetensors", &[(weight, &[32, 64], &[0.5; 2048])]);
    let pushed = cluster.run_json("push chat adapter");
    let repeated = cluster.run_json("push chat delta");
    assert_eq!(pushed["contribution_id"], repeated["contribution_id"]);
    // The delta has 8,192 bytes of elements, and its factors 768.
    assert!((1..768).contains(&pushed["uploaded_size"].as_u64().unwrap()), "{pushed}");
    assert_eq!(repeated["uploaded_size"], 0);

    adapter.push(("base_model.model.layer.bias", &[1], &[3.0]));
    write_file("adapter/adapter_model.safetensors", &adapter);
    let mut command = cluster.build_command("push chat adapter --base delta");
    assert_command_fails(&mut command, "that of the pool's base is");
    let pushed = cluster.run_json("push chat adapter --base base");
    assert_eq!(pushed["duplicate"], false);
    assert_eq!(list_cache(&cluster), ["checksums"]);
    assert_eq!(pushed["contribution_id"], cluster.run_json("push chat adapter")["contribution_id"]);
    assert_eq!(list_cache(&cluster), ["bases", "checksums"]);
}

#[test]
fn reproduces_a_lockfile_from_a_checkpoint_and_a_delta() {
    let cluster = start_with_model_directory();
    write_model(&cluster, "tuned", 1.0, 0.5);
    write_model(&cluster, "delta", 0.0, 0.25);
    cluster.run_json("push chat tuned --checkpoint");
    cluster.run_json("push chat delta");
    cluster.wait_for_contribution_count(2);
    let pulled = cluster.run_json("pull chat --output pulled --lockfile lock.json");

    let merge = "merge --base base --output offline.safetensors tuned delta";
    let locked_merge = format!("{merge} --lockfile lock.json");
    assert_command_fails(
        &mut cluster.build_command(&locked_merge),
        "need --checkpoint, and --parent",
    );
    let merged = cluster.run_json(&format!("{locked_merge} --checkpoint"));
    assert_eq!(merged["model_hash"], pulled["model_hash"]);
    let unlocked_merge = format!("{merge} --strategy average --checkpoint");
    assert_command_fails(&mut cluster.build_command(&unlocked_merge), "Omit --checkpoint");
}

#[test]
fn restores_the_files_from_one_surviving_node() {
    let TestCluster { process, directory, .. } = start_with_model_directory();
    drop(process);
    for node_index in [0, 1] {
        fs::remove_dir_all(directory.path().join(format!("data/node-{node_index}"))).unwrap();
    }
    let cluster = TestCluster::start_in(directory);
    let pulled =
        cluster.run_json(&format!("pull chat --output pulled --url {}", cluster.get_url(0)));
    let mark = format!(",\n  \"_mergemesh_version\": {}", pulled["set_digest"]);
    for name in ["config.json", "vocab.txt"] {
        let read_file =
            |directory| fs::read_to_string(cluster.get_path(directory).join(name)).unwrap();
        assert!(read_file("pulled").replace(&mark, "") == read_file("base"), "{name}");
    }
    assert_eq!(
        fs::read_dir(cluster.get_path("pulled"))
            .unwrap()
            .filter(|entry| !crate::pull_output::is_sidecar(
                &entry.as_ref().unwrap().file_name().to_string_lossy()
            ))
            .count(),
        3
    );
}

#[test]
fn stores_files_once_and_only_under_safe_names() {
    let cluster = TestCluster::start_with_pool();
    let build_put =
        |index, body| cluster.build_request(index, "PUT /v1/pools/chat/files").body(body);
    let archive = create_archive("config.json", CONFIG);
    for (body, expected_text) in [
        (create_archive("modeling.py", ""), "modeling.py"),
        (create_archive(".git/config.json", "{}"), "invalid directory"),
        (create_archive("spiece.model", "version https://git-lfs.github.com"), "LFS pointer"),
        (create_archive("config.json", "{\"a\": 1,}"), "config.json is not valid JSON"),
        (archive[..520].to_vec(), "config.json is truncated"),
        (CONFIG.into(), "tar archive"),
        (Vec::new(), "got 0"),
    ] {
        assert_error(build_put(0, body), 422, "invalid_payload", expected_text);
    }
    let request = cluster.build_anonymous_request(0, "PUT /v1/pools/chat/files");
    assert_error(request.bearer_auth(cluster.create_token("a", "write")), 403, "forbidden", "");

    assert_eq!(send_request(build_put(0, archive)).0, 201);
    assert_eq!(
        send_request(build_put(1, create_archive("./config.json", &format!("\u{feff}{CONFIG}")))).0,
        200
    );
    assert_error(
        build_put(2, create_archive("config.json", "{}")),
        409,
        "conflict",
        "never change",
    );
    let request = cluster.build_request(2, "GET /v1/pools/chat/files/config.json");
    assert_eq!(request.header("range", "bytes=2-6").send().unwrap().text().unwrap(), "model");
}

#[test]
fn answers_hub_requests_with_commits_and_error_codes() {
    let cluster = start_with_model_directory();
    let version = cluster.get_json(0, "/v1/pools/chat/version");
    let digest = get_text(&version["set_digest"]);
    let model = cluster.get_json(1, "/api/models/mergemesh/chat");
    let commit = get_text(&model["sha"]);
    assert_eq!((commit.len(), &commit[..16]), (40, &digest[..16]));
    let tree =
        cluster.get_json(2, &format!("/api/models/mergemesh/chat/tree/{digest}?expand=False"));
    assert_eq!(
        (&tree[2]["path"], &tree[2]["oid"]),
        (&json!("model.safetensors"), &version["model_hash"])
    );

    let send_head = |path| cluster.build_request(0, &format!("HEAD {path}")).send().unwrap();
    let response = send_head("/mergemesh/chat/resolve/main/config.json");
    assert!(response.url().path().contains(commit), "{}", response.url());
    assert_eq!(response.headers()["x-repo-commit"], commit);
    assert_eq!(response.headers()["content-length"], CONFIG.len().to_string());
    for (path, expected_code) in [
        ("/api/models/mergemesh/absent", "RepoNotFound"),
        ("/mergemesh/absent/resolve/main/config.json", "RevisionNotFound"),
        ("/mergemesh/chat/resolve/absent/config.json", "RevisionNotFound"),
        ("/mergemesh/chat/resolve/main/modeling.py", "EntryNotFound"),
        ("/mergemesh/chat/resolve/main/%0d%0aa:%20%C3%A9", "EntryNotFound"),
        ("/mergemesh/chat/resolve/main/nested/config.json", "EntryNotFound"),
        ("/api/models/mergemesh/chat/tree/main/nested", "EntryNotFound"),
    ] {
        assert_eq!(send_head(path).headers()["x-error-code"], expected_code, "{path}");
    }
    let request =
        cluster.build_anonymous_request(0, "GET /mergemesh/chat/resolve/main/config.json");
    assert_hub_error(request, 401, "unauthenticated", "Bearer");
}

#[test]
fn refuses_a_delta_of_zeros_through_http_and_offline() {
    let cluster = TestCluster::start_with_pool();
    let request = cluster.build_request(0, "POST /v1/pools/chat/contributions");
    assert_error(request.body(create_checkpoint(-0.0)), 422, "invalid_payload", "is zero");
    cluster.write_checkpoint("zeros.safetensors", 0.0);
    let merge = "merge --base base.safetensors --strategy average --output out zeros.safetensors";
    assert_command_fails(&mut cluster.build_command(merge), "is zero");
}

#[test]
fn finds_a_commit_that_only_other_nodes_have_published() {
    let cluster = start_with_model_directory();
    write_model(&cluster, "first", 0.0, 0.5);
    write_model(&cluster, "second", 0.0, 0.25);
    cluster.run_json("push chat first --wait fleet");
    let commit = cluster.get_json(0, "/api/models/mergemesh/chat")["sha"].clone();
    cluster.run_json("push chat second --wait fleet");
    let TestCluster { process, directory, .. } = cluster;
    drop(process);
    fs::remove_dir_all(directory.path().join("data/node-2")).unwrap();
    let cluster = TestCluster::start_in(directory);
    cluster.wait_for_contribution_count(2);
    let path = format!("/api/models/mergemesh/chat/revision/{}", get_text(&commit));
    assert_eq!(cluster.get_json(2, &path)["sha"], commit);
}

#[test]
fn stops_watching_when_the_reader_exits() {
    let cluster = TestCluster::start_with_pool();
    let mut command = cluster.build_command("watch chat");
    let mut process = Process(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut line = String::new();
    BufReader::new(process.0.stdout.take().unwrap()).read_line(&mut line).unwrap();
    let version = cluster.get_json(0, "/v1/pools/chat/version");
    assert!(line.starts_with(get_text(&version["set_digest"])), "{line}");
    wait_until_equal(|| process.0.try_wait().unwrap().and_then(|status| status.code()), Some(0));
}
