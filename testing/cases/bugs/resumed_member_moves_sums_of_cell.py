"""A member that resumes after a burst makes every owner of its cell read that burst again.

Promise: a missing payload delays no other push, and a ready write waits for the running version and one pause of 1.5 s
(25). `choose_session`: "a member that lags delays no version of the others".
Trigger: one of 16 members is paused while 120 of 240 slots get a new adapter. It resumes, and small pushes follow.
Expected: the 15 healthy members serve each push within 4 times their usual time plus 1.5 s.
With the bug: the member asks for a set from before the burst. Each owner has one copy of a stripe's sums, and moves it to
that set. The cell's next version moves it back, and so reads the whole burst again.
Control: the member is killed and restarted instead, so its first version waits for all payloads.
"""

from cell_support import *

LAGGING_NODE, LIVE_COUNT, BURST_COUNT = 15, 240, 120


def find_faults(is_control):
    with Cell() as cell:
        healthy_nodes = [node for node in cell.nodes if node != LAGGING_NODE]
        cell.start_with_pool(["--strategy=ties", "--density=0.5"], LIVE_COUNT, rank=2)
        if is_control:
            cell.kill_nodes([LAGGING_NODE])
        else:
            cell.signal_nodes([LAGGING_NODE], signal.SIGSTOP)
        cell.wait_until_served(healthy_nodes, cell.fill_slots(BURST_COUNT, rank=4))
        usual_seconds = cell.measure_baseline(healthy_nodes)

        start_time, durations = time.time(), []
        cell.start_nodes([LAGGING_NODE])
        cell.signal_nodes([LAGGING_NODE], signal.SIGCONT)
        while time.time() < start_time + 12:
            durations.append(cell.measure_push(healthy_nodes, "probe"))
            time.sleep(0.5)
        print("seconds for a push after the member's return:", " ".join(f"{it:.2f}" for it in durations))
        cell.print_timeline(start_time, [0, LAGGING_NODE])
        return compare_durations("the slowest push", max(durations), usual_seconds)


run_case(__doc__, find_faults)
