"""A run that resumes from its checkpoint keeps the version that it started from (docs/reference/python.md). Needs the mergemesh
package on PYTHONPATH.

Trigger: the pool `second` is created from `merged`, a version of `pool`. One run has a PushCallback for each: with
parent="merged" for `pool`, and without a parent for `second`. The run resumes.
Expected: both callbacks push, as in the first part of the run and on the release 1060378.
With the bug: the callback of `second` takes the parent that the other has recorded. Each of its pushes fails with
version_not_found, and train() raises that after the last step.
Control: the run has only the callback of `second`.
"""

from model_conversion import *


def check_promise(fleet):
    import mergemesh
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    def run_job(step_count, resumed_checkpoint=None):
        client = fleet.create_client("team-c")
        callbacks = [] if IS_CONTROL else [PushCallback("pool", slot="run", client=client, parent="merged")]
        callbacks.append(PushCallback("second", slot="run", client=client))
        arguments = TrainingArguments(
            "job", max_steps=step_count, save_steps=2, use_cpu=True, report_to=[], disable_tqdm=True
        )
        dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
        trainer = Trainer(load_causal_model("merged"), arguments, train_dataset=dataset, callbacks=callbacks)
        trainer.train(resumed_checkpoint)
        return all(step_count in callback.results for callback in callbacks)

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    perturb_parameters(load_causal_model("base")).save_pretrained("team-a")
    fleet.push_input("team-a", "--checkpoint")
    fleet.create_pool(fleet.pull_model("merged"), pool="second")
    assert run_job(2)
    try:
        return run_job(4, "job/checkpoint-2")
    except mergemesh.NotFoundError as error:
        print("train() raised:", error)
        return False


run_script(check_promise, is_refusal_allowed=False)
