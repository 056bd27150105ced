"""PushCallback pushes each saved checkpoint (docs/reference/python.md). Needs optuna, and the mergemesh package on PYTHONPATH.

Trigger: Trainer.hyperparameter_search with one trial, in an output_dir that has a checkpoint of an earlier run. A trial
saves to output_dir/run-N/checkpoint-STEP. The control calls train() instead.
Expected: the served model is the trial's, or the callback reports a failure.
With the bug: the callback pushes output_dir/checkpoint-STEP, which is the earlier run's model, and reports success.
"""

from model_conversion import *


def check_promise(fleet):
    from mergemesh import MergemeshError
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    def create_trainer(batch, callbacks):
        arguments = TrainingArguments(
            "run", max_steps=10, learning_rate=1e-3, use_cpu=True, report_to=[], disable_tqdm=True
        )
        dataset = [{"input_ids": row, "labels": row} for row in batch["input_ids"]]
        return Trainer(
            args=arguments,
            model_init=lambda: load_causal_model("base"),
            train_dataset=dataset,
            eval_dataset=dataset,
            callbacks=callbacks,
        )

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    create_trainer(create_batch(1), []).train()
    batch, callback = create_batch(2), PushCallback("pool", slot="run", client=fleet.create_client())
    trainer = create_trainer(batch, [callback])
    if IS_CONTROL:
        trainer.train()
    else:
        suggest_values = lambda trial: {"learning_rate": trial.suggest_float("learning_rate", 1e-3, 2e-3)}
        try:
            trainer.hyperparameter_search(suggest_values, n_trials=1, backend="optuna")
        except MergemeshError as error:
            print(f"refused: {error}")
            return True
    print("pushed steps:", list(callback.results), "failures:", callback.failures)
    fleet.wait_for_contribution(callback.results[10].contribution_id)
    expected = load_causal_model("run/checkpoint-10" if IS_CONTROL else "run/run-0/checkpoint-10")
    return compare_models(load_causal_model("base"), expected, load_causal_model(fleet.pull_model("merged")), batch)


run_script(check_promise)
