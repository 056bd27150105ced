"""An adapter's delta gives the model of merge_and_unload().

Trigger: the adapter was trained on another model of the same shapes, which its base_model_name_or_path names. The
control trains on the pool's base.
Expected: a refusal. With the bug: push exits 0 and reports nothing, and the served model has not learned the data.
"""

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama(seed=0).save_pretrained("base")
    create_llama(seed=1).save_pretrained("other-base")
    options, batch = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM"), create_batch(1)
    model = peft.get_peft_model(load_causal_model("base" if IS_CONTROL else "other-base"), options)
    train_model(model, batch, 30, 3e-3).save_pretrained("adapter")

    fleet.create_pool("base")
    fleet.push_input("adapter")
    actual = load_causal_model(fleet.pull_model("merged"))
    return compare_models(load_causal_model("base"), model.merge_and_unload(), actual, batch)


run_script(check_promise)
