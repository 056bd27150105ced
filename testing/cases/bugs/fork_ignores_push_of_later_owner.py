"""A fork acknowledges a team's first push as `live`, but gives it no slot, so another team's push removes it.

Promise: a fork restores each contribution's slot and team as the version had them, and a response describes what
was stored. A shared contribution counts for as long as any slot selects it (slots.md).
Trigger: a pin has A in the slot `run` of team research. Team other then pushes A to the source, and an admin forks
the pin. In the fork, other pushes A, and research pushes B to `run`.
Expected: the fork serves A and B, or the push of other fails.
With the bug: the fork has copied the later owner as a staging. Its push exits with 0 and `live` but stores nothing,
and the fork then serves only B.
Control: team other does not push to the source.
"""

from write_semantics import *


def check_fork(cluster, is_control):
    cluster.push_checked("research", "A", "--slot", "run", "--wait", "fleet")
    cluster.run_checked("admin", "pin", POOL, "paper")
    if not is_control:
        cluster.push_checked("other", "A", "--wait", "fleet")
    cluster.run_checked("admin", "pool", "fork", POOL, "copy", "--version", "paper", "--wait", "fleet")
    print(f"owners of A in the fork: {cluster.list_entries('copy')['A']['owners']}")
    status, result = cluster.push_named("other", "A", "--wait", "fleet", pool="copy")
    cluster.push_checked("research", "B", "--slot", "run", "--wait", "fleet", pool="copy")
    served_names = cluster.get_served_names(pool="copy")
    print(f"push of other: status {status}, state {result.get('state')}; served: {served_names}, expected: AB")
    return status == 0 and served_names != "AB"


run_case(check_fork, __doc__)
