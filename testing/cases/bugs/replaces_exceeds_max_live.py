"""A team exceeds `--max-live` by any count, with sequential commands at one node.

Trigger: under `--max-live 1`, the team pushes A to each of 4 slots and deactivates it each time. One push with
`--replaces A` then fills all 4 slots, and each accepts a replacement. The control pushes with `--slot` instead of
`--replaces`.
Expected: at most 1 live contribution of the team.
With the bug: every command succeeds, and the model has 4 contributions of the team.
"""

from write_semantics import *

SLOTS = ["s0", "s1", "s2", "s3"]


def check_limit(cluster, is_control):
    cluster.run_checked("admin", "pool", "policy", POOL, "--max-live", 1)
    for slot in SLOTS:
        cluster.push_checked("red", "A", "--slot", slot)
        cluster.run_checked("red", "deactivate", POOL, cluster.ids["A"])
    statuses = [
        cluster.push_named("red", "B", *(["--slot", SLOTS[0]] if is_control else ["--replaces", cluster.ids["A"]]))[0]
    ]
    statuses += [
        cluster.push_named("red", name, "--slot", slot, "--wait", "fleet")[0] for name, slot in zip("CDEF", SLOTS)
    ]
    served = cluster.get_served_names()
    print(f"exit statuses {statuses}, served {served}, listing {cluster.describe_entries()}")
    return len(served) > 1


run_case(check_limit, __doc__)
