"""A node answers a channel with an intermediate version that has a retracted contribution, since it lacks its manifest.

Trigger: one of 4 nodes cannot store files while the channel moves to a variant with A, and `retract A --update-channels` moves it again.
Expected: that node answers with the last version, or with an error.
With the bug: it answers with the variant that has A. Control: it can store files.
"""

from leads_support import *

FAULTY_NODE = 3
ELEMENT_COUNTS = {"weight": 4096}
# A manifest of this many contributions is not packed, so it needs a file of its own.
CONTRIBUTION_COUNT = 70


def find_violations(is_control):
    with FaultCluster(4) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=average", create_random_tensors(0, ELEMENT_COUNTS, 1))
        payloads = (create_random_tensors(1 + seed, ELEMENT_COUNTS) for seed in range(CONTRIBUTION_COUNT))
        ids = [cluster.send_write(0, "POST", "/v1/pools/lab/contributions", it)["contribution_id"] for it in payloads]
        cluster.wait_for_set(cluster.nodes, set(ids), "lab")

        def get_channel(node):
            return cluster.send_request(node, "GET", "/v1/pools/lab/channels/production").body

        cluster.run_checked([0], "promote", "lab", "production")
        assert wait_until(lambda: get_channel(FAULTY_NODE).get("state") == "live")
        with cluster.inject_fault([] if is_control else [FAULTY_NODE], "fallocate,/^rename", "error=EIO"):
            cluster.run_checked([0], "promote", "lab", "production", "--without", ids[1])
            cluster.run_checked([0], "retract", "lab", ids[0], "--update-channels")
            last_digest = get_channel(0)["set_digest"]
            assert wait_until(lambda: get_channel(FAULTY_NODE).get("set_digest") == last_digest)
            response = cluster.send_request(FAULTY_NODE, "GET", "/v1/pools/lab/manifest?version=production")
        is_stale = response.status == 200 and response.body["set_digest"] != last_digest
        return [f"the node answers with version {response.body['set_digest']}"] if is_stale else []


run_case(find_violations)
