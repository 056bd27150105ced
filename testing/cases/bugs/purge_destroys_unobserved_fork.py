"""A purge destroys a fork that the other side of a partition has acknowledged later, and that it has not observed.

Promise: a fork is as durable as a push, and stays whole when its source is purged. A purge frees only the writes
that it has observed, and spares the others.
Trigger: 6 nodes are split in halves. On the first side, an admin forks the pool `sum` as `trial`, and purges
`trial` again. Afterwards, on the second side, an admin forks `sum` as `trial`, and purges the source. The partition
heals.
Expected: `trial` is served, or is listed as deleted and can be restored.
With the bug: `trial` is in no listing, `pool restore` fails, and no node has its delta.
Control: the first side's fork has another name.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6, node_flags=["--checkpoint-interval=1"]) as cluster:
        start_cluster(cluster)
        payload_hash = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")["payload_hash"]
        cluster.isolate_nodes([0, 1, 2])
        time.sleep(10)
        name = "other" if is_control else "trial"
        cluster.run_checked([0], "pool", "fork", "sum", name)
        cluster.run_checked([0], "pool", "delete", name, "--purge")
        fork = cluster.run_checked([3], "pool", "fork", "sum", "trial")
        assert not fork["duplicate"], f"the second side had the fork already: {fork}"
        cluster.run_checked([3], "pool", "delete", "sum", "--purge")
        assert wait_until(lambda: cluster.get_markers(3, "trial") == [1]), "the second side does not serve its fork"
        cluster.block_pairs([])
        is_healed = wait_until(lambda: cluster.get_markers(0) == "pool_not_found", 60)
        assert is_healed, "the partition has not healed"
        time.sleep(8)
        if all(cluster.get_markers(node, "trial") == [1] for node in cluster.nodes):
            return []
        print(cluster.run_checked([3], "pool", "list"), cluster.run_checked([3], "pool", "list", "--deleted"))
        code, result = cluster.run_command([3], "pool", "restore", "trial")
        if not code and wait_until(lambda: cluster.get_markers(3, "trial") == [1]):
            return []
        path = f"/v1/payloads/{payload_hash}"
        holders = [node for node in cluster.nodes if cluster.send_request(node, "HEAD", path).status == 200]
        return [f"the restore gives {result}; nodes with the delta: {holders}"]


run_case(__doc__, find_faults)
