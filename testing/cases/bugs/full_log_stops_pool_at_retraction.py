"""A node without space for records stops serving a pool at the retraction of a replaced contribution.

Promise: a full node serves a retraction within a merge's time, whatever filled its disk. A node without room for
more records is not ready, and still stores and serves retractions.
Trigger: 4 nodes. The disk of node 3 is full, and the fleet's writes have used its reserve for records. A team
replaces the checkpoint of a slot, which node 3 cannot store, and then retracts the old checkpoint.
Expected: node 3 serves the pool without the old checkpoint within 10 s, for a model of 300 kB.
With the bug: it stores the retraction, and answers `catching_up` for the pool for more than 20 s.
Control: the checkpoint is retracted without a replacement.
"""

from storage_support import *

FULL_NODE = 3


def exhaust_record_space(cluster, other_id):
    for index in range(600):
        head = cluster.send_request(0, "GET", "/v1/pools/sum/policy").body["head"]
        policy = {"block": [f"team-{index}-{team_index}".ljust(60, "x") for team_index in range(300)]}
        cluster.send_write(0, "PUT", f"/v1/pools/sum/policy?head={head}", json.dumps(policy).encode())
    # Small records use the rest of the log's last extension.
    for index in range(300):
        cluster.send_write(0, "POST", f"/v1/pools/other/contributions/{other_id}/activate?weight={2 + index}")
    time.sleep(3)
    assert not cluster.is_ready(FULL_NODE), "node 3 still stores records"


def check_retraction(is_control):
    with DiskCluster(4, width=8, node_flags=["--checkpoint-interval=1"]) as cluster:
        cluster.mount_disk(FULL_NODE, "tmpfs", 100)
        start_cluster(cluster)
        cluster.push_delta(0, 0)
        path = "/v1/pools/sum/contributions?slot=run"
        old_id = cluster.send_write(0, "POST", path, encode_tensors(create_delta(3)))["contribution_id"]
        weights = encode_tensors({"weight": np.ones(8, "f4")})
        cluster.send_write(0, "PUT", "/v1/pools/other?strategy=task_arithmetic", weights)
        other_delta = encode_tensors({"weight": np.full(8, 0.01, "f4")})
        other_id = cluster.send_write(0, "POST", "/v1/pools/other/contributions", other_delta)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [0, 3])
        time.sleep(3)
        cluster.fill_disk(FULL_NODE, 0)
        exhaust_record_space(cluster, other_id)
        if not is_control:
            cluster.send_write(0, "POST", path, encode_tensors(create_delta(6)))
            time.sleep(2)
        assert cluster.get_markers(FULL_NODE) == [0, 3], "node 3 does not serve the old checkpoint"
        cluster.retract_contribution(0, old_id)
        start_time, previous = get_time(), None
        while get_time() < start_time + 60 and previous not in ([0], [0, 6]):
            if (markers := cluster.get_markers(FULL_NODE)) != previous:
                print(f"{get_time() - start_time:.1f} s: node 3 gives {markers}")
            previous = markers
            time.sleep(0.1)
        print(f"the wait ended after {get_time() - start_time:.1f} s")
        return get_time() > start_time + 10


run_check(check_retraction)
