"""An incomplete adapter is refused.

Trigger: the adapter's file has only the first of two pipeline stages, and its config selects every layer. The
control has both stages.
Expected: a refusal. With the bug: push exits 0 and lists the missing tensors. The served model equals PEFT's load
of the file, and not the trained model.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    from safetensors.torch import load_file, save_file

    create_llama().save_pretrained("base")
    options, batch = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM"), create_batch(1)
    model = train_model(peft.get_peft_model(load_causal_model("base"), options), batch, 30, 3e-3)
    model.save_pretrained("adapter")
    path = "adapter/adapter_model.safetensors"
    save_file(
        {name: value.clone() for name, value in load_file(path).items() if IS_CONTROL or ".layers.0." in name}, path
    )

    fleet.create_pool("base")
    fleet.push_input("adapter")
    actual = load_causal_model(fleet.pull_model("merged"))
    return compare_models(load_causal_model("base"), model.merge_and_unload(), actual, batch)


run_script(check_promise)
