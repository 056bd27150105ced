"""After `deactivate --wait fleet`, no node serves the contribution, and a node does not go back past a deactivation.

Trigger: large packets to node 0 are dropped for a few seconds, so that a payload arrives after its record. 1. A
checkpoint is live in the slots `dev` and `release`. The team pushes its successor to `dev`, and an admin runs
`deactivate ID --wait fleet`. 2. A replaced checkpoint is deactivated with `--wait fleet`. The team pushes a new
checkpoint, and retracts the current one.
Expected: once those commands have succeeded, node 0 serves neither deactivated contribution.
With the bug: 1. the command exits with 0 and counts node 0 as serving, while its `latest` has the contribution. 2.
node 0 publishes the deactivated contribution again.
Control: no packets are dropped.
"""

from history_support import *


def run_scenario(cluster, is_control):
    token = cluster.create_token("alpha", "write")
    shared_id = push_file(cluster, 1, 0, "--slot", "dev", token=token)
    push_file(cluster, 1, 0, "--slot", "release", token=token)
    old_id = push_file(cluster, 1, 3, "--slot", "math", "--wait", "fleet", token=token)
    current_id = push_file(cluster, 1, 6, "--slot", "math", token=token)
    run_command(cluster, [1], "deactivate", "sum", old_id, "--wait", "fleet")
    cluster.wait_for_markers(cluster.nodes, [0, 6])
    cluster.block_pairs([] if is_control else [(node, 0) for node in cluster.nodes[1:]], "meta length > 9000")
    push_file(cluster, 1, 11, "--slot", "dev", token=token)
    push_file(cluster, 1, 14, "--slot", "math", token=token)
    result = cluster.run_client(
        [1], "--json", "deactivate", "sum", shared_id, "--wait", "fleet", "--wait-timeout", "3s"
    )
    markers = cluster.get_markers(0)
    print(
        f"1. exit status {result.returncode}, wait {json.loads(result.stdout).get('wait')}, node 0 serves deltas {markers}; deactivated delta: 0"
    )
    violation_count = result.returncode == 0 and 0 in markers
    run_command(cluster, [1], "retract", "sum", current_id, "--wait", "fleet", token=token)
    markers = cluster.get_markers(0)
    print(f"2. node 0 serves deltas {markers}; deactivated delta: 3")
    return violation_count + (3 in markers)


run_case(run_scenario, 5)
