"""An adapter with only LoRA factors needs no parent (docs/reference/parents.md). Needs the mergemesh package on PYTHONPATH.

Trigger: team-c trains only the LoRA factors of the attention layers of a pulled Qwen3-MoE merge, and calls
Client.push with the PeftModel. transformers fuses the experts at loading, so they equal no tensor of the pulled
file.
Expected: the push is accepted, as on the release 1060378.
With the bug: all frozen experts count as trained, and the push is refused.
Control: the same model is pushed as the directory that save_pretrained writes.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    from transformers import Qwen3MoeConfig, Qwen3MoeForCausalLM

    config = Qwen3MoeConfig(
        vocab_size=VOCABULARY_SIZE,
        hidden_size=64,
        moe_intermediate_size=48,
        num_hidden_layers=2,
        num_attention_heads=4,
        num_experts=4,
        num_experts_per_tok=2,
    )
    Qwen3MoeForCausalLM(config).save_pretrained("base")
    fleet.create_pool("base")
    perturb_parameters(load_causal_model("base")).save_pretrained("team-a")
    fleet.push_input("team-a", "--checkpoint")
    options = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    model = perturb_parameters(peft.get_peft_model(load_causal_model(fleet.pull_model("merged")), options))
    model.save_pretrained("adapter")
    fleet.create_client("team-c").push("pool", "adapter" if IS_CONTROL else model)
    return True


run_script(check_promise, is_refusal_allowed=False)
