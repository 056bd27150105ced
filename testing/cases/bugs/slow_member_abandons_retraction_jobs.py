"""A member with a slow link abandons the job of a retraction for each newer cut, and serves the contribution meanwhile.

Its wait for peers ends after about 2 s, which counts as a refusal. Each further push then cancels the job, until the
time of a local merge has passed. Only then does it merge locally. The control pushes nothing beside the retractions.
"""

from cell_support import *

SLOW_NODE, RETRACTION_COUNT = 6, 3
# 3e43869e abandons at most one job for each version.
MAX_JOB_COUNT = 2


def push_steadily(cell, stop_event):
    while not stop_event.wait(0.6):
        cell.push_path(cell.create_adapter(1), f"run-{cell.next_seed % 12}")


def measure_retraction(cell, contribution_id):
    """Returns the seconds until `SLOW_NODE` serves a version without `contribution_id`, and its count of jobs."""
    cell.send_write(0, "DELETE", f"/v1/pools/{POOL}/contributions/{contribution_id}")
    start_time = time.time()
    is_removed = wait_until(lambda: contribution_id not in cell.get_served_set(SLOW_NODE), 90, 0.1)
    assert is_removed, f"node {SLOW_NODE} serves {contribution_id} after 90 s"
    end_time = time.time()
    jobs = cell.list_events(SLOW_NODE, "starting a shared merge", start_time - 0.05, end_time - 0.5)
    return end_time - start_time, len(jobs)


def find_faults(is_control):
    os.environ["MERGEMESH_FORCE_SHARING"] = "true"
    node_flags = collections.defaultdict(list)
    with Cell(node_count=7, merge_memory=500, get_node_flags=lambda node: node_flags[node]) as cell:
        cell.start_with_pool(["--strategy=ties", "--density=0.5"], live_count=60, rank=2)
        ids = [cell.push_path(cell.create_adapter(2), f"retracted-{index}") for index in range(RETRACTION_COUNT)]
        cell.wait_until_served(cell.nodes, ids)
        node_flags[SLOW_NODE] = ["--max-bandwidth=2MB"]
        cell.kill_nodes([SLOW_NODE])
        cell.start_nodes([SLOW_NODE])
        cell.wait_until_served(cell.nodes, ids)
        cell.measure_push(cell.nodes, "probe")

        stop_event, start_time, faults = threading.Event(), time.time(), []
        thread = threading.Thread(target=push_steadily, args=(cell, stop_event), daemon=True)
        if is_control:
            stop_event.set()
        thread.start()
        for contribution_id in ids:
            time.sleep(3)
            seconds, job_count = measure_retraction(cell, contribution_id)
            message = f"node {SLOW_NODE} serves a retracted contribution for {seconds:.1f} s and {job_count} jobs"
            print(message, flush=True)
            faults += [message] * (job_count > MAX_JOB_COUNT)
        stop_event.set()
        thread.join()
        cell.print_timeline(start_time, [SLOW_NODE])
        return faults


run_case(__doc__, find_faults)
