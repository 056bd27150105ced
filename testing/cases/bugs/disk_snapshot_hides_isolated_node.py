"""`retract --wait fleet` succeeds while a cut-off node serves the contribution, once a snapshot of its disk runs.

Promise: 49.
Trigger: node 3 is cut off, and node 4 starts from a block-level snapshot of its disk. A hard link gives the file
`node-id` the same inode number and creation time, as such a snapshot does.
Expected: the wait lists node 3 as unreachable.
With the bug: the fleet takes node 4 for node 3 at a new address.
Control: node 4 starts from a copy of the files.
"""

from client_support import *


def run_test(is_control):
    with Cluster(5, seed_nodes=[0, 1]) as cluster:
        start_cluster(cluster, [0, 1, 2, 3])
        contribution_id = cluster.push_delta(0, 0)["contribution_id"]
        cluster.wait_for_markers([0, 1, 2, 3], [0])
        cluster.isolate_nodes([3])
        original, copy = cluster.get_data_directory(3), cluster.get_data_directory(4)
        assert wait_until((original / "members").exists)
        subprocess.run(["cp", "-a", original, copy], check=True)
        if not is_control:
            subprocess.run(["ln", "-f", original / "node-id", copy / "node-id"], check=True)
        cluster.start_nodes([4])
        cluster.wait_until_ready([4])
        result = run_command(cluster, [0], "retract", "sum", contribution_id, "--wait=fleet", "--wait-timeout=10s")
        is_false_success = result.status == 0 and cluster.get_markers(3) == [0]
        return ["the wait succeeded while node 3 serves the retracted contribution"] * is_false_success


run_script(run_test)
