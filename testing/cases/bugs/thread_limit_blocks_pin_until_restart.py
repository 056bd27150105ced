"""The copy of a pinned model panics if it cannot create its threads, and the node never stores the pin.

Promise: docs/internals/promises.md, 13 (every node serves a pin).
Trigger: a model of 64 MiB, which stays in memory, is pinned while RLIMIT_NPROC of node 1 allows one more thread, for 10 s.
Expected: node 1 serves the pin once it can create threads.
With the bug: it answers "still fetching" until a restart.
Control: no limit.
"""

from leads_support import *

NODE, ELEMENT_COUNT, LIMIT_DURATION = 1, 17 << 20, 10


def find_violations(is_control):
    with FaultCluster(3) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.restart_as_user(NODE)
        model = encode_tensors({"weight": np.ones(ELEMENT_COUNT, "f4")})
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", model)
        cluster.send_write(0, "POST", "/v1/pools/lab/contributions", model)
        get_version = lambda node: cluster.send_request(node, "GET", "/v1/pools/lab/version").body
        assert wait_until(lambda: all(get_version(node).get("contribution_count") for node in cluster.nodes), 60)
        time.sleep(3)
        if not is_control:
            cluster.limit_threads(NODE, 1)
        cluster.send_request(0, "PUT", "/v1/pools/lab/pins/release?version=latest")
        time.sleep(LIMIT_DURATION)
        cluster.limit_threads(NODE, 2048)
        cluster.send_request(0, "PUT", "/v1/pools/lab/pins/release?version=latest")
        list_states = lambda: [
            it["state"] for it in cluster.send_request(NODE, "GET", "/v1/pools/lab/pins").body["pins"]
        ]
        return [] if wait_until(lambda: list_states() == ["live"], 60, 1) else [f"node {NODE} has {list_states()}"]


run_case(find_violations)
