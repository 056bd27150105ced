"""A partitioned node with one damaged payload replaces its intact model by one without that acknowledged contribution.

Promise: a node serves its last complete version until it holds every payload.
Trigger: 4 nodes with --scrub-interval 2. One bit of a payload flips on node 3, which is partitioned for 40 s. The
other 3 nodes have intact copies, and no write occurs. Control: the partition without the bit flip.
Expected: node 3 keeps serving its last version, whose model file is intact, or refuses.
With the bug: about 20 s after the scrub it publishes a version without the delta, stays ready, and `pull` succeeds
without a warning.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(4, node_flags=["--scrub-interval", "2"]) as cluster:
        start_cluster(cluster)
        cluster.push_file(0, 1)
        payload_hash = cluster.push_delta(0, 2)["payload_hash"]
        cluster.wait_for_markers(cluster.nodes, [1, 2])
        [path] = wait_until(lambda: cluster.list_payload_files(3, payload_hash))
        cluster.isolate_nodes([3])
        if not is_control:
            flip_bit(path, 100_000)
        is_incomplete = lambda markers: isinstance(markers, list) and markers != [1, 2]
        changes = cluster.record_markers([3], 40, is_incomplete)
        process = cluster.run_client([3], "pull", "sum", "--output", cluster.directory / "model.safetensors")
        print(
            f"(seconds, node, deltas): {changes}; ready: {cluster.is_ready(3)}; pull: status {process.returncode}, stderr {process.stderr!r}"
        )
        return [
            f"node {node} serves {markers} after {seconds} s; expected [1, 2]"
            for seconds, node, markers in changes
            if is_incomplete(markers)
        ]


run_case(__doc__, find_faults)
