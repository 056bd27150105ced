"""A contribution is listed with `conflict` although no writes were concurrent.

Promise: only concurrent writes with different weights give `conflict`, until the next activation (slots.md).
Trigger: a team pushes A without a slot, an admin sets its weight to 3, and a second team pushes A. The first team
then replaces A with B, and the second team activates A.
Expected: A stays live with weight 3 and without `conflict`.
With the bug: the second add stores weight 3 and the first has 1, which the listing takes for concurrent pushes.
Control: the admin does not change the weight.
"""

from write_semantics import *


def check_listing(cluster, is_control):
    cluster.push_checked("research", "A", "--wait", "fleet")
    if not is_control:
        cluster.run_checked("admin", "activate", POOL, cluster.ids["A"], "--weight", 3, "--wait", "fleet")
    cluster.push_checked("other", "A", "--wait", "fleet")
    cluster.push_checked("research", "B", "--replaces", cluster.ids["A"], "--wait", "fleet")
    has_conflict = cluster.list_entries()["A"]["conflict"]
    print(f"entries: {cluster.describe_entries()}")
    cluster.run_checked("other", "activate", POOL, cluster.ids["A"], "--wait", "fleet")
    print(f"entries after an activation: {cluster.describe_entries()}")
    return has_conflict or cluster.list_entries()["A"]["conflict"]


run_case(check_listing, __doc__)
