"""Measures how long a retraction takes while a node merges a burst of large adapters."""

from slot_support import *

MODULE_NAMES = [f"model.layers.{index}.mlp.up_proj" for index in range(2)]
SHAPE, RANK, LARGE_COUNT, SMALL_COUNT = (4096, 4096), 512, 8, 8


def read_cpu_seconds(cluster):
    """Node 0 has one merge thread, so its CPU time is the duration on an idle machine."""
    fields = Path("/proc", str(cluster.processes[0].pid), "stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def activate_adapter(cluster, contribution_id):
    cluster.run_checked([0], "activate", "lora", contribution_id)


def find_delayed_retraction(before_burst=None, during_burst=None):
    """Retracts an adapter during a burst. Both callbacks get the cluster, and the id of the adapter's staged successor.

    The burst's job has the writes of `before_burst`, and starts before `during_burst`.
    """
    with SlotCluster(3, node_flags=["--checkpoint-interval=3600"]) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lora?strategy=average", create_dense_file(0, MODULE_NAMES, SHAPE, 1))

        def push_adapter(seed, rank, *flags):
            path = write_adapter(cluster.directory / f"adapter-{seed}", seed, MODULE_NAMES, SHAPE, rank)
            return cluster.run_checked([0], "push", "lora", path, *flags)["contribution_id"]

        def measure_until(condition, start_time):
            assert wait_until(lambda: condition(cluster.get_served_set(0, "lora")), 120, 0.02), "not served in 120 s"
            return read_cpu_seconds(cluster) - start_time

        def measure_retraction(contribution_id):
            start_time = read_cpu_seconds(cluster)
            cluster.retract_contribution(0, contribution_id, "lora")
            return measure_until(lambda ids: contribution_id not in ids, start_time)

        small_ids = [push_adapter(seed, 1, "--slot", f"run-{seed}") for seed in range(SMALL_COUNT)]
        cluster.wait_for_set(cluster.nodes, set(small_ids), "lora", 90)
        idle_seconds = measure_retraction(small_ids[0])
        large_ids = [push_adapter(100 + seed, RANK, "--stage") for seed in range(LARGE_COUNT)]
        successor_id = push_adapter(50, 1, "--slot", "run-1", "--stage")
        # The first activation gets a job of its own, and the next job has all the others.
        for contribution_id in large_ids:
            activate_adapter(cluster, contribution_id)
        if before_burst:
            before_burst(cluster, successor_id)
        assert large_ids[0] not in cluster.get_served_set(0, "lora"), "the first job ended before the last activation"
        measure_until(lambda ids: large_ids[0] in ids, 0)
        if during_burst:
            during_burst(cluster, successor_id)
        retraction_seconds = measure_retraction(small_ids[1])
        served_count = len(set(large_ids) & set(cluster.get_served_set(0, "lora")))
        message = (
            f"the retraction takes {retraction_seconds:.1f} s, and {idle_seconds:.1f} s without pushes; "
            f"its version has {served_count} of {LARGE_COUNT} large adapters"
        )
        print(message)
        return [message] * (retraction_seconds > 1 + 3 * idle_seconds and served_count == LARGE_COUNT)


def find_undone_burst(merged_fraction, node_flags=()):
    """Retracts an adapter once `merged_fraction` of a burst is merged."""
    rank, large_count, small_count = 256, 6, 16
    with SlotCluster(3, node_flags=["--checkpoint-interval=3600", *node_flags]) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lora?strategy=average", create_dense_file(0, MODULE_NAMES, SHAPE, 1))

        def push_adapter(seed, rank, *flags):
            path = write_adapter(cluster.directory / f"adapter-{seed}", seed, MODULE_NAMES, SHAPE, rank)
            return cluster.run_checked([0], "push", "lora", path, *flags)["contribution_id"]

        def measure_until(condition, start_time):
            assert wait_until(lambda: condition(cluster.get_served_set(0, "lora")), 120, 0.05), "not served in 120 s"
            return read_cpu_seconds(cluster) - start_time

        small_ids = [push_adapter(seed, 1) for seed in range(small_count)]
        cluster.wait_for_set(cluster.nodes, set(small_ids), "lora", 90)
        start_time = read_cpu_seconds(cluster)
        cluster.retract_contribution(0, small_ids[0], "lora")
        idle_seconds = measure_until(lambda ids: small_ids[0] not in ids, start_time)
        large_ids = [push_adapter(100 + seed, rank, "--stage") for seed in range(large_count)]

        def start_burst():
            """Activates the large adapters. The first one gets a job of its own, whose end this returns."""
            for contribution_id in large_ids:
                cluster.run_checked([0], "activate", "lora", contribution_id)
            measure_until(lambda ids: large_ids[0] in ids, 0)
            return read_cpu_seconds(cluster)

        def clear_burst():
            for contribution_id in large_ids:
                cluster.run_checked([0], "deactivate", "lora", contribution_id)
            cluster.wait_for_set(cluster.nodes, set(small_ids[1:]), "lora", 120)

        for _ in range(2):
            start_time = start_burst()
            burst_seconds = measure_until(set(large_ids).issubset, start_time)
            clear_burst()
        burst_start_time = start_burst()
        retraction_time = burst_start_time + burst_seconds * merged_fraction
        assert wait_until(lambda: read_cpu_seconds(cluster) >= retraction_time, 60, 0.01), "the merge has ended early"
        assert large_ids[-1] not in cluster.get_served_set(0, "lora"), "the merge has ended early"
        start_time = read_cpu_seconds(cluster)
        cluster.retract_contribution(0, small_ids[1], "lora")
        retraction_seconds = measure_until(lambda ids: small_ids[1] not in ids, start_time)
        total_seconds = measure_until(set(large_ids).issubset, burst_start_time)
        print(f"the burst takes {burst_seconds:.1f} s alone, and {total_seconds:.1f} s with the retraction")
        message = f"the retraction takes {retraction_seconds:.1f} s, and {idle_seconds:.1f} s without pushes"
        print(message)
        return [message] * (retraction_seconds > 1 + 3 * idle_seconds)
