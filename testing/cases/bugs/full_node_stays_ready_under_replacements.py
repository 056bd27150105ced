"""A full node stays ready with an old checkpoint, as long as a run replaces its slot more often than every 20 s.

Promise: "After 20 s without a live [payload], it is not ready" (fleet.md); D12, U46.
Trigger: one of 4 nodes has no room for a payload. A run pushes to one slot every 10 s, through another node.
Expected: the node is not ready within 40 s of its first omission.
With the bug: it stays ready, and serves the first checkpoint.
Control: the run stops after one push.
"""

from storage_support import *

FULL_NODE = 3


def create_file(seed):
    values = np.random.default_rng(seed).standard_normal(4 * MIB, "f4") * np.float32(0.01 if seed else 1)
    return serialize_canonical({"weight": round_to_bf16(values)})


def check_readiness(is_control):
    with DiskCluster(4) as cluster:
        cluster.mount_disk(FULL_NODE, "tmpfs", 320)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_file(0))
        push_delta = lambda seed: cluster.send_write(
            0, "POST", "/v1/pools/lab/contributions?slot=run", create_file(seed)
        )
        cluster.wait_for_set(cluster.nodes, {push_delta(1)["contribution_id"]}, "lab")
        # The node makes room for the first pushes by deleting its spare model and its snapshots.
        for seed in range(2, 12):
            cluster.fill_disk(FULL_NODE, MIB)
            pushed = cluster.send_write(0, "POST", "/v1/pools/lab/contributions", create_file(seed))
            time.sleep(2)
            cluster.fill_disk(FULL_NODE, MIB)
            if not wait_until(lambda: cluster.get_digest(FULL_NODE, "lab") == cluster.get_digest(0, "lab"), 5):
                cluster.retract_contribution(0, pushed["contribution_id"], "lab")
                time.sleep(2)
                break
        digest, start_time = cluster.get_digest(FULL_NODE, "lab"), get_time()
        for seed in range(20, 32):
            cluster.fill_disk(FULL_NODE, MIB)
            if not is_control or digest == cluster.get_digest(0, "lab"):
                push_delta(seed)
            if wait_until(lambda: cluster.send_request(FULL_NODE, "GET", "/readyz").status == 503, 10, 0.2):
                print(f"not ready after {get_time() - start_time:.0f} s")
                return False
            if (served_digest := cluster.get_digest(FULL_NODE, "lab")) != digest:
                print(f"a payload has fit after {get_time() - start_time:.0f} s: {served_digest}")
                digest, start_time = served_digest, get_time()
            elif get_time() - start_time > 50:
                print(f"ready with a stale model for {get_time() - start_time:.0f} s")
                return True
        raise AssertionError("the payloads keep fitting")


run_check(check_readiness)
