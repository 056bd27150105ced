"""`Client.push` of a reloaded `PeftModel` takes a fresh mark for its start, and repeats the folded training.

Promise: forks.md (a checkpoint of a folded slot gets `conflict`); guides/train-in-rounds.md.
Trigger: a job with its own loop pulls into `start`, trains LoRA factors, saves them and pushes the `PeftModel`. The
round is folded. The restarted job pulls round 2 into `start`, calls `PeftModel.from_pretrained`, trains on, and pushes
to the same slot.
Expected: the push is refused, as that of the saved directory and of `PushCallback` is.
With the bug: it is accepted, and round 2 has the folded training twice.
`--control` starts a new adapter in round 2.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        import peft

        def create_adapter():
            return peft.get_peft_model(load_model("start"), peft.LoraConfig(r=4, target_modules=["q_proj"]))

        client = create_team_client(cluster, "team-a")
        admin.create_pool("round-1", "original", strategy="average")
        admin.pull("round-1", "start")
        client.push("round-1", run_trainer(create_adapter(), "first", [], 8, 1), slot="run", wait="fleet")
        admin.fork_pool("round-1", "round-2", fold=True, wait="fleet")
        admin.pull("round-2", "start")
        if is_control:
            model = create_adapter()
        else:
            model = peft.PeftModel.from_pretrained(load_model("start"), "first/checkpoint-8", is_trainable=True)
        run_trainer(model, "second", [], 2, 2, learning_rate=1e-5)
        try:
            client.push("round-2", model, slot="run", wait="fleet")
        except (mergemesh.InvalidInputError, mergemesh.ConflictError):
            assert not is_control, "the control's push was refused"
        (coefficient,) = fit_coefficients(admin, "round-2", "start")
        return [f"the folded delta has the coefficient {coefficient:.2f}"] if coefficient > 1.5 else []


run_script(run_test)
