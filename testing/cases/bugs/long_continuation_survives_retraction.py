"""A retracted contribution never reappears, and a BF16 continuation without --parent is refused.

Trigger: a BF16 checkpoint that was trained from a pulled merge, for 10 times the steps at 10 times the learning
rate of the merge's contributions, is pushed without --parent. The control passes --parent.
Expected: a refusal. With the bug: push exits 0, and the other teams' deltas stay in the model after their
retraction.
"""

from model_conversion import *

run_script(lambda fleet: check_retraction_survival(fleet, push_continuation, "bfloat16", 100, 1e-3))
