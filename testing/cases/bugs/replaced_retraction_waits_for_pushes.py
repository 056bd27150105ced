"""The retraction of a contribution whose slot has a later write is merged together with every push that is ready.

Promise: bulk transfers do not delay retractions.
Trigger: as in retraction_waits_for_adapter_pushes, but the retracted adapter is in a slot, and its replacement is
pushed just before the retraction. Control: the retraction follows once every node serves the burst.
Expected: every node serves the retraction within 1 s plus 3 times the time that a retraction takes without pushes.
"""

from slot_support import *

MODULE_NAMES = [f"model.layers.{index}.mlp.up_proj" for index in range(3)]
# Up to 12 contributions, a `ties` pool has only a part of its sums.
SHAPE, RANK, ADAPTER_COUNT, SMALL_COUNT = (4096, 4096), 256, 10, 16


def measure_retraction(cluster, contribution_id):
    start_time = get_time()
    cluster.retract_contribution(0, contribution_id, "lora")
    ack_seconds = get_time() - start_time
    is_removed = lambda node: contribution_id not in cluster.get_served_set(node, "lora")
    assert wait_until(lambda: all(map(is_removed, cluster.nodes)), 120), "the retraction is not served after 120 s"
    print(f"retraction acknowledged after {ack_seconds:.1f} s, and served after {get_time() - start_time:.1f} s")
    return get_time() - start_time


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        all_cores = os.sched_getaffinity(0)
        for node, core in zip(cluster.nodes, random.sample(sorted(all_cores), 3)):
            os.sched_setaffinity(0, {core})
            cluster.start_nodes([node])
        os.sched_setaffinity(0, all_cores)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(
            0, "PUT", "/v1/pools/lora?strategy=ties&density=0.3", create_dense_file(0, MODULE_NAMES, SHAPE, 1)
        )
        write_small_adapter = lambda seed: write_adapter(
            cluster.directory / f"small-{seed}", 100 + seed, MODULE_NAMES, SHAPE, 1
        )
        delta_ids = [
            cluster.run_checked([0], "push", "lora", write_small_adapter(seed), "--slot", f"slot-{seed}")[
                "contribution_id"
            ]
            for seed in range(SMALL_COUNT)
        ]
        cluster.wait_for_set(cluster.nodes, set(delta_ids), "lora", 90)
        idle_seconds = measure_retraction(cluster, delta_ids[0])
        results = []
        push_adapter = lambda node, path: results.append(cluster.run_command([node], "push", "lora", path)[0])
        paths = [
            write_adapter(cluster.directory / f"adapter-{seed}", seed, MODULE_NAMES, SHAPE, RANK)
            for seed in range(ADAPTER_COUNT)
        ]
        pushes = [threading.Thread(target=push_adapter, args=(index % 3, path)) for index, path in enumerate(paths)]
        [push.start() for push in pushes]
        assert wait_until(lambda: len(results) == ADAPTER_COUNT, 100), "the pushes were not acknowledged after 100 s"
        if is_control:
            assert wait_until(
                lambda: all(
                    len(cluster.get_served_set(node, "lora")) == ADAPTER_COUNT + SMALL_COUNT - 1
                    for node in cluster.nodes
                ),
                120,
            )
        print(
            "adapters that each node does not serve yet:",
            [ADAPTER_COUNT + SMALL_COUNT - 1 - len(cluster.get_served_set(node, "lora")) for node in cluster.nodes],
        )
        cluster.run_checked([0], "push", "lora", write_small_adapter(SMALL_COUNT), "--slot", "slot-1")
        burst_seconds = measure_retraction(cluster, delta_ids[1])
        [push.join() for push in pushes]
        print("errors of the pushes:", [code for code in results if code])
        return [f"the retraction takes {burst_seconds:.1f} s, and {idle_seconds:.1f} s without pushes"] * (
            burst_seconds > 1 + 3 * idle_seconds
        )


run_case(__doc__, find_faults)
