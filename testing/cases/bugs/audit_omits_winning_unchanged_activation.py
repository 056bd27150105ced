"""audit.md: the audit lists every write that has changed the pool, with its author.

Trigger: during a partition, one admin deactivates a contribution, and another activates it on the other side, where it is still live.
Expected: after the heal, the contribution is inactive as with release 3e43869e, or the audit lists the activation that keeps it live.
With the bug: every node serves it, and the audit's latest entry is the deactivation. No entry names the write that has won, or its author.
Control: the activation also changes the weight.
"""

from write_semantics import *


def check_audit(cluster, is_control):
    contribution_id = cluster.push_checked("red", "A", "--slot", "run", "--wait", "fleet")["contribution_id"]
    cluster.isolate_nodes([0, 1, 2])
    time.sleep(9)
    cluster.run_checked("admin", "activate", POOL, contribution_id, *["--weight", "2"] * is_control)
    cluster.run_checked("admin", "deactivate", POOL, contribution_id, node=3)
    cluster.block_pairs([])
    assert wait_until(lambda: len({str(cluster.describe_entries(node=node)) for node in cluster.nodes}) == 1, 60)
    time.sleep(2)
    actions = [entry["action"] for entry in cluster.run_checked("admin", "audit", POOL)["writes"]]
    print(f"listing: {cluster.describe_entries()}; audit: {actions}")
    return cluster.get_served_names() == "A" and "activate" not in actions


run_case(check_audit, __doc__, node_count=6)
