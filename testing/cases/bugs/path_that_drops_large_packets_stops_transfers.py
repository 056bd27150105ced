"""A node whose paths to all its neighbors drop only large packets must get its payloads from other members.

d9e2014f passes too. The script checks that replacing stalled links does not keep a node on those paths.
Promise: 36 and 37: connected nodes converge within 60 s, without an operator.
Trigger: the paths between the last node and each of its neighbors drop packets above 4 KB for good, as with a wrong MTU.
Handshakes and heartbeats pass. One delta is then pushed through the first node, and one through the last.
Expected: the transfers move to other members, and the last node serves both deltas within 60 s.
Control: no packet is dropped.
"""

from client_support import *

NODE_COUNT = 16


def list_neighbors(node):
    command = ["ss", "-Htn", "state", "established", "src", f"127.0.1.{node + 1}"]
    lines = subprocess.check_output(command, text=True).splitlines()
    return {int(line.split()[3].split(":")[0].split(".")[3]) - 1 for line in lines}


def run_test(is_control):
    TENSOR_SIZES["bulk"] = 1_000_000
    with Cluster(NODE_COUNT, region_count=1, seed_nodes=[0, 1]) as cluster:
        start_cluster(cluster)
        time.sleep(6)
        node = NODE_COUNT - 1
        neighbors = list_neighbors(node)
        print(f"node {node} has the neighbors {sorted(neighbors)}")
        pairs = [(node, neighbor)[::step] for neighbor in neighbors for step in (1, -1)]
        cluster.block_pairs([] if is_control else pairs, "meta length > 4096")
        other_node, expected, faults = min(set(cluster.nodes) - neighbors), [], []
        for entry_node, index in ((other_node, 2), (node, 5)):
            start_time = get_time()
            result = run_command(cluster, [entry_node], "push", "sum", write_delta(cluster, index))
            expected.append(index)
            is_served = result.status == 0 and wait_until(
                lambda: cluster.get_markers(node) == cluster.get_markers(other_node) == expected,
                CONVERGENCE_TIMEOUT,
                0.5,
            )
            print(f"the push through node {entry_node} has ended after {get_time() - start_time:.0f} s")
            if not is_served:
                faults.append(f"the push through node {entry_node} is not served; its error is {result.code}")
        return faults


run_script(run_test)
