"""A revocation is permanent, and applies on every node that it reaches. A revoked token gets nothing.

Trigger: the fsyncs of one of 5 connected nodes fail with EIO. An admin token is revoked through another node. The
failing node has received the revocation, as its /readyz says. 10 s later the revoked token is used there.
Expected: each request is refused, as on a healthy node (--control). For an unstored retraction, the node does stop
serving.
With the bug: for as long as the disk fails, the token downloads the model, retracts a contribution and purges the
pool. The healthy nodes, which refuse the token, acknowledge those writes as replicas, and delete the pool's
payloads.
"""

from recovery_support import *


def check_revocation(is_control):
    with RecoveryCluster(5, region_count=1) as cluster:
        recipe_hash = start_cluster(cluster)
        pushes = [cluster.push_delta(1, index) for index in (2, 5)]
        cluster.wait_for_markers(cluster.nodes, [2, 5])
        token = cluster.create_token("leaked", "admin")
        if not is_control:
            cluster.inject_fault(0, "fdatasync,fsync", "error=EIO")
        cluster.run_checked([1], "token", "revoke", token)
        time.sleep(10)
        assert all(cluster.send_request(node, "GET", "/v1/pools", token=token).status == 401 for node in range(1, 5))
        print("/readyz of node 0:", cluster.send_request(0, "GET", "/readyz").body)
        requests = [
            ("GET", "/v1/pools/sum/model"),
            ("DELETE", f"/v1/pools/sum/contributions/{pushes[0]['contribution_id']}"),
            ("DELETE", f"/v1/pools/sum@{recipe_hash}.0?purge=true"),
        ]
        statuses = []
        for method, path in requests:
            statuses.append(cluster.send_request(0, method, path, token=token, timeout=40).status)
            time.sleep(2)
            print(
                f"{method} {path[:40]} gives {statuses[-1]}; the healthy nodes serve {[cluster.get_markers(node) for node in range(1, 5)]}"
            )
        print(
            "healthy nodes with the other payload:",
            [node for node in range(1, 5) if cluster.list_payload_files(node, pushes[1]["payload_hash"])],
        )
        return any(status < 300 for status in statuses)


run_check(check_revocation)
