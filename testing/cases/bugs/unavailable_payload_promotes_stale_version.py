"""While one payload of a pool is unavailable, `promote` of `latest` takes a version that lacks an acknowledged push.

The choice of a write's target needs evidence from peers (`stale_url_gives_false_success`).
Trigger: every node has lost a payload that it had published, and has raised the alarm. Another push with `--wait`
is served by node 1, while its payload is still on a slow link to node 0. `promote` then runs with the URLs of nodes
0 and 1.
Expected: the channel has the push, or the command fails.
With the bug: it exits with 0, and the channel has the version before the push.
Control: no payload is lost. The command waits for the transfer, and promotes the new version.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(4, bulk_size=1_000_000) as cluster:
        set_ethernet_mtu()
        start_cluster(cluster)
        lost_hash = cluster.push_file(1, 2, "--wait", "fleet")["payload_hash"]
        cluster.push_file(1, 1, "--wait", "fleet")
        time.sleep(6)
        if not is_control:
            for node in cluster.nodes:
                (path,) = (cluster.get_data_directory(node) / "payloads").glob(f"*{lost_hash}*")
                flip_bit(path, 100_000)
            for node in cluster.nodes:  # A read finds the damage.
                cluster.send_request(node, "GET", f"/v1/payloads/{lost_hash}", timeout=3)
            has_alarm = lambda node: cluster.send_request(node, "GET", "/v1/pools/sum").body["problems"]
            assert wait_until(lambda: all(map(has_alarm, cluster.nodes)), 70), "a node raises no alarm"
            cluster.wait_for_markers(cluster.nodes, [1])

        cluster.limit_link(0, 4)
        cluster.push_file(1, 5, "--wait")
        assert 5 in cluster.get_markers(1) and 5 not in cluster.get_markers(0), "node 0 has the payload already"
        start_time = get_time()
        code, _ = cluster.run_command([0, 1], "promote", "sum", "production")
        print(f"promote: {code} after {get_time() - start_time:.1f} s")
        if code:
            return []
        time.sleep(2)
        markers = cluster.get_version_markers(1, "production")
        return [] if 5 in markers else [f"the channel has deltas {markers}, although node 1 had served delta 5"]


run_case(__doc__, find_faults)
