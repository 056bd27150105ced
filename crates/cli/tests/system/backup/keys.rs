//! Backups across changes of the cluster key.

use mergemesh_auth::ClusterKey;

use super::*;
use crate::node::{NODE_COMMAND, start_node};

/// Starts and stops a node on `solo`, with a key file that has the keys of `key_paths`.
fn run_node(directory: &Path, key_paths: &[&str], flags: &str) {
    let keys = key_paths.iter().map(|path| fs::read_to_string(directory.join(path)).unwrap());
    fs::write(directory.join("current.key"), String::from_iter(keys)).unwrap();
    let mut command =
        build_command(directory, &format!("{NODE_COMMAND} --cluster-key-file current.key {flags}"));
    assert!(start_node(directory, &mut command).0.stop(Signal::TERM).success());
}

/// Returns a stopped cluster whose node 0 has moved to `solo`, with a backup and the key `other.key`.
fn create_backed_up_directory() -> (TestCluster, Backup) {
    let mut cluster = TestCluster::start_with_pool();
    let backup = Backup::for_directory(cluster.directory.path());
    backup.create_from(&cluster);
    cluster.process.stop(Signal::TERM);
    fs::rename(cluster.get_path("data/node-0"), cluster.get_path("solo")).unwrap();
    ClusterKey::generate().write_file(&cluster.get_path("other.key")).unwrap();
    (cluster, backup)
}

fn format_fingerprint_flag(key_path: &Path) -> String {
    let fingerprint = ClusterKey::read_file(key_path).unwrap().compute_fingerprint();
    format!("--previous-key-fingerprint {fingerprint}")
}

#[test]
fn a_backup_takes_a_directory_whose_key_changed_without_a_rotation_only_if_that_is_confirmed() {
    let (cluster, backup) = create_backed_up_directory();
    let root = cluster.directory.path();
    let flag = format_fingerprint_flag(&root.join("data/cluster.key"));
    run_node(root, &["other.key"], &flag);
    let manifest = fs::read(root.join("backup/manifest")).unwrap();
    assert_command_fails(&mut backup.build_command(root, "create --data-dir solo"), &flag);
    assert_eq!(fs::read(root.join("backup/manifest")).unwrap(), manifest);
    backup.run_json(root, &format!("create --data-dir solo {flag}"));
    let mut command = backup.build_command(root, "create --data-dir data/node-1");
    assert_command_fails(&mut command, "as in a test of a copy");
}

#[test]
fn a_backup_from_a_rotation_that_was_undone_starts_with_the_fleets_key() {
    let (cluster, backup) = create_backed_up_directory();
    let root = cluster.directory.path();
    run_node(root, &["other.key", "data/cluster.key"], "");
    backup.run_json(root, "create --data-dir solo");
    fs::remove_dir_all(root.join("solo")).unwrap();
    backup.run_json(root, "restore --data-dir solo");
    run_node(root, &["data/cluster.key"], &format_fingerprint_flag(&root.join("other.key")));
    backup.run_json(root, "create --data-dir solo");
}
