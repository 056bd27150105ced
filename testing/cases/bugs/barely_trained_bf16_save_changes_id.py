"""Inputs that were right keep their contribution ids, so a retracted one is refused when it is pushed again.

Trigger: an F32 model is trained so little that its BF16 save differs from the rounded base in only 8 elements. Its
contribution on the release 1060378, checkpoint minus base, is pushed as a delta and retracted. Then the checkpoint
is pushed.
Expected: the push is refused as retracted. With the bug: it is accepted under a new id, since 8 elements are no
significant evidence of a late rounding.
Control: 64 elements differ.
"""

from model_conversion import *


def check_promise(fleet):
    import torch
    from safetensors.torch import save_file

    torch.manual_seed(0)
    base = 1.25 + 0.5 * torch.rand(4096)
    error = base - base.bfloat16().float()
    indexes = error.abs().topk(64 if IS_CONTROL else 8).indices
    tuned = base.index_add(0, indexes, 2e-4 * error[indexes].sign()).bfloat16()
    for name, value in dict(base=base, tuned=tuned, delta=tuned.float() - base).items():
        save_file({"weight": value}, f"{name}.safetensors")
    fleet.create_pool("base.safetensors")
    fleet.run_setup(
        "retract", "pool", fleet.push_input("delta.safetensors")["contribution_id"], "--wait", "fleet", team="team-a"
    )
    try:
        fleet.push_input("tuned.safetensors", "--checkpoint")
    except Refusal as refusal:
        return "retracted" in str(refusal)
    return False


run_script(check_promise)
