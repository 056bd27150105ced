"""A retraction that arrives late in the merge of a burst of pushes waits while the node subtracts that burst again.

Promise: bulk transfers do not delay retractions (40). A retraction is published before a burst of pushes.
Trigger: 6 large adapters become live at once in a pool of 16 small ones. When 80% of their merge has passed, a
small adapter is retracted. Its slot has no later write.
Expected: node 0 serves the retraction within 1 s plus 3 times the time that a retraction takes without pushes. All
times are CPU seconds of node 0.
With the bug: the job that only retracts subtracts the burst from every tile that the cancelled job has updated,
which takes longer than the rest of that job. The next job adds the burst for the second time.
Control: the retraction is sent when 5% of the merge has passed.
"""

from slot_support import *

MODULE_NAMES = [f"model.layers.{index}.mlp.up_proj" for index in range(2)]
SHAPE, RANK, LARGE_COUNT, SMALL_COUNT = (4096, 4096), 256, 6, 16


def read_cpu_seconds(cluster):
    """Node 0 has one merge thread, so its CPU time is the duration on an idle machine."""
    fields = Path("/proc", str(cluster.processes[0].pid), "stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def find_faults(is_control):
    with SlotCluster(3, node_flags=["--checkpoint-interval=3600"]) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lora?strategy=average", create_dense_file(0, MODULE_NAMES, SHAPE, 1))

        def push_adapter(seed, rank, *flags):
            path = write_adapter(cluster.directory / f"adapter-{seed}", seed, MODULE_NAMES, SHAPE, rank)
            return cluster.run_checked([0], "push", "lora", path, *flags)["contribution_id"]

        def measure_until(condition, start_time):
            assert wait_until(lambda: condition(cluster.get_served_set(0, "lora")), 120, 0.05), "not served in 120 s"
            return read_cpu_seconds(cluster) - start_time

        small_ids = [push_adapter(seed, 1) for seed in range(SMALL_COUNT)]
        cluster.wait_for_set(cluster.nodes, set(small_ids), "lora", 90)
        start_time = read_cpu_seconds(cluster)
        cluster.retract_contribution(0, small_ids[0], "lora")
        idle_seconds = measure_until(lambda ids: small_ids[0] not in ids, start_time)
        large_ids = [push_adapter(100 + seed, RANK, "--stage") for seed in range(LARGE_COUNT)]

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
        retraction_time = burst_start_time + burst_seconds * (0.05 if is_control else 0.8)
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


run_case(__doc__, find_faults)
