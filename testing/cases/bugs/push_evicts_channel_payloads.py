"""One team's pushes evict, on every node, the payloads that a rollback to the production channel or to a pin needs.

Promise: an acknowledged contribution is never lost while one of its nodes survives.
Trigger: 3 nodes with disks of 96 MiB. Delta 2 is pinned, and delta 5 is promoted to `production`; both are then
replaced in their slot. A team with the role `write` pushes deltas of 4 MB until it gets `disk_full`. Control: it
pushes only 2.
Expected: the pushes get `disk_full` earlier, and both rollbacks succeed.
With the bug: the pushes succeed by eviction, and both rollbacks give `version_gone`, also after those pushes are
retracted.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3, bulk_size=1_000_000) as cluster:
        for node in cluster.nodes:
            cluster.mount_small_disk(node, 96)
        start_cluster(cluster)
        cluster.push_file(0, 2, "--slot", "math", "--wait", "fleet")
        cluster.run_checked([0], "pin", "sum", "paper")
        cluster.push_file(0, 5, "--slot", "math", "--wait", "fleet")
        cluster.run_checked([0], "promote", "sum", "production")
        cluster.push_file(0, 8, "--slot", "math", "--wait", "fleet")
        other_token, pushed_ids = cluster.create_token("other", "write"), []
        for index in range(11, 17 if is_control else 200, 3):
            code, result = cluster.run_command(
                [0], "--retry-timeout", "5s", "push", "sum", cluster.write_delta(index), token=other_token
            )
            cluster.write_delta(index).unlink()
            if code:
                assert code == "disk_full", f"push {index} failed: {result}"
                break
            pushed_ids.append(result["contribution_id"])
        print(f"acknowledged pushes of the other team: {len(pushed_ids)}")
        cluster.run_checked([0], "retract", "sum", "--team", "other", "--wait", "fleet")
        time.sleep(3)  # The nodes delete the retracted payloads.
        faults = []
        for version, expected in (("production", [5]), ("paper", [2])):
            code, result = cluster.run_command([0], "rollback", "sum", version, "--wait", "fleet")
            if code or cluster.get_markers(0) != expected:
                faults.append(f"rollback to {version}: {result}")
        return faults


run_case(__doc__, find_faults)
