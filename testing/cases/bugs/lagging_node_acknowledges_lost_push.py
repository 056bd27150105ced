"""An acknowledged push is not lost, and retracted bytes are refused unless a partition hides the retraction.

Trigger: the fsync of node 0 takes 2 s, so it applies records late. There is no partition, and no request is
delayed. Each command starts after the previous one has been acknowledged. 1. An admin retracts a delta through node
0, and the team pushes the same bytes through node 0. 2. An admin purges the pool and creates it again through node
1, and the team pushes a new delta through node 0.
Expected: 1. `retracted`. 2. The new pool gets the delta, or the push fails.
With the bug: both pushes exit with 0 and name 3 replicas that have stored the retraction or the purge. No node ever
serves them.
Control: the fsync is not delayed.
"""

from history_support import *


def run_scenario(cluster, is_control):
    contribution_id = push_file(cluster, 1, 0, "--wait", "fleet")
    with delay_fsync(cluster, 0, 0 if is_control else 2):
        run_command(cluster, [0], "retract", "sum", contribution_id)
        time.sleep(0.2)
        repeated = cluster.run_client([0], "--json", "push", "sum", write_delta(cluster, 0))
        print(f"1. exit status {repeated.returncode}: {repeated.stdout.strip()[:110]}")
        time.sleep(5)
        run_command(cluster, [1], "pool", "delete", "sum", "--purge")
        cluster.create_pool(1, "sum")
        time.sleep(0.2)
        pushed = cluster.run_client([0], "--json", "push", "sum", write_delta(cluster, 3))
    time.sleep(5)
    markers = [cluster.get_markers(node) for node in cluster.nodes]
    print(f"2. exit status {pushed.returncode}; served deltas: {markers}")
    return (repeated.returncode == 0) + (pushed.returncode == 0 and markers[1] != [3])


run_case(run_scenario, 5)
