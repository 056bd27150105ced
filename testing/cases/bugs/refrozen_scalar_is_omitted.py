"""Of a PeftModel, each other tensor that differs from the loaded model is pushed (docs/reference/python.md). Needs the mergemesh
package on PYTHONPATH.

Trigger: a CLIP model trains LoRA factors and its scalar `logit_scale`, is frozen, and is pushed.
Expected: the served model has the trained logit_scale.
With the bug: it has the base's, and the push neither warns nor fails.
Control: the model is not frozen before the push.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    from transformers import CLIPConfig, CLIPModel

    sizes = dict(hidden_size=16, intermediate_size=16, num_hidden_layers=1, num_attention_heads=2)
    CLIPModel(CLIPConfig(text_config=sizes | {"vocab_size": 64}, vision_config=sizes)).save_pretrained("base")
    fleet.create_pool("base")
    model = peft.get_peft_model(CLIPModel.from_pretrained("base"), peft.LoraConfig(r=2, target_modules=["fc1"]))
    model.logit_scale.requires_grad_(True)
    perturb_parameters(model, scale=0.3).requires_grad_(IS_CONTROL)
    fleet.create_client().push("pool", model, wait="fleet")
    expected = model.logit_scale.item()
    actual = CLIPModel.from_pretrained(fleet.pull_model("served")).logit_scale.item()
    print(f"logit_scale: trained {expected:.4f}, served {actual:.4f}")
    return abs(actual - expected) < 1e-4


run_script(check_promise)
