"""A contribution that two teams own has one weight for as long as any slot selects it.

Trigger: no fault. Team alpha pushes a delta to a slot, and an admin lowers its weight to 0.25. Team beta pushes the
same tensors without a slot or a weight, and is told that they are live with weight 0.25. Alpha then pushes its next
checkpoint to its slot.
Expected: the delta stays in the model through beta's slot, with weight 0.25. A refusal of beta's push is right too.
With the bug: its weight becomes 1 on every node, although no write has named that weight since the admin lowered
it.
Control: beta pushes to a named slot.
"""

from history_support import *


def run_scenario(cluster, is_control):
    alpha, beta = (cluster.create_token(team, "write") for team in ("alpha", "beta"))
    shared_id = push_file(cluster, 0, 0, "--slot", "math", token=alpha)
    run_command(cluster, [0], "activate", "sum", shared_id, "--weight", 0.25, "--wait", "fleet")
    result = cluster.run_client(
        [0],
        "--json",
        "push",
        "sum",
        write_delta(cluster, 0),
        *["--slot", "copy"] * is_control,
        "--wait",
        "fleet",
        token=beta,
    )
    print(
        "push of beta:",
        {name: value for name, value in json.loads(result.stdout).items() if name in ("state", "weight", "error")},
    )
    push_file(cluster, 0, 3, "--slot", "math", "--wait", "fleet", token=alpha)
    weights = [get_weights(cluster, node) for node in cluster.nodes]
    print("served weights by delta:", weights)
    return int(any(served.get(0, 0.25) != 0.25 for served in weights))


run_case(run_scenario, 3)
