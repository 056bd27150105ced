"""A variant of a pin records the last slots of the pin's digest instead of the pin's slots.

Promise: a rollback restores each contribution's slot and team as the version had them (promise 53).
Trigger: a pin has A in the slot `run` and B in `second`. The team deactivates A and pushes it to `release`, so the
digest recurs with other slots. An admin derives the pin's variant without B, and rolls back to that variant's
digest.
Expected: A is in `run`, as in the pin.
With the bug: A is in `release`, so the next push to `run` does not replace it.
Control: the team pushes another delta between those writes, so the digest does not recur.
"""

from write_semantics import *


def check_variant(cluster, is_control):
    cluster.push_checked("research", "B", "--slot", "second", "--wait", "fleet")
    cluster.push_checked("research", "A", "--slot", "run", "--wait", "fleet")
    cluster.run_checked("admin", "pin", POOL, "paper")
    cluster.run_checked("research", "deactivate", POOL, cluster.ids["A"], "--wait", "fleet")
    if is_control:
        cluster.push_checked("research", "D", "--wait", "fleet")
    cluster.push_checked("research", "A", "--slot", "release", "--wait", "fleet")
    manifest = cluster.send_request(0, "GET", f"/v1/pools/{POOL}/manifest?version=paper&without={cluster.ids['B']}")
    cluster.run_checked("admin", "rollback", POOL, manifest.body["set_digest"], "--wait", "fleet")
    slot = cluster.list_entries()["A"]["slot"]
    print(f"slot of A: {slot}, expected: run")
    return slot != "run"


run_case(check_variant, __doc__)
