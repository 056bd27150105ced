//! Damaged objects of a backup, damaged files of its node, and files of other programs.

use std::sync::Arc;

use mergemesh_store::{BlobStore, Reserve};
use mergemesh_tensor::chunk::hash_chunk;
use mergemesh_types::{BlobFile, CHUNK_SIZE, StoredBlob};

use super::*;

#[test]
fn a_backup_survives_damage_to_any_one_object() {
    let mut cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    let retained = push_random_delta(&cluster, "chat", "--slot run");
    push_random_delta(&cluster, "chat", "--slot run");
    cluster.process.stop(Signal::TERM);
    backup.run_json(root, CREATE);
    let expected = backup.restore_payloads();
    let find_file = |directory: &str| {
        let mut entries = fs::read_dir(root.join("backup").join(directory)).unwrap();
        entries.next().unwrap().unwrap().path()
    };
    let find_records =
        || root.join("backup/objects").join(find_file("record-copies").file_name().unwrap());
    let cases: [(&dyn Fn() -> PathBuf, usize); 5] = [
        (&|| root.join("backup/manifest"), 0),
        (&|| find_file("manifest-copies"), 0),
        (&find_records, 0),
        (&|| find_file("record-copies"), 0),
        (&|| backup.find_object(&retained.blob.hash), 1),
    ];
    let damages: [fn(&Path); 3] =
        [flip_bit, |path| fs::write(path, "").unwrap(), |path| fs::remove_file(path).unwrap()];
    for (find_path, lost_count) in cases {
        for damage_file in damages {
            damage_file(&find_path());
            let (result, warnings) = backup.run_with_warnings(root, "restore --data-dir restored");
            assert_eq!(result["record_count"], expected.1);
            assert_eq!(list_payloads(&root.join("restored")).len(), expected.0.len() - lost_count);
            assert_eq!(warnings.matches("of pool chat is lost").count(), lost_count, "{warnings}");
            fs::remove_dir_all(root.join("restored")).unwrap();
            backup.run_json(root, &format!("{CREATE} --verify-all"));
            assert_eq!(backup.restore_payloads(), expected);
            assert_eq!(backup.list_objects().len(), expected.0.len() + 1);
        }
    }

    [find_records(), find_file("record-copies")].iter().for_each(|path| flip_bit(path));
    let mut command = backup.build_command(root, "restore --data-dir restored");
    assert_command_fails(&mut command, "has lost all its records");
    assert!(backup.run_with_warnings(root, CREATE).1.contains("list of records"));
    assert_eq!(backup.restore_payloads(), expected);
}

#[test]
fn a_restore_names_a_lost_live_payload_and_a_fleet_starts_with_the_rest() {
    let cluster = TestCluster::start_with_pool();
    let backup_directory = tempfile::tempdir().unwrap();
    let backup = Backup::for_directory(backup_directory.path());
    cluster.push_as_team("vision", 2.0, "");
    let lost = push_random_delta(&cluster, "chat", "");
    cluster.run_json("pool create purged --base base.safetensors --strategy average");
    let purged = push_random_delta(&cluster, "purged", "");
    backup.create_from(&cluster);
    cluster.run_json("pool delete purged --purge");
    fs::remove_file(backup.find_object(&purged.blob.hash)).unwrap();
    let (_, warnings) = backup.run_with_warnings(cluster.directory.path(), CREATE);
    assert!(warnings.contains(&purged.blob.get_payload().hash.to_string()), "{warnings}");

    flip_bit(&backup.find_object(&lost.blob.hash));
    let directory = destroy_cluster(cluster);
    let mut command = backup.build_command(directory.path(), "restore --data-dir data/node-0");
    let payload_hash = lost.blob.get_payload().hash;
    assert_command_fails(&mut command, &format!("the payload {payload_hash} of pool chat"));
    let cluster = TestCluster::start_in(directory);
    let contribution_id = mergemesh_types::derive_contribution_id(&payload_hash, 0);
    cluster.run_json(&format!("retract chat {contribution_id}"));
    cluster.wait_for_contribution_count(1);
}

/// Replaces the file by one with a flipped bit and matching hashes, as an encoder with damaged input writes.
fn make_undecodable(file: &PayloadFile) {
    flip_bit(&file.path);
    let bytes = &fs::read(&file.path).unwrap()[..file.blob.size as usize];
    fs::remove_file(&file.path).unwrap();
    let directory = file.path.parent().unwrap();
    let reserve = Arc::new(Reserve::open(&directory.with_file_name("reserve")).unwrap());
    let (store, _) = BlobStore::open(directory.into(), reserve).unwrap();
    let file =
        BlobFile { blob: StoredBlob { hash: Hash::hash_bytes(bytes), ..file.blob }, file_id: 1 };
    store.create_file(file).unwrap();
    for (chunk, index) in bytes.chunks(CHUNK_SIZE).zip(0..) {
        store.write_chunk(file, index, chunk, &hash_chunk(file.blob.size, index, chunk)).unwrap();
    }
    store.sync_file(file).unwrap();
}

