"""With parent=, a run keeps the version that it started from, also if it resumes (docs/reference/python.md). Needs the mergemesh
package on PYTHONPATH.

Trigger: a job trains from the pulled `merged` without the callback, so only the config of its checkpoint names the
version. team-b pushes. The job pulls again, and resumes with PushCallback(parent="merged").
Expected: the first version is subtracted, or the push is refused.
With the bug: the second version is subtracted without an error, which cancels the contribution of team-b.
Control: the first run has the callback too.
"""

from model_conversion import *


def check_promise(fleet):
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    def run_job(step_count, resumed_checkpoint=None):
        model, parent = load_causal_model(fleet.pull_model("merged")), "merged"
        arguments = TrainingArguments(
            "job",
            max_steps=step_count,
            save_steps=2,
            learning_rate=1e-5,
            use_cpu=True,
            report_to=[],
            disable_tqdm=True,
            logging_strategy="no",
        )
        dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
        callback = PushCallback("pool", slot="run", client=fleet.create_client("team-c"), parent=parent, stage=True)
        Trainer(model, arguments, train_dataset=dataset, callbacks=[callback] * (IS_CONTROL or step_count > 2)).train(
            resumed_checkpoint
        )
        return callback

    def read_weights(path):
        return flatten_weights(load_causal_model(path))

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    for seed, team in enumerate(["team-a", "team-b"]):
        perturb_parameters(load_causal_model("base"), seed=seed + 1).save_pretrained(team)
    fleet.push_input("team-a", "--checkpoint")
    fleet.run_setup("promote", "pool", "production")
    run_job(2)
    fleet.push_input("team-b", "--checkpoint", team="team-b")

    callback = run_job(4, "job/checkpoint-2")
    print("failures:", callback.failures)
    fleet.run_setup("activate", "pool", callback.results[4].contribution_id, "--wait", "fleet")
    update = read_weights("team-b") - read_weights("base")
    served_update = read_weights(fleet.pull_model("served")) - read_weights("team-a")
    coefficient = (served_update @ update / update.square().sum()).item()
    print(f"coefficient of team-b's live contribution in the served model: {coefficient:.3f}")
    return abs(coefficient - 1) < 0.1


run_script(check_promise)
