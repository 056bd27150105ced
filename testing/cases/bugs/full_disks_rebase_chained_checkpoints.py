"""On disks that have little space beside their headroom, chained checkpoints make every node rebase payloads.

Promise: docs/reference/retention.md, "Chains" and "Free space".
Trigger: three nodes have 4 MiB free beside their headroom. Six runs push five more checkpoints of an 8 MiB model each.
Expected: a node rebases at most twice, and its headroom is free in the end.
With the bug: each node rebases 7 times.
Control: the disks have plenty of space.
"""

from storage_support import *

MODEL_SIZE = 8 * MIB
HEADROOM = "mergemesh_disk_headroom_bytes"
RUN_COUNT, ROUND_COUNT, MAX_REBASE_COUNT = 6, 5, 2


def read_metric(cluster, node, name):
    lines = cluster.send_request(node, "GET", "/metrics").body.decode().splitlines()
    return int(float(next(line for line in lines if line.startswith(name)).split()[-1]))


def check_rebases(is_control):
    with DiskCluster(3, node_flags=["--retention-percent", "50", "--version-cache-mib", "0"]) as cluster:
        os.environ["MERGEMESH_CACHE_DIR"] = str(cluster.directory / "cache")
        for node in cluster.nodes:
            cluster.mount_disk(node, "tmpfs", 400)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        rng, path = np.random.default_rng(0), cluster.directory / "model.safetensors"
        base = rng.standard_normal(MODEL_SIZE // 2, "f4")
        base_bytes = serialize_canonical({"weight": round_to_bf16(base)})
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", base_bytes)
        weights = [base.copy() for _ in range(RUN_COUNT)]

        def push_checkpoint(run, step_size):
            weights[run] += rng.standard_normal(base.size, "f4") * np.float32(step_size)
            path.write_bytes(serialize_canonical({"weight": round_to_bf16(weights[run])}))
            flags = ["--checkpoint", "--slot", f"run-{run}", "--wait", "fleet"]
            cluster.run_checked([run % len(cluster.nodes)], "push", "lab", path, *flags)

        for run in range(RUN_COUNT):
            push_checkpoint(run, 0.02)
        for node in [] if is_control else cluster.nodes:
            cluster.fill_disk(node, read_metric(cluster, node, HEADROOM) + 4 * MIB)
        for index in range(RUN_COUNT * ROUND_COUNT):
            push_checkpoint(index % RUN_COUNT, 0.005)

        def has_headroom():
            return all(cluster.get_free_size(node) >= read_metric(cluster, node, HEADROOM) for node in cluster.nodes)

        assert wait_until(has_headroom, timeout=150), "a node has not restored its headroom"
        counts = [read_metric(cluster, node, "mergemesh_rebased_payloads") for node in cluster.nodes]
        print(f"rebases of each node for {RUN_COUNT * ROUND_COUNT} checkpoints: {counts}")
        return max(counts) > MAX_REBASE_COUNT


run_check(check_rebases)
