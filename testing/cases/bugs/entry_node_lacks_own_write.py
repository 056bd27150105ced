"""A node acknowledges a write before it has stored it, and then answers with the earlier state.

Trigger: the fsyncs of node 0 of 5 take 0.7 s. Node 0 acknowledges a push, a pool and a retraction, and each is read
back there at once. `--plain` omits the slow fsyncs, and repeats the writes 100 times.
Expected: the node shows each write that it has acknowledged.
With the bug: it lists the retracted contribution as live, or omits the push from its listing.
Control: the same fault in a fleet of 3, where the entry node is always a replica.
"""

from leads_support import *


def find_violations(is_control):
    is_plain, counts = "--plain" in sys.argv, collections.Counter()
    with FaultCluster(3 if is_control else 5) as cluster:
        start_cluster(cluster)
        round_count = 100 if is_plain else 4
        with cluster.inject_fault([] if is_plain else [0], "fsync,fdatasync", "delay_enter=700ms"):
            for index in range(round_count):
                push = cluster.push_delta(0, 3 * index)
                path = f"{POOL_PATH}/contributions/{push['contribution_id']}"
                if push["contribution_id"] not in cluster.list_contributions(0, "sum"):
                    counts["the listing omits an acknowledged push"] += 1
                assert wait_until(lambda: cluster.send_request(0, "GET", path).status == 200), "the push stays unknown"
                cluster.retract_contribution(0, push["contribution_id"])
                if (state := cluster.send_request(0, "GET", path).body.get("state")) != "retracted":
                    counts[f"an acknowledged retraction leaves the state {state}"] += 1
                pool_path = f"/v1/pools/pool-{index}"
                cluster.send_write(
                    0, "PUT", f"{pool_path}?strategy=average", encode_tensors({"weight": np.full(64, index)})
                )
                if (code := cluster.send_request(0, "GET", pool_path).code) not in (None, "catching_up"):
                    counts[f"an acknowledged pool gives {code}"] += 1
        return [f"{message} in {count} of {round_count} rounds" for message, count in counts.items()]


run_case(find_violations)
