"""Trained biases are merged, and an adapter that is only a part of what was trained is refused.

Trigger: adapter_config.json has bias="lora_only", and the weights have only the factors. The script removes the
biases from the saved file, as a trainer does that saves only the names with "lora_".
Expected: a refusal, since the config says that those biases were trained.
With the bug: status 0 and an empty list of missing tensors. The served model lacks the biases' training.
Control: the file keeps the biases.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    from safetensors.torch import load_file, save_file

    create_llama(attention_bias=True).save_pretrained("base")
    fleet.create_pool("base")
    batch, options = (
        create_batch(2),
        peft.LoraConfig(r=8, target_modules=["v_proj", "o_proj"], bias="lora_only", task_type="CAUSAL_LM"),
    )
    model = train_model(peft.get_peft_model(load_causal_model("base"), options), batch)
    model.save_pretrained("adapter")
    path = "adapter/adapter_model.safetensors"
    save_file({name: value.clone() for name, value in load_file(path).items() if IS_CONTROL or "lora_" in name}, path)
    fleet.push_input("adapter")
    return compare_models(
        load_causal_model("base"), model.merge_and_unload(), load_causal_model(fleet.pull_model("merged")), batch
    )


run_script(check_promise)
