"""Slots.md ("Its activation takes the slot that the push named"): an activation replaces another run's contribution.

Trigger: slot `math` had A and now has B, and slot `code` has C. The team stages A for `code` by mistake, stages it
again for `math`, which is acknowledged with slot `math`, and activates it. The control omits the first staging.
Expected: A replaces B, so the model has A and C. A refusal of the second staging is right too.
With the bug: A replaces C, so the model has both checkpoints of `math` and none of `code`.
"""

from write_semantics import *


def check_activation(cluster, is_control):
    for name, slot in [("A", "math"), ("B", "math"), ("C", "code")]:
        cluster.push_checked("red", name, "--slot", slot)
    if not is_control:
        cluster.push_checked("red", "A", "--slot", "code", "--stage")
    status, staged = cluster.push_named("red", "A", "--slot", "math", "--stage")
    if status != 0:
        print(f"the staging is refused: {staged}")
        return False
    status, activated = cluster.run_command("red", "activate", POOL, cluster.ids["A"], "--wait", "fleet")
    served = cluster.get_served_names()
    print(
        f"staged for {staged['slot']}, activated in {activated.get('slot')}, served {served}, listing {cluster.describe_entries()}"
    )
    return status == 0 and served != "AC"


run_case(check_activation, __doc__)
