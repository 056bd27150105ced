"""A team's pin still redirects an admin's rollback to a digest prefix, at a node that has skipped that version.

Promise: "A name that is also a prefix of another version's digest gives `conflict` in a write" (cli.md).
Trigger: node 3 is cut off while a version is published, so its log lacks it. A team pins its own version under the
first 12 digits of that digest. After the heal, an admin's rollback to that prefix reaches node 3.
Expected: the pool returns to the version with that prefix, or the rollback is refused.
With the bug: exit status 0, and the pool serves the team's version.
Control: the pin has another name.
"""

from write_semantics import *


def check_rollback(cluster, is_control):
    cluster.isolate_nodes([3])
    cluster.push_checked("red", "A")
    cluster.wait_for_markers([0], [0])
    prefix = cluster.send_request(0, "GET", f"/v1/pools/{POOL}/version").body["set_digest"][:12]
    cluster.push_checked("blue", "B")
    cluster.wait_for_markers([0], [0, 3])
    cluster.run_command("blue", "pin", POOL, "trial" if is_control else prefix)
    cluster.push_checked("red", "C")
    cluster.block_pairs([])
    cluster.wait_for_markers(cluster.nodes, [0, 3, 6], 60)
    status, result = cluster.run_command("admin", "rollback", POOL, prefix, "--wait", "fleet", node=3)
    print(f"rollback to {prefix}: exit status {status}, {result}, served {cluster.get_served_names()}")
    return status == 0 and cluster.get_served_names() != "A"


run_case(check_rollback, __doc__, node_count=4, region_count=1)
