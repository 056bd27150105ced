"""A model that was loaded in BF16 from an F32 base does not add the base's rounding error (docs/reference/checkpoints.md).

Trigger: one element of a key bias of the F32 base is 36.8, as in facebook/dinov2-small. A team loads the base in
BF16, trains briefly with F32 master weights, and pushes its checkpoint.
Expected: the served update is the training's, or a refusal.
With the bug: that element dominates the variance of the evidence, so the stored base is subtracted from every
tensor.
Control: the element is 0.368.
"""

from model_conversion import *


def check_promise(fleet):
    import torch

    model = create_llama(attention_bias=True)
    model.model.layers[0].self_attn.k_proj.bias.data[0] = 0.368 if IS_CONTROL else 36.8
    model.save_pretrained("base")
    load_start = lambda: load_causal_model("base", dtype=torch.bfloat16).float()
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    model = train_model(load_start(), create_batch(0), 3, 1e-5).bfloat16()
    model.save_pretrained("run")
    expected_update = flatten_weights(model) - flatten_weights(load_start())
    fleet.push_input("run", "--checkpoint")
    base, actual = (flatten_weights(load_causal_model(path)) for path in ("base", fleet.pull_model("merged")))
    return compare_outputs(base, base + expected_update, actual, "weights")


run_script(check_promise)
