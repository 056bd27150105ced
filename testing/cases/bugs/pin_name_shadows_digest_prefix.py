"""A team's pin whose name is a digest prefix redirects an admin's `rollback` and `promote` to another version.

Trigger: with a write token, a team pins a version with its own contribution under the first 12 digits of an earlier
version's digest, which is the length that `channels` prints. An admin then rolls back to that prefix. The control
pins under another name.
Expected: the pool returns to the version with that prefix, or the pin or the ambiguous rollback is refused.
With the bug: exit status 0, and the pool serves the team's version.
"""

from write_semantics import *


def check_rollback(cluster, is_control):
    cluster.push_checked("red", "A", "--wait", "fleet")
    prefix = cluster.send_request(0, "GET", f"/v1/pools/{POOL}/version").body["set_digest"][:12]
    cluster.push_checked("blue", "B", "--wait", "fleet")
    cluster.run_command("blue", "pin", POOL, "trial" if is_control else prefix)
    cluster.push_checked("red", "C", "--wait", "fleet")
    status, result = cluster.run_command("admin", "rollback", POOL, prefix, "--wait", "fleet")
    print(
        f"rollback to {prefix}: exit status {status}, set digest {result.get('set_digest')}, served {cluster.get_served_names()}"
    )
    return status == 0 and cluster.get_served_names() != "A"


run_case(check_rollback, __doc__)
