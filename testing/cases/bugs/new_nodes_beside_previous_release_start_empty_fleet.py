"""Empty nodes of this release become ready as a new fleet, although their seeds answer with the previous wire version.

Promises: "The upgraded nodes are not ready until they are the majority" (operations.md); "An upgraded minority accepts no
write" (CHANGELOG.md); 28 and 50.
Trigger: 6 nodes of the previous release run in one region. The operator adds a region of 3 empty nodes with this release.
Their seeds are two of each region, as operations.md advises. No fault occurs.
Expected: the 3 nodes answer `/readyz` with "older wire version". They join once the upgrade has moved a majority of the old
nodes, although one is dead and a seed is left behind.
With the bug: they count only the 2 old seeds, and are ready after 6 s. They deny that the pool exists, accept a revoked
token and acknowledge writes. The command line does not continue at an old node's URL after `pool_not_found`.
Control: the new nodes have 3 old seeds.
"""

from operations import *

OLD_NODES, NEW_NODES = [0, 2, 4, 6, 8, 10], [1, 3, 5]


def check_case(is_control):
    with OperatedCluster(11, seed_nodes=OLD_NODES[:2]) as cluster:
        cluster.binary_by_node = dict.fromkeys(OLD_NODES, PREVIOUS_BINARY)
        cluster.client_binary = PREVIOUS_BINARY
        start_cluster(cluster, OLD_NODES)
        cluster.push_delta(0, 1)
        revoked_token = cluster.create_token("former-operators", "admin")
        cluster.run_checked([0], "token", "revoke", revoked_token)
        cluster.seed_nodes = OLD_NODES[: 3 if is_control else 2] + NEW_NODES[:2]
        cluster.start_nodes(NEW_NODES)
        if not wait_until(lambda: all(map(cluster.is_ready, NEW_NODES)), 25):
            assert all("older wire version" in cluster.get_readiness(node) for node in NEW_NODES)
            cluster.kill_nodes(OLD_NODES[-1:])
            for node in OLD_NODES[1:-1]:
                cluster.upgrade_node(node)
            cluster.wait_for_markers(OLD_NODES[1:-1] + NEW_NODES, [1], 60)
            return []
        violations = ["3 empty nodes are ready beside 6 nodes of the previous release"]
        code, _ = cluster.run_command([1, 0], "pull", "sum", "--output", cluster.directory / "model.safetensors")
        violations += [f"a pull of the existing pool gives {code}"] * (code is not None)
        body = encode_tensors(create_base())
        response = cluster.send_request(1, "PUT", "/v1/pools/sum?strategy=average", body, revoked_token)
        if response.status == 201:
            violations.append("a revoked token has created a second pool `sum`")
            for node in OLD_NODES:
                cluster.upgrade_node(node)
            cluster.wait_until_ready(OLD_NODES)
            print(f"after the upgrade, node 0 answers a pull of `sum` with {cluster.get_markers(0)}")
        return violations


run_case(check_case)
