"""A retracted contribution never reappears, and a continuation without --parent is refused.

Trigger: a checkpoint that was trained from a pulled F32 `average` is pushed without --parent. The control passes
it.
Expected: a refusal. With the bug: push exits 0, and the other teams' deltas stay in the model after their
retraction.
"""

from model_conversion import *

run_script(lambda fleet: check_retraction_survival(fleet, push_continuation, step_count=30))
