//! Backups from a node that lacks files, or deletes them meanwhile.

use super::*;

const CREATE_AT_ONCE: &str = "create --data-dir data/node-0 --retry-timeout 0s";

fn has_open_file(process: &Process, path: &Path) -> bool {
    let entries = fs::read_dir(format!("/proc/{}/fd", process.0.id())).unwrap();
    entries.flatten().any(|entry| fs::read_link(entry.path()).is_ok_and(|it| it == path))
}

#[test]
fn the_replaced_payloads_of_pins_and_channels_are_awaited_or_kept() {
    let mut cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    let commands =
        ["pin chat paper", "promote chat production", "promote chat production", "status"];
    let [pinned, earlier, promoted, _] = commands.map(|command| {
        let file = push_random_delta(&cluster, "chat", "--slot run");
        cluster.run_json(command);
        file
    });
    backup.create_from(&cluster);
    let expected = backup.restore_payloads().0;
    cluster.process.stop(Signal::TERM);

    [&pinned, &earlier, &promoted].into_iter().for_each(PayloadFile::hide_file);
    backup.run_json(root, CREATE_AT_ONCE);
    assert_eq!(backup.restore_payloads().0, expected);

    let new_backup = Backup::for_directory(&root.join("new"));
    for (revealed, hidden) in [(&pinned, &promoted), (&promoted, &pinned)] {
        revealed.reveal_file();
        let cause = format!("lacks the payload {} of pool chat", hidden.blob.get_payload().hash);
        assert_command_fails(&mut new_backup.build_command(root, CREATE_AT_ONCE), &cause);
        revealed.hide_file();
    }
    [&pinned, &promoted].into_iter().for_each(PayloadFile::reveal_file);
    let (_, warnings) = new_backup.run_with_warnings(root, CREATE_AT_ONCE);
    assert!(warnings.contains(&earlier.blob.get_payload().hash.to_string()), "{warnings}");
    assert_eq!(new_backup.restore_payloads().0.len(), expected.len() - 1);
}

#[test]
fn only_the_model_of_a_channels_current_version_blocks_a_backup() {
    let mut cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    let [earlier, current] = [(); 2].map(|()| {
        push_random_delta(&cluster, "chat", "");
        cluster.run_json("promote chat production");
        let result = cluster.run_json("pull chat --version production --output model.safetensors");
        PayloadFile::find_file(&cluster, 0, &get_text(&result["model_hash"]).parse().unwrap())
    });
    cluster.process.stop(Signal::TERM);
    [&earlier, &current].into_iter().for_each(PayloadFile::hide_file);
    assert_command_fails(&mut backup.build_command(root, CREATE_AT_ONCE), "lacks the payload");
    current.reveal_file();
    let (_, warnings) = backup.run_with_warnings(root, CREATE_AT_ONCE);
    assert!(warnings.contains("earlier version of a channel"), "{warnings}");
    assert_eq!(backup.restore_payloads().0, list_payloads(&root.join("data/node-0")));
}

#[test]
fn a_run_outlasts_later_records_and_the_deletion_of_files() {
    let mut cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    let (log_path, earlier_log_path) =
        (root.join("data/node-0/records.log"), root.join("earlier.log"));
    let [retained, evicted] = [(); 2].map(|()| push_random_delta(&cluster, "chat", "--slot run"));
    let pending = push_random_delta(&cluster, "chat", "");
    fs::copy(&log_path, &earlier_log_path).unwrap();
    let later = push_random_delta(&cluster, "chat", "--slot run");
    cluster.process.stop(Signal::TERM);
    fs::rename(&log_path, root.join("later.log")).unwrap();
    fs::rename(earlier_log_path, &log_path).unwrap();
    [&retained, &later].into_iter().for_each(PayloadFile::hide_file);
    let expected = list_payloads(&root.join("data/node-0"));
    // The listing has this file, but it cannot be opened.
    std::os::unix::fs::symlink("missing", &retained.path).unwrap();
    pending.hide_file();

    let mut process = backup.spawn_command(root, CREATE);
    wait_until_equal(|| has_open_file(&process, &evicted.path), true);
    fs::rename(root.join("later.log"), log_path).unwrap();
    fs::remove_file(&evicted.path).unwrap();
    pending.reveal_file();
    assert!(process.0.wait().unwrap().success());
    assert_eq!(backup.restore_payloads().0, expected);
}

