//! Two runs of `backup create` at one location.

use super::*;

/// `has_lease` returns whether a run holds the location.
pub fn check_overlapping_runs(backup: &Backup, has_lease: impl Fn() -> bool) {
    let mut cluster = TestCluster::start_with_pool();
    let root = &cluster.get_path("");
    backup.create_from(&cluster);
    let file = push_random_delta(&cluster, "chat", "");
    PayloadFile::find_file(&cluster, 1, &file.blob.get_payload().hash);
    cluster.process.stop(Signal::TERM);
    let expected = list_payloads(&root.join("data/node-0"));
    let start_waiting_run = || {
        file.hide_file();
        let process = backup.spawn_command(root, CREATE);
        wait_until_equal(&has_lease, true);
        process
    };

    // A stopped run keeps its lease, as a killed one does. It then finds that another has committed.
    let mut paused = start_waiting_run();
    send_signal(paused.0.id(), Signal::STOP);
    let output = backup.build_command(root, "create --data-dir data/node-1").output().unwrap();
    file.reveal_file();
    send_signal(paused.0.id(), Signal::CONT);
    let warnings = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && warnings.contains("waiting for another"), "{warnings}");
    assert!(paused.0.wait().unwrap().success());
    assert_eq!(backup.restore_payloads().0, expected);
    assert!(!has_lease());

    let processes = [0, 1, 0]
        .map(|it| backup.spawn_command(root, &format!("create --data-dir data/node-{it}")));
    assert!(processes.into_iter().all(|mut process| process.0.wait().unwrap().success()));
    assert_eq!(backup.restore_payloads().0, expected);
}

#[test]
fn overlapping_runs_leave_a_whole_backup_in_a_directory() {
    let directory = tempfile::tempdir().unwrap();
    let lease_path = directory.path().join("backup/create.lease");
    check_overlapping_runs(&Backup::for_directory(directory.path()), || lease_path.exists());
}
