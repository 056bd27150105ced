"""New nodes never copy a retained file that was unreadable when they asked for it, so a replacement loses it.

Promise: docs/reference/retention.md: a file is "pending until it is copied or has expired, or every member has answered
that it lacks it".
Trigger: a pool is deleted, and all disks but one are lost. The survivor restarts, and reads of one intact payload of that pool
give EIO until 3 empty nodes are ready. 45 s after the fault, the survivor is replaced as in replace-nodes.md.
Expected: the new nodes copy the file once it is readable, and `pool restore` works.
With the bug: nothing is pending, the survivor stops without a warning, and `pool restore` gives `version_gone`.
Control (--control): the reads are traced, and don't fail.
"""

from leads_support import *

NEW_NODES = [1, 2, 3]


def start_paused_node(cluster, node, command):
    """Starts a shell that executes the node's `command` after SIGCONT, so that strace can attach first."""
    with open(cluster.directory / f"node-{node}.log", "ab") as log:
        process = subprocess.Popen(["sh", "-c", 'kill -STOP $$; exec "$@"', "sh", *command], stdout=log, stderr=log)
    cluster.processes[node] = process
    assert wait_until(lambda: "State:\tT" in Path(f"/proc/{process.pid}/status").read_text()), "no SIGSTOP"


def count_pending_files(cluster):
    nodes = cluster.run_checked([0], "status", "--fleet")["nodes"]
    pool_count = sum(pool["pending_count"] for node in nodes for pool in node["pools"] if pool)
    return pool_count + sum(node["deleted_pending_count"] for node in nodes)


def find_violations(is_control):
    with FaultCluster(4) as cluster:
        cluster.inputs = InputFactory(cluster.directory)
        start_cluster(cluster)
        cluster.start_with_pool()
        payload_hash = cluster.push_input([0], 1, "checkpoint", "--wait", "fleet")["payload_hash"]
        cluster.run_checked([0], "pool", "delete", "chat")
        assert wait_until(lambda: cluster.list_unchained_files(0, payload_hash)), "node 0 lacks the payload"
        (path,) = cluster.list_unchained_files(0, payload_hash)
        command = cluster.processes[0].args
        cluster.kill_nodes(cluster.nodes)
        for node in NEW_NODES:
            cluster.wipe_node(node)
        start_paused_node(cluster, 0, [*command, "--whole-fleet-start"])
        # A file under repair has the name FILE_ID.partial.
        file_ids = [part for part in path.name.split(".") if len(part) == 16]
        names = [f"payloads/{path.name}", *(f"payloads/{file_id}.partial" for file_id in file_ids)]
        with cluster.inject_fault([0], "read,pread64", "delay_enter=1" if is_control else "error=EIO", *names):
            cluster.signal_nodes([0], signal.SIGCONT)
            cluster.start_nodes(NEW_NODES)
            wait_until(lambda: all(map(cluster.is_ready, NEW_NODES)), 40)
        time.sleep(45)
        cluster.wait_until_ready(cluster.nodes)
        assert wait_until(lambda: count_pending_files(cluster) == 0, 60, 1), "status --fleet shows pending files"
        print(f"holders 45 s after the fault: {cluster.list_holders(payload_hash)}")
        cluster.stop_nodes([0])
        assert "keep the data directory" not in cluster.read_log(0), "node 0 has warned at its stop"
        cluster.wipe_node(0)
        cluster.start_nodes([0])
        cluster.wait_until_ready(cluster.nodes)
        code, result = cluster.run_command([0], "pool", "restore", "chat")
        return [f"`pool restore` gives {code}: {result['error']['message'][:200]}"] if code else []


run_case(find_violations)
