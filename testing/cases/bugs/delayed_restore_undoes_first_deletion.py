"""A delayed `pool restore` of a pool that was never deleted undoes its later deletion.

Trigger: a proxy holds the request of `pool restore`, whose retry at a node fails with "not deleted". It is
delivered after `pool delete`.
Expected: the pool stays deleted, as it does if it had been deleted and restored once before (--control).
With the bug: every node serves the pool again.
"""

from recovery_support import *


def check_restore(is_control):
    with RecoveryCluster(3) as cluster:
        start_cluster(cluster)
        cluster.push_marker(0, 1)
        if is_control:
            cluster.run_checked([0], "pool", "delete", "sum")
            cluster.run_checked([0], "pool", "restore", "sum")
        held_requests = []
        start_proxy(0, lambda method, path, forward: held_requests.append(forward) if method == "POST" else forward())
        print("restore:", cluster.run_command([PROXY_NODE, 1], "pool", "restore", "sum"))
        cluster.run_checked([1], "pool", "delete", "sum")
        assert wait_until(lambda: all(cluster.get_markers(node) == "pool_not_found" for node in cluster.nodes))
        print("delayed attempts:", [forward().status for forward in held_requests])
        time.sleep(2)
        served = [cluster.get_markers(node) for node in cluster.nodes]
        print("served:", served)
        return served != ["pool_not_found"] * 3


run_check(check_restore)
