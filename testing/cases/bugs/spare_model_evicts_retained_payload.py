"""A node evicts a retained payload for its headroom, while a model that it can compute again takes that space.

Promise: docs/reference/retention.md: retained payloads go after the models of earlier versions.
Trigger: disks of 96 MiB, and a model of 17 MiB. The spare model of the next merge leaves 22 MiB free, and the headroom is 24.
Expected: every node keeps the replaced payload of 1 MiB.
With the bug: each node evicts it at once, and its rollback gives `version_gone`.
Control: the disks have 128 MiB.
"""

from leads_support import *

ELEMENT_COUNTS = {"large": 4 * MIB, "small": MIB // 4}


def create_tensors(seed, names):
    generator = np.random.default_rng(seed)
    return encode_tensors({name: generator.standard_normal(ELEMENT_COUNTS[name], "f4") for name in names})


def find_violations(is_control):
    with FaultCluster(3) as cluster:
        for node in cluster.nodes:
            cluster.mount_disk(node, "tmpfs", 128 if is_control else 96)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_tensors(0, ELEMENT_COUNTS))
        pushes = []
        for seed in (1, 2):
            path, body = "/v1/pools/lab/contributions?slot=run", create_tensors(seed, ["small"])
            pushes.append(cluster.send_write(0, "POST", path, body))
            cluster.wait_for_set(cluster.nodes, {pushes[-1]["contribution_id"]}, "lab")
        list_holders = lambda: cluster.list_holders(pushes[0]["payload_hash"])
        is_evicted = wait_until(lambda: len(list_holders()) < 3, 6)
        return [f"only nodes {list_holders()} retain the replaced payload"] if is_evicted else []


run_case(find_violations)
