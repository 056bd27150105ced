"""`--wait` returns once the node serves the write, also for a repeated command.

Trigger: no fault. A rollback selects the contributions of two slots, and one of them is then retracted. The other
slot's team repeats its push with `--wait`, and runs `activate --wait`. The same happens in a fork, which has one
write for all slots.
Expected: exit status 0, since every node serves the contribution.
With the bug: exit status 1 with "contribution ... was retracted, so no version will include it", which names the
other team's contribution. Repeating the command never helps.
Control: the other contribution is deactivated instead of retracted.
"""

from history_support import *


def run_scenario(cluster, is_control):
    alpha, beta = (cluster.create_token(team, "write") for team in ("alpha", "beta"))
    own_id = push_file(cluster, 0, 0, "--slot", "math", token=alpha)
    other_id = push_file(cluster, 0, 3, "--slot", "code", "--wait", "fleet", token=beta)
    run_command(cluster, [0], "pin", "sum", "good")
    run_command(cluster, [0], "pool", "fork", "sum", "copy", "--wait", "fleet")
    push_file(cluster, 0, 6, "--slot", "math", token=alpha)
    push_file(cluster, 0, 9, "--slot", "code", token=beta)
    run_command(cluster, [0], "rollback", "sum", "good", "--wait", "fleet")
    violation_count = 0
    for pool in ("sum", "copy"):
        run_command(
            cluster, [0], "deactivate" if is_control else "retract", pool, other_id, "--wait", "fleet", token=beta
        )
        assert all(cluster.get_markers(node, pool) == [0] for node in cluster.nodes)
        for arguments in (["push", pool, write_delta(cluster, 0), "--slot", "math"], ["activate", pool, own_id]):
            result = cluster.run_client([0], *arguments, "--wait", token=alpha)
            print(f"{arguments[0]} in {pool}: exit status {result.returncode} {result.stderr.strip()}")
            violation_count += result.returncode != 0
    return violation_count


run_case(run_scenario, 3)
