"""A promotion records the slots of the channel's earlier promotion of that digest, not those of the promoted version.

Promise: a pin or a channel restores the slots that its version had when it got that name (slots.md, promise 53).
Trigger: a team pushes A without a slot, and an admin promotes `latest`. The team moves A into the slot `run`, which
keeps the digest, and the admin promotes `latest` again. B replaces A, the admin rolls back to the channel, and the
team pushes C to `run`.
Expected: the rollback returns A to `run`, so C replaces it.
With the bug: the second promotion is acknowledged as a move, but reuses the first manifest. The rollback gives A
the unnamed slot, and the model then has A beside its successor C.
Control: the first promotion is omitted.
"""

from write_semantics import *


def check_promotion(cluster, is_control):
    cluster.push_checked("research", "A", "--wait", "fleet")
    if not is_control:
        cluster.run_checked("admin", "promote", POOL, "production")
    cluster.push_checked("research", "A", "--slot", "run", "--wait", "fleet")
    promotion = cluster.run_checked("admin", "promote", POOL, "production")
    print(f"duplicate: {promotion['duplicate']}, entries at the promotion: {cluster.describe_entries()}")
    cluster.push_checked("research", "B", "--slot", "run", "--wait", "fleet")
    cluster.run_checked("admin", "rollback", POOL, "production", "--wait", "fleet")
    print(f"entries after the rollback: {cluster.describe_entries()}")
    cluster.push_checked("research", "C", "--slot", "run", "--wait", "fleet")
    print(f"served: {cluster.get_served_names()}, expected: C")
    return cluster.get_served_names() != "C"


run_case(check_promotion, __doc__)
