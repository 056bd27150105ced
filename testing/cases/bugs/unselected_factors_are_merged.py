"""An adapter's delta is the update of merge_and_unload().

Trigger: an adapter has factors for q_proj and v_proj, and its adapter_config.json is then narrowed to q_proj, as
for an ablation. PEFT loads only the selected modules. The control keeps the config.
Expected: the model of merge_and_unload(), or a refusal.
With the bug: push exits 0 and reports nothing, and the factors of v_proj are merged too.
"""

from pathlib import Path

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama().save_pretrained("base")
    options, batch = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM"), create_batch(1)
    train_model(peft.get_peft_model(load_causal_model("base"), options), batch, 30, 3e-3).save_pretrained("adapter")
    if not IS_CONTROL:
        path = Path("adapter/adapter_config.json")
        path.write_text(json.dumps(json.loads(path.read_text()) | {"target_modules": ["q_proj"]}))

    fleet.create_pool("base")
    fleet.push_input("adapter")
    expected = peft.PeftModel.from_pretrained(load_causal_model("base"), "adapter").merge_and_unload()
    return compare_models(load_causal_model("base"), expected, load_causal_model(fleet.pull_model("merged")), batch)


run_script(check_promise)
