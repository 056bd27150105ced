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

from burst_support import *

run_case(__doc__, lambda is_control: find_undone_burst(0.05 if is_control else 0.8))
