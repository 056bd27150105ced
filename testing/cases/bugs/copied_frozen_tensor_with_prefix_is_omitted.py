"""A PeftModel is pushed with each other tensor that differs from the model that was loaded (docs/reference/python.md). Needs the
mergemesh package on PYTHONPATH.

Trigger: as in copied_frozen_tensor_is_omitted, layer 1 is initialized with a copy of layer 0 before a LoRA run. The base's
file has no `transformer.` prefix, like that of openai-community/gpt2. The control's file has the prefix.
Expected: the served model is the trained one, or the push is refused.
With the bug: has_tensor still compares with every stored tensor of that shape, so layer 1 is omitted without a warning.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    import torch
    from transformers import GPT2Config, GPT2LMHeadModel

    torch.manual_seed(0)
    base = GPT2LMHeadModel(GPT2Config(vocab_size=VOCABULARY_SIZE, n_embd=128, n_layer=2, n_head=4))
    (base if IS_CONTROL else base.transformer).save_pretrained("base")
    fleet.create_pool("base")
    model, batch = load_causal_model("base"), create_batch(2)
    model.transformer.h[1].load_state_dict(model.transformer.h[0].state_dict())
    options = peft.LoraConfig(r=8, target_modules=["c_attn"], task_type="CAUSAL_LM")
    model = train_model(peft.get_peft_model(model, options), batch)
    fleet.create_client().push("pool", model, wait="fleet")
    return compare_models(load_causal_model("base"), model, load_causal_model(fleet.pull_model("merged")), batch)


run_script(check_promise)
