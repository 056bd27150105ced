"""Three nodes that are restored from backups during a partition become ready, and serve everything that was removed
since.

Promise: a retracted contribution never reappears; restoring a backup is safe.
Trigger: 7 nodes. Nodes 1, 3 and 5 are backed up, and their backups list all 7 members. A delta is retracted, a pool
deleted, a pin removed and a token revoked, and all 7 nodes apply that. The 3 nodes are restored and started while
they cannot reach the other 4. Control: no partition.
Expected: the 3 nodes refuse reads, or serve the current state.
With the bug: after about 7 s they are ready, serve the retracted delta, the deleted pool and the pin, and accept
the token.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(7) as cluster:
        restored_nodes = [1, 3, 5]
        start_cluster(cluster)
        cluster.create_pool(0, "ties")
        leaked_token = cluster.create_token("research", "write")
        cluster.push_file(0, 3)
        bad_id = cluster.push_file(0, 1, "--wait", "fleet")["contribution_id"]
        cluster.run_checked([0], "pin", "sum", "paper")
        assert wait_until(lambda: all(cluster.get_version_markers(node, "paper") == [1, 3] for node in restored_nodes))
        time.sleep(6)  # Covers the background fsyncs.
        cluster.kill_nodes(restored_nodes)
        for node in restored_nodes:
            shutil.copytree(cluster.get_data_directory(node), cluster.directory / f"backup-{node}")
        cluster.start_nodes(restored_nodes)
        cluster.wait_until_ready(cluster.nodes)

        cluster.run_checked([1], "retract", "sum", bad_id, "--wait", "fleet")
        cluster.run_checked([1], "unpin", "sum", "paper")
        cluster.run_checked([1], "pool", "delete", "ties")
        cluster.run_checked([1], "token", "revoke", leaked_token)

        def list_stale_answers(node):
            markers = cluster.get_markers(node)
            answers = {
                "serves retracted delta 1 as latest": isinstance(markers, list) and 1 in markers,
                "serves the removed pin": cluster.get_version_markers(node, "paper") == [1, 3],
                "serves the deleted pool": cluster.get_markers(node, "ties") == [],
                "accepts the revoked token": cluster.send_request(
                    node, "GET", "/v1/pools/sum/model", token=leaked_token
                ).status
                == 200,
            }
            return [
                f"node {node} (ready: {cluster.is_ready(node)}) {text}"
                for text, is_stale in answers.items()
                if is_stale
            ]

        assert wait_until(lambda: not any(map(list_stale_answers, cluster.nodes))), (
            "the removals did not reach every node"
        )
        cluster.kill_nodes(restored_nodes)
        for node in restored_nodes:
            cluster.wipe_node(node)
            (cluster.directory / f"backup-{node}").rename(cluster.get_data_directory(node))
        if not is_control:
            cluster.isolate_nodes(restored_nodes)
        start_time = get_time()
        cluster.start_nodes(restored_nodes)
        is_ready = wait_until(lambda: all(map(cluster.is_ready, restored_nodes)), 30)
        print(f"restored nodes ready: {bool(is_ready)} after {get_time() - start_time:.1f} s")
        return [answer for node in restored_nodes for answer in list_stale_answers(node)]


run_case(__doc__, find_faults)
