"""`activate --resubmit` puts a spared push into a new unnamed slot once its own slot has a later checkpoint.

Promise: slots.md, "A push beside a retraction": it is "live again in its slot". Promise 29: no version has two
checkpoints of one slot.
Trigger: 6 nodes in 2 partitioned regions. Team `red` pushes delta 1 in region 0 and retracts it. Team `blue` pushes
delta 1 to its slot `math` in region 1. After the heal, blue's run pushes its next checkpoint, delta 3, to `math`.
Blue then runs `activate ID --resubmit`.
Expected: the model has one of the deltas 1 and 3, as after any activation, or the command fails and changes
nothing.
With the bug: status 0, and the model has both checkpoints. No later push to `math` replaces delta 1.
Control: blue pushes no further checkpoint.
"""

from history_support import *


def run_scenario(cluster, is_control):
    red, blue = cluster.create_token("red", "write"), cluster.create_token("blue", "write")
    cluster.isolate_nodes([0, 2, 4])
    contribution_id = push_file(cluster, 0, 1, token=red)
    push_file(cluster, 1, 1, "--slot", "math", token=blue)
    run_command(cluster, [0], "retract", "sum", contribution_id, token=red)
    cluster.block_pairs([])
    get_entry = lambda node: cluster.send_request(node, "GET", f"{POOL_PATH}/contributions/{contribution_id}").body
    has_healed = lambda node: get_entry(node)["state"] == "retracted" and get_entry(node)["conflict"]
    assert wait_until(lambda: all(map(has_healed, cluster.nodes)), 60), "the partition did not heal within 60 s"
    cluster.wait_for_markers(cluster.nodes, [])
    if not is_control:
        push_file(cluster, 1, 3, "--slot", "math", "--wait", "fleet", token=blue)
    result = cluster.run_client([1], "activate", "sum", contribution_id, "--resubmit", "--wait", "fleet", token=blue)
    print("status of activate --resubmit:", result.returncode, result.stderr)
    print(cluster.run_client([1], "list", "sum").stdout)
    markers = cluster.get_markers(1)
    print("served deltas:", markers)
    return int(markers not in ([1], [3]))


run_case(run_scenario, 6)
