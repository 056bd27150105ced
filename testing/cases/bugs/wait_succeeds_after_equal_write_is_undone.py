"""`deactivate A --wait fleet` exits with 0 while every node serves A, if the other side of a partition had deactivated and activated A.

Promise: D49 (every member "serves the write, or one that has observed it"), and W18 with versions.md (a write "has lost if its
slot has another value, from a write that has not observed it, directly or through others", and then fails the wait).
Trigger: a fleet of 6 is partitioned 3 to 3. On one side a team deactivates A, and activates it again. Afterwards, on the other
side, it finds A bad and runs `deactivate A --wait fleet`. The partition heals. In a second pool an admin rolls back and forward
again on the first side, and then runs the first rollback with `--wait fleet` on the other.
Expected: both waits fail with `incomplete`, since no write has observed them, and no node serves their effect.
With the bug: both exit with 0 and `serving_count` 6. Every node serves A, and the version that was rolled back.
Control: the first side only pushes A again, so that it wins each slot without an equal write. Both waits then fail.
"""

from client_support import start_command
from write_semantics import *

ROLLBACK_POOL = "rollback"


def check_waits(cluster, is_control):
    cluster.push_checked("red", "A", "--slot", "run", "--wait", "fleet")
    cluster.send_write(0, "PUT", f"/v1/pools/{ROLLBACK_POOL}?strategy=task_arithmetic", encode_tensors(create_base()))
    for name, pin in (("Y", "good"), ("A", "bad")):
        cluster.push_checked("red", name, "--slot", "run", "--wait", "fleet", pool=ROLLBACK_POOL)
        cluster.run_checked("admin", "pin", ROLLBACK_POOL, pin)
    time.sleep(2)
    cluster.isolate_nodes([0, 1, 2])
    if is_control:
        for pool in (POOL, ROLLBACK_POOL):
            cluster.push_checked("red", "A", "--slot", "run", "--weight", 2, pool=pool, node=3)
    else:
        for command in ("deactivate", "activate"):
            cluster.run_checked("red", command, POOL, cluster.ids["A"], node=3)
        for pin in ("good", "bad"):
            cluster.run_checked("admin", "rollback", ROLLBACK_POOL, pin, node=3)
    flags = ["--wait", "fleet", "--wait-timeout", "90s"]
    processes = {
        POOL: start_command(cluster, [0], "deactivate", POOL, cluster.ids["A"], *flags, token=cluster.get_token("red")),
        ROLLBACK_POOL: start_command(cluster, [0], "rollback", ROLLBACK_POOL, "good", *flags),
    }
    is_saved = lambda: [cluster.get_served_names(0, pool) for pool in processes] == ["", "Y"]
    assert wait_until(is_saved, 60), "node 0 does not serve its writes"
    assert all(process.poll() is None for process in processes.values()), "a wait has ended during the partition"
    cluster.block_pairs([])
    statuses = []
    for pool, process in processes.items():
        result = json.loads(process.communicate(timeout=120)[0])
        is_lost = wait_until(lambda: all(cluster.get_served_names(node, pool) == "A" for node in cluster.nodes), 60)
        assert is_lost, f"the other side has not won in pool {pool}"
        print(f"{process.args[1:4]}: status {process.returncode}, {result.get('wait') or result['error']}; all serve A")
        print(cluster.describe_entries(pool))
        statuses.append(process.returncode)
    return 0 in statuses


run_case(check_waits, __doc__, node_count=6)
