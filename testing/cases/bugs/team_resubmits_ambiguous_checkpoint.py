"""Only an admin resubmits what an admin has retracted (promise 43, docs/reference/slots.md).

Trigger: a BF16 save with 8 changed elements has a contribution relative to the
stored base. MERGEMESH_PREVIOUS_BIN (1060378) pushes that checkpoint if it is set; otherwise its delta is pushed. An admin
retracts it. The team's push of the checkpoint is refused as retracted, and the team adds --resubmit.
Expected: forbidden. With the bug: it is accepted, as revision 0 of another payload. Control: 64 elements differ.
"""

import cluster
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
    cluster.BINARY = os.environ.get("MERGEMESH_PREVIOUS_BIN", BINARY)
    inputs = ["delta.safetensors"] if cluster.BINARY == BINARY else ["tuned.safetensors", "--checkpoint"]
    contribution_id = fleet.run_setup("push", "pool", *inputs, team="team-a")["contribution_id"]
    cluster.BINARY = BINARY
    fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet")
    for flags in [], ["--resubmit"]:
        try:
            result = fleet.push_input("tuned.safetensors", "--checkpoint", *flags)
        except Refusal as refusal:
            print(f"with flags {flags}: {refusal}")
        else:
            print(f"with flags {flags}: {result['state']}, revision {result['revision']}")
            return False
    return True


run_script(check_promise)
