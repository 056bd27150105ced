"""In a fork, `push --resubmit` fails for tensors that were resubmitted in the source pool.

Trigger: A is retracted and resubmitted, and the pool is forked. In the fork, A is retracted and pushed with
`--resubmit`. The control omits the retraction and the resubmission in the source.
Expected: the fork serves A again.
With the bug: exit status 1 with `retracted` and the advice to use `--resubmit`, at every attempt.
"""

from write_semantics import *


def check_resubmission(cluster, is_control):
    cluster.push_checked("red", "A", "--wait", "fleet")
    if not is_control:
        cluster.run_checked("red", "retract", POOL, cluster.ids["A"])
        cluster.push_checked("red", "A", "--resubmit", "--wait", "fleet")
    cluster.run_checked("admin", "pool", "fork", POOL, "copy", "--wait", "fleet")
    cluster.run_checked("red", "retract", "copy", cluster.ids["A"], "--wait", "fleet")
    status, result = cluster.push_named("red", "A", "--resubmit", "--wait", "fleet", pool="copy")
    print(
        f"exit status {status}: {result.get('error') or result['state']}; the fork serves {cluster.get_served_names(0, 'copy')!r}"
    )
    return cluster.get_served_names(0, "copy") != "A"


run_case(check_resubmission, __doc__)
