"""Equal disks fill together, so a region has no ready node, and its load balancer passes neither reads nor the remedy.

Promises: a node serves its last complete version, and docs/internals/promises.md, 38 ("A pool that a node cannot merge
affects no other pool"), through the Service of deploy/kubernetes.yaml, which routes only to ready pods.
Trigger: the 4 nodes of one region have equal disks, and the 3 of another have larger ones. Teams push to the pool `lab`
until a payload no longer fits into the smaller disks. Clients of the region use only the nodes whose `/readyz` is 200.
Expected: a client still reads the healthy pool `sum`, and can send the retraction that frees space.
With the bug: no node of the region is ready, although each answers both requests when it is addressed directly.
Control: one node of the region has a large disk.
"""

from leads_support import *

SMALL_NODES, ELEMENT_COUNT, PUSH_COUNT = [0, 2, 4, 6], MIB, 16


def find_violations(is_control):
    with FaultCluster(7) as cluster:
        for node in SMALL_NODES[int(is_control) :]:
            cluster.mount_disk(node, "tmpfs", 64)
        start_cluster(cluster)
        cluster.push_delta(0, 1)
        create_body = lambda seed: create_random_tensors(seed, {"weight": ELEMENT_COUNT})
        cluster.send_write(1, "PUT", "/v1/pools/lab?strategy=average", create_body(0))
        push_path = "/v1/pools/lab/contributions?force=true"
        pushes = [cluster.send_write(1, "POST", push_path, create_body(1 + index)) for index in range(PUSH_COUNT)]
        list_endpoints = lambda: list(filter(cluster.is_ready, SMALL_NODES))
        if not wait_until(lambda: not list_endpoints(), 40, 0.5) or wait_until(list_endpoints, 20, 0.5):
            print("ready nodes of the region:", list_endpoints())
            return []
        violation = f"no node of the region is ready: {set(map(cluster.get_readiness, SMALL_NODES))}"
        print("a direct read of `sum` gives", cluster.get_markers(0))
        for push in pushes[2:]:
            cluster.retract_contribution(0, push["contribution_id"], "lab")
        print("ready after direct retractions:", wait_until(list_endpoints, 40, 0.5))
        return [violation]


run_case(find_violations)
