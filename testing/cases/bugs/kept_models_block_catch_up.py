"""A node that starts on a full ext4 disk keeps model files that it does not serve, and never catches up.

Promise: a full node first evicts what it can, and connected nodes converge within 60 s.
Trigger: 4 nodes. Node 3 has an ext4 disk without reserved blocks, and two files of a 6 MB model: the served one and
the spare. It is stopped, its disk fills up, and the fleet writes 12 MB of records, which exceed its reserve. It
starts again.
Expected: node 3 deletes the spare model, stores the records and serves both pools, as 61ef6cc does.
With the bug: it keeps both files until its first publications, which wait for the catch-up, which waits for the
space. It is not ready, and answers `catching_up` for every pool.
Control: the disk is a tmpfs, on which a start deletes the models.
"""

from storage_support import *

FULL_NODE = 3


def write_records(cluster):
    for index in range(1000):
        head = cluster.send_request(0, "GET", "/v1/pools/sum/policy").body["head"]
        policy = {"block": [f"team-{index}-{team_index}".ljust(60, "x") for team_index in range(200)]}
        cluster.send_write(0, "PUT", f"/v1/pools/sum/policy?head={head}", json.dumps(policy).encode())


def list_model_sizes(cluster):
    return sorted(path.stat().st_size for path in (cluster.get_data_directory(FULL_NODE) / "models").iterdir())


def check_catch_up(is_control):
    with DiskCluster(4, width=8) as cluster:
        cluster.mount_disk(FULL_NODE, "tmpfs" if is_control else "ext4", 300)
        start_cluster(cluster)
        cluster.push_delta(0, 0)
        shape = {"weight": 1_500_000}
        has_large_pool = lambda: cluster.get_digest(FULL_NODE, "large") == cluster.get_digest(0, "large")
        cluster.send_write(0, "PUT", "/v1/pools/large?strategy=task_arithmetic", create_random_tensors(0, shape, 1))
        for seed in range(1, 3):
            cluster.send_write(0, "POST", "/v1/pools/large/contributions", create_random_tensors(seed, shape))
            time.sleep(2)
            assert wait_until(has_large_pool), "node 3 has not published the push"
        time.sleep(3)
        cluster.kill_nodes([FULL_NODE])
        print(f"model file sizes before the start: {list_model_sizes(cluster)}")
        cluster.fill_disk(FULL_NODE, 0)
        write_records(cluster)
        cluster.start_nodes([FULL_NODE])
        is_recovered = wait_until(lambda: cluster.get_markers(FULL_NODE) == [0] and has_large_pool(), 60, 0.5)
        print(f"/readyz: {cluster.send_request(FULL_NODE, 'GET', '/readyz').body}")
        print(f"pool sum: {cluster.get_markers(FULL_NODE)}; model file sizes: {list_model_sizes(cluster)}")
        return not is_recovered


run_check(check_catch_up)