#[test]
fn a_run_stops_waiting_for_a_payload_that_is_replaced() {
    let cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    let open_file = push_random_delta(&cluster, "chat", "");
    let replaced = push_random_delta(&cluster, "chat", "--slot run");
    // The test controls the files of this copy.
    let copy_files =
        || run_command(Command::new("cp").args(["-aT", "data/node-0", "copy"]).current_dir(root));
    let get_copy =
        |file: &PayloadFile| root.join("copy/payloads").join(file.path.file_name().unwrap());
    copy_files();
    fs::remove_file(get_copy(&replaced)).unwrap();
    let mut process = backup.spawn_command(root, "create --data-dir copy");
    wait_until_equal(|| has_open_file(&process, &get_copy(&open_file)), true);
    let successor = push_random_delta(&cluster, "chat", "--slot run");
    fs::hard_link(&successor.path, get_copy(&successor)).unwrap();
    fs::copy(root.join("data/node-0/records.log"), root.join("later.log")).unwrap();
    fs::rename(root.join("later.log"), root.join("copy/records.log")).unwrap();
    assert!(process.0.wait().unwrap().success());
    assert_eq!(backup.restore_payloads().0, list_payloads(&root.join("copy")));
}

#[test]
fn the_replaced_payload_of_a_fold_is_kept_but_awaited_only_once() {
    let mut cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    let folded = push_random_delta(&cluster, "chat", "--slot run");
    cluster.run_json("pool fork chat round-2 --fold --wait fleet");
    push_random_delta(&cluster, "chat", "--slot run");
    backup.create_from(&cluster);
    cluster.process.stop(Signal::TERM);
    let expected = list_payloads(&root.join("data/node-0"));
    folded.hide_file();
    backup.run_json(root, CREATE_AT_ONCE);
    assert_eq!(backup.restore_payloads().0, expected);

    let new_backup = Backup::for_directory(&root.join("new"));
    let (_, warnings) = new_backup.run_with_warnings(root, CREATE_AT_ONCE);
    assert!(warnings.contains(&folded.blob.get_payload().hash.to_string()), "{warnings}");
    let mut process = new_backup.spawn_command(root, &format!("{CREATE} --retry-timeout 1h"));
    wait_until_equal(|| process.0.try_wait().unwrap().map(|status| status.success()), Some(true));
    folded.reveal_file();
    new_backup.run_json(root, CREATE);
    assert_eq!(new_backup.restore_payloads().0, expected);
}

#[test]
fn the_folded_payloads_of_a_purged_round_stay_until_their_retraction_or_its_pruning() {
    let mut cluster = TestCluster::start_with_pool();
    let (backup, root) = (Backup::for_directory(cluster.directory.path()), &cluster.get_path(""));
    let push_checkpoints = |cluster: &TestCluster| {
        ["--slot first", "--slot second"].map(|flags| push_random_delta(cluster, "chat", flags))
    };
    let folded = push_checkpoints(&cluster);
    cluster.run_json("pool fork chat round-2 --fold --wait fleet");
    push_checkpoints(&cluster);
    backup.create_from(&cluster);
    let hashes = folded.each_ref().map(|file| file.blob.get_payload().hash);
    let retracted_id = mergemesh_types::derive_contribution_id(&hashes[1], 0);
    cluster.run_json("pool delete round-2 --purge");
    cluster.run_json(&format!("retract chat {retracted_id} --wait fleet"));
    cluster.process.stop(Signal::TERM);
    folded[0].hide_file();
    for (flags, expected) in [("", [true, false]), ("--prune-deleted-pools", [false, false])] {
        backup.run_json(root, &format!("{CREATE} {flags}"));
        let (payloads, _) = backup.restore_payloads();
        assert_eq!(hashes.map(|hash| payloads.contains(&hash)), expected, "{flags}");
    }
}
