"""Empty nodes that start before the nodes with data still publish a part of a pool, if a peer relays its records.

Promise: the first version after a start has every slot that was live then (guarantees.md, U1).
Trigger: a pool has 2,500 contributions, which take 3 anti-entropy responses. The fleet of 12 stops, and only the disk
of node 0 survives. The empty nodes have it as a seed, and start before it.
Expected: the first version of each node has all contributions.
With the bug: nodes publish a part of them.
Control: all nodes start together.
"""

from concurrent.futures import ThreadPoolExecutor

from operations import *

CONTRIBUTION_COUNT, NODE_COUNT = 2500, 12


def check_case(is_control):
    with OperatedCluster(NODE_COUNT, region_count=4, seed_nodes=[0, 1, 2]) as cluster:
        for node in cluster.nodes:
            cluster.mount_small_disk(node, 400)
        cluster.start_nodes([0, 1, 2])
        cluster.wait_until_ready([0, 1, 2])
        encode_value = lambda value: encode_tensors({"weight": np.full(8, value, "f4")})
        cluster.send_write(
            0,
            "PUT",
            "/v1/pools/sum?strategy=task_arithmetic",
            encode_tensors({"weight": np.arange(8, dtype="f4") * 100 - 350}),
        )
        push_delta = lambda index: cluster.send_write(
            0, "POST", "/v1/pools/sum/contributions", encode_value((index + 1) / 4096)
        )
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(push_delta, range(CONTRIBUTION_COUNT)))
        get_count = lambda node: (cluster.send_request(node, "GET", "/v1/pools/sum/version").body or {}).get(
            "contribution_count"
        )
        assert wait_until(lambda: get_count(0) == CONTRIBUTION_COUNT)
        time.sleep(6)
        cluster.kill_nodes(cluster.nodes)
        for node in [1, 2]:
            subprocess.run(["find", cluster.get_data_directory(node), "-mindepth", "1", "-delete"], check=True)
        if not is_control:
            cluster.start_nodes(cluster.nodes[1:])
            cluster.wait_until_ready(cluster.nodes[1:])
        cluster.start_nodes(cluster.nodes)
        assert wait_until(lambda: all(get_count(node) == CONTRIBUTION_COUNT for node in cluster.nodes), 120, 0.5)
        violations = []
        for node in cluster.nodes[1:]:
            versions = cluster.send_request(node, "GET", "/v1/pools/sum/log?limit=1000").body["versions"]
            if (first_count := versions[-1]["contribution_count"]) < CONTRIBUTION_COUNT:
                violations.append(f"node {node} published {first_count} of {CONTRIBUTION_COUNT} contributions first")
        return violations


run_case(check_case)
