"""With parent=, a run and its resumption keep the version that the run started from, even if the directory is pulled
again (docs/reference/python.md). Needs the mergemesh package on PYTHONPATH.

Trigger: a job loads merged/. Before it calls train(), as while it tokenizes its data, team-c pushes and merged/ is pulled
again. The job is preempted after its first checkpoint, and resumes. The control pulls again only after the preemption.
Expected: the served model has both other teams' deltas and the job's training, or train() refuses to start.
With the bug: the checkpoint records the later pull as its parent, although its config names the loaded version. The
resumed run subtracts that pull, reports success, and so cancels team-c's acknowledged contribution.
"""

import contextlib

from cluster import wait_until
from model_conversion import *


class Preemption(Exception):
    """Ends a run without on_train_end."""


def check_promise(fleet):
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainerCallback, TrainingArguments

    class PreemptionCallback(TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            if state.global_step == 7:
                raise Preemption

    def create_trainer(*other_callbacks):
        callback = PushCallback("pool", slot="run", client=fleet.create_client(), parent="merged")
        arguments = TrainingArguments(
            "run", max_steps=10, save_steps=5, learning_rate=1e-3, use_cpu=True, report_to=[], disable_tqdm=True
        )
        dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
        callbacks = [callback, *other_callbacks]
        return Trainer(load_causal_model("merged"), arguments, train_dataset=dataset, callbacks=callbacks), callback

    def push_and_pull(team, seed):
        perturb_parameters(create_llama(), seed=seed).save_pretrained(team)
        fleet.run_setup("push", "pool", team, "--checkpoint", "--wait", "fleet", team=team)
        fleet.pull_model("merged")

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    push_and_pull("team-b", 1)
    trainer, callback = create_trainer(PreemptionCallback())
    if not IS_CONTROL:
        push_and_pull("team-c", 2)
    with contextlib.suppress(Preemption):
        trainer.train()
    assert wait_until(lambda: callback.results or callback.failures), "the push of step 5 has not ended"
    print("first run: pushed steps", list(callback.results), "failed steps", list(callback.failures))
    if IS_CONTROL:
        push_and_pull("team-c", 2)
    trainer, callback = create_trainer()
    trainer.train(resume_from_checkpoint=True)
    print("resumed run: pushed steps", list(callback.results), "failed steps", list(callback.failures))
    fleet.wait_for_contribution(callback.results[10].contribution_id)
    paths = "base", "team-c", "run/checkpoint-10", fleet.pull_model("served")
    base, other, trained, actual = (flatten_weights(load_causal_model(path)) for path in paths)
    coefficient = ((actual - trained) @ (other - base) / (other - base).square().sum()).item()
    print(f"coefficient of team-c's delta in the served model: {coefficient:.3f}, expected 1")
    return abs(coefficient - 1) < 0.1


run_script(check_promise)
