"""Directly after a restart, the payloads of pins count toward --retention-percent, so a node evicts the retained files
of other pools.

Promise: a deleted pool's files stay 7 days, within a share that excludes the payloads of pins.
Trigger: 3 nodes with disks of 200 MiB, so the share is 40 MiB. A pin keeps 48 MB of replaced payloads. The only
other retained file is the payload of a deleted pool (4 MB). The fleet is stopped with SIGTERM and started, up to 14
times, since a race decides. Control: the pin keeps only 24 MB.
Expected: every node keeps the payload, since 4 MB are within the share and more than half of each disk is free.
With the bug: nodes evict it at the end of their catch-up. Once all have, `pool restore` gives `version_gone`.
"""

from slot_support import *

RESTART_COUNT = 14


def find_faults(is_control):
    with SlotCluster(3, bulk_size=1_000_000) as cluster:
        for node in cluster.nodes:
            cluster.mount_small_disk(node, 200)
        start_cluster(cluster)
        slot_indexes = range(6 if is_control else 12)
        for slot_index in slot_indexes:
            cluster.push_file(0, 2 + 3 * slot_index, "--slot", f"slot-{slot_index}", "--wait", "fleet")
        cluster.run_checked([0], "pin", "sum", "paper")
        for slot_index in slot_indexes:
            cluster.push_file(0, 3 * slot_index, "--slot", f"slot-{slot_index}", "--wait", "fleet")
        cluster.create_pool(0, "ties")
        payload_hash = cluster.run_checked([0], "push", "ties", cluster.write_delta(101), "--wait", "fleet")[
            "payload_hash"
        ]
        cluster.run_checked([0], "pool", "delete", "ties")
        time.sleep(8)  # Covers the background fsyncs.
        list_holders = lambda: [
            node
            for node in cluster.nodes
            if cluster.send_request(node, "HEAD", f"/v1/payloads/{payload_hash}").status == 200
        ]
        holder_history = [list_holders()]
        assert holder_history == [cluster.nodes], f"only nodes {holder_history} hold the payload before the restart"
        while holder_history[-1] and len(holder_history) <= RESTART_COUNT:
            cluster.signal_nodes(cluster.nodes, signal.SIGTERM)
            [cluster.processes.pop(node).wait() for node in cluster.nodes]
            cluster.start_nodes(cluster.nodes)
            cluster.wait_until_ready(cluster.nodes)
            time.sleep(1)
            holder_history.append(list_holders())
        free_mib = [shutil.disk_usage(cluster.get_data_directory(node)).free >> 20 for node in cluster.nodes]
        print(f"holders after each restart: {holder_history[1:]}; free MiB: {free_mib}")
        code, result = cluster.run_command([0], "pool", "restore", "ties")
        return [f"only nodes {holder_history[-1]} hold the payload; pool restore: {result if code else 'succeeds'}"] * (
            holder_history[-1] != cluster.nodes
        )


run_case(__doc__, find_faults)
