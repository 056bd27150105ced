""" "A purge frees space immediately": a purged pool's base stays on disk, and new nodes fetch it.

Trigger: one delta is pushed to two pools with different bases of one architecture. The first pool stores it as a
difference from its base, and is then purged.
Expected: the purged base leaves every disk, and the second pool keeps the delta.
With the bug: the replicas that did not receive the second upload keep the base and serve it at /v1/payloads, and a
node that joins afterwards fetches it. `--control` pushes another delta to the second pool.
"""

from storage_support import *

ELEMENT_COUNT = 2 * MIB


def check_purge(is_control):
    with DiskCluster(4, node_flags=["--checkpoint-interval", "2"]) as cluster:
        generator, first_nodes = np.random.default_rng(0), [0, 1, 2]
        bases = [round_to_bf16(generator.standard_normal(ELEMENT_COUNT, "f4") * 0.02) for _ in range(2)]
        base_files = [serialize_canonical({"weight": base}) for base in bases]
        checkpoint = round_to_bf16(
            widen_to_f32(bases[0]) + generator.standard_normal(ELEMENT_COUNT, "f4") * np.float32(3e-4)
        )
        delta = serialize_canonical({"weight": widen_to_f32(checkpoint) - widen_to_f32(bases[0]) + np.float32(0)})
        cluster.start_nodes(first_nodes)
        cluster.wait_until_ready(first_nodes)
        for pool, base_file in zip(("old", "new"), base_files):
            cluster.send_write(0, "PUT", f"/v1/pools/{pool}?strategy=task_arithmetic", base_file)
        cluster.send_write(0, "POST", "/v1/pools/old/contributions", delta)
        cluster.send_write(
            0,
            "POST",
            "/v1/pools/new/contributions",
            create_random_tensors(1, {"weight": ELEMENT_COUNT}) if is_control else delta,
        )
        cluster.run_checked([0], "pool", "delete", "old", "--purge")
        cluster.start_nodes([3])
        cluster.wait_until_ready([3])
        base_hash = blake3(base_files[0]).hexdigest()
        wait_until(lambda: not cluster.list_holders(base_hash), 75, 1)
        holders = cluster.list_holders(base_hash)
        print(f"holders of the purged base: {holders}, expected []")
        return bool(holders)


run_check(check_purge)
