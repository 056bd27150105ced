"""A node that receives a rollback before an earlier push reports that it serves the rollback, although it serves
another set.

Promise: a wait ends when the node serves the write; a rollback is one version with the earlier digest.
Trigger: 4 nodes. Node 3 is partitioned while delta 3 is pushed to slot `other`. The partition heals over a link of
64 kbit/s, and as soon as a connection opens, the pool is rolled back to a version with delta 3. `/wait?write=`,
which `rollback --wait` calls, goes to node 3. Control: the rollback follows once node 3 serves delta 3.
Expected: when the wait is complete, node 3 serves the target, [1, 3].
With the bug: it serves [1], until its anti-entropy session ends.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(4, region_count=1) as cluster:
        start_cluster(cluster)
        first_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")["contribution_id"]
        cluster.push_file(0, 4, "--slot", "math", "--wait", "fleet")
        cluster.isolate_nodes([3])
        count_links = lambda node: cluster.get_metric(node, "mergemesh_links")
        assert wait_until(lambda: count_links(3) == 0, 20), "node 3 keeps its links"
        time.sleep(3)
        cluster.push_file(0, 3, "--slot", "other", "--wait")
        target = cluster.run_checked(
            [0], "pull", "sum", "--with", first_id, "--output", cluster.directory / "trial.safetensors"
        )["set_digest"]
        path = f"/v1/pools/sum/rollback?version={target}"
        plan = json.dumps(cluster.send_request(0, "GET", path).body)
        cluster.limit_links([([0, 1, 2], [3]), ([3], [0, 1, 2])], 0.064, burst_size=1600)
        count_fleet_links = lambda: sum(map(count_links, [0, 1, 2]))
        link_count = count_fleet_links()
        cluster.block_pairs([])
        assert wait_until(lambda: count_fleet_links() > link_count, 60, 0.005), "no link to node 3 opened"
        if is_control:
            cluster.wait_for_markers([3], [3, 4], 60)
        connection = http.client.HTTPConnection("127.0.2.1", HTTP_PORT)
        connection.request(
            "POST",
            f"{path}&request_id=1",
            plan,
            {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"},
        )
        wait_path = f"/v1/pools/sum/wait?write={json.load(connection.getresponse())['write_id']}"
        assert wait_until(lambda: cluster.send_request(3, "GET", wait_path, timeout=30).body.get("complete"), 60), (
            "the wait did not complete"
        )
        changes = cluster.record_markers([3], 30, lambda markers: markers == [1, 3])
        print("(seconds after the wait, node, deltas):", changes)
        return [f"the wait is complete, and node 3 serves {changes[0][2]}"] * (changes[0][2] != [1, 3])


run_case(__doc__, find_faults)
