"""`MergemeshCorruptFiles` fires for a file that fails verification, and its advice is to replace the disk.

Trigger: a node cannot open files for 5 s (EMFILE, by prlimit) during a scrub. No byte on the disk changes.
Expected: `mergemesh_corrupt_files_total` stays 0, as it does without the limit (--control).
With the bug: every intact payload is counted and logged as corrupt, and is fetched again. The intact record log is
called damaged.
"""

import re
import resource

from recovery_support import *


def check_counter(is_control):
    with RecoveryCluster(3, region_count=1, node_flags=["--scrub-interval", "2"]) as cluster:
        start_cluster(cluster)
        for index in (1, 2, 4, 5):
            cluster.push_delta(0, index)
        cluster.wait_for_markers(cluster.nodes, [1, 2, 4, 5])
        process_id = cluster.processes[0].pid
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        if not is_control:
            resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
        time.sleep(5)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        time.sleep(3)
        metrics = cluster.send_request(0, "GET", "/metrics").body.decode()
        corrupt_count = int(re.search(r"^mergemesh_corrupt_files_total (\d+)", metrics, re.MULTILINE)[1])
        print("mergemesh_corrupt_files_total:", corrupt_count)
        return corrupt_count > 0


run_check(check_counter)
