"""Diffusers components are merged. Needs diffusers.

Trigger: the base is a VAE with the attention names of early diffusers releases (query, key, value, proj_attn),
which from_pretrained renames. The checkpoint is that model after training and save_pretrained. The control's base
has the current names.
Expected: the push succeeds. With the bug: it is refused with "the base model has no tensors for ... to_k.bias".
"""

from model_conversion import *

LEGACY_NAMES = {"to_q": "query", "to_k": "key", "to_v": "value", "to_out.0": "proj_attn"}


def check_promise(fleet):
    from diffusers import AutoencoderKL
    from safetensors.torch import load_file, save_file

    AutoencoderKL(block_out_channels=(32,), norm_num_groups=8).save_pretrained("base")
    path = "base/diffusion_pytorch_model.safetensors"
    tensors = {name: value.clone() for name, value in load_file(path).items()}
    for name, legacy_name in () if IS_CONTROL else LEGACY_NAMES.items():
        tensors = {key.replace(name, legacy_name): value for key, value in tensors.items()}
    save_file(tensors, path, {"format": "pt"})
    perturb_parameters(AutoencoderKL.from_pretrained("base")).save_pretrained("checkpoint")

    fleet.create_pool("base")
    try:
        fleet.push_input("checkpoint", "--checkpoint")
    except Refusal as refusal:
        print(f"refused: {refusal}")
        return False
    paths = "base", "checkpoint", fleet.pull_model("merged")
    return compare_outputs(*(flatten_weights(AutoencoderKL.from_pretrained(path)) for path in paths), "weights")


run_script(check_promise)
