"""One failed read of `members`, `payloads/packed` or `records.log` at the start makes the node exit. Needs strace.

docs/internals/disk-format.md: if such a file is damaged, "the node joins through its seeds", or it is "fetched again from
peers".
Trigger: the first read of the file gives EIO, as a bad sector does.
Expected: the node starts, and serves the pool.
With the bug: it exits with "cannot open --data-dir ...: Input/output error", which does not name the file.
`--control` runs the node under strace without the error.
"""

from storage_support import *


def check_start(is_control):
    with DiskCluster(4) as cluster:
        start_cluster(cluster)
        cluster.push_delta(0, 3)
        cluster.wait_for_markers(cluster.nodes, [3])
        directory, node_command, failure_count = cluster.get_data_directory(0), cluster.processes[0].args, 0
        assert wait_until((directory / "members").exists)
        for name in ("members", "payloads/packed", "records.log"):
            cluster.kill_nodes([0])
            injection = [] if is_control else ["-e", "inject=read,pread64:error=EIO:when=1"]
            with open(cluster.directory / "node-0.log", "ab") as log:
                # Without -f, only the main thread is traced, which opens the data directory.
                command = ["strace", "-D", "-qq", "-o", "/dev/null", "-P", directory / name, *injection, *node_command]
                process = cluster.processes[0] = subprocess.Popen(command, stdout=log, stderr=log)
            wait_until(lambda: process.poll() is not None or cluster.get_markers(0) == [3], 40)
            is_served = cluster.get_markers(0) == [3]
            print(
                f"{name}: "
                + ("served" if is_served else f"exit status {process.poll()}, {cluster.read_log(0).splitlines()[-1]}")
            )
            failure_count += not is_served
        return failure_count > 0


run_check(check_start)
