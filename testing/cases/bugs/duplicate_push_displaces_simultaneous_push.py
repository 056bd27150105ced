"""W8 and rule B2: on a connected fleet, a push that reports `duplicate` changes nothing, and an acknowledged push takes its slot.

Trigger: on a healthy fleet, a late rank repeats `push --slot run` of the current checkpoint through one node, while another rank pushes the next
checkpoint through another node.
Expected: if the next checkpoint's push exits with 0, the fleet serves it. Release 3e43869e always does.
With the bug: both exit with 0, the first with `duplicate`. The fleet serves the earlier checkpoint, and the next one is `inactive`.
Control: the repetition ends before the next push starts.
"""

from concurrent.futures import ThreadPoolExecutor

from write_semantics import *

MAX_TRIAL_COUNT = 150
MAX_START_DELAY = 0.03


def repeat_push(cluster, name, flags):
    time.sleep(random.uniform(0, MAX_START_DELAY))
    return cluster.push_named("red", name, *flags, node=1)


def check_pushes(cluster, is_control):
    lost_count = refused_count = 0
    with ThreadPoolExecutor(2) as executor:
        for trial in range(MAX_TRIAL_COUNT):
            current, successor, flags = 2 * trial, 2 * trial + 1, ["--slot", f"run-{trial}"]
            cluster.push_checked("red", current, *flags, "--wait", "fleet")
            repetition = executor.submit(repeat_push, cluster, current, flags)
            if is_control:
                repetition.result()
            status, result = cluster.push_named("red", successor, *flags)
            is_duplicate = repetition.result()[1].get("duplicate")
            if status:
                refused_count += 1
                continue
            is_served = lambda: all(3 * successor in cluster.get_markers(node) for node in cluster.nodes)
            time.sleep(0.3)
            if is_duplicate and not wait_until(is_served, 10):
                lost_count += 1
                states = {name: cluster.describe_entries()[name] for name in (current, successor)}
                print(f"push {successor} gave state {result['state']}, and push {current} duplicate; listing: {states}")
            if lost_count >= 2:
                break
    print(f"of {trial + 1} next checkpoints, {lost_count} were acknowledged and lost, and {refused_count} refused")
    return lost_count > 0


run_case(check_pushes, __doc__, node_count=6)
