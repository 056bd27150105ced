"""Inputs that were right keep their contribution ids, and ordinary inputs need no --force. Needs the mergemesh package
on PYTHONPATH.

Trigger: the pool's base is a multimodal Qwen3.5. A team loads it with AutoModelForCausalLM, which keeps only the
text config, trains LoRA factors, and calls Client.push with the PeftModel.
Expected: the served model is the trained one, as on the release 1060378.
With the bug: the push is refused for "another architecture": model_type is qwen3_5_text, but qwen3_5 in the base.
Control: the same model is pushed as the directory that save_pretrained writes.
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
    )
    vision_config = dict(depth=1, hidden_size=64, intermediate_size=96, num_heads=4, out_hidden_size=64)
    config = Qwen3_5Config(text_config=text_config, vision_config=vision_config)
    Qwen3_5ForConditionalGeneration(config).save_pretrained("base")
    fleet.create_pool("base")
    options = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    model = perturb_parameters(peft.get_peft_model(load_causal_model("base"), options), scale=0.02)
    model.save_pretrained("adapter")
    fleet.create_client().push("pool", "adapter" if IS_CONTROL else model, wait="fleet")
    actual = load_causal_model(fleet.pull_model("merged"))
    return compare_models(load_causal_model("base"), model.merge_and_unload(), actual, create_batch(0))


run_script(check_promise, is_refusal_allowed=False)
