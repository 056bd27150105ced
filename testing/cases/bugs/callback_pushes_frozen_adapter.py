"""PushCallback pushes each checkpoint of the training. Needs the mergemesh package on PYTHONPATH.

Trigger: a PeftModel with a loaded, frozen adapter "default", and a second adapter "stage2" that is active and
trained. The control has only "stage2".
Expected: the slot holds the trained adapter, as with Client.push(model), or the callback reports a failure.
With the bug: callback.failures is empty, and every step pushes the frozen adapter. The training never reaches the
pool.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    create_llama().save_pretrained("base")
    create_config = lambda: peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    train_model(peft.get_peft_model(load_causal_model("base"), create_config()), create_batch(1)).save_pretrained(
        "stage1"
    )
    if IS_CONTROL:
        model = peft.get_peft_model(load_causal_model("base"), create_config(), adapter_name="stage2")
    else:
        model = peft.PeftModel.from_pretrained(load_causal_model("base"), "stage1")
        model.add_adapter("stage2", create_config())
        model.set_adapter("stage2")

    fleet.create_pool("base")
    batch, callback = create_batch(2), PushCallback("pool", slot="run", client=fleet.create_client())
    dataset = [{"input_ids": row, "labels": row} for row in batch["input_ids"]]
    arguments = TrainingArguments(
        "run",
        max_steps=30,
        save_steps=10,
        learning_rate=5e-3,
        use_cpu=True,
        report_to=[],
        disable_tqdm=True,
        logging_strategy="no",
    )
    Trainer(model, arguments, train_dataset=dataset, callbacks=[callback]).train()
    print("ids by step:", {step: result.contribution_id[:8] for step, result in callback.results.items()})
    print("failures:", callback.failures)
    if callback.failures:
        return not IS_CONTROL
    fleet.wait_for_contribution(callback.results[30].contribution_id)
    actual = load_causal_model(fleet.pull_model("merged"))
    return compare_models(load_causal_model("base"), model.merge_and_unload(), actual, batch)


run_script(check_promise)
