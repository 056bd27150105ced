"""A job that restores its folded weights erases the other team's round, if its parent is the pulled directory.

Promise: CHANGELOG.md ("`push` refuses a folded checkpoint that a restarted job has restored under the next round's
mark"); forks.md (a checkpoint of a folded slot gets `conflict`).
Trigger: team-a's run is folded with another team's. The restarted job pulls round 2 into `start`, and restores its
checkpoint: (a) a `Trainer` resumes, and `push --parent start` follows; (b) the job calls `load_state_dict`, and trains
with `PushCallback(parent="start")`. Both push to the folded slot.
Expected: both are refused, as they are without a parent. A directory is no declaration.
With the bug: both are accepted, and the other team's delta has the coefficient 0 in round 2.
`--control` trains from the pulled model, and restores nothing.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        from mergemesh.trainer import PushCallback
        from safetensors.torch import load_file

        client, violations = create_team_client(cluster, "team-a"), []
        admin.create_pool("round-1", "original", strategy="task_arithmetic")
        run_trainer(load_model("original"), "other", [], 2, 0)
        admin.push("round-1", "other/checkpoint-2", checkpoint=True, wait="fleet")
        run_trainer(load_model("original"), "own", [], 4, 1)
        client.push("round-1", "own/checkpoint-4", checkpoint=True, slot="run", parent="base", wait="fleet")

        def resume_trainer(pool, model):
            directory = "new" if is_control else "own"
            run_trainer(model, directory, [], 6, 1, is_resumed=not is_control, learning_rate=1e-5)
            return client.push(pool, f"{directory}/checkpoint-6", checkpoint=True, slot="run", parent="start")

        def restore_state_dict(pool, model):
            if not is_control:
                model.load_state_dict(load_file("own/checkpoint-4/model.safetensors"))
            callback = PushCallback(pool, "run", client=client, parent="start")
            run_trainer(model, "restored", [callback], 2, 1, learning_rate=1e-5)
            return callback.results[2]

        for pool, restart_job in {"round-2a": resume_trainer, "round-2b": restore_state_dict}.items():
            admin.fork_pool("round-1", pool, fold=True, wait="fleet")
            admin.pull(pool, "start")
            try:
                result = restart_job(pool, load_model("start"))
            except (mergemesh.InvalidInputError, mergemesh.ConflictError):
                assert not is_control, "the control's push was refused"
                continue
            admin.pull(pool, "served", includes=result.contribution_id)
            coefficient, _ = fit_coefficients(admin, pool, "other/checkpoint-2", "own/checkpoint-4")
            if coefficient < 0.5:
                violations.append(f"in {pool}, the other team's delta has the coefficient {coefficient:.2f}")
        return violations


run_script(run_test)
