"""A retracted contribution never reappears, and a BF16 continuation without --parent is refused.

Trigger: the parent is pulled from node 1, its contributions are retracted, and a short BF16 continuation is pushed
through node 0 without --parent. The control pulls from node 0, and the push is refused.
Expected: a refusal. With the bug: push exits 0, and the retracted deltas return to the model.
"""

from model_conversion import *


def check_promise(fleet):
    push_checkpoint = lambda fleet: fleet.push_input("continuation", "--checkpoint", team="team-c")
    try:
        return check_retraction_survival(
            fleet, push_checkpoint, "bfloat16", 3, pull_node=0 if IS_CONTROL else 1, is_retracted_first=True
        )
    except Refusal as refusal:
        print(f"refused: {refusal}")
        return True


run_script(check_promise)
