"""After a failover, `pull` of `latest` fails for its whole retry timeout, although the next node serves `latest`.

Promise: cli.md: a command tries the URLs in order. A node serves its last complete version while payloads arrive.
Trigger: 6 nodes in 2 regions, with 2 Mbit/s between them. Node 0 serves a new delta of 20 MB that region 1 is still
fetching. A pull has the URLs of nodes 0 and 1, and node 0 dies while it sends the model.
Expected: the pull gets the version that node 1 serves.
With the bug: every attempt asks node 1 for node 0's digest, and the pull fails with `catching_up` after about 30 s.
A new command succeeds at once.
Control: node 0 dies before the pull.
"""

from client_support import *
from slot_support import SlotCluster


def run_test(is_control):
    with SlotCluster(6, bulk_size=5_000_000) as cluster:
        entry_region, other_region = [0, 2, 4], [1, 3, 5]
        start_cluster(cluster)
        cluster.limit_links([(entry_region, other_region), (other_region, entry_region)], 2)
        push = start_command(cluster, [2], "push", "sum", cluster.write_delta(2))
        received_sizes = []

        def inspect_response(request_line, data):
            received_sizes.append(len(data))
            if sum(received_sizes) > 1_000_000:
                cluster.kill_nodes([0])
                return False

        try:
            cluster.wait_for_markers(entry_region, [2], 120)
            cluster.kill_nodes([0] * is_control)
            urls = [TcpProxy(0, on_response=inspect_response).url, 1]
            result = run_command(cluster, urls, "pull", "sum", "--output", cluster.directory / "served.safetensors")
            print(describe_result(result))
            assert cluster.get_markers(1) == [], "node 1 already has the payload"
            return ["the pull failed while node 1 served the pool"] * (result.status != 0)
        finally:
            push.kill()
            push.communicate()


run_script(run_test)
