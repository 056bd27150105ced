"""Push warns about differing configs, and refuses another architecture. Needs the mergemesh package.

Trigger: a long-context LoRA run loads the base with linear RoPE scaling, and pushes its PeftModel. The control
loads the base with its own config.
Expected: a refusal, as for the merged checkpoint of the same model.
With the bug: the push succeeds without a warning, and the served model has other logits than merge_and_unload().
"""

import warnings

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama(initializer_range=0.1).save_pretrained("base")
    settings = {} if IS_CONTROL else {"rope_parameters": {"rope_type": "linear", "factor": 4.0, "rope_theta": 1e4}}
    options = peft.LoraConfig(r=8, lora_alpha=32, target_modules="all-linear", task_type="CAUSAL_LM")
    batch = create_batch(1, 128)
    model = train_model(peft.get_peft_model(load_causal_model("base", **settings), options), batch, 30, 3e-3)

    fleet.create_pool("base")
    with warnings.catch_warnings(record=True) as records:
        warnings.simplefilter("always")
        pushed = fleet.create_client().push("pool", model, wait="fleet")
    print("file_differences:", pushed.file_differences, "warnings:", [str(record.message) for record in records])
    actual = load_causal_model(fleet.pull_model("merged"))
    return compare_models(load_causal_model("base"), model.merge_and_unload(), actual, batch)


run_script(check_promise)
