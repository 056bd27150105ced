"""Inputs that were right keep their contribution ids, so a retracted one is refused when it is pushed again.

Trigger: a model is loaded in F32, trained briefly, and only saved in BF16. Its contribution on the release 1060378,
checkpoint minus base, is pushed as a delta and retracted. Then the checkpoint is pushed. CHANGELOG.md lists only
checkpoints that were loaded in BF16.
Expected: the push is refused as retracted, as on that release.
With the bug: it is accepted under a new id, since the rounded base is subtracted.
Control: the checkpoint is saved in F32.
"""

from model_conversion import *


def check_promise(fleet):
    import torch
    from safetensors.torch import load_file, save_file

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    model = train_model(load_causal_model("base"), create_batch(0), 10, 1e-6)
    (model if IS_CONTROL else model.bfloat16()).save_pretrained("tuned")
    base, tuned = load_file("base/model.safetensors"), load_file("tuned/model.safetensors")
    changed = {name: value for name, value in tuned.items() if not torch.equal(value, base[name].to(value.dtype))}
    save_file({name: value.float() - base[name] for name, value in changed.items()}, "delta.safetensors")
    contribution_id = fleet.push_input("delta.safetensors")["contribution_id"]
    fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team="team-a")
    try:
        print("retracted", contribution_id, "accepted", fleet.push_input("tuned", "--checkpoint")["contribution_id"])
    except Refusal as refusal:
        print("refused:", refusal)
        return "retracted" in str(refusal)
    return False


run_script(check_promise)
