"""PushCallback pushes each checkpoint of the training. Needs the mergemesh package on PYTHONPATH.

Trigger: a LoRA run with the adapter name "math", and then a full fine-tune, use one output_dir. The second run has
no adapter.
Expected: the slot holds the fine-tuned model, or the callback reports a failure.
With the bug: callback.failures is empty, and every step pushes the first run's adapter from checkpoint-N/math/.
Control: the runs have different directories.
"""

from model_conversion import *


def create_trainer(model, output_directory, callbacks=(), **settings):
    from transformers import Trainer, TrainingArguments

    dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
    defaults = dict(
        max_steps=20,
        save_steps=10,
        learning_rate=1e-3,
        use_cpu=True,
        report_to=[],
        disable_tqdm=True,
        logging_strategy="no",
    )
    return Trainer(
        model,
        TrainingArguments(output_directory, **defaults | settings),
        train_dataset=dataset,
        callbacks=list(callbacks),
    )


def check_promise(fleet):
    import peft
    from mergemesh.trainer import PushCallback

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    options = peft.LoraConfig(r=8, target_modules=["q_proj"], task_type="CAUSAL_LM")
    create_trainer(
        peft.get_peft_model(load_causal_model("base"), options, adapter_name="math"), "other" if IS_CONTROL else "run"
    ).train()
    model, callback = load_causal_model("base"), PushCallback("pool", slot="run", client=fleet.create_client())
    create_trainer(model, "run", [callback]).train()
    print("pushed steps:", list(callback.results), "failures:", callback.failures)
    if callback.failures:
        return not IS_CONTROL
    fleet.wait_for_contribution(callback.results[20].contribution_id)
    return compare_models(
        load_causal_model("base"), model, load_causal_model(fleet.pull_model("merged")), create_batch(2)
    )


run_script(check_promise)
