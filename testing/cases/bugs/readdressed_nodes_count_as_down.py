"""After 3 nodes have moved to new addresses, reads that must give `conflict` give `catching_up` for 7 days.

Promise: versions.md ("`--includes` of an inactive or replaced contribution gives `conflict` ... While 3 or more
nodes are down ... the answer is `catching_up` instead").
Trigger: 3 of 4 nodes restart, one at a time, with their data directories at new addresses. No node is down.
Expected: `pull --includes` of a replaced contribution gives `conflict` at once.
With the bug: it retries until its timeout, and gives `catching_up`, while `status --fleet` lists no node as down.
`--control` restarts the nodes at their addresses.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(7, seed_nodes=[0]) as cluster:
        cluster.start_with_pool(nodes=[0, 1, 2, 3])
        replaced_id = cluster.push_input([0], 0, "checkpoint", "--slot", "run")["contribution_id"]
        cluster.push_input([0], 1, "checkpoint", "--slot", "run", "--wait", "fleet")
        for node in (1, 2, 3):
            new_node = node if is_control else node + 3
            cluster.stop_nodes([node])
            cluster.get_data_directory(node).rename(cluster.get_data_directory(new_node))
            cluster.start_nodes([new_node])
            cluster.wait_until_ready([new_node])
        time.sleep(20)  # The old addresses are marked down.
        states = collections.Counter(node["state"] for node in cluster.run_checked([0], "status", "--fleet")["nodes"])
        code, _ = cluster.run_command(
            [0],
            "pull",
            "chat",
            "--includes",
            replaced_id,
            "--retry-timeout",
            "10s",
            "--output",
            cluster.directory / "model",
        )
        print(f"status --fleet: {dict(states)}; pull --includes: {code}")
        return [] if code == "conflict" else [f"expected conflict, got {code}"]


run_case(check_case)
