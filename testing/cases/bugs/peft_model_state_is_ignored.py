"""A pushed PeftModel gives the update of merge_and_unload(). Needs the mergemesh package on PYTHONPATH.

Trigger: three PeftModels whose layers differ from what their config says. `set_scale`: set_scale halves the
adapter's strength. `pissa`: the model has a PiSSA residual as its base, and init_lora_weights=True, as PEFT's
documented conversion sets it. `merged`: the adapted layers' weights are trained too, and merge_adapter() was called
for an evaluation.
Expected: the served model is the pushed one, or the push is refused.
With the bug: each push succeeds without a warning. The served model has twice the update, the principal components
twice, and the factors twice.
Control: the same models without set_scale, PiSSA and merge_adapter().
"""

from model_conversion import *


def create_model(case, batch):
    import peft

    initialization = "pissa" if case == "pissa" and not IS_CONTROL else True
    options = peft.LoraConfig(
        r=8,
        lora_alpha=64,
        target_modules=["q_proj", "down_proj"],
        task_type="CAUSAL_LM",
        init_lora_weights=initialization,
    )
    model = peft.get_peft_model(load_causal_model("base"), options)
    model.peft_config["default"].init_lora_weights = True
    layers = [module for module in model.modules() if isinstance(module, peft.tuners.lora.LoraLayer)]
    for layer in layers:
        layer.base_layer.weight.requires_grad_(case == "merged")
    train_model(model, batch)
    if case == "set_scale" and not IS_CONTROL:
        for layer in layers:
            layer.set_scale("default", 0.5)
    elif case == "merged" and not IS_CONTROL:
        model.merge_adapter()
    return model


def check_case(fleet, case):
    from mergemesh import InvalidInputError

    batch = create_batch(2)
    model = create_model(case, batch)
    fleet.create_pool("base", pool=case)
    print(f"{case}:")
    try:
        fleet.create_client().push(case, model, wait="fleet")
    except InvalidInputError as error:
        print("refused:", error)
        return not IS_CONTROL
    actual = load_causal_model(fleet.pull_model(f"merged-{case}", pool=case))
    return compare_models(load_causal_model("base"), model.merge_and_unload(), actual, batch)


def check_promise(fleet):
    create_llama().save_pretrained("base")
    return all([check_case(fleet, case) for case in ("set_scale", "pissa", "merged")])


run_script(check_promise)
