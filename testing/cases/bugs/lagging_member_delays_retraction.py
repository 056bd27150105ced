"""One member that lacks a payload delays a retraction on every other member of its cell.

Promise: a missing payload delays no retraction (25), and neither does a bulk transfer (40).
Trigger: that of lagging_member_stalls_cell. The large delta is retracted 3.2 s after the start of the slow member's job.
Expected: the 15 healthy members stop serving the delta within 4 times the usual time of a push plus 1.5 s.
With the bug: the owners compute the slow member's set first, and the cell serves the retracted delta meanwhile.
Control: all members retain the replaced adapter.
"""

from cell_support import *


def find_faults(is_control):
    def retract_delta(cell, healthy_nodes, large_id):
        cell.run_checked(0, "retract", POOL, large_id)
        start_time = get_time()
        for node in healthy_nodes:
            is_removed = wait_until(lambda: (ids := cell.get_served_set(node)) and large_id not in ids, 120, 0.05)
            assert is_removed, f"node {node} serves no version without {large_id} after 120 s"
        return get_time() - start_time

    return measure_write_beside_lagging_member(is_control, "the retraction", retract_delta)


run_case(__doc__, find_faults)
