"""A node that crashes again soon after its restart is marked down late, and cannot be removed until then.

gossip.md: "Either end then dials the other. Two failed dials mark the peer as down". `fleet remove` says
"a node is marked within about 20 s after its failure".
Trigger: node 6 gets SIGKILL, is marked down, starts again, and gets SIGKILL once it is ready. There are up to 8 attempts.
Expected: it is marked down within 25 s of each SIGKILL.
With the bug: `mergemesh_down_members` is 0 on every node, and `fleet remove` refuses.
Control: the node runs for 15 s before each SIGKILL.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(7, seed_nodes=[0, 1, 2]) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.create_pool(0, "sum")
        cluster.wait_for_markers(cluster.nodes, [])

        def is_marked_down():
            return b"\nmergemesh_members 6\n" in cluster.send_request(0, "GET", "/metrics").body

        for attempt_index in range(3 if is_control else 8):
            cluster.kill_nodes([6])
            start_time = get_time()
            wait_until(is_marked_down, 70, 0.2)
            detection_seconds = get_time() - start_time
            print(f"SIGKILL {attempt_index + 1}: marked down is {is_marked_down()} after {detection_seconds:.0f} s")
            if detection_seconds > 25:
                return [f"node 6 counted as up for {detection_seconds:.0f} s after its SIGKILL"]
            cluster.start_nodes([6])
            cluster.wait_until_ready([6])
            time.sleep(15 if is_control else 0.2)
        return []


run_case(check_case)
