"""A member of a cell that is paused for 2.2 s after every 1.3 s of running publishes no push at all.

Each pause of 2 s restarts the 1.5 s in which `Follower::select_deferred_writes` starts no job, whatever the age of a
ready write. A version takes about 0.3 s. The control pauses the member for 1.2 s instead.
"""

import cell_support
from cell_support import *

PAUSED_NODE, RUN_SECONDS, CYCLE_COUNT = 6, 1.3, 12


def find_faults(is_control):
    os.environ["MERGEMESH_FORCE_SHARING"] = "true"
    cell_support.SHAPE = (1024, 2048)
    with Cell(node_count=7) as cell:
        cell.start_with_pool(["--strategy=ties", "--density=0.5"], live_count=8, rank=2)
        cell.measure_baseline(cell.nodes, 2)
        time.sleep(5)
        print(f"a push after 5 idle seconds takes {cell.measure_push(cell.nodes, 'probe'):.2f} s")
        start_time, contribution_ids, counts = time.time(), [], []
        for index in range(CYCLE_COUNT):
            cell.signal_nodes([PAUSED_NODE], signal.SIGSTOP)
            resume_time = get_time() + (1.2 if is_control else 2.2)
            if index % 3 == 0:
                contribution_ids.append(cell.push_path(cell.create_adapter(2), f"new-{index}"))
            time.sleep(max(0, resume_time - get_time()))
            cell.signal_nodes([PAUSED_NODE], signal.SIGCONT)
            time.sleep(RUN_SECONDS - 0.1)
            served_count = len(cell.get_served_set(PAUSED_NODE) & set(contribution_ids))
            counts.append((served_count, len(contribution_ids), cell.is_ready(PAUSED_NODE)))
            time.sleep(0.05)
        duration = time.time() - start_time
        print("served pushes, all pushes and readiness after each cycle:", counts)
        cell.wait_until_served(cell.nodes, contribution_ids)
        cell.print_timeline(start_time, [0, PAUSED_NODE])
        missing_count = len(contribution_ids) - counts[-1][0]
        return [f"node {PAUSED_NODE} lacks {missing_count} pushes after {duration:.0f} s"] * (missing_count > 1)


run_case(__doc__, find_faults)
