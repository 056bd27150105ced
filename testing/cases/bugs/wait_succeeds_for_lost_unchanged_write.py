"""A deactivation or a plain push that changes nothing on its side of a partition confirms `--wait fleet`, and no node serves it.

Promise: D49 (every member "serves the write, or one that has observed it"), and W18 with versions.md ("A command that changes
nothing waits too"; a write has lost if its slot has another value "from a write that has not observed it").
Trigger: A is inactive, and the plain push Q is live. A fleet of 6 is partitioned 3 to 3. One side activates A and deactivates Q.
Afterwards the other side runs `deactivate A`, a team's and an admin's `deactivate --team`, and `push Q`, each with `--wait fleet`
and in its own pool. The partition heals.
Expected: each command fails with `incomplete`, or every node serves its effect.
With the bug: each exits with 0 and `serving_count` 6, and reports `inactive` or `live`. Every node serves A, and none Q.
Control: the first side writes nothing.
"""

from client_support import start_command
from write_semantics import *


def check_waits(cluster, is_control):
    for pool in ("single", "team", "admin", "plain"):
        cluster.send_write(0, "PUT", f"/v1/pools/{pool}?strategy=task_arithmetic", encode_tensors(create_base()))
    for pool in ("single", "team", "admin"):
        cluster.push_checked("red", "A", "--slot", "run", pool=pool)
        cluster.run_checked("red", "deactivate", pool, cluster.ids["A"], "--wait", "fleet")
    cluster.push_checked("red", "Q", "--wait", "fleet", pool="plain")
    # By pool: the team, the first side's write, the awaited command, and the deltas that it must leave served.
    cases = {
        "single": ("red", ["activate", cluster.ids["A"]], ["deactivate", cluster.ids["A"]], ""),
        "team": ("red", ["activate", cluster.ids["A"]], ["deactivate", "--team", "red"], ""),
        "admin": ("admin", ["activate", cluster.ids["A"]], ["deactivate", "--team", "red"], ""),
        "plain": ("red", ["deactivate", cluster.ids["Q"]], ["push", cluster.get_delta_path("Q")], "Q"),
    }
    cluster.isolate_nodes([0, 1, 2])
    time.sleep(8)
    processes, flags = {}, ["--wait", "fleet", "--wait-timeout", "60s"]
    for pool, (team, write, command, _) in cases.items():
        if not is_control:
            cluster.run_checked(team, write[0], pool, *write[1:], node=3)
        token = cluster.get_token(team)
        processes[pool] = start_command(cluster, [0], command[0], pool, *command[1:], *flags, token=token)
    time.sleep(10)
    assert all(process.poll() is None for process in processes.values()), "a wait has ended during the partition"
    cluster.block_pairs([])
    has_violation = False
    for pool, process in processes.items():
        result, expected = json.loads(process.communicate(timeout=90)[0]), cases[pool][3]
        served = [cluster.get_served_names(node, pool) for node in cluster.nodes]
        print(f"{pool}: status {process.returncode}, {result.get('wait') or result['error']}")
        print(f"  the nodes serve {served}, expected {expected!r}; {cluster.describe_entries(pool)}")
        has_violation |= process.returncode == 0 and set(served) != {expected}
    return has_violation


run_case(check_waits, __doc__, node_count=6)
