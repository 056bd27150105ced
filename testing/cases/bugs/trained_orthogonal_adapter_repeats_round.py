"""`PushCallback` takes a trained orthogonal adapter on a BF16 model for a new one, and repeats its folded training.

Promise: python.md (trained LoRA factors need `parent=` if an ancestor of the pool has another base).
Trigger: an adapter with `init_lora_weights="orthogonal"` is trained for 20 steps at a learning rate of 2e-5 on a BF16
model, and folded. The restarted job loads it onto round 2 with `PeftModel.from_pretrained`, and trains on.
Expected: `train()` refuses the run.
With the bug: it is pushed to the folded slot, and round 2 has the folded training twice.
`--control` loads the model in F32.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        import peft
        import torch
        from mergemesh.trainer import PushCallback

        dtype, client = torch.float32 if is_control else torch.bfloat16, create_team_client(cluster, "team-a")
        admin.create_pool("round-1", "original", strategy="average")
        admin.pull("round-1", "start")
        config = peft.LoraConfig(r=8, lora_alpha=32, target_modules="all-linear", init_lora_weights="orthogonal")
        model, callback = (
            peft.get_peft_model(load_model("start", dtype=dtype), config),
            PushCallback("round-1", "run", client=client),
        )
        run_trainer(model, "first", [callback], 20, 1, learning_rate=2e-5)
        admin.pull("round-1", "served", includes=callback.results[20].contribution_id)
        admin.fork_pool("round-1", "round-2", fold=True, wait="fleet")
        admin.pull("round-2", "start")
        model = peft.PeftModel.from_pretrained(
            load_model("start", dtype=dtype), "first/checkpoint-20", is_trainable=True
        )
        callback = PushCallback("round-2", "run", client=client)
        try:
            run_trainer(model, "second", [callback], 2, 2, learning_rate=1e-6)
        except (mergemesh.InvalidInputError, mergemesh.ConflictError):
            return []
        admin.pull("round-2", "served", includes=callback.results[2].contribution_id)
        (coefficient,) = fit_coefficients(admin, "round-2", "start")
        return [f"the folded delta has the coefficient {coefficient:.2f}"] if coefficient > 1.5 else []


run_script(run_test)
