"""A missing `models/` is merged again, and a missing `payloads/` is fetched again from peers (disk-format.md).

Trigger: while the nodes run, `models/` is deleted on node 0, `payloads/` on node 1 and `history/` on node 2, as an
operator might to free space. A push and a retraction follow.
Expected: each node recovers, and serves what it does if nothing is deleted (--control).
With the bug: until a restart, nodes 0 and 1 stop serving the pool while /readyz stays 200. Node 1 reports that no
reachable node supplies the base, which 4 peers hold. Node 2 records no further version, so its log lacks the
versions that it serves.
"""

from recovery_support import *


def check_recovery(is_control):
    with RecoveryCluster(5, region_count=1, node_flags=["--scrub-interval", "5"]) as cluster:
        start_cluster(cluster)
        retracted_id = cluster.push_delta(4, 2)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [2])
        time.sleep(1)
        if not is_control:
            for node, name in enumerate(["models", "payloads", "history"]):
                shutil.rmtree(cluster.get_data_directory(node) / name)
        cluster.push_delta(4, 5)
        cluster.retract_contribution(4, retracted_id)
        is_served = wait_until(lambda: all(cluster.get_markers(node) == [5] for node in cluster.nodes), 45, 0.5)
        for node in range(3):
            print(f"node {node}: serves {cluster.get_markers(node)}, ready: {cluster.is_ready(node)}")
        print(cluster.run_client([4], "status", "--fleet").stdout)
        versions = cluster.send_request(2, "GET", "/v1/pools/sum/log").body["versions"]
        is_logged = cluster.get_digest(2) in [version["set_digest"] for version in versions]
        print("the log of node 2 has its served version:", is_logged)
        return not (is_served and is_logged)


run_check(check_recovery)
