"""A team's `retract --update-channels` leaves its contribution in a fork's channel, because of another team's payload.

Promise: variants.md (`--update-channels` moves each channel to its version without the contribution).
Trigger: team-a's channel in a fork has a push of each team. Team-b replaces its checkpoint in the fork, and an admin
deactivates the first one in the source. Team-a then retracts its own push in the fork.
Expected: the channel moves, as with 3e43869e. It already has team-b's payload, so the move brings nothing back.
With the bug: the move is refused, and the channel keeps serving the retracted contribution.
`--control` deactivates nothing in the source.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        import torch

        def push_delta(client, pool):
            return client.push(pool, {"lm_head.weight": torch.randn(512, 128) * 0.01}, slot="run", wait="fleet")

        team_a, team_b = (create_team_client(cluster, team) for team in ("team-a", "team-b"))
        admin.create_pool("source", "original", strategy="task_arithmetic")
        contribution_id, other_id = (push_delta(client, "source").contribution_id for client in (team_a, team_b))
        admin.fork_pool("source", "fork", wait="fleet")
        team_a.promote("fork", "prod")
        push_delta(team_b, "fork")
        if not is_control:
            admin.deactivate("source", other_id, wait="fleet")
        try:
            team_a.retract("fork", contribution_id, update_channels=True, wait="fleet")
        except mergemesh.IncompleteError as error:
            return [f"the channel has not moved: {error}"]
        return []


run_script(run_test)
