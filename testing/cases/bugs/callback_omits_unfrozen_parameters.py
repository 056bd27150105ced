"""PushCallback pushes each checkpoint, and a PeftModel is pushed with its trainable parameters. Needs the mergemesh
package on PYTHONPATH.

Trigger: a LoRA run also unfreezes the norms and the embedding. The control pushes the same model with Client.push.
Expected: the served model is the trained one, or the callback reports a failure.
With the bug: callback.failures is empty, and the served model has only the LoRA factors.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    create_llama().save_pretrained("base")
    options = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    model = peft.get_peft_model(load_causal_model("base"), options)
    for name, value in model.named_parameters():
        value.requires_grad_(value.requires_grad or "norm" in name or "embed_tokens" in name)

    fleet.create_pool("base")
    batch, callback = create_batch(2), PushCallback("pool", slot="run", client=fleet.create_client())
    dataset = [{"input_ids": row, "labels": row} for row in batch["input_ids"]]
    arguments = TrainingArguments(
        "run",
        max_steps=20,
        save_steps=10,
        learning_rate=1e-3,
        use_cpu=True,
        report_to=[],
        disable_tqdm=True,
        logging_strategy="no",
    )
    Trainer(model, arguments, train_dataset=dataset, callbacks=[] if IS_CONTROL else [callback]).train()
    print("pushed steps:", list(callback.results), "failures:", callback.failures)
    if callback.failures:
        return True
    pushed = fleet.create_client().push("pool", model, slot="run") if IS_CONTROL else callback.results[20]
    fleet.wait_for_contribution(pushed.contribution_id)
    actual = load_causal_model(fleet.pull_model("merged"))
    return compare_models(load_causal_model("base"), model.merge_and_unload(), actual, batch)


run_script(check_promise)
