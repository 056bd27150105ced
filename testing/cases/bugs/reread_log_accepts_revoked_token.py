"""A node accepts a revoked token until its next restart, if it has read the revocation from `records.unread-N`.

Promise: S4 and S5 ("A revocation is permanent"), and disk-format.md, "Read errors".
Trigger: an admin token is revoked on all 3 nodes, and the fleet stops. Node 0 starts first, and its record log gives EIO
for the first 10 s. It then reads the log, and the other nodes start. No node has `--whole-fleet-start`.
Expected: every node answers the token with 401.
With the bug: node 0 is ready and accepts it. The token downloads the model, pushes, and purges the pool in the whole fleet.
`--control` traces the same system calls, which don't fail.
"""

from unread_log_support import *


def check_revocation(is_control):
    with RecoveryCluster(3) as cluster:
        start_cluster(cluster)
        token = cluster.create_token("leaked", "admin")
        cluster.run_checked([0], "token", "revoke", token)
        path = "/v1/pools/sum/model"
        list_statuses = lambda: [cluster.send_request(node, "GET", path, token=token).status for node in cluster.nodes]
        assert wait_until(lambda: list_statuses() == [401] * 3), "a node accepts the token before the restart"
        command = cluster.processes[0].args
        cluster.kill_nodes(cluster.nodes, signal.SIGTERM)
        end_read_fault(cluster, 0, restart_with_unreadable_log(cluster, 0, command, is_control))
        cluster.start_nodes([1, 2])
        cluster.wait_until_ready(cluster.nodes)
        if wait_until(lambda: list_statuses() == [401] * 3, 30, 1):
            return False
        print("statuses of a download with the revoked token, after 30 s:", list_statuses())
        print(
            "revocations by node:",
            [cluster.send_request(node, "GET", "/v1/revocations").body for node in (0, 1)],
        )
        for arguments in (
            ["push", "sum", cluster.write_delta(1)],
            ["pool", "delete", "sum", "--purge"],
        ):
            print(
                f"error code of {arguments[:2]}:",
                cluster.run_command([0], *arguments, token=token)[0],
            )
        print("digest at node 1:", cluster.get_digest(1))
        cluster.run_checked([1], "token", "revoke", token)
        time.sleep(3)
        statuses = [cluster.send_request(node, "GET", "/v1/pools", token=token).status for node in cluster.nodes]
        print("statuses after a repeated revocation:", statuses)
        return True


run_check(check_revocation)
