"""After a fleet has grown, `pull --version DIGEST` gives `version_gone` at new nodes, although 3 healthy nodes retain
the payload.

Promise: any node serves a version by digest if its payloads are reachable; never lost while one node survives.
Trigger: no fault. 3 nodes publish 8 versions of one slot. 37 nodes then join, and fetch only the live payload. Each
version is pulled through another new node. --merge-memory only limits the nodes' page cache. Control: all 40 nodes
run from the start.
Expected: every pull succeeds.
With the bug: 5 or 6 give `version_gone` after 8 s, with "no reachable node retains its payload", while the first 3
nodes return that payload.
"""

from slot_support import *

NODE_COUNT, FIRST_NODES, VERSION_COUNT = 40, [0, 1, 2], 8


def find_faults(is_control):
    with SlotCluster(
        NODE_COUNT, region_count=1, seed_nodes=FIRST_NODES, node_flags=["--merge-memory", "32"]
    ) as cluster:
        start_cluster(cluster, None if is_control else FIRST_NODES)
        push_slot = lambda index: cluster.push_file(0, index, "--slot", "math", "--wait", "fleet")
        pushes = [push_slot(1 + 3 * index) | {"set_digest": cluster.get_digest(0)} for index in range(VERSION_COUNT)]
        push_slot(0)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        time.sleep(45)  # The temporary links to the seeds close.
        faults = []
        for entry_node, push in enumerate(pushes, len(FIRST_NODES)):
            output_path = cluster.directory / f"{entry_node}.safetensors"
            code, result = cluster.run_command(
                [entry_node], "pull", "sum", "--version", push["set_digest"], "--output", output_path
            )
            holders = [
                node
                for node in FIRST_NODES
                if cluster.send_request(node, "HEAD", f"/v1/payloads/{push['payload_hash']}").status == 200
            ]
            if code and holders:
                faults.append(f"node {entry_node} answers {result['error']}, and nodes {holders} hold the payload")
        return faults


run_case(__doc__, find_faults)
