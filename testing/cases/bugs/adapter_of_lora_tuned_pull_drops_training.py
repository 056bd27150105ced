"""push refuses an adapter whose base_model_name_or_path has other weights than the base or a version (docs/reference/checkpoints.md).

Trigger: a team trains LoRA on q_proj and v_proj of a pull, which are PEFT's defaults, and saves merge_and_unload() as stage-1/.
It trains a second adapter on stage-1/, and pushes that. In the control, the first adapter targets all linear layers.
Expected: a refusal. With the bug: fewer than half of the sampled tensors differ, so the served model lacks the first stage.
"""

from model_conversion import *


def check_promise(fleet):
    import peft

    def train_adapter(path, target_modules):
        options = peft.LoraConfig(r=8, target_modules=target_modules, task_type="CAUSAL_LM")
        return train_model(peft.get_peft_model(load_causal_model(path), options), create_batch(2), 10, 3e-3)

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    first_model = train_adapter(fleet.pull_model("merged"), "all-linear" if IS_CONTROL else None)
    first_model.merge_and_unload().save_pretrained("stage-1")
    model = train_adapter("stage-1", None)
    model.save_pretrained("adapter")
    try:
        fleet.push_input("adapter")
    except Refusal as refusal:
        print("refused:", refusal)
        return True
    served_model = load_causal_model(fleet.pull_model("served"))
    return compare_models(load_causal_model("base"), model, served_model, create_batch(2))


run_script(check_promise)
