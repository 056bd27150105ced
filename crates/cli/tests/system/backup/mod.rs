//! `backup create` and `backup restore`.

mod busy_node;
mod damage;
mod formats;
mod keys;
mod overlap;

use std::{
    fs,
    net::{TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use mergemesh_store::{BackupSource, SourceBlob};
use mergemesh_types::Hash;
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::*;

/// A backup's location, and the environment that it needs.
struct Backup {
    location: String,
    variables: Vec<(&'static str, String)>,
}

impl Backup {
    fn for_directory(directory: &Path) -> Self {
        Self { location: directory.join("backup").display().to_string(), variables: Vec::new() }
    }

    fn build_command(&self, directory: &Path, arguments: &str) -> Command {
        let arguments = format!("backup {arguments} {} --json", self.location);
        let mut command = build_command(directory, &arguments);
        command.envs(self.variables.clone());
        command
    }

    /// Returns the result and the warnings of a command that must succeed.
    #[track_caller]
    fn run_with_warnings(&self, directory: &Path, arguments: &str) -> (Value, String) {
        let output = self.build_command(directory, arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{stderr}");
        assert!(stderr.contains("later retractions may be missing"), "{stderr}");
        (serde_json::from_slice(&output.stdout).unwrap(), stderr.into_owned())
    }

    #[track_caller]
    fn run_json(&self, directory: &Path, arguments: &str) -> Value {
        self.run_with_warnings(directory, arguments).0
    }

    fn spawn_command(&self, directory: &Path, arguments: &str) -> Process {
        Process(self.build_command(directory, arguments).stdout(Stdio::null()).spawn().unwrap())
    }

    /// Restores into a temporary directory without a loss, and returns the payloads and the record count.
    #[track_caller]
    fn restore_payloads(&self) -> (Vec<Hash>, Value) {
        let directory = tempfile::tempdir().unwrap();
        let (result, warnings) =
            self.run_with_warnings(directory.path(), "restore --data-dir node");
        assert!(!warnings.contains("missing or corrupt"), "{warnings}");
        (list_payloads(&directory.path().join("node")), result["record_count"].clone())
    }

    fn find_object(&self, stored_hash: &Hash) -> PathBuf {
        let has_hash = |path: &PathBuf| {
            path.file_stem().unwrap().to_string_lossy().starts_with(&stored_hash.to_string())
        };
        self.list_objects().into_iter().find(has_hash).unwrap()
    }

    fn create_from(&self, cluster: &TestCluster) -> Value {
        self.run_json(cluster.directory.path(), "create --data-dir data/node-0")
    }

    fn list_objects(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(Path::new(&self.location).join("objects")).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }
}

const CREATE: &str = "create --data-dir data/node-0";

fn list_blobs(data_directory: &Path) -> Vec<SourceBlob> {
    BackupSource(data_directory.into()).list_blobs().unwrap().complete
}

fn list_payloads(data_directory: &Path) -> Vec<Hash> {
    let hashes = list_blobs(data_directory).into_iter().map(|file| file.blob.get_payload().hash);
    Vec::from_iter(std::collections::BTreeSet::from_iter(hashes))
}

/// A payload's file at a node.
struct PayloadFile {
    blob: mergemesh_types::StoredBlob,
    path: PathBuf,
}

impl PayloadFile {
    /// Waits until the node has the final file.
    fn find_file(cluster: &TestCluster, node_index: usize, payload_hash: &Hash) -> Self {
        let directory = cluster.get_path(&format!("data/node-{node_index}"));
        wait_until_equal(|| list_payloads(&directory).contains(payload_hash), true);
        let mut blobs = list_blobs(&directory).into_iter().map(|file| file.blob);
        let blob = blobs.find(|blob| blob.get_payload().hash == *payload_hash).unwrap();
        let mut entries = fs::read_dir(directory.join("payloads")).unwrap().map(Result::unwrap);
        let entry =
            entries.find(|it| it.file_name().to_string_lossy().starts_with(&blob.hash.to_string()));
        Self { blob, path: entry.unwrap().path() }
    }

    fn hide_file(&self) {
        fs::rename(&self.path, self.path.with_file_name(self.blob.hash.to_string())).unwrap();
    }

    fn reveal_file(&self) {
        fs::rename(self.path.with_file_name(self.blob.hash.to_string()), &self.path).unwrap();
    }
}

/// Pushes random values, which are too large to be packed, and returns the file at node 0.
fn push_random_delta(cluster: &TestCluster, pool: &str, flags: &str) -> PayloadFile {
    let values = Vec::from_iter((0..WEIGHT_SHAPE.iter().product()).map(|_| rand::random::<f32>()));
    let delta = serialize_tensors(&[("weight", &WEIGHT_SHAPE, &values)]);
    fs::write(cluster.get_path("delta.safetensors"), delta).unwrap();
    let result =
        cluster.run_json(&format!("push {pool} delta.safetensors --force --wait fleet {flags}"));
    PayloadFile::find_file(cluster, 0, &get_text(&result["payload_hash"]).parse().unwrap())
}

fn flip_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Stops the cluster, deletes its files, and returns a new directory that has only its key.
fn destroy_cluster(cluster: TestCluster) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("data")).unwrap();
    let key_path = directory.path().join("data/cluster.key");
    fs::copy(cluster.get_path("data/cluster.key"), key_path).unwrap();
    directory
}

fn read_fleet_state(cluster: &TestCluster) -> Value {
    let hash_model = |version: &str| {
        let flags =
            if version == "latest" { String::new() } else { format!("--version {version}") };
        let result = cluster.run_json(&format!("pull chat {flags} --output {version}.safetensors"));
        let bytes = fs::read(cluster.get_path(&format!("{version}.safetensors"))).unwrap();
        json!([get_text(&result["set_digest"]), Hash::hash_bytes(&bytes)])
    };
    json!({
        "fleet_id": get_text(&cluster.run_json("status")["fleet_id"]),
        "models": (["latest", "paper", "production"].map(hash_model)),
        "pins": cluster.run_json("pins chat"),
        "channels": cluster.run_json("channels chat"),
        "slot": get_text(&cluster.get_json(0, "/v1/pools/chat/head?slot=run")["head"]),
    })
}

fn check_recovery(backup: &Backup) {
    let cluster = TestCluster::start_with_pool();
    let push_to_slot = |value| {
        cluster.write_checkpoint("delta.safetensors", value);
        cluster.run_json("push chat delta.safetensors --slot run --wait fleet")
    };
    let replaced_id = push_to_slot(2.0)["contribution_id"].clone();
    cluster.run_json("pin chat paper");
    push_to_slot(3.0);
    cluster.run_json("promote chat production");
    cluster.push_as_team("vision", 4.0, "");
    let retracted_id = cluster.push_as_team("speech", 5.0, "");
    // Its base exceeds one part of an upload.
    let values = Vec::from_iter((0..5_000_000).map(|_| rand::random::<f32>()));
    let large_base = serialize_tensors(&[("weight", &[values.len()], &values)]);
    fs::write(cluster.get_path("large.safetensors"), large_base).unwrap();
    cluster.run_json("pool create large --base large.safetensors --strategy average");
    cluster.run_json("pull large --output large-before.safetensors");
    let large_model = fs::read(cluster.get_path("large-before.safetensors")).unwrap();
    let first = backup.create_from(&cluster);
    cluster.run_json(&format!("retract chat {retracted_id} --wait fleet"));
    let second = backup.create_from(&cluster);
    assert_eq!(second["copied_bytes"], 0);
    assert_eq!(second["file_count"], first["file_count"].as_u64().unwrap() - 1);
    let expected_state = read_fleet_state(&cluster);

    let directory = destroy_cluster(cluster);
    backup.run_json(directory.path(), "restore --data-dir data/node-0");
    let cluster = TestCluster::start_in(directory);
    cluster.wait_for_contribution_count(2);
    assert_eq!(read_fleet_state(&cluster), expected_state);
    cluster.run_json("pull large --output large-after.safetensors");
    assert!(fs::read(cluster.get_path("large-after.safetensors")).unwrap() == large_model);
    for (id, state) in [(retracted_id.as_str(), "retracted"), (get_text(&replaced_id), "replaced")]
    {
        let path = format!("/v1/pools/chat/contributions/{id}");
        assert_eq!(cluster.get_json(1, &path)["state"], state);
    }
    cluster.push_as_team("speech", 6.0, "");
    cluster.wait_for_contribution_count(3);
}

#[test]
fn a_destroyed_fleet_is_restored_from_a_directory() {
    check_recovery(&Backup::for_directory(tempfile::tempdir().unwrap().path()));
}

#[test]
#[ignore = "needs SeaweedFS's `weed` in PATH; scripts/test runs it"]
fn a_destroyed_fleet_is_restored_from_s3_and_overlapping_runs_are_safe() {
    let directory = tempfile::tempdir().unwrap();
    let identity = json!({
        "name": "test", "actions": ["Admin", "Read", "List", "Write"],
        "credentials": [{"accessKey": "test-id", "secretKey": "test-secret"}],
    });
    fs::write(directory.path().join("s3.json"), json!({"identities": [identity]}).to_string())
        .unwrap();
    let listeners = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
    let mut command = Command::new("weed");
    command
        .args("server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false".split(' '));
    command.args("-s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock".split(' '));
    command.args("-filer.localSocket=filer.sock -master.volumeSizeLimitMB=64".split(' '));
    command.args(["-volume.max=32", "-volume.minFreeSpace=0"]);
    for (name, pair) in ["s3", "filer", "master", "volume"].iter().zip(ports.chunks(2)) {
        command
            .args([format!("-{name}.port={}", pair[0]), format!("-{name}.port.grpc={}", pair[1])]);
    }
    let mut server =
        Process(command.current_dir(&directory).stderr(Stdio::null()).spawn().unwrap());
    let bucket_url = format!("http://127.0.0.1:{}/buckets/backups/", ports[2]);
    let create_bucket = || create_http_client().post(&bucket_url).send();
    wait_until_equal(|| create_bucket().is_ok_and(|it| it.status().is_success()), true);
    wait_until_equal(|| TcpStream::connect(("127.0.0.1", ports[0])).is_ok(), true);
    let variables = vec![
        ("AWS_ENDPOINT", format!("http://127.0.0.1:{}", ports[0])),
        ("AWS_ALLOW_HTTP", "true".to_owned()),
        ("AWS_ACCESS_KEY_ID", "test-id".to_owned()),
        ("AWS_SECRET_ACCESS_KEY", "test-secret".to_owned()),
    ];
    let open_backup = |prefix| Backup {
        location: format!("s3://backups/{prefix}"),
        variables: variables.clone(),
    };
    let has_object = |key: &str| {
        create_http_client().get(format!("{bucket_url}{key}")).send().unwrap().status().is_success()
    };
    check_recovery(&open_backup("fleet~é"));
    assert!(has_object("fleet~é/manifest"));
    overlap::check_overlapping_runs(&open_backup("overlap"), || has_object("overlap/create.lease"));
    server.stop(Signal::KILL);
}

#[test]
fn a_restored_node_takes_a_later_retraction_from_the_survivors() {
    let mut cluster = TestCluster::start_with_pool();
    let id = cluster.push_as_team("vision", 2.0, "");
    let backup = Backup::for_directory(cluster.directory.path());
    backup.create_from(&cluster);
    cluster.run_json(&format!("retract chat {id} --wait fleet"));
    cluster.process.stop(Signal::TERM);
    let (directory, arguments) = (cluster.directory, "restore --data-dir data/node-0");
    assert_command_fails(&mut backup.build_command(directory.path(), arguments), "not empty");
    fs::remove_dir_all(directory.path().join("data/node-0")).unwrap();
    backup.run_json(directory.path(), arguments);
    let cluster = TestCluster::start_in(directory);
    cluster.wait_for_contribution_count(0);
}

#[test]
fn a_new_fleet_has_another_identity_and_refuses_the_original_key() {
    let original = TestCluster::start_with_pool();
    original.push_as_team("vision", 2.0, "");
    let (root, directory) = (original.directory.path(), tempfile::tempdir().unwrap());
    let backup = Backup::for_directory(root);
    backup.create_from(&original);
    let arguments =
        "restore --data-dir data/node-0 --as-new-fleet --cluster-key-file data/cluster.key";
    let mut command = backup.build_command(root, &arguments.replace("data/node-0", "copy"));
    assert_command_fails(&mut command, "a key of the original fleet");
    fs::create_dir(directory.path().join("data")).unwrap();
    let key_path = directory.path().join("data/cluster.key");
    mergemesh_auth::ClusterKey::generate().write_file(&key_path).unwrap();
    backup.run_json(directory.path(), arguments);
    let mut copy = TestCluster::start_in(directory);
    copy.wait_for_contribution_count(1);
    copy.push_as_team("speech", 3.0, "");
    assert_ne!(copy.run_json("status")["fleet_id"], original.run_json("status")["fleet_id"]);
    let mut command = backup.build_command(copy.directory.path(), "create --data-dir data/node-0");
    assert_command_fails(&mut command, "a backup of another fleet");
    copy.process.stop(Signal::TERM);
    fs::rename(copy.get_path("data/node-0"), original.get_path("solo")).unwrap();
    let arguments = format!("{} --cluster-key-file data/cluster.key", crate::node::NODE_COMMAND);
    assert_command_fails(&mut original.build_command(&arguments), "as in a test of a backup");
    original.wait_for_contribution_count(1);
}

#[test]
fn a_backup_deletes_retracted_payloads_detects_corruption_and_survives_a_failed_update() {
    let mut cluster = TestCluster::start_with_pool();
    let backup = Backup::for_directory(cluster.directory.path());
    let root = &cluster.get_path("");
    let id = cluster.push_as_team("vision", 2.0, "");
    backup.create_from(&cluster);
    let object_count = backup.list_objects().len();
    cluster.run_json(&format!("retract chat {id} --wait fleet"));
    let expected = backup.create_from(&cluster);
    assert_eq!(backup.list_objects().len(), object_count - 1);

    let objects = backup.list_objects();
    let base_path = objects.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(base_path).unwrap();
    bytes[100] ^= 1;
    fs::write(base_path, bytes).unwrap();
    assert_command_fails(
        &mut backup.build_command(root, "restore --data-dir corrupt"),
        "of pool chat",
    );
    assert_eq!(list_payloads(&root.join("corrupt")), []);
    let base_size = base_path.metadata().unwrap().len();
    let repaired = backup.run_json(root, "create --data-dir data/node-0 --verify-all");
    assert_eq!(repaired["copied_bytes"], base_size);

    cluster.push_as_team("speech", 3.0, "");
    cluster.process.stop(Signal::TERM);
    fs::remove_dir_all(root.join("data/node-0/payloads")).unwrap();
    fs::create_dir(root.join("data/node-0/payloads")).unwrap();
    let arguments = "create --data-dir data/node-0 --retry-timeout 0s";
    assert_command_fails(&mut backup.build_command(root, arguments), "lacks the payload");
    let restored = backup.run_json(root, "restore --data-dir restored");
    assert_eq!(restored["record_count"], expected["record_count"]);
}

#[test]
fn a_node_refuses_the_directory_of_a_failed_restore_until_the_restore_is_repeated() {
    let cluster = TestCluster::start_with_pool();
    cluster.push_as_team("vision", 2.0, "");
    let backup_directory = tempfile::tempdir().unwrap();
    let backup = Backup::for_directory(backup_directory.path());
    backup.create_from(&cluster);
    let directory = destroy_cluster(cluster);
    let (root, arguments) = (directory.path(), "restore --data-dir solo");
    let node_arguments =
        format!("{} --cluster-key-file data/cluster.key", crate::node::NODE_COMMAND);
    fs::remove_dir_all(Path::new(&backup.location).join("record-copies")).unwrap();
    for object_path in backup.list_objects() {
        // A loop of symbolic links gives a read error, which is no evidence of a loss.
        fs::rename(&object_path, root.join("object")).unwrap();
        std::os::unix::fs::symlink(&object_path, &object_path).unwrap();
        assert_command_fails(&mut backup.build_command(root, arguments), "symbolic links");
        assert_command_fails(&mut build_command(root, &node_arguments), "`backup restore` into it");
        fs::rename(root.join("object"), &object_path).unwrap();
    }
    fs::write(root.join("solo/notes.txt"), "unrelated").unwrap();
    assert_command_fails(&mut backup.build_command(root, arguments), "not empty");
    fs::remove_file(root.join("solo/notes.txt")).unwrap();
    backup.run_json(root, arguments);
    assert_command_fails(&mut backup.build_command(root, arguments), "not empty");
    fs::rename(root.join("solo"), root.join("data/node-0")).unwrap();
    TestCluster::start_in(directory).wait_for_contribution_count(1);
}

#[test]
fn a_purged_pool_stays_in_the_backup_until_it_is_pruned_and_returns_to_its_fleet() {
    let mut cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    cluster.write_checkpoint("delta.safetensors", 2.0);
    cluster.run_json("push chat delta.safetensors --slot run --wait fleet");
    cluster.run_json("pin chat paper");
    cluster.push_as_team("vision", 3.0, "");
    cluster.run_json("promote chat production");
    let retracted_id = cluster.push_as_team("speech", 4.0, "");
    let file_count = backup.create_from(&cluster)["file_count"].as_u64().unwrap();
    cluster.run_json("pool fork chat copy --wait");
    cluster.run_json("pool delete copy --purge");
    cluster.run_json(&format!("retract chat {retracted_id} --wait fleet"));
    let expected_state = read_fleet_state(&cluster);
    cluster.run_json("pool delete chat --purge");
    for _ in 0..2 {
        // The retracted payload is live in the purged fork.
        let (result, warnings) = backup.run_with_warnings(root, CREATE);
        assert_eq!(result["file_count"], file_count);
        assert!(warnings.contains("which another pool has retracted"), "{warnings}");
    }
    let output = backup.build_command(root, "create --data-dir data/node-0").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("of deleted or purged pools"));

    let arguments = "restore --data-dir data/node-3 --restore-pool";
    let mut command = backup.build_command(root, &format!("{arguments} unknown"));
    assert_command_fails(&mut command, "no files of such a deleted pool");
    backup.run_json(root, &format!("{arguments} chat"));
    let pruned = backup.run_json(root, "create --data-dir data/node-0 --prune-deleted-pools");
    assert_eq!(pruned["file_count"], 0);
    assert_eq!(backup.list_objects().len(), 1);

    cluster.process.stop(Signal::TERM);
    let cluster = TestCluster::start_nodes(cluster.directory, 4, &[]);
    cluster.wait_for_contribution_count(2);
    assert_eq!(read_fleet_state(&cluster), expected_state);
}

#[test]
fn a_retraction_deletes_a_payload_unless_a_purged_pool_that_is_not_pruned_had_it_live() {
    let cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    let [first_id, second_id] = [2.0, 3.0].map(|value| cluster.push_as_team("vision", value, ""));
    cluster.run_json("pool fork chat copy --wait");
    cluster.run_json(&format!("retract chat {first_id} --wait fleet"));
    assert_eq!(backup.create_from(&cluster)["file_count"], 3);
    cluster.run_json("pool delete copy --purge");
    assert_eq!(backup.create_from(&cluster)["file_count"], 3);
    assert_eq!(backup.run_json(root, &format!("{CREATE} --prune-deleted-pools"))["file_count"], 2);
    cluster.run_json(&format!("retract chat {second_id} --wait fleet"));
    assert_eq!(backup.create_from(&cluster)["file_count"], 1);
}
