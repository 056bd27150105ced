"""A rollback to an earlier release's pin silently uses the slots of a later publication of its digest.

Promise: a pin restores the slots that it had when it got its name. If those are unknown and the records permit
several, the command gives `conflict` (slots.md).
Trigger: on MERGEMESH_PREVIOUS_BIN, a pin has A in the slot `dev`, and the team deactivates A. After the upgrade, it
pushes A to `release`, which gives the pin's digest again, and replaces it with C. An admin rolls back to the pin.
Expected: A is live in `dev`, or `conflict`.
With the bug: status 0, and A is live in `release`.
Control: the team pushes another delta after the upgrade, so the digest does not recur.
"""

import cluster as cluster_module
from write_semantics import *


def check_upgrade(cluster, is_control):
    cluster.push_checked("research", "A", "--slot", "dev", "--wait", "fleet")
    cluster.run_checked("admin", "pin", POOL, "paper")
    cluster.run_checked("research", "deactivate", POOL, cluster.ids["A"], "--wait", "fleet")
    cluster.kill_nodes(cluster.nodes)
    cluster_module.BINARY = BINARY
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_ready(cluster.nodes)
    if is_control:
        cluster.push_checked("research", "D", "--wait", "fleet")
    for name in "AC":
        cluster.push_checked("research", name, "--slot", "release", "--wait", "fleet")
    status, result = cluster.run_command("admin", "rollback", POOL, "paper", "--wait", "fleet")
    print(f"status {status}, entries: {cluster.describe_entries()}")
    assert status == 0 or result["error"]["code"] == "conflict", result
    return status == 0 and cluster.list_entries()["A"]["slot"] != "dev"


cluster_module.BINARY = os.environ["MERGEMESH_PREVIOUS_BIN"]
run_case(check_upgrade, __doc__)
