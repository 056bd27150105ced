"""Every error is a MergemeshError of the documented class. Needs the mergemesh package on PYTHONPATH.

Trigger: Client.push gets the state dict of a model that device_map offloads to disk, which has meta tensors; and a
sparse delta.
Expected: InvalidInputError that names the tensor, or a saved push.
With the bug: torch's NotImplementedError and RuntimeError, without the tensor's name.
Control: the model is on the CPU, and the delta is dense.
"""

from model_conversion import *


def check_promise(fleet):
    import torch
    from mergemesh import MergemeshError

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    perturb_parameters(load_causal_model("base")).save_pretrained("checkpoint")
    options = {} if IS_CONTROL else dict(device_map={"model": "cpu", "lm_head": "disk"}, offload_folder="offload")
    delta = torch.eye(VOCABULARY_SIZE, 128) * 0.01
    inputs = [
        (load_causal_model("checkpoint", **options).state_dict(), True),
        ({"lm_head.weight": delta if IS_CONTROL else delta.to_sparse()}, False),
    ]
    error_count = 0
    for tensors, is_checkpoint in inputs:
        try:
            fleet.create_client().push("pool", tensors, checkpoint=is_checkpoint)
        except Exception as error:
            print(f"{type(error).__name__}: {str(error)[:200]}")
            error_count += IS_CONTROL or not isinstance(error, MergemeshError)
    return error_count == 0


run_script(check_promise)
