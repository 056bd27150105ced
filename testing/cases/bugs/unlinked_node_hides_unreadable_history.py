"""A lookup gives `version_not_found` although a node without a link to the asked one cannot read its history.

Promise: a node says that a version does not exist only if every history that may have it was read.
Trigger: node 0 of 3 cannot read a segment of its history, and its link with node 1 is cut. Node 1 is asked for a digest
that no readable history has. The search reaches node 0 through node 2.
Expected: `internal`, which names node 0.
With the bug: `version_not_found`, which clients take as final.
Control: the link is not cut.
"""

from operations import *


def check_lookup(is_control):
    with OperatedCluster(3) as cluster:
        start_cluster(cluster)
        history_path = cluster.get_data_directory(0) / "history"
        assert wait_until(lambda: any(history_path.glob("*")), 30), "node 0 has no history"
        # Every read of a directory fails, also for root.
        (next(history_path.glob("*")) / "variants" / f"{1:020}").mkdir(parents=True)

        def get_error_code(node):
            response = cluster.send_request(node, "GET", f"/v1/pools/sum/manifest?version={'0' * 64}")
            print(f"node {node}: {response.body}")
            return response.code

        assert wait_until(lambda: get_error_code(2) == "internal", 30), "node 2 does not report the read error"
        if not is_control:
            cluster.block_pairs([(0, 1), (1, 0)])
        # Node 1 may give `unavailable` while it closes the link.
        codes = wait_until(lambda: {get_error_code(1)} & {"internal", "version_not_found"}, 60)
        assert codes, "node 1 gives no final answer"
        return [] if "internal" in codes else ["node 1 gives version_not_found"]


run_case(check_lookup)
