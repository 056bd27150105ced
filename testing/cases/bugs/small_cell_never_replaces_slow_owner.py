"""A cell of 5 to 7 members never replaces a slow owner, so every version takes that member's time.

Promise: docs/internals/shared-merges.md (Failures): a slow owner is replaced, and "for up to an eighth of the cell, and
at least 2" the next merges ask a third member from the start. A ready write waits for one pause of 1.5 s (25).
Trigger: one of 7 members runs for 5 ms of every 300 ms, as on a host that takes its CPU time.
Expected: after three pushes, the healthy members serve a push within 4 times their usual time plus 1.5 s.
With the bug: an eighth of 7 members is 0, so no member is ever a straggler, and one that answers is never silent.
Control: the cell has 8 members.
"""

from cell_support import *


def throttle_process(process, stop_event):
    while not stop_event.is_set():
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.295)
        process.send_signal(signal.SIGCONT)
        time.sleep(0.005)


def find_faults(is_control):
    with Cell(8 if is_control else 7, merge_memory=550) as cell:
        *healthy_nodes, slow_node = cell.nodes
        cell.start_with_pool(["--strategy=ties", "--density=0.5"], 160, rank=2)
        usual_seconds = cell.measure_baseline(healthy_nodes)

        start_time, stop_event, durations = time.time(), threading.Event(), []
        thread = threading.Thread(target=throttle_process, args=(cell.processes[slow_node], stop_event))
        thread.start()
        try:
            for _ in range(8):
                durations.append(cell.measure_push(healthy_nodes, "probe"))
                time.sleep(0.5)
        finally:
            stop_event.set()
            thread.join()
        print("seconds for a push with the slow member:", " ".join(f"{it:.2f}" for it in durations))
        cell.print_timeline(start_time, [0, slow_node])
        return compare_durations("the median of the last 5 pushes", statistics.median(durations[3:]), usual_seconds)


run_case(__doc__, find_faults)
