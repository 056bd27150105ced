"""One unreadable block in a version history stops that pool on a node that reports ready. Needs strace.

Promise: a node starts despite an unreadable block (CHANGELOG.md), and damage in the history loses only its entries
(disk-format.md).
Trigger: every read of the last history segment of one node gives EIO, as a bad sector does, and the node restarts.
Expected: it serves the pool, and publishes a later push.
With the bug: every merge fails, the pool gives `catching_up` for good, and /readyz stays 200.
Control: the node runs under strace without the error.
"""

from storage_support import *


def check_start(is_control):
    with DiskCluster(4) as cluster:
        start_cluster(cluster)
        cluster.push_delta(0, 3)
        cluster.wait_for_markers(cluster.nodes, [3])
        time.sleep(2)
        directory, node_command = cluster.get_data_directory(0), cluster.processes[0].args
        cluster.kill_nodes([0])
        print([str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file()])
        segment_path = max(path for path in directory.rglob("0*") if len(path.name) == 20 and path.name.isdigit())
        injection = [] if is_control else ["-e", "inject=read,pread64:error=EIO"]
        with open(cluster.directory / "node-0.log", "ab") as log:
            command = ["strace", "-D", "-f", "-qq", "-o", "/dev/null", "-P", segment_path, *injection, *node_command]
            process = cluster.processes[0] = subprocess.Popen(command, stdout=log, stderr=log)
        cluster.push_delta(1, 6)
        wait_until(lambda: process.poll() is not None or cluster.get_markers(0) == [3, 6], 40)
        print("exit status:", process.poll(), "served:", cluster.get_markers(0), "ready:", cluster.is_ready(0))
        print("log:", cluster.send_request(0, "GET", "/v1/pools/sum/log")[:3])
        print("\n".join(cluster.read_log(0).splitlines()[-4:]))
        return cluster.get_markers(0) != [3, 6]


run_check(check_start)
