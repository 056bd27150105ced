//! A backup of release 3e43869e. `scripts/create_backup_fixture.py` creates the archive.

use super::*;

fn extract_fixture() -> (TempDir, Backup) {
    let directory = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/backup-1.tar.gz");
    run_command(Command::new("tar").args(["-xzf", archive]).current_dir(&directory));
    let backup = Backup::for_directory(directory.path());
    (directory, backup)
}

#[track_caller]
fn wait_for_model(cluster: &TestCluster, path: &str, expected: &Value) {
    let hash_model = || {
        let response = cluster.build_request(1, &format!("GET /v1/pools/{path}")).send().unwrap();
        json!(Hash::hash_bytes(&response.bytes().unwrap()))
    };
    wait_until_equal(hash_model, expected.clone());
}

#[test]
fn a_backup_of_format_1_is_restored_whole_and_continued() {
    let (directory, backup) = extract_fixture();
    let root = &directory.path().to_owned();
    let hashes: Value =
        serde_json::from_slice(&fs::read(root.join("hashes.json")).unwrap()).unwrap();
    let (expected_payloads, object_count) =
        (backup.restore_payloads().0, backup.list_objects().len());
    assert_eq!(expected_payloads.len(), object_count - 1);

    backup.run_json(root, "restore --data-dir data/node-0");
    assert_eq!(backup.run_json(root, CREATE)["copied_bytes"], 0);
    assert_eq!(backup.restore_payloads().0, expected_payloads);
    assert_eq!(backup.list_objects().len(), object_count);

    fs::remove_dir_all(root.join("data/node-0")).unwrap();
    backup.run_json(root, "restore --data-dir data/node-0 --restore-pool purged");
    let cluster = TestCluster::start_in(directory);
    for (path, expected) in hashes.as_object().unwrap() {
        wait_for_model(&cluster, path, expected);
    }
    cluster.run_json("rollback chat paper --wait fleet");
    wait_for_model(&cluster, "chat/model", &hashes["chat/model?version=paper"]);
    for pool in ["chat", "purged"] {
        cluster.run_json(&format!("pool delete {pool} --purge"));
    }
    backup.run_json(root, &format!("{CREATE} --prune-deleted-pools"));
    assert_eq!(backup.list_objects().len(), 1);
}

#[test]
fn a_backup_of_format_1_is_continued_after_damage_to_its_records_or_its_manifest() {
    for is_manifest_damaged in [false, true] {
        let (directory, backup) = extract_fixture();
        let root = directory.path();
        let expected = backup.restore_payloads();
        backup.run_json(root, "restore --data-dir data/node-0");
        let blobs = list_blobs(&root.join("data/node-0"));
        let blob_paths =
            Vec::from_iter(blobs.iter().map(|file| backup.find_object(&file.blob.hash)));
        if is_manifest_damaged {
            fs::write(root.join("backup/manifest"), "").unwrap();
        } else {
            flip_bit(backup.list_objects().iter().find(|it| !blob_paths.contains(it)).unwrap());
        }
        backup.run_json(root, CREATE);
        assert_eq!(backup.restore_payloads().1, expected.1);
        assert!(blob_paths.iter().all(|path| path.exists()));
    }
}
