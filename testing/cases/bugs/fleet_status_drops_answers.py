"""`status --fleet` reports healthy nodes as silent, and omits their pending payloads, once nodes x pools exceeds about
30,000.

Promise: `status --fleet` reports silent, down, lagging and divergent nodes; "Silent: the node did not answer".
Trigger: 32 nodes and 1,100 pools, without any fault. The same product is reached by 600 nodes with 50 pools.
Expected: all nodes are ready.
With the bug: each query lists some nodes as silent, although their /readyz is 200. `--control` creates 800 pools.
"""

from concurrent.futures import ThreadPoolExecutor

from operations import *

NODE_COUNT = 32


def check_case(is_control):
    pool_count = 800 if is_control else 1100
    with OperatedCluster(
        NODE_COUNT, seed_nodes=[0, 1, 2], width=8, node_flags=["--merge-memory", "64", "--checkpoint-interval", "3600"]
    ) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        base = encode_tensors({"weight": np.ones(16, "f4")})
        with ThreadPoolExecutor(4) as executor:
            list(
                executor.map(
                    lambda index: cluster.send_write(
                        index % 4, "PUT", f"/v1/pools/pool-{index}?strategy=average", base
                    ),
                    range(pool_count),
                )
            )
        is_served = lambda node: (
            cluster.send_request(node, "GET", "/metrics").body.count(b"mergemesh_served_digest{") == pool_count
        )
        assert wait_until(lambda: all(map(is_served, cluster.nodes)), 100, 1), "the pools are not served"
        silent_counts = []
        for _ in range(5):
            time.sleep(3)
            silent_counts.append(
                sum(node["state"] == "silent" for node in cluster.run_checked([0], "status", "--fleet")["nodes"])
            )
        cluster.wait_until_ready(cluster.nodes)
        print("silent nodes in 5 queries:", silent_counts)
        return (
            [f"every query lists at least {min(silent_counts)} of {NODE_COUNT} ready nodes as silent"]
            if min(silent_counts)
            else []
        )


run_case(check_case)
