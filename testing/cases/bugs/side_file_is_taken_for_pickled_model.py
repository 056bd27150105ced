"""A checkpoint whose weights are a pickle is refused.

Trigger: the directory has pytorch_model.bin, which from_pretrained loads, and one small safetensors file with the
trained head. The control has no such file, and the push is refused.
Expected: the refusal of the pickle.
With the bug: push exits 0, takes the small file for the model, and lists every other tensor as missing.
"""

from model_conversion import *


def check_promise(fleet):
    import torch
    from safetensors.torch import save_file

    create_llama().save_pretrained("base")
    batch = create_batch(1)
    model = train_model(load_causal_model("base"), batch)
    model.config.save_pretrained("checkpoint")
    torch.save(model.state_dict(), "checkpoint/pytorch_model.bin")
    if not IS_CONTROL:
        save_file({"lm_head.weight": model.lm_head.weight.data}, "checkpoint/head.safetensors")

    fleet.create_pool("base")
    try:
        fleet.push_input("checkpoint", "--checkpoint")
    except Refusal as refusal:
        print(f"refused: {refusal}")
        return True
    return compare_models(*map(load_causal_model, ["base", "checkpoint", fleet.pull_model("merged")]), batch)


run_script(check_promise)
