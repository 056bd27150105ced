"""A node that starts on a full disk, and has missed more records than its reserve holds, never catches up. It evicts
no replaced payload, and a purge frees nothing.

Promise: a full node first evicts what it can, and recovers when an operator purges a pool. Connected nodes converge
within 60 s.
Trigger: 4 nodes. The disk of node 3 is full, and 28 MB of it are replaced payloads of the pool `large`. The node is
stopped while the fleet writes 12 MB of records, which policy changes produce fastest. It starts again. After 30 s,
an admin purges `large`.
Expected: node 3 evicts replaced payloads, stores the records and serves the pool `sum`, at the latest after the
purge.
With the bug: it keeps every payload, is not ready and answers `catching_up` for all pools, also 60 s after the
purge.
Control: node 3 keeps running.
"""

from storage_support import *

FULL_NODE = 3


def write_records(cluster):
    for index in range(1000):
        head = cluster.send_request(0, "GET", "/v1/pools/sum/policy").body["head"]
        policy = {"block": [f"team-{index}-{team_index}".ljust(60, "x") for team_index in range(200)]}
        cluster.send_write(0, "PUT", f"/v1/pools/sum/policy?head={head}", json.dumps(policy).encode())


def wait_for_recovery(cluster, timeout):
    is_recovered = wait_until(
        lambda: cluster.is_ready(FULL_NODE) and cluster.get_markers(FULL_NODE) == [0], timeout, 0.5
    )
    paths = (cluster.get_data_directory(FULL_NODE) / "payloads").iterdir()
    payload_size = sum(path.stat().st_size for path in paths)
    print(f"  /readyz: {cluster.send_request(FULL_NODE, 'GET', '/readyz').body}")
    print(f"  pool sum: {cluster.get_markers(FULL_NODE)}; {payload_size // MIB} MiB of payloads")
    return bool(is_recovered)


def check_recovery(is_control):
    with DiskCluster(4, width=8, node_flags=["--checkpoint-interval=1"]) as cluster:
        cluster.mount_disk(FULL_NODE, "tmpfs", 300)
        start_cluster(cluster)
        cluster.push_delta(0, 0)
        shape = {"weight": 500_000}
        cluster.send_write(0, "PUT", "/v1/pools/large?strategy=task_arithmetic", create_random_tensors(0, shape, 1))
        for seed in range(1, 16):
            path = "/v1/pools/large/contributions?slot=run"
            payload_hash = cluster.send_write(0, "POST", path, create_random_tensors(seed, shape))["payload_hash"]
            assert wait_until(lambda: cluster.list_holders(payload_hash, [FULL_NODE])), "node 3 lacks a payload"
        time.sleep(3)
        if not is_control:
            cluster.kill_nodes([FULL_NODE])
        cluster.fill_disk(FULL_NODE, 0)
        write_records(cluster)
        cluster.start_nodes([FULL_NODE])
        print("with evictable payloads:")
        has_evicted = wait_for_recovery(cluster, 30)
        cluster.run_checked([0], "pool", "delete", "large", "--purge")
        print("after the purge:")
        return not (wait_for_recovery(cluster, 60) and has_evicted)


run_check(check_recovery)
