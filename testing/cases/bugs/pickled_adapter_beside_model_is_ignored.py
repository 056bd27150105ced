"""A pickle, and an adapter with other weights beside it, are refused.

Trigger: a team fine-tunes a model, trains a LoRA adapter on top, and saves both in one directory, the adapter with
safe_serialization=False. The directory has adapter_config.json and adapter_model.bin beside model.safetensors.
Expected: a refusal, or the trained model.
With the bug: status 0 and an empty report. The served model lacks the adapter.
Control: the adapter is saved as safetensors, and the push is refused.
"""

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    batch = create_batch(2)
    train_model(load_causal_model("base"), create_batch(3)).save_pretrained("run")
    options = peft.LoraConfig(r=8, lora_alpha=64, target_modules="all-linear", task_type="CAUSAL_LM")
    model = train_model(peft.get_peft_model(load_causal_model("run"), options), batch, 20)
    model.save_pretrained("run", safe_serialization=IS_CONTROL)
    try:
        fleet.push_input("run", "--checkpoint")
    except Refusal as refusal:
        print("refused:", refusal)
        return True
    return compare_models(
        load_causal_model("base"), model.merge_and_unload(), load_causal_model(fleet.pull_model("merged")), batch
    )


run_script(check_promise)
