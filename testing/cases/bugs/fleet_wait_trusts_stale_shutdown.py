"""`retract --wait fleet` exits with status 0 while a restarted node is ready and serves the contribution.

Promise: status 0 after `--wait fleet` means that no running node serves otherwise.
Trigger: node 3 of 4 is restarted with SIGTERM. Within 5 s of its start the other 3 nodes crash, and they start
again while node 3 is partitioned from them. Their files `members` still say that node 3 has announced its shutdown.
Expected: `incomplete`, with node 3 as unreachable.
With the bug: status 0 at once, with empty lists `lagging` and `unreachable`.
Control: the crash comes 8 s after the start of node 3.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(4, region_count=1) as cluster:
        start_cluster(cluster)
        bad_id = cluster.push_file(0, 1, "--wait", "fleet")["contribution_id"]
        time.sleep(12)  # Exceeds the interval of the saves, so that the announcement is saved at once.
        cluster.signal_nodes([3], signal.SIGTERM)
        cluster.processes.pop(3).wait()
        time.sleep(0.5)
        cluster.start_nodes([3])
        cluster.wait_until_ready([3])
        time.sleep(8 if is_control else 0)
        cluster.kill_nodes([0, 1, 2])
        cluster.isolate_nodes([3])
        cluster.start_nodes([0, 1, 2])
        cluster.wait_until_ready([0, 1, 2], timeout=60)
        code, result = cluster.run_command([0], "retract", "sum", bad_id, "--wait", "fleet", "--wait-timeout", "10s")
        assert code in (None, "incomplete"), result
        if code is None and cluster.get_markers(3) == [1]:
            return [
                f"the command succeeded with {result['wait']}, and node 3 (ready: {cluster.is_ready(3)}) serves the contribution"
            ]
        return []


run_case(__doc__, find_faults)
