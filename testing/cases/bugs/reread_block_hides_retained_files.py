"""After a survivor has read the end of its record log late, a revoked token works and new nodes lack its retained files.

Promise: S5 ("A revocation is permanent"), O4, O5 ("replacing every node in turn loses none") and L14.
Trigger: "One node survives" of recover.md. An earlier start has read only the survivor's first records, so the others are only
in `records.unread-0`. That file gives EIO until all 3 nodes are ready. 30 s after the fault, the survivor is replaced.
Expected: every node refuses the token, and a rollback to an earlier version and an activation of a replaced push succeed.
With the bug: the survivor accepts the token, and the commands give `version_not_found` and `version_gone`.
`--control` traces the same system calls, which don't fail.
"""

from unread_log_support import *


def check_late_records(is_control):
    with RecoveryCluster(3, width=64) as cluster:
        cluster.start_with_pool("first")
        log_path = cluster.get_data_directory(0) / "records.log"
        readable_part = log_path.read_bytes()
        cluster.run_checked([0], "pool", "fork", "first", "chat", "--wait", "fleet")
        first = cluster.push_input([0], 1, "adapter", "--slot", "run", "--wait", "fleet")
        first_digest = cluster.get_digest(0, "chat")
        token = cluster.create_token("leaked", "admin")
        cluster.run_checked([0], "token", "revoke", token)
        for index in range(2, 6):
            latest = cluster.push_input([0], index, "adapter", "--slot", "run", "--wait", "fleet")
        command = [*cluster.processes[0].args, "--whole-fleet-start"]
        cluster.kill_nodes(cluster.nodes)
        cluster.wipe_node(1)
        cluster.wipe_node(2)
        log_path.rename(log_path.with_suffix(".unread-0"))
        log_path.write_bytes(readable_part)
        tracer = restart_with_unreadable_log(cluster, 0, command, is_control, ["records.unread-0"])
        cluster.start_nodes([1, 2])
        cluster.wait_until_ready(cluster.nodes)
        tracer.terminate()
        tracer.wait()
        cluster.wait_for_set(cluster.nodes, {latest["contribution_id"]})
        time.sleep(30)
        cluster.wait_until_ready(cluster.nodes)
        statuses = [cluster.send_request(node, "GET", "/v1/pools", token=token).status for node in cluster.nodes]
        cluster.kill_nodes([0])
        cluster.wipe_node(0)
        cluster.start_nodes([0])
        cluster.wait_until_ready(cluster.nodes)
        codes = [
            cluster.run_command([1], "rollback", "chat", first_digest)[0],
            cluster.run_command([1], "activate", "chat", first["contribution_id"])[0],
        ]
        print(
            "statuses for the revoked token:",
            statuses,
            "; error codes of the rollback and the activation:",
            codes,
        )
        return any(codes) or statuses != [401] * 3


run_check(check_late_records)
