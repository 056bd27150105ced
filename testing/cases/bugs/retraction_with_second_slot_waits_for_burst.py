"""A retraction waits for the whole merge of a burst if the contribution's successor has a second slot.

Promise: bulk transfers do not delay retractions (40).
Trigger: while 8 large adapters are merged, a team replaces an adapter, pushes the successor to a second slot too, and
retracts the replaced adapter.
Expected: node 0 serves the retraction before the burst, or within 1 s plus 3 times the time of a retraction without
pushes. All times are CPU seconds of node 0.
With the bug: a retraction's job advances no slot that shares a contribution, so all writes are merged together.
Control: the successor has one slot.
"""

from burst_support import *


def find_faults(is_control):
    def replace_adapter(cluster, successor_id):
        activate_adapter(cluster, successor_id)
        if not is_control:
            cluster.run_checked([0], "push", "lora", cluster.directory / "adapter-50", "--slot", "second")

    return find_delayed_retraction(during_burst=replace_adapter)


run_case(__doc__, find_faults)
