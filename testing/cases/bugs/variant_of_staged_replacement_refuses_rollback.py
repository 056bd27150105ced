"""The evaluated variant of a staged replacement can be promoted, but neither forked nor rolled back to.

Promise: a rollback and a fork restore each contribution's slots as the version had them (promise 53).
Trigger: a team pushes A without a slot, stages B with `--replaces A`, and moves A into the slot `run`. An admin
derives the variant with B, promotes its digest, forks the channel and rolls back to it.
Expected: both commands succeed, and the pool serves the variant.
With the bug: both fail on a healthy fleet, since the variant has B in a slot that no record of B names yet.
Control: A does not move.
"""

from write_semantics import *


def check_variant(cluster, is_control):
    cluster.push_checked("research", "A", "--wait", "fleet")
    cluster.push_checked("research", "B", "--replaces", cluster.ids["A"], "--stage")
    if not is_control:
        cluster.push_checked("research", "A", "--slot", "run", "--wait", "fleet")
    manifest = cluster.send_request(0, "GET", f"/v1/pools/{POOL}/manifest?with={cluster.ids['B']}").body
    cluster.run_checked("admin", "promote", POOL, "production", "--version", manifest["set_digest"])
    has_failed = False
    for command in [("pool", "fork", POOL, "copy", "--version", "production"), ("rollback", POOL, "production")]:
        status, result = cluster.run_command("admin", *command, "--wait", "fleet")
        print(f"{command}: status {status}, error {result.get('error')}")
        has_failed |= status != 0
    served_digest = cluster.send_request(0, "GET", f"/v1/pools/{POOL}/version").body["set_digest"]
    return has_failed or served_digest != manifest["set_digest"]


run_case(check_variant, __doc__)
