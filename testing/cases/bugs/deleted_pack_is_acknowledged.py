"""A running node never notices that `payloads/packed` is missing, and acknowledges writes into the unlinked file.

Trigger: the files in `payloads/` of node 1 are deleted while it runs. docs/internals/disk-format.md says that they are
fetched again, and the scrub (here every 2 s) does that for all others. Then a push of 1 KiB is acknowledged, which
names node 1. The disks of the other nodes are lost, node 1 restarts, and 2 empty nodes join it.
Expected: the survivor serves that contribution.
With the bug: its payload, like any blob of at most 4,062 bytes (most pins' manifests too), was written to the
unlinked file and is lost. `--control` deletes every file of `payloads/` except `packed`.
"""

from storage_support import *


def check_pack(is_control):
    with DiskCluster(5, node_flags=["--scrub-interval", "2"]) as cluster:
        first_nodes, last_nodes = [0, 1, 2], [1, 3, 4]
        start_cluster(cluster, first_nodes)
        cluster.push_delta(0, 2)
        cluster.wait_for_markers(first_nodes, [2])
        # The pin's manifest creates the file `packed`.
        cluster.run_checked([0], "pin", "sum", "first")
        time.sleep(2)
        for path in (cluster.get_data_directory(1) / "payloads").iterdir():
            if not (is_control and path.name == "packed"):
                path.unlink()
        time.sleep(15)
        pushed = cluster.push_delta(0, 3)
        cluster.wait_for_markers(first_nodes, [2, 3])
        assert cluster.get_node_id(1) in pushed["replicas"]
        time.sleep(6)

        cluster.kill_nodes(first_nodes)
        # A survivor that was restarted is no majority of the nodes that it remembers.
        cluster.node_flags.append("--whole-fleet-start")
        cluster.start_nodes(last_nodes)
        cluster.wait_until_ready(last_nodes, 90)
        print(f"survivor: served deltas {cluster.get_markers(1)}, expected [2, 3]")
        return cluster.get_markers(1) != [2, 3]


run_check(check_pack)
