"""One member that lacks a payload stalls an unrelated push on every other member of its cell.

Promise: in a cell that shares its merges, a ready write waits for the running version and one pause of 1.5 s, and a
missing payload delays no other push (25). docs/internals/shared-merges.md: no request is passed over for more than 3 s,
and a slow owner is replaced.
Trigger: one of 16 members has a slow link (`--max-bandwidth`). A large delta replaces an adapter, and 12 members evict
that adapter at once, as on a disk whose retained share is full. Three members retain it. A small push follows, which the
slow member merges without the large delta, so its set still has the replaced adapter. An unrelated small push follows
3.2 s after the start of that job.
Expected: the 15 healthy members serve the unrelated push within 4 times their usual time plus 1.5 s.
With the bug: 12 members refuse the slow member's set, so the other four compute every stripe twice, from all deltas.
After 3 s that session passes all others until its last stripe, and the three owners report that they are busy, so the
cell does not replace them.
Control: all members retain the replaced adapter.
"""

from cell_support import *


def find_faults(is_control):
    def push_adapter(cell, healthy_nodes, _):
        return cell.measure_push(healthy_nodes, "unrelated")

    return measure_write_beside_lagging_member(is_control, "the unrelated push", push_adapter)


run_case(__doc__, find_faults)
