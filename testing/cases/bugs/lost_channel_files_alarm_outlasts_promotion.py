"""The alarm for a channel's lost files continues after the promotion that it advises.

Promise: "no reachable node supplies file ... of a pin or a channel; ... or promote another version" (the pool's warning).
Trigger: every node loses the model and the manifest of the channel's version. The operator promotes another version.
Expected: the alarm ends, no file is pending, and `promote --previous` does not move the channel to the lost version.
With the bug: the lost version is one of the channel's two previous ones, so the alarm lasts for two further promotions.
Control: the files are not lost.
"""

from operations import *


def list_unavailable_series(cluster, node):
    lines = cluster.send_request(node, "GET", "/metrics").body.decode().splitlines()
    return [line for line in lines if line.startswith("mergemesh_unavailable_payload{")]


def check_case(is_control):
    with OperatedCluster(3) as cluster:
        start_cluster(cluster)
        cluster.push_delta(0, 1)
        cluster.wait_for_markers(cluster.nodes, [1])
        list_blobs = lambda: set(cluster.directory.glob("node-*/payloads/*"))
        earlier_paths = list_blobs()
        cluster.run_checked([0], "promote", "sum", "production")
        channel_paths = [path for path in list_blobs() - earlier_paths if path.is_file()]
        assert len(channel_paths) == 6, channel_paths
        cluster.push_delta(0, 2)
        cluster.wait_for_markers(cluster.nodes, [1, 2])
        cluster.stop_nodes(cluster.nodes)
        for path in [] if is_control else channel_paths:
            path.unlink()
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes, 90)
        assert is_control or wait_until(lambda: list_unavailable_series(cluster, 0), 60, 1), "no alarm was raised"
        set_digest = cluster.run_checked([0], "promote", "sum", "production")["set_digest"]
        has_ended = wait_until(lambda: not any(list_unavailable_series(cluster, node) for node in cluster.nodes), 10)
        violations = [] if has_ended else [f"node 0 still exports {list_unavailable_series(cluster, 0)}"]
        if not wait_until(lambda: cluster.count_pending_payloads(0) == 0, 10, 0.5):
            violations.append("files are still pending")
        if not is_control:
            has_notice = "previous version" in cluster.run_client([0], "status", "--fleet").stdout
            violations += ["the status does not name the lost previous version"] * (not has_notice)
            cluster.run_command([0], "promote", "sum", "production", "--previous", "--retry-timeout=1s")
            assert cluster.run_checked([0], "channels", "sum")["channels"][0]["set_digest"] == set_digest
        return violations


run_case(check_case)
