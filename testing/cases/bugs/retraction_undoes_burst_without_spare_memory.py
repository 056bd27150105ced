"""Without memory for a copy of its sums, a node subtracts a burst of pushes again before it serves a retraction.

Promise: bulk transfers do not delay retractions (40).
Trigger: 6 large adapters become live at once in a pool of 16 small ones, and `--merge-memory` has room for the sums only
once. When 80% of their merge has passed, a small adapter is retracted.
Expected: node 0 serves the retraction within 1 s plus 3 times the time that a retraction takes without pushes. All
times are CPU seconds of node 0.
With the bug: the retraction's job subtracts the burst from every tile that the cancelled job has updated.
Control: `--merge-memory` has its default.
"""

from burst_support import *

run_case(__doc__, lambda is_control: find_undone_burst(0.8, [] if is_control else ["--merge-memory=340"]))
