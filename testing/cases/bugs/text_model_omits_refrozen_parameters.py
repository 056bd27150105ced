"""A frozen tensor is pushed if it differs from the files that were loaded (docs/reference/python.md). Needs the mergemesh
package on PYTHONPATH.

Trigger: a LoRA run loads the text model of a pulled multimodal model, also trains lm_head, and freezes it before
the push with parent=. The pulled files are present and unchanged.
Expected: the trained model, or a refusal.
With the bug: the push succeeds without a warning, with only the LoRA factors.
Control: the run loads the directory from which the pool was created.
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
    source = "base" if IS_CONTROL else fleet.pull_model("start")
    model = peft.get_peft_model(load_causal_model(source), options)
    model.get_output_embeddings().requires_grad_(True)
    perturb_parameters(model, scale=0.02).requires_grad_(False)
    fleet.create_client().push("pool", model, parent=None if IS_CONTROL else source, wait="fleet")
    actual = load_causal_model(fleet.pull_model("merged"))
    return compare_models(load_causal_model("base"), model.merge_and_unload(), actual, create_batch(0, 128))


run_script(check_promise)
