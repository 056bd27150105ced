"""`push --checkpoint --resubmit` writes without waiting for the check for a checkpoint that was trained from a merge.

Trigger: a team has pushed such a checkpoint with --force, and has replaced it. It pushes it to the slot again with
--resubmit, without --force. A proxy delays the check's request by 200 ms; without it, the write wins the race only
sometimes.
Expected: `invalid_payload`, and no change, as without --resubmit (--control).
With the bug: the command exits with 1 and `invalid_payload`, but the checkpoint has replaced the slot's
contribution.
"""

from recovery_support import *


def check_resubmission(is_control):
    with RecoveryCluster(3) as cluster:
        cluster.start_with_pool()
        alpha, beta = (cluster.create_token(team, "write") for team in ("alpha", "beta"))
        for index in (100, 101):
            cluster.push_input([0], index, "checkpoint", "--wait", "fleet", token=alpha, layer_names=LAYER_NAMES)
        checkpoint = cluster.directory / "checkpoint"
        cluster.run_checked([0], "pull", "chat", "--output", checkpoint, token=beta)
        push_arguments, violation_count = ["push", "chat", checkpoint, "--checkpoint", "--slot", "run"], 0
        code, result = cluster.run_command([0], *push_arguments, token=beta)
        assert code == "invalid_payload", f"expected a refusal of the merged model, got {result}"
        merged_id = cluster.run_checked([0], *push_arguments, "--force", token=beta)["contribution_id"]
        start_proxy(0, lambda method, path, forward: time.sleep(0.2 * path.endswith("/parent")) or forward())
        for attempt in range(1, 6):
            cluster.push_input([0], attempt, "small_delta", "--slot", "run", "--wait", "fleet", token=beta)
            code, result = cluster.run_command(
                [PROXY_NODE], *push_arguments, *["--resubmit"] * (not is_control), token=beta
            )
            time.sleep(1)
            is_live = merged_id in cluster.get_served_set(0)
            print(f"attempt {attempt}: error={code} live={is_live}")
            violation_count += is_live
        return violation_count > 0


run_check(check_resubmission)
