"""A retracted payload whose `unlink` has failed once stays on the disk.

Trigger: `unlink` fails with EIO on one node until the first deletion of the retracted payload has been attempted.
Expected: the file is deleted at a later attempt, within minutes. Without the fault (--control) it is deleted.
With the bug: it is still there after 165 s.
"""

from recovery_support import *


def check_deletion(is_control):
    with RecoveryCluster(3) as cluster:
        start_cluster(cluster)
        pushed = cluster.push_delta(0, 2)
        cluster.wait_for_markers(cluster.nodes, [2])
        (path,) = cluster.list_payload_files(2, pushed["payload_hash"])
        tracer = None if is_control else cluster.inject_fault(2, "unlink,unlinkat", "error=EIO", [path])
        cluster.retract_contribution(0, pushed["contribution_id"])
        start_time = get_time()
        if tracer:
            assert wait_until(lambda: "delete a payload file" in cluster.read_log(2), 100), "no deletion was attempted"
            tracer.terminate()
            print(f"the fault ended after {get_time() - start_time:.0f} s")
        wait_until(lambda: not path.exists(), 165 - (get_time() - start_time))
        print(
            f"after {get_time() - start_time:.0f} s, files by node:",
            [len(cluster.list_payload_files(node, pushed["payload_hash"])) for node in cluster.nodes],
        )
        return path.exists()


run_check(check_deletion)
