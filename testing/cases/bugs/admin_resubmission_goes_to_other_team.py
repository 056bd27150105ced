"""An admin's `activate --resubmit` gives a spared push to the team whose push was retracted.

Promise: slots.md, "A push beside a retraction": the push's team or an admin makes it "live again in its slot".
Trigger: team `red` has pushed delta 1. In a partition an admin retracts it in region 0, and team `blue` pushes
delta 1 to its slot `math` in region 1. After the heal only an admin may resubmit, and runs `activate ID
--resubmit`. Blue's run then pushes its next checkpoint, delta 3, to `math`.
Expected: the resubmission is in blue's slot `math`, so the final model has only delta 3.
With the bug: the resubmission belongs to red, in an unnamed slot. Blue's conflict stays listed, and the model has
both checkpoints, of which blue cannot remove the older one.
Control: red pushes delta 1 after blue, on the admin's side, so blue's push is the first.
"""

from history_support import *


def run_scenario(cluster, is_control):
    red, blue = cluster.create_token("red", "write"), cluster.create_token("blue", "write")
    if not is_control:
        push_file(cluster, 0, 1, "--wait", "fleet", token=red)
    cluster.isolate_nodes([0, 2, 4])
    contribution_id = push_file(cluster, 1, 1, "--slot", "math", token=blue)
    if is_control:
        push_file(cluster, 0, 1, token=red)
    run_command(cluster, [0], "retract", "sum", contribution_id)
    cluster.block_pairs([])
    get_entry = lambda node: cluster.send_request(node, "GET", f"{POOL_PATH}/contributions/{contribution_id}").body
    has_healed = lambda node: get_entry(node)["state"] == "retracted" and get_entry(node)["conflict"]
    assert wait_until(lambda: all(map(has_healed, cluster.nodes)), 60), "the partition did not heal within 60 s"
    run_command(cluster, [1], "activate", "sum", contribution_id, "--resubmit", "--wait", "fleet")
    push_file(cluster, 1, 3, "--slot", "math", "--wait", "fleet", token=blue)
    print(cluster.run_client([1], "list", "sum").stdout)
    markers = cluster.get_markers(1)
    print("served deltas:", markers)
    return int(markers != [3])


run_case(run_scenario, 6)
