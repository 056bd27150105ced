"""A PeftModel is pushed with each other tensor that differs from the model that was loaded (docs/reference/python.md). Needs the
mergemesh package on PYTHONPATH.

Trigger: before a LoRA run, layer 1 is initialized with a copy of layer 0. The control also adds noise of 1e-6 to the copy.
Expected: the served model is the trained one, or the push is refused.
With the bug: a tensor counts as unchanged if it equals any stored one of its shape, so layer 1 is omitted without a warning.
"""

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    model, batch = load_causal_model("base"), create_batch(2)
    model.model.layers[1].load_state_dict(model.model.layers[0].state_dict())
    if IS_CONTROL:
        perturb_parameters(model.model.layers[1], scale=1e-6)
    options = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    model = train_model(peft.get_peft_model(model, options), batch)
    fleet.create_client().push("pool", model, wait="fleet")
    return compare_models(load_causal_model("base"), model, load_causal_model(fleet.pull_model("merged")), batch)


run_script(check_promise)
