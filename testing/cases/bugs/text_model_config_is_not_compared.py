"""Push warns about differing configs, and refuses another architecture. Needs the mergemesh package on PYTHONPATH.

Trigger: a LoRA run loads the text model of a multimodal base with linear RoPE scaling, and pushes its PeftModel.
Expected: a refusal, as in `peft_model_config_is_not_compared`.
With the bug: the push succeeds without a warning, and the served model has other logits than merge_and_unload().
Control: the run keeps the config of the base.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    from transformers import Qwen3_5Config, Qwen3_5ForConditionalGeneration

    text_config = dict(
        vocab_size=VOCABULARY_SIZE,
        hidden_size=64,
        intermediate_size=96,
        num_hidden_layers=4,
        num_attention_heads=4,
        linear_num_key_heads=2,
        linear_num_value_heads=2,
        linear_key_head_dim=16,
        linear_value_head_dim=16,
        initializer_range=0.1,
    )
    vision_config = dict(depth=1, hidden_size=64, intermediate_size=96, num_heads=4, out_hidden_size=64)
    config = Qwen3_5Config(text_config=text_config, vision_config=vision_config)
    Qwen3_5ForConditionalGeneration(config).save_pretrained("base")
    fleet.create_pool("base")
    options = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    loaded_config = Qwen3_5Config.from_pretrained("base").text_config
    if not IS_CONTROL:
        loaded_config.rope_parameters |= {"rope_type": "linear", "factor": 4.0}
    model = peft.get_peft_model(load_causal_model("base", config=loaded_config), options)
    pushed = fleet.create_client().push("pool", perturb_parameters(model, scale=0.05), wait="fleet")
    print("file_differences:", pushed.file_differences)
    actual = load_causal_model(fleet.pull_model("merged"))
    return compare_models(load_causal_model("base"), model.merge_and_unload(), actual, create_batch(0, 128))


run_script(check_promise)
