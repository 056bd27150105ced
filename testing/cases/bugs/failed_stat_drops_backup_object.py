"""One failed `stat` in a backup's directory makes `backup create` delete the last copy of a purged pool's payload.

Promise: docs/reference/backups.md: a backup "keeps the files of deleted and purged pools".
Trigger: a pool is purged by mistake. During the `backup create` of the recovery, the first `stat` of each thread for one
intact object gives EIO, as on a network file system. No stored byte changes, and the next run has no fault.
Expected: the run retries or fails, and `restore --restore-pool` then recovers the contribution.
With the bug: the run exits with 0, calls the object "missing or corrupt", and deletes it.
Control (--control): the calls are traced, and don't fail.
"""

from procedure_support import *

SYSTEM_CALLS = "statx,newfstatat"


def check_backup(is_control):
    with BackupCluster(3) as cluster:
        cluster.start_with_pool()
        push = cluster.push_input([0], 1, "checkpoint", "--wait", "fleet")
        cluster.create_checked_backup(0)
        payload_directory = cluster.get_data_directory(0) / "payloads"
        (node_path,) = payload_directory.glob(f"*.{push['payload_hash']}.*")
        (object_path,) = (cluster.backup_location / "objects").glob(node_path.name[:64] + "*")
        cluster.run_checked([0], "pool", "delete", "chat", "--purge")
        assert wait_until(lambda: not node_path.exists()), "node 0 has not deleted the purged payload"

        fault = "delay_enter=1" if is_control else "error=EIO:when=1"
        tracer = ["strace", "-qqf", "-o/dev/null", f"-etrace={SYSTEM_CALLS}", f"-einject={SYSTEM_CALLS}:{fault}"]
        command = [*tracer, f"--trace-path={object_path}", *cluster.build_backup_command(0)]
        process = subprocess.run(command, capture_output=True, text=True)
        print(f"`backup create` exits with {process.returncode}: {process.stderr}")
        code, result = cluster.create_backup(0)
        print(f"the next run gives {code or 'success'}, and the object exists: {object_path.exists()}")

        cluster.destroy_all_disks()
        cluster.restore_backup(0, "--restore-pool", "chat")
        cluster.start_nodes(cluster.nodes)
        if wait_until(lambda: cluster.get_served_set(0) == {push["contribution_id"]}, 40, 0.5):
            return []
        return [f"the restored pool lacks its contribution, and serves {cluster.get_served_set(0)}"]


run_case(check_backup)
