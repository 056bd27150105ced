"""`promote --version NAME` and `pin --version NAME` record the digest's last slots instead of those of NAME.

Promise: a rollback restores each contribution's slot and team as the version had them (promise 53).
Trigger: the channel `staging` has A in the slot `run` of team research, and B replaces A there. Team other pushes A
to its slot `copy` and research deactivates B, so the digest recurs with other slots. An admin runs `promote
production --version staging` and `pin paper --version staging`, and rolls back to each name.
Expected: each rollback equals the rollback to `staging`: A is in `run`, so the push of C to `run` replaces it.
With the bug: the client replaces the name with its digest. A returns to the other team's slot, and stays beside C.
Control: the same names are created over HTTP with `version=staging`.
"""

from write_semantics import *


def check_names(cluster, is_control):
    cluster.push_checked("research", "A", "--slot", "run", "--wait", "fleet")
    cluster.run_checked("admin", "promote", POOL, "staging")
    cluster.push_checked("research", "B", "--slot", "run", "--wait", "fleet")
    cluster.push_checked("other", "A", "--slot", "copy", "--wait", "fleet")
    cluster.run_checked("research", "deactivate", POOL, cluster.ids["B"], "--wait", "fleet")
    cluster.push_checked("other", "D", "--slot", "copy", "--wait", "fleet")
    if is_control:
        cluster.send_write(0, "POST", f"/v1/pools/{POOL}/channels/production?version=staging")
        cluster.send_write(0, "PUT", f"/v1/pools/{POOL}/pins/paper?version=staging")
    else:
        cluster.run_checked("admin", "promote", POOL, "production", "--version", "staging")
        cluster.run_checked("admin", "pin", POOL, "paper", "--version", "staging")
    served_names = []
    for name in ["staging", "production", "paper"]:
        cluster.run_checked("admin", "rollback", POOL, name, "--wait", "fleet")
        slot = cluster.list_entries()["A"]["slot"]
        cluster.push_checked("research", "C", "--slot", "run", "--wait", "fleet")
        served_names.append(cluster.get_served_names())
        print(f"rollback to {name}: A has slot {slot}; served after the push of C: {served_names[-1]}, expected: C")
    return served_names != ["C"] * 3


run_case(check_names, __doc__)
