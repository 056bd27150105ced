"""audit.md: the audit lists every write that has changed the pool, with its author.

Trigger: during a partition, an admin unpins a name, and a team repeats its pin on the other side, where it is still live.
Expected: the audit lists the repeated pin that keeps the version pinned.
With the bug: the version is pinned, and the audit has only the first pin and the unpin.
Control: the team's side unpins and repins the name instead.
"""

from write_semantics import *


def check_audit(cluster, is_control):
    cluster.push_checked("red", "A", "--slot", "run", "--wait", "fleet")
    digest = cluster.run_checked("red", "pin", POOL, "release")["set_digest"]

    def list_states(node):
        return [pin["state"] for pin in cluster.run_checked("admin", "pins", POOL, node=node)["pins"]]

    assert wait_until(lambda: all(map(list_states, cluster.nodes))), "a node lacks the pin"
    cluster.isolate_nodes([0, 1, 2])
    time.sleep(9)
    if is_control:
        cluster.run_checked("admin", "unpin", POOL, "release")
    cluster.run_checked("red", "pin", POOL, "release", "--version", digest, *["--repin"] * is_control)
    cluster.run_checked("admin", "unpin", POOL, "release", node=3)
    cluster.block_pairs([])
    assert wait_until(lambda: list_states(3) == list_states(0) != [], 60), "the pin has not survived"

    def list_actions():
        return [entry["action"] for entry in cluster.run_checked("admin", "audit", POOL)["writes"]]

    assert wait_until(lambda: "unpin" in list_actions()), "the audit lacks the unpin"
    print(f"states: {list_states(0)}; audit: {list_actions()}")
    return list_actions().count("pin") < 2


run_case(check_audit, __doc__, node_count=6)
