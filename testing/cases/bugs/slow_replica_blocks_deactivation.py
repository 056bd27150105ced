"""An unpin or a deactivation adds no bytes, so it should not wait for a node that is fetching the pool.

Trigger: one of 3 nodes is replaced, and fetches the base and a payload over a slow link. With --control, the link is fast.
Expected: an unpin and a deactivation are each acknowledged within 15 s.
With the bug: they wait for the transfers, which take minutes.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3, bulk_size=2_000_000, region_count=1) as cluster:
        set_ethernet_mtu()
        start_cluster(cluster)
        contribution_id = cluster.push_delta(0, 2)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [2])
        cluster.send_write(0, "PUT", "/v1/pools/sum/pins/release")
        cluster.kill_nodes([2])
        cluster.wipe_node(2)
        if not is_control:
            cluster.limit_links([([0, 1], [2])], 2)
        cluster.start_nodes([2])
        assert wait_until(lambda: cluster.send_request(2, "GET", "/v1/pools/sum").status == 200), "no catch-up"
        time.sleep(3)
        requests = [("DELETE", "pins/release"), ("POST", f"contributions/{contribution_id}/deactivate")]
        responses = {path: cluster.send_request(0, method, f"/v1/pools/sum/{path}") for method, path in requests}
        return [f"{path}: {response.code}" for path, response in responses.items() if response.code]


run_case(__doc__, find_faults)
