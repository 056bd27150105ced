"""A delta is the fine-tune's update.

Trigger: four teams load an F32 base in BF16, train briefly with F32 master weights, and push BF16 checkpoints to a
task_arithmetic pool. The control creates the pool from the base in BF16, upcast to F32.
Expected: the served update is the sum of the four trainings, or a refusal.
With the bug: each push exits 0 and reports nothing, and the base's rounding error is added four times.
"""

from model_conversion import *


def check_promise(fleet):
    import torch

    model = create_llama()
    (model.bfloat16().float() if IS_CONTROL else model).save_pretrained("base")
    load_start = lambda: load_causal_model("base", dtype=torch.bfloat16).float()
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    expected_update = 0
    for seed in range(4):
        model = train_model(load_start(), create_batch(seed), 3, 1e-5).bfloat16()
        model.save_pretrained(f"run-{seed}")
        expected_update += flatten_weights(model) - flatten_weights(load_start())
        fleet.push_input(f"run-{seed}", "--checkpoint", team=f"team-{seed}")
    base, actual = (flatten_weights(load_causal_model(path)) for path in ("base", fleet.pull_model("merged")))
    return compare_outputs(base, base + expected_update, actual, "weights")


run_script(check_promise)
