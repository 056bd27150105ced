"""The wait of a replaced contribution's deactivation does not report its loss, and blames every node after `--wait-timeout`.

Promise: W18 and versions.md (a write that loses against a concurrent one fails the wait), and W19 (the timeout names the nodes
that are behind).
Trigger: B has replaced A. A fleet of 6 is partitioned 3 to 3. One side activates A, and the other runs `deactivate A --wait fleet`.
The partition heals. A staged contribution gives the same result.
Expected: the command reports `conflict` soon after the heal.
With the bug: it runs until `--wait-timeout`, by default 10 minutes, and then lists all 6 nodes, although they have converged.
Control: B is not pushed, so A is live when it is deactivated.
"""

from client_support import start_command
from write_semantics import *


def check_wait(cluster, is_control):
    for name in "A" if is_control else "AB":
        cluster.push_checked("red", name, "--slot", "run", "--wait", "fleet")
    cluster.isolate_nodes([0, 1, 2])
    time.sleep(8)
    cluster.run_checked("red", "activate", POOL, cluster.ids["A"], "--weight", 2, node=3)
    arguments = ["deactivate", POOL, cluster.ids["A"], "--wait", "fleet", "--wait-timeout", "70s"]
    process = start_command(cluster, [0], *arguments, token=cluster.get_token("red"))
    time.sleep(8)
    assert process.poll() is None, "the wait has ended during the partition"
    cluster.block_pairs([])
    assert wait_until(lambda: all(cluster.get_served_names(node) == "A" for node in cluster.nodes), 30), "A has not won"
    start_time, result = get_time(), json.loads(process.communicate(timeout=120)[0])
    print(f"status {process.returncode}, {get_time() - start_time:.0f} s after the convergence: {result}")
    return "conflict" not in result.get("error", {}).get("message", "")


run_case(check_wait, __doc__, node_count=6)
