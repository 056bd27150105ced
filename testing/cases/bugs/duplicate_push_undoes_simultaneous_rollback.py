"""A push that reports `duplicate` undoes a simultaneous acknowledged rollback on a healthy fleet.

Promise: on a connected fleet a duplicate changes nothing, and an acknowledged rollback restores its version (W13).
Trigger: a late rank repeats `push --slot run` of the current checkpoint through one node, while an admin rolls back to the
previous checkpoint through a node of the other region, whose round trip is 200 ms.
Expected: if the push is a duplicate and the rollback exits with 0, the fleet serves the target.
With the bug: the fleet keeps the checkpoint that was rolled back. The rollback has `concurrent_count` 1.
Control: the repetition ends before the rollback starts.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import write_semantics
from write_semantics import *

sys.path.append(str(Path(write_semantics.__file__).resolve().parents[2] / "history"))
from history_fleet import ROUND_TRIPS_MS, Fleet

ROUND_TRIPS_MS[0][1] = ROUND_TRIPS_MS[1][0] = 200
MAX_TRIAL_COUNT, MAX_START_DELAY = 16, 0.4


class RegionalCluster(TeamCluster, Fleet):
    pass


def repeat_push(cluster, name):
    time.sleep(random.uniform(0, MAX_START_DELAY))
    return cluster.push_named("red", name, "--slot", "run", node=1)


def check_rollbacks(cluster, is_control):
    cluster.push_checked("red", 0, "--slot", "run", "--wait", "fleet")
    cluster.run_checked("admin", "pin", POOL, "target")
    lost_count = 0
    with ThreadPoolExecutor(1) as executor:
        for name in range(1, MAX_TRIAL_COUNT + 1):
            cluster.push_checked("red", name, "--slot", "run", "--wait", "fleet")
            repetition = executor.submit(repeat_push, cluster, name)
            if is_control:
                repetition.result()
            status, result = cluster.run_command("admin", "rollback", POOL, "target")
            is_duplicate = repetition.result()[1].get("duplicate")
            time.sleep(1.5)
            print(f"rollback: {status}, {result.get('concurrent_count')}; duplicate: {is_duplicate}")
            if is_duplicate and not status and not wait_until(lambda: cluster.get_markers(0) == [0], 10):
                lost_count += 1
                print(f"node 0 serves {cluster.get_markers(0)}, expected [0]")
            if lost_count >= 2:
                break
    print(f"of {name} rollbacks, {lost_count} were acknowledged and undone by a duplicate")
    return lost_count > 0


run_case(check_rollbacks, __doc__, RegionalCluster, node_count=6, has_delay=True)
