"""`backup create` omits a deleted pool's payload for one passing read error, and exits with 0 without a warning.

Promise: backups.md ("It also has the other retained payloads that the node holds when their turn comes", and "It keeps the
files of deleted and purged pools").
Trigger: a pool is deleted. The operator makes a backup, whose first read of that pool's payload gives EIO, and then purges it.
Expected: `create` repeats the read as it does for a live payload, or names the payload. `--restore-pool` then lacks no file.
With the bug: `create` says nothing, and the restore warns that the backup lacks a file of the pool.
`--control` traces the same system calls, which don't fail.
"""

from procedure_support import *


def check_backup(is_control):
    with BackupCluster(4) as cluster:
        cluster.start_with_pool(nodes=[0, 1, 2])
        payload_hash = cluster.push_input([0], 1, "adapter", "--wait", "fleet")["payload_hash"]
        cluster.run_checked([0], "pool", "delete", "chat")
        (path,) = (cluster.get_data_directory(0) / "payloads").glob(f"*{payload_hash}*")
        fault = "delay_enter=1" if is_control else "error=EIO:when=1"
        tracer = [
            "strace",
            "-qqf",
            "-o/dev/null",
            f"--trace-path={path}",
            "-etrace=pread64",
            f"-einject=pread64:{fault}",
        ]
        creation = subprocess.run([*tracer, *cluster.build_backup_command(0)], capture_output=True, text=True)
        print(f"`backup create` exits with {creation.returncode}: {creation.stderr}")
        if creation.returncode or payload_hash in creation.stderr:
            return []
        cluster.run_checked([0], "pool", "delete", "chat", "--purge")
        list_files = lambda: list((cluster.get_data_directory(0) / "payloads").glob(f"*{payload_hash}*"))
        assert wait_until(lambda: not list_files(), 120, 0.5), "node 0 keeps the payload 120 s after the purge"
        cluster.create_checked_backup(0)
        flags = ["--data-dir", cluster.get_data_directory(3), "--restore-pool", "chat"]
        restoration = cluster.run_client([0], "backup", "restore", cluster.backup_location, *flags)
        assert restoration.returncode == 0, f"`backup restore` failed: {restoration.stderr}"
        return [line for line in restoration.stderr.splitlines() if "the backup lacks" in line]


run_case(check_backup)
