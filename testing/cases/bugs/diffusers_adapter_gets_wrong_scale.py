"""An adapter's delta is scale * B A, with scale = lora_alpha / r. Needs diffusers.

Trigger, for a pool of a UNet and adapters with r=4 and lora_alpha=16, one of: - no-config: PEFT's
adapter_model.safetensors is pushed without its adapter_config.json. - renamed: that file is renamed to
pytorch_lora_weights.safetensors, and adapter_config.json stays beside it. - other-config: a file from
save_lora_adapter(weight_name=...), with its config in its metadata, is in the directory of a PEFT adapter with
lora_alpha=4. - integer-alpha: each module has an I64 `.alpha` tensor and the file has no config. An F32 `.alpha` is
refused. The control pushes the complete PEFT directory.
Expected: scale 4, or a refusal, as for a transformers base whose adapter lacks its config.
With the bug: push exits 0, and the delta has scale 1.
"""

import shutil

from model_conversion import *


def check_promise(fleet):
    import peft
    import torch
    from diffusers import UNet2DConditionModel
    from safetensors.torch import load_file, save_file

    torch.manual_seed(0)
    UNet2DConditionModel(
        sample_size=8,
        block_out_channels=(32, 64),
        layers_per_block=1,
        cross_attention_dim=32,
        down_block_types=("DownBlock2D", "CrossAttnDownBlock2D"),
        up_block_types=("CrossAttnUpBlock2D", "UpBlock2D"),
    ).save_pretrained("base")
    load_model = UNet2DConditionModel.from_pretrained
    create_config = lambda alpha: peft.LoraConfig(r=4, lora_alpha=alpha, target_modules=["to_q", "to_v"])
    model = perturb_parameters(peft.get_peft_model(load_model("base"), create_config(16)), 0.05)
    model.save_pretrained("complete")
    os.mkdir("no-config"), os.mkdir("integer-alpha")
    shutil.copy("complete/adapter_model.safetensors", "no-config")
    shutil.copytree("complete", "renamed")
    os.rename("renamed/adapter_model.safetensors", "renamed/pytorch_lora_weights.safetensors")
    peft.get_peft_model(load_model("base"), create_config(4)).save_pretrained("other-config")
    model.get_base_model().save_lora_adapter("other-config", weight_name="style.safetensors")
    factors = load_file("other-config/style.safetensors")
    alphas = {name.split(".lora_")[0] + ".alpha": torch.tensor(16) for name in factors}
    save_file(factors | alphas, "integer-alpha/style.safetensors")

    base, expected, results = flatten_weights(load_model("base")), flatten_weights(model.merge_and_unload()), []
    paths = ["no-config", "renamed", "other-config/style.safetensors", "integer-alpha/style.safetensors"]
    for index, path in enumerate(["complete"] if IS_CONTROL else paths):
        fleet.create_pool("base", pool=(pool := f"pool-{index}"))
        try:
            fleet.push_input(path, pool=pool)
        except Refusal as refusal:
            print(f"{path} is refused: {refusal}")
            results.append(not IS_CONTROL)
            continue
        actual = flatten_weights(load_model(fleet.pull_model(f"merged-{index}", pool=pool)))
        results.append(compare_outputs(base, expected, actual, "weights"))
    return all(results)


run_script(check_promise)
