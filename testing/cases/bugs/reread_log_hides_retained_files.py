"""New nodes never copy the retained files and the history of a survivor whose record log was unreadable at its start.

Promise: O4, O5 ("replacing every node in turn loses none") and L14 (a replaced payload is kept for 24 hours).
Trigger: "One node survives" of recover.md. The survivor's record log gives EIO for the first 10 s of its start, and
until the two empty nodes are ready. It then reads the log, and all nodes serve the pool. After 30 s nothing is pending, and
the survivor crashes and is replaced.
Expected: a rollback to an earlier version and an activation of the replaced push succeed.
With the bug: they give `version_not_found` and `version_gone`.
`--control` traces the same system calls, which don't fail.
"""

from unread_log_support import *


def check_retained_files(is_control):
    with RecoveryCluster(3, width=64) as cluster:
        cluster.start_with_pool()
        first = cluster.push_input([0], 1, "adapter", "--slot", "run", "--wait", "fleet")
        first_digest = cluster.get_digest(0, "chat")
        for index in range(2, 6):
            latest = cluster.push_input([0], index, "adapter", "--slot", "run", "--wait", "fleet")
        command = [*cluster.processes[0].args, "--whole-fleet-start"]
        cluster.kill_nodes(cluster.nodes)
        cluster.wipe_node(1)
        cluster.wipe_node(2)
        tracer = restart_with_unreadable_log(cluster, 0, command, is_control)
        cluster.start_nodes([1, 2])
        wait_until(lambda: all(map(cluster.is_ready, cluster.nodes)), 20)
        print("ready during the fault:", list(map(cluster.is_ready, cluster.nodes)))
        end_read_fault(cluster, 0, tracer)
        cluster.wait_for_set(cluster.nodes, {latest["contribution_id"]})
        time.sleep(30)
        cluster.wait_until_ready(cluster.nodes)
        status = json.dumps(cluster.run_checked([1], "status", "--fleet"))
        assert status.count('pending_count": ') == status.count('pending_count": 0'), "a payload is pending"
        cluster.kill_nodes([0])
        cluster.wipe_node(0)
        cluster.start_nodes([0])
        cluster.wait_until_ready(cluster.nodes)
        codes = [
            cluster.run_command([1], "rollback", "chat", first_digest)[0],
            cluster.run_command([1], "activate", "chat", first["contribution_id"])[0],
        ]
        print("error codes of the rollback and the activation:", codes)
        return any(codes)


run_check(check_retained_files)
