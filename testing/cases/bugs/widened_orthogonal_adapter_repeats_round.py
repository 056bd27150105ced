"""`PushCallback` takes orthogonal factors that were trained in BF16 for new ones, and repeats their folded training.

Promise: python.md (trained LoRA factors need `parent=` if an ancestor of the pool has another base).
Trigger: the factors of `init_lora_weights="orthogonal"` are kept in BF16, trained by less than their rounding error, and
folded. The restarted job loads them in F32 onto the BF16 model of round 2, and trains on.
Expected: `train()` refuses the run.
With the bug: it is pushed to the folded slot, and round 2 has the folded delta twice.
`--control` trains the factors in F32.
"""

from training_support import *

MAX_COEFFICIENT = 1.5


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        import peft
        import torch
        from mergemesh.trainer import PushCallback

        client = create_team_client(cluster, "team-a")
        admin.create_pool("round-1", "original", strategy="average")
        admin.pull("round-1", "start")
        config = peft.LoraConfig(r=8, lora_alpha=32, target_modules="all-linear", init_lora_weights="orthogonal")
        model = load_model("start", dtype=torch.bfloat16)
        model = peft.get_peft_model(model, config, autocast_adapter_dtype=is_control)
        run_trainer(model, "first", [], 20, 1, learning_rate=2e-5)
        client.push("round-1", "first/checkpoint-20", slot="run", wait="fleet")
        admin.fork_pool("round-1", "round-2", fold=True, wait="fleet")
        admin.pull("round-2", "start")
        model = load_model("start", dtype=torch.bfloat16)
        model = peft.PeftModel.from_pretrained(model, "first/checkpoint-20", is_trainable=True)
        callback = PushCallback("round-2", "run", client=client)
        try:
            run_trainer(model, "second", [callback], 2, 2, learning_rate=1e-6)
        except (mergemesh.InvalidInputError, mergemesh.ConflictError):
            return []
        admin.pull("round-2", "served", includes=callback.results[2].contribution_id)
        (coefficient,) = fit_coefficients(admin, "round-2", "start")
        return [f"the folded delta has the coefficient {coefficient:.2f}"] * (coefficient > MAX_COEFFICIENT)


run_script(run_test)
