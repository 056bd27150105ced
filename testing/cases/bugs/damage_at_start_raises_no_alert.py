"""`MergemeshCorruptFiles` misses the damage that a node finds at its start, unless its counter had another value within an hour.

Promise: the alert fires when "a stored file failed verification"; "Replace the disk if it recurs" (fleet.md).
Trigger: node 0 finds a truncated payload at a start. Prometheus starts, which stands for the end of that alert after an
hour. Node 0 is killed, and finds another truncated payload at its next start.
Expected: the alert fires.
With the bug: both processes export 1 from their first scrape, so `increase` is 0. An outage of over an hour has that effect
on the first damage too.
Control: the first start finds no damage.
"""

from alerts import *


def restart_node(cluster, damaged_hash):
    cluster.kill_nodes([0])
    if damaged_hash:
        os.truncate(cluster.list_payload_files(0, damaged_hash)[0], 1000)
    cluster.start_nodes([0])
    cluster.wait_until_ready([0])


def check_case(is_control):
    with OperatedCluster(4) as cluster:
        start_cluster(cluster)
        payload_hashes = [cluster.push_delta(0, index)["payload_hash"] for index in (2, 5)]
        cluster.wait_for_markers(cluster.nodes, [2, 5])
        time.sleep(3)
        restart_node(cluster, None if is_control else payload_hashes[0])
        with run_prometheus(cluster):
            time.sleep(5)
            restart_node(cluster, payload_hashes[1])
            assert b"mergemesh_corrupt_files_total 1" in cluster.send_request(0, "GET", "/metrics").body
            has_alert = wait_until(lambda: "MergemeshCorruptFiles" in list_alert_names(), 20, 1)
            return [] if has_alert else ["node 0 found a damaged payload, and no alert is pending or firing"]


run_case(check_case)
