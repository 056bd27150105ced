"""A checkpoint that was loaded from the base and saved by transformers 5.27 is accepted. Only another architecture is
refused.

Trigger: the base's config.json has a value that transformers rewrites at loading, and the team changes no setting:
- qwen2-vl: top-level rope_scaling.type "mrope", as in the published Qwen2-VL and Qwen2.5-VL configs; - gemma:
hidden_act "gelu"; - qwen2-moe: sliding_window 32768 with use_sliding_window false; - t5-encoder: a T5EncoderModel
whose config has is_encoder_decoder true, as in sentence-t5-base. The control's bases keep the config that
transformers 5.27 wrote.
Expected: every push succeeds. With the bug: every push is refused with "the input has another architecture than the
base".
"""

from pathlib import Path

from model_conversion import *

SIZES = dict(
    vocab_size=64,
    hidden_size=32,
    intermediate_size=48,
    num_hidden_layers=1,
    num_attention_heads=4,
    num_key_value_heads=4,
)
MROPE = {"type": "mrope", "mrope_section": [2, 1, 1]}
VISION = dict(depth=1, embed_dim=32, hidden_size=32, num_heads=4)


def check_promise(fleet):
    import transformers

    cases = {
        "qwen2-vl": (
            transformers.Qwen2VLForConditionalGeneration,
            SIZES | dict(rope_scaling=MROPE, rope_theta=1e6, vision_config=VISION),
        ),
        "gemma": (transformers.GemmaForCausalLM, SIZES | dict(head_dim=8, hidden_act="gelu")),
        "qwen2-moe": (
            transformers.Qwen2MoeForCausalLM,
            SIZES
            | dict(
                num_experts=4,
                moe_intermediate_size=16,
                shared_expert_intermediate_size=16,
                sliding_window=32768,
                use_sliding_window=False,
            ),
        ),
        "t5-encoder": (
            transformers.T5EncoderModel,
            dict(vocab_size=64, d_model=32, d_ff=48, d_kv=8, num_layers=1, num_heads=4, is_encoder_decoder=True),
        ),
    }
    refusal_count = 0
    for name, (model_class, settings) in cases.items():
        config_path = Path(name, "config.json")
        config_text = json.dumps(
            settings | {"model_type": model_class.config_class.model_type, "architectures": [model_class.__name__]}
        )
        config_path.parent.mkdir()
        config_path.write_text(config_text)
        model_class(transformers.AutoConfig.from_pretrained(name)).save_pretrained(name)
        if not IS_CONTROL:
            config_path.write_text(config_text)
        perturb_parameters(model_class.from_pretrained(name)).save_pretrained(f"{name}-trained")
        fleet.create_pool(name, pool=name)
        try:
            fleet.push_input(f"{name}-trained", "--checkpoint", pool=name)
        except Refusal as refusal:
            print(f"{name} is refused: {str(refusal)[:230]}")
            refusal_count += 1
    return refusal_count == 0


run_script(check_promise)
