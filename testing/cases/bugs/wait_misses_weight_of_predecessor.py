"""After `--wait fleet`, every node serves the write, which includes its weight.

Trigger: A has weight 0.5 in the slot `math`, and B replaces it. Node 3 receives no large packets, so it lacks B and
keeps serving A. The team pushes A to the slot `code` with `--weight 2 --wait fleet`.
Expected: the wait lasts until node 3 serves A with weight 2, or fails.
With the bug: it reports 4 serving nodes at once, while node 3 serves A with weight 0.5.
Control: node 3 receives B.
"""

from history_support import *


def run_scenario(cluster, is_control):
    push_file(cluster, 0, 3, "--slot", "math")
    push_file(cluster, 0, 0, "--slot", "math", "--weight", "0.5", "--wait", "fleet")
    cluster.block_pairs([] if is_control else [(node, 3) for node in range(3)], "meta length > 9000")
    push_file(cluster, 0, 2, "--slot", "math", "--wait")
    result = cluster.run_client(
        [0],
        "--json",
        "push",
        "sum",
        write_delta(cluster, 0),
        "--slot",
        "code",
        "--weight",
        "2",
        "--wait",
        "fleet",
        "--wait-timeout",
        "5s",
    )
    weights = [get_weights(cluster, node) for node in cluster.nodes]
    print(f"status {result.returncode}: {json.loads(result.stdout).get('wait')}; served weights: {weights}")
    return int(result.returncode == 0 and any(served.get(0) != 2 for served in weights))


run_case(run_scenario, 4)
