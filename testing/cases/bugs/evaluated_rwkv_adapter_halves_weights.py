"""A push sends what was trained (docs/reference/python.md). Needs the mergemesh package on PYTHONPATH.

Trigger: a Trainer with PushCallback trains only LoRA factors of an RWKV model with 12 layers, and evaluates before
it saves. In evaluation mode, RwkvModel divides two frozen matrices of each layer from `rescale_every` on, in place.
Expected: the served model equals the trained one, as on the release 1060378.
With the bug: the divided matrices are pushed with a warning, and every reader divides them again.
Control: the Trainer does not evaluate.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    import torch
    from mergemesh.trainer import PushCallback
    from safetensors.torch import load_file
    from transformers import RwkvConfig, RwkvForCausalLM, Trainer, TrainingArguments

    torch.manual_seed(0)
    config = RwkvConfig(vocab_size=VOCABULARY_SIZE, hidden_size=32, num_hidden_layers=12)
    RwkvForCausalLM(config).save_pretrained("base")
    fleet.create_pool("base")
    model = peft.get_peft_model(load_causal_model("base"), peft.LoraConfig(r=2, target_modules=["key"]))
    arguments = TrainingArguments(
        "job",
        max_steps=4,
        save_steps=4,
        eval_strategy="no" if IS_CONTROL else "steps",
        eval_steps=4,
        learning_rate=1e-3,
        remove_unused_columns=False,
        use_cpu=True,
        report_to=[],
        disable_tqdm=True,
        logging_strategy="no",
    )
    dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
    callback = PushCallback("pool", slot="run", client=fleet.create_client())
    Trainer(model, arguments, train_dataset=dataset, eval_dataset=dataset, callbacks=[callback]).train()
    fleet.wait_for_contribution(callback.results[4].contribution_id)
    fleet.pull_model("served")
    name = "rwkv.blocks.11.attention.output.weight"
    base_norm, served_norm = (load_file(f"{path}/model.safetensors")[name].norm() for path in ("base", "served"))
    print(f"norm of the frozen {name}, relative to the base: {served_norm / base_norm:.3f}")
    return compare_models(load_causal_model("base"), model, load_causal_model("served"), create_batch(2))


run_script(check_promise, is_refusal_allowed=False)
