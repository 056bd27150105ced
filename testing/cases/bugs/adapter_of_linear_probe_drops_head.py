"""push refuses an adapter whose base_model_name_or_path has other weights than the base or a version (docs/reference/checkpoints.md).

Trigger: the pool's base is an image classifier with a zero head. A team trains only that head, and saves probe/.
It then trains LoRA factors on probe/, and pushes the adapter's directory.
Expected: a refusal, or a served model with the team's outputs.
With the bug: the head counts as replaced before the pool's creation, so the served model still has a zero head.
Control: the team pushes the result of merge_and_unload() as a checkpoint.
"""

from model_conversion import *


def check_promise(fleet):
    import torch
    from peft import LoraConfig, get_peft_model
    from transformers import ViTConfig, ViTForImageClassification

    load_model = ViTForImageClassification.from_pretrained
    torch.manual_seed(0)
    sizes = dict(hidden_size=128, intermediate_size=256, num_hidden_layers=2, num_attention_heads=4)
    model = ViTForImageClassification(ViTConfig(image_size=16, patch_size=4, num_labels=10, **sizes))
    torch.nn.init.zeros_(model.classifier.weight)
    model.save_pretrained("base")
    fleet.create_pool("base")
    batch = {"pixel_values": torch.randn(10, 3, 16, 16), "labels": torch.arange(10)}
    model.vit.requires_grad_(False)
    train_model(model, batch, 20, 3e-3).save_pretrained("probe")
    names = [name for name, it in model.vit.named_modules() if isinstance(it, torch.nn.Linear)]
    model = train_model(get_peft_model(load_model("probe"), LoraConfig(r=4, target_modules=names)), batch, 3)
    if IS_CONTROL:
        model = model.merge_and_unload()
    model.save_pretrained("trained")
    fleet.push_input("trained", *["--checkpoint"] * IS_CONTROL)
    return compare_models(load_model("base"), model, load_model(fleet.pull_model("served")), batch)


run_script(check_promise)
