"""Diffs that wait for a fleet query hold the 4 diff permits, so an admin's local diff waits for them.

Promise: a team's burst delays only that team, and capacity is reserved for admins (U23, U45).
Trigger: one of 4 nodes is paused. 4 teams each request one diff from an unknown digest.
Expected: an admin's diff of two local versions takes milliseconds.
With the bug: it takes as long as the fleet query, over 3 s.
Control: no node is paused.
"""

from concurrent.futures import ThreadPoolExecutor

from operations import *


def check_case(is_control):
    with OperatedCluster(4) as cluster, ThreadPoolExecutor(4) as executor:
        start_cluster(cluster)
        digest = cluster.send_request(0, "GET", "/v1/pools/sum/version").body["set_digest"]
        cluster.push_delta(0, 1)
        cluster.wait_for_markers(cluster.nodes, [1])
        tokens = [cluster.create_token(f"team-{index}", "read") for index in range(4)]
        cluster.signal_nodes([] if is_control else [3], signal.SIGSTOP)
        for token in tokens:
            path = f"/v1/pools/sum/diff?from={os.urandom(32).hex()}"
            executor.submit(cluster.send_request, 0, "GET", path, token=token)
        time.sleep(0.2)
        start_time = get_time()
        assert cluster.send_request(0, "GET", f"/v1/pools/sum/diff?from={digest}").status == 200
        duration = get_time() - start_time
        return [f"the admin's diff took {duration:.1f} s"] * (duration > 1.5)


run_case(check_case)
