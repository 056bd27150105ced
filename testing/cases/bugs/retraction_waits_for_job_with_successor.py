"""A retraction waits for the whole merge of a burst if that merge already has the contribution's replacement.

Promise: bulk transfers do not delay retractions (40). slots.md: if 2 or more pushes to other slots are ready but not
published, the node first publishes a version in which only the retracted contribution's slot has changed.
Trigger: a team replaces an adapter while 8 large adapters become live. It retracts the replaced adapter just after
the job with the replacement and the burst has started. No fault, rollback, second slot or memory limit is involved.
Expected: node 0 serves the retraction before the burst, within 1 s plus 3 times the time of a retraction without
pushes. All times are CPU seconds of node 0.
With the bug: the running job does not have the retracted contribution, so it is not cancelled. The node serves the
retracted contribution, and stays ready, until the burst is merged.
Control: the replacement is pushed after that job has started.
"""

from burst_support import *


def find_faults(is_control):
    if is_control:
        return find_delayed_retraction(during_burst=activate_adapter)
    return find_delayed_retraction(before_burst=activate_adapter)


run_case(__doc__, find_faults)
