"""A write is acknowledged only once its record is durable on the named nodes. A missing `records.log` is fetched
again.

Trigger: `records.log` of node 1 is deleted while it runs, with the default scrub interval of an hour. A push is
then acknowledged, and names node 1. The other disks are lost, node 1 restarts, and 2 empty nodes join it.
Expected: the push is refused, or the survivor serves it, as it does without the deletion (--control).
With the bug: the record went to the unlinked file. The fleet is ready, and has no pool.
"""

from recovery_support import *


def check_durability(is_control):
    with RecoveryCluster(3, region_count=1) as cluster:
        start_cluster(cluster)
        if not is_control:
            (cluster.get_data_directory(1) / "records.log").unlink()
        time.sleep(3)
        response = cluster.send_request(
            0, "POST", "/v1/pools/sum/contributions", encode_tensors(create_delta(2)), timeout=60
        )
        if response.code == "refused":
            return False
        assert cluster.get_node_id(1) in response.body["replicas"], response[:3]
        cluster.kill_nodes(cluster.nodes, signal.SIGTERM)
        cluster.wipe_node(0)
        cluster.wipe_node(2)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        print("the survivor serves:", cluster.get_markers(1))
        return cluster.get_markers(1) != [2]


run_check(check_durability)
