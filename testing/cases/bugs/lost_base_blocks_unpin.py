"""A removal should not need the pool's base, as a retraction does not.

Trigger: every node loses the file of the pool's base. An admin then removes a pin and deactivates a contribution.
Expected: both are acknowledged, as with the base (--control).
With the bug: both give `refused`, although 3 nodes are reachable.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(3, region_count=1, node_flags=["--scrub-interval", "3"]) as cluster:
        start_cluster(cluster)
        contribution_id = cluster.push_delta(0, 0)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [0])
        cluster.send_write(0, "PUT", "/v1/pools/sum/pins/release")
        time.sleep(2)
        if not is_control:
            base_hash = blake3(encode_tensors(create_base())).hexdigest()
            for node in cluster.nodes:
                cluster.list_payload_files(node, base_hash)[0].unlink()
            time.sleep(35)  # The scrub interval, and 20 s until the base is unavailable.
        requests = [("DELETE", "pins/release"), ("POST", f"contributions/{contribution_id}/deactivate")]
        responses = {
            path: cluster.send_request(0, method, f"/v1/pools/sum/{path}", timeout=60) for method, path in requests
        }
        assert all(response.status for response in responses.values()), responses
        return [f"{path}: {response.body}" for path, response in responses.items() if response.code]


run_case(check_case)
