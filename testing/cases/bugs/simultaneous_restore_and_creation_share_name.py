"""Rule B2 and pools.md: on a connected fleet, a name has one pool that is not deleted.

Trigger: on a healthy fleet, one admin restores a deleted pool while another creates a pool of that name, through different nodes.
Expected: one gets `conflict`.
With the bug: both succeed, and the name is ambiguous for every client.
Control: both requests go to one node.
"""

from concurrent.futures import ThreadPoolExecutor

from write_semantics import *

MAX_TRIAL_COUNT = 150
BASE = encode_tensors({"weight": np.zeros(4, "f4")})


def check_name(cluster, is_control):
    with ThreadPoolExecutor(2) as executor:
        for trial in range(MAX_TRIAL_COUNT):
            name = f"pool-{trial}"
            recipe_hash = cluster.send_write(0, "PUT", f"/v1/pools/{name}?strategy=average", BASE)["recipe_hash"]
            cluster.run_checked("admin", "pool", "delete", name)
            time.sleep(0.2)
            nodes = [0, 0] if is_control else random.sample(cluster.nodes, 2)
            creation_path = f"/v1/pools/{name}?strategy=task_arithmetic&deletion_count=1"
            creation = executor.submit(cluster.send_request, nodes[0], "PUT", creation_path, BASE)
            time.sleep(random.uniform(0, 0.01))
            restore = cluster.send_request(nodes[1], "POST", f"/v1/pools/{name}@{recipe_hash}.0/restore?revision=0")
            if not restore.code and not creation.result().code:
                time.sleep(1)
                print(f"both of pair {trial + 1} succeeded; a read gives {cluster.get_markers(0, name)}")
                return True
            creation.result()
    return False


run_case(check_name, __doc__, node_count=6)
