"""A replacement never gives a model with both deltas, and a staged push's activation takes the slot that the push
named.

Trigger: no fault. `push B --replaces A --stage` records one of A's slots. In case 1, A is a plain push that the
team then moves to a named slot. In case 2, A is already live in two slots of the team. The team then activates B.
Expected: the model has only B, as after `push B --replaces A` without `--stage`, or the command is refused.
With the bug: every command exits with 0, and the model has A and B for good.
Control: the same replacements without `--stage`, after A has its slots.
"""

from history_support import *


def run_scenario(cluster, is_control):
    token, violation_count = cluster.create_token("alpha", "write"), 0
    for old_index, new_index, earlier_slots, later_slots in [(0, 3, [], ["math"]), (6, 9, ["code", "sql"], [])]:

        def push_old_delta(*flags):
            return push_file(cluster, 0, old_index, *flags, token=token)

        old_id = [push_old_delta("--slot", slot) for slot in earlier_slots][0] if earlier_slots else push_old_delta()
        replacement = (cluster, 0, new_index, "--replaces", old_id)
        new_id = None if is_control else push_file(*replacement, "--stage", token=token)
        for slot in later_slots:
            push_old_delta("--slot", slot)
        new_id = new_id or push_file(*replacement, token=token)
        result = cluster.run_client([0], "activate", "sum", new_id, "--wait", "fleet", token=token)
        markers = set(cluster.get_markers(1)) & {old_index, new_index}
        print(f"activate exits with {result.returncode}; the model has deltas {sorted(markers)}")
        violation_count += len(markers) != 1
    return violation_count


run_case(run_scenario, 3)
