"""A purge still destroys an unobserved fork, if its own side has replaced the fork's contribution first.

Promise: "A purge spares a concurrent fork of the same version" (CHANGELOG.md). A fork is as durable as a push, and
stays whole when its source is purged.
Trigger: 6 nodes are split in halves. On the first side, an admin forks `sum` as `trial`, pushes a successor to its
slot, and purges `trial`. Afterwards, on the second side, an admin forks `sum` as `trial`, and purges the source.
The partition heals.
Expected: `trial` is served, or is listed as deleted and can be restored with the second side's delta.
With the bug: `trial` is in no listing, `pool restore --allow-missing` fails, and no node has the delta.
Control: the first side pushes to another slot.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6, node_flags=["--checkpoint-interval=1"]) as cluster:
        start_cluster(cluster)
        payload_hash = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")["payload_hash"]
        cluster.isolate_nodes([0, 1, 2])
        time.sleep(10)
        cluster.run_checked([0], "pool", "fork", "sum", "trial")
        cluster.run_checked([0], "push", "trial", cluster.write_delta(4), "--slot", "other" if is_control else "math")
        cluster.run_checked([0], "pool", "delete", "trial", "--purge")
        fork = cluster.run_checked([3], "pool", "fork", "sum", "trial")
        assert not fork["duplicate"], f"the second side had the fork already: {fork}"
        cluster.run_checked([3], "pool", "delete", "sum", "--purge")
        assert wait_until(lambda: cluster.get_markers(3, "trial") == [1]), "the second side does not serve its fork"
        cluster.block_pairs([])
        assert wait_until(lambda: cluster.get_markers(0) == "pool_not_found", 60), "the partition has not healed"
        time.sleep(8)
        if all(cluster.get_markers(node, "trial") == [1] for node in cluster.nodes):
            return []
        print(cluster.run_checked([3], "pool", "list"), cluster.run_checked([3], "pool", "list", "--deleted"))
        code, result = cluster.run_command([3], "pool", "restore", "trial", "--allow-missing")
        if not code and wait_until(lambda: cluster.get_markers(3, "trial") == [1], 75):
            return []
        path = f"/v1/payloads/{payload_hash}"
        holders = [node for node in cluster.nodes if cluster.send_request(node, "HEAD", path).status == 200]
        served = cluster.get_markers(3, "trial")
        return [f"the restore gives {result}; served: {served}; nodes with the delta: {holders}"]


run_case(__doc__, find_faults)
