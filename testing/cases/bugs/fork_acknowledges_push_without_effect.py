"""In a fork, a first push is acknowledged as `live` and is in no version.

Trigger: in the source pool, B replaces A with `--replaces`. The pool is forked, so the fork has only B. The team
then pushes A to the fork, without a slot. The control pushes B with `--slot` and deactivates A instead, which gives
a fork with the same set.
Expected: the fork serves A and B, or the push is refused.
With the bug: exit status 0 with state `live`, but the fork serves only B, and lists A as `inactive (conflict)`
without any concurrent write. The documented remedy, `activate`, then removes B from the model.
"""

from write_semantics import *


def check_push(cluster, is_control):
    cluster.push_checked("red", "A")
    if is_control:
        cluster.run_checked("red", "deactivate", POOL, cluster.ids["A"])
    cluster.push_checked(
        "red", "B", *(["--slot", "math"] if is_control else ["--replaces", cluster.ids["A"]]), "--wait", "fleet"
    )
    cluster.run_checked("admin", "pool", "fork", POOL, "copy", "--wait", "fleet")
    status, result = cluster.push_named("red", "A", pool="copy")
    print(f"push: exit status {status}, state {result.get('state')}, duplicate {result.get('duplicate')}")
    is_served = wait_until(lambda: all("A" in cluster.get_served_names(node, "copy") for node in cluster.nodes), 10)
    print(f"the fork serves {cluster.get_served_names(0, 'copy')}, and lists {cluster.describe_entries('copy')}")
    if status == 0 and not is_served:
        cluster.run_checked("red", "activate", "copy", cluster.ids["A"], "--wait")
        print(f"after activate, the fork serves {cluster.get_served_names(0, 'copy')}")
    return status == 0 and result["state"] == "live" and not is_served


run_case(check_push, __doc__)
