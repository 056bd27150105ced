"""A PeftModel is pushed with its trained parameters. Needs the mergemesh package on PYTHONPATH.

Trigger: a LoRA run also trains the norms and the embedding, and calls requires_grad_(False) before the push. The
control pushes before that call.
Expected: the trained model, or a refusal. With the bug: the push succeeds without a warning, with only the LoRA
factors.
"""

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama().save_pretrained("base")
    options, batch = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM"), create_batch(1)
    model = peft.get_peft_model(load_causal_model("base"), options)
    for name, value in model.named_parameters():
        value.requires_grad_(value.requires_grad or "norm" in name or "embed_tokens" in name)
    train_model(model, batch, 20)
    if not IS_CONTROL:
        model.requires_grad_(False)

    fleet.create_pool("base")
    fleet.create_client().push("pool", model, wait="fleet")
    actual = load_causal_model(fleet.pull_model("merged"))
    return compare_models(load_causal_model("base"), model.merge_and_unload(), actual, batch)


run_script(check_promise)