#[test]
fn a_damaged_or_undecodable_file_of_the_node_is_not_copied_and_replaces_nothing() {
    let mut cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    let file = push_random_delta(&cluster, "chat", "");
    assert!(!file.blob.is_canonical());
    cluster.process.stop(Signal::TERM);
    backup.run_json(root, CREATE);
    let new_backup = Backup::for_directory(&root.join("new"));
    let damages: [fn(&PayloadFile); 2] = [
        |file| flip_bit(&file.path),
        |file| {
            flip_bit(&file.path);
            make_undecodable(file);
        },
    ];
    for damage_file in damages {
        damage_file(&file);
        let arguments = format!("{CREATE} --retry-timeout 0s");
        assert_command_fails(&mut new_backup.build_command(root, &arguments), "is unreadable");
        assert_eq!(backup.run_json(root, &arguments)["copied_bytes"], 0);
        assert!(backup.find_object(&file.blob.hash).exists());
    }
}

#[test]
fn a_new_payload_is_decoded_against_the_stored_base_if_the_nodes_is_damaged_or_missing() {
    let mut cluster = TestCluster::start_with_pool();
    let root = &cluster.get_path("");
    let backups = ["first", "second"].map(|name| Backup::for_directory(&root.join(name)));
    backups.iter().for_each(|backup| _ = backup.create_from(&cluster));
    let weights = Vec::from_iter((0..WEIGHT_SHAPE.iter().product()).map(|_| rand::random::<f32>()));
    let checkpoint = serialize_tensors(&[("weight", &WEIGHT_SHAPE, &weights)]);
    fs::write(root.join("checkpoint.safetensors"), checkpoint).unwrap();
    let pushed =
        cluster.run_json("push chat checkpoint.safetensors --checkpoint --force --wait fleet");
    let file =
        PayloadFile::find_file(&cluster, 0, &get_text(&pushed["payload_hash"]).parse().unwrap());
    let base = PayloadFile::find_file(&cluster, 0, &file.blob.get_base().unwrap().hash);
    cluster.process.stop(Signal::TERM);
    let expected = list_payloads(&root.join("data/node-0"));
    let damages: [fn(&PayloadFile); 2] = [|file| flip_bit(&file.path), PayloadFile::hide_file];
    for (backup, damage_file) in backups.iter().zip(damages) {
        damage_file(&base);
        let result = backup.run_json(root, &format!("{CREATE} --retry-timeout 0s"));
        assert_eq!(result["copied_bytes"], file.blob.size);
        assert_eq!(backup.restore_payloads().0, expected);
    }
}

#[test]
fn a_backup_neither_deletes_nor_replaces_a_file_of_another_program() {
    let cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    let foreign_path = root.join("backup/objects").join(Hash::hash_bytes(b"other").to_string());
    fs::create_dir_all(root.join("backup/objects")).unwrap();
    for path in [&foreign_path, &root.join("backup/manifest")] {
        fs::write(path, "other").unwrap();
    }
    assert_command_fails(&mut backup.build_command(root, CREATE), "not a backup's");
    fs::remove_file(root.join("backup/manifest")).unwrap();
    for _ in 0..2 {
        backup.create_from(&cluster);
        assert_eq!(fs::read(&foreign_path).unwrap(), b"other");
    }
}

/// Runs `backup create` while each read of the object at `path` gives EIO.
fn build_faulty_command(cluster: &TestCluster, path: &Path, flags: &str) -> Command {
    let options = format!("-f -P {} -e inject=read,pread64:error=EIO", path.display());
    let arguments = format!("backup {CREATE} backup --retry-timeout 0s --json {flags}");
    cluster.build_traced_command(&options, &arguments)
}

#[test]
fn an_unreadable_object_is_replaced_if_the_node_has_its_payload_and_otherwise_kept() {
    let mut cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    let file = push_random_delta(&cluster, "chat", "");
    cluster.process.stop(Signal::TERM);
    backup.run_json(root, CREATE);
    // The objects become those of an interrupted first run.
    fs::remove_file(root.join("backup/manifest")).unwrap();
    fs::remove_dir_all(root.join("backup/manifest-copies")).unwrap();
    for flags in ["", "--verify-all"] {
        let path = backup.find_object(&file.blob.hash);
        let output = run_command(&mut build_faulty_command(&cluster, &path, flags));
        assert_eq!(serde_json::from_str::<Value>(&output).unwrap()["copied_bytes"], file.blob.size);
        assert!(!path.exists());
    }
    let expected = backup.restore_payloads();
    file.hide_file();
    let path = backup.find_object(&file.blob.hash);
    assert_command_fails(&mut build_faulty_command(&cluster, &path, "--verify-all"), "cannot read");
    assert_eq!(backup.restore_payloads(), expected);
}

#[test]
fn a_backup_names_a_retained_payload_that_it_cannot_read() {
    let mut cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    cluster.run_json("pool create deleted --base base.safetensors --strategy average");
    let retained = push_random_delta(&cluster, "deleted", "");
    cluster.run_json("pool delete deleted");
    cluster.process.stop(Signal::TERM);
    flip_bit(&retained.path);
    let (_, warnings) = backup.run_with_warnings(root, &format!("{CREATE} --retry-timeout 0s"));
    let expected = format!("omits the retained payload {}", retained.blob.get_payload().hash);
    assert!(warnings.contains(&expected), "{warnings}");
}

#[test]
fn the_previous_release_refuses_a_restored_directory_of_a_finalized_fleet() {
    let cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    backup.create_from(&cluster);
    backup.run_json(root, "restore --data-dir restored");
    let read_format = |name: &str| fs::read_to_string(root.join(name).join("format")).unwrap();
    assert!(read_format("restored").ends_with("format 6\n"));
    assert_eq!(read_format("restored"), read_format("data/node-0"));
}
