"""After a failover in a partition, a follower's output goes back to a checkpoint that a push has replaced.

Promise: patches.md: a contribution that a write has removed from the output while the follower ran returns only by
a later write.
Trigger: as in follower_regains_replaced_contribution: delta 2 replaces delta 1 in the output through node 0, while
region 1 has only the record of that push. Then the link between the regions fails, and node 0 is killed.
Expected: the output keeps delta 2, which is live and saved on 3 nodes.
With the bug: once node 1 reports the payload as unavailable, the output has delta 1 again, and --exec loads it.
Control: node 0 is killed, but the link does not fail.
"""

from client_support import *
from slot_support import SlotCluster


def run_test(is_control):
    with SlotCluster(6, bulk_size=5_000_000) as cluster:
        entry_region, other_region = [0, 2, 4], [1, 3, 5]
        start_cluster(cluster)
        old_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")["contribution_id"]
        cluster.limit_links([(entry_region, other_region), (other_region, entry_region)], 5)
        output, history = cluster.directory / "served.safetensors", []
        processes = [start_command(cluster, [0, 1], "pull", "sum", "--follow", "--output", output)]

        def has_markers(expected):
            markers = sorted(read_markers(output.read_bytes())) if output.exists() else None
            history.extend([markers] * (history[-1:] != [markers]))
            return markers == expected

        def is_replaced():
            return cluster.send_request(1, "GET", f"/v1/pools/sum/contributions/{old_id}").body["state"] == "replaced"

        try:
            assert wait_until(lambda: has_markers([1])), "the first pull did not finish"
            processes.append(start_command(cluster, [2], "push", "sum", cluster.write_delta(2), "--slot", "math"))
            assert wait_until(lambda: has_markers([2]), 90), "the output did not get delta 2"
            assert wait_until(is_replaced), "node 1 did not get the record of delta 2"
            assert cluster.get_markers(1) == [1], "node 1 already has the payload"
            if not is_control:
                cluster.isolate_nodes(entry_region)
            cluster.kill_nodes([0])
            has_returned = wait_until(lambda: has_markers([1]), 70)
            print(f"deltas in the output: {history}")
            return ["the output has the replaced delta 1 again"] * bool(has_returned)
        finally:
            for process in processes:
                process.kill()
                process.communicate()


run_script(run_test)
