"""In a partition, an admin purges a pool to which a team pushes on the other side. The heal deletes that push for good.

Trigger: 6 nodes in 2 partitioned regions, with the purge in region 0 and the push in region 1. Control: no push.
Expected: the pool stays listed as deleted, with the push's payload on every node. A second purge removes it.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        purged_hash = cluster.push_file(0, 1, "--wait", "fleet")["payload_hash"]
        cluster.isolate_nodes([0, 2, 4])
        spared_hash = None if is_control else cluster.push_file(1, 3)["payload_hash"]
        cluster.run_checked([0], "pool", "delete", "sum", "--purge")
        cluster.block_pairs([])
        get_statuses = lambda payload_hash: {
            cluster.send_request(node, "GET", f"/v1/payloads/{payload_hash}").status for node in cluster.nodes
        }
        list_deleted = lambda: cluster.run_checked([0], "pool", "list", "--deleted")["pools"]
        assert wait_until(lambda: get_statuses(purged_hash) == {404}, 60), (
            "the purge has not freed the observed payload"
        )
        if is_control:
            return [f"{pool} is listed" for pool in list_deleted()]
        if not wait_until(lambda: get_statuses(spared_hash) == {200}, 30):
            return [f"the unobserved payload gives {get_statuses(spared_hash)}"]
        if [pool["deletion"]["unobserved_count"] for pool in list_deleted()] != [1]:
            return [f"the deleted pools are {list_deleted()}"]
        cluster.run_checked([0], "pool", "delete", "sum", "--purge")
        is_freed = wait_until(lambda: get_statuses(spared_hash) == {404}, 60)
        return [] if is_freed and not list_deleted() else ["the second purge has left a part of the pool"]


run_case(__doc__, find_faults)
