"""A shared version that adds 5 deltas takes several times as long as one that adds 4.

Promise: a write costs only the deltas that were added or removed (docs/internals/merge-engine.md), and a cut of at most 8
writes bounds the work that later writes wait for "to about a second" (`MIN_CUT_WRITE_LIMIT`).
Trigger: one cut replaces 5 small adapters of a `dare_ties` pool.
Expected: the median merge takes at most twice as long as that of a cut that replaces 4.
With the bug: every owner copies all its sums to new memory, with one populated mapping for each tile, and unmaps the copy
after the publication.
Control: both kinds of cuts replace 4 adapters.
"""

from cell_support import *

TRIAL_COUNT = 3


def read_resident_mib(process):
    return int(Path("/proc", str(process.pid), "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


def measure_cut(cell, write_count):
    """Returns the median seconds of the merge that adds `write_count` adapters, or None if no cut had exactly those."""
    first_id = cell.push_path(cell.create_adapter(128), "first", "--stage")
    ids = [cell.push_path(cell.create_adapter(2), f"run-{index}", "--stage") for index in range(write_count)]
    time.sleep(1.5)
    start_time, resident_sizes = time.time(), [read_resident_mib(cell.processes[0])]
    # The first activation gets a job of its own, and the next cut has all the others.
    cell.run_checked(0, "activate", POOL, first_id)
    with ThreadPoolExecutor(write_count) as executor:
        list(executor.map(lambda it: cell.run_checked(0, "activate", POOL, it), ids))

    def is_served():
        resident_sizes.append(read_resident_mib(cell.processes[0]))
        return set(ids) <= cell.get_served_set(0)

    assert wait_until(is_served, 120), "node 0 does not serve the cut"
    cell.wait_until_served(cell.nodes, ids)
    durations = []
    for node in cell.nodes:
        starts = cell.list_events(node, "starting a shared merge", start_time)
        ends = cell.list_events(node, "finished a shared merge", start_time)
        if len(starts) != 2 or len(ends) != 2:
            return None
        durations.append(ends[1][0] - starts[1][0])
    growth = max(resident_sizes) - resident_sizes[0]
    print(f"{write_count} additions: {statistics.median(durations):.2f} s, node 0 grows by {growth} MiB", flush=True)
    return statistics.median(durations)


def find_faults(is_control):
    with Cell(merge_memory=1700, thread_count=8) as cell:
        cell.start_with_pool(["--strategy=dare_ties", "--density=0.2"], 72, rank=2)
        cell.measure_baseline(cell.nodes)
        write_counts, samples = (4, 4 if is_control else 5), ([], [])
        for _ in range(2 * TRIAL_COUNT):
            for write_count, durations in zip(write_counts, samples):
                if len(durations) < TRIAL_COUNT and (duration := measure_cut(cell, write_count)):
                    durations.append(duration)
        assert all(samples), "no cut had exactly the activated adapters"
        usual_seconds, seconds = map(statistics.median, samples)
        message = f"{write_counts[1]} additions take {seconds / usual_seconds:.1f} times as long as 4"
        print(message)
        return [message] * (seconds > 2 * usual_seconds)


run_case(__doc__, find_faults)
