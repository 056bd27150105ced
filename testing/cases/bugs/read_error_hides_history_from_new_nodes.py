"""A survivor's passing read error makes new nodes skip its version history for good, so a later rollback fails.

Promise: O5 ("An empty node copies retained files and manifests before it is ready, so replacing every node in turn loses
none"), and disk-format.md, "Read errors" (the node "gives up nothing that it may hold").
Trigger: reads of the sole survivor's history segments give EIO until two empty nodes are ready. The fault then ends. After
30 s, with all nodes ready and nothing pending, the survivor crashes and is replaced.
Expected: a pull of an earlier version and a rollback to it succeed, since every node holds its payloads.
With the bug: both give `version_not_found`. No node has logged a warning about the history.
`--sigterm` instead keeps the fault until the survivor has stopped after SIGTERM. It must then log "no peer has copied the
version history", as replace-nodes.md says.
`--control` traces the same system calls, which don't fail.
"""

from recovery_support import *

MAX_FAULT_DURATION, RECOVERY_DURATION = 20, 30


def check_history(is_control):
    with RecoveryCluster(3, width=8) as cluster:
        cluster.start_with_pool()
        digests = []
        for index in range(3):
            cluster.push_input([0], index, "adapter", "--slot", "run", "--wait", "fleet")
            digests.append(cluster.get_digest(0, "chat"))
        cluster.kill_nodes([1, 2])
        cluster.wipe_node(1)
        cluster.wipe_node(2)
        segment_paths = list((cluster.get_data_directory(0) / "history").glob("*/0*"))
        tracer = cluster.inject_fault(0, "read,pread64", "delay_enter=1" if is_control else "error=EIO", segment_paths)
        cluster.start_nodes([1, 2])
        wait_until(lambda: all(map(cluster.is_ready, cluster.nodes)), MAX_FAULT_DURATION)
        if "--sigterm" in sys.argv:
            cluster.kill_nodes([0], signal.SIGTERM)
            if "no peer has copied the version history" in cluster.read_log(0):
                return False
        else:
            tracer.terminate()
            tracer.wait()
            time.sleep(RECOVERY_DURATION)
            cluster.wait_until_ready(cluster.nodes)
            status = json.dumps(cluster.run_checked([1], "status", "--fleet"))
            assert status.count('pending_count": ') == status.count('pending_count": 0'), "a payload is pending"
            cluster.kill_nodes([0])
        cluster.wipe_node(0)
        cluster.start_nodes([0])
        cluster.wait_until_ready(cluster.nodes)
        lines = [line for node in cluster.nodes for line in cluster.read_log(node).splitlines()]
        print("log entries about the history:", [line for line in lines if "history" in line])
        flags = ["--version", digests[0], "--output", cluster.directory / "output"]
        codes = [
            cluster.run_command([1], "pull", "chat", *flags)[0],
            cluster.run_command([1], "rollback", "chat", digests[0])[0],
        ]
        print("error codes of the pull and the rollback:", codes)
        return any(codes)


run_check(check_history)
