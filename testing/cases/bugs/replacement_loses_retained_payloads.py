"""Replacing every node, one at a time, loses the payloads of pins, of channels' previous versions and of deleted
pools.

Promises: a new node fetches everything before it is ready; the payloads of pins and channels do not expire, and are
evicted only for a write's space; a deleted pool can be restored for 7 days.
Trigger: the three steps of "Replacing a node" for each of 3 nodes, without a fault and with ample disk space.
Expected: `rollback` to the pin and to the channel's previous version, and `pool restore`, succeed as before. A node
that is not ready, or a pending payload in `status --fleet`, also counts as correct, since the procedure then stops.
With the bug: every check of the procedure passes, and all three commands then give `version_gone`. `--control`
restarts each node with its data directory instead.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(3) as cluster:
        cluster.start_with_pool()
        digests = []
        for index in range(3):
            cluster.push_input([0], index, "checkpoint", "--slot", "run", "--wait", "fleet")
            digests.append(cluster.send_request(0, "GET", "/v1/pools/chat/version").body["set_digest"])
            cluster.run_checked([0], *(("pin", "chat", "paper") if index == 0 else ("promote", "chat", "production")))
        cluster.run_checked(
            [0], "pool", "create", "archive", "--base", cluster.inputs.base_path, "--strategy", "average"
        )
        cluster.push_input([0], 3, "checkpoint", "--wait", "fleet", pool="archive")
        cluster.run_checked([0], "pool", "delete", "archive")
        for node in cluster.nodes:
            if is_control:
                cluster.stop_nodes([node])
                cluster.start_nodes([node])
                cluster.wait_until_ready([node])
            else:
                try:
                    cluster.replace_node(node, timeout=30)
                except AssertionError as error:
                    print(f"the procedure stops at node {node}: {error}")
                    return []
            time.sleep(5)  # Leaves time for background transfers.
            print(f"node {node}:", " ".join(cluster.run_client([0], "status", "--fleet").stdout.splitlines()[-1:]))
        commands = [("rollback", "chat", "paper"), ("rollback", "chat", digests[1]), ("pool", "restore", "archive")]
        results = [(command, *cluster.run_command([0], *command)) for command in commands]
        return [f"{' '.join(command)}: {result['error']}" for command, code, result in results if code]


run_case(check_case)
