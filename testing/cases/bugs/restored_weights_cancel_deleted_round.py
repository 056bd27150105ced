"""A job that restores its folded weights cancels the other teams' round if that round's pool was deleted.

Promise: forks.md (late checkpoints).
Trigger: round 1 is folded and deleted. The job pulls round 2, restores its checkpoint of round 1, trains, and pushes.
Expected: the push is refused.
With the bug: it is accepted, and the other team's coefficient falls from 0.5 to 0.
`--control` keeps round 1.
"""

from training_support import *

MIN_COEFFICIENT = 0.25


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh

        admin.create_pool("round-1", "original", strategy="average")
        clients = {team: create_team_client(cluster, team) for team in "ab"}
        for data_seed, (team, client) in enumerate(clients.items()):
            run_trainer(load_model("original"), team, [], 4, data_seed)
            client.push("round-1", f"{team}/checkpoint-4", checkpoint=True, slot="main", wait="fleet")
        admin.fork_pool("round-1", "round-2", fold=True, wait="fleet")
        if not is_control:
            admin.delete_pool("round-1")
        admin.pull("round-2", "model")
        model = load_model("model")
        model.load_state_dict(load_model("a/checkpoint-4").state_dict())
        run_trainer(model, "second", [], 2, 3, learning_rate=2e-4)
        try:
            clients["a"].push("round-2", "second/checkpoint-2", checkpoint=True, slot="main", wait="fleet")
        except mergemesh.InvalidInputError:
            return []
        _, coefficient = fit_coefficients(admin, "round-2", "a/checkpoint-4", "b/checkpoint-4")
        return [f"the other team's delta has the coefficient {coefficient:.2f}"] * (coefficient < MIN_COEFFICIENT)


run_script(run_test)
